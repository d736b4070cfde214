package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// withKeeperBehindASplit returns a cluster in which node 1 alone has a revision of key 2. It has missed the split at that
// key, needs a snapshot, and is down. Only the left half can fetch its history, until mend.
func withKeeperBehindASplit(t *testing.T) (s *script, first kv.Revision, mend func()) {
	s = newScript(t, 1, 1, 1)
	mendLeft := s.withholdHistory()
	s.move(0, 1)
	s.put(1, 0, bound)
	first = s.overwrite(2)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1}, 2, 3)
	s.quorum(3, 1, 2)
	s.crash(s.byID[1])
	split := s.startSplit(3, 2)
	s.sleep(200 * time.Millisecond)
	if err := split(); err != nil {
		t.Fatal(err)
	}
	s.outrunLog(3, 0)
	mendLeft()
	return s, first, s.network.censor(func(_ *machine, m wire.Message) bool {
		if page, ok := m.(*wire.HistoryPage); ok && page.Query.Group != plan.FirstGroup {
			page.Data = nil
		}
		return false
	})
}

func TestAReplicaThatMissedASplitKeepsTheHistoryOfTheRightHalf(t *testing.T) {
	t.Parallel()
	waits := func(s *script) {
		s.t.Helper()
		history := func(b host.Blocked) bool { return b.Equal(plan.Blocker{Kind: plan.History, Nodes: plan.Nodes{1}}) }
		if blocked := s.byID[1].process.host.Status().Blocked; !slices.ContainsFunc(blocked, history) {
			s.t.Errorf("node 1 waits for %+v", blocked)
		}
	}
	t.Run("until it is fetched", func(t *testing.T) {
		t.Parallel()
		s, first, mend := withKeeperBehindASplit(t)
		s.boot(s.byID[1], false)
		s.sleep(5 * time.Second)
		s.put(3, 0, bound)
		s.put(3, 2, bound)
		s.expectVersion(s.startReadAt(3, 2, first))
		waits(s)
		mend()
		s.expect(3*bound, s.caughtUp(1))
		s.loseNode1()
		s.expectVersion(s.startReadAt(3, 2, first))
	})
	t.Run("until it expires", func(t *testing.T) {
		t.Parallel()
		s, _, _ := withKeeperBehindASplit(t)
		s.boot(s.byID[1], false)
		s.sleep(2 * time.Second)
		waits(s)
		s.tell(func(next *membership.View) { next.GCPins = nil })
		s.expect(retention+bound, s.caughtUp(1))
	})
	t.Run("although writes need it", func(t *testing.T) {
		t.Parallel()
		s, first, mend := withKeeperBehindASplit(t)
		s.boot(s.byID[1], false)
		s.sleep(2 * time.Second)
		s.crash(s.byID[2])
		s.sleep(3 * time.Second)
		mend()
		began := s.now
		s.expect(3*bound, s.caughtUp(1))
		t.Logf("node 1 caught up %v after the fetch could begin", s.now-began)
		s.sleep(time.Second)
		s.put(3, 0, bound)
		s.boot(s.byID[2], false) // node 1 has restarted, and must check its new replica of the right half with this one
		s.sleep(time.Second)
		s.put(3, 2, bound)
		s.expectVersion(s.startReadAt(3, 2, first))
	})
	t.Run("although the left half removes it", func(t *testing.T) {
		t.Parallel()
		s, first, mend := withKeeperBehindASplit(t)
		s.aimAtQuorum(3, 2)
		s.boot(s.byID[1], false)
		s.expect(2*bound, func() error {
			if s.plan().Replicas.Has(1) {
				return errors.New("the left half has yet to remove node 1")
			}
			return nil
		})
		s.sleep(5 * time.Second)
		s.expectVersion(s.startReadAt(3, 2, first))
		mend()
		s.expect(3*bound, func() error {
			if right := s.leaders()[keyName(2)]; !right.Leadership().HasAllHistory(1) {
				return errors.New("node 1 has yet to be sent the right half")
			}
			return nil
		})
		s.expectVersion(s.startReadAt(3, 2, first))
	})
}

