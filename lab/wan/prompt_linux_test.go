package wan

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// Go reuses the thread, and a node that the lab started from it would inherit what was left.
func TestAPromptThreadIsGivenBackAsItWas(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	settings := func() (nice int32, slice uint64, slack int) {
		attr, err := unix.SchedGetAttr(0, 0)
		if err != nil || attr.Policy != unix.SCHED_NORMAL {
			t.Skip("needs the usual scheduling policy")
		}
		slack, err = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		check(t, err)
		return attr.Nice, attr.Runtime, slack
	}
	nice, slice, slack := settings()
	restore := bePrompt()
	if _, _, during := settings(); during != int(promptSlack) {
		t.Errorf("its timers may be %d ns late", during)
	}
	restore()
	if niceNow, sliceNow, slackNow := settings(); niceNow != nice || sliceNow != slice || slackNow != slack {
		t.Errorf("it has %d, %d and %d, and had %d, %d and %d", niceNow, sliceNow, slackNow, nice, slice, slack)
	}
}
