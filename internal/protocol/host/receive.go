package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/node"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file takes each message to the node, the shard, or whatever else it is for.

// manyDescriptors is what the answer to a search has at most. A node that introduces all its replicas may send more.
const manyDescriptors = 256

// Receive takes in a packet. last is the node that it has just come from, which may have relayed it for a third.
func (h *Host) Receive(last plan.NodeID, packet *wire.Packet) {
	before := h.node.Clock.Reading()
	from := h.node.Admit(last, packet)
	if from == 0 {
		return
	}
	if h.node.Clock.Reading() != before {
		h.shareReading()
	}
	late := h.node.Lateness(from, packet)
	for _, message := range packet.Messages {
		switch m := message.(type) {
		case *wire.Heartbeat:
			if h.node.Heartbeater.Hear(from, m, packet.Detour) {
				h.shard.WakeSharedWith(from)
			}
			h.node.MeasureLag(from, packet)
		case *wire.HealthProbe:
			h.node.Heartbeater.AnswerProbe(from, m, packet.Detour)
		case *wire.HealthReport:
			h.node.Heartbeater.HearReport(from, m, packet.Detour)
		case *wire.Membership:
			h.node.Adopt(&m.View)
		case *wire.MemberQuery, *wire.MemberReport:
			h.deliverPoll(from, message, packet.Detour)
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
	case *wire.Reply:
		h.deliverReply(h.node.Out.Receive(from, m), m)
	case *wire.Carried:
		h.coordinator.Carried(from, m)
	case *wire.Pending, *wire.Marker:
		h.node.Out.Receive(from, m)
	case *wire.MemberQuery, *wire.MemberReport:
		h.deliverPoll(from, message, nil)
	case *wire.Closings:
		for ; m != nil; m = h.node.Heartbeater.Closings.TakeEarly(from) {
			h.node.Heartbeater.HearClosings(from, m)
			h.shard.HeardClosings(from, m)
		}
	case *wire.FeedUpdates:
		h.subscriber.Receive(from, m)
	case *wire.Locate:
		h.announcer.Answer(from, m, h.node.Knobs.MaxDescriptors)
	case *wire.Located:
		if len(m.Groups) > manyDescriptors {
			h.router.Directory.LearnMany(m.Groups)
		}
		h.shard.Learn(m.Groups)
	case *wire.LogQuery:
		h.node.Peers.NoteLogQuery(from, m.Lineage)
		h.node.Heartbeater.AfterForgetting(h.node.Peers.Rollback.Forgotten(), func() { h.shard.Receive(from, m, late) })
	case *wire.LogReport:
		if m.Nonce == h.node.Peers.Boot().Nonce {
			h.node.Peers.NoteAnswer(from, m.Asked)
		}
		h.shard.Receive(from, m, late)
	default:
		if !h.shard.Receive(from, message, late) {
			h.node.Controller.Receive(from, message)
			h.drainController()
		}
	}
}

// deliverPoll takes in a message about the membership lease, and the detour by which it came, if any.
func (h *Host) deliverPoll(from plan.NodeID, message wire.Message, way *wire.Detour) {
	switch m := message.(type) {
	case *wire.MemberQuery:
		if forgotten := h.node.Peers.Lease.HearQuery(from, m); h.node.Heartbeater.Begun() {
			h.node.Heartbeater.AfterForgetting(forgotten, func() { h.node.AnswerMemberQuery(h.shard, from, m, way) })
		}
	case *wire.MemberReport:
		if h.node.HearMemberReport(h.shard, from, m, way) {
			h.shard.WakeAll()
		}
		h.resumeIfVouched()
	}
}

// deliverReply gives a reply to the owner of its call, if that is still waiting.
func (h *Host) deliverReply(owner any, reply *wire.Reply) {
	switch owner := owner.(type) {
	case nil:
	case *serve.Call:
		h.shard.Replied(owner, reply)
	case func(*wire.Reply):
		owner(reply)
	default:
		invariant.Failf("a call was made by a %T", owner)
	}
}
