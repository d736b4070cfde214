package etcdapi

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestARenewedLeaseOutlastsAnOutageOfItsChecksThoughItsUserGainsARight(t *testing.T) {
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

func TestARenewalNeedsNoEarlierCheckOfConfinedKeysThatItsRoleCoveredWhenTheyWerePut(t *testing.T) {
	withPassTest(t, func(p *passTest) {
		p.change(auth.Grant("bob", auth.Permission{Access: auth.Write, Key: []byte("eu/app/"), End: []byte("eu/app0")}))
		time.Sleep(time.Second) // for the node to renew its copy of the rules
		p.must(p.putAsRoot("eu/app/a"))
		p.must(p.putAsRoot("eu/app/"))
		p.expectInOutage(true, "with keys that only root has put")
		p.change(auth.Revoke("bob", []byte("eu/bob"), nil))
		p.expectInOutage(true, "after the loss of another right")
		p.must(p.putAsRoot("eu/app0"))
		p.expectInOutage(false, "with the first key beyond the role")
		if p.renews() {
			p.t.Error("Bob renewed a lease with a key that he may not write")
		}
	})
}

func TestAnIndexRowNamesNoConfinedKeyThatARoleNames(t *testing.T) {
	withPassTest(t, func(p *passTest) {
		p.must(p.putAsBob("eu/bob"))
		result, err := p.store.Store.Do(p.t.Context(), &kv.Txn{Then: []kv.Op{{Span: ttl.Index}}})
		p.must(err)
		if len(result.Ops[0].Records) == 0 {
			p.t.Fatal("the index is empty")
		}
		for _, row := range result.Ops[0].Records {
			if ttl.Names(row.Key, row.Value, keys.Set{keys.Prefix(keys.User("eu/"))}) {
				p.t.Errorf("the row %q names the key", row.Key)
			}
		}
	})
}

func TestALeaseIsRenewedInAnOutageByARightThatIsNewerThanItsConfinedKey(t *testing.T) {
	if knownbug.Fails(t, "bug-first-check-in-an-outage.md", `before any check, a renewal in an outage succeeded: false`) {
		return
	}
	withPassTest(t, func(p *passTest) {
		p.must(p.putAsRoot("eu/app/a"))
		p.change(auth.Grant("bob", auth.Permission{Access: auth.Write, Key: []byte("eu/app/"), End: []byte("eu/app0")}))
		time.Sleep(time.Second) // for the node to renew its copy of the rules
		p.expectInOutage(true, "before any check")
	})
}
