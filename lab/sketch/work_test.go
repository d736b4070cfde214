package sketch

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// refuse has every node say whether it is refusing work.
func (s *sketch) refuse(refusing bool) {
	for _, n := range s.nodes {
		n.Meter().Refusing(refusing)
	}
}

func TestASaturatedNodeIsRelievedThoughItLagsAndOthersRefuseWork(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 4, policy.Policy{Pin: plan.Rowaa, PinLeader: "genoa"})
	s.cutInto(48)
	s.run(20*time.Second, nil)
	slow := s.node(1)
	busy := func(n *sketchNode) float64 {
		if n == slow {
			return min(float64(len(n.held))/12, 1)
		}
		return float64(len(n.held)) / 30
	}
	s.refuse(true)
	s.run(15*time.Second, func() {
		for _, g := range s.groups {
			g.applied += 10
		}
		for _, n := range s.nodes {
			n.Meter().Worked(busy(n))
		}
		slow.lagging = busy(slow) > 0.9
	})
	if busy(slow) > pressed || len(slow.held) < 6 {
		t.Errorf("a machine of less than half the others' speed has %d of 48 groups", len(slow.held))
	}
}

func TestAnOverloadedClusterAddsTheReadersThatSaveWork(t *testing.T) {
	s, w := loaded(t, "harbourline", workload.Scale{Rate: 0.05, Time: 0.25})
	s.play(w, func(phase int) { s.refuse(w.Phases[phase].Name == "night") })
	ship := w.Tables[slices.IndexFunc(w.Tables, func(t *workload.Table) bool { return t.Name == "ship" })]
	for i, site := range w.Sites {
		// The site that the night left in the lead reads locally already, and needs no second reader.
		atHome := func(r plan.Reader) bool { return s.node(r.Node).site == i }
		if g := s.groupOf(keyOf(ship, ship.Row(i, 1))); !slices.ContainsFunc(g.plan.Readers, atHome) {
			t.Errorf("the morning's reads of %s's rows are remote%v", site, s)
		}
	}
}

func TestLeadersSpillFromASaturatedSiteAndStayAway(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 1, policy.Policy{Protocols: []plan.Protocol{plan.Rowaa}})
	s.cutInto(200)
	busy := func(n *sketchNode) float64 { return min(0.3+float64(n.leading())/200, 1) }
	play := func(d time.Duration) (switches uint64) {
		s.run(d, func() {
			for range 10 {
				g := s.groups[s.random.IntN(len(s.groups))]
				s.request(s.random.IntN(5), true, 100, g.span.Start+"a")
			}
			for _, n := range s.nodes {
				n.Meter().Worked(busy(n))
			}
		})
		for _, g := range s.groups {
			switches += g.plan.Switches
		}
		return switches
	}
	before := play(15 * time.Second)
	for _, n := range s.nodes {
		if busy(n) > saturated {
			t.Errorf("node %d leads %d groups", n.id, n.leading())
		}
	}
	if after := play(time.Minute); after > before+100 {
		t.Errorf("%d switches at first, and %d more in a minute", before, after-before)
	}
}

func TestThousandsOfQuietGroupsAreLedFromAllTheCentralSites(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 1)
	s.cutInto(3000)
	s.run(time.Minute, nil)
	for _, n := range s.nodes {
		central := n.site < 3
		if central && (n.leading() < 800 || n.leading() > 1250) || !central && n.leading() > 0 {
			t.Errorf("%s leads %d groups", s.topology.Sites[n.site], n.leading())
		}
	}
	for _, g := range s.groups {
		if g.plan.Switches > 1 {
			t.Fatalf("a group has switched %d times", g.plan.Switches)
		}
	}
}
