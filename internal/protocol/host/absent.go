package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// receiveAbsent answers a message for a group that this node has no replica of.
func (h *Host) receiveAbsent(from plan.NodeID, message wire.ToGroup) {
	n, id := &h.node, message.GroupID()
	answer := h.absent.Receive(from, message, n.Logs.Header(id), h.boot.Trusted())
	for _, voter := range answer.Ask {
		n.Peers.Watchlist.Watch(voter)
		n.Out.Send(voter, wire.Control, answer.Query)
	}
	if answer.Reply != nil {
		n.Out.Send(from, wire.Control, answer.Reply)
	}
	if answer.Header != nil {
		n.Logs.SetHeader(id, *answer.Header)
	}
	if vote := answer.Vote; vote != nil {
		n.Logs.AfterSync(func() { n.Out.Send(from, wire.Control, vote) })
	}
}
