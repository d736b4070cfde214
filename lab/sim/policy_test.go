package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// governed starts a cluster whose groups are placed by the controller, under a policy.
func governed(t *testing.T, p policy.Policy, sites ...int) *script {
	s := newScript(t, sites...)
	s.scenario.controlled = true
	for _, m := range s.machines {
		s.crash(m)
		s.boot(m, false)
	}
	s.govern(p)
	s.expect(10*time.Second, s.settled)
	return s
}

// govern tells every node of a policy, and gives the controller time to act on it.
func (s *script) govern(p policy.Policy) {
	s.tell(func(next *membership.View) { next.Policies = next.Policies.With(p) })
	s.sleep(5 * time.Second)
}

func (s *script) tell(change func(*membership.View)) {
	next := s.nextMembership()
	change(next)
	for _, m := range s.machines {
		if m.disk.members = next; m.process != nil {
			p := m.process
			p.learn(next)
		}
	}
}

func (s *script) expectVoters(key int, want ...plan.NodeID) {
	s.t.Helper()
	s.expect(10*time.Second, func() error {
		for _, r := range s.leaders() {
			if p := r.State().Plan; r.State().Span.Contains(keyName(key)) && !slices.Equal(p.Voters, want) {
				return fmt.Errorf("the voters are %v, want %v", p.Voters, want)
			}
		}
		return nil
	})
}

func TestAPolicyThatNamesSitesWhichAreDownWaitsForThem(t *testing.T) {
	t.Parallel()
	for _, away := range []plan.Nodes{{4, 5}, {5}} {
		s := governed(t, policy.Policy{Survive: policy.SurviveSite, Sites: []plan.Site{"A", "B", "C"}}, 1, 1, 1, 1, 1)
		for _, id := range away {
			s.crash(s.byID[id])
		}
		s.sleep(2 * time.Second)
		s.govern(policy.Policy{Survive: policy.SurviveSite, Sites: []plan.Site{"C", "D", "E"}})
		s.expectVoters(0, 1, 2, 3)
		s.put(3, 0, bound)

		leader := s.leaders()[keys.Users.Start]
		if b := leader.Blocker(); b.Kind != plan.VoterChange || len(b.Sites) != len(away) || !slices.Contains(b.Sites, "E") {
			t.Errorf("while %v are away, the group says: %s", away, s.members.Explain(b))
		}
		for _, id := range away {
			s.boot(s.byID[id], false)
		}
		s.expectVoters(0, 3, 4, 5)
		s.expect(10*time.Second, s.settled)
	}
}

func TestThreeNodesInTwoSitesSurviveANode(t *testing.T) {
	t.Parallel()
	for _, p := range []policy.Policy{{Pin: plan.Rowaa}, {Pin: plan.Owner, PinLeader: "A"}, {Pin: plan.Owner, PinLeader: "B"}} {
		p.Survive, p.Sites = policy.SurviveNode, []plan.Site{"A", "B"}
		s := governed(t, p, 2, 1, 1, 1)
		s.expectVoters(0, 1, 2, 3)
		s.crash(s.byID[3])
		s.put(1, 0, bound)
	}
}

func TestAMergeDoesNotPutKeysUnderTooFewSites(t *testing.T) {
	t.Parallel()
	s := governed(t, policy.Policy{Survive: policy.SurviveNode, Pin: plan.Owner, PinLeader: "A"}, 3, 1, 1)
	s.govern(policy.Policy{Prefix: keys.Bare(keyName(2)), Survive: policy.SurviveSite})
	s.expect(10*time.Second, s.settled)
	s.expectVoters(0, 1, 2, 3)

	first := s.byID[1].process
	first.merge(keyName(2), func(error) {})
	for range 500 {
		s.sleep(10 * time.Millisecond)
		for _, r := range s.leaders() {
			if state := r.State(); state.Span.Contains(keyName(2)) && slices.Equal(state.Plan.Voters, plan.Nodes{1, 2, 3}) {
				t.Fatalf("keys that must survive a site have the voters %v, all in one", state.Plan.Voters)
			}
		}
	}
	if s.failure != nil {
		t.Fatal(s.failure)
	}
}

