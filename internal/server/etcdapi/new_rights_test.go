package etcdapi

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestARenewedLeaseOutlastsAnOutageOfItsChecksThoughItsUserGainsARight(t *testing.T) {
	if knownbug.Fails(t, "bug-first-check-in-an-outage.md", `the renewal after the grant had no answer`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		q := withConfinedKeys(t, "eu/a", "eu/a") // which leaves lease 1 with only an index row
		var down atomic.Bool
		_, leases, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			if down.Load() {
				return q.failScans(2*time.Second)(ctx, txn)
			}
			return q.store.Store.Do(ctx, txn)
		})
		for _, isDown := range []bool{false, true} {
			down.Store(isDown)
			if answers, err := renewFor(bob, 10*time.Second, leases, 1); answers[1] == 0 {
				t.Fatalf("a renewal before the grant failed: %v", err)
			}
		}
		more := auth.Grant("bob", auth.Permission{Access: auth.Write, Key: []byte("unrelated")})
		if err := leases.opts.Auth.Change(t.Context(), auth.Caller{Operator: true}, more); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second) // for the node to renew its copy of the rules
		if answers, err := renewFor(bob, 10*time.Second, leases, 1); answers[1] == 0 {
			t.Errorf("the renewal after the grant had no answer: %v", err)
		}
		time.Sleep(time.Minute)
	})
}
