package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A replica that is far behind knows neither who leads nor which keys its group still has, and the node may
// lack the groups that have split off since. Each group's leader keeps such a node told, and the node sends
// its site's routers straight to the right place. That is one round trip, whatever has been missed.

// signposts has the leaders of the groups in which this node is far behind. The directory has the rest.
type signposts map[plan.GroupID]signpost

type signpost struct {
	leader plan.NodeID
	term   uint64
	at     clock.Instant
	reads  float64 // that have been sent elsewhere, fading with each tick
}

func (s signposts) tick(now clock.Instant) {
	for id, post := range s {
		post.reads *= 0.99
		if s[id] = post; now.Sub(post.at) > replica.SignpostLasts {
			delete(s, id)
		}
	}
}

// Demand implements snapshot.Installer.
func (in *installer) Demand(id plan.GroupID) float64 { return in.host.signposts[id].reads }

func (h *Host) noteSignpost(from plan.NodeID, notice *wire.Notice) {
	if post := h.signposts[notice.Group]; notice.Leads >= post.term {
		h.signposts[notice.Group] = signpost{from, notice.Leads, h.node.Clock.Now(), post.reads}
		h.router.Directory.Learn(*notice.Signpost)
	}
}

// sendElsewhere turns back a call from a router of this site if the node is far behind on its keys, and reports
// whether it did. local is the replica that would take it, or nil.
func (h *Host) sendElsewhere(call *serve.Call, local *localCopy) bool {
	if len(h.signposts) == 0 || call.Request.Hops > 0 || len(call.Footprint.All) == 0 {
		return false
	}
	roster, bounds := h.node.Peers.Roster(), call.Footprint.All.Bounds()
	if roster.SiteOf(call.From) != roster.SiteOf(h.node.Self) || local != nil && local.replica.Reads() {
		return false
	}
	group, _ := h.router.Directory.Lookup(bounds.Start)
	post := h.signposts[group.Group]
	leader := post.leader
	if leader == 0 || !h.node.Peers.Well(leader) {
		return false
	}
	if !group.Span.Covers(bounds) {
		h.redirect(call) // the router has missed a split too
		return true
	}
	reply := wire.Reply{Disposition: wire.Elsewhere, Leader: leader}
	if call.AnyReaderServes() {
		post.reads++
		h.signposts[group.Group] = post
		reply.Leader = h.node.Peers.Nearest(group.Readers.With(leader), func(id plan.NodeID) bool {
			return id != h.node.Self && h.node.Peers.Well(id)
		})
	}
	if call.Request.Epoch < group.Epoch {
		reply.Groups = []plan.Descriptor{group}
	}
	h.node.Out.Reply(call.From, call.Request.Call, reply)
	return true
}
