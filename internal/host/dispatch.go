package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/plan"
	"github.com/shapeshift-kv/shapeshift/internal/replica"
	"github.com/shapeshift-kv/shapeshift/internal/serve"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
)

// maxDescriptors bounds one answer about where keys are.
const maxDescriptors = 256

func (h *Host) receiveRequest(from plan.NodeID, request *wire.Request, late time.Duration) {
	switch body := request.Body.(type) {
	case *wire.Delegate:
		h.coordinator.Delegated(from, request.Call, body)
	case *wire.Probe:
		reply := wire.Reply{Disposition: wire.Moved}
		if c := h.copies.byID[body.Group]; c != nil {
			reply = wire.Reply{Newest: c.replica.Probe(body.Keys), Applied: c.state().Applied}
		}
		h.node.Out.Reply(from, request.Call, reply)
	default:
		h.admit(serve.NewCall(from, request, h.node.Clock.Now()), late)
	}
}

// hand is dispatch for a call that is new to this node.
func (h *Host) hand(call *serve.Call) {
	if c := h.copies.holding(call.Footprint.All); c != nil {
		if r := call.Request; r.Hops == 0 && r.Epoch != 0 && r.Epoch < c.rerouted {
			h.tell(call.From, &wire.Located{Groups: []plan.Descriptor{c.announced}})
		}
		c.arrived(call)
		c.desk.Take(call)
	} else {
		h.dispatch(call)
	}
}

// dispatch gives a call to the copy that holds its keys, or else corrects the sender.
func (h *Host) dispatch(call *serve.Call) {
	if c := h.copies.holding(call.Footprint.All); c != nil {
		c.desk.Take(call)
		return
	}
	groups := h.router.Directory.Within(call.Footprint.All.Bounds(), maxDescriptors)
	h.node.Out.Reply(call.From, call.Request.Call, wire.Reply{Disposition: wire.Moved, Groups: groups})
}

func (h *Host) receiveForGroup(from plan.NodeID, message wire.ToGroup) {
	id := message.GroupID()
	if release, ok := message.(*wire.Release); ok && !release.Done {
		// This must hold even if the copy is yet to be made, or to learn that it reads.
		h.node.Leases.Release(id, release.Since)
		h.node.Out.Send(from, wire.Control, &wire.Release{Group: id, Since: release.Since, Done: true})
		return
	}
	if c := h.copies.byID[id]; c != nil {
		c.replica.Receive(from, message)
		return
	}
	h.early.keep(letter{from, message, h.node.Clock.Now()})
	replica.ReceiveAbsent(&h.node, from, message)
}

// earlyMail is the messages for groups that this node does not have, kept briefly in case it is
// about to apply the split that makes them.
type earlyMail struct{ letters []letter }

type letter struct {
	from    plan.NodeID
	message wire.ToGroup
	at      clock.Instant
}

const (
	maxLetters     = 512
	keepLettersFor = 500 * time.Millisecond
)

func (e *earlyMail) keep(l letter) {
	if len(e.letters) < maxLetters {
		e.letters = append(e.letters, l)
	}
}

func (e *earlyMail) take(id plan.GroupID) (taken []letter) {
	e.letters = slices.DeleteFunc(e.letters, func(l letter) bool {
		if l.message.GroupID() == id {
			taken = append(taken, l)
		}
		return l.message.GroupID() == id
	})
	return taken
}

func (e *earlyMail) expire(now clock.Instant) {
	e.letters = slices.DeleteFunc(e.letters, func(l letter) bool { return now.Sub(l.at) > keepLettersFor })
}

// Each node tells its few peers in its site about its own copies. The others hear only when they
// send a request by an old descriptor, so no node is told of groups that it does not use. A site has
// a copy of every group, so routing does not cross the ocean. A change of voters alone changes no
// route, and nobody is told of it.

func (c *localCopy) announce() {
	h, now := c.host, c.state().Descriptor()
	h.router.Directory.Learn(now)
	before := c.announced
	if c.announced = now; routesAlike(before, now) {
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
	if groups := h.router.Directory.Within(span, maxDescriptors); len(groups) > 0 {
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

// discardIfObsolete gives up a copy if news, which does not name this node, shows that it has been
// removed. A group keeps its first key for life, so news of that key is news of the group.
func (h *Host) discardIfObsolete(c *localCopy, news plan.Descriptor) {
	state, newest := c.state(), c.replica.Newest()
	switch {
	case c.gone || !news.Span.Contains(state.Span.Start):
	case news.Epoch < max(state.Plan.Epoch, newest.Epoch): // it may have been added again since
	case news.Group != state.ID && (h.copies.leftOf(c) != nil || h.installer.awaits(c)): // it was merged, but not yet here
	case c.owesSplit(news.Span):
	default:
		h.discard(c, news.Epoch)
	}
}
