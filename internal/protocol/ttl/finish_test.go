package ttl

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A siteNode is the only node of one of three sites. It suspects no other, even one that has stopped.
type siteNode struct {
	*testNode
	id plan.NodeID
}

func (n siteNode) Self() plan.NodeID        { return n.id }
func (n siteNode) Failing(plan.NodeID) bool { return false }

// reapInThreeSites runs a reaper in each for some time. The function that it returns waits for them.
func (s *testStore) reapInThreeSites(d time.Duration) (wait func()) {
	s.view.Members = []membership.Member{{ID: 1, Site: "a"}, {ID: 2, Site: "b"}, {ID: 3, Site: "c"}}
	n := &testNode{testStore: s, began: time.Now(), lasts: d}
	for _, m := range s.view.Members {
		site := siteNode{n, m.ID}
		Reap(site, NewKeeper(site.Self, site.Now))
	}
	return n.Wait
}

// grantLarge grants lease 1, with many keys.
func (s *testStore) grantLarge(seconds int64, count int) {
	s.grant(Lease{1, seconds})
	t := new(kv.Txn)
	for i := range count {
		t.Then = append(t.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User(fmt.Sprintf("k%06d", i))), Lease: 1})
	}
	t, err := Attaching(s, t)
	s.must(err)
	s.must(doAll(s, t.Then))
}

// slowDeletions makes each write of clients' keys take some time. It returns how many keys each has had.
func (s *testStore) slowDeletions(d time.Duration) (sizes func() []int) {
	var mu sync.Mutex
	var all []int
	s.refuse = func(t *kv.Txn) error {
		if written := t.Footprint().Writes.Within(keys.Clients); len(written) > 0 {
			mu.Lock()
			all = append(all, len(written))
			mu.Unlock()
			time.Sleep(d)
		}
		return nil
	}
	return func() []int {
		mu.Lock()
		defer mu.Unlock()
		return slices.Clone(all)
	}
}

func (s *testStore) expectPieces(sizes []int, count int) {
	s.t.Helper()
	sum := 0
	for _, size := range sizes {
		sum += size
	}
	if sum != count || slices.Max(sizes) > pieceKeys {
		s.t.Errorf("%d keys were deleted by writes of %v", count, sizes)
	}
	s.expect(keys.Clients, 0)
	s.expect(Index, 0)
	s.expect(Rows(), 0)
}

const largeKeys = atomicKeys + 2*pieceKeys + 10

func TestOneReaperDeletesALargeLeaseInPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grantLarge(2, largeKeys)
		sizes := s.slowDeletions(600 * time.Millisecond)
		s.reapInThreeSites(9 * time.Second)()
		s.expectPieces(sizes(), largeKeys)
	})
}

func TestAClientLeavesALargeLeaseToWhoeverIsFinishingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grantLarge(1000, largeKeys)
		sizes := s.slowDeletions(600 * time.Millisecond)
		n := &testNode{testStore: s, began: time.Now(), lasts: time.Minute}
		n.Go(func() { _, _ = Revoke(n, 1) })
		time.Sleep(time.Second)
		_, err := Finish(n, 1)
		s.must(err)
		s.expectPieces(sizes(), largeKeys)
		n.Wait()
	})
}

func TestALargeLeaseIsFinishedWhereverItsFinisherStopped(t *testing.T) {
	for _, pieces := range []int{1, 5, 6} {
		synctest.Test(t, func(t *testing.T) {
			s, writes := newStore(t), 0
			s.grantLarge(1000, largeKeys)
			s.refuse = func(t *kv.Txn) error {
				if t.Footprint().Writes.Touches(keys.Clients) {
					writes++
				}
				if writes > pieces {
					return kv.ErrUnavailable
				}
				return nil
			}
			_, _ = Revoke(s, 1)
			left, sizes := len(s.read(keys.Clients)), s.slowDeletions(0)
			if left != largeKeys-pieces*pieceKeys {
				t.Fatalf("%d pieces have left %d keys", pieces, left)
			}
			_, err := Finish(&testNode{testStore: s, began: time.Now(), lasts: time.Minute}, 1)
			s.must(err)
			s.expectPieces(sizes(), left)
		})
	}
}

func TestTwentyThousandKeysGoInOneWrite(t *testing.T) {
	s := newStore(t)
	s.grantLarge(1000, atomicKeys)
	sizes := s.slowDeletions(0)
	_, err := Revoke(s, 1)
	if s.must(err); !slices.Equal(sizes(), []int{atomicKeys}) {
		t.Errorf("they took writes of %v", sizes())
	}
}

// grantCrowd grants many leases of 2 s, each with a key. Each write of the store then takes a round trip.
func (s *testStore) grantCrowd(count int64, trip time.Duration) (ops *atomic.Int64) {
	for id := range count {
		s.grant(Lease{id + 1, 2}, fmt.Sprint("crowd/", id))
	}
	ops = new(atomic.Int64)
	s.refuse = func(t *kv.Txn) error {
		if t.Footprint().Writes.Touches(Rows()) {
			ops.Add(int64(len(t.Then)))
			time.Sleep(trip)
		}
		return nil
	}
	return ops
}

func TestACrowdOfLeasesDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 4 * crowdWorkers * maxBatch
		s := newStore(t)
		s.grant(Lease{-1, 3}, "other")
		s.grantCrowd(crowd, 400*time.Millisecond)
		var reaping sync.WaitGroup
		reaping.Go(func() { s.reap(9 * time.Second) })
		time.Sleep(4250 * time.Millisecond) // its TTL and margin, one look, and two writes
		s.expect(keys.Point(keys.User("other")), 0)
		if len(s.read(keys.Clients)) == 0 {
			t.Error("the crowd was too small to be in the way")
		}
		reaping.Wait()
		s.expect(keys.Clients, 0)
	})
}

// The trips vary how long a reaper sees nothing between a round's seals and its ends.
func TestNoReaperRepeatsTheWorkOfOneThatIsBehind(t *testing.T) {
	for _, trip := range []time.Duration{400 * time.Millisecond, 550 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const crowd = 4 * crowdWorkers * maxBatch
			s := newStore(t)
			ops := s.grantCrowd(crowd, trip)
			s.reapInThreeSites(5 * time.Second)()
			if s.expect(keys.Clients, 0); ops.Load() != 2*crowd {
				t.Errorf("with trips of %v, %d leases took %d operations, where each needs two", trip, crowd, ops.Load())
			}
		})
	}
}

func TestANodesReapersRunFewHeavyTransactionsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leases, each = fewLeases, pieceKeys / 2
		s := newStore(t)
		for id := range int64(leases) {
			s.grant(Lease{id + 1, 2}, numbered(fmt.Sprint(id, "/"), each)...)
		}
		var running atomic.Int64
		s.refuse = func(txn *kv.Txn) error {
			written := int64(len(txn.Footprint().Writes.Within(keys.Clients)))
			if now := running.Add(written); now > heavyKeys {
				t.Errorf("%d keys are being deleted at once", now)
			}
			time.Sleep(time.Duration(min(written, 300)) * time.Millisecond)
			running.Add(-written)
			return nil
		}
		s.reap(5 * time.Second)
		s.expect(keys.Clients, 0)
	})
}
