package shard

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
)

// This file has a leader bring up to date a follower that its log cannot help.
//
// A snapshot of a large group would need room for a second copy of it, and one lost connection
// would waste it all. So the leader splits off the group's first piece, and sends that. The rest is then a group with the
// same need, and does likewise once the follower is ready for more. The controller merges the pieces as they arrive.
// These are ordinary splits, snapshots and merges, so safety rests on nothing here.

// divideTimeout is how long a leader waits for such a split. The group may be unable to commit one without that very
// follower, and is then sent whole.
const divideTimeout = 3 * time.Second

// A division is a leader's attempt to split off its group's first piece.
type division struct {
	key       string        // at which it is to split
	since, at clock.Instant // when it began, and when it was last pursued
}

// supply is repeated at each tick for as long as a follower needs a snapshot.
func (rep *localReplica) supply(to plan.NodeID) {
	// A pinned group's snapshot shares its place with others only if it is known to be small.
	if sh := rep.shard; !rep.size.Measured() && !rep.size.Below(sh.view.Knobs.ChunkBytes) && sh.supplier.Pinned(rep.state()) {
		sh.maintainer.measureSoon(rep)
	}
	if !rep.divide(to) {
		rep.shard.supplier.Supply(flatReplica{rep.replica}, &rep.size, to)
	}
}

// divide works towards splitting off the first piece of a large group, and reports whether the snapshot should wait for that.
func (rep *localReplica) divide(to plan.NodeID) (wait bool) {
	sh, state, pieceBytes := rep.shard, rep.state(), rep.shard.view.Knobs.PieceBytes()
	// A dispute is settled for the whole group at once.
	if !rep.size.Large(pieceBytes) || state.Frozen() || len(state.Comparison.Disputed) > 0 {
		return false
	}
	d, now := &rep.division, sh.view.Clock.Now()
	if !state.Span.Contains(d.key) || now.Sub(d.at) > divideTimeout {
		key := rep.size.FirstPiece(state.Span, pieceBytes)
		if key == "" {
			return false
		}
		if sh.supplier.Backlogged(to) {
			return true
		}
		*d = division{key: key, since: now}
		sh.output.Report(event.Event{Kind: event.SplitChosen, Group: state.ID, Peer: to, Reason: "copying"})
	}
	d.at = now
	if rep.replica.Steering().Split(d.key) {
		sh.host.Dividing(state.ID, d.key)
	}
	return now.Sub(d.since) < divideTimeout
}
