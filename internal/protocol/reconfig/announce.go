package reconfig

import (
	"iter"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/directory"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// An Announcer keeps other nodes' directories up to date, at a cost that does not grow with the cluster.
//
// Each node tells its few peers in its own site about its replicas. A site has a replica of every group, so
// routing never has to cross the WAN. Any other node is told only when it asks, or sends a request by an old
// descriptor, so no node hears of groups that it does not use.
type Announcer struct {
	Self      plan.NodeID
	Peers     SitePeers
	Out       *outbox.Outbox
	Directory directory.Learner

	// Sent counts the descriptors that have been sent.
	Sent int
}

// SitePeers is what an Announcer asks about other nodes.
type SitePeers interface {
	Membership() *membership.View
	// Linked returns the nodes with which this one exchanges heartbeats, in a new slice.
	Linked() plan.Nodes
}

// An Announcement is what has last been said about one local replica.
type Announcement struct {
	Descriptor plan.Descriptor
	rerouted   plan.Epoch // a request sent by an older descriptor than this could have gone astray
}

// Announce must be given a replica's descriptor when it is opened, and after each change of its plan or span.
// A change of voters alone changes no route, so nobody is told of it.
func (a *Announcer) Announce(last *Announcement, now plan.Descriptor) {
	a.Directory.Learn(now)
	before := last.Descriptor
	last.Descriptor = now
	// Who reads decides where a read across groups is made.
	if before.Span == now.Span && slices.Equal(before.Replicas, now.Replicas) && slices.Equal(before.Readers, now.Readers) {
		return
	}
	last.rerouted = now.Epoch
	for _, id := range a.Peers.Linked() {
		if a.inSite(id) {
			a.tell(id, now)
		}
	}
	for _, id := range before.Replicas {
		if !now.Replicas.Has(id) && id != a.Self {
			a.tell(id, now) // it is sent no more entries, so it would not hear
		}
	}
}

// Correct sends a replica's descriptor to a node that has routed a request by an older one, if the two differ.
func (a *Announcer) Correct(last *Announcement, sender plan.NodeID, used plan.Epoch) {
	if used != 0 && used < last.rerouted {
		a.tell(sender, last.Descriptor)
	}
}

// Introduce tells a node that has come alive about all of this node's replicas, if it is in the same site.
func (a *Announcer) Introduce(id plan.NodeID, replicas iter.Seq[*Announcement]) {
	if !a.inSite(id) {
		return
	}
	var groups []plan.Descriptor
	for last := range replicas {
		groups = append(groups, last.Descriptor)
	}
	a.tell(id, groups...)
}

// Answer replies to a search with up to limit descriptors, starting at its key.
func (a *Announcer) Answer(from plan.NodeID, m *wire.Locate, limit int) {
	span := keys.Span{Start: m.Key, End: keys.Users.End}
	if m.Alone || m.Known {
		span = keys.Point(m.Key)
	}
	if groups := a.Directory.Within(span, limit); len(groups) > 0 {
		a.tell(from, groups...)
	}
}

func (a *Announcer) inSite(id plan.NodeID) bool {
	members := a.Peers.Membership()
	return members.SiteOf(id) == members.SiteOf(a.Self)
}

func (a *Announcer) tell(id plan.NodeID, groups ...plan.Descriptor) {
	a.Sent += len(groups)
	a.Out.Send(id, wire.Client, &wire.Located{Groups: groups})
}
