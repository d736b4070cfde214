package liveness

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
)

// A recovery may give up on nodes that are only paused. If they are a majority of some group and wake
// together, they could serve it among themselves until the survivors' refusal reached them. So a node
// that wakes from a long pause first gives every peer the time to answer.

// LongPause is shorter than any recovery.
const LongPause = 5 * time.Second

// Resuming reports whether this node has just woken from a long pause, and must take no part in any group.
func (p *Peers) Resuming() bool { return p.resumedAt != 0 }

// noteGap follows the gap before each turn.
func (p *Peers) noteGap(gap time.Duration) {
	if gap > LongPause {
		p.resumedAt = p.clock.Now()
	}
	if p.resumedAt == 0 {
		return
	}
	awaited := func(peer *peer) bool {
		member, _ := p.members.Member(peer.id)
		return peer.since != 0 && peer.echo < p.resumedAt && member.Standing != membership.Removed
	}
	if p.clock.Since(p.resumedAt) > RollbackCheckTime || !slices.ContainsFunc(p.all, awaited) {
		p.resumedAt = 0
	}
}
