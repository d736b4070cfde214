package capacity

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

const (
	// No link is believed to carry fewer bytes a second than this. A queue at such a rate has another cause.
	leastCapacity = 32 << 10
	// Nor is one believed to be full while it carries less than this share of what it lately did. That peak
	// fades, and much faster while there is a queue, since a link can shrink.
	peakShare              = 0.75
	peakFades, peakDoubted = time.Minute, 8 * time.Second
	// Waits for a core delay packets too, at whatever rate they come. So a queue shows a limit at once only if the link
	// delivers more than it has without one, and many nodes see it. Failing one of those it must stand for doubtLasts,
	// and failing both, until what the link has delivered has faded. That takes provenFades while there is no queue.
	doubtLasts, provenFades = 3200 * time.Millisecond, 10 * time.Minute
	// A full link's rate is level: successive readings differ by less than this share.
	level = 0.15
	// An estimate that has been exceeded by this factor was no limit.
	disproved = 1.3

	// A queue may be at a limit of one connection or one machine, and then says little of what the site could
	// carry. Such an estimate moves no group before there is a queue, and is remembered only for a short while.
	shortMemory = 10 * time.Second
	// One that is sure is remembered for this many seconds more for each that it was seen, up to a limit. So a
	// link that has been full for long is spared from the start next time.
	remembered, longestMemory = 60, 30 * time.Minute
	// A link delivers the same however its traffic is divided, and a connection or a machine does not. So an estimate is
	// sure too once so many readings have been this close to it, and the busiest part has differed by this factor among them.
	exactReadings, exact, redivided = 8, 0.05, 1.3
	// A node that takes over from the one that spoke for its site remembers for at least this long.
	takeOver = 3 * time.Second

	// The time constants of the averages: of the foreground's rate, of everything's, and of the number of background flows.
	usedMemory, rateMemory, flowsMemory = 400 * time.Millisecond, 2 * time.Second, 4 * time.Second

	// The pressure on a link rises by one in each of these times: while it is nearly full, and while it has a queue.
	slowRise, fastRise = time.Second, 70 * time.Millisecond

	// Background traffic fills a link up to this share, and always gets the second, so that it never times out.
	filled, leastBackground = 0.93, 0.02
	// Pacing would hide a capacity that has grown. So when background traffic has been held back for a while, it
	// is let go for a moment. That is done the more seldom the longer the capacity is to be remembered.
	probeLasts, leastBetweenProbes, mostBetweenProbes = 2500 * time.Millisecond, 4 * time.Second, time.Minute
	memoryPerProbe                                    = 10
)

// An estimate is what a site has learned of one direction of its link.
type estimate struct {
	capacity float64       // zero while no limit is known
	left     time.Duration // until it is forgotten
	sure     bool          // it has been seen to be shared, or has been found again
	former   float64       // the last that was forgotten for its age
	used     float64       // the foreground's rate
	rate     float64       // everything's, averaged
	spare    float64       // the background's, likewise
	peak     float64       // the greatest of those of late
	previous float64       // everything's at the last update, if the link may have been full then
	pressure float64

	calm     [5]float64    // the foreground at the last updates, or zero where there was a queue or a known limit
	proven   float64       // the most that it has kept up through all of those
	stood    time.Duration // for how long there has been a queue
	doubtful bool          // the capacity is no more than proven

	matches matches

	flows    float64       // the background's rate over that of its largest flow, at its highest of late
	heldBack time.Duration // for how long background traffic has been, since the last probe
	probing  time.Duration // what is left of the probe that is under way
}

// matches sums up the readings at which a link has been full, and has delivered just its capacity.
type matches struct {
	count       int
	least, most float64 // that its busiest part carried
}

// add takes in another, and reports whether the limit is the link's and no part's.
func (m *matches) add(busiest float64) bool {
	m.count, m.least, m.most = m.count+1, min(cmp.Or(m.least, busiest), busiest), max(m.most, busiest)
	return m.count >= exactReadings && m.most > redivided*m.least
}

