package route

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A Sending is a message that has been sent once, to one node. It belongs to no job, and its sender looks after the answer.
type Sending struct {
	To    plan.NodeID
	nonce uint32 // of that node's boot
	at    clock.Instant
}

// Send sends a small message.
func (r *Router) Send(to plan.NodeID, m wire.Message) Sending {
	if r.held.on {
		r.held.messages = append(r.held.messages, wire.Envelope{To: to, Lane: wire.Client, Message: m})
	} else {
		r.Out.Send(to, wire.Client, m)
	}
	return Sending{To: to, nonce: r.Peers.Nonce(to), at: r.Clock.Now()}
}

// Hopeless reports whether it is time to stop waiting for the answer to a message. Call it at each tick until then.
func (r *Router) Hopeless(s Sending) bool {
	r.Watchlist.Await(s.To, s.at)
	gone := r.Peers.Lost(s.To, s.at) || r.Peers.Nonce(s.To) != s.nonce || !r.Peers.Health(s.To).Well()
	return gone || r.Clock.Since(s.at) >= r.Knobs.ResendAfter
}
