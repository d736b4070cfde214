package threads

import (
	"context"
	"errors"
	"os"
	"runtime"
	"strconv"
	"time"
)

const (
	// monitorSlack is how late the monitor's sleeps may end.
	monitorSlack = time.Millisecond
	// It is the monitor that frees the processor of a thread which waits for the disk. With fewer than leastProcessors,
	// requests might have no other to run on meanwhile.
	leastProcessors = 4
)

// CalmMonitor keeps the monitor calm until ctx ends. It returns at once if the process lacks CAP_SYS_NICE, and the node
// then only uses more CPU.
func CalmMonitor(ctx context.Context) {
	if runtime.GOMAXPROCS(0) < leastProcessors {
		return
	}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for seen, err := setSlacks(nil); err == nil; seen, err = setSlacks(seen) {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// setSlacks sets the slack of each thread that has not been seen, and returns all that there are now. A thread that
// the monitor has started inherits its slack, and is given that of the first thread instead.
func setSlacks(seen map[string]bool) (map[string]bool, error) {
	ids, err := threadIDs()
	if err != nil {
		return nil, err
	}
	usual, err := os.ReadFile(slackFile(ids[0]))
	if err != nil {
		return nil, err
	}
	all := make(map[string]bool, len(ids))
	for i, id := range ids {
		all[id] = true
		switch {
		case seen[id] || i == 0:
		case i == 1: // the runtime starts its monitor before any other thread
			err = os.WriteFile(slackFile(id), []byte(strconv.FormatInt(monitorSlack.Nanoseconds(), 10)), 0)
		default:
			_ = os.WriteFile(slackFile(id), usual, 0) // it may have ended
		}
	}
	return all, err
}

// threadIDs returns the process's threads, oldest first. There are at least two.
func threadIDs() ([]string, error) {
	dir, err := os.Open("/proc/self/task")
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	ids, err := dir.Readdirnames(0)
	if err == nil && len(ids) < 2 {
		err = errors.New("the process has no monitor thread")
	}
	return ids, err
}

func slackFile(id string) string { return "/proc/" + id + "/timerslack_ns" }
