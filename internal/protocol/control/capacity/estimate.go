package capacity

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	// No link is believed to carry fewer bytes a second than this. A queue at such a rate has another cause.
	leastCapacity = 128 << 10
	// Nor is one believed to be full while it carries less than this share of what it lately did. That peak
	// fades, and much faster while there is a queue, since a link can shrink.
	peakShare              = 0.75
	peakFades, peakDoubted = time.Minute, 8 * time.Second
	// A full link's rate is level: successive readings differ by less than this share.
	level = 0.15
	// An estimate that has been exceeded by this factor was no limit.
	disproved = 1.3

	// Each second for which a link is seen full has its capacity remembered for this many, up to a limit. So
	// a false alarm is soon over, and a link that has been full for long is spared from the start next time.
	remembered, longestMemory = 30, 30 * time.Minute

	// The time constants of the averages: of the foreground's rate, and of everything's.
	usedMemory, rateMemory = 400 * time.Millisecond, 2 * time.Second

	// The pressure on a link rises by one in each of these times: while it is nearly full, and while it has a queue.
	slowRise, fastRise = time.Second, 200 * time.Millisecond
)

// An estimate is what a site has learned of one direction of its link.
type estimate struct {
	capacity float64       // zero while no limit is known
	left     time.Duration // until it is forgotten
	used     float64       // the foreground's rate
	rate     float64       // everything's, averaged
	peak     float64       // the greatest of those of late
	previous float64       // everything's at the last update, if there was a queue then
	pressure float64
}

// update takes in the site's rate over the time elapsed, and whether a queue has been laid to the link.
func (e *estimate) update(elapsed time.Duration, r Rate, queued bool) Pipe {
	weight := func(memory time.Duration) float64 { return -math.Expm1(-elapsed.Seconds() / memory.Seconds()) }
	total := r.Foreground + r.Background
	if queued && e.capacity > 0 {
		total = min(total, (1+level)*e.capacity) // a sender counts what it has dropped from its queues too
	}
	e.used += (r.Foreground - e.used) * weight(usedMemory)
	e.rate += (total - e.rate) * weight(rateMemory)
	fades := peakFades
	if queued {
		fades = peakDoubted
	}
	e.peak = max(e.rate, e.peak*(1-weight(fades)))

	queued = queued && total > max(leastCapacity, peakShare*e.peak)
	switch full := queued && math.Abs(total-e.previous) < level*total; {
	case full && e.capacity == 0:
		e.capacity, e.left = (total+e.previous)/2, 2*remembered*elapsed
	case full:
		e.capacity += (total - e.capacity) * weight(rateMemory)
		e.left += remembered * elapsed
	case e.rate > disproved*e.capacity || e.left <= elapsed:
		e.capacity, e.left = 0, 0
	case math.Abs(total-e.capacity) < level*total && r.Background > level*total:
		e.left += remembered * elapsed // background traffic keeps it full, with no queue to show for that
	default:
		e.left -= elapsed
	}
	e.left, e.previous = min(e.left, longestMemory), 0
	if queued {
		e.previous = total
	}
	if e.capacity == 0 {
		e.pressure = 0
		return Pipe{}
	}
	pipe := Pipe{Capacity: max(e.capacity, e.rate), Used: e.used}
	switch {
	case queued:
		e.pressure += elapsed.Seconds() / fastRise.Seconds()
	case pipe.Used > model.Crowded*pipe.Capacity:
		e.pressure += elapsed.Seconds() / slowRise.Seconds()
	default:
		e.pressure = 0
	}
	e.pressure = min(e.pressure, model.MaxPressure)
	pipe.Pressure = uint8(math.Ceil(e.pressure))
	return pipe
}
