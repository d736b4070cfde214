package threads

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// Goroutines that each hold a thread take up all the idle ones, and more. None may be the one that has the long slack.
func TestOnlyAThreadThatRunsNoGoroutineSleepsLate(t *testing.T) {
	seen, err := setSlacks(nil)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		t.Skip("it needs CAP_SYS_NICE, and a kernel that has timer slack")
	}
	if err != nil {
		t.Fatal(err)
	}
	held, release := make(chan string), make(chan struct{})
	var holders sync.WaitGroup
	defer holders.Wait()
	defer close(release)
	working := make(map[string]bool)
	for range len(seen) + 8 {
		holders.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			held <- strconv.Itoa(unix.Gettid())
			<-release
		})
		working[<-held] = true
	}
	all, err := setSlacks(seen)
	if err != nil {
		t.Fatal(err)
	}
	var late []string
	for id := range all {
		if slack, _ := os.ReadFile(slackFile(id)); string(slack) == "1000000\n" {
			late = append(late, id)
		}
	}
	if len(late) != 1 || working[late[0]] {
		t.Errorf("threads %v sleep late, and %v run goroutines", late, working)
	}
}
