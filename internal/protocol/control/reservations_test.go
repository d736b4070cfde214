package control

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// nightfall has every site write to every group, of which each site leads a fifth, and returns how
// busy the busiest node ever was. Leading them all would take 1.2 times a node's loop.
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
				busy := 0.4 + 0.8*float64(n.leading)/float64(len(s.groups))
				n.Meter().Worked(min(busy, 1))
				if night {
					busiest = max(busiest, busy)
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
