package replica

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/flow"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A reader that answers heartbeats is asked to stop once it is releaseAfter later than its round trip explains.
	// It is evicted if it does not even answer that within evictAfter and a round trip.
	releaseAfter = 300 * time.Millisecond
	evictAfter   = 400 * time.Millisecond

	// readerBackoff is how long a reader that had to be released stays out of the plan. Without it, one behind a full
	// link would be added again as soon as it had caught up for a moment, and hold up writes again.
	readerBackoff = time.Second
)

// readers is a leader's account of the replicas that writes wait for, and its means of ending that wait.
//
// A reader is excused in one of two ways. It is released if it promises to stop reading this group. It is evicted if
// other nodes end its session, which takes longer and affects all its groups.
type readers struct {
	*history
	flow  *flow.Leader
	notes []readerNotes // only on followers that have been asked to stop, or have stopped
}

type readerNotes struct {
	id           plan.NodeID
	askedAt      clock.Instant // when it was first asked to stop reading; zero while it keeps up
	sentAt       clock.Instant // when it was last asked
	released     plan.Epoch    // it has promised that its readers up to this one have stopped
	backoffUntil clock.Instant // it is not made a reader again before this
}

// on returns the notes on a follower. The pointer lasts until the next call.
func (rs *readers) on(id plan.NodeID) *readerNotes {
	i := slices.IndexFunc(rs.notes, func(n readerNotes) bool { return n.id == id })
	if i < 0 {
		i, rs.notes = len(rs.notes), append(rs.notes, readerNotes{id: id})
	}
	return &rs.notes[i]
}

// prune drops the notes on replicas that are no longer followers.
func (rs *readers) prune() {
	rs.notes = slices.DeleteFunc(rs.notes, func(n readerNotes) bool { return rs.flow.Follower(n.id) == nil })
}

// Acknowledged implements stability.Readers. The leader's own reads see its whole tail, so it waits for no sync.
func (rs *readers) Acknowledged(id plan.NodeID) uint64 {
	if id == rs.node.Self {
		return rs.tail.last()
	}
	return rs.flow.Follower(id).Match()
}

// Excused implements stability.Readers.
func (rs *readers) Excused(reader plan.Reader, p *plan.Plan) bool {
	leases := rs.node.Leases
	if reader.Node == rs.node.Self && leases.Released(rs.state.ID, reader.Since) {
		return true
	}
	return rs.on(reader.Node).released >= reader.Since || leases.Ended(reader.Node, reader.Session, p.Replicas)
}

// Covers implements stability.Pledgers.
func (rs *readers) Covers(reader plan.Reader) kv.Revision { return rs.node.Pledges.Covers(reader) }

// noteReleased takes in a follower's promise that its readers up to an epoch have stopped.
func (rs *readers) noteReleased(from plan.NodeID, since plan.Epoch) {
	if n := rs.on(from); since > n.released {
		n.released, n.backoffUntil = since, rs.node.Clock.Now().Add(readerBackoff)
	}
}

// backedOff reports whether a replica should not be made a reader for now.
func (rs *readers) backedOff(id plan.NodeID) bool {
	return rs.flow.Follower(id) != nil && (rs.node.Clock.Now() < rs.on(id).backoffUntil || rs.flow.Background().Has(id))
}

// excuseLate releases or evicts the readers that hold up writes, and releases those in the background, which soon
// would. starved says that the leader is sending them nothing on purpose, so that being late is not their fault.
func (rs *readers) excuseLate(starved bool) {
	p, now := rs.stablePlan(), rs.node.Clock.Now()
	for _, reader := range p.Readers {
		f := rs.flow.Follower(reader.Node)
		if f == nil {
			continue
		}
		needed := !rs.Excused(reader, p)
		behind := needed && f.Match() < rs.tail.last()
		late := behind && !starved && f.Lateness() > releaseAfter
		holdsUp := late && f.Match() < rs.log.Header().Commit
		n := rs.on(f.ID)
		if !late {
			n.askedAt = 0
		} else if holdsUp && n.askedAt == 0 {
			n.askedAt = now
		}
		again := !rs.node.Load.Saturated() || now.Sub(n.sentAt) > evictAfter
		if (holdsUp || needed && rs.flow.Background().Has(f.ID)) && (again || n.askedAt == now) {
			n.sentAt = now
			rs.send(f.ID, &wire.Release{Group: rs.state.ID, Since: reader.Since})
		}
		unanswered := n.askedAt != 0 && now.Sub(n.askedAt) > rs.node.Peers.RTT(f.ID)+evictAfter
		if behind && (unanswered || rs.down(f.ID)) && couldEvict(rs.node, p) {
			rs.out.Evict(reader)
		}
	}
}

// couldEvict reports whether a node hears from enough of a plan's replicas to have a reader's session ended. It keeps
// one that is itself cut off from blaming everybody else.
func couldEvict(node *env.Node, p *plan.Plan) bool {
	return p.EvictionQuorum().Met(func(id plan.NodeID) bool { return node.Peers.Contact(id) == liveness.Fresh })
}
