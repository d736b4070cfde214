package clustertime

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

const (
	// leastStep is how much further than drift can explain the wall clock must move for that to be a step.
	leastStep = time.Millisecond
	// longGap is the longest gap between iterations across which the monotonic clock can measure a step to 3 ms.
	longGap = 50 * time.Millisecond
	// Across a longer one it is corrected by its rate, which is measured over rateOver, to one part in rateError.
	rateOver, rateError = time.Second, 10_000
	// To be taken as it is, it must have kept to the target so many times better than with any correction.
	clearly = 4
)

// A fix is a reading of the steady clock at some instant, with the offsets of the wall clock and the target from it.
type fix struct {
	at                          clock.Instant
	steady, stepped, correction kv.Revision
}

// A slew is a change in the rate of a wall clock that has been outvoted, as when a time service puts it right. The steady
// clock leaves that out as a run of small steps. A wall clock that is followed is always believed over the monotonic one.
type slew struct {
	gain      time.Duration // on the monotonic clock, since the last such step
	steppedAt clock.Instant
}

func (k *Keeper) slewing(now clock.Instant) bool {
	return k.slew.steppedAt != 0 && now.Sub(k.slew.steppedAt) < rateOver
}

// followWall moves the steady clock on, as far as the wall clock has moved unless that has stepped.
func (k *Keeper) followWall(now clock.Instant) {
	gap := now.Sub(k.last)
	passed, drift := gap, gap/clock.Slowing
	if gap > longGap && k.rate != 0 {
		passed, drift = time.Duration(float64(gap)*k.rate), gap/rateError
	}
	step := k.clock.Wall() - k.stepped - k.steady - clock.Revisions(passed)
	if abs(step) > clock.Revisions(drift+leastStep) {
		k.stepped, k.rated = k.stepped+step, fix{}
		switch {
		case gap <= longGap, k.slewing(now):
		case k.source == none && gap <= freshFor:
			// To start afresh at each step would keep a busy node whose wall clock has stopped from ever having a target.
			// So the steady clock moves by the least that can have passed, and what has been measured errs on the slow side.
			k.stepped, k.soughtAt, k.rate = k.stepped+clock.Revisions(drift), now, 0
		default:
			// The steady clock may have slipped, so nothing that was measured against it can be trusted. Nor can the
			// rate, which may be what has changed.
			k.dropTarget(now)
			k.rate = 0
		}
	} else {
		k.leaveOutSlew(now)
	}
	k.last, k.steady = now, k.clock.Wall()-k.stepped
}

func (k *Keeper) leaveOutSlew(now clock.Instant) {
	if k.rate == 0 || !k.outvoted() && !k.slewing(now) {
		k.slew.gain = 0
		return
	}
	gap := now.Sub(k.last)
	gain := k.slew.gain + clock.Duration(k.clock.Wall()-k.stepped-k.steady) - time.Duration(float64(gap)*k.rate)
	drift := gap / (2 * wander)
	k.slew.gain = gain - min(max(gain, -drift), drift)
	if k.slew.gain.Abs() > leastStep {
		k.stepped, k.slew = k.stepped+clock.Revisions(k.slew.gain), slew{steppedAt: now}
	}
}

// noteCheck follows each vote that has given a target.
func (k *Keeper) noteCheck(now clock.Instant) {
	if !k.peers.inTouch(now) {
		k.rated = fix{}
		return
	}
	k.checked = fix{now, k.steady, k.stepped, k.correction}
	if k.rated.at == 0 {
		k.rated = k.checked
	} else if now.Sub(k.rated.at) >= rateOver {
		k.rate, k.rated = k.rateBetween(k.rated, k.checked), k.checked
	}
}

// rateBetween returns the wall clock's rate, unless the target has kept nearer to the last rate, or to the monotonic
// clock's own. The target's rate would not do itself, since that moves with every delay.
func (k *Keeper) rateBetween(from, to fix) float64 {
	rateOf := func(gain kv.Revision) float64 {
		return float64(clock.Duration(to.steady-from.steady+gain)) / float64(to.at.Sub(from.at))
	}
	best, target := rateOf(to.stepped-from.stepped), rateOf(to.correction-from.correction)
	miss := func(rate float64) float64 { return math.Abs(rate - target) }
	if k.rate != 0 && miss(k.rate) < miss(best) {
		best = k.rate
	}
	if clearly*miss(1) < miss(best) {
		best = 1
	}
	return best
}
