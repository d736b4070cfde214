package liveness

import (
	"slices"
	"time"
)

// LongPause is shorter than any disaster recovery.
const LongPause = 5 * time.Second

// Resuming reports whether this node has just woken from a long pause, and must take no part in any group.
//
// A disaster recovery may give up on nodes that are only paused. If those are a majority of some group and wake
// together, they could serve it among themselves until they heard that the survivors had fenced them out. So a node that
// wakes first gives every peer the time to answer.
//
// This is not a rollback check. The node has forgotten nothing, and it is a peer's refusal that it listens for, not its
// consent. So it carries on after the timeout even if nobody has answered.
func (p *Peers) Resuming() bool { return p.resumedAt != 0 }

// checkPause takes in the gap before an iteration.
func (p *Peers) checkPause(gap time.Duration) {
	if gap > LongPause {
		p.resumedAt = p.clock.Now()
	}
	if p.resumedAt == 0 {
		return
	}
	awaited := func(peer *peer) bool { return peer.linked() && peer.echo < p.resumedAt && !p.members.Removed(peer.id) }
	if p.clock.Since(p.resumedAt) > RollbackCheckTime || !slices.ContainsFunc(p.all, awaited) {
		p.resumedAt = 0
	}
}
