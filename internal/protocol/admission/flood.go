package admission

import (
	"math"
	"time"
)

const (
	// A flood is requests that have come floodFactor times as fast as a node has lately ended them at best, for floodLikely.
	// After floodSure it has outlasted any failover.
	floodFactor, floodLikely, floodSure = 1.33, 250 * time.Millisecond, 2 * time.Second
	// Half of that best rate is forgotten in bestLasts.
	bestLasts = 10 * time.Second
	// The rate is an average with this time constant.
	rateMemory = 500 * time.Millisecond
)

// A flood tells a load that a node will never catch up with from two others that also make long lines. In a stall requests
// come no faster than before, and a burst is soon over. Those are worth waiting out.
type flood struct {
	came, ended int     // cost, since the last review
	rate, best  float64 // of ending, in each second
	lasted      time.Duration
}

func (f *flood) likely() bool { return f.lasted >= floodLikely }
func (f *flood) sure() bool   { return f.lasted >= floodSure }

func (f *flood) review(elapsed time.Duration) {
	f.rate += (float64(f.ended)/elapsed.Seconds() - f.rate) * min(float64(elapsed)/float64(rateMemory), 1)
	f.best = max(f.rate, f.best*math.Exp2(-float64(elapsed)/float64(bestLasts)))
	if float64(f.came) > floodFactor*max(f.best*elapsed.Seconds(), float64(f.ended)) {
		f.lasted = min(f.lasted+elapsed, floodSure+floodLikely)
	} else {
		f.lasted = max(f.lasted-elapsed, 0)
	}
	f.came, f.ended = 0, 0
}
