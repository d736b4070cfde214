package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	reported "github.com/shapeshift-kv/shapeshift/internal/protocol/event"
)

// withEmptyGroups returns a controlled cluster with many groups that are all but empty, and round trips of 150 ms.
func withEmptyGroups(t *testing.T, seed uint64, groups int, sites ...int) *script {
	s := startScript(t, newWorld(seed, nil), sites, func(_, _ int) time.Duration { return 40 * time.Millisecond })
	s.control()
	s.scenario.fullSize = true // so that the checks do not visit every group in every iteration
	s.widen(groups)
	return s
}

// awaitGroups runs until every group is as wanted, and returns how long that took.
func (s *script) awaitGroups(limit time.Duration, wanted func(start string, leader plan.NodeID, p *plan.Plan) bool) time.Duration {
	s.t.Helper()
	for began := s.now; s.now-began <= limit; s.sleep(100 * time.Millisecond) {
		done := true
		for _, r := range s.replicas() {
			done = done && wanted(r.State().Span.Start, r.Leader(), r.State().Plan)
		}
		if s.failure != nil { // after which no time passes
			s.t.Fatal(s.failure)
		}
		if done {
			return s.now - began
		}
	}
	s.t.Fatalf("it is not done after %v", limit)
	return 0
}

// A node loses its disk. Pins of some groups, or of all, must not wait for the refill, nor the refill for them.
func TestPinsAndARefillDoNotHoldEachOtherUp(t *testing.T) {
	t.Parallel()
	for seed, prefix := range map[uint64]string{2: keyName(0) + "1029", 3: keyName(0) + "100", 4: keys.Users.Start} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := withEmptyGroups(t, seed+*firstFlag-1, 300, 1, 1, 1)
			s.crash(s.byID[3])
			s.enrol(s.byID[3])
			s.boot(s.byID[3], false)
			s.tell(func(*membership.View) {})
			began := s.now
			s.sleep(4 * time.Second)
			s.tell(func(next *membership.View) {
				next.Policies = next.Policies.With(policy.Policy{Prefix: keys.Bare(prefix), Pin: plan.Owner, PinLeader: "C"})
			})
			took := s.awaitGroups(10*time.Second, func(start string, leader plan.NodeID, p *plan.Plan) bool {
				return !keys.Prefix(prefix).Contains(start) || leader == 4 && p.Goal.Protocol == plan.Owner
			})
			// One sender refills nine groups a second at this distance.
			s.awaitGroups(40*time.Second-(s.now-began), func(_ string, _ plan.NodeID, p *plan.Plan) bool { return p.Voters.Has(4) })
			t.Logf("the pin took %v, and the refill %v", took, s.now-began)
		})
	}
}

// A node with 150 replicas is drained, and taken back. They move a few at a time, from one node of the site to the other.
func TestReplicasMoveAFewAtATime(t *testing.T) {
	t.Parallel()
	for seed := *firstFlag; seed < *firstFlag+4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drainAndTakeBack(t, seed, 16)
		})
	}
}

// The same, however many moves have been begun.
func TestADrainsSnapshotsArePaced(t *testing.T) {
	t.Parallel()
	drainAndTakeBack(t, *firstFlag, math.MaxInt)
}

// mostMoving is for each leader.
func drainAndTakeBack(t *testing.T, seed uint64, mostMoving int) {
	const groups, mostInstalls = 300, 25 // in a second
	s := withEmptyGroups(t, seed, groups, 1, 1, 2)
	for from, links := range s.network.links[2:4] {
		links[3-from].delay = time.Millisecond
	}
	held := func(id plan.NodeID) int { return len(s.byID[id].process.hosted()) }
	sent := func(ids ...plan.NodeID) (n int) {
		for _, id := range ids {
			n += int(s.byID[id].process.events(reported.SnapshotSent))
		}
		return n
	}
	watch := func(what string, limit time.Duration, done func() bool) {
		began, moving, installs, overWAN := s.now, 0, 0, sent(1, 2)
		for !done() && s.now-began < limit && s.failure == nil {
			before := sent(1, 2, 3, 4)
			for range 10 {
				s.sleep(100 * time.Millisecond)
				led := make(map[plan.NodeID]int)
				for _, r := range s.leaders() {
					lacks := func(id plan.NodeID) bool {
						_, caughtUp := r.Leadership().Lag(id)
						return !caughtUp && !r.State().Plan.Votes(id)
					}
					if slices.ContainsFunc(r.State().Plan.Goal.Replicas, lacks) {
						led[r.Leader()]++
						moving = max(moving, led[r.Leader()])
					}
				}
			}
			installs = max(installs, sent(1, 2, 3, 4)-before)
		}
		if s.failure != nil {
			t.Fatal(s.failure)
		}
		overWAN = sent(1, 2) - overWAN
		report := t.Logf
		if !done() || moving > mostMoving || installs > mostInstalls || overWAN > 0 {
			report = t.Errorf
		}
		report("%s: after %v the nodes have %d and %d replicas; a leader moved %d at once, %d snapshots came in a second, and %d over the WAN",
			what, s.now-began, held(3), held(4), moving, installs, overWAN)
	}
	stand := func(standing membership.Standing) {
		s.tell(func(next *membership.View) { next.Members[2].Standing = standing })
	}
	even := func() bool { return min(held(3), held(4)) > groups*4/10 }
	s.sleep(10 * time.Second)
	stand(membership.Draining)
	watch("drained", 30*time.Second, func() bool { return held(3) == 0 })
	stand(membership.Active)
	watch("taken back", time.Minute, even)
}

