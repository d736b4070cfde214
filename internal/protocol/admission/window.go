package admission

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

const (
	// targetDelay is how long a round of work may spend in queues, on average, beyond the longest round trip.
	// Queues lengthen the measured round trips too, so those count only up to longestTrip.
	targetDelay, longestTrip = 150 * time.Millisecond, 200 * time.Millisecond
	// leastTarget leaves time for a slow disk or a pause, where the round trips are short.
	leastTarget = 250 * time.Millisecond
	// backlogTarget is how long writes may take, on average, whatever they wait for. A window with that target learns
	// the effect of its changes later, so it changes backlogScale times as slowly. That also leaves a leader time to escape a full link.
	backlogTarget, backlogScale = 2 * time.Second, 4

	reviewInterval = 50 * time.Millisecond
	goodputMemory  = time.Second // the time constant of its average

	// The headroom halves in halfLife, down to leastOpen of itself, and grows back in reopenTime.
	halfLife, reopenTime = 250 * time.Millisecond, 4 * time.Second
	leastOpen            = 1.0 / 64
)

// A window is how much cost one node may have running.
//
// By Little's law, work takes the target time when as much is running as finishes in that time. So that is the window's
// size: it grows while requests are quicker than the target, and shrinks while they are slower, whatever the cluster's
// capacity and however many nodes share it. On top comes Knobs.Headroom, for bursts and stalls. The headroom closes
// only while requests are slower than the target and the window is pressed.
type window struct {
	node    *Controller
	backlog bool  // see NewBacklog
	pace    *pace // in a BatchQueue, which goes by this and not by the size
	// strict gives a window for writes the short target. It is set once they take half of the long one, and are known to queue
	// for a disk. A shorter queue is stable: the log's syncs grow until they have their share of the disk, and the store's other
	// files wait. To refuse writes then would only give those more. See journal/cost-of-moves.md.
	strict bool

	succeeded, slowly int           // requests since the last review, and those of them that took over half of the target
	slowUntil         clock.Instant // most have lately done so

	finished   int     // the cost of the rounds that have succeeded since the last review
	goodput    float64 // that, each second, on average
	open       float64 // the share of the headroom that may be used
	flood      flood
	reviewedAt clock.Instant
}

// patient reports whether the window has the long target.
func (w *window) patient() bool { return w.backlog && !w.strict }

func (w *window) target() time.Duration {
	if w.patient() {
		return backlogTarget
	}
	return max(targetDelay+min(w.node.farthest, longestTrip), leastTarget)
}

// pressed reports whether there is a sign that slow requests are queueing. Without one they may be waiting for a group
// that is down, and to let in fewer would not hasten them.
func (w *window) pressed() bool {
	if w.backlog {
		return w.node.clock.Now() < w.slowUntil
	}
	return w.pace != nil || w.node.anyStrained()
}

// sheds reports whether it is better to refuse an excess early. Batch work minds a refusal more than a wait.
func (w *window) sheds() bool { return w.pace == nil && w.pressed() }

// succeed takes in a round of work, and the time since its request began.
func (w *window) succeed(cost int, took time.Duration) {
	w.finished += cost
	w.succeeded++
	if 2*took > w.target() {
		w.slowly++
	}
}

func (w *window) earned() float64 { return w.goodput * float64(w.target()) / float64(time.Second) }

func (w *window) size() int { return max(int(w.earned()+w.open*float64(w.node.knobs.Headroom)), 1) }

// lifetime returns how long the cheapest running request counts. A slower one may be waiting for a lock, a link or a group that is
// down, and must not keep out the requests for other keys. With twice the target, a window whose requests all
// expire lets in half as much as finishes, so a backlog still drains.
func (w *window) lifetime() time.Duration {
	switch {
	case !w.pressed():
		return w.target()
	case w.backlog:
		return w.node.knobs.Timeout
	}
	return 2 * w.target()
}

func (w *window) due() bool { return w.node.clock.Since(w.reviewedAt) >= reviewInterval }

// review adjusts the window, given the cost that is running and its mean age, which is about half of its latency. The
// cost alone would take a rising load for a slow one, since goodput lags behind it.
func (w *window) review(running int, age time.Duration) {
	elapsed := w.node.clock.Since(w.reviewedAt)
	w.flood.review(elapsed)
	step := float64(elapsed)
	if w.patient() {
		step /= backlogScale
	}
	w.goodput += (float64(w.finished)/elapsed.Seconds() - w.goodput) * min(step/float64(goodputMemory), 1)
	if now := w.node.clock.Now(); 2*w.slowly > w.succeeded {
		w.slowUntil = now.Add(w.node.knobs.Timeout / 2) // a long queue finishes its writes in waves
	} else if w.succeeded > 0 {
		w.slowUntil = min(w.slowUntil, now.Add(w.target()))
	}
	w.strict = w.backlog && w.node.anyBacklogged() && (w.strict || w.pressed() || 4*age > backlogTarget)
	if w.pressed() && float64(running) > w.earned() && 2*age > w.target() {
		if !w.patient() { // to close the part that is not used would change nothing
			w.open = min(w.open, (float64(running)-w.earned())/float64(w.node.knobs.Headroom))
		}
		w.open = max(w.open*math.Exp2(-step/float64(halfLife)), leastOpen)
	} else {
		w.open = min(w.open+w.reopening()*step/float64(reopenTime), 1)
	}
	w.finished, w.succeeded, w.slowly, w.reviewedAt = 0, 0, 0, w.node.clock.Now()
}

// reopening returns the share of the headroom that comes back in reopenTime. While nodes or disks are short, that is
// only as much as has been earned, or a slow node's window would soon hold seconds of work again.
func (w *window) reopening() float64 {
	if !w.pressed() || w.patient() {
		return 1
	}
	return min(max(w.earned()/float64(w.node.knobs.Headroom), leastOpen), 1)
}
