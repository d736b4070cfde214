package replica

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/flow"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// drainTimeout bounds the wait for a full link to carry the target's entries. With election.TransferLasts, it is the
// longest that a leader transfer holds a write.
const drainTimeout = 800 * time.Millisecond

// A transfer is a leader's attempt to make another replica the leader.
//
//	idle ──> draining ──> offered ──> (the target wins the next term)
//	  └──────────────────────^
//
// The offer follows the last entry down the same lane, which saves the round trip of waiting for that to be
// acknowledged. If the target's entries are queueing on the way, the offer would arrive too late. So the leader first
// drains the queue: it holds back new writes and feeds nobody else. Both steps time out, and then it leads on.
type transfer struct {
	*history
	flow *flow.Leader

	target    plan.NodeID   // zero while idle
	reason    string        // for the log
	exclusive bool          // only the target is fed
	offered   bool          // the leader takes no more proposals
	unsent    bool          // the offer waits for the last entries to be sent
	stepAt    clock.Instant // when the last step of this attempt, or of an earlier one, began
}

func (t *transfer) draining() bool { return t.exclusive && !t.offered }

// prepare begins an attempt or carries on with it, and reports whether the target is ready for the offer.
func (t *transfer) prepare(target plan.NodeID, reason string) bool {
	invariant.Check(!t.offered && (t.target == 0 || t.target == target), "a leader makes one transfer at a time")
	f := t.flow.Follower(target)
	if t.target == 0 {
		t.target, t.reason, t.exclusive, t.stepAt = target, reason, f.Queueing(), t.node.Clock.Now()
	} else if t.overdue(drainTimeout) {
		// The target may still seem late although the queue is empty, since lag is known only a round trip after.
		if !f.Drained() {
			t.abandon()
		}
		return t.target != 0
	}
	return !f.Queueing()
}

func (t *transfer) offer() { t.offered, t.unsent, t.stepAt = true, true, t.node.Clock.Now() }

func (t *transfer) sendOffer() {
	if !t.unsent {
		return
	}
	invariant.Check(t.log.Last().Index == t.tail.last(), "every proposal is logged before leadership is offered")
	until := t.node.Clock.Reading() + clock.Revisions(election.TransferLasts)
	t.out.Send(t.target, wire.Log, &wire.Handover{Group: t.state.ID, Term: t.Term(), Last: t.tail.last(), Until: until})
	t.out.Report(event.Event{Kind: event.LeaderTransfer, Peer: t.target, Reason: t.reason})
	t.unsent, t.out.LeaderChanged = false, true
}

// expire has the leader carry on if the target has not taken over in time.
func (t *transfer) expire() {
	if t.offered && t.overdue(election.TransferLasts) {
		t.abandon()
		t.out.LeaderChanged = true
	}
}

func (t *transfer) overdue(limit time.Duration) bool {
	return t.node.Clock.Since(t.stepAt) > limit || t.down(t.target)
}

func (t *transfer) abandon() {
	t.out.Report(event.Event{Kind: event.TransferAbandoned, Peer: t.target})
	t.target, t.exclusive, t.offered = 0, false, false
}
