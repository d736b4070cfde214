package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	reported "github.com/shapeshift-kv/shapeshift/internal/protocol/event"
)

// spreadOverSites returns three sites of so many nodes, and some groups. Group i has the i-th node of each site, and is
// led by that of the first.
func spreadOverSites(t *testing.T, seed uint64, perSite, groups int) *script {
	s := startScript(t, newWorld(seed, nil), []int{perSite, perSite, perSite}, func(_, _ int) time.Duration { return 40 * time.Millisecond })
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	for i := groups - 1; i >= 0; i-- {
		s.mustSplit(spreadKey(i))
		first := plan.NodeID(perSite - i)
		all := plan.Nodes{first, first + plan.NodeID(perSite), first + plan.NodeID(2*perSite)}
		s.aim(spreadKey(i), plan.Layout{Protocol: plan.Quorum, Leader: first, Replicas: all, Voters: all})
		s.sleep(time.Millisecond)
		s.expect(15*time.Second, s.inPlace)
	}
	s.control()
	s.expect(20*time.Second, s.pinTo(plan.Quorum, "A"))
	s.scenario.fullSize = true // the witness is not told of the writes
	return s
}

func spreadKey(group int) string { return fmt.Sprint(keyName(0), 100+group) }

// writeAtLeader overwrites a key of a group through its leader, at so many bytes a second, until some time.
func (s *script) writeAtLeader(group int, rate float64, until time.Duration) {
	const size = 8000
	if leader := s.leaders()[spreadKey(group)]; leader != nil {
		put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(spreadKey(group), s.IntN(50))), Value: make([]byte, size)}
		s.byID[leader.Leader()].process.request(&kv.Txn{Then: []kv.Op{put}}, func(kv.Result, error) {})
	}
	if s.now < until {
		s.after(time.Duration(size/rate*float64(time.Second)), func() { s.writeAtLeader(group, rate, until) })
	}
}

// No link has a limit. At any time a few machines are so crowded that all their packets wait, though no loop stalls.
func TestLateNodesOfALargeSiteAreNotTakenForAFullLink(t *testing.T) {
	t.Parallel()
	const perSite, groups = 20, 10
	s := spreadOverSites(t, *firstFlag, perSite, groups)
	end := s.now + 20*time.Second
	for group := range groups {
		s.writeAtLeader(group, 400e3/float64(group+1), end)
	}
	delay := func(m *machine, by time.Duration) {
		for other := range s.machines {
			s.network.links[m.index][other].delay += by
			s.network.links[other][m.index].delay += by
		}
	}
	for s.sleep(2 * time.Second); s.now < end && s.failure == nil; s.sleep(500 * time.Millisecond) {
		m, by := s.machines[s.IntN(3)*perSite+perSite-1-s.IntN(groups)], s.between(100*time.Millisecond, 300*time.Millisecond)
		delay(m, by)
		s.after(s.between(time.Second, 4*time.Second), func() { delay(m, -by) })
	}
	misled := 0
	for _, m := range s.machines {
		if events := m.process.status().Events; events.Total(reported.LinkLimited) > 0 {
			misled++
		}
	}
	if s.failure != nil || misled > 0 {
		t.Errorf("%d nodes have taken their site's link to be full; %v", misled, s.failure)
	}
}

// A node hears few of the others in a site of twenty, and their shares of the traffic are far from even.
func TestALargeSiteMeasuresItsLink(t *testing.T) {
	t.Parallel()
	const perSite, link = 20, 1e6
	for _, groups := range []int{1, 10} {
		for _, direction := range []string{"in", "out"} {
			t.Run(fmt.Sprint(groups, " groups, ", direction), func(t *testing.T) {
				t.Parallel()
				s := spreadOverSites(t, *firstFlag, perSite, groups)
				site := 0
				if direction == "in" {
					site = 2
					s.network.capacity.limit(site, link, 0)
				} else {
					s.network.capacity.limit(site, 0, link)
				}
				for group := range groups {
					s.writeAtLeader(group, 1.5*link/float64(groups), s.now+6*time.Second)
				}
				s.sleep(6 * time.Second)
				for _, m := range s.machines[site*perSite:][:perSite] {
					known := m.process.status().Link.In
					if direction == "out" {
						known = m.process.status().Link.Out
					}
					if known.Presumed || math.Abs(known.Capacity-link) > 0.15*link {
						t.Fatalf("node %d takes a link of %.0f bytes a second to be %+v; %v", m.disk.id, link, known, s.failure)
					}
				}
			})
		}
	}
}
