package loop

import (
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// now reads CLOCK_BOOTTIME. Go's own monotonic clock stands still while the machine is suspended,
// and a lease counted by it would outlive its grant. The call cannot block, so it skips the scheduler.
func now() clock.Instant {
	var t unix.Timespec
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&t)), 0)
	if errno != 0 {
		panic("cannot read CLOCK_BOOTTIME: " + errno.Error())
	}
	return clock.Instant(t.Nano())
}
