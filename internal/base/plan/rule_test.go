package plan

import (
	"math/rand/v2"
	"strings"
	"testing"
)

// In these tests a node is a letter for its site and a digit, as in "a1". A mark after it, anywhere in
// a case, gives its condition: "-" is down, "~" lags, "?" has no data yet and "!" has been removed.
type cast map[NodeID]Condition

func (c cast) nodes(text string) (nodes Nodes) {
	for name := range strings.FieldsSeq(text) {
		id, site := NodeID(name[0]-'a')*10+NodeID(name[1]-'0'), Site(name[:1])
		_, known := c[id]
		switch mark := name[2:]; {
		case mark != "":
			c[id] = Condition{Site: site, Alive: mark == "~" || mark == "?", Lagging: mark == "~", Removed: mark == "!"}
		case !known:
			c[id] = Condition{Site: site, Alive: true, CaughtUp: true, Session: 1}
		}
		nodes = nodes.With(id)
	}
	return nodes
}

func (c cast) condition(id NodeID) Condition { return c[id] }

var (
	aNode, aSite, twoSites = Need{Voters: 3, Sites: 1}, Need{Voters: 3, Sites: 3}, Need{Voters: 5, Sites: 5}
	sharedSites            = Need{Voters: 3, Sites: 3, Shared: true}
)

func TestChangesOfVoters(t *testing.T) {
	for _, test := range []struct {
		why       string
		need      Need
		from, to  string
		permitted bool
	}{
		{"a move", aSite, "a1 b1 c1", "a1 b1 d1", true},
		{"a repair", aSite, "a1 b1 c1-", "a1 b1 d1", true},
		{"down to the need", aSite, "a1 b1 c1 d1 e1", "a1 b1 c1~", true},
		{"one voter", aSite, "a1 b1 c1", "c1", false},
		{"too few sites", aSite, "a1 b1 c1", "a1 a2 b1", false},
		{"enough for a node", aNode, "a1 b1 c1", "a1 a2 a3", true},
		{"too few for a node", aNode, "a1 a2 b1", "a1 b1", false},
		{"a majority in one site", aSite, "a1 b1 c1", "a1 a2 a3 b1 c1", false},
		{"three in each site", aSite, "a1 b1 c1", "a1 a2 a3 b1 b2 b3 c1 c2 c3", false},
		{"but for the system group", sharedSites, "a1 b1 c1", "a1 a2 a3 b1 b2 b3 c1 c2 c3", true},
		{"which need not wait for all", sharedSites, "a1 b1 c1", "a1 a2 a3 b1 b2 b3 c1", true},
		{"unless it would not survive a site", sharedSites, "a1 b1 c1", "a1 a2 a3 b1 b2 c1", false},
		{"or two of five", sharedSites, "a1 b1 c1 d1 e1", "a1 a2 a3 b1 b2 b3 c1 c2 c3 d1 e1", false},
		{"a voter that is down may come back", aSite, "a1 b1 c1-", "a1 b1", false},
		{"one that is removed goes when it is replaced", aSite, "a1 b1 c1!", "a1 b1 c2", true},
		{"and not before", aSite, "a1 b1 c1!", "a1 b1", false},
		{"two that are removed are replaced in turn", twoSites, "a1 b1 c1 d1! e1!", "a1 b1 c1 d2", true},
		{"a group that is short makes no sideways step", aSite, "a1 b1 c1!", "c2 d1", false},
		{"one that is down stands in for no other", aSite, "a1 b1 c1 d1- e1", "a1 b1 d1", false},
		{"a newcomer without the data", aSite, "a1 b1 c1", "a1 b1 c1 d1?", false},
		{"a newcomer that lags", aSite, "a1 b1 c1-", "a1 b1 d1~", false},
		{"a new cluster grows", aSite, "a1", "a1 b1", true},
		{"and does not shrink", aSite, "a1 b1", "b1", false},
		{"below a raised policy, a node can be drained", twoSites, "a1 b1 c1", "a1 b1 c2", true},
		{"or a vote repaired", twoSites, "a1 b1 c1-", "a1 b1 d1", true},
		{"but none given up", twoSites, "a1 b1 c1 d1", "a1 b1 c1", false},
	} {
		c := cast{}
		from := &Plan{Voters: c.nodes(test.from), Replicas: c.nodes(test.from + " " + test.to)}
		to := &Plan{Voters: c.nodes(test.to), Outgoing: from.Voters, Replicas: from.Replicas}
		if got := test.need.Permits(from, to, c.condition); got != test.permitted {
			t.Errorf("%s: from %s to %s, Permits = %v", test.why, test.from, test.to, got)
		}
	}
}

