package transport

import (
	"math"
	"time"
)

const (
	// targetDelay is the queue that Bulk aims to keep on a full link: enough that the link never
	// idles and that scheduling noise is not taken for a queue, and little to a client.
	targetDelay = 5 * time.Millisecond

	minWindow   = 4 << 10 // never quite stop, or there would be no samples
	firstWindow = 32 << 10
	maxWindow   = 64 << 20

	// A paced write carries chunkTime's worth of bytes or smallChunk, whichever is more, and less
	// only when the window is tiny. A late writer may catch up by pacingSlack.
	smallChunk  = 4 << 10
	chunkTime   = time.Millisecond
	pacingSlack = 2 * time.Millisecond

	// The window is adjusted in steps of half a round trip, given enough samples to see through noise.
	minStep     = 10 * time.Millisecond
	stepSamples = 4
	// The share of the distance to the target that one step covers, upwards and downwards. Growth
	// shows only two or three steps later, so much more would oscillate.
	gain    = 0.3
	cutGain = 0.7
	// After calmSteps without a queue, growth speeds up by a quarter each step, as far as maxGrowth.
	calmSteps = 12
	maxGrowth = 0.15

	// A delay that stays level for this long, however far the window shrinks, is not our queue.
	levelFor = 5 * time.Second
)

// A window decides how much Bulk may write, so that it fills a link without queueing on it.
//
// Like LEDBAT, it steers by the delay above the path's base round trip. On a full link, the flows'
// windows sum to rate × (base + delay). So if each scales its own by (base + target) / (base + delay),
// the delay meets the target, however many they are. Writes are paced, as a window sent in one
// burst would itself be a queue. It is a pure state machine.
type window struct {
	size    float64       // minWindow <= size <= maxWindow
	next    time.Duration // when pacing allows the next write
	stalled bool          // the window was last found full

	// The present step.
	began   time.Duration
	samples int
	least   time.Duration // round trip
	peak    int           // bytes in flight
	limited bool          // a write had to wait

	leastBefore time.Duration // in the step before
	used        [3]float64    // how much of the window this step and the two before it filled
	calm        int           // limited steps in a row that saw no queue; starts below zero after a long queue

	level      time.Duration // a round trip above the target that has held since levelSince
	levelSince time.Duration
	raised     time.Duration // stands in for the base after a change to a longer route; or zero
}

func newWindow(now time.Duration) *window {
	return &window{size: firstWindow, began: now, calm: 2 * calmSteps}
}

// admit returns how many of the wanted bytes may be written now. If none, wait is how long until
// some may, or zero if that needs an acknowledgement.
func (w *window) admit(now time.Duration, want, inFlight int, base time.Duration) (n int, wait time.Duration) {
	if now < w.next {
		w.limited = true
		return 0, w.next - now
	}
	perByte := float64(max(base, w.raised, 1)) / w.size
	chunk := min(max(float64(chunkTime)/perByte, smallChunk), max(w.size/16, minWindow/4))
	n = min(want, int(chunk))
	if inFlight >= int(w.size) {
		w.limited, w.stalled = true, true
		return 0, 0
	}
	if w.stalled {
		w.next, w.stalled = now, false // time spent on a full window earns no burst
	}
	w.next = max(w.next, now-pacingSlack) + time.Duration(float64(n)*perByte)
	w.peak = max(w.peak, inFlight+n)
	return n, 0
}

// observe takes a sample of the round trip.
func (w *window) observe(now, rtt, base time.Duration) {
	if w.samples == 0 || rtt < w.least {
		w.least = rtt
	}
	w.samples++
	if now-w.began < max(w.least/2, minStep) || w.samples < stepSamples {
		return
	}
	base = w.followRoute(now, base)
	w.used = [3]float64{min(w.size, float64(w.peak+smallChunk)), w.used[0], w.used[1]}
	w.size = min(max(w.resized(base), minWindow), maxWindow)
	w.leastBefore = w.least
	w.began, w.samples, w.peak, w.limited = now, 0, 0, false
}

func (w *window) resized(base time.Duration) float64 {
	delay := w.least - base
	change := gain * float64(targetDelay-delay) / float64(max(w.least, minStep))
	// Scaling alone would keep the flows' shares as it found them. This favours the small ones.
	fairness := math.Sqrt(w.size) / 2

	if delay > targetDelay {
		w.calm = min(w.calm, 0)
		if delay > 4*targetDelay {
			w.calm = -calmSteps // the calm after a long queue drains is no sign of room
		}
		// The samples tell of the window of a round trip ago. Scaling today's instead would
		// answer one queue several times, and leave the link idle.
		// So would cutting further while the queue is already draining fast enough.
		expected := max(base+targetDelay, w.least-2*max(0, w.leastBefore-w.least))
		right := max(w.used[0], w.used[1], w.used[2]) * float64(base+targetDelay) / float64(expected)
		return w.used[0] - cutGain*max(0, w.used[0]-right) + fairness
	}
	if !w.limited {
		// Room that goes unused has not been shown to exist, so it fades.
		return max(w.size*0.98, min(w.size, max(float64(2*w.peak), firstWindow)))
	}
	if delay > targetDelay*3/4 {
		w.calm = min(w.calm, 0)
	} else {
		w.calm = min(w.calm+1, 4*calmSteps)
	}
	if w.calm > calmSteps {
		change = max(change, 0.01*math.Pow(1.25, float64(w.calm-calmSteps)))
	}
	return w.size*(1+min(change, maxGrowth)) + fairness
}

// followRoute returns the base to steer by. The peer's baseline takes minutes to accept a longer
// route, and Bulk would starve meanwhile.
func (w *window) followRoute(now, base time.Duration) time.Duration {
	w.raised = min(w.raised, w.least)
	queued := w.least-max(base, w.raised) > targetDelay
	switch {
	case !queued || w.size > firstWindow || (w.least-w.level).Abs() > targetDelay:
		w.level, w.levelSince = w.least, now
	case now-w.levelSince >= levelFor && w.least-max(base, w.raised) > 2*targetDelay:
		w.raised = w.least
	}
	return max(base, w.raised)
}
