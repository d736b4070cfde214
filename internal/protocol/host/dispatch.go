package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func (h *Host) receiveRequest(from plan.NodeID, request *wire.Request, late time.Duration) {
	switch body := request.Body.(type) {
	case *wire.Delegate:
		h.coordinator.Delegated(from, request.ID, body)
	case *wire.Probe:
		reply := wire.Reply{Disposition: wire.Moved}
		if rep := h.replicas.Get(body.Group); rep != nil && rep.replica.Status() == replica.Active {
			reply = wire.Reply{Newest: rep.replica.Probe(body.Keys), Applied: rep.state().Applied}
		}
		h.node.Out.Reply(from, request.ID, reply)
	default:
		h.admit(serve.NewRequest(from, request, h.node.Clock.Now()), late)
	}
}

// dispatchNew is dispatch for a request that has not been at any of this node's handlers yet.
func (h *Host) dispatchNew(req *serve.Request) {
	rep := h.replicas.holding(req.Footprint.All)
	if h.sendElsewhere(req, rep) {
		return
	}
	if rep == nil {
		h.redirect(req)
		return
	}
	if req.Message.Hops == 0 {
		h.announcer.Correct(&rep.announced, req.From, req.Message.Epoch)
	}
	rep.arrived(req)
	rep.handler.Take(req)
	rep.drain()
}

// dispatch gives a request to the replica that holds its keys, or else corrects the sender.
func (h *Host) dispatch(req *serve.Request) {
	if rep := h.replicas.holding(req.Footprint.All); rep != nil {
		rep.handler.Take(req)
		rep.drain()
	} else {
		h.redirect(req)
	}
}

func (h *Host) redirect(req *serve.Request) {
	groups := h.router.Directory.Within(req.Footprint.All.Bounds(), h.node.Knobs.MaxDescriptors)
	h.node.Out.Reply(req.From, req.Message.ID, wire.Reply{Disposition: wire.Moved, Groups: groups})
}

// receiveRelayed takes an append as its leader's, if a packet from that boot of the leader would be admitted.
func (h *Host) receiveRelayed(m *wire.Relayed) {
	if peers := h.node.Peers; m.Leader != h.node.Self && peers.Nonce(m.Leader) == m.Nonce && !peers.Membership().Ignores(m.Leader) {
		h.receiveForGroup(m.Leader, &m.Append)
	}
}

func (h *Host) receiveForGroup(from plan.NodeID, message wire.ToGroup) {
	id := message.GroupID()
	if release, ok := message.(*wire.Release); ok && !release.Done {
		// This must hold even if the replica is yet to be made, or to learn that it reads.
		h.node.Leases.Release(id, release.Since)
		h.node.Out.Send(from, wire.Control, &wire.Release{Group: id, Since: release.Since, Done: true})
		return
	}
	if notice, ok := message.(*wire.Notice); ok && notice.Redirect != nil {
		h.noteReadRedirect(from, notice)
	}
	if rep := h.replicas.Get(id); rep != nil {
		rep.replica.Receive(from, message)
		rep.drain()
		return
	}
	h.early.Keep(reconfig.Early{From: from, Message: message, At: h.node.Clock.Now()}, h.node.Knobs.MaxEarlyMessages)
	h.receiveAbsent(from, message)
}
