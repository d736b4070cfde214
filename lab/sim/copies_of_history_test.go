package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// retainAll pins every revision for longer than any test lasts.
func (s *script) retainAll() {
	s.tell(func(next *membership.View) {
		next.GCPins = []membership.GCPin{{Revision: 1, Until: s.clients.workload.modified[0] + clock.Revisions(time.Hour)}}
	})
}

// addWithoutHistory adds replicas to those that a group has, as over thin links. The first of those leads.
func (s *script) addWithoutHistory(has plan.Nodes, added ...plan.NodeID) {
	s.t.Helper()
	for _, id := range added {
		s.tuning.knobs.AssumeThin |= 1 << id
	}
	s.move(0, append(has, added...)...)
	s.tuning.knobs.AssumeThin = 0
}

func (s *script) aimAtQuorum(nodes ...plan.NodeID) {
	all := plan.NewNodes(nodes...)
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: nodes[0], Replicas: all, Voters: all})
}

// Nodes 1 to 3 have the history, and 4 and 5 do not. The group is to leave 2 and 3, and node 1's disk is then lost.
func TestARetainedRevisionOutlivesTwoDrainsAndTheLossOfADisk(t *testing.T) {
	t.Parallel()
	for _, leader := range []plan.NodeID{1, 4} {
		t.Run(fmt.Sprint("led by ", leader), func(t *testing.T) {
			s := newScript(t, 1, 1, 1, 1, 1)
			mend := s.withholdHistory()
			s.move(0, 1, 2, 3)
			first := s.overwrite(0)
			s.retainAll()
			s.addWithoutHistory(plan.Nodes{1, 2, 3}, 4, 5)
			if s.fetched(4, first)() == nil || s.fetched(5, first)() == nil {
				t.Fatal("a node was sent all the history")
			}
			s.aimAtQuorum(leader, 5-leader, 5)
			s.sleep(2 * time.Second)
			kept, waits := s.plan().Replicas, s.leaders()[keys.Users.Start].Blocker()

			s.crash(s.byID[1])
			s.enrol(s.byID[1])
			for id := plan.NodeID(2); id <= 5; id++ {
				p := s.byID[id].process
				p.input(func() { p.host.SetMembership(s.members) })
			}
			s.sleep(2 * time.Second)
			s.aimAtQuorum(4, 5)
			s.sleep(time.Second)
			s.expectVersion(s.startReadAt(4, 0, first))
			if !kept.Has(3) || kept.Has(2) || !waits.Equal(plan.Blocker{Kind: plan.History, Nodes: plan.Nodes{3}}) {
				t.Errorf("the group kept %v, and waited for %+v", kept, waits)
			}

			mend()
			if s.sleep(2 * bound); s.plan().Replicas.Has(3) {
				t.Error("node 3 still has a replica")
			}
			for _, id := range (plan.Nodes{4, 5}) {
				s.expect(time.Millisecond, s.fetched(id, first))
			}
		})
	}
}

// Node 3 lacks the history. The group is to leave node 2 and then to come back to it, and node 1's disk is then lost.
func TestARetainedRevisionOutlivesAMoveAndTheLossOfADisk(t *testing.T) {
	t.Parallel()
	s, first := withShortHistory(t)
	s.aimAtQuorum(3, 1)
	s.sleep(time.Second)
	s.addWithoutHistory(plan.Nodes{3, 1}, 2)
	s.loseNode1()
	s.expectToOutliveNode1(first)
}

// The group is idle, so nothing but its leader's asking tells that a follower has fetched the history.
func TestAMoveEndsWhenAFollowerHasFetchedTheHistory(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	mend := s.withholdHistory()
	s.move(0, 1, 2)
	s.overwrite(0)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1, 2}, 3, 4)
	s.aimAtQuorum(1, 3, 4)
	if s.sleep(3 * time.Second); !s.plan().Replicas.Has(2) {
		t.Fatal("node 1 alone has the history")
	}
	mend()
	s.expect(2*bound, s.inPlace)
}

