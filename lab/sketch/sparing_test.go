package sketch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/advice"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/capacity"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
)

// runWithLinks lets time pass, during which the sites report some links and every site with a replica has clients.
func (s *sketch) runWithLinks(d time.Duration, links map[plan.Site]model.Link) {
	// The reports come from a former member in each site, so that the real nodes' own do not replace them.
	const firstReporter = 1000
	reporters := *s.members
	reporters.Members = slices.Clone(reporters.Members)
	for i, site := range s.topology.Sites {
		former := membership.Member{ID: plan.NodeID(firstReporter + i), Site: plan.Site(site), Standing: membership.Removed}
		reporters.Members = append(reporters.Members, former)
	}
	for _, n := range s.nodes {
		n.SetMembership(&reporters)
	}
	s.run(d, func() {
		for _, n := range s.nodes {
			for i, name := range s.topology.Sites {
				report := &advice.LoadReport{Traffic: capacity.Report{Link: links[plan.Site(name)]}}
				n.Receive(plan.NodeID(firstReporter+i), report)
			}
		}
		for _, g := range s.groups {
			for _, id := range g.plan.Replicas {
				s.request(s.node(id).site, s.random.IntN(4) == 0, 100, g.span.Start)
			}
		}
	})
}

func (s *sketch) remove(id plan.NodeID) {
	s.node(id).died = s.clock.Now()
	s.edit(func(r *membership.View) { r.Members[id-1].Standing = membership.Removed })
}

func TestASiteIsRemovedWhileItIsSpared(t *testing.T) {
	s := newSketch(t, uniform(5), 1)
	thin := model.Link{In: model.Pipe{Capacity: 1e5, Used: 1e5, Pressure: 1}}
	links := map[plan.Site]model.Link{"d": thin, "e": thin}
	s.node(5).lagging = true
	s.runWithLinks(3*time.Second, links)
	if g := s.groups[0]; !slices.Equal(g.background, plan.Nodes{5}) || g.plan.Goal.Readers.Has(5) {
		t.Fatalf("the last site is not spared%v", s)
	}
	s.remove(5)
	s.runWithLinks(5*time.Second, links)
	s.expectSettled()
	if got := s.sites(s.groups[0].plan.Replicas); got != "[a b c d]" {
		t.Errorf("the replicas are in %s", got)
	}
}

// Links, lags, policies and the sites themselves change at random. Whatever is spared, the policy is kept, and
// nothing is spared once no link is thin.
func TestSparingNeverOverridesAPolicy(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 0))
			s := newSketch(t, uniform(7), 1)
			s.cutInto(2)
			links := make(map[plan.Site]model.Link)
			pipe := func() model.Pipe {
				if r.IntN(3) == 0 {
					return model.Pipe{}
				}
				size := []float64{1e3, 1e5, 1e7}[r.IntN(3)]
				return model.Pipe{Capacity: size, Used: size * 1.2 * r.Float64(), Pressure: uint8(r.IntN(2) * r.IntN(13))}
			}
			var rule policy.Policy
			for range 20 {
				sites := s.members.Sites()
				site, n := sites[r.IntN(len(sites))], s.nodes[r.IntN(len(s.nodes))]
				leads := slices.ContainsFunc(s.groups, func(g *sketchGroup) bool { return g.leader == n.id })
				switch r.IntN(7) {
				case 0, 1, 2:
					links[site] = model.Link{In: pipe(), Out: pipe()}
				case 3:
					n.lagging = !n.lagging
				case 4:
					rule = policy.Policy{Pin: append(plan.Protocols[:], 0)[r.IntN(5)], PinLeader: []plan.Site{site, ""}[r.IntN(2)]}
					s.setPolicies(rule)
				case 5:
					if len(sites) > 4 && !leads && s.members.SiteOf(n.id) != rule.PinLeader {
						s.remove(n.id)
					}
				case 6:
					s.addNode(r.IntN(7))
				}
				s.runWithLinks(time.Duration(r.IntN(1500))*time.Millisecond, links)
			}
			for _, n := range s.nodes {
				n.lagging = false
			}
			s.runWithLinks(15*time.Second, links)
			for _, g := range s.groups {
				switch p := g.plan; {
				case rule.Pin != 0 && p.Goal.Protocol != rule.Pin,
					rule.PinLeader != "" && s.members.SiteOf(g.leader) != rule.PinLeader:
					t.Errorf("%v is not obeyed%v", rule, s)
				case s.node(1).View().Places.SitesOf(p.Voters).Len() < 3:
					t.Errorf("the voters are in %s", s.sites(p.Voters))
				}
			}
			s.runWithLinks(5*time.Second, nil)
			for _, g := range s.groups {
				if len(g.background) > 0 {
					t.Errorf("%s are still spared", s.sites(g.background))
				}
			}
		})
	}
}
