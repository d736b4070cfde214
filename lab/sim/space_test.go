package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The room on a disk of 64 MB, whose reserve is 16.
const roomy, nearlyFull, exhausted = 60 << 20, 12 << 20, 2 << 20

func (s *script) setFree(id plan.NodeID, free int64) {
	p := s.byID[id].process
	p.setSpace(host.Space{Total: 64 << 20, Free: free})
	s.sleep(200 * time.Millisecond)
}

// try runs a transaction that puts some keys, and checks its error.
func (s *script) try(through plan.NodeID, want error, puts ...int) {
	s.t.Helper()
	o := s.clients.workload.blank()
	for _, key := range puts {
		o.then = append(o.then, s.clients.workload.put(o, key))
	}
	s.finish(through, o, want)
}

func (s *script) finish(through plan.NodeID, o *operation, want error) {
	s.t.Helper()
	s.clients.send(s.byID[through].process, o, func() {})
	s.expect(bound, s.clients.idle)
	if !errors.Is(o.err, want) {
		s.t.Fatalf("%v, want %v", o, want)
	}
}

func (s *script) onAllKeys(through plan.NodeID, kind kv.OpKind) *operation {
	s.t.Helper()
	o := s.clients.workload.blank()
	o.then = []step{{kind: kind, to: s.scenario.keys, ranged: true}}
	s.finish(through, o, nil)
	return o
}

func (s *script) caughtUp(id plan.NodeID) func() error {
	return func() error {
		if leader := s.leaders()[keys.Users.Start]; leader != nil && leader.Leadership().Holds(id, leader.State().Applied.Index) {
			return nil
		}
		return fmt.Errorf("node %d has not caught up", id)
	}
}

func TestAFullFollowerStopsOnlyThePutsThatWouldReachIt(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 2)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.inPlace)
	s.move(3, 1, 2, 4)
	s.try(1, nil, 0, 3)

	s.setFree(3, nearlyFull)
	s.try(2, kv.ErrNoSpace, 1)
	s.try(3, nil, 3)
	s.try(2, kv.ErrNoSpace, 1, 2)
	if found := s.onAllKeys(3, kv.OpRange).result.Ops[0].Count; found != 2 {
		t.Errorf("there are %d keys, so a put that was refused has been applied", found)
	}
	if deleted := s.onAllKeys(3, kv.OpDelete).result.Ops[0].Count; deleted != 2 {
		t.Errorf("%d keys were deleted", deleted)
	}

	s.setFree(3, roomy)
	s.try(2, nil, 1, 2)
}

func TestRefusedTransactionsLeaveNothingInAFullGroup(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.setFree(3, nearlyFull)
	sizeAfter := func(tries int) int {
		for range tries {
			s.try(2, kv.ErrNoSpace, 0, 3)
		}
		return len(codec.Marshal(s.leaders()[keys.Users.Start].State()))
	}
	if early, late := sizeAfter(5), sizeAfter(40); late > 2*early {
		t.Errorf("the group's state has grown from %d bytes to %d", early, late)
	}
}

func TestAFullNodeThatWasAwayStaysBehindUntilDeletesMakeRoom(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.setFree(3, exhausted)
	s.try(1, kv.ErrNoSpace, 0)
	s.crash(s.byID[3])
	s.sleep(time.Second)
	for key := range 3 {
		s.write(1, key, 1<<20)
		s.expect(bound, s.clients.idle)
	}
	s.boot(s.byID[3], false)
	s.setFree(3, exhausted)
	s.sleep(3 * time.Second)
	for range 20 {
		s.try(3, nil, 3)
	}
	if s.caughtUp(3)() == nil {
		t.Fatal("node 3 has taken more than it has room for")
	}
	s.onAllKeys(3, kv.OpDelete)
	s.expect(time.Minute, s.caughtUp(3))
}

