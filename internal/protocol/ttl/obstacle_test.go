package ttl

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// meets reports whether an obstacle on a row stops a transaction.
func meets(t *kv.Txn, obstacle error, row keys.Span) bool {
	passes := obstacle == kv.ErrLocked && t.Waives(kv.PassesLocks) || obstacle == kv.ErrInDoubt && t.Salvage
	return t.Footprint().All.Touches(row) && (!passes || len(t.Footprint().Writes) > 0)
}

func TestALeaseKeepsItsAgeWhenAnObstacleComesAndGoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := newStore(t), time.Now()
		s.grant(Lease{1, 1000})
		s.grant(Lease{2, 40}, "before")
		s.clusterTime = func() time.Duration { return time.Since(began) }
		s.refuse = func(txn *kv.Txn) error {
			age := time.Since(began)
			if age > 33*time.Second && txn.Waives(kv.PassesLocks) && !txn.Waives(kv.SkipsQueues) {
				t.Errorf("the reaper still polls after %v", age)
			}
			if age > 5*time.Second && age < 30*time.Second && meets(txn, kv.ErrLocked, rowOf(1, headerRow)) {
				return kv.ErrLocked
			}
			return nil
		}
		var reaping sync.WaitGroup
		defer reaping.Wait()
		reaping.Go(func() { s.reap(50 * time.Second) })
		time.Sleep(10 * time.Second)
		s.grant(Lease{3, 30}, "during")
		time.Sleep(30 * time.Second)
		s.expect(keys.Clients, 2)
		time.Sleep(2*time.Second + 1500*time.Millisecond) // the margin of a lease of 40 s is 2 s
		s.expect(keys.Clients, 0)
	})
}

func TestAReaperDoesNotPollASlowGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grant(Lease{1, 1000})
		s.refuse = func(txn *kv.Txn) error {
			if time.Sleep(3 * time.Second); txn.Waives(kv.PassesLocks) && len(txn.Then) > 0 {
				t.Error("the reaper has polled")
			}
			return nil
		}
		s.reap(time.Minute)
	})
}

func TestALockedRowDelaysNoOtherLeasesEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, locked := newStore(t), time.Now().Add(3*time.Second)
		s.grant(Lease{1, 60})
		s.refuse = func(t *kv.Txn) error { // as in the store, a request waits until the lock is 8 s old
			if age := time.Since(locked); age > 0 && age < 30*time.Second && meets(t, kv.ErrLocked, rowOf(1, headerRow)) {
				time.Sleep(max(8*time.Second-age, time.Second))
				return kv.ErrLocked
			}
			return nil
		}
		var reaping sync.WaitGroup
		defer reaping.Wait()
		reaping.Go(func() { s.reap(50 * time.Second) })
		time.Sleep(4 * time.Second)
		for id := range int64(10) {
			s.grant(Lease{id + 2, 2}, fmt.Sprint(id))
		}
		time.Sleep(5 * time.Second)
		result, err := s.Do(&kv.Txn{Then: []kv.Op{get(keys.Clients)}})
		if s.must(err); len(result.Ops[0].Records) > 0 {
			t.Errorf("%d keys have outlived their leases by 3 s", len(result.Ops[0].Records))
		}
	})
}

// The lease runs out either before its rows are accepted, or before its client's next attempt after that.
func TestALeaseCanStillBeRenewedWhenItsRowsHaveBeenInDoubt(t *testing.T) {
	for _, doubt := range []time.Duration{9 * time.Second, 10 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t)
			s.grant(Lease{1, 10}, "renewed")
			s.grant(Lease{2, 10}, "abandoned")
			s.view.Rebuilt = s.read(rowOf(2, timerRow))[0].Modified + 1
			s.refuseUntil(doubt, keys.Leases, kv.ErrInDoubt)
			n := &testNode{testStore: s, began: time.Now(), lasts: doubt + 30*time.Second}
			defer n.Wait()
			keeper := NewKeeper(n.Self, n.Now)
			Reap(n, keeper)
			for n.Sleep(doubt + 9*time.Second); ; {
				if r, err := keeper.Renew(s, 1); err != nil || r.TTL != 10 {
					t.Fatalf("after %v in doubt, a renewal gave %+v, %v", doubt, r, err)
				}
				if !n.Sleep(3 * time.Second) {
					break
				}
			}
			s.expect(keys.Clients, 1)
		})
	}
}

func TestDoubtLengthensNoLeaseThatIsNewerOrRunsOutLongAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grant(Lease{1, 200}, "long")
		s.view.Rebuilt = s.read(rowOf(1, timerRow))[0].Modified + 1
		s.grant(Lease{2, 20}, "newer")
		s.refuseUntil(10*time.Second, rowsOf(1), kv.ErrInDoubt)
		var reaping sync.WaitGroup
		defer reaping.Wait()
		reaping.Go(func() { s.reap(220 * time.Second) })
		time.Sleep(25 * time.Second)
		s.expect(keys.Clients, 1)
		reaping.Wait()
		s.expect(keys.Clients, 0)
	})
}