// weight returns what some time counts for in a moving average.
func weight(elapsed, memory time.Duration) float64 {
	return -math.Expm1(-elapsed.Seconds() / memory.Seconds())
}

// A sign is what has been seen of a link's being full.
type sign uint8

const (
	noQueue     sign = iota
	lonelyQueue      // a queue has been attributed to it, which only a few of many nodes see
	someQueue        // or which enough of them do
	sharedQueue      // which many connections and several nodes share, none of them short of time
)

// update takes in the site's rate over the time elapsed. opposite is the capacity of the link's other direction, or zero.
func (e *estimate) update(elapsed time.Duration, r Rate, seen sign, opposite float64) Pipe {
	queued := seen != noQueue
	total, fades := r.Foreground+r.Background, peakFades
	if queued {
		fades = peakDoubted
		if e.capacity > 0 {
			total = min(total, (1+level)*e.capacity) // a sender counts what it has dropped from its queues too
		}
	}
	e.used += (r.Foreground - e.used) * weight(elapsed, usedMemory)
	e.rate += (total - e.rate) * weight(elapsed, rateMemory)
	e.spare += (r.Background - e.spare) * weight(elapsed, rateMemory)
	e.peak = max(e.rate, e.peak*(1-weight(elapsed, fades)))

	plausible := total > max(leastCapacity, peakShare*e.peak)
	queued = e.believes(elapsed, r.Foreground, total, seen) && plausible
	// Background traffic yields before there is a queue to speak of, so a probe finds the limit without one. A limit that
	// is only presumed has no pace, and so is always being probed.
	limit, unpaced := e.capacity, e.probing > 0 && e.probing < probeLasts/2
	if limit == 0 {
		limit, unpaced = opposite, true
	}
	probed := plausible && unpaced && r.Background > level*total && total > (1-level)*limit && total < disproved*limit
	shared := seen == sharedQueue
	if (queued || probed) && !e.doubtful && math.Abs(total-e.capacity) < exact*e.capacity {
		shared = e.matches.add(r.Busiest) || shared
	}
	e.learn(elapsed, total, queued || probed, shared)
	if e.capacity == 0 {
		e.pressure, e.heldBack, e.probing = 0, 0, 0
		return Pipe{}
	}
	pipe := Pipe{Capacity: max(e.capacity, e.rate), Used: e.used}
	pipe.Pressure, pipe.Pace = e.press(elapsed, pipe, queued), e.pace(elapsed, pipe, r, queued)
	return pipe
}

// believes weighs what has been seen of a queue against what the link has delivered, and reports whether the link is full.
func (e *estimate) believes(elapsed time.Duration, foreground, total float64, seen sign) bool {
	copy(e.calm[1:], e.calm[:])
	e.calm[0] = 0
	if seen == noQueue {
		if e.doubtful && e.capacity > 0 && e.stood == 0 && min(e.used, foreground) > (1-level/3)*e.capacity {
			e.forget(0) // it carries as much again, with no queue
		}
		e.stood = 0
		if e.capacity == 0 {
			e.calm[0] = foreground
			e.proven = max(slices.Min(e.calm[:]), e.proven*(1-weight(elapsed, provenFades)))
		}
		return false
	}
	e.stood += elapsed
	more, lasts := total > (1+level/2)*e.proven || math.Abs(total-e.former) < level*total/2, e.stood >= doubtLasts
	switch {
	case e.capacity > 0:
		return true
	case lasts: // a link can shrink
		e.proven *= 1 - weight(elapsed, peakDoubted)
	}
	believed := more && lasts || (more || lasts) && seen != lonelyQueue
	e.doubtful = believed && !more
	return believed
}

// forget drops the capacity, and keeps a former one.
func (e *estimate) forget(former float64) {
	e.capacity, e.former, e.left, e.sure, e.doubtful, e.matches = 0, former, 0, false, false, matches{}
}

