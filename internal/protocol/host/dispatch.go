package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func (h *Host) receiveRequest(from plan.NodeID, request *wire.Request, late time.Duration) {
	switch body := request.Body.(type) {
	case *wire.Delegate:
		h.coordinator.Delegated(from, request.Call, body)
	case *wire.Probe:
		reply := wire.Reply{Disposition: wire.Moved}
		if c := h.copies.byID[body.Group]; c != nil && c.replica.Trusted() && c.inService() {
			reply = wire.Reply{Newest: c.replica.Probe(body.Keys), Applied: c.state().Applied}
		}
		h.node.Out.Reply(from, request.Call, reply)
	default:
		h.admit(serve.NewCall(from, request, h.node.Clock.Now()), late)
	}
}

// dispatchNew is dispatch for a call that has not been at any of this node's desks yet.
func (h *Host) dispatchNew(call *serve.Call) {
	c := h.copies.holding(call.Footprint.All)
	if h.sendElsewhere(call, c) {
		return
	}
	if c == nil {
		h.redirect(call)
		return
	}
	if r := call.Request; r.Hops == 0 && r.Epoch != 0 && r.Epoch < c.rerouted {
		h.tell(call.From, &wire.Located{Groups: []plan.Descriptor{c.announced}})
	}
	c.arrived(call)
	c.desk.Take(call)
}

// dispatch gives a call to the copy that holds its keys, or else corrects the sender.
func (h *Host) dispatch(call *serve.Call) {
	if c := h.copies.holding(call.Footprint.All); c != nil {
		c.desk.Take(call)
	} else {
		h.redirect(call)
	}
}

func (h *Host) redirect(call *serve.Call) {
	groups := h.router.Directory.Within(call.Footprint.All.Bounds(), h.node.Knobs.MaxDescriptors)
	h.node.Out.Reply(call.From, call.Request.Call, wire.Reply{Disposition: wire.Moved, Groups: groups})
}

// receiveRelayed takes an append as its leader's, if a packet from that boot of the leader would be admitted.
func (h *Host) receiveRelayed(m *wire.Relayed) {
	if peers := h.node.Peers; m.Leader != h.node.Self && peers.Nonce(m.Leader) == m.Nonce && !peers.Roster().Shuns(m.Leader) {
		h.receiveForGroup(m.Leader, &m.Append)
	}
}

func (h *Host) receiveForGroup(from plan.NodeID, message wire.ToGroup) {
	id := message.GroupID()
	if release, ok := message.(*wire.Release); ok && !release.Done {
		// This must hold even if the copy is yet to be made, or to learn that it reads.
		h.node.Leases.Release(id, release.Since)
		h.node.Out.Send(from, wire.Control, &wire.Release{Group: id, Since: release.Since, Done: true})
		return
	}
	if notice, ok := message.(*wire.Notice); ok && notice.Signpost != nil {
		h.noteSignpost(from, notice)
	}
	if c := h.copies.byID[id]; c != nil {
		c.replica.Receive(from, message)
		return
	}
	h.early.keep(letter{from, message, h.node.Clock.Now()}, h.node.Knobs.MaxEarlyMessages)
	h.absent.Receive(&h.node, from, message, h.diskTrusted)
}
