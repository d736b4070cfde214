package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Most rules of package election only save time, in faults that the seeds seldom draw. Each test here repeats one such
// fault, and has a limit that lies between what the store does with the rule and without it.

// repeatFault plays a fault in many clusters whose voters lie in regions drawn at random. Node 1 leads, and the group
// is in use. It returns the means of the delay that the fault reports, and of the terms that went by.
// Of the system group's two layouts, it returns the worse.
func repeatFault(t *testing.T, voters int, fault func(*script) time.Duration) (delay time.Duration, terms float64) {
	onBothLayouts(t, func(t *testing.T, systemOn systemMover) {
		d, n := repeatFaultWith(t, systemOn, voters, fault)
		delay, terms = max(delay, d), max(terms, n)
	})
	return delay, terms
}

func repeatFaultWith(t *testing.T, systemOn systemMover, voters int, fault func(*script) time.Duration) (delay time.Duration, terms float64) {
	const runs = 60
	for seed := range uint64(runs) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			w := newWorld(seed+1, nil)
			region := w.Perm(len(fiveRegions))
			s := startScript(t, w, slices.Repeat([]int{1}, voters), func(from, to int) time.Duration {
				return fiveRegions[region[from]][region[to]] * time.Millisecond
			})
			systemOn(s, 1) // so that the one election is all that happens
			s.quorum([]plan.NodeID{1, 2, 3, 4, 5}[:voters]...)
			s.sleep(21 * time.Second) // until heartbeats count as punctual
			s.slowest(time.Second, 3)
			s.sleep(s.between(0, 100*time.Millisecond))
			_, before := s.serving()
			delay += fault(s)
			_, after := s.serving()
			terms += float64(max(after, before) - before) // nobody may be serving
		})
	}
	delay, terms = delay/runs, terms/runs
	t.Logf("the mean delay was %v, with %.2f new terms", delay.Round(time.Millisecond), terms)
	return delay, terms
}

// lose loses all packets between two different machines that match.
func (s *script) lose(match func(from, to int) bool) (mend func()) {
	return s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool {
		return from != to && match(from, to)
	})
}

// After some rounds in vain nobody stands aside, so both survivors win their pre-votes when the network returns.
func TestASplitVoteIsNotRepeated(t *testing.T) {
	t.Parallel()
	delay, _ := repeatFault(t, 3, func(s *script) time.Duration {
		s.crash(s.byID[1])
		mend := s.lose(func(_, _ int) bool { return true })
		s.sleep(s.between(1500*time.Millisecond, 2500*time.Millisecond))
		mend()
		began := s.now
		for leader, _ := s.serving(); leader == 0 && s.now < began+20*time.Second; leader, _ = s.serving() {
			s.sleep(5 * time.Millisecond)
		}
		return s.now - began
	})
	if delay > time.Second {
		t.Error("the elections took too long")
	}
}

func TestADeafLeadersEntriesEndNoCampaign(t *testing.T) {
	t.Parallel()
	deafenTheLeader(t, (*script).systemOn)
}

func deafenTheLeader(t *testing.T, systemOn systemMover) {
	delay, _ := repeatFaultWith(t, systemOn, 3, func(s *script) time.Duration {
		s.lose(func(_, to int) bool { return to == 0 })
		p, put := s.byID[1].process, kv.Op{Kind: kv.OpPut, Span: keys.Point(keyName(1) + "x")}
		var write func()
		write = func() {
			p.input(func() { p.host.Submit(nil, &kv.Txn{Then: []kv.Op{put}}, func(kv.Result, error) {}) })
			s.after(20*time.Millisecond, write)
		}
		write()
		return s.slowest(3*time.Second, 3)
	})
	if delay > 820*time.Millisecond {
		t.Error("the failovers took too long")
	}
}

func TestAnEarlyPreVoteIsDroppedWhenTheLeaderIsHeard(t *testing.T) {
	t.Parallel()
	_, terms := repeatFault(t, 5, func(s *script) time.Duration {
		s.byID[1].process.pause.until = s.now + s.between(150*time.Millisecond, 300*time.Millisecond)
		return s.slowest(3*time.Second, 3)
	})
	if terms > 0.2 {
		t.Error("leaders were deposed for a short pause")
	}
}

// The target of a leader transfer enters a new term unheard, and brings it back long afterwards.
func TestALeaderThatIsDeposedByAStaleCandidateStandsAtOnce(t *testing.T) {
	t.Parallel()
	delay, _ := repeatFault(t, 3, func(s *script) time.Duration {
		var mend func()
		s.tripwire.cue = func(happening any) bool {
			if is[*wire.Handover](happening) && mend == nil {
				mend = s.lose(func(from, _ int) bool { return from == 1 })
			}
			return false
		}
		all := plan.Nodes{1, 2, 3}
		s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: all, Voters: all})
		s.slowest(6*time.Second, 3)
		mend()
		return s.slowest(3*time.Second, 3)
	})
	if delay > 500*time.Millisecond {
		t.Error("the group was without a leader for too long")
	}
}

// The routes from node 2 and back to it are slow, so node 1 hears of the new term from node 3 first.
func TestALeaderDoesNotStandAgainstItsTransferTarget(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	for from, delays := range [][]time.Duration{{0, 5, 20}, {100, 0, 5}, {20, 100, 0}} {
		for to, delay := range delays {
			s.network.links[from][to].delay = delay * time.Millisecond
		}
	}
	_, before := s.serving()
	s.startTransfer(func() {})
	s.sleep(time.Second)
	if leader, term := s.serving(); leader != 2 || term != before+1 {
		t.Errorf("node %d leads, %d terms later", leader, term-before)
	}
}

func TestASoleVoterWithASlowDiskElectsItself(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1)
	s.crash(s.byID[1])
	s.byID[1].capped = 250 * time.Millisecond
	s.boot(s.byID[1], false)
	s.expect(5*time.Second, s.inPlace)
}

// A campaign takes two syncs, the candidate's and then a voter's. If the first used up the backoff, the second would
// always be too late.
func TestVotersWhoseDisksAreAllSlowElectALeader(t *testing.T) {
	t.Parallel()
	for _, slowness := range []time.Duration{600 * time.Millisecond, 800 * time.Millisecond} {
		s := newScript(t, 1, 1, 1)
		s.move(0, 1, 2, 3)
		for _, m := range s.machines {
			m.slowness = slowness
		}
		s.sleep(3 * time.Second)
		s.crash(s.byID[1])
		s.expect(time.Minute, func() error {
			if r := s.leaders()[keys.Users.Start]; r == nil || !r.Established() {
				return fmt.Errorf("with syncs of %v there is no leader", slowness)
			}
			return nil
		})
	}
}