// Nodes 2 and 3 are behind thin links, on which the background gets nothing. Node 1 alone has the history, so they do not
// wait for that. It is then lost, after twice the time that a link needs.
func TestHistoryThatIsShortOfCopiesIsFetchedInTheForeground(t *testing.T) {
	t.Parallel()
	const rate, rows, size = 2 << 20, 800, 12 << 10
	for name, c := range map[string]struct {
		leader  plan.NodeID
		starved bool
	}{
		"led by its only copy":            {1, false},
		"led by a replica that lacks it":  {3, false},
		"with no room for the background": {1, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1, 1, 1)
			mend := s.withholdHistory()
			s.move(0, 1)
			s.put(1, 0, bound)
			first := s.clients.workload.modified[0]
			s.retainAll()
			for range rows {
				s.write(1, 0, size)
				s.expect(bound, s.clients.idle)
			}
			s.sleep(5 * time.Second)
			s.addWithoutHistory(plan.Nodes{1}, 2, 3)
			s.quorum(append(plan.Nodes{c.leader}, plan.Nodes{1, 2, 3}.Without(c.leader)...)...)
			if s.fetched(2, first)() == nil || s.fetched(3, first)() == nil {
				t.Fatal("a node was sent all the history")
			}
			s.tuning.knobs.AssumeThin = 1<<2 | 1<<3
			s.network.capacity.limit(1, rate, 0)
			s.network.capacity.limit(2, rate, 0)
			if c.starved {
				s.network.disturb(&linkFault{lanes: [wire.Lanes]bool{wire.Bulk: true}, loss: 1}, func(int, int) bool { return true })
			}
			mend()
			var slowest time.Duration
			for end := s.now + 2*rows*size*time.Second/rate; s.now < end; s.sleep(100 * time.Millisecond) {
				began := s.now
				s.put(3, 1, bound)
				slowest = max(slowest, s.now-began)
			}
			if t.Logf("the slowest put took %v", slowest); slowest > 500*time.Millisecond {
				t.Fail()
			}
			s.loseNode1()
			s.expectToOutliveNode1(first)
		})
	}
}

// Each old version takes 4 s to cross the link, and node 3 is needed for every write once node 2 has crashed.
func TestAHastenedFetchOfLargeValuesHoldsUpNoWrite(t *testing.T) {
	t.Parallel()
	fetchLargeValues(t, true)
}

// Small pieces make no queue, so a lane soon seems fast again, unless its link is known to be thin.
func TestAHastenedFetchStaysInPiecesOnALinkThatIsNotKnownToBeThin(t *testing.T) {
	t.Parallel()
	fetchLargeValues(t, false)
}

func fetchLargeValues(t *testing.T, knownThin bool) {
	const rate, rows, size = 256 << 10, 4, 1 << 20
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	s.move(0, 1)
	s.put(1, 0, bound)
	first := s.clients.workload.modified[0]
	s.retainAll()
	for range rows {
		s.write(1, 0, size)
		s.expect(bound, s.clients.idle)
	}
	s.put(1, 0, bound)
	s.sleep(5 * time.Second)
	s.addWithoutHistory(plan.Nodes{1}, 2, 3)
	s.quorum(1, 2, 3)
	if s.fetched(2, first)() == nil || s.fetched(3, first)() == nil {
		t.Fatal("a node was sent all the history")
	}
	if knownThin {
		s.tuning.knobs.AssumeThin = 1<<2 | 1<<3
	}
	s.network.capacity.limit(1, rate, 0)
	s.network.capacity.limit(2, rate, 0)
	s.network.disturb(&linkFault{lanes: [wire.Lanes]bool{wire.Bulk: true}, loss: 1}, func(int, int) bool { return true })
	mend()
	s.after(6*time.Second, func() { s.crash(s.byID[2]) })
	if !knownThin {
		s.sleep(7 * time.Second) // in which the first page goes whole, like any first burst
	}
	for end := s.now + 2*rows*size*time.Second/rate; s.fetched(3, first)() != nil; s.sleep(100 * time.Millisecond) {
		if s.put(1, 1, bound); s.now > end {
			t.Fatal("node 3 has not fetched the history")
		}
	}
	s.expectVersion(s.startReadAt(3, 0, first))
}

// Nodes 2 and 3 fetch 1.2 MB of small values across 1 Mbit/s, and every write needs one of them.
func TestAHastenedFetchOverALinkOfUnknownCapacityHoldsUpNoWrite(t *testing.T) {
	t.Parallel()
	const rate, rows, size = 125e3, 100, 12 << 10
	for name, thin := range map[string]uint64{"not known to be thin": 0, "known only to be thin": 1<<2 | 1<<3} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t, 1, 1, 1)
			// The pages that withholdHistory empties would still cross the link.
			mend := s.network.censor(func(_ *machine, m wire.Message) bool { return is[*wire.HistoryQuery](m) })
			s.move(0, 1)
			s.put(1, 0, bound)
			first := s.clients.workload.modified[0]
			s.retainAll()
			for range rows {
				s.write(1, 0, size)
				s.expect(bound, s.clients.idle)
			}
			s.put(1, 0, bound)
			s.sleep(5 * time.Second)
			s.addWithoutHistory(plan.Nodes{1}, 2, 3)
			s.quorum(1, 2, 3)
			if s.fetched(2, first)() == nil || s.fetched(3, first)() == nil {
				t.Fatal("a node was sent all the history")
			}
			s.tuning.knobs.AssumeThin = thin
			s.network.capacity.limit(1, rate, 0)
			s.network.capacity.limit(2, rate, 0)
			mend()
			for end := s.now + time.Minute; s.fetched(3, first)() != nil; s.sleep(50 * time.Millisecond) {
				began, put := s.now, s.startPuts(1, 1)
				if s.expect(10*bound, s.clients.idle); put.err != nil || s.now-began > bound/2 {
					t.Fatalf("a put took %v while the history was fetched: %v", s.now-began, put)
				}
				if s.now > end {
					t.Fatal("node 3 has not fetched the history")
				}
			}
		})
	}
}