// withSecondCopyBehindASplit returns a cluster in which nodes 1 and 2 alone have a revision of key 2, until mend. Node 2
// has missed the split at that key, and has been back for 2 s. Node 1 offers it snapshots without history.
func withSecondCopyBehindASplit(t *testing.T, others ...plan.NodeID) (s *script, first kv.Revision, mend func()) {
	s = newScript(t, slices.Repeat([]int{1}, 2+len(others))...)
	mend = s.withholdHistory()
	s.move(0, 1, 2)
	s.put(1, 0, bound)
	first = s.overwrite(2)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1, 2}, others...)
	s.quorum(append(plan.Nodes{1, 2}, others...)...)
	s.crash(s.byID[2])
	split := s.startSplit(1, 2)
	s.sleep(200 * time.Millisecond)
	s.outrunLog(1, 0)
	s.tuning.knobs.AssumeThin = 1 << 2
	s.boot(s.byID[2], false)
	s.expect(2*bound, split)
	s.sleep(2 * time.Second)
	return s, first, mend
}

// Node 2 takes node 1's snapshot of the left half, since node 1 has the history of the right. It gets that half without.
func TestASecondReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-history-behind-a-split.md", `has been compacted`) {
		return
	}
	s, first, _ := withSecondCopyBehindASplit(t, 3)
	s.loseNode1()
	s.sleep(2 * time.Second)
	s.expectVersion(s.startReadAt(3, 2, first))
}

// A fix for that must pass this too. Had node 2 stayed behind, it could not join the right half without both of the others.
func TestASecondReplicaThatMissedASplitStandsInForAVoterThatIsLost(t *testing.T) {
	t.Parallel()
	s, _, mend := withSecondCopyBehindASplit(t, 3)
	s.loseNode1()
	mend()
	s.put(3, 0, bound)
	s.put(3, 2, bound)
}

func TestASecondReplicaOfFiveThatMissedASplitKeepsItsHistory(t *testing.T) {
	t.Parallel()
	s, first, mend := withSecondCopyBehindASplit(t, 3, 4, 5)
	s.loseNode1()
	s.put(3, 0, bound)
	s.put(3, 2, bound)
	s.expectVersion(s.startReadAt(3, 2, first))
	mend()
	s.expect(5*bound, s.caughtUp(2))
	s.expectVersion(s.startReadAt(3, 2, first))
}

// withKeeperOfTheRightHalfAlone returns a cluster of five in which node 1 alone has a revision of key 2. It has missed the
// split at that key, and is down. The left half has fetched its own history. Node 1 gets no offers or queries until hear.
func withKeeperOfTheRightHalfAlone(t *testing.T) (s *script, first kv.Revision, hear func()) {
	s = newScript(t, 1, 1, 1, 1, 1)
	mendLeft := s.withholdHistory()
	s.move(0, 1)
	s.put(1, 0, bound)
	first = s.overwrite(2)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1}, 2, 3)
	s.quorum(3, 1, 2)
	s.crash(s.byID[1])
	split := s.startSplit(3, 2)
	s.expect(bound, split)
	s.outrunLog(3, 0)
	mendLeft()
	// First the left half fetches its own history, so that it is free to move.
	hear = s.network.censor(func(to *machine, m wire.Message) bool {
		query, ok := m.(*wire.HistoryQuery)
		return to.disk.id == 1 && (is[*wire.Offer](m) || ok && query.Group != plan.FirstGroup)
	})
	deaf := s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 1 && is[*wire.Located](m) })
	s.boot(s.byID[1], false)
	s.sleep(5 * time.Second)
	s.crash(s.byID[1])
	deaf()
	return s, first, hear
}

