// Package plan is the vocabulary that the rest of the store shares: nodes, groups, and the plans
// that say how a group's one log is used.
//
// A Layout is an intention: who should lead, vote and read. A Plan is a fact, recorded in the log: who
// votes and reads now, and which layout the group is heading for. Next gives the step between them.
package plan

import (
	"fmt"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

type (
	// A Site is a place whose nodes are close to each other, and may fail together.
	Site string
	// A NodeID names a node for as long as it has its disk, and is its Raft ID in every group. Zero is nobody.
	NodeID uint32
	// A GroupID names a group for as long as it exists. A split leaves it with the left half, and so does a merge.
	GroupID uint64
	// An Epoch rises with every change to a group's plan or span. The epochs of the groups that
	// have held any one key rise too, across splits and merges.
	Epoch uint64
	// A Session is a period in which a node may hold leases. A node's sessions rise, and one that
	// has ended never resumes.
	Session uint64
)

// The groups that a new cluster starts with.
const (
	SystemGroup GroupID = 1 // holds keys.System, and never splits or merges
	FirstGroup  GroupID = 2 // holds keys.Users until it splits
)

// Protocol names the message path that a plan gives reads and writes.
type Protocol uint8

// The protocols.
const (
	Rowaa  Protocol = iota + 1 // every site votes and reads
	Quorum                     // every site votes; reads ask a majority
	Owner                      // the leader alone reads; it and its nearest followers vote
	Subset                     // some sites read
)

// Protocols lists them all.
var Protocols = []Protocol{Rowaa, Quorum, Owner, Subset}

var protocolNames = map[Protocol]string{Rowaa: "rowaa", Quorum: "quorum", Owner: "owner", Subset: "subset"}

func (p Protocol) String() string { return protocolNames[p] }

// ParseProtocol is the inverse of String.
func ParseProtocol(name string) (Protocol, error) {
	for _, p := range Protocols {
		if p.String() == name {
			return p, nil
		}
	}
	return 0, fmt.Errorf("unknown protocol %q: use rowaa, quorum, owner or subset", name)
}

// Nodes is a set of nodes, in rising order. It is never modified once made.
type Nodes []NodeID

// NewNodes returns the set of ids.
func NewNodes(ids ...NodeID) Nodes { return slices.Compact(slices.Sorted(slices.Values(ids))) }

// Has reports whether id is in the set.
func (n Nodes) Has(id NodeID) bool { return slices.Contains(n, id) }

// With returns the set with id added.
func (n Nodes) With(id NodeID) Nodes { return NewNodes(append(slices.Clone(n), id)...) }

// Without returns the set with id removed.
func (n Nodes) Without(id NodeID) Nodes {
	return slices.DeleteFunc(slices.Clone(n), func(other NodeID) bool { return other == id })
}

// Code implements codec.Value.
func (n *Nodes) Code(c *codec.Coder) { codec.Uints(c, 1, n) }

// A Layout says how a group should be arranged.
type Layout struct {
	Protocol Protocol
	Leader   NodeID // one of Voters
	Replicas Nodes
	Voters   Nodes // among Replicas; the other replicas are learners
	Readers  Nodes // among Replicas; none under Quorum, and otherwise including Leader
	Timing   Timing
	// Sites is set if a policy limits the group's copies. It has the sites that are to keep them, in order. Replicas names
	// other sites only until these have caught up. No step of Next depends on it.
	Sites []Site
}

// Valid reports whether the layout keeps the invariants beside its fields.
func (l Layout) Valid() bool {
	notReplica := func(id NodeID) bool { return !l.Replicas.Has(id) }
	if slices.ContainsFunc(l.Voters, notReplica) || slices.ContainsFunc(l.Readers, notReplica) || !l.Timing.Valid() {
		return false
	}
	if l.Protocol == Quorum {
		return l.Voters.Has(l.Leader) && len(l.Readers) == 0
	}
	return l.Voters.Has(l.Leader) && l.Readers.Has(l.Leader)
}

// Equal reports whether the layouts are the same.
func (l Layout) Equal(other Layout) bool {
	return l.Protocol == other.Protocol && l.Leader == other.Leader && slices.Equal(l.Replicas, other.Replicas) &&
		slices.Equal(l.Voters, other.Voters) && slices.Equal(l.Readers, other.Readers) && l.Timing.Equal(other.Timing) &&
		slices.Equal(l.Sites, other.Sites)
}

// Code implements codec.Value.
func (l *Layout) Code(c *codec.Coder) {
	codec.Uint(c, 1, &l.Protocol)
	codec.Uint(c, 2, &l.Leader)
	codec.Struct(c, 3, &l.Replicas)
	codec.Struct(c, 4, &l.Voters)
	codec.Struct(c, 5, &l.Readers)
	codec.Struct(c, 215, &l.Timing)
	codec.Strings(c, 216, &l.Sites)
}

// A Reader is a replica that may answer reads by itself, and that writes therefore wait for.
type Reader struct {
	Node    NodeID
	Session Session // it reads only while this session of its node lasts
	Since   Epoch   // the epoch that added it, which tells it from an earlier reader on the same node
}

// Code implements codec.Value.
func (r *Reader) Code(c *codec.Coder) {
	codec.Uint(c, 1, &r.Node)
	codec.Uint(c, 2, &r.Session)
	codec.Uint(c, 3, &r.Since)
}

// A Plan governs the log entries that follow it. It is never modified once made.
type Plan struct {
	Epoch    Epoch
	Replicas Nodes    // a majority of these grants the readers' leases, and half can end them
	Voters   Nodes    // among Replicas
	Outgoing Nodes    // while the voters are changing, the old ones: a majority of each set must agree
	Readers  []Reader // among Replicas, at most one on a node
	Goal     Layout   // any leader carries on towards it, so no switch is left half done
	Switches uint64   // how often the goal's protocol, or the sites that lead or read, have changed
	// Gone is the voters that have been removed from the cluster. Nothing of theirs counts from this plan on, so a
	// majority of the others holds all that was committed before it.
	Gone Nodes
	// Away is the notes about voters that have been down for a while. See Note.
	Away Notes
	// Generation rises by one whenever a change of voters ends, which is when Outgoing is cleared.
	Generation uint64

	// Provisional is set in a group that began with one voter, at a founding or a recovery. It takes no client's
	// write until a later plan clears this, which its leader logs once the voters are Durable.
	Provisional bool
	// Expected is the site of each node that a new cluster is to have. It is cleared with Provisional, and until
	// then the group answers no client's read either: the other sites may have a cluster of their own.
	Expected []Site
}

// Reader returns the plan's reader on node.
func (p *Plan) Reader(node NodeID) (Reader, bool) {
	for _, r := range p.Readers {
		if r.Node == node {
			return r, true
		}
	}
	return Reader{}, false
}

// Votes reports whether node is a voter, old or new.
func (p *Plan) Votes(node NodeID) bool { return p.Voters.Has(node) || p.Outgoing.Has(node) }

// Incumbents returns the voters of the plan's Generation: the old ones, for as long as they are changing.
func (p *Plan) Incumbents() Nodes {
	if len(p.Outgoing) > 0 {
		return p.Outgoing
	}
	return p.Voters
}

// ReaderNodes returns the nodes of the plan's readers.
func (p *Plan) ReaderNodes() Nodes {
	ids := make([]NodeID, len(p.Readers))
	for i, r := range p.Readers {
		ids[i] = r.Node
	}
	return NewNodes(ids...)
}

// Code implements codec.Value.
func (p *Plan) Code(c *codec.Coder) {
	codec.Uint(c, 1, &p.Epoch)
	codec.Struct(c, 2, &p.Replicas)
	codec.Struct(c, 3, &p.Voters)
	codec.Struct(c, 4, &p.Outgoing)
	codec.Values(c, 5, &p.Readers)
	codec.Struct(c, 6, &p.Goal)
	codec.Uint(c, 7, &p.Switches)
	codec.Struct(c, 8, &p.Gone)
	codec.Bool(c, 12, &p.Provisional)
	codec.Strings(c, 13, &p.Expected)
	codec.Uint(c, 160, &p.Generation)
	codec.Values(c, 320, &p.Away)
}

// A Descriptor says where a group's keys were to be found, as of an epoch.
type Descriptor struct {
	Group    GroupID
	Span     keys.Span
	Epoch    Epoch
	Replicas Nodes
	Readers  Nodes
}

// Code implements codec.Value.
func (d *Descriptor) Code(c *codec.Coder) {
	codec.Uint(c, 1, &d.Group)
	codec.Struct(c, 2, &d.Span)
	codec.Uint(c, 3, &d.Epoch)
	codec.Struct(c, 4, &d.Replicas)
	codec.Struct(c, 5, &d.Readers)
	c.Require(!d.Span.Empty())
}
