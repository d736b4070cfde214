package transport

import (
	"math"
	"time"
)

const (
	// targetDelay is the queue that Bulk aims to keep on a full link: enough that the link never
	// idles and that scheduling noise is not taken for a queue, and little to a client.
	targetDelay = 5 * time.Millisecond

	// A flow never quite stops, or there would be no samples. Hundreds of them may share one thin link,
	// so this is little: two writes of tinyChunk a second.
	minRate     = 512 // bytes a second
	smallWindow = 4 << 10
	firstWindow = 32 << 10
	maxWindow   = 64 << 20

	// A paced write carries chunkTime's worth of bytes or smallChunk, whichever is more, and less
	// only when the window is tiny. A late writer may catch up by pacingSlack.
	smallChunk  = 4 << 10
	tinyChunk   = 256
	chunkTime   = time.Millisecond
	pacingSlack = 2 * time.Millisecond

	// The window is adjusted in steps of half a round trip, given enough samples to see through noise.
	// A window too small to give that many makes do with fewer, after longStep such times.
	longStep    = 4
	minStep     = 10 * time.Millisecond
	stepSamples = 4
	// The share of the distance to the target that one step covers, upwards and downwards. Growth
	// shows only two or three steps later, so much more would oscillate.
	gain    = 0.3
	cutGain = 0.7
	// Behind a queue this long, steps are too few to cover only a share.
	hugeDelay = 250 * time.Millisecond
	// After calmSteps without a queue, growth speeds up by a quarter each step, as far as maxGrowth.
	calmSteps = 12
	maxGrowth = 0.15

	// A delay that stays level for this long, while the window shrinks by this factor, is not our queue.
	levelFor    = 5 * time.Second
	levelShrink = 16
)

// A window decides how much Bulk may write, so that it fills a link without queueing on it.
//
// Like LEDBAT, it steers by the queueing delay on the way out. A queue on the way back only lengthens
// the base, which is the rest of the round trip. On a full link, the flows'
// windows sum to rate × (base + delay). So if each scales its own by (base + target) / (base + delay),
// the delay meets the target, however many they are. Writes are paced, as a window sent in one
// burst would itself be a queue. It is a pure state machine.
type window struct {
	size    float64       // at least minRate's worth, and at most maxWindow
	next    time.Duration // when pacing allows the next write
	inbound time.Duration // the queueing on the way back, for which size allows
	stalled bool          // the window was last found full

	// The present step.
	began        time.Duration
	samples      int
	least        time.Duration // round trip, less the queueing on the way back
	leastInbound time.Duration
	peak         int  // bytes in flight
	limited      bool // a write had to wait

	leastBefore time.Duration // in the step before
	used        [3]float64    // how much of the window this step and the two before it filled
	calm        int           // limited steps in a row that saw no queue; starts below zero after a long queue

	level      time.Duration // a round trip above the target that has held since levelSince
	levelSince time.Duration
	levelSize  float64       // the size then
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
	perByte := float64(max(base, w.raised, 1)+w.inbound) / w.size
	chunk := min(max(float64(chunkTime)/perByte, smallChunk), max(w.size/16, min(w.size, smallWindow)/4, tinyChunk))
	n = min(want, int(chunk))
	if float64(inFlight) >= w.size {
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

// observe takes a sample of the round trip, and of the part of its queueing that was on the way out.
func (w *window) observe(now, rtt, base, outbound time.Duration) {
	if w.samples == 0 {
		w.least, w.leastInbound = math.MaxInt64, math.MaxInt64
	}
	w.least, w.leastInbound = min(w.least, base+outbound), min(w.leastInbound, max(rtt-base-outbound, 0))
	w.samples++
	steps := float64(now-w.began) / float64(max((w.least+w.leastInbound)/2, minStep))
	if steps < 1 || (w.samples < stepSamples && (steps < longStep || w.size >= smallWindow)) {
		return
	}
	if w.size >= smallWindow {
		steps = 1
	}
	base = w.followRoute(now, base)
	w.used = [3]float64{min(w.size, float64(w.peak+smallChunk)), w.used[0], w.used[1]}
	w.size = w.resized(base, min(steps, longStep))
	w.followInbound(base)
	w.size = min(max(w.size, minRate*max(base+w.inbound, 1).Seconds()), maxWindow)
	w.leastBefore = w.least
	w.began, w.samples, w.peak, w.limited = now, 0, 0, false
}

// followInbound keeps the rate as it was when the queue on the way back changes.
func (w *window) followInbound(base time.Duration) {
	scale := float64(max(base, 1)+w.leastInbound) / float64(max(base, 1)+w.inbound)
	w.size, w.inbound = w.size*scale, w.leastInbound
	for i := range w.used {
		w.used[i] *= scale
	}
}

// resized returns the size after a step that lasted as long as so many usual ones.
func (w *window) resized(base time.Duration, steps float64) float64 {
	delay := w.least - base
	change := gain * float64(targetDelay-delay) / float64(max(w.least+w.inbound, minStep))
	// Scaling alone would keep the flows' shares as it found them. This favours the small ones, but
	// not so much that hundreds of tiny ones keep a long queue.
	fairness := math.Sqrt(w.size) / 2 * math.Pow(min(w.size/smallWindow, 1), 0.4)

	if delay > targetDelay {
		w.calm = min(w.calm, 0)
		if delay > 4*targetDelay {
			w.calm = -calmSteps // the calm after a long queue drains is no sign of room
		}
		// The samples tell of the window of a round trip ago. Scaling today's instead would
		// answer one queue several times, and leave the link idle.
		// So would cutting further while the queue is already draining fast enough.
		expected := max(base+targetDelay, w.least-2*max(0, w.leastBefore-w.least))
		right := max(w.used[0], w.used[1], w.used[2]) * float64(base+targetDelay+w.inbound) / float64(expected+w.inbound)
		if expected-base > hugeDelay {
			return min(w.used[0], right)
		}
		return w.used[0] - cutGain*max(0, w.used[0]-right) + fairness
	}
	if !w.limited {
		// Room that goes unused has not been shown to exist, so it fades.
		return max(w.size*0.98, min(w.size, max(float64(2*w.peak), firstWindow)))
	}
	if delay > targetDelay*3/4 {
		w.calm = min(w.calm, 0)
	} else {
		w.calm = min(w.calm+int(steps), 4*calmSteps)
	}
	if w.calm > calmSteps {
		change = max(change, 0.01*math.Pow(1.25, float64(w.calm-calmSteps)))
	}
	return w.size*(1+steps*min(change, maxGrowth)) + fairness
}

// followRoute returns the base to steer by. The peer's baseline takes minutes to accept a longer
// route, and Bulk would starve meanwhile.
func (w *window) followRoute(now, base time.Duration) time.Duration {
	if w.least < w.raised-targetDelay {
		w.raised = 0 // the route is shorter again, and this sample may hold our own queue
	}
	w.raised = min(w.raised, w.least)
	queued := w.least-max(base, w.raised) > targetDelay
	switch {
	case !queued || (w.least-w.level).Abs() > targetDelay:
		w.level, w.levelSince, w.levelSize = w.least, now, w.size
	case now-w.levelSince >= levelFor && w.size < min(w.levelSize/levelShrink, firstWindow) &&
		w.least-max(base, w.raised) > 2*targetDelay:
		w.raised = w.least
	}
	return max(base, w.raised)
}
