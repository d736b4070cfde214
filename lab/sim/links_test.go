package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// part cuts the link between two sites, both ways.
func (s *script) part(a, b int) (mend func()) {
	return s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool {
		sites := []int{s.machines[from].site, s.machines[to].site}
		return slices.Contains(sites, a) && slices.Contains(sites, b)
	})
}

// detours counts the peers that are reached through a third node, over all nodes.
func (s *script) detours() (count int) {
	for _, m := range s.machines {
		if m.process == nil {
			continue
		}
		for _, peer := range m.process.status().Peers {
			if peer.Via != 0 {
				count++
			}
		}
	}
	return count
}

func (s *script) get(through plan.NodeID, key int, limit time.Duration) {
	s.t.Helper()
	o := s.clients.workload.blank()
	o.then = []step{s.clients.workload.get(key)}
	s.clients.send(s.byID[through].process, o, func() {})
	s.expect(limit, s.clients.idle)
	if o.err != nil {
		s.t.Fatal(o)
	}
}

func TestASwitchCrossesACutLink(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.move(0, 3, 1, 2, 4, 5)
	mend := s.part(1, 2)
	s.slowest(5*time.Second, 1, 2, 3)
	all := plan.Nodes{1, 2, 3, 4, 5}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: all, Voters: all})
	for range 3 {
		for _, id := range all {
			s.put(id, 0, bound/2)
			s.get(id, 0, bound/2)
		}
	}
	s.expect(0, s.inPlace)

	mend()
	s.sleep(2 * time.Second)
	if s.detours() > 0 {
		t.Errorf("%d detours have outlasted the cut", s.detours())
	}
}

func TestADetourOutlivesItsThirdNode(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.move(0, 1, 2, 3, 4, 5)
	s.part(0, 1)
	s.slowest(3*time.Second, 1, 2)
	via := s.byID[1].process.status().Peers[0].Via
	if via == 0 {
		t.Fatal("there is no detour")
	}
	s.crash(s.byID[via])
	if longest := s.slowest(5*time.Second, 2, 1); longest > bound {
		t.Errorf("a write took %v", longest)
	}
}

func TestNobodyMakesADetourToANodeThatIsDown(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 2, 2)
	s.move(0, 1, 3, 5)
	s.crash(s.byID[3])
	for range 50 {
		s.sleep(100 * time.Millisecond)
		if s.detours() > 0 {
			t.Fatalf("there are %d", s.detours())
		}
	}
}
