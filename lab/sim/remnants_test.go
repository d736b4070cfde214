package sim

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func (s *script) stores(id plan.NodeID, key int) bool {
	_, found, err := s.byID[id].process.store.Get(keyName(key), math.MaxInt64)
	return found && err == nil
}

// expectRecoveredFrom gives up some nodes, and checks that a key comes back from a survivor.
func (s *script) expectRecoveredFrom(survivor plan.NodeID, key int, lost ...plan.NodeID) {
	s.t.Helper()
	var machines []*machine
	for _, id := range lost {
		machines = append(machines, s.byID[id])
	}
	for _, span := range s.recoverFrom(machines...) {
		if span.Keys.Contains(keyName(key)) && span.From != survivor {
			s.t.Errorf("the key came back from node %d", span.From)
		}
	}
	if !s.stores(survivor, key) {
		s.t.Error("the key is lost")
	}
	s.expectNoFailure()
}

// Node 3 misses a split, and is sent the left half. The others are lost before it has the right one.
func TestCatchingUpKeepsTheKeysThatHaveYetToBeSent(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		s := newScript(t, 1, 1, 1)
		s.move(0, 1, 2, 3)
		s.put(1, 3, bound)
		s.sleep(time.Second)
		s.skipSplitAndLoseLeader(s.sever(3))
		if s.crash(s.byID[2]); restarts {
			s.crash(s.byID[3])
			s.boot(s.byID[3], false)
		}
		s.expectRecoveredFrom(3, 3, 1, 2)
	}
}

// missRemoval has node 3 hear that its group has left it, from nodes that have no replica. That group is on nodes 4 and 5, and
// no request reaches those until mend.
func missRemoval(t *testing.T) (s *script, mend func()) {
	s = newScript(t, 1, 1, 1, 1, 1)
	s.systemOn(1, 2, 3)
	s.move(0, 4, 5, 3)
	s.put(1, 0, bound)
	s.sleep(time.Second)
	s.crash(s.byID[3])
	both := plan.Nodes{4, 5}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 4, Replicas: both, Voters: both})
	s.sleep(5 * time.Second)
	s.put(1, 1, bound)
	s.put(2, 1, bound)
	mend = s.drop(ofType[*wire.Request], 4, 5)
	s.boot(s.byID[3], false)
	s.expect(10*time.Second, func() error {
		if len(s.dataReplicas(3)) > 0 {
			return errors.New("node 3 still has a replica")
		}
		return nil
	})
	s.sleep(5 * time.Second)
	return s, mend
}

func TestHearsayDropsNoKey(t *testing.T) {
	t.Parallel()
	s, mend := missRemoval(t)
	s.crash(s.byID[4])
	s.crash(s.byID[5])
	mend()
	s.sleep(5 * time.Second)
	s.expectRecoveredFrom(3, 0, 4, 5)
}

func TestARemnantGoesOnlyOnTheWordOfAMajority(t *testing.T) {
	t.Parallel()
	s, mend := missRemoval(t)
	s.crash(s.byID[5])
	s.sleep(500 * time.Millisecond)
	mend()
	if s.sleep(8 * time.Second); !s.stores(3, 0) {
		t.Fatal("node 3 has dropped a key whose group has no majority")
	}
	s.boot(s.byID[5], false)
	s.expect(15*time.Second, func() error {
		if left := keys.Set(s.byID[3].process.host.RemnantKeys()); len(left) > 0 || s.stores(3, 0) {
			return fmt.Errorf("node 3 still has %v", left)
		}
		return nil
	})
}

// Node 3 has been sent the left half, and has room for the right one only within its reserve until its remnant of that goes.
func TestARemnantNeitherTakesNorLendsRoom(t *testing.T) {
	t.Parallel()
	const total, reserve = 1 << 30, 1 << 28
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.put(1, 3, bound)
	s.sleep(time.Second)
	heal, p := s.sever(3), s.byID[3].process
	p.setSpace(host.Space{Total: total, Free: reserve + 1<<20})
	s.skipSplitAndLoseLeader(heal)
	mend := s.drop(snapshotOffers, 3)
	s.boot(s.byID[1], false)
	s.put(2, 3, 10*bound)
	mend()
	s.expect(10*time.Second, func() error {
		if len(p.host.RemnantKeys()) > 0 {
			return errors.New("the remnant is still taking room")
		}
		return nil
	})
	if len(s.dataReplicas(3)) > 1 {
		t.Fatal("node 3 has taken a copy that leaves it no margin")
	}
	p.setSpace(host.Space{Total: total, Free: 2 * reserve})
	s.expect(20*time.Second, s.inPlace)
}

// Dropping its remnant leaves its disk full. Without the snapshot it would vote in a group of which it has nothing.
func TestAFullVoterTakesTheHalfOfASplitThatItHasMissed(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.put(1, 3, bound)
	s.sleep(time.Second)
	heal := s.sever(3)
	s.skipSplitAndLoseLeader(heal)
	mend := s.drop(snapshotOffers, 3)
	s.boot(s.byID[1], false)
	s.put(2, 3, 10*bound)
	s.setFree(3, nearlyFull)
	mend()
	s.expect(30*time.Second, s.inPlace)
	if replicas := s.dataReplicas(3); len(replicas) != 2 {
		t.Errorf("node 3 has %d replicas", len(replicas))
	}
}

func TestAFullVoterLeavesALargeHalfUntilItHasRoom(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.sleep(time.Second)
	s.skipSplitAndLoseLeader(s.sever(3))
	mend := s.drop(snapshotOffers, 3)
	s.boot(s.byID[1], false)
	s.put(2, 3, 10*bound)
	for range 3 {
		s.write(2, 3, 1<<20)
		s.expect(bound, s.clients.idle)
	}
	s.setFree(3, nearlyFull)
	mend()
	if s.sleep(20 * time.Second); len(s.dataReplicas(3)) != 1 {
		t.Fatalf("node 3 has %d replicas", len(s.dataReplicas(3)))
	}
	s.setFree(3, roomy)
	s.expect(30*time.Second, s.inPlace)
}
