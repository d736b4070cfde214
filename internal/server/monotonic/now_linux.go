package monotonic

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

var (
	origin  = time.Now()
	machine = source{
		raw:    func() time.Duration { return read(unix.CLOCK_MONOTONIC_RAW) },
		boot:   func() time.Duration { return read(unix.CLOCK_BOOTTIME) },
		slewed: func() time.Duration { return time.Since(origin) },
	}
)

// Now advances at the rate of the machine's oscillator. It may be called concurrently.
func Now() clock.Instant { return machine.now() }

// A source combines three clocks, since none will do alone. CLOCK_BOOTTIME counts suspended time, but a
// time service slews it, which chrony does by up to 8.3%. CLOCK_MONOTONIC_RAW is never slewed, but stops in a suspension.
// Go's monotonic clock is slewed and stops, so it falls behind CLOCK_BOOTTIME by exactly the time spent suspended.
type source struct {
	raw, boot, slewed func() time.Duration
	suspended         atomic.Int64 // the greatest lead of boot over slewed so far
}

func (s *source) now() clock.Instant {
	// In this order, a delay between the two readings can only make the measurement too small.
	boot := s.boot()
	measured := int64(boot - s.slewed())
	for {
		if known := s.suspended.Load(); measured <= known || s.suspended.CompareAndSwap(known, measured) {
			return clock.Instant(max(known, measured)).Add(s.raw())
		}
	}
}

// read cannot block, so it skips the scheduler.
func read(id uintptr) time.Duration {
	var t unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&t)), 0); errno != 0 {
		panic("cannot read the monotonic clock: " + errno.Error())
	}
	return time.Duration(t.Nano())
}
