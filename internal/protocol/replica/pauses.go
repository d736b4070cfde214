package replica

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
)

const (
	// transferBackoff is the time that a group has to itself after a leader transfer has failed.
	transferBackoff = 2 * time.Second
	// Requests that have waited out a failover get this long to finish, before a leader transfer holds them again.
	stayAfterFailover = 1200 * time.Millisecond
	// A pause waits this long at most for a moment at which no request is short of time.
	maxDeferral = 2 * time.Second
)

// pauses chooses the moments at which a leader may pause its group of its own accord, for a leader transfer or a
// merge. Each pause is short, and the slowest requests are those that meet one after another.
type pauses struct {
	stayUntil             clock.Instant // a leader that is well makes no transfer before this
	wantedSince, wantedAt clock.Instant // it has been ready to pause from the one to the other
}

// mayTransfer reports whether a leader transfer may begin now. triedAt is when the last one did, if any.
func (p *pauses) mayTransfer(node *env.Node, around Surroundings, triedAt clock.Instant) bool {
	if triedAt != 0 && node.Clock.Since(triedAt) <= transferBackoff {
		return false
	}
	return !node.Peers.Health(node.Self).Well() || node.Clock.Now() >= p.stayUntil && p.mayPause(node, around)
}

// mayPause must be asked again and again by a leader that is ready to pause. On a saturated node no good moment comes,
// and it is the transfer that will relieve the requests.
func (p *pauses) mayPause(node *env.Node, around Surroundings) bool {
	if node.Peers.RecentFailure() {
		return false
	}
	now := node.Clock.Now()
	if now.Sub(p.wantedAt) > Seldom {
		p.wantedSince = now
	}
	p.wantedAt = now
	return now.Sub(p.wantedSince) >= maxDeferral || node.Load.Saturated() || !around.Pressed()
}
