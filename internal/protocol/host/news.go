package host

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Each node tells its few peers in its site about its own copies. The others hear only when they
// send a request by an old descriptor, so no node is told of groups that it does not use. A site has
// a copy of every group, so routing does not cross the ocean. A change of voters alone changes no
// route, and nobody is told of it.

func (c *localCopy) announce() {
	h, now := c.host, c.state().Descriptor()
	h.router.Directory.Learn(now)
	before := c.announced
	c.announced = now
	if routesAlike(before, now) {
		return
	}
	c.rerouted = now.Epoch
	news := &wire.Located{Groups: []plan.Descriptor{now}}
	for _, id := range h.pulse.siteMates() {
		h.tell(id, news)
	}
	for _, id := range before.Copies {
		if !now.Copies.Has(id) && id != h.node.Self {
			h.tell(id, news) // it is sent no more entries, so would not hear
		}
	}
}

// routesAlike reports whether requests are sent the same way by two descriptors. Who reads decides
// where a read across groups is made.
func routesAlike(a, b plan.Descriptor) bool {
	return a.Span == b.Span && slices.Equal(a.Copies, b.Copies) && slices.Equal(a.Readers, b.Readers)
}

func (h *Host) tell(id plan.NodeID, news *wire.Located) {
	h.pulse.counts.Descriptors += len(news.Groups)
	h.node.Out.Send(id, wire.Client, news)
}

// introduce tells a node of this site that has come alive about all this node's copies.
func (h *Host) introduce(id plan.NodeID) {
	roster := h.node.Peers.Roster()
	if !h.node.Peers.Alive(id) || roster.SiteOf(id) != roster.SiteOf(h.node.Self) {
		return
	}
	news := &wire.Located{}
	for _, c := range h.copies.ordered {
		news.Groups = append(news.Groups, c.announced)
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
		if news.Copies.Has(h.node.Self) {
			continue
		}
		for _, c := range h.copies.overlapping(news.Span) {
			h.discardIfObsolete(c, news)
		}
	}
}
