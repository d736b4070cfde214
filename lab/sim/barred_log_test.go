package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestAReplicaThatIsAddedAgainIsSentNoBarredKeyFromBeforeASplit(t *testing.T) {
	addAgainAfterSplit(t, func(s *script) []byte {
		s.write(1, 2, 300)
		s.expect(bound, s.clients.idle)
		return s.lastOperation().then[0].value
	})
}

func TestAReplicaThatIsAddedAgainIsSentNoBarredLoad(t *testing.T) {
	addAgainAfterSplit(t, func(s *script) []byte {
		r := s.restoreOf(keys.Prefix(keyName(2) + "/"))
		r.call(1, nil, r.raising)
		r.call(1, nil, r.loading(keyName(2)+"/key"))
		return []byte("restored")
	})
}

// Node 4 is dropped while it is down, and is added to the left half of a split before it has heard of that. Meanwhile write
// stores a value that is barred from its site, and returns that.
func addAgainAfterSplit(t *testing.T, write func(*script) []byte) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	for _, m := range s.machines {
		s.crash(m)
		s.boot(m, false)
	}
	s.expect(10*time.Second, s.settled)
	s.quorum(1, 2, 3, 4, 5)
	s.crash(s.byID[4])
	s.crash(s.byID[5]) // the log is kept for it
	keepOn := func(replicas ...plan.NodeID) {
		s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: replicas, Voters: plan.Nodes{1, 2, 3}})
		s.sleep(2 * time.Second)
		if got := s.leaders()[keys.Users.Start].State().Plan.Replicas; !slices.Equal(got, replicas) {
			t.Fatalf("the replicas are %v, want %v", got, replicas)
		}
	}
	keepOn(1, 2, 3, 5)
	s.govern(policy.Policy{Prefix: keys.Bare(keyName(2)), Sites: []plan.Site{"A", "B", "C", "E"}})
	barred := write(s)
	s.cutAt(2)

	s.onRaft(func(to plan.NodeID, _ raftpb.MessageType, m *wire.Raft) {
		for _, e := range m.Entries {
			if to == 4 && bytes.Contains(e.Data, barred) {
				t.Errorf("site D is sent entry %d, which has a value that is barred from it", e.GetIndex())
			}
		}
	})
	s.network.censor(func(_ *machine, m wire.Message) bool { // a node with many replicas takes long to ask about each
		question, asks := m.(*wire.Locate)
		return asks && question.Alone
	})
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4, 5}, Voters: plan.Nodes{1, 2, 3, 4}})
	s.boot(s.byID[4], false)
	s.expectVoters(0, 1, 2, 3, 4)
	s.put(4, 0, bound)
}