// What is known of the links is out of date when nodes 2 and 3 come to fetch small values across 1 Mbit/s.
func TestAHastenedFetchOverALinkOfOutdatedCapacityHoldsUpNoWrite(t *testing.T) {
	t.Parallel()
	const rate, rows, size = 125e3, 300, 12 << 10
	for _, before := range []string{"it was full", "it carried large pages"} {
		t.Run(before, func(t *testing.T) {
			s, sent, allowed := newScript(t, 1, 1, 1), 0, 0
			mend := s.network.censor(func(_ *machine, m wire.Message) bool {
				if page, ok := m.(*wire.HistoryPage); ok {
					sent += len(page.Data)
				}
				return is[*wire.HistoryQuery](m) && sent >= allowed
			})
			s.move(0, 1)
			s.put(1, 0, bound)
			first := s.clients.workload.modified[0]
			s.retainAll()
			for range rows {
				s.write(1, 0, size)
				s.expect(bound, s.clients.idle)
			}
			s.put(1, 0, bound)
			s.sleep(5 * time.Second)
			s.addWithoutHistory(plan.Nodes{1}, 2, 3)
			s.quorum(1, 2, 3)
			if before == "it carried large pages" {
				allowed = 2 << 20
				if s.sleep(10 * time.Second); sent < allowed {
					t.Fatal("the fetches have not begun")
				}
			}
			s.network.capacity.limit(1, rate, 0)
			s.network.capacity.limit(2, rate, 0)
			if before == "it was full" {
				for range 10 {
					s.write(1, 1, 100<<10)
					s.expect(10*bound, s.clients.idle)
				}
				s.sleep(time.Second)
			}
			if s.fetched(2, first)() == nil || s.fetched(3, first)() == nil {
				t.Fatal("a node has all the history")
			}
			mend()
			for end := s.now + 2*time.Minute; s.fetched(2, first)() != nil && s.fetched(3, first)() != nil; s.sleep(50 * time.Millisecond) {
				began, put := s.now, s.startPuts(1, 1)
				if s.expect(10*bound, s.clients.idle); put.err != nil || s.now-began > bound/2 {
					t.Fatalf("a put took %v while the history was fetched: %v", s.now-began, put)
				}
				if s.now > end {
					t.Fatal("no node has fetched the history")
				}
			}
		})
	}
}

// Only the third site has the history, so node 3 stays beside node 4. With a replica on node 5 as well, the loss of that
// site would leave too few to end its reader's lease.
func TestASiteThatKeepsHistoryIsNotGivenAThirdReplica(t *testing.T) {
	t.Parallel()
	for _, then := range []string{"the site is lost", "the history is fetched", "its voter is lost"} {
		t.Run(then, func(t *testing.T) {
			s := newScript(t, 1, 1, 3)
			mend := s.withholdHistory()
			s.move(0, 1, 3)
			first := s.overwrite(0)
			s.retainAll()
			s.move(0, 3)
			s.addWithoutHistory(plan.Nodes{3}, 1, 2)
			s.move(0, 1, 2, 3)
			moveTo := func(id plan.NodeID) {
				all := plan.Nodes{1, 2, id}
				s.aim(keyName(0), plan.Layout{Protocol: plan.Rowaa, Leader: 1, Replicas: all, Voters: all, Readers: all})
				s.sleep(2 * time.Second)
			}
			if moveTo(4); !slices.Equal(s.plan().Replicas, plan.Nodes{1, 2, 3, 4}) || s.fetched(4, first)() != nil {
				t.Fatalf("nodes 3 and 4 do not both have the history: %+v", s.plan())
			}
			release := s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 5 && is[*wire.Chunk](m) })
			moveTo(5)
			switch then {
			case "the site is lost":
				for id := plan.NodeID(3); id <= 5; id++ {
					s.crash(s.byID[id])
				}
				s.put(1, 1, bound)
			case "the history is fetched":
				release()
				mend()
				s.expect(5*bound, s.inPlace)
			default:
				release()
				s.crash(s.byID[4])
				if s.sleep(5 * bound); !s.plan().Voters.Has(5) {
					t.Errorf("node 4 has not been replaced: %+v", s.plan())
				}
			}
		})
	}
}

