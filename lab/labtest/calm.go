package labtest

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"
)

// awaitCalm waits, on a small machine, until `go test` is running nothing but the packages that take
// turns. It would otherwise compile the next ones beside this one, on cores that the nodes need.
// It looks in /proc, so outside Linux it does not wait.
func awaitCalm(lockPrefix string, deadline time.Time) {
	const roomy, calmFor = 16, 500 * time.Millisecond
	parent, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", os.Getppid()))
	if string(parent) != "go\n" || runtime.GOMAXPROCS(0) >= roomy {
		return
	}
	takesNoTurn := func(process string) bool { return !hasOpen(process, lockPrefix) }
	for since := time.Now(); time.Since(since) < calmFor && time.Now().Before(deadline); time.Sleep(calmFor / 5) {
		if slices.ContainsFunc(siblings(), takesNoTurn) {
			since = time.Now()
		}
	}
}

// siblings returns the directories in /proc of the parent's other children.
func siblings() (found []string) {
	parentLine := fmt.Sprintf("\nPPid:\t%d\n", os.Getppid())
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		status, _ := os.ReadFile(filepath.Join(process, "status")) // it may have gone
		if strings.Contains(string(status), parentLine) && process != fmt.Sprint("/proc/", os.Getpid()) {
			found = append(found, process)
		}
	}
	return found
}

// hasOpen reports whether a process has a file open whose name starts like prefix.
func hasOpen(process, prefix string) bool {
	descriptors, _ := filepath.Glob(filepath.Join(process, "fd", "*"))
	return slices.ContainsFunc(descriptors, func(descriptor string) bool {
		path, _ := os.Readlink(descriptor)
		return strings.HasPrefix(filepath.Base(path), filepath.Base(prefix))
	})
}
