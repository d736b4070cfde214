package ttl

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// lockFirstLease locks a row of lease 1 for good, and calls onPage before each page of a poll.
func (s *testStore) lockFirstLease(onPage func(keys.Span)) {
	s.refuse = func(txn *kv.Txn) error {
		if meets(txn, kv.ErrLocked, rowOf(1, headerRow)) {
			return kv.ErrLocked
		}
		if txn.Waives(kv.PassesLocks) && len(txn.Then) > 0 {
			onPage(txn.Then[0].Span)
		}
		return nil
	}
}

// keysLeftBySlowPolls grants a lease of 3 s after some time, and counts its keys later. Polls end after about 7 s and 27 s.
func keysLeftBySlowPolls(t *testing.T, id int64, grantAfter, countAfter time.Duration) int {
	s := newStore(t)
	s.grant(Lease{1, 1000})
	s.lockFirstLease(func(keys.Span) { time.Sleep(5 * time.Second) })
	var reaping sync.WaitGroup
	defer reaping.Wait()
	reaping.Go(func() { s.reap(30 * time.Second) })
	time.Sleep(grantAfter)
	s.grant(Lease{id, 3}, "key")
	time.Sleep(countAfter)
	return len(s.read(keys.Clients))
}

func TestASealedLeaseDoesNotWaitForTheNextPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if keysLeftBySlowPolls(t, 2, 6*time.Second, 6*time.Second) > 0 {
			t.Error("a key has outlived its lease by 3 s")
		}
	})
}

func TestALeaseGrantedBetweenSlowPollsEndsInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if keysLeftBySlowPolls(t, 2, 9*time.Second, 6*time.Second) > 0 {
			t.Error("a key has outlived its lease by 3 s")
		}
	})
}

func TestALeaseNextToALockedOneEndsInTimeThoughPollsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if keysLeftBySlowPolls(t, (positionOf(1)+1).id(), 9*time.Second, 6*time.Second) > 0 {
			t.Error("a key has outlived its lease by 3 s")
		}
	})
}

// The locked lease has 3,000 others close by, so it takes several cuts to leave it alone in its part.
func TestALeaseAmidManyBesideALockedOneEndsInTimeThoughPollsAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		grants := []kv.Op{Lease{1, 1000}.create()}
		for i := range position(3000) {
			grants = append(grants, Lease{(positionOf(1) - 3001 + 2*i).id(), 1000}.create())
		}
		s.must(doAll(s, grants))
		s.lockFirstLease(func(keys.Span) { time.Sleep(5 * time.Second) })
		var reaping sync.WaitGroup
		defer reaping.Wait()
		reaping.Go(func() { s.reap(20 * time.Second) })
		time.Sleep(12 * time.Second)
		s.grant(Lease{(positionOf(1) + 2).id(), 3}, "key")
		time.Sleep(6 * time.Second)
		s.expect(keys.Clients, 0)
	})
}

func TestAPollOfHundredsOfLeasesTakesOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		for id := range int64(pageRows / 2) {
			s.grant(Lease{id + 1, 1000})
		}
		s.grant(Lease{pageRows, 2}, "key")
		s.lockFirstLease(func(page keys.Span) {
			if page.Start > position(0).in(leaseTable) {
				t.Error("a poll has read a second page")
			}
		})
		s.reap(6 * time.Second)
		s.expect(keys.Clients, 0)
	})
}

func TestLeasesEndInTimeWhileTwoOfFiveSitesAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		for id := plan.NodeID(2); id <= 5; id++ {
			s.view.Members = append(s.view.Members, membership.Member{ID: id, Site: plan.Site(fmt.Sprint("s", id))})
		}
		id := int64(1)
		for (duty{teams: 5}).rank(id) != 2 { // the two sites whose turns come first are down
			id++
		}
		s.grant(Lease{id, 3}, "key")
		if s.reap(6 * time.Second); len(s.read(keys.Clients)) > 0 {
			t.Error("a key has outlived its lease by 3 s")
		}
	})
}
