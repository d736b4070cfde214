package bench

import (
	"os"
	"runtime"
	"runtime/debug"
	"syscall"
	"time"
)

const (
	ratePerThread = 50_000 // operations a second, with room to catch up after a stall

	// Garbage may gather for a few seconds between collections, within these bounds.
	slackPerRate       = 4 << 10
	minSlack, maxSlack = 64 << 20, 512 << 20
)

// TuneRuntime sets up a process whose main work is to generate this load. Call the result when that is
// over. GOMAXPROCS and GOGC in the environment take precedence.
//
// Spare threads spend CPU on looking for work, so it keeps only as many as the rate needs. The live
// heap is small and garbage is made fast, so the collector would run often. A higher GOGC would multiply
// the oracle's memory too; a ballast adds a fixed slack instead, and is never touched, so never resident.
func TuneRuntime(cfg Config) (restore func()) {
	rate, threads := int(cfg.peakRate()), runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(threads, max(1+rate/ratePerThread, 4)))
	}
	var ballast []byte
	percent := debug.SetGCPercent(50)
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, 2*min(max(rate*slackPerRate, minSlack), maxSlack))
	} else {
		debug.SetGCPercent(percent)
	}
	return func() {
		runtime.GOMAXPROCS(threads)
		debug.SetGCPercent(percent)
		runtime.KeepAlive(ballast)
	}
}

// peakRate is at least the most operations a second that this process will send.
func (cfg Config) peakRate() (peak float64) {
	for _, p := range cfg.Workload.Phases {
		rate := 0.0
		for _, s := range p.Streams {
			rate += s.Rate
		}
		peak = max(peak, rate)
	}
	return peak / float64(max(cfg.Shards, 1))
}

func processUsage() (cpu time.Duration, peakBytes int64) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return 0, 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), int64(usage.Maxrss) * maxRSSUnit
}
