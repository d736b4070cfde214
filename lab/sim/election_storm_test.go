package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A node that leads a third of 1,000 groups crashes, and the others are short of processor time. A quarter of the
// speed should make the elections take four times as long. It does not if a campaign is begun again after its round
// trip, however long its answers are queueing: the retries become the load.
// Slow processors stand in for more groups: the cost of 30 is about that of 4,000 groups on real nodes with a core each.
func TestElectionsTakeNoLongerThanTheirWork(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes 15 s")
	}
	quick := electAfterACrash(t, 1000, 30, time.Minute)
	slow := electAfterACrash(t, 1000, 120, time.Minute)
	if t.Logf("%v, and at a quarter of the speed %v", quick, slow); slow > 8*quick {
		t.Error("the elections feed on themselves")
	}
}

// electAfterACrash returns how long it takes until every group has an established leader again, up to a limit.
func electAfterACrash(t *testing.T, groups int, cpuCost float64, limit time.Duration) time.Duration {
	s := newScript(t, 1, 1, 1, 1, 1)
	s.scatter(groups)
	s.scenario.cpuCost = cpuCost
	s.crash(s.byID[1])
	return s.awaitLeaders(groups, limit)
}

// scatter makes so many more groups, with a voter in every site, and has nodes 1 to 3 lead a third each.
func (s *script) scatter(groups int) {
	s.move(0, plan.Nodes{1, 2, 3, 4, 5}[:len(s.machines)]...)
	s.scenario.fullSize = true // so that the checks do not visit every group in every iteration
	s.widen(groups)
	for from, links := range s.network.links {
		for to := range links {
			links[to].delay = fiveRegions[from][to] * time.Millisecond / 2
		}
	}
	p := s.byID[1].process
	p.input(func() {
		for i := range groups {
			p.host.SetGoal(fmt.Sprint(keyName(0), 10000+i), func(goal plan.Layout) plan.Layout {
				goal.Leader = plan.NodeID(1 + i%3)
				return goal
			})
		}
	})
	s.sleep(10 * time.Second)
	s.expect(30*time.Second, s.inPlace)
}

// awaitLeaders returns how long it takes until every group has an established leader other than node 1, up to a limit.
func (s *script) awaitLeaders(groups int, limit time.Duration) time.Duration {
	began := s.now
	for established := 0; established <= groups && s.now-began < limit && s.failure == nil; {
		s.sleep(100 * time.Millisecond)
		established = 0
		led := make(map[plan.GroupID]bool)
		for p, r := range s.replicas() {
			if p.id != 1 && r.Leads() && r.Established() {
				led[r.State().ID] = true
			}
		}
		established = len(led)
	}
	if s.failure != nil {
		s.t.Fatal(s.failure)
	}
	return s.now - began
}

// allowedFor is how long a failover may take: the usual bound, and about twice its work.
func allowedFor(groups int, cpuCost float64) time.Duration {
	return bound + time.Duration(float64(groups)*cpuCost)*80*time.Microsecond
}

// writeEverywhere has the nodes but the first put into random groups from now on, and counts the puts that fail.
func (s *script) writeEverywhere(groups int, perSecond float64) (failed *int) {
	failed = new(int)
	var write func()
	write = func() {
		put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), 10000+s.IntN(groups)))}
		pick(s.world, s.machines[1:]...).process.submit(&kv.Txn{Then: []kv.Op{put}}, 0, func() {}, func(_ kv.Result, err error) {
			if err != nil {
				*failed++
			}
		})
		s.after(time.Duration(float64(time.Second)/perSecond), write)
	}
	write()
	return failed
}

// Each seed draws hundreds of groups, the speed of the processors, whether clients take half of that, and how a node
// fails. These seeds judge only time and the invariants. Those of TestCrowded check the answers.
func TestManyGroups(t *testing.T) {
	t.Parallel()
	first, count := *firstFlag, cmp.Or(*seedsFlag, share()/125)
	if *seedFlag != 0 {
		first, count = *seedFlag, 1
	}
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			sites, groups, cost := pick(w, 3, 5, 5), pick(w, 300, 600), pick(w, 5.0, 60, 120, 200)
			loaded, paused := w.chance(0.5), w.chance(0.3)
			s := startScript(t, w, []int{1, 1, 1, 1, 1}[:sites], func(_, _ int) time.Duration { return 40 * time.Millisecond })
			s.scatter(groups)
			s.scenario.cpuCost = cost
			if loaded {
				s.writeEverywhere(groups, min(12000/cost, 400))
				s.sleep(2 * time.Second)
			}
			if paused {
				s.byID[1].process.pause.until = s.now + time.Hour
			} else {
				s.crash(s.byID[1])
			}
			limit := allowedFor(groups, cost)
			took := s.awaitLeaders(groups, 2*limit)
			t.Logf("%d sites, %d groups, CPU cost %v, loaded %v, paused %v: %v", sites, groups, cost, loaded, paused, took)
			if took > limit {
				t.Errorf("the failover took more than %v", limit)
			}
		})
	}
}

// Clients take 60% of every loop, so the failover makes them late. If each group then asked again for what is late, it
// would keep them so.
func TestAFailoverOfManyGroupsUnderLoadFailsNoWrite(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes 15 s")
	}
	const groups, cost = 1000, 30
	s := newScript(t, 1, 1, 1, 1, 1)
	s.scatter(groups)
	s.scenario.cpuCost = cost
	failed := s.writeEverywhere(groups, 800)
	s.sleep(3 * time.Second)
	s.crash(s.byID[1])
	took := s.awaitLeaders(groups, 10*time.Second)
	s.sleep(12*time.Second - took)
	if t.Logf("it took %v, and %d writes failed", took, *failed); took > allowedFor(groups, cost) || *failed > 0 {
		t.Fail()
	}
}

// Loops that are late for other reasons than the failover would gain nothing by going slowly.
func TestLoopsThatAreAlwaysLateDoNotRationAFailover(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes 5 s")
	}
	const groups = 600
	s := newScript(t, 1, 1, 1)
	s.scatter(groups)
	s.saturate(60 * time.Millisecond)
	s.sleep(5 * time.Second)
	s.crash(s.byID[1])
	took := s.awaitLeaders(groups, time.Minute)
	if t.Log(took); took > bound {
		t.Fail()
	}
}

// Of the two nodes that are left, one is much slower. The other's own loop gives it no reason to hold back.
func TestAQuickNodeDoesNotSwampTheVoterThatItNeeds(t *testing.T) {
	t.Parallel()
	swamp(t, 12)
}

// This one is so slow that it is found Down in each iteration in which every group has sent it something.
func TestAQuickNodeDoesNotSwampAVoterThatIsFarSlower(t *testing.T) {
	t.Parallel()
	swamp(t, 24)
}

func swamp(t *testing.T, slowdown float64) {
	if testing.Short() {
		t.Skip("it takes 10 s")
	}
	const groups, cost = 1000, 10
	s := newScript(t, 1, 1, 1)
	s.scatter(groups)
	s.scenario.cpuCost, s.byID[3].slowdown = cost, slowdown
	s.crash(s.byID[1])
	limit := allowedFor(groups, cost*slowdown)
	took := s.awaitLeaders(groups, limit+time.Second)
	if t.Log(took); took > limit {
		t.Errorf("the failover took more than %v", limit)
	}
}
