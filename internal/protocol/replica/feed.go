package replica

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/flow"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file ties a replica to package flow, which sends its log to the others.

// RedirectLasts is how long a replica counts as far behind, once its leader has said so.
const RedirectLasts = flow.RedirectLasts

// flowView is the replica as package flow reads it.
type flowView struct{ r *Replica }

func (v flowView) Proposed() uint64            { return v.r.tail.last() }
func (v flowView) BytesAfter(index uint64) int { return v.r.tail.bytesAfter(index) }
func (v flowView) Reshaping() bool             { return len(v.r.tail.reshapes) > 0 }
func (v flowView) Newest() *plan.Plan          { return v.r.Newest() }
func (v flowView) Committed() *plan.Plan       { return v.r.committedPlan() }
func (v flowView) Successor() plan.NodeID      { return v.r.lead.successor }

func (v flowView) Needs(id plan.NodeID) bool {
	r := v.r
	for _, p := range []*plan.Plan{r.stablePlan(), r.Newest()} {
		if reader, reads := p.Reader(id); reads && !r.excused(reader, p) {
			return true
		}
	}
	return id == r.lead.transferTarget || id == r.lead.successor || id == r.Goal().Leader
}

// follower returns the record of another replica, or nil unless this one leads.
func (r *Replica) follower(id plan.NodeID) *flow.Follower {
	if r.lead == nil {
		return nil
	}
	return r.lead.flow.Follower(id)
}

// Resume follows a wait in the Output, when the lane has room for a message.
func (r *Replica) Resume(lane env.Lane) {
	r.sender.Resume(lane)
	if r.lead != nil {
		r.lead.flow.Resume(lane)
	}
	r.relay.Send()
	r.out.Wake = true
}

// flushFollowers sends all that has been proposed, even to learners, as far as there is room.
func (r *Replica) flushFollowers() {
	r.lead.flow.Expedite()
	r.drain()
}

// announce tells the other replicas what has become stable.
func (r *Replica) announce() {
	r.lead.flow.Announce(r.lead.reshaped)
	r.lead.reshaped = false
}

// SetBackground has a leader feed some replicas with only the bandwidth that other traffic leaves, for the
// rest of its term. None of them reads meanwhile. It affects only speed.
func (r *Replica) SetBackground(nodes plan.Nodes) {
	if r.lead != nil && r.lead.flow.SetBackground(nodes) {
		r.lead.restless, r.out.Wake = true, true
	}
}

// LaneTo returns the lane on which a leader wants to feed another replica.
func (r *Replica) LaneTo(id plan.NodeID) wire.Lane {
	if f := r.follower(id); f != nil {
		return f.Lane()
	}
	return wire.Bulk
}

// Lag returns how far a replica is behind the end of the leader's log, its round trip included, and
// whether it counts as caught up.
func (r *Replica) Lag(id plan.NodeID) (lag time.Duration, caughtUp bool) {
	if f := r.follower(id); f != nil {
		return f.Lag()
	}
	return 0, id == r.node.Self
}

// Owed returns about how many bytes of the log a replica has yet to be sent, or false if the log cannot bring
// it up to date.
func (r *Replica) Owed(id plan.NodeID) (bytes int, fromLog bool) {
	if f := r.follower(id); f != nil {
		return f.Owed()
	}
	return 0, true
}

// Holds reports whether a replica has told this leader that it has the log up to index.
func (r *Replica) Holds(id plan.NodeID, index uint64) bool {
	if id == r.node.Self {
		return r.committed >= index
	}
	f := r.follower(id)
	return f != nil && f.Match() >= index
}

// Congested reports whether a leader should hold back new writes, because its links cannot carry them, or because
// it is emptying those for a leader transfer.
func (r *Replica) Congested() bool { return r.lead.successor != 0 || r.lead.flow.Congested() }

// Outruns reports whether this leader is getting far ahead of a replica that is in working order.
func (r *Replica) Outruns() bool { return r.lead.flow.Outruns() }

// OutrunsLink reports whether this leader has more to send some replica than that one's link can soon carry.
func (r *Replica) OutrunsLink() bool { return r.lead.flow.OutrunsLink() }

// ShedLog lets go of the applied entries that are kept for replicas which lag. They will need snapshots.
// The newest few stay, for the healthy replicas that the next leader will find a moment behind.
func (r *Replica) ShedLog() {
	applied, base := r.state.Applied.Index, r.log.Base().Index
	r.log.Trim(applied - min(max((applied-base)/8, 4), applied-base))
}

// ForgoLog has a leader keep only the log that is needed by the replicas which keep up.
func (r *Replica) ForgoLog() { r.log.Trim(r.lead.flow.Dispensable()) }
