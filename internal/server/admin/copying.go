package admin

import (
	"fmt"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/census"
)

// This file words what census.Tally finds.

// Copies counts replicas that are waiting to be copied. The bytes are their groups' last measured, with history.
type Copies struct {
	Replicas int   `json:"replicas"`
	Bytes    int64 `json:"bytes"`
}

func (c Copies) String() string {
	if c.Replicas == 1 {
		return size(c.Bytes) + " in 1 replica"
	}
	return fmt.Sprintf("%s in %d replicas", size(c.Bytes), c.Replicas)
}

func (c *Copies) add(other Copies) {
	c.Replicas += other.Replicas
	c.Bytes += other.Bytes
}

// A MissingCopy is one that a group should have, and that its leader cannot count on.
type MissingCopy struct {
	Reason  census.Lack `json:"reason"`         // as in the metric shapeshift_missing_copies
	Node    string      `json:"node,omitempty"` // left out until one has been chosen
	Site    plan.Site   `json:"site"`
	Message string      `json:"message"`
}

// noRoom is what a node says of itself.
const noRoom = "its disk has no room for more replicas; `shapeshift nodes` says whether it lacks any"

var lackTexts = map[census.Lack]string{
	census.Copying:     "%s is being sent its copy, or is catching up",
	census.NoRoom:      "%s has no room for its copy; give it more disk, or add a node to its site",
	census.Unreachable: "%s cannot be reached",
	census.Removed:     "%s has yet to be replaced",
	census.Unplaced:    "no node of %s has been chosen for a copy yet",
}

func describeMissing(tally census.Tally, g *wire.GroupStatus, r *membership.View) (described []MissingCopy) {
	missing, _ := tally.Missing(g)
	for _, m := range missing {
		name, subject := "", string(m.Site)
		if m.Node != 0 {
			name, subject = memberOf(r, m.Node).Name, r.Names(plan.Nodes{m.Node})[0]
		}
		described = append(described, MissingCopy{m.Why, name, m.Site, fmt.Sprintf(lackTexts[m.Why], subject)})
	}
	return described
}

// countCopies sets each node's Replicas, Incoming, Outgoing and NoRoom. A copy for which no node has been chosen counts for
// the first active one of its site.
func countCopies(nodes []Node, groups []census.Group, r *membership.View) {
	tally, byID, firstIn := census.NewTally(r), map[plan.NodeID]*Node{}, map[plan.Site]plan.NodeID{}
	for i := range slices.Backward(nodes) {
		n := &nodes[i]
		n.Replicas, byID[n.ID] = new(0), n
		if n.Standing == "active" {
			firstIn[n.Site] = n.ID
		}
	}
	for _, g := range groups {
		missing, known := tally.Missing(&g.GroupStatus)
		lacks := map[plan.NodeID]census.Lack{}
		for _, id := range g.Plan.Replicas {
			lacks[id] = ""
			if !known && byID[id] != nil && byID[id].Health == down {
				lacks[id] = census.Unreachable
			}
		}
		for _, m := range missing {
			if m.Why == census.Unplaced {
				m.Node = firstIn[m.Site]
			}
			lacks[m.Node] = m.Why
		}
		for id, why := range lacks {
			if n := byID[id]; n != nil {
				n.countCopy(Copies{1, g.Usage.TotalBytes}, g.Plan.Replicas.Has(id), why)
			}
		}
	}
}

func (n *Node) countCopy(replica Copies, planned bool, why census.Lack) {
	switch {
	case n.Standing != "active" || why == census.Unreachable:
		if planned {
			*n.Replicas++
			n.Outgoing.add(replica)
		}
	case why == "":
		*n.Replicas++
	case why == census.NoRoom:
		n.NoRoom.add(replica)
	default:
		n.Incoming.add(replica)
	}
}

// LeftToCopy returns about how much must be copied before every replica is on an active node that is up. It returns false
// if the groups could not be listed, or some are down. Most replicas that are leaving one node are coming to another, and
// count once.
func LeftToCopy(nodes []Node) (left Copies, known bool) {
	var in, out Copies
	for _, n := range nodes {
		if n.Replicas == nil || len(n.AwaitedBy) > 0 {
			return Copies{}, false
		}
		in.add(n.Incoming)
		in.add(n.NoRoom)
		out.add(n.Outgoing)
	}
	return Copies{max(in.Replicas, out.Replicas), max(in.Bytes, out.Bytes)}, true
}

// missingCopies says in sentences which of the groups lack a copy, and why.
func missingCopies(groups []Group) (lines []string) {
	ids := map[string][]plan.GroupID{}
	for _, g := range groups {
		for _, m := range g.Missing {
			if ids[m.Message] == nil {
				lines = append(lines, m.Message)
			}
			ids[m.Message] = append(ids[m.Message], g.ID)
		}
	}
	for i, message := range lines {
		lines[i] = fmt.Sprintf("A copy is missing: %s. Affects %s.", message, nameGroups(ids[message]))
	}
	return lines
}
