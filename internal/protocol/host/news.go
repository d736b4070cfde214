package host

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Each node tells its few peers in its site about its own replicas. The others hear only when they
// send a request by an old descriptor, so no node is told of groups that it does not use. A site has
// a replica of every group, so routing does not cross the WAN. A change of voters alone changes no
// route, and nobody is told of it.

func (rep *localReplica) announce() {
	h, now := rep.host, rep.state().Descriptor()
	h.router.Directory.Learn(now)
	before := rep.announced
	rep.announced = now
	if routesAlike(before, now) {
		return
	}
	rep.rerouted = now.Epoch
	news := &wire.Located{Groups: []plan.Descriptor{now}}
	for _, id := range h.heartbeater.siteMates() {
		h.tell(id, news)
	}
	for _, id := range before.Replicas {
		if !now.Replicas.Has(id) && id != h.node.Self {
			h.tell(id, news) // it is sent no more entries, so would not hear
		}
	}
}

// routesAlike reports whether requests are sent the same way by two descriptors. Who reads decides
// where a read across groups is made.
func routesAlike(a, b plan.Descriptor) bool {
	return a.Span == b.Span && slices.Equal(a.Replicas, b.Replicas) && slices.Equal(a.Readers, b.Readers)
}

func (h *Host) tell(id plan.NodeID, news *wire.Located) {
	h.heartbeater.counts.Descriptors += len(news.Groups)
	h.node.Out.Send(id, wire.Client, news)
}

// introduce tells a node of this site that has come alive about all this node's replicas.
func (h *Host) introduce(id plan.NodeID) {
	members := h.node.Peers.Membership()
	if !h.node.Peers.Alive(id) || members.SiteOf(id) != members.SiteOf(h.node.Self) {
		return
	}
	news := &wire.Located{}
	for _, rep := range h.replicas.ordered {
		news.Groups = append(news.Groups, rep.announced)
	}
	h.tell(id, news)
}

func (h *Host) answerLocate(from plan.NodeID, m *wire.Locate) {
	span := keys.Span{Start: m.Key, End: keys.Users.End}
	if m.Alone || m.Known {
		span = keys.Point(m.Key)
	}
	if groups := h.router.Directory.Within(span, h.node.Knobs.MaxDescriptors); len(groups) > 0 {
		h.tell(from, &wire.Located{Groups: groups})
	}
}

// learn takes in other nodes' descriptors.
func (h *Host) learn(groups []plan.Descriptor) {
	for _, news := range groups {
		h.router.Directory.Learn(news)
		if news.Replicas.Has(h.node.Self) {
			continue
		}
		for _, rep := range h.replicas.overlapping(news.Span) {
			h.discardIfObsolete(rep, news)
		}
	}
}