// Node 1 has the last copy, and hears from the left half long before the right. The left half has moved to nodes that
// have no replica of the right, so its offers say nothing of that.
func TestAReplicaThatMissedASplitKeepsTheHistoryOfARightHalfThatItHasNotHeardFrom(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"it is added again", "it is removed"} {
		for _, right := range []string{"slow", "down"} {
			t.Run(fate+" and the right half is "+right, func(t *testing.T) {
				t.Parallel()
				s, first, hear := withKeeperOfTheRightHalfAlone(t)
				var deaf func()
				left := plan.Nodes{4, 5}
				s.aimAtQuorum(left...)
				s.expect(5*bound, func() error {
					if l := s.leaders()[keys.Users.Start]; l == nil || !slices.Equal(l.State().Plan.Replicas, left) {
						return errors.New("the left half has yet to move")
					}
					return nil
				})
				hear()
				hear = s.network.censor(func(to *machine, m wire.Message) bool {
					offer, ok := m.(*wire.Offer)
					return to.disk.id == 1 && (ok && offer.Leader < 4 || is[*wire.HistoryQuery](m))
				})
				if fate == "it is added again" { // before it has heard of its removal, so that it is sent a snapshot
					deaf = s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 1 && is[*wire.Located](m) })
					s.aimAtQuorum(4, 5, 1)
				}
				if right == "down" {
					s.crash(s.byID[2])
					s.crash(s.byID[3])
				}
				s.boot(s.byID[1], false)
				s.sleep(5 * time.Second)
				if fate == "it is added again" {
					deaf()
				}
				if hear(); right == "down" {
					s.bootAll(2, 3)
				}
				s.sleep(10 * time.Second)
				s.expectVersion(s.startReadAt(3, 2, first))
				s.expect(3*bound, s.fetched(3, first))
				s.expect(3*bound, func() error {
					if !s.leaders()[keyName(2)].Leadership().HasAllHistory(1) {
						return errors.New("node 1 has yet to be sent the right half")
					}
					return nil
				})
			})
		}
	}
}

// Node 2 has the second copy of some history that is never fetched, and is behind a link that carries a quarter of what
// clients offer. The split waits for it, so it must be brought level.
func TestAFloodDoesNotPutOffASplitThatWaitsForHistory(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"voter", "background voter", "background learner"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			const link, size = 500e3, 4000
			s := newScript(t, 1, 1, 1)
			s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
			for _, m := range s.machines {
				s.crash(m)
				s.boot(m, false)
			}
			s.expect(10*time.Second, s.settled)
			s.withholdHistory()
			s.move(0, 1, 2)
			s.overwrite(0)
			s.retainAll()
			s.addWithoutHistory(plan.Nodes{1, 2}, 3)
			s.quorum(1, 2, 3)
			if role == "background learner" {
				s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3}, Voters: plan.Nodes{1, 3}})
				s.expect(bound, s.inPlace)
			}
			s.scenario.fullSize = true // the witness is not told of these writes
			s.network.capacity.limit(1, link, 0)
			p, leader := s.byID[1].process, s.leaders()[keys.Users.Start]
			if role != "voter" {
				p.input(func() {
					leader.Steering().SetBackground(plan.Nodes{2})
					p.host.Drain()
				})
			}
			inFlight, written := 0, 0
			var flood func()
			flood = func() {
				if inFlight < 100 {
					inFlight++
					put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(0), s.IntN(1e9))), Value: make([]byte, size)}
					p.input(func() {
						p.host.Submit(nil, &kv.Txn{Then: []kv.Op{put}}, func(_ kv.Result, err error) {
							if inFlight--; err == nil {
								written += size
							}
						})
					})
				}
				s.after(2*time.Millisecond, flood)
			}
			flood()
			s.sleep(5 * time.Second)
			lag, caughtUp := leader.Leadership().Lag(2)
			if caughtUp {
				t.Fatal("node 2 keeps up")
			}
			began, before := s.now, written
			p.input(func() {
				leader.Steering().Split(keyName(2))
				p.host.Drain()
			})
			s.expect(2*time.Minute, func() error {
				if s.leaders()[keyName(2)] == nil {
					return fmt.Errorf("the split waits for %+v", leader.Blocker())
				}
				return nil
			})
			took := s.now - began
			t.Logf("node 2 was %v behind, and the split took %v; writes went from %d to %.0f bytes a second",
				lag, took, before/5, float64(written-before)/took.Seconds())
		})
	}
}

