// Package redirect keeps a site's requests away from a node that is far behind.
//
// A replica that is far behind knows neither who leads nor which keys its group still has, and its node may lack the
// groups that have split off since. So each group's leader keeps such a node told, and the node sends its site's
// routers straight to the right place. That takes one round trip, however much the node has missed.
//
// A wrong redirect costs only time, since the node that it names checks each request for itself.
package redirect

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/directory"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// demandKept is the share of a group's count of reads that outlasts a tick, so the count covers a few seconds.
const demandKept = 0.99

// A Table has the leaders of the groups in which this node is far behind. The directory has the rest of what they
// have said. An entry lapses unless its leader keeps renewing it.
type Table struct {
	node      *env.Node
	directory directory.Learner
	entries   map[plan.GroupID]entry
}

type entry struct {
	leader  plan.NodeID
	term    uint64
	heardAt clock.Instant
	reads   float64 // that have been sent elsewhere
}

// NewTable returns an empty table.
func NewTable(node *env.Node, directory directory.Learner) *Table {
	return &Table{node: node, directory: directory, entries: make(map[plan.GroupID]entry)}
}

// Empty reports whether the node keeps up in all its groups, as it nearly always does.
func (t *Table) Empty() bool { return len(t.entries) == 0 }

// Has reports whether the node is far behind in a group.
func (t *Table) Has(id plan.GroupID) bool { return t.entries[id].leader != 0 }

// Demand returns about how many of the site's reads of a group have lately been sent elsewhere.
func (t *Table) Demand(id plan.GroupID) float64 { return t.entries[id].reads }

// Receive takes in a leader's notice, which has a Redirect if this node is far behind.
func (t *Table) Receive(from plan.NodeID, notice *wire.Notice) {
	if notice.Redirect == nil {
		return
	}
	if old := t.entries[notice.Group]; notice.Leads >= old.term {
		t.entries[notice.Group] = entry{from, notice.Leads, t.node.Clock.Now(), old.reads}
		t.directory.Learn(*notice.Redirect)
	}
}

// Tick drops the entries that have lapsed.
func (t *Table) Tick() {
	for id, e := range t.entries {
		e.reads *= demandKept
		if t.entries[id] = e; t.node.Clock.Since(e.heardAt) > replica.RedirectLasts {
			delete(t.entries, id)
		}
	}
}

// Answer returns the reply that turns a request back, if it comes from a router of this site and the node is far
// behind on its keys. A read goes to the nearest reader, and anything else to the leader.
func (t *Table) Answer(req *serve.Request) (reply wire.Reply, turnBack bool) {
	n, members := t.node, t.node.Peers.Membership()
	if req.Message.Hops > 0 || len(req.Footprint.All) == 0 || members.SiteOf(req.From) != members.SiteOf(n.Self) {
		return reply, false
	}
	bounds := req.Footprint.All.Bounds()
	group, _ := t.directory.Lookup(bounds.Start)
	e := t.entries[group.Group]
	if e.leader == 0 || !n.Peers.Health(e.leader).Well() {
		return reply, false
	}
	if !group.Span.Covers(bounds) { // the router has missed a split too
		return wire.Reply{Disposition: wire.Moved, Groups: t.directory.Within(bounds, n.Knobs.MaxDescriptors)}, true
	}
	reply = wire.Reply{Disposition: wire.Elsewhere, Leader: e.leader}
	if req.AnyReaderServes() {
		e.reads++
		t.entries[group.Group] = e
		reply.Leader = liveness.Nearest(n.Peers, group.Readers.With(e.leader), func(id plan.NodeID) bool {
			return id != n.Self && n.Peers.Health(id).Well()
		})
	}
	if req.Message.Epoch < group.Epoch {
		reply.Groups = []plan.Descriptor{group}
	}
	return reply, true
}
