package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/lessor"
)

func TestRenewalsWhoseChecksAreSlowAreNotRefusedInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueueTest(t)
		q.store.do = func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			if !txn.Urgent {
				return kv.Result{}, kv.ErrOverloaded
			}
			select {
			case <-time.After(vetPatience + 200*time.Millisecond):
				return q.store.Store.Do(ctx, txn)
			case <-ctx.Done():
				return kv.Result{}, ctx.Err()
			}
		}
		var ids []int64
		for id := range int64(300) {
			ids = append(ids, id+1)
		}
		_, leases, bob := q.asBob(nil)
		if answers, err := renewFor(bob, 10*time.Second, leases, ids...); len(answers) != len(ids) || answers[1] == 0 {
			t.Errorf("%d of %d renewals were answered, and the stream ended with %v", len(answers), len(ids), err)
		}
		time.Sleep(10 * time.Second)
	})
}

// withConfinedKeys returns a confiningNode whose leases, from 1 up, each have one of some keys.
func withConfinedKeys(t *testing.T, names ...string) queueTest {
	q := newQueueTest(t)
	q.opts.Leases = lessor.New(confiningNode{groupedNode{leasingNode{backend: q.store}, []keys.Span{keys.Users}}})
	for i, name := range names {
		if _, err := q.Put(t.Context(), &pb.PutRequest{Key: []byte(name), Lease: int64(i + 1)}); err != nil {
			t.Fatal(err)
		}
	}
	return q
}

// failScans makes reads of the keys under "eu/" fail after some time.
func (q queueTest) failScans(after time.Duration) callRoute {
	return func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
		if txn.Footprint().All.Contains(keys.User("eu/a")) {
			time.Sleep(after)
			return kv.Result{}, kv.ErrUnavailable
		}
		return q.store.Store.Do(ctx, txn)
	}
}

func TestALeaseWhoseConfinedKeysAreDownDelaysNoOtherRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withConfinedKeys(t, "eu/a", "bob/a")
		var renewed atomic.Bool
		q.store.do = func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			if txn.Footprint().Writes.Contains(ttl.TimerKey(2)) {
				renewed.Store(true)
			}
			return q.failScans(2*time.Second)(ctx, txn)
		}
		_, leases, bob := q.asBob(nil)
		if _, err := (&someRenewals{ids: []int64{1, 2}, gap: time.Millisecond}).run(bob, vetPatience/2, leases); !renewed.Load() {
			t.Errorf("the healthy lease was not renewed (%v)", err)
		}
		time.Sleep(10 * time.Second)
	})
}

func TestAStreamThatFailsFirstSendsTheAnswersThatItHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withConfinedKeys(t, "alice/a", "eu/a", "bob/a")
		_, leases, bob := q.asBob(q.failScans(5 * time.Second))
		answers, err := (&someRenewals{ids: []int64{2, 1, 2, 2, 2, 2, 3}, gap: 300 * time.Millisecond}).run(bob, time.Minute, leases)
		if len(answers) != 1 || answers[3] == 0 || !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			t.Errorf("the answers were %v, and the stream ended with %v", answers, err)
		}
		time.Sleep(10 * time.Second)
	})
}

func TestARenewalIsDeniedJustWhileItsLeaseHasAForbiddenConfinedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withConfinedKeys(t, "eu/a", "eu/a") // which leaves lease 1 with only an index row
		_, leases, bob := q.asBob(nil)
		answers, err := renewFor(bob, time.Minute, leases, 1, 2)
		if len(answers) != 1 || answers[1] == 0 || !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			t.Errorf("the answers were %v, and the stream ended with %v", answers, err)
		}
	})
}

func TestALongScanForConfinedKeysIsNotRepeatedForEachLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withConfinedKeys(t)
		var ids []int64
		for id := int64(4); len(ids) < 64; id++ {
			_, granting := q.leases.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id, TTL: 600})
			if _, err := q.Put(t.Context(), &pb.PutRequest{Key: []byte("eu/a"), Lease: id}); err != nil {
				t.Fatal(granting, err)
			}
			ids = append(ids, id)
		}
		if err := q.attach("eu/a"); err != nil { // which leaves those with only index rows
			t.Fatal(err)
		}
		var scans atomic.Int64
		_, leases, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			if txn.Footprint().All.Contains(keys.User("eu/a")) {
				scans.Add(1)
			}
			time.Sleep(vetPatience * 4 / 5)
			return q.store.Store.Do(ctx, txn)
		})
		answers, err := (&someRenewals{ids: ids, gap: time.Millisecond}).run(bob, 10*time.Second, leases)
		if len(answers) != len(ids) || scans.Load() > 2 { // the first lease is a batch
			t.Errorf("%d scans served %d renewals, and the stream ended with %v", scans.Load(), len(answers), err)
		}
	})
}

