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