// Node 1 has missed a split, has the last copy of the right half's history, and stays although the left half has removed it.
// Then it is away for a moment. No disk is lost.
func TestAReplicaThatMissedASplitAndWasRemovedKeepsItsHistoryThroughAnAbsence(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"restart", "cut", "pause", "leader cut", "restart just after the removal"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			s, first, mend := withKeeperBehindASplit(t)
			s.aimAtQuorum(3, 2)
			s.boot(s.byID[1], false)
			s.expect(2*bound, func() error {
				if s.plan().Replicas.Has(1) {
					return errors.New("the left half has yet to remove node 1")
				}
				return nil
			})
			if fault != "restart just after the removal" {
				s.sleep(3 * time.Second)
				s.expectVersion(s.startReadAt(3, 2, first))
			}
			switch fault {
			case "restart", "restart just after the removal":
				s.crash(s.byID[1])
				s.sleep(3 * time.Second)
				s.boot(s.byID[1], false)
			case "cut":
				heal := s.sever(1)
				s.sleep(3 * time.Second)
				heal()
			case "pause":
				resume := s.suspend(s.byID[1])
				s.sleep(3 * time.Second)
				resume()
			case "leader cut":
				heal := s.sever(3)
				s.sleep(3 * time.Second)
				heal()
			}
			s.sleep(3 * time.Second)
			mend()
			s.sleep(3 * time.Second)
			s.expectVersion(s.startReadAt(3, 2, first))
		})
	}
}

// barFirstSite takes both halves out of node 1's site, and waits until it is a voter of neither.
func (s *script) barFirstSite() {
	s.tell(func(next *membership.View) {
		next.Policies = next.Policies.With(policy.Policy{Sites: []plan.Site{next.SiteOf(2), next.SiteOf(3)}})
	})
	rest := plan.Nodes{2, 3}
	for _, key := range []int{0, 2} {
		s.aim(keyName(key), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: rest, Voters: rest})
	}
	s.expectVoters(2, rest...)
}

func TestAReplicaThatMissedASplitKeepsItsHistoryInASiteThatIsBarred(t *testing.T) {
	t.Parallel()
	s, first, mend := withKeeperBehindASplit(t)
	s.boot(s.byID[1], false)
	s.sleep(2 * time.Second)
	s.barFirstSite()
	s.sleep(2 * time.Second)
	s.network.censor(func(to *machine, m wire.Message) bool {
		if to.disk.id == 1 && is[*wire.Offer](m) {
			t.Error("node 1 is offered a snapshot")
		}
		return false
	})
	s.sleep(3 * time.Second)
	s.put(3, 2, bound)
	s.expectVersion(s.startReadAt(3, 2, first))
	mend()
	s.expect(5*bound, func() error {
		for _, r := range s.byID[1].process.host.Replicas() {
			if r.State().ID != plan.SystemGroup {
				return fmt.Errorf("node 1 still has group %d", r.State().ID)
			}
		}
		return s.inPlace()
	})
	s.expectVersion(s.startReadAt(3, 2, first))
}

// Node 1 misses the split. Nodes 2 and 3 apply it, and are then sent snapshots that leave a later gap in their history.
// Node 1 has nothing of that gap, and must not wait for it to be fetched.
func TestAReplicaThatMissedASplitWaitsForNoHistoryThatOthersHaveKept(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.withholdHistory()
	s.quorum(4, 1, 2, 3, 5)
	s.put(4, 0, bound)
	s.put(4, 2, bound)
	first := s.clients.workload.modified[2]
	s.put(4, 2, bound)
	s.retainAll()
	s.sleep(time.Second)
	heal := s.sever(1)
	s.sleep(time.Second)
	s.expect(bound, s.startSplit(4, 2))
	s.sleep(time.Second)
	for _, id := range (plan.Nodes{2, 3}) {
		back := s.sever(id)
		s.outrunLog(4, 0)
		s.outrunLog(4, 2)
		s.sleep(5 * time.Second)
		s.tuning.knobs.AssumeThin = 1 << id
		back()
		s.sleep(3 * time.Second)
		s.tuning.knobs.AssumeThin = 0
		for _, r := range s.byID[id].process.host.Replicas() {
			if r.State().Span.Start == keyName(2) && len(r.State().Kept) == 0 {
				t.Fatalf("node %d has no gap in its history", id)
			}
		}
	}
	s.crash(s.byID[4])
	s.crash(s.byID[5])
	heal()
	s.expect(5*bound, s.caughtUp(1)) // a new leader may first ask a follower to send the snapshot, for 5 s in vain
	s.sleep(time.Second)
	s.put(2, 0, bound)
	s.put(2, 2, bound)
	s.expectVersion(s.startReadAt(2, 2, first))
}
