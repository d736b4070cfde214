package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Node 2 has heard both other voters, and has yet to catch up, when node 1 fails and node 3 restarts. The message of a
// disk check advises giving up the nodes that it names, so node 2 must not name node 3.
func TestADiskCheckNamesNoNodeThatIsUp(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.crash(s.byID[2])
	s.put(1, 0, bound)
	mend := s.drop(anyOf(raftMessages, snapshotOffers), 2)
	s.boot(s.byID[2], false)
	s.sleep(3 * time.Second)
	s.crash(s.byID[1])
	s.crash(s.byID[3])
	s.boot(s.byID[3], false)
	mend()
	s.sleep(5 * time.Second)
	for _, id := range []plan.NodeID{2, 3} {
		blocked := s.byID[id].process.status().Blocked
		if len(blocked) == 0 {
			t.Errorf("node %d waits for nothing", id)
		}
		for _, b := range blocked {
			if b.Kind == plan.DiskCheck && !slices.Equal(b.Nodes, plan.Nodes{1}) {
				t.Errorf("node %d says that it waits for the nodes %v, when only node 1 is down", id, b.Nodes)
			}
		}
	}
}

// Node 2 gets no membership lease, since the system group waits too, so its data replicas never ask to be checked.
// Node 1 keeps its own lease for half a minute, and must not take node 2 for a voter that is only behind.
func TestDataGroupsNameTheVoterThatTheSystemGroupAwaits(t *testing.T) {
	t.Parallel()
	for _, voters := range []plan.Nodes{{1, 2, 3}, {2, 1, 3}} {
		s := newScript(t, 1, 1, 1)
		s.move(0, voters...)
		s.crash(s.byID[3])
		s.sleep(3 * time.Second)
		s.crash(s.byID[2])
		s.bootAll(2)
		for range 12 {
			s.sleep(3 * time.Second)
			blocked := s.byID[1].process.host.Status().Blocked
			if len(blocked) != 1 || blocked[0].Groups != 2 || !blocked[0].Equal(plan.Blocker{Kind: plan.DiskCheck, Nodes: plan.Nodes{3}}) {
				t.Fatalf("node %d led, and node 1's groups wait for %v", voters[0], blocked)
			}
		}
		s.bootAll(3)
		s.putOnceServing(1, 0, 2*bound)
	}
}