// Node 3 is leaving too, and shares a site with node 4. So node 1 has the only copy in any other.
func TestARetainedRevisionOutlivesTwoMovesAndTheLossOfASite(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 2, 1)
	s.withholdHistory()
	s.move(0, 1, 3)
	first := s.overwrite(0)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1, 3}, 2, 5)
	voters := plan.Nodes{2, 3, 5}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: plan.Nodes{1, 2, 3, 4, 5}, Voters: voters})
	s.sleep(time.Millisecond)
	s.expect(5*time.Second, s.inPlace)
	if s.fetched(2, first)() == nil || s.fetched(5, first)() == nil || s.fetched(4, first)() != nil {
		t.Fatal("the history is not on nodes 1, 3 and 4")
	}
	s.aimAtQuorum(2, 4, 5)
	s.sleep(2 * time.Second)
	s.crash(s.byID[3])
	s.crash(s.byID[4])
	s.expectVersion(s.startReadAt(2, 0, first))
}

// Node 3 lacks the history, and node 2 is down. After a split it would come back to a snapshot of the left half, which
// clears the right, and node 1's disk is then lost.
func TestASplitWaitsForTheSecondReplicaWithARetainedRevision(t *testing.T) {
	t.Parallel()
	for _, until := range []string{"it is back", "the history is fetched"} {
		t.Run(until, func(t *testing.T) {
			s := newScript(t, 1, 1, 1)
			mend := s.withholdHistory()
			s.move(0, 1, 2)
			first := s.overwrite(2)
			s.retainAll()
			s.addWithoutHistory(plan.Nodes{1, 2}, 3)
			s.quorum(3, 1, 2)
			s.crash(s.byID[2])
			s.sleep(time.Second)
			split, p := errors.New("the split has not ended"), s.byID[3].process
			p.input(func() { p.host.Split(keyName(2), func(err error) { split = err }) })
			s.sleep(200 * time.Millisecond)
			if until == "the history is fetched" {
				mend()
				s.expect(2*bound, func() error { return split })
				return
			}
			for range 6 { // more log than is kept for it
				s.write(3, 0, 1<<20)
				s.expect(bound, s.clients.idle)
			}
			s.tuning.knobs.AssumeThin = 1 << 2
			s.boot(s.byID[2], false)
			s.expect(2*bound, func() error { return split })
			s.sleep(2 * time.Second)
			s.loseNode1()
			s.expectVersion(s.startReadAt(3, 2, first))
		})
	}
}

// The group can keep only one of two replicas that are down, and node 1 alone has the history.
func TestOfTwoReplicasThatAreDownTheOneWithTheHistoryStays(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.withholdHistory()
	s.move(0, 1)
	first := s.overwrite(0)
	s.retainAll()
	s.addWithoutHistory(plan.Nodes{1}, 2, 3, 4, 5)
	s.quorum(3, 1, 2, 4, 5)
	s.crash(s.byID[1])
	s.crash(s.byID[2])
	s.sleep(time.Second)
	s.aimAtQuorum(3, 4, 5)
	s.sleep(2 * time.Second)
	kept := s.plan().Replicas
	s.boot(s.byID[1], false)
	s.expectVersion(s.startReadAt(3, 0, first))
	if kept.Has(2) {
		t.Errorf("the group kept %v", kept)
	}
}

// Node 2 fetches for two groups, whose old versions each come in many pieces. The sender refuses every third, as it
// does while a large entry fills its lane.
func TestGroupsDoNotDiscardEachOthersPiecesOfHistory(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1)
	mend := s.withholdHistory()
	s.move(0, 1)
	s.put(1, 0, bound)
	first := s.clients.workload.modified[0]
	s.retainAll()
	for _, key := range []int{0, 2} {
		s.write(1, key, 1<<20)
		s.expect(bound, s.clients.idle)
		s.put(1, key, bound)
	}
	s.sleep(5 * time.Second)
	s.addWithoutHistory(plan.Nodes{1}, 2)
	s.cutAt(2)
	s.sleep(2 * time.Second)
	if s.fetched(2, first)() == nil {
		t.Fatal("node 2 was sent all the history")
	}
	s.tuning.knobs.AssumeThin = 1 << 2
	s.network.capacity.limit(1, 256<<10, 0)
	s.network.disturb(&linkFault{lanes: [wire.Lanes]bool{wire.Bulk: true}, loss: 1}, func(int, int) bool { return true })
	mend()
	pieces := 0
	s.network.censor(func(_ *machine, m wire.Message) bool {
		if page, ok := m.(*wire.HistoryPage); ok && page.Piece.Total > 0 {
			if pieces++; pieces%3 == 0 {
				page.Data, page.Piece = nil, wire.Piece{}
			}
		}
		return false
	})
	began := s.now
	s.expect(2*time.Minute, s.fetched(2, first))
	if t.Logf("%d pieces took %v", pieces, s.now-began); pieces < 8 {
		t.Error("too few were refused")
	}
}
