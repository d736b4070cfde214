package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/node"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file takes each message from another node to the part of the host that it is for.

// Receive takes in a packet. last is the node that it has just come from, which may have relayed it for a third.
func (h *Host) Receive(last plan.NodeID, packet *wire.Packet) {
	from := h.node.Admit(last, packet)
	if from == 0 {
		return
	}
	late := h.node.Lateness(from, packet)
	for _, message := range packet.Messages {
		switch m := message.(type) {
		case *wire.Heartbeat:
			if h.node.Heartbeater.Hear(from, m, packet.Detour) {
				h.replicas.wakeSharedWith(from)
			}
		case *wire.Membership:
			h.node.Adopt(&m.View)
		case *wire.MemberQuery, *wire.MemberReport:
			h.deliver(from, message, late)
		default:
			if h.node.Heartbeater.Active() && !h.node.Failed() && (h.node.Peers.Leased() || !node.NeedsLease(message)) {
				h.deliver(from, message, late)
			}
		}
	}
}

// deliver takes a message from this node or another to the part that it is for.
func (h *Host) deliver(from plan.NodeID, message wire.Message, late time.Duration) {
	switch m := message.(type) {
	case *wire.Request:
		h.dispatcher.receive(from, m, late)
	case *wire.Withdraw:
		h.dispatcher.withdraw(from, m)
	case *wire.Reply:
		h.deliverReply(h.node.Out.Receive(from, m), m)
	case *wire.Pending, *wire.Marker:
		h.node.Out.Receive(from, m)
	case *wire.MemberQuery:
		h.node.AnswerMemberQuery(h.replicas, from, m)
	case *wire.MemberReport:
		if h.node.HearMemberReport(h.replicas, from, m) {
			h.replicas.wakeAll()
		}
	case *wire.Closings:
		h.node.Heartbeater.HearClosings(from, m)
	case *wire.Depose:
		h.depose(from, m)
	case *wire.Relayed:
		h.receiveRelayed(m)
	case wire.ToGroup:
		h.receiveForGroup(from, m)
	case *wire.FeedOrders:
		h.feeds.source.Receive(from, m)
	case *wire.FeedUpdates:
		h.feeds.subscriber.Receive(from, m)
	case *wire.Locate:
		h.announcer.Answer(from, m, h.node.Knobs.MaxDescriptors)
	case *wire.Located:
		h.learn(m.Groups)
	case *wire.DelegateSnapshot:
		h.receiveDelegation(from, m)
	case *wire.Checksum:
		h.checker.Receive(from, m)
	case *wire.Offer:
		h.installer.receiveOffer(from, m)
	case *wire.Chunk:
		h.installer.receiver.Chunk(from, m)
	case *wire.TransferQuery:
		h.installer.receiver.Query(from, m)
	case *wire.Receipt:
		h.supplier.Receive(from, m)
	default:
		h.node.Controller.Receive(from, message)
		h.drainController()
	}
}

// deliverReply gives a reply to the owner of its call, if that is still waiting.
func (h *Host) deliverReply(owner any, reply *wire.Reply) {
	switch owner := owner.(type) {
	case nil:
	case *serve.Call:
		rep := h.replicas.Get(owner.Group) // a handler that is closed has cancelled its calls
		rep.handler.Replied(owner, reply)
		rep.drain()
	case func(*wire.Reply):
		owner(reply)
	default:
		invariant.Failf("a call was made by a %T", owner)
	}
}

// depose tells a group's new leader what this node may have closed, once it has stopped. That is known even if the
// replica has gone since.
func (h *Host) depose(from plan.NodeID, m *wire.Depose) {
	if rep := h.replicas.Get(m.Group); rep != nil {
		rep.replica.Depose(m.Term)
		rep.drain()
	}
	h.node.Out.Send(from, wire.Control, &wire.Deposed{
		Group: m.Group, Term: m.Term, Nonce: h.node.Peers.Boot().Nonce, Closed: h.node.Heartbeater.Closings.Bound(),
	})
}

// receiveRelayed takes an append as its leader's, if a packet from that boot of the leader would be admitted.
func (h *Host) receiveRelayed(m *wire.Relayed) {
	peers := h.node.Peers
	if m.Leader != h.node.Self && peers.Nonce(m.Leader) == m.Nonce && !peers.Membership().Ignores(m.Leader) {
		h.receiveForGroup(m.Leader, &m.Append)
	}
}

// receiveForGroup gives a replica a message from another of its group.
func (h *Host) receiveForGroup(from plan.NodeID, message wire.ToGroup) {
	id := message.GroupID()
	if release, ok := message.(*wire.Release); ok && !release.Done {
		// This must hold even if the replica is yet to be made, or to learn that it reads.
		h.node.Leases.Release(id, release.Since)
		h.node.Out.Send(from, wire.Control, &wire.Release{Group: id, Since: release.Since, Done: true})
		if rep := h.replicas.Get(id); rep != nil {
			h.replicas.wake(rep, replica.Seldom) // to say so again, if that is lost
		}
		return
	}
	if _, ok := message.(*wire.LogQuery); ok {
		h.node.Peers.NoteLogQuery(from)
	}
	// A leader that has been deposed unawares finds every replica far behind, and must not draw their requests.
	rep := h.replicas.Get(id)
	if notice, ok := message.(*wire.Notice); ok && notice.Redirect != nil && notice.Leads >= h.node.Logs.Header(id).Term {
		h.dispatcher.redirects.Receive(from, notice)
		if rep != nil && !rep.replica.Reads() {
			// The site's other nodes will now take most of its link, so a backlog that stayed here would hardly move.
			rep.handler.Recall(h.dispatcher.redirects.Answer)
		}
	}
	if rep != nil {
		rep.replica.Receive(from, message)
		rep.drain()
		return
	}
	h.early.Keep(reconfig.Early{From: from, Message: message, At: h.node.Clock.Now()}, h.node.Knobs.MaxEarlyMessages)
	h.receiveAbsent(from, message)
}

// receiveAbsent answers a message for a group that this node has no replica of.
func (h *Host) receiveAbsent(from plan.NodeID, message wire.ToGroup) {
	n, id := h.node, message.GroupID()
	raft, isRaft := message.(*wire.Raft)
	answer := h.absent.Receive(from, message, n.Logs.Header(id), isRaft && h.trustedToVote(raft.Start))
	for _, voter := range answer.Ask {
		n.Peers.Watchlist.Watch(voter)
		n.Out.Send(voter, wire.Control, answer.Query)
	}
	// A replica that is being installed is not missing. To say so would bring another snapshot to replace it, and so on.
	if _, missing := answer.Reply.(*wire.Missing); answer.Reply != nil && !(missing && h.installer.installing(id)) {
		n.Out.Send(from, wire.Control, answer.Reply)
	}
	if answer.Header != nil {
		n.Logs.SetHeader(id, *answer.Header)
	}
	if vote := answer.Vote; vote != nil {
		n.Logs.AfterSync(func() { n.Out.Send(from, wire.Control, vote) })
	}
}

// receiveDelegation takes in a request to send a snapshot, or the confirmation of one.
func (h *Host) receiveDelegation(from plan.NodeID, m *wire.DelegateSnapshot) {
	if rep := h.replicas.Get(m.Group); rep != nil && h.supplier.ReceiveOrder(flatReplica{rep.replica}, &rep.size, from, m) {
		rep.replica.HurryApply()
		rep.drain()
	}
}
