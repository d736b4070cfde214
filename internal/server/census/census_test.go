package census

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func descriptor(id plan.GroupID, start, end string, epoch plan.Epoch) plan.Descriptor {
	return plan.Descriptor{Group: id, Span: keys.Span{Start: start, End: end}, Epoch: epoch, Replicas: plan.Nodes{1, 2, 3}}
}

func replica(d plan.Descriptor, kind plan.BlockerKind, awaited ...plan.NodeID) wire.ReplicaStatus {
	return wire.ReplicaStatus{
		GroupStatus: wire.GroupStatus{Descriptor: d, Blocker: plan.Blocker{Kind: kind, Nodes: awaited}},
	}
}

func TestWhatIsKnownOfEveryKeyIsReported(t *testing.T) {
	leader := replica(descriptor(7, "a", "c", 5), 0)
	leader.Overdue = []wire.OverdueLock{
		{Writes: keys.Set{keys.Point("a1")}, Everywhere: keys.Set{keys.Point("a1"), keys.Point("d")}},
		{Writes: keys.Set{keys.Point("a2")}, Everywhere: keys.Set{keys.Point("a2"), keys.Point("b")}},
	}
	roll := Roll{Silent: plan.Nodes{2, 3, 4}, Replicas: []wire.ReplicaStatus{
		leader,
		replica(descriptor(7, "a", "e", 4), plan.NoLeader), // it has missed the split that made group 8
		replica(descriptor(8, "c", "e", 5), plan.NodeCheck, 4),
		replica(descriptor(8, "c", "e", 5), plan.NoMajority, 2, 3),
	}}
	// Only the directory knows of group 9, and nobody knows of the keys after it.
	span, cached := keys.Span{Start: "a", End: "z"}, []plan.Descriptor{descriptor(9, "e", "g", 2)}
	groups := combine(span, []wire.GroupStatus{leader.GroupStatus}, lastKnown(span, cached, roll))
	markInDoubt(groups, roll.Replicas)

	var got strings.Builder
	for _, g := range groups {
		fmt.Fprintln(&got, g.Descriptor.Group, g.Descriptor.Span, g.Down, g.Blocker.Kind, g.Blocker.Nodes, g.InDoubt)
	}
	const want = `7 ["a", "c") false  [] [["a1", "a1\x00")]
8 ["c", "e") true no-majority [2 3] []
9 ["e", "g") true no-majority [2 3] []
0 ["g", "z") true no-majority [2 3 4] []
`
	if got.String() != want {
		t.Errorf("got\n%swant\n%s", &got, want)
	}
}

// A leader answers in the moment before it finds its followers gone. Another group keeps the census waiting, and by
// the roll call that leader knows.
func TestALeadersLaterWordReplacesItsEarlier(t *testing.T) {
	before, after := replica(descriptor(7, "a", "c", 5), 0), replica(descriptor(7, "a", "c", 5), plan.NoMajority, 2, 3)
	before.Leader, after.Leader, after.Leads = 1, 1, true
	if led := stillLed([]wire.GroupStatus{before.GroupStatus}, Roll{Replicas: []wire.ReplicaStatus{after}}); len(led) > 0 {
		t.Errorf("the group is listed as working: %+v", led)
	}
	after.Leader = 2 // one that has been deposed unawares
	if led := stillLed([]wire.GroupStatus{before.GroupStatus}, Roll{Replicas: []wire.ReplicaStatus{after}}); len(led) != 1 {
		t.Errorf("another's word has replaced the leader's: %+v", led)
	}
}

// The replica with the best reason for an outage may not be the one that has heard of the last change of voters.
func TestADownGroupHasTheVotersThatAnyReplicaKnowsToBeCommitted(t *testing.T) {
	restarted, other := replica(descriptor(7, "a", "c", 5), plan.DiskCheck, 1), replica(descriptor(7, "a", "c", 5), plan.NoLeader)
	other.Decided = &plan.Plan{Epoch: 6, Voters: plan.Nodes{1, 2, 3}, Outgoing: plan.Nodes{1, 2, 4}}
	for _, replicas := range [][]wire.ReplicaStatus{{restarted, other}, {other, restarted}} {
		g := lastKnown(keys.Span{Start: "a", End: "c"}, nil, Roll{Replicas: replicas})[0]
		if g.Blocker.Kind != plan.DiskCheck || g.Electing() != other.Decided {
			t.Errorf("it waits for %v, with the plan %+v", g.Blocker, g.Electing())
		}
	}
}
