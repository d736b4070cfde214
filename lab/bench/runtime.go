package bench

import (
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"
)

// heapSlack is how much garbage may gather between collections: about a second's worth at full rate.
const heapSlack = 512 << 20

// TuneRuntime sets up a process whose main work is generating load. Call the result when that is over.
//
// The live heap is small and garbage is made fast, so by default the collector would run many times a
// second, and each run delays operations. A higher GOGC would multiply the oracle's memory too; a
// ballast adds a fixed slack instead, and is never touched, so it is never resident.
func TuneRuntime() (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	ballast := make([]byte, 2*heapSlack)
	percent := debug.SetGCPercent(50)
	return func() {
		debug.SetGCPercent(percent)
		runtime.KeepAlive(ballast)
	}
}

func processUsage() (cpu time.Duration, peakBytes int64) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return 0, 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), int64(usage.Maxrss) * maxRSSUnit
}
