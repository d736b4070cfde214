package sketch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// What the controller promises.
const (
	lostAfter          = 20 * time.Second
	coldAfter          = 10 * time.Minute
	largestGroup       = 192 << 20
	pressed, saturated = 0.8, 0.96 // shares of the time that a loop is busy
)

func fiveRegions(t testing.TB) *topology.Topology {
	top, err := topology.Load("../../topologies/five-regions.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return top
}

func uniform(sites int) *topology.Topology {
	return topology.Uniform(40*time.Millisecond, []string{"a", "b", "c", "d", "e", "f", "g"}[:sites]...)
}

// sites returns the sites of some nodes, in order and with repeats.
func (s *sketch) sites(nodes plan.Nodes) string {
	var sites []plan.Site
	for _, id := range nodes {
		sites = append(sites, s.members.SiteOf(id))
	}
	slices.Sort(sites)
	return fmt.Sprint(sites)
}

// cutInto splits the one group of a new sketch, all on its present nodes.
func (s *sketch) cutInto(groups int) {
	for i := groups - 1; i > 0; i-- {
		s.split(s.groups[0], keys.User(fmt.Sprintf("%06d", i)))
	}
}

func (s *sketch) expectSettled() {
	s.t.Helper()
	for _, g := range s.groups {
		if !g.plan.Reached(g.leader) {
			s.t.Fatalf("group %v has not settled: %+v", g.span, g.plan)
		}
	}
}

func TestEveryShapeOfClusterGetsReplicasAndVoters(t *testing.T) {
	owner := policy.Policy{Pin: plan.Owner, PinLeader: "a"}
	with := func(survive policy.Survive, sites ...plan.Site) policy.Policy {
		p := owner
		p.Survive, p.Sites = survive, sites
		return p
	}
	for _, test := range []struct {
		sites, nodes              int
		policy                    policy.Policy
		replicas, voters, readers int
		voting                    string // the voters' sites, if there is no choice
	}{
		{1, 1, policy.Policy{}, 1, 1, 1, "[a]"},
		{1, 5, policy.Policy{}, 3, 3, 3, "[a a a]"},
		{1, 3, owner, 3, 3, 1, "[a a a]"},
		{2, 1, policy.Policy{}, 2, 2, 2, "[a b]"},
		{2, 3, owner, 4, 4, 1, "[a a b b]"},
		{3, 2, policy.Policy{Protocols: []plan.Protocol{plan.Quorum}}, 3, 3, 0, "[a b c]"},
		{3, 1, with(policy.SurviveNode), 3, 3, 1, "[a b c]"},
		{5, 3, with(policy.SurviveNode), 7, 3, 1, "[a a a]"},
		{5, 3, with(policy.SurviveSite, "a", "d", "e"), 3, 3, 1, "[a d e]"},
		{5, 3, policy.Policy{Sites: []plan.Site{"c", "d", "e"}}, 3, 3, 3, "[c d e]"},
		{5, 1, policy.Policy{Pin: plan.Subset}, 5, 3, 2, ""},
		{7, 2, policy.Policy{}, 7, 7, 7, ""},
		{7, 2, with(policy.SurviveTwoSites), 7, 5, 1, ""},
	} {
		t.Run(fmt.Sprintf("%dx%d %v", test.sites, test.nodes, test.policy), func(t *testing.T) {
			s := newSketch(t, uniform(test.sites), test.nodes, test.policy)
			s.run(5*time.Second, nil)
			s.expectSettled()
			p := s.groups[0].plan
			if len(p.Replicas) != test.replicas || len(p.Voters) != test.voters || len(p.Readers) != test.readers {
				t.Errorf("the plan is %+v", p)
			}
			if got := s.sites(p.Voters); test.voting != "" && got != test.voting {
				t.Errorf("the voters are in %s, want %s", got, test.voting)
			}
		})
	}
}

func TestAPinCutsItsPrefixOutAndIsObeyed(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 3)
	s.setPolicies(policy.Policy{Prefix: "b/", Pin: plan.Owner, PinLeader: "genoa"})
	s.run(2*time.Second, nil)
	g := s.groupOf(keys.User("b/1"))
	if want := keys.Prefix(keys.User("b/")); g.span != want || len(s.groups) != 3 {
		t.Fatalf("the groups are %v", s)
	}
	if got := s.sites(g.plan.Voters); got != "[genoa newark rotterdam]" || s.members.SiteOf(g.leader) != "genoa" {
		t.Errorf("node %d leads, with voters in %s", g.leader, got)
	}
	s.expectPlan("a", "rowaa")
	s.expectPlan("c", "rowaa")
}

