package wan

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A real network does not wait for the nodes' processors. So a relay asks the kernel to run it as soon as it wakes.
const (
	// promptSlice is the shortest time slice that Linux grants. From 6.12 on, a thread with a shorter slice runs sooner.
	promptSlice = 100 * time.Microsecond
	// promptBoost is taken off the thread's nice value, where the process has the privilege.
	promptBoost = 15
	// promptSlack is how late the thread's timers may ring. The default is 50 µs.
	promptSlack = time.Microsecond
)

// bePrompt gives the calling goroutine a thread of its own, with as much of that as the kernel allows. The goroutine
// must call the result before it ends. A process that was started under another scheduling policy is left as it is.
func bePrompt() (restore func()) {
	runtime.LockOSThread()
	usual, err := unix.SchedGetAttr(0, 0)
	if err != nil || usual.Policy != unix.SCHED_NORMAL {
		return runtime.UnlockOSThread
	}
	// A refusal of any of these only makes the network later.
	prompt := *usual
	prompt.Runtime = uint64(promptSlice)
	_ = unix.SchedSetAttr(0, &prompt, 0)
	prompt.Nice -= promptBoost
	_ = unix.SchedSetAttr(0, &prompt, 0)
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(promptSlack), 0, 0, 0)
	return func() {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // zero means the default
		_ = unix.SchedSetAttr(0, usual, 0)
		runtime.UnlockOSThread()
	}
}