func TestARenewalDoesNotWaitForAScanOfOtherUsersConfinedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withConfinedKeys(t, "eu/bob")
		others := new(kv.Txn)
		for i := range 30_000 {
			others.Then = append(others.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User(fmt.Sprintf("eu/other/%05d", i))), Lease: 2})
		}
		if _, err := q.store.Store.Do(t.Context(), others); err != nil {
			t.Fatal(err)
		}
		_, leases, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			time.Sleep(200 * time.Millisecond)
			return q.store.Store.Do(ctx, txn)
		})
		own := auth.Grant("bob", auth.Permission{Access: auth.Write, Key: []byte("eu/bob")})
		if err := leases.opts.Auth.Change(t.Context(), auth.Caller{Operator: true}, own); err != nil {
			t.Fatal(err)
		}
		if answers, err := renewFor(bob, 2*time.Second, leases, 1); answers[1] == 0 {
			t.Errorf("the renewal had no answer: %v", err)
		}
		time.Sleep(10 * time.Second)
	})
}

func TestARenewedLeaseOutlastsAnOutageOfItsChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withConfinedKeys(t, "bob/a")
		var down atomic.Bool
		_, leases, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			for began := time.Now(); down.Load() && txn.Footprint().All.Touches(ttl.Index); time.Sleep(time.Second) {
				if time.Since(began) > 7*time.Second {
					return kv.Result{}, kv.ErrUnavailable
				}
			}
			return q.store.Store.Do(ctx, txn)
		})
		for i := range 20 {
			down.Store(i > 0)
			if answers, err := renewFor(bob, time.Second, leases, 1); answers[1] == 0 {
				t.Fatalf("renewal %d had no answer within a second: %v", i, err)
			}
		}
		if answers, _ := renewFor(bob, time.Second, leases, 2); len(answers) > 0 {
			t.Error("a lease that has never been checked was renewed")
		}
		down.Store(false)
		if err := q.attach("eu/a"); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		for _, isDown := range []bool{false, true} { // the denial stands in the next outage
			down.Store(isDown)
			if answers, _ := renewFor(bob, time.Second, leases, 1); len(answers) > 0 {
				t.Errorf("a lease with a forbidden key was renewed (in an outage: %v)", isDown)
			}
		}
		time.Sleep(time.Minute)
	})
}

func TestARenewedLeaseOutlastsAnOutageOfItsChecksThoughItsClientMoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withConfinedKeys(t, "eu/a", "eu/a") // which leaves lease 1 with only an index row
		var down atomic.Bool
		_, first, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			if down.Load() {
				return q.failScans(2*time.Second)(ctx, txn)
			}
			return q.store.Store.Do(ctx, txn)
		})
		for _, isDown := range []bool{false, true} {
			down.Store(isDown)
			if answers, err := renewFor(bob, 10*time.Second, first, 1); answers[1] == 0 {
				t.Fatalf("a renewal at the first node failed: %v", err)
			}
		}
		if answers, err := renewFor(bob, 10*time.Second, &leaseService{service: first.service}, 1); answers[1] == 0 {
			t.Errorf("the renewal at another node had no answer: %v", err)
		}
		time.Sleep(time.Minute)
	})
}

func TestALeaseIsScannedAgainOnlyOnceItHasGainedAConfinedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := withConfinedKeys(t, "eu/a", "eu/a") // which leaves lease 1 with only an index row
		var scans atomic.Int64
		_, leases, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			if txn.Footprint().All.Contains(keys.User("eu/a")) {
				scans.Add(1)
			}
			return q.store.Store.Do(ctx, txn)
		})
		for range 5 {
			if answers, err := renewFor(bob, time.Second, leases, 1); answers[1] == 0 || scans.Load() != 1 {
				t.Fatalf("after %d scans the answers were %v (%v)", scans.Load(), answers, err)
			}
		}
		if err := q.attach("eu/a"); err != nil {
			t.Fatal(err)
		}
		if _, err := renewFor(bob, time.Second, leases, 1); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			t.Errorf("the stream ended with %v", err)
		}
	})
}
