package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A replica that is far behind knows neither who leads nor which keys its group still has, and the node may
// lack the groups that have split off since. Each group's leader keeps such a node told, and the node sends
// its site's routers straight to the right place. That is one round trip, whatever has been missed.

// readRedirects has the leaders of the groups in which this node is far behind. The directory has the rest.
type readRedirects map[plan.GroupID]readRedirect

type readRedirect struct {
	leader plan.NodeID
	term   uint64
	at     clock.Instant
	reads  float64 // that have been sent elsewhere, fading with each tick
}

func (s readRedirects) tick(now clock.Instant) {
	for id, redirect := range s {
		redirect.reads *= 0.99
		if s[id] = redirect; now.Sub(redirect.at) > replica.RedirectLasts {
			delete(s, id)
		}
	}
}

func (h *Host) noteReadRedirect(from plan.NodeID, notice *wire.Notice) {
	if redirect := h.readRedirects[notice.Group]; notice.Leads >= redirect.term {
		h.readRedirects[notice.Group] = readRedirect{from, notice.Leads, h.node.Clock.Now(), redirect.reads}
		h.router.Directory.Learn(*notice.Redirect)
	}
}

// sendElsewhere turns back a request from a router of this site if the node is far behind on its keys, and reports
// whether it did. local is the replica that would take it, or nil.
func (h *Host) sendElsewhere(req *serve.Request, local *localReplica) bool {
	if len(h.readRedirects) == 0 || req.Message.Hops > 0 || len(req.Footprint.All) == 0 {
		return false
	}
	members, bounds := h.node.Peers.Membership(), req.Footprint.All.Bounds()
	if members.SiteOf(req.From) != members.SiteOf(h.node.Self) || local != nil && local.replica.Reads() {
		return false
	}
	group, _ := h.router.Directory.Lookup(bounds.Start)
	redirect := h.readRedirects[group.Group]
	leader := redirect.leader
	if leader == 0 || !h.node.Peers.Health(leader).Well() {
		return false
	}
	if !group.Span.Covers(bounds) {
		h.redirect(req) // the router has missed a split too
		return true
	}
	reply := wire.Reply{Disposition: wire.Elsewhere, Leader: leader}
	if req.AnyReaderServes() {
		redirect.reads++
		h.readRedirects[group.Group] = redirect
		reply.Leader = liveness.Nearest(h.node.Peers, group.Readers.With(leader), func(id plan.NodeID) bool {
			return id != h.node.Self && h.node.Peers.Health(id).Well()
		})
	}
	if req.Message.Epoch < group.Epoch {
		reply.Groups = []plan.Descriptor{group}
	}
	h.node.Out.Reply(req.From, req.Message.ID, reply)
	return true
}