func TestAMergeCopiesNoKeyToASiteThatItsPolicyBars(t *testing.T) {
	t.Parallel()
	confined := policy.Policy{Survive: policy.SurviveSite, Sites: []plan.Site{"C", "D", "E"}}
	for _, neighbourToo := range []bool{false, true} {
		s := governed(t, policy.Policy{Survive: policy.SurviveSite}, 1, 1, 1, 1, 1)
		confined.Prefix = keys.Bare(keyName(2))
		s.govern(confined)
		s.expectVoters(2, 3, 4, 5)
		if confined.Prefix = ""; neighbourToo { // but its replicas have yet to move
			s.tell(func(next *membership.View) { next.Policies = next.Policies.With(confined) })
		}
		first, merged := s.byID[3].process, errors.New("the groups have not merged")
		first.merge(keyName(2), func(err error) { merged = err })
		for range 500 {
			s.sleep(10 * time.Millisecond)
			for _, r := range s.leaders() {
				if p := r.State().Plan; r.State().Span.Contains(keyName(2)) && (p.Replicas.Has(1) || p.Replicas.Has(2)) {
					t.Fatalf("keys that may be only in C, D and E are on %v", p.Replicas)
				}
			}
		}
		if neighbourToo {
			s.expect(15*time.Second, func() error { return merged })
		}
		if s.failure != nil {
			t.Fatal(s.failure)
		}
	}
}

func TestAVoterThatIsDownIsKeptIfItsReplacementIsRemoved(t *testing.T) {
	t.Parallel()
	s := governed(t, policy.Policy{Pin: plan.Quorum, PinLeader: "A"}, 1, 1, 2)
	old := s.leaders()[keys.Users.Start].State().Plan.Voters[2]
	spare := 3 + 4 - old
	s.crash(s.byID[old])
	s.crash(s.byID[spare])
	s.sleep(2 * time.Second) // or the controller would choose the old voter again
	next := plan.Nodes{1, 2, spare}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: next, Voters: next})
	s.tell(func(next *membership.View) { next.Members[spare-1].Standing = membership.Removed })
	s.sleep(30 * time.Second)
	s.expectVoters(0, 1, 2, old)
}

func TestAMergeLetsAGroupSpreadItsVotersFirst(t *testing.T) {
	t.Parallel()
	s := governed(t, policy.Policy{Survive: policy.SurviveSite}, 2, 2, 2)
	narrow := policy.Policy{Prefix: keys.Bare(keyName(2)), Survive: policy.SurviveNode, Sites: []plan.Site{"A", "B"}}
	narrow.Pin = plan.Quorum
	s.govern(narrow)
	s.expectVoters(2, 1, 2, 3, 4)
	// The merge arrives before the new policy has had any effect, and cannot keep two voters in a site.
	merged := errors.New("the groups have not merged")
	first := s.byID[1].process
	first.merge(keyName(2), func(err error) { merged = err })
	s.sleep(time.Second)
	s.tell(func(next *membership.View) { next.Policies = next.Policies.With(policy.Policy{Prefix: narrow.Prefix}) })
	s.expect(15*time.Second, func() error { return merged })
}

// Neighbours with equal policies share a group, which must split before any part of it goes to another site.
func TestWideningAPolicyCopiesNoKeyThatAnotherConfines(t *testing.T) {
	t.Parallel()
	narrow := []plan.Site{"A", "B", "C"}
	for name, c := range map[string]struct {
		sites    []plan.Site
		prefixes int
		want     plan.Nodes
	}{
		"widened":       {[]plan.Site{"A", "B", "C", "D", "E"}, 1, plan.Nodes{1, 2, 3, 4, 5}},
		"removed":       {nil, 1, plan.Nodes{1, 2, 3, 4, 5}},
		"moved":         {[]plan.Site{"C", "D", "E"}, 1, plan.Nodes{3, 4, 5}},
		"many prefixes": {[]plan.Site{"C", "D", "E"}, 40, plan.Nodes{3, 4, 5}}, // more splits than are ordered at once
	} {
		t.Run(name, func(t *testing.T) {
			s := governed(t, policy.Policy{Sites: narrow}, 1, 1, 1, 1, 1)
			s.tell(func(next *membership.View) {
				for i := range c.prefixes {
					next.Policies = next.Policies.With(policy.Policy{Prefix: fmt.Sprintf("q%02d/", i), Sites: narrow})
				}
			})
			s.sleep(5 * time.Second)
			s.tell(func(next *membership.View) { next.Policies = next.Policies.With(policy.Policy{Sites: c.sites}) })
			for range 3000 {
				s.sleep(10 * time.Millisecond)
				for _, r := range s.leaders() {
					state := r.State()
					if added := state.Plan.Replicas.Without(1).Without(2).Without(3); s.members.Bars(state.Span, added) {
						t.Fatalf("%v has keys that may be only in A, B and C, and is on %v", state.Span, state.Plan.Replicas)
					}
				}
			}
			s.expect(10*time.Second, s.settled)
			for _, r := range s.leaders() {
				state := r.State()
				outer := state.ID != plan.SystemGroup && s.members.Policies.For(state.Span.Start).Prefix == ""
				if outer && !slices.Equal(state.Plan.Replicas, c.want) {
					t.Errorf("%v is on %v, want %v", state.Span, state.Plan.Replicas, c.want)
				}
			}
		})
	}
}
