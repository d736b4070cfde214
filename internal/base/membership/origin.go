package membership

import (
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// An Origin says which store a node's disk belongs to. If a recovery founded that store, it also says which stores the
// survivors left. Otherwise only Cluster is set. It does not spread by gossip: only a recovery changes it, and a new
// member is given it when it joins. spec/newstore.pml models its rules.
type Origin struct {
	Cluster  uint64     `json:"cluster"`
	Founders plan.Nodes `json:"founders,omitempty"` // the survivors for which Cluster was drawn
	// Leaving lists this disk's earlier cluster IDs, oldest first, until every founder is known to have left them.
	Leaving []uint64 `json:"leaving,omitempty"`
	// Left lists the IDs that have been closed since. A disk that has one is old, or a lost node's.
	Left []uint64 `json:"left,omitempty"`
	// OldPorts lists the client ports of all those stores. No node of this one serves clients there.
	OldPorts []uint16 `json:"old_ports,omitempty"`
}

// Code implements codec.Value.
func (o *Origin) Code(c *codec.Coder) {
	codec.Uint(c, 1, &o.Cluster)
	codec.Struct(c, 2, &o.Founders)
	codec.Uints(c, 3, &o.Leaving)
	codec.Uints(c, 4, &o.Left)
	codec.Uints(c, 5, &o.OldPorts)
}

// Unfinished reports whether other founders may have yet to take this cluster ID.
func (o Origin) Unfinished() bool { return len(o.Leaving) > 0 }

// Open returns the disk's cluster IDs that have not been closed, ending with its present one.
func (o Origin) Open() []uint64 { return append(slices.Clone(o.Leaving), o.Cluster) }

// Related reports whether some disks all share an open ID. Only then may they take part in one recovery.
func (o Origin) Related(others ...Origin) bool {
	return slices.ContainsFunc(o.Open(), func(id uint64) bool {
		return !slices.ContainsFunc(others, func(other Origin) bool { return !slices.Contains(other.Open(), id) })
	})
}

// Supersedes reports whether another disk is of a store that this one's founders have left.
func (o Origin) Supersedes(other Origin) bool {
	return !o.Related(other) && slices.ContainsFunc(other.Open(), func(id uint64) bool { return slices.Contains(o.Left, id) })
}

// Follow returns what a disk's origin becomes when a recovery orders it to be next. An order with another cluster ID
// takes effect only if the disk is as that recovery surveyed it. One with the same ID can only close the earlier ones.
func (o Origin) Follow(next Origin) Origin {
	closes := next.Cluster == o.Cluster && o.Unfinished() && !next.Unfinished()
	if closes || next.Cluster != o.Cluster && slices.Equal(next.Leaving, o.Open()) {
		return next
	}
	return o
}

// Refuses reports whether any of some ports is one on which the clients of an earlier store may call.
func (o Origin) Refuses(ports ...uint16) bool {
	return slices.ContainsFunc(ports, func(port uint16) bool { return slices.Contains(o.OldPorts, port) })
}

// Ports returns the ports of those addresses that have a numeric one.
func Ports(addresses ...string) (ports []uint16) {
	for _, address := range addresses {
		if port, err := strconv.ParseUint(address[strings.LastIndexByte(address, ':')+1:], 10, 16); err == nil {
			ports = append(ports, uint16(port))
		}
	}
	return ports
}
