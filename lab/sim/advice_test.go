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