// A node loses its disk, and every group is then pinned to it. They are many, or each has more than one chunk.
func TestAWidePinIsInForceInTimeDuringARefill(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ groups, bytes int }{"large": {150, 300 << 10}, "many": {600, 0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := withEmptyGroups(t, 1, c.groups, 1, 1, 1)
			for i := 0; i < c.groups && c.bytes > 0; i++ {
				put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), 10000+i)), Value: make([]byte, c.bytes)}
				s.byID[1].process.submit(&kv.Txn{Then: []kv.Op{put}}, 0, func() {}, func(_ kv.Result, err error) {
					if err != nil {
						t.Error(err)
					}
				})
				s.sleep(50 * time.Millisecond)
			}
			s.sleep(3 * time.Second)
			s.crash(s.byID[3])
			s.enrol(s.byID[3])
			s.boot(s.byID[3], false)
			s.tell(func(*membership.View) {})
			s.sleep(time.Second)
			s.tell(func(next *membership.View) {
				next.Policies = next.Policies.With(policy.Policy{Pin: plan.Owner, PinLeader: "C"})
			})
			took := s.awaitGroups(2*time.Minute, func(start string, leader plan.NodeID, p *plan.Plan) bool {
				return !keys.Users.Contains(start) || leader == 4 && p.Goal.Protocol == plan.Owner
			})
			if t.Logf("the pin took %v", took); took > 10*time.Second {
				t.Fail()
			}
		})
	}
}

// The same with more data, or with senders that have just restarted, and so have not measured their replicas.
func TestAWiderPinIsInForceInTimeDuringARefill(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes twenty seconds")
	}
	t.Parallel()
	for name, c := range map[string]struct {
		groups, bytes int
		restarted     bool
	}{"large": {250, 1 << 20, false}, "restarted": {600, 0, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScript(t, newWorld(*firstFlag, nil), []int{1, 1, 1}, func(_, _ int) time.Duration { return 40 * time.Millisecond })
			s.control()
			s.scenario.fullSize = !c.restarted // with that, no log is written
			s.widen(c.groups)
			for i := 0; i < c.groups && c.bytes > 0; i++ {
				put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), 10000+i)), Value: make([]byte, c.bytes)}
				s.byID[1].process.submit(&kv.Txn{Then: []kv.Op{put}}, 0, func() {}, func(_ kv.Result, err error) {
					if err != nil {
						t.Error(err)
					}
				})
				s.sleep(50 * time.Millisecond)
			}
			s.sleep(3 * time.Second)
			if c.restarted {
				s.crash(s.byID[1])
				s.crash(s.byID[2])
				s.bootAll(1, 2)
				s.scenario.fullSize = true
				s.sleep(3 * time.Second) // in which node 3 checks their disks
			}
			s.crash(s.byID[3])
			s.enrol(s.byID[3])
			s.boot(s.byID[3], false)
			s.tell(func(*membership.View) {})
			s.sleep(time.Second)
			s.tell(func(next *membership.View) {
				next.Policies = next.Policies.With(policy.Policy{Pin: plan.Owner, PinLeader: "C"})
			})
			took := s.awaitGroups(10*time.Second, func(start string, leader plan.NodeID, p *plan.Plan) bool {
				return !keys.Users.Contains(start) || leader == 4 && p.Goal.Protocol == plan.Owner
			})
			t.Logf("the pin took %v", took)
		})
	}
}
