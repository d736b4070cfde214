package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/node"
)

// This file brings back the voters that were away (plan.Note). Any node that needs one asks the system group to end its stay.
// That is one commit for all the voter's groups, and it needs none of them to have a majority.

// returns is the nodes whose stays the host is to end.
type returns struct {
	wanted plan.Nodes // by some replica, since the last tick
	asked  plan.Nodes // each has one transaction under way
}

func (r *returns) want(nodes []plan.NodeID) {
	for _, id := range nodes {
		if !r.wanted.Has(id) && !r.asked.Has(id) {
			r.wanted = r.wanted.With(id)
		}
	}
}

// tickStays asks for the returns that are wanted, and wakes the replicas if any has happened. They repeat a wish that fails.
func (h *Host) tickStays() {
	r, peers := &h.returns, h.node.Peers
	if peers.Lease.TakeStaysNews() {
		r.wanted = nil // the replicas have yet to see the news
		h.shard.WakeNoted()
	}
	for _, id := range r.wanted {
		r.asked = r.asked.With(id)
		h.Submit(nil, node.EndStayTxn(id, peers.Stay(id)), func(result kv.Result, err error) {
			r.asked = r.asked.Without(id)
			if err == nil {
				h.node.HearStays(result)
			}
		})
	}
	r.wanted = nil
}
