package admin

import (
	"fmt"

	"github.com/shapeshift-kv/shapeshift/internal/server/census"
)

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

// countCopies sets the node's Incoming and Outgoing.
func (n *Node) countCopies(groups []census.Group) {
	leaving := n.Standing != "active" || n.Health == down
	for _, g := range groups {
		replica := Copies{1, g.Usage.TotalBytes}
		switch {
		case leaving && g.Plan.Replicas.Has(n.ID):
			n.Outgoing.add(replica)
		case !leaving && g.Plan.Goal.Replicas.Has(n.ID) && !g.Live.Has(n.ID):
			n.Incoming.add(replica)
		}
	}
}

// LeftToCopy returns about how much must be copied before every replica is on an active node that is up. It returns false
// if the groups could not be listed. Most replicas that are leaving one node are coming to another, and count once.
func LeftToCopy(nodes []Node) (left Copies, known bool) {
	var in, out Copies
	for _, n := range nodes {
		if n.Replicas == nil {
			return Copies{}, false
		}
		in.add(n.Incoming)
		out.add(n.Outgoing)
	}
	return Copies{max(in.Replicas, out.Replicas), max(in.Bytes, out.Bytes)}, true
}
