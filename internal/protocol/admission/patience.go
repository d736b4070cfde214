package admission

import "time"

// This file says how long a request may wait for room, in all. See journal/patience.md.
//
// Its wait is counted from when it reached the node that its client called, and travels with it in wire.Request.Waited.
// No rule that holds it back has a clock of its own, so the waits at its origin, at links and at leaders cannot add up.
// The time that it has waited for a node that failed, or for a group that was down, does not count.

// A Wait describes a request that a rule may hold back.
type Wait struct {
	For time.Duration // at every hop so far
	// Refusable is false once the request has been proposed or passed on, as it may then take effect.
	Refusable bool
}

// patience is half of the timeout, which leaves the other half for the request's work.
func (c *Controller) patience() time.Duration { return c.knobs.Timeout / 2 }

// leadersPatience is the part of that which a write may have used when it enters a log that is short of room. The rest is
// for its wait in that log.
func (c *Controller) leadersPatience() time.Duration { return c.patience() * 3 / 4 }

// Exhausted reports whether a request has waited so long that no leader would hold it for room.
func (g *Gate) Exhausted(waited time.Duration) bool { return waited > g.node.leadersPatience() }

// hold holds back a request for which there is no room, or refuses it once it has waited for longer than limit.
func (g *Gate) hold(w Wait, limit time.Duration, reason Reason) Verdict {
	if w.Refusable && w.For > limit {
		return g.refuse(reason)
	}
	return Hold
}

// holdAtLeader is hold for a write that waits to be proposed.
func (g *Gate) holdAtLeader(w Wait, reason Reason) Verdict {
	return g.hold(w, g.node.leadersPatience(), reason)
}
