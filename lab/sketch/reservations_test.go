package sketch

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// nightfall has every site write to every group, of which each site leads a fifth, and returns how
// busy the busiest node ever was. Leading them all would take 1.2 times a node's capacity.
func nightfall(s *sketch, groups int) (busiest float64) {
	s.cutInto(groups)
	play := func(d time.Duration, night bool) {
		s.run(d, func() {
			for i := range 400 {
				n := 1 + s.random.IntN(len(s.groups)-1)
				site := n % 5
				if night {
					site = i % 5
				}
				s.request(site, true, 100, s.groups[n].span.Start+"a")
			}
			for _, n := range s.nodes {
				use := 0.4 + 0.8*float64(n.leading())/float64(len(s.groups))
				n.Meter().Worked(min(math.Sqrt(use), 1))
				if night {
					busiest = max(busiest, use)
				}
			}
		})
	}
	play(30*time.Second, false)
	play(20*time.Second, true)
	return busiest
}

func TestLeadersGatherNoFurtherThanASiteCanCarry(t *testing.T) {
	for _, groups := range []int{20, 500} {
		s := newSketch(t, fiveRegions(t), 1)
		if busiest := nightfall(s, groups); busiest > 0.95 || busiest < 0.75 {
			t.Errorf("with %d groups, the busiest node had work for %.0f%% of its time", groups, 100*busiest)
		}
		for _, g := range s.groups[1:] { // those that were refused have taken the next best plan
			if site := s.node(g.leader).site; site > 2 || g.plan.Goal.Protocol == plan.Rowaa {
				t.Fatalf("with %d groups, one has stayed under %s", groups, s.describe(g))
			}
		}
	}
}

// One node leads all the groups, and then its other work rises as at nightfall.
func TestLeadersSpillWhileTheLoadIsStillRising(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 1, policy.Policy{Protocols: []plan.Protocol{plan.Owner}})
	s.cutInto(20)
	var slow *sketchNode
	var led, other float64
	var fullFor time.Duration
	play := func(d time.Duration, rise float64) {
		s.run(d, func() {
			for i := range 100 {
				s.request(i%5, true, 100, s.groups[1+s.random.IntN(len(s.groups)-1)].span.Start+"a")
			}
			other += rise / float64(d/sketchTick)
			use := other
			if slow != nil {
				use += 0.35 * float64(slow.leading()) / led
			}
			if use > 1 {
				fullFor += sketchTick
			}
			if s.clock.Since(1)/sketchTick%4 != 0 { // a loop reports ten times a second
				return
			}
			for _, n := range s.nodes {
				if n == slow {
					n.Meter().Worked(min(math.Sqrt(use), 1))
				} else {
					n.Meter().Worked(0.5)
				}
			}
		})
	}
	play(40*time.Second, 0)
	slow = slices.MaxFunc(s.nodes, func(a, b *sketchNode) int { return a.leading() - b.leading() })
	led, other = float64(slow.leading()), 0.1
	play(5*time.Second, 0)
	play(3*time.Second, 0.75)
	play(5*time.Second, 0)
	t.Logf("the node was full for %v, and kept %d of %v leaders", fullFor, slow.leading(), led)
	if fullFor > 3*time.Second {
		t.Fail()
	}
}

// A handover can wait for its transfer target, and a move for its snapshot, far longer than a grant lasts.
func TestLoadThatIsSlowToArriveStaysReserved(t *testing.T) {
	for name, nodesPerSite := range map[string]int{"a leader": 1, "a replica": 2} {
		s := newSketch(t, fiveRegions(t), nodesPerSite, policy.Policy{Protocols: []plan.Protocol{plan.Owner}})
		s.cutInto(8)
		s.run(30*time.Second, nil)
		for _, g := range s.groups {
			g.next = s.clock.Now().Add(time.Hour) // no step is taken
		}
		saturated := s.node(s.groups[1].leader)
		s.run(15*time.Second, func() {
			for i := range 100 {
				g := s.groups[1+i%7]
				if nodesPerSite == 1 {
					s.request(4, true, 100, g.span.Start+"a") // all from Singapore
				} else if g.plan.Replicas.Has(saturated.id) {
					g.applied += 2
				}
			}
			for _, n := range s.nodes {
				if n == saturated && nodesPerSite > 1 {
					n.Meter().Worked(0.85)
				} else {
					n.Meter().Worked(0.3)
				}
			}
		})
		if !slices.ContainsFunc(s.nodes, func(n *sketchNode) bool { return n.expects != 0 && s.clock.Since(n.expects) < 3*time.Second }) {
			t.Errorf("no node expects %s", name)
		}
	}
}