func TestDroppingALearner(t *testing.T) {
	for _, test := range []struct {
		why                   string
		dropped, others, goal string // a1, b1 and c1 vote, and are in the goal too
		permitted             bool
	}{
		{"its replacement has caught up", "d1", "d2", "d2", true},
		{"it has not", "d1", "d2?", "d2", false},
		{"it is down", "d1", "d2-", "d2", false},
		{"it has not been added", "d1-", "", "d2", false},
		{"a removed one is listed until it is replaced", "d1!", "d2?", "d2", false},
		{"another site is no concern", "d1", "d2 e1-", "d2 e1", true},
		{"unless the replica moves there", "d1", "e1?", "e1", false},
		{"a newcomer that failed makes room for the next", "d2-", "d1-", "d3", true},
		{"one that has the data does not", "d2", "d1-", "d3", false},
	} {
		const voters = "a1 b1 c1 "
		c := cast{}
		from := Plan{Voters: c.nodes(voters), Replicas: c.nodes(voters + test.others + " " + test.dropped)}
		from.Goal.Replicas = c.nodes(voters + test.goal)
		to := from
		to.Replicas = c.nodes(voters + test.others)
		if got := aSite.Permits(&from, &to, c.condition); got != test.permitted {
			t.Errorf("%s: Permits = %v", test.why, got)
		}
	}
}

// A recovery has left one voter, and a learner in a site that will never be sent the keys.
func TestARecoveredGroupDropsALearnerThatItMayNotFill(t *testing.T) {
	for _, test := range []struct {
		learner                      string
		provisional, barred, dropped bool
	}{{"b1?", true, true, true}, {"b1?", true, false, false}, {"b1?", false, true, false}, {"b1~", true, true, false}} {
		c := cast{}
		voter, learner := c.nodes("a1"), c.nodes(test.learner)[0]
		condition := c[learner]
		condition.Barred = test.barred
		c[learner] = condition
		p := &Plan{Replicas: voter.With(learner), Voters: voter, Provisional: test.provisional}
		p.Goal = Layout{Protocol: Quorum, Leader: voter[0], Replicas: voter, Voters: voter}
		if next := Next(p, voter[0], aNode, c.condition).Plan; (next != nil && !next.Replicas.Has(learner)) != test.dropped {
			t.Errorf("%+v: the next plan is %+v", test, next)
		}
	}
}

func TestALeaderThatDoesNotKnowAVotersSiteWaits(t *testing.T) {
	c := cast{}
	from, to := c.nodes("a1 b1").With(99), c.nodes("a1 b1")
	if aSite.KeptBy(from, to, c.condition) {
		t.Error("it gave up a voter that may be the third site's")
	}
}

func TestNoGoalTakesAGroupBelowItsNeed(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	names := strings.Fields("a1 a2 b1 b2 c1 c2 d1 e1")
	for range 5000 {
		c, goal := cast{}, "a1"
		for _, name := range names[1:] {
			c.nodes(name + []string{"", "", "", "-", "~", "?"}[random.IntN(6)])
			if random.IntN(3) == 0 {
				goal += " " + name
			}
		}
		voters, wanted := c.nodes("a1 b1 c1"), c.nodes(goal)
		p := &Plan{Replicas: voters, Voters: voters, Goal: Layout{Quorum, 1, wanted, wanted, nil, Timing{}, nil}}
		for step := Next(p, 1, aSite, c.condition); step.Plan != nil; step = Next(p, 1, aSite, c.condition) {
			sites := map[Site]bool{}
			for _, id := range step.Plan.Voters {
				sites[c[id].Site] = true
			}
			if p = step.Plan; len(sites) < 3 || p.Epoch > 30 {
				t.Fatalf("with the goal %s and the nodes %+v, it went to %+v", goal, c, *p)
			}
		}
	}
}

func TestWorks(t *testing.T) {
	joint := Plan{Replicas: five, Voters: Nodes{1, 4, 5}, Outgoing: Nodes{1, 2, 3}}
	owner := Plan{Replicas: five, Voters: Nodes{1, 2, 3}}
	if !joint.Works(Nodes{1, 2, 4}) || joint.Works(Nodes{1, 2, 3}) || joint.Works(Nodes{1, 4, 5}) {
		t.Error("a joint configuration needs a majority of each half")
	}
	if !owner.Works(Nodes{1, 2, 5}) || owner.Works(Nodes{1, 2}) || owner.Works(Nodes{1, 4, 5}) {
		t.Error("a group needs a majority of its voters, and half of its replicas")
	}
}