func TestALearnerVotesAtOnceAndALostReplicaIsRebuiltLater(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 3, policy.Policy{Pin: plan.Owner, PinLeader: "genoa"})
	g := s.groups[0]
	victim := g.plan.Voters[0] // in rotterdam
	s.node(victim).died = s.clock.Now()
	s.run(2*time.Second, nil)
	if got := s.sites(g.plan.Voters); got != "[genoa newark singapore]" || !g.plan.Replicas.Has(victim) {
		t.Errorf("after two seconds the voters are in %s, and the replicas on %v", got, g.plan.Replicas)
	}
	s.run(lostAfter+3*time.Second, nil)
	s.expectSettled()
	if got := s.sites(g.plan.Voters); got != "[genoa newark rotterdam]" || g.plan.Replicas.Has(victim) {
		t.Errorf("in the end the voters are in %s, and the replicas on %v", got, g.plan.Replicas)
	}
}

func TestADrainedNodeIsEmptiedWhileItsSiteGoesOnReading(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 3)
	s.cutInto(12)
	s.run(10*time.Second, nil)
	drained := s.groups[0].leader
	s.edit(func(r *membership.View) { r.Members[drained-1].Standing = membership.Draining })
	s.run(10*time.Second, func() {
		for _, g := range s.groups {
			if sites := s.node(1).View().Places.SitesOf(g.plan.ReaderNodes()); sites.Len() != 5 {
				t.Fatalf("only %s read", s.sites(g.plan.ReaderNodes()))
			}
		}
	})
	if held := len(s.node(drained).held); held > 0 {
		t.Errorf("the drained node holds %d replicas", held)
	}
}

// A node that leads 2,000 groups evaluates each once in 2 s. Its moves must still keep up with the 20 snapshots a second
// that a node sends another of its site.
func TestADrainIsNoSlowerForALeaderOfThousandsOfGroups(t *testing.T) {
	const groups, drained = 2000, 5
	s := newSketch(t, fiveRegions(t), 1)
	s.edit(func(r *membership.View) {
		r.Policies = r.Policies.With(policy.Policy{Pin: plan.Owner, PinLeader: plan.Site(s.topology.Sites[0])})
	})
	s.cutInto(groups)
	s.run(5*time.Second, nil)
	s.addNode(drained - 1)
	s.edit(func(r *membership.View) { r.Members[drained-1].Standing = membership.Draining })
	s.run(30*time.Second, nil)
	if moved := groups - len(s.node(drained).held); moved < 500 || moved > 700 {
		t.Errorf("%d replicas were moved in 30 s", moved)
	}
}

// expectEven checks that each node's replicas are within a share of its site's mean.
func (s *sketch) expectEven(share float64) {
	s.t.Helper()
	for _, n := range s.nodes {
		mean := float64(len(s.groups)) / float64(len(s.members.In(s.members.SiteOf(n.id))))
		if held := float64(len(n.held)); held < (1-share)*mean || held > (1+share)*mean {
			s.t.Errorf("node %d has %v replicas, and the mean of its site is %.1f", n.id, held, mean)
		}
	}
}

func TestNewNodesGetTheirShareAndThenNothingMoves(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 3)
	s.cutInto(120)
	s.run(20*time.Second, nil)
	s.expectEven(0.2)
	s.addNode(2)
	s.addNode(2)
	s.addNode(4)
	s.run(30*time.Second, nil)
	s.expectEven(0.2)
	s.expectSettled()

	clear(s.sent)
	s.snapshot = 0
	s.run(10*time.Second, nil)
	delete(s.sent, "*advice.LoadReport")
	if len(s.sent) > 0 || s.snapshot > 0 {
		t.Errorf("idle groups sent %v, and made %d replicas", s.sent, s.snapshot)
	}
}

func TestLeadersSpreadOverOneSite(t *testing.T) {
	s := newSketch(t, uniform(1), 3)
	s.cutInto(30)
	s.run(20*time.Second, nil)
	leads := make(map[plan.NodeID]int)
	for _, g := range s.groups {
		leads[g.leader]++
	}
	for _, n := range s.nodes {
		if leads[n.id] < 8 {
			t.Errorf("the nodes lead %v groups", leads)
		}
	}
}

func TestANodeHasFewPeersInALargeCluster(t *testing.T) {
	t.Parallel()
	s := newSketch(t, fiveRegions(t), 30)
	s.cutInto(600)
	s.run(35*time.Second, nil)
	s.expectEven(0.25)
	most := 0
	for _, n := range s.nodes {
		var peers []plan.NodeID
		for _, h := range n.held {
			peers = append(peers, h.Plan().Replicas...)
		}
		most = max(most, len(plan.NewNodes(peers...)))
	}
	t.Logf("%d peers at most, after %d snapshots", most, s.snapshot)
	if most > 36 {
		t.Errorf("a node shares groups with %d others", most)
	}
}

