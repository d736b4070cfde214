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

const (
	// drainTimeout bounds the wait for a full link to carry the target's entries. With election.TransferLasts, it is
	// the longest that a leader transfer holds a write, unless the leader is escaping that link.
	drainTimeout = 800 * time.Millisecond
	// To lead on would then only fill the link again. So it keeps trying for up to longestEscape, while the queue moves.
	longestEscape = 3 * time.Second

	// fullLink is the reason for such a transfer.
	fullLink = "full_link"
)

// A transfer is a leader's attempt to make another replica the leader.
//
//	idle ──> draining ──> offered ──> (the target wins the next term)
//	  └──────────────────────^
//
// The offer follows the last entry down the same lane, which saves the round trip of waiting for that to be
// acknowledged. If the target's entries are queueing on the way, the offer would arrive too late. So the leader first
// drains the queue: it holds back new writes and feeds nobody else. Both steps time out, and then it leads on.
// But the offer of a leader that is escaping its link is renewed, if it has lapsed behind entries that are getting through.
type transfer struct {
	*history
	flow *flow.Leader

	target    plan.NodeID   // zero while idle
	reason    string        // for the log
	exclusive bool          // only the target is fed
	offered   bool          // the leader takes no more proposals
	unsent    bool          // the offer waits for the last entries to be sent
	stepAt    clock.Instant // when the last step of this attempt, or of an earlier one, began
	matched   uint64        // how far the target had acknowledged the log then
	beganAt   clock.Instant // when the first step did
}

func (t *transfer) draining() bool { return t.exclusive && !t.offered }

// prepare begins an attempt or carries on with it, and reports whether the target is ready for the offer.
func (t *transfer) prepare(target plan.NodeID, reason string) bool {
	invariant.Check(!t.offered && (t.target == 0 || t.target == target), "a leader makes one transfer at a time")
	f := t.flow.Follower(target)
	if t.target == 0 {
		t.target, t.reason, t.exclusive, t.stepAt = target, reason, f.Queueing(), t.node.Clock.Now()
		t.matched, t.beganAt = f.Match(), t.stepAt
	} else if t.overdue(drainTimeout) {
		// The target may still seem late although the queue is empty, since lag is known only a round trip after.
		if !f.Drained() && !t.escapeGettingOn() {
			t.abandon()
		}
		return f.Drained() && t.target != 0
	}
	return !f.Queueing()
}

// escapeGettingOn reports whether the leader is escaping its link, and waits only for a queue that is moving.
func (t *transfer) escapeGettingOn() bool {
	f := t.flow.Follower(t.target)
	return t.reason == fullLink && !t.down(t.target) && t.node.Clock.Since(t.beganAt) < longestEscape &&
		t.matched < f.Match() && f.Match() < t.tail.last()
}

func (t *transfer) offer() {
	t.offered, t.unsent, t.stepAt, t.matched = true, true, t.node.Clock.Now(), t.flow.Follower(t.target).Match()
}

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
	switch {
	case !t.offered || !t.overdue(election.TransferLasts):
	case t.escapeGettingOn():
		t.offer()
	default:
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
