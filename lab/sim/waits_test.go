package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
	reported "github.com/shapeshift-kv/shapeshift/internal/protocol/event"
)

// The group's voters are in A, B and C, and it is to move to C, D and E, two of which are down. Its voter in A then
// fails for good. A has another node, which is as good a place for that vote as the old one was.
func TestAGroupThatWaitsOnAPolicyReplacesAFailedVoter(t *testing.T) {
	t.Parallel()
	onBothLayouts(t, failAVoterUnderAPolicy)
}

func failAVoterUnderAPolicy(t *testing.T, systemOn systemMover) {
	story := func(t *testing.T, sites ...plan.Site) {
		s := governed(t, policy.Policy{Survive: policy.SurviveSite, Sites: []plan.Site{"A", "B", "C"}}, 2, 1, 1, 1, 1)
		systemOn(s, 3, 3-s.plan().Voters[0], 4, 5, 6) // so that it keeps a majority
		s.crash(s.byID[5])
		s.crash(s.byID[6])
		s.sleep(2 * time.Second)
		s.govern(policy.Policy{Survive: policy.SurviveSite, Sites: sites})
		failed := s.plan().Voters[0]
		s.crash(s.byID[failed])
		s.sleep(3 * monitor.LostAfter)
		if voters := s.plan().Voters; !slices.Equal(voters, plan.Nodes{3 - failed, 3, 4}) {
			t.Errorf("a minute after node %d failed, the voters are %v", failed, voters)
		}
	}
	t.Run("under its old policy", func(t *testing.T) { story(t, "A", "B", "C") })
	t.Run("while it waits", func(t *testing.T) {
		story(t, "C", "D", "E")
	})
}

// Only E is down. D takes the failed voter's place, so no node of a barred site is given the keys. The move then ends.
func TestAGroupThatWaitsOnAPolicyPrefersAPermittedSite(t *testing.T) {
	t.Parallel()
	s := governed(t, policy.Policy{Survive: policy.SurviveSite, Sites: []plan.Site{"A", "B", "C"}}, 2, 1, 1, 1, 1)
	s.crash(s.byID[6])
	s.sleep(2 * time.Second)
	s.govern(policy.Policy{Survive: policy.SurviveSite, Sites: []plan.Site{"C", "D", "E"}})
	s.crash(s.byID[s.plan().Voters[0]])
	s.sleep(3 * monitor.LostAfter)
	if p := s.plan(); !slices.Equal(p.Voters, plan.Nodes{3, 4, 5}) || p.Replicas.Has(1) || p.Replicas.Has(2) {
		t.Fatalf("the plan is %+v", p)
	}
	s.boot(s.byID[6], false)
	s.expectVoters(0, 4, 5, 6)
}

// The last slots have 2,861 revisions a second. A leader with one is offered 4,000 writes a second. It may refuse the
// excess, or hand over to a node with a larger share.
func TestWritesDoNotWaitWithoutBoundOnASmallSlot(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.control()
	s.scenario.fullSize = true // the witness is not told of these writes
	s.tell(func(next *membership.View) { next.Members[0].Slot = clock.Slots })
	s.sleep(time.Second)
	p, longest, open, written := s.byID[1].process, time.Duration(0), 0, 0
	for i := 0; i < 4000*6; i += 20 {
		p.input(func() {
			for j := range 20 {
				put, sent := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), i+j))}, s.now
				open++
				p.host.Submit(nil, &kv.Txn{Then: []kv.Op{put}}, func(_ kv.Result, err error) {
					longest, open = max(longest, s.now-sent), open-1
					if err == nil {
						written++
					} else if !errors.Is(err, kv.ErrOverloaded) {
						t.Error(err)
					}
				})
			}
		})
		s.sleep(5 * time.Millisecond)
	}
	s.expect(time.Minute, func() error {
		if open > 0 {
			return fmt.Errorf("%d writes have no answer", open)
		}
		return nil
	})
	if longest > bound {
		t.Errorf("a write waited %v", longest)
	}
	if t.Logf("%d were written, in %v at most", written, longest); written < 2850*6 {
		t.Errorf("only %d were written, which is less than the slot's share", written)
	}
}

// A node loses its disk, and 300 groups that are all but empty are to be refilled on it. A few of them are then pinned there.
func TestAPinIsInForceInTimeDuringARefill(t *testing.T) {
	t.Parallel()
	const groups, limit = 300, 10 * time.Second
	s := newScript(t, 1, 1, 1)
	s.control()
	s.scenario.fullSize = true // so that the checks do not visit every group in every iteration
	s.widen(groups)
	s.crash(s.byID[3])
	s.enrol(s.byID[3])
	s.boot(s.byID[3], false)
	s.tell(func(*membership.View) {})
	s.sleep(time.Second)

	var waiting, pinned []string
	for start, r := range s.leaders() {
		if !r.State().Plan.Voters.Has(4) && start < keyName(1) {
			waiting = append(waiting, start)
		}
	}
	slices.Sort(waiting)
	for i := len(waiting) - 1; i > 0; i -= groups / 5 { // any one may happen to be early in the queue
		pinned = append(pinned, waiting[i])
	}
	s.tell(func(next *membership.View) {
		for _, start := range pinned {
			next.Policies = next.Policies.With(policy.Policy{Prefix: keys.Bare(start), Pin: plan.Owner, PinLeader: "C"})
		}
	})
	began := s.now
	s.expect(5*time.Minute, func() error {
		for _, start := range pinned {
			if m, goal := s.leaderOf(start); m != s.byID[4] || goal.Protocol != plan.Owner {
				return fmt.Errorf("the goal is %v", goal)
			}
		}
		return nil
	})
	if took := s.now - began; took > limit {
		t.Errorf("the pin took %v", took)
	}
}

// No link has a cap, and one node takes 400 KB of writes a second. Every node then runs short of processor time.
func TestAShortageOfCPUIsNotTakenForAFullLink(t *testing.T) {
	t.Parallel()
	for _, cost := range []float64{250, 300, 350, 380, 400, 420, 450, 500, 600} {
		s := newScript(t, 1, 1, 1, 1, 1)
		s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
		s.control()
		s.scenario.fullSize = true // the witness is not told of these writes
		var write func()
		write = func() {
			p := s.byID[1].process
			put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), s.IntN(100))), Value: make([]byte, 4000)}
			p.input(func() { p.host.Submit(nil, &kv.Txn{Then: []kv.Op{put}}, func(kv.Result, error) {}) })
			s.after(10*time.Millisecond, write)
		}
		write()
		s.sleep(3 * time.Second)
		s.scenario.cpuCost = cost
		s.sleep(10 * time.Second)
		for _, m := range s.machines {
			if m.process.host.Status().Events.Total(reported.LinkLimited) > 0 {
				t.Errorf("at a CPU cost of %v, node %d has judged its link full", cost, m.disk.id)
			}
		}
	}
}