func TestColdNeighboursMergeButNotAcrossAPolicy(t *testing.T) {
	for _, off := range []bool{false, true} {
		s := newSketch(t, uniform(1), 1, policy.Policy{Prefix: "z", Pin: plan.Owner})
		s.node(1).boot(control.Settings{NoMerging: off})
		s.cutInto(6)
		s.run(coldAfter-time.Minute, nil)
		if len(s.groups) != 8 {
			t.Fatalf("merged early: %v", s)
		}
		s.run(5*time.Minute, nil)
		if want := map[bool]int{false: 3, true: 8}[off]; len(s.groups) != want {
			t.Errorf("with NoMerging=%v the groups are %v", off, s)
		}
	}
}

func TestColdGroupsMergeAlthoughTheirLeadersKeepChanging(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 1)
	s.cutInto(6)
	for round := range 16 {
		for _, g := range s.groups {
			g.unwritten = time.Duration(round) * time.Minute
		}
		s.setPolicies(policy.Policy{Pin: plan.Owner, PinLeader: []plan.Site{"genoa", "newark"}[round%2]})
		s.run(time.Minute, nil)
		if round < 9 && len(s.groups) < 6 {
			t.Fatalf("merged early: %v", s)
		}
	}
	if len(s.groups) > 2 {
		t.Errorf("the groups are %v", s)
	}
}

func TestASwitchDoesNotWaitForAReplicaThatLags(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 1, policy.Policy{Pin: plan.Owner, PinLeader: "genoa"})
	g, singapore := s.groups[0], s.node(5)
	singapore.lagging = true
	s.setPolicies(policy.Policy{Pin: plan.Quorum, PinLeader: "longbeach"})
	s.run(4*time.Second, nil)
	if s.members.SiteOf(g.leader) != "longbeach" || len(g.plan.Voters) != 4 {
		t.Errorf("node %d leads, and the voters are in %s", g.leader, s.sites(g.plan.Voters))
	}
	singapore.lagging = false
	s.run(2*time.Second, nil)
	s.expectSettled()
	if len(g.plan.Voters) != 5 {
		t.Errorf("once it has caught up, the voters are in %s", s.sites(g.plan.Voters))
	}
}

func TestALargeGroupIsSplit(t *testing.T) {
	s := newSketch(t, uniform(1), 1)
	s.groups[0].bytes = largestGroup + 1
	s.run(3*time.Second, nil)
	if len(s.groups) != 2 {
		t.Errorf("the groups are %v", s)
	}
}

// Earlier releases left a group for each range, dealt out over the nodes.
func TestAStoreWithAGroupForEachRangeMergesItself(t *testing.T) {
	t.Parallel()
	const ranges = 400
	s := newSketch(t, uniform(3), 2)
	s.cutInto(ranges)
	s.run(time.Minute, nil)
	for _, g := range s.groups {
		g.bytes = largestGroup * 2 / 3
	}
	s.snapshot = 0
	s.run(coldAfter+8*time.Minute, nil)
	t.Logf("%d groups, after %d snapshots", len(s.groups), s.snapshot)
	if len(s.groups) > ranges*3/8 {
		t.Errorf("%d groups are left", len(s.groups))
	}
}

func TestASiteThatComesBackKeepsItsReplicasWhereTheyWere(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 3)
	s.cutInto(12)
	s.run(20*time.Second, nil)
	site := s.members.In("newark")
	for _, id := range site {
		s.node(id).died = s.clock.Now()
	}
	witness := func() { // as liveness would
		for _, n := range s.nodes {
			for _, id := range site {
				n.Watch(id)
			}
		}
	}
	s.snapshot = 0
	s.run(2*lostAfter, witness)
	for _, id := range site {
		s.node(id).died = 0
		s.run(3*time.Second, witness)
	}
	s.run(10*time.Second, nil)
	if s.snapshot > 0 {
		t.Errorf("%d replicas were rebuilt", s.snapshot)
	}
}

// expectEvenLeaders checks that each node of a site leads within a share of the site's mean.
func (s *sketch) expectEvenLeaders(site plan.Site, share float64) {
	s.t.Helper()
	var leads []int
	sum := 0
	for _, id := range s.members.In(site) {
		leads, sum = append(leads, s.node(id).leading()), sum+s.node(id).leading()
	}
	mean := float64(sum) / float64(len(leads))
	if float64(slices.Min(leads)) < (1-share)*mean || float64(slices.Max(leads)) > (1+share)*mean {
		s.t.Errorf("the nodes of %s lead %v groups", site, leads)
	}
}

func TestNewNodesGetTheirShareOfLeaders(t *testing.T) {
	s := newSketch(t, fiveRegions(t), 3)
	s.cutInto(150)
	s.run(20*time.Second, nil)
	for i, g := range s.groups {
		site := s.topology.Sites[i%5]
		prefix := keys.Bare(g.span.Start)
		s.setPolicies(policy.Policy{Prefix: prefix, Pin: plan.Owner, PinLeader: plan.Site(site)})
	}
	s.run(20*time.Second, nil)
	s.addNode(2)
	s.addNode(2)
	s.run(40*time.Second, nil)
	s.expectEven(0.2)
	s.expectEvenLeaders("newark", 0.2)
}
