package plan

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// A Blocker is what a replica is waiting for, because it would not be safe to go on without it. It is
// shown to operators, and is only a hint: no safety may rest on one. The zero value waits for nothing.
type Blocker struct {
	Kind  BlockerKind
	Nodes Nodes  // those that it is waiting for
	Sites []Site // likewise, in order, where any node of a site would do
}

// A BlockerKind is a reason to wait.
type BlockerKind uint8

// The reasons to wait.
const (
	NodeCheck   BlockerKind = iota + 1 // the node has booted, and too few peers have checked its disk
	NoMajority                         // too few voters are reachable
	DiskCheck                          // a voter has restarted, and other voters have yet to check its disk
	NoLeader                           // enough voters are reachable, but they have elected nobody
	ReaderLease                        // a reader is unreachable, as are too many of those that could end its lease
	VoterChange                        // the next change of voters or replicas would leave too few of them
	FewVoters                          // the group has fewer voters, or voting sites, than its policy needs
	Rebuild                            // the replica has diverged, and needs a snapshot to replace its state
	Dispute                            // checksums differ, and no majority of the replicas agrees
	Recovery                           // a recovery has sealed the replica, and has yet to replace it
	DiskFull                           // the disk of a replica is nearly full, so puts are refused
	Provisional                        // the group began with one voter, and holds writes until it has enough
	History                            // a replica lacks retained history, which it must have to vote or to be merged
	NoLease                            // the node has no membership lease, as too few of the system group's voters answer
	Backlog                            // writes wait, or are slowed, until a replica has caught up
	Merge                              // a merge has been asked for, and a replica of either group is down or has a slow disk
)

var blockerKinds = [...]struct {
	name, text string
	down       bool
}{
	NodeCheck:   {"node-check", "the node has restarted, and its peers must check that its disk is not old", true},
	NoMajority:  {"no-majority", "no majority of the voters is reachable", true},
	DiskCheck:   {"disk-check", "a voter has restarted, and the others must check that its disk is not old", true},
	NoLeader:    {"no-leader", "no leader has been elected", true},
	ReaderLease: {"reader-lease", "too few replicas are reachable to end the lease of an unreachable reader", true},
	VoterChange: {"voter-change", "the next change of voters or replicas would leave too few that hold the data", false},
	FewVoters:   {"few-voters", "the group has fewer voters or voting sites than its policy needs", false},
	Rebuild:     {"rebuild", "a replica differs from the majority, and is out of use until another rebuilds it", true},
	Dispute:     {"dispute", "replicas differ, and no majority says which is right; clients wait for `shapeshift check --trust NODE`", false},
	Recovery:    {"recovery", "a recovery has sealed the replica; if `shapeshift recover` has stopped, run it again", true},
	DiskFull:    {"disk-full", "puts are refused, as the disk of a replica is nearly full", false},
	Provisional: {"provisional", "the group is new or recovered, and holds writes until more replicas vote", false},
	History:     {"history", "a change waits until a replica has been sent the old revisions that it lacks, or they expire, or `etcdctl compact` gives them up", false},
	NoLease:     {"no-lease", "the node needs a membership lease from a majority of the system group's voters", true},
	Backlog:     {"backlog", "writes are held back until a replica that is far behind has caught up, which may take more room on its disk", false},
	Merge:       {"merge", "a merge needs every replica of both groups, and one is down or has a slow disk", false},
}

// BlockerKinds lists them all.
func BlockerKinds() (kinds []BlockerKind) {
	for kind := 1; kind < len(blockerKinds); kind++ {
		kinds = append(kinds, BlockerKind(kind))
	}
	return kinds
}

// String returns the kind's name in metrics and JSON.
func (k BlockerKind) String() string { return blockerKinds[k].name }

// Text explains the kind to an operator.
func (k BlockerKind) Text() string { return blockerKinds[k].text }

// Down reports whether a replica that waits for this reason cannot get writes done meanwhile.
func (k BlockerKind) Down() bool { return blockerKinds[k].down }

// Stuck is Down, but for the wait for an election, which ends by itself.
func (k BlockerKind) Stuck() bool { return k.Down() && k != NoLeader }

// Equal reports whether the blockers are the same.
func (b Blocker) Equal(other Blocker) bool {
	return b.Kind == other.Kind && slices.Equal(b.Nodes, other.Nodes) && slices.Equal(b.Sites, other.Sites)
}

// Code implements codec.Value.
func (b *Blocker) Code(c *codec.Coder) {
	codec.Uint(c, 1, &b.Kind)
	codec.Struct(c, 2, &b.Nodes)
	codec.Strings(c, 3, &b.Sites)
	c.Require(int(b.Kind) < len(blockerKinds))
}
