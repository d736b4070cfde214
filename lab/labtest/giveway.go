package labtest

import (
	"runtime"
	"syscall"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// GiveWay is for a package that keeps every core busy, but has no limits of real time. It takes no turn, and uses the
// cores that the other heavy packages of this checkout leave: all of them while there is none, a third while any has or
// awaits a turn, and one while a test runs alone. Priority alone would not do, since cores share caches and execution
// units: seeds on all of them halve the speed of real clusters. See journal/test-time.md.
func GiveWay() error {
	Yield()
	prefix, err := lockPrefix()
	if err != nil {
		return err
	}
	machine, err := lock(prefix+"machine.lock", syscall.LOCK_UN) // it stays open, so awaitCalm does not wait for this process
	if err != nil {
		return err
	}
	all := runtime.GOMAXPROCS(0)
	beside := max(1, all/3)
	if knownbug.Unmarked() { // the process that started this one has that share already
		beside = 1
	}
	free := func(mode int) bool {
		fd := int(machine.Fd())
		return syscall.Flock(fd, mode|syscall.LOCK_NB) == nil && syscall.Flock(fd, syscall.LOCK_UN) == nil
	}
	go func() {
		for ; ; time.Sleep(250 * time.Millisecond) {
			switch {
			case free(syscall.LOCK_EX):
				runtime.GOMAXPROCS(all)
			case free(syscall.LOCK_SH):
				runtime.GOMAXPROCS(beside)
			default:
				runtime.GOMAXPROCS(1)
			}
		}
	}()
	return nil
}