func TestAFullNodeGivesItsReplicasAwayAndTakesNone(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 2)
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	s.scenario.controlled = true
	for _, m := range s.machines {
		s.crash(m)
	}
	for _, m := range s.machines {
		s.boot(m, false)
	}
	s.sleep(10 * time.Second)
	replicas := func() plan.Nodes { return s.leaders()[keys.Users.Start].State().Plan.Replicas }
	full := plan.NodeID(3)
	if replicas().Has(4) {
		full = 4
	}
	s.setFree(full, nearlyFull)
	s.try(1, kv.ErrNoSpace, 0)
	s.sleep(15 * time.Second)
	for range 30 {
		s.try(full, nil, 0)
		s.sleep(time.Second)
	}
	if replicas().Has(full) {
		t.Errorf("the replicas are on %v", replicas())
	}
}

// Puts go through every node while the leader changes. Some were on their way to the old leader, and
// are passed on a second time.
func TestAPutThatMeetsAHandoverIsToldThatADiskIsFull(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.setFree(3, nearlyFull)
	all := plan.Nodes{1, 2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Rowaa, Leader: 2, Replicas: all, Voters: all, Readers: all})
	var puts []*operation
	for range 300 {
		for _, through := range all {
			puts = append(puts, s.startPuts(through, 0))
		}
		s.sleep(10 * time.Millisecond)
	}
	if leader, _ := s.leaderOf(keyName(0)); leader != s.byID[2] {
		t.Fatal("there has been no handover")
	}
	s.expect(10*time.Second, s.clients.idle)
	for _, o := range puts {
		if o.endedAt-o.sentAt > bound || o.err != nil && !errors.Is(o.err, kv.ErrNoSpace) {
			t.Error(o)
		}
	}
	s.onAllKeys(1, kv.OpRange)
	if f := checkHistory(s.clients.history, s.witness.versions, true); f != nil {
		t.Error(f)
	}
}

// The put is first sent to a replica that has just crashed, and then to another.
func TestAPutThatIsSentAgainIsToldThatADiskIsFull(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 1, 1)
	s.move(0, 3, 1, 4)
	s.try(2, nil, 1)
	s.setFree(4, nearlyFull)
	s.crash(s.byID[1])
	s.try(2, kv.ErrNoSpace, 0)
}

// The first sending of a put is held up on its way to the leader. It arrives when the second has been
// turned away and there is room again, so only a refusal in the log can stop it.
func TestAPutThatWasRefusedForSpaceIsNotAppliedLater(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.setFree(3, nearlyFull)
	var first *wire.Request
	release := false
	s.network.censor(func(to *machine, m wire.Message) bool {
		request, ok := m.(*wire.Request)
		switch {
		case !ok || to.disk.id != 1 || !proposes[*group.Write](request.Body):
		case first == nil:
			first = request
			return true
		case release:
			*request, release = *first, false // it takes the place of another, which will be sent again
		}
		return false
	})
	s.try(2, kv.ErrNoSpace, 0)
	s.setFree(3, roomy)
	release = true
	s.try(2, nil, 1)
	if s.onAllKeys(1, kv.OpRange).result.Ops[0].Count != 1 {
		t.Error("a put that was refused has been applied")
	}
}

// Its disk is not measured again, as happens for a moment on any node.
func TestAFullNodeTakesNoMoreOfWhatItHasMissedThanItHasRoomFor(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.scenario.logBytes = 0 // production's, from the next boot
	for _, m := range s.machines {
		s.crash(m)
		s.boot(m, false)
	}
	s.sleep(5 * time.Second)
	s.quorum(1, 2, 3)
	s.crash(s.byID[3])
	s.sleep(time.Second)
	for i := range 12 {
		s.write(1, i%4, 1<<20)
		s.expect(bound, s.clients.idle)
	}
	s.drop(snapshotOffers, 3)
	s.boot(s.byID[3], false)
	s.setFree(3, nearlyFull)
	if s.sleep(5 * time.Second); s.caughtUp(3)() == nil {
		t.Fatal("node 3 has taken 12 MiB, with 4 to spare")
	}
	for i := 0; i < 50 && s.caughtUp(3)() != nil; i++ {
		s.setFree(3, roomy)
	}
	s.expect(bound, s.caughtUp(3))
}