// presume returns p, or if that has no limit, one with the capacity of the other direction. Most links are as wide one
// way as the other, and it takes a flood of seconds to find out. A link that has lately carried more, by some
// factor, is not one of them.
func (e *estimate) presume(capacity, factor float64, p Pipe) Pipe {
	if p.Known() || capacity == 0 || e.peak > factor*capacity {
		return p
	}
	return Pipe{Capacity: capacity, Used: e.used, Presumed: true}
}

// follow keeps the estimate of a node that stands by in line with that of the one which speaks for the site.
func (e *estimate) follow(p Pipe) {
	if p.Known() && !p.Presumed {
		e.capacity, e.left = p.Capacity, max(e.left, takeOver)
	}
}

// learn takes a rate for the capacity, if it is the second in a row at which the link has seemed full, or the one that it had before.
func (e *estimate) learn(elapsed time.Duration, total float64, seemsFull, shared bool) {
	if e.capacity == 0 && math.Abs(total-e.former) < level*total/2 {
		e.previous = e.former
	}
	switch full := seemsFull && math.Abs(total-e.previous) < level*total; {
	case full:
		if e.capacity == 0 {
			e.capacity = (total + e.previous) / 2
			e.sure = math.Abs(e.capacity-e.former) < level*e.capacity/2
		}
		e.capacity += (total - e.capacity) * weight(elapsed, rateMemory)
		e.left, e.sure = max(e.left, shortMemory), e.sure || shared
		if e.sure {
			e.left = min(e.left+remembered*elapsed, longestMemory)
		}
	case e.capacity == 0:
	case e.rate > disproved*e.capacity:
		e.forget(0)
	case e.left <= elapsed:
		e.forget(e.capacity)
	default:
		e.left -= elapsed
	}
	e.previous = 0
	if seemsFull {
		e.previous = total
	}
}

func (e *estimate) press(elapsed time.Duration, p Pipe, queued bool) uint8 {
	// A queue that the background can explain ends as that gives way, and no group need leave for it.
	explained := e.probing > 0 || e.spare > level*p.Capacity
	switch {
	case queued && (!explained || p.Used > model.Admitted*p.Capacity):
		e.pressure += elapsed.Seconds() / fastRise.Seconds()
	case e.sure && p.Used > model.Crowded*p.Capacity && p.Used < (1+level/2)*e.capacity: // or it is being disproved
		e.pressure += elapsed.Seconds() / slowRise.Seconds()
	default:
		e.pressure = max(e.pressure-elapsed.Seconds()/fastRise.Seconds(), 0)
	}
	e.pressure = min(e.pressure, model.MaxPressure)
	return uint8(math.Ceil(e.pressure))
}

// pace returns the rate for each pair of nodes at which background traffic would take just what is left.
//
// The transport's own yielding is not enough. It goes by the delay that background bytes meet, and a link that
// serves connections in turn delays them hardly at all, while one busy foreground connection starves.
func (e *estimate) pace(elapsed time.Duration, p Pipe, r Rate, queued bool) float64 {
	left := max(filled*p.Capacity-max(p.Used, r.Foreground), leastBackground*p.Capacity)
	switch {
	case queued:
		left, e.probing = leastBackground*p.Capacity, 0
	case e.probing > 0:
		e.probing = max(e.probing-elapsed, 0)
	case r.Background > left/2:
		e.heldBack, e.left = e.heldBack+elapsed, max(e.left, shortMemory) // pacing hides the queue that would show it
		if e.heldBack > min(max(e.left/memoryPerProbe, leastBetweenProbes), mostBetweenProbes) {
			e.heldBack, e.probing = 0, probeLasts
		}
	}
	// The largest flow is one that the last pace held back, and the others scale with it. Flows come and go, and the pace
	// is late, so it leaves room for those that have just ended.
	e.flows = max(e.flows*(1-weight(elapsed, flowsMemory)), r.Background/max(r.Largest, 1), 1)
	if e.probing > 0 {
		return 0
	}
	return max(left/e.flows, 1)
}
