package bench

import (
	"fmt"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/report"
)

// Stage is the part of its work that a benchmark is in.
type Stage string

// The stages, in order.
const (
	Loading  Stage = "loading"
	Playing  Stage = "playing"
	Auditing Stage = "auditing"
)

// Progress describes a running benchmark.
type Progress struct {
	Stage   Stage
	Elapsed time.Duration // in this stage

	Rows, TotalRows int64 // loaded or audited

	Phase           string
	Rate            float64                 // operations that ended each second since the last call
	Recent          report.Stats            // their latencies
	RecentBySite    map[string]report.Stats // the same, by the client's site
	Failures, Wrong int64                   // so far
	Groups          map[string]int          // by protocol; nil if the store does not say
	Switches        int                     // so far
}

// String is one line for a terminal.
func (p Progress) String() string {
	if p.Stage != Playing {
		return fmt.Sprintf("%4.0fs %s: %d of %d rows", p.Elapsed.Seconds(), p.Stage, p.Rows, p.TotalRows)
	}
	line := fmt.Sprintf("%4.0fs %-14s %7.0f ops/s  mean %6s ms  p99 %6s ms  failed %d",
		p.Elapsed.Seconds(), p.Phase, p.Rate, report.Millis(p.Recent.Mean), report.Millis(p.Recent.P99), p.Failures)
	if p.Groups != nil {
		line += fmt.Sprintf("  switches %d  groups: %s", p.Switches, report.Counts(p.Groups))
	}
	if p.Wrong > 0 {
		line += fmt.Sprintf("  WRONG ANSWERS %d", p.Wrong)
	}
	return line
}

// showProgress reports until stop is called.
func (b *Bench) showProgress(latest func() Progress) (stop func()) {
	if b.cfg.OnProgress == nil {
		return func() {}
	}
	return every(b.cfg.ProgressInterval, func() { b.cfg.OnProgress(latest()) })
}

// every calls do at intervals until stop is called, which waits for a call in progress.
func every(interval time.Duration, do func()) (stop func()) {
	quit, done := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(done)
		ticker := time.NewTicker(interval)
		defer ticker.Stop()
		for {
			select {
			case <-ticker.C:
				do()
			case <-quit:
				return
			}
		}
	}()
	return func() {
		close(quit)
		<-done
	}
}
