package etcdapi

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
)

// A passTest has Bob, who may write only one of the keys that are confined under "eu/".
type passTest struct {
	queueTest
	values *kvService
	bob    context.Context
	down   atomic.Bool            // the group of those keys
	onScan atomic.Pointer[func()] // runs once, after the next read of them
}

func withPassTest(t *testing.T, test func(*passTest)) {
	synctest.Test(t, func(t *testing.T) {
		p := &passTest{queueTest: withConfinedKeys(t)}
		p.values, _, p.bob = p.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			if p.down.Load() {
				return p.failScans(7*time.Second)(ctx, txn)
			}
			result, err := p.store.Store.Do(ctx, txn)
			if txn.Footprint().All.Contains(keys.User("eu/a")) {
				if after := p.onScan.Swap(nil); after != nil {
					(*after)()
				}
			}
			return result, err
		})
		p.change(auth.Grant("bob", auth.Permission{Access: auth.Write, Key: []byte("eu/bob")}))
		test(p)
		time.Sleep(time.Minute)
	})
}

func (p *passTest) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *passTest) change(edit auth.Edit) {
	p.t.Helper()
	p.must(p.values.opts.Auth.Change(p.t.Context(), auth.Caller{Operator: true}, edit))
}

func (p *passTest) putAsBob(key string) error {
	_, err := p.values.Put(p.bob, &pb.PutRequest{Key: []byte(key), Lease: 1})
	return err
}

func (p *passTest) putAsRoot(key string) error {
	token, err := p.values.opts.Auth.Login(p.t.Context(), auth.Caller{}, auth.Root, "secret")
	if err != nil {
		return err
	}
	root := metadata.NewIncomingContext(p.t.Context(), metadata.Pairs(rpctypes.TokenFieldNameGRPC, token))
	_, err = p.values.Put(root, &pb.PutRequest{Key: []byte(key), Lease: 1})
	return err
}

// renews reports whether a node that has never seen lease 1 renews it for Bob within a second.
func (p *passTest) renews() bool {
	answers, _ := renewFor(p.bob, time.Second, &leaseService{service: p.values.service}, 1)
	synctest.Wait()
	return answers[1] != 0
}

func (p *passTest) expectInOutage(want bool, when string) {
	p.t.Helper()
	p.down.Store(true)
	defer p.down.Store(false)
	if got := p.renews(); got != want {
		p.t.Errorf("%s, a renewal in an outage succeeded: %v", when, got)
	}
	time.Sleep(20 * time.Second)
}

func TestAUsersOwnPutLetsItRenewInAnOutageThatComesBeforeItsFirstRenewal(t *testing.T) {
	withPassTest(t, func(p *passTest) {
		p.must(p.putAsBob("eu/bob"))
		p.expectInOutage(true, "after Bob's put")
		p.must(p.putAsRoot("eu/bob"))
		p.expectInOutage(true, "after another user's put of Bob's key")
	})
}

func TestNoPassOutlastsTheAttachingOfAForbiddenKey(t *testing.T) {
	for _, forbidden := range []string{"eu/a", "alice/a"} {
		withPassTest(t, func(p *passTest) {
			p.must(p.putAsBob("eu/bob"))
			p.must(p.putAsRoot(forbidden))
			who := p.values.writerOf(p.bob)
			expectNone := func(when string) {
				if has, err := who.HasPass(p.leaseStore(p.t.Context()), 1); has || err != nil {
					p.t.Errorf("%s, Bob has a pass (%v)", when, err)
				}
				p.expectInOutage(false, when)
			}
			expectNone("with " + forbidden)
			_, err := who.Join(p.leaseStore(p.t.Context()), []int64{1}) // as a put does before its check
			p.must(err)
			expectNone("in a new claim")
		})
	}
}

func TestACheckThatAForbiddenKeyOvertakesStoresNoPass(t *testing.T) {
	withPassTest(t, func(p *passTest) {
		p.must(p.putAsRoot("eu/bob"))
		p.expectInOutage(false, "before any check")
		p.onScan.Store(new(func() { _ = p.putAsRoot("eu/a") }))
		if !p.renews() {
			p.t.Error("the renewal that came before the key failed")
		}
		p.expectInOutage(false, "after that check")
	})
}

func TestAPassIsOnlyForTheRightsThatEarnedIt(t *testing.T) {
	withPassTest(t, func(p *passTest) {
		p.must(p.putAsBob("eu/bob"))
		p.change(auth.Revoke("bob", []byte("eu/bob"), nil))
		p.expectInOutage(false, "without the right")
	})
}

// A recovery can lose the deletion of a writer list, and keep the key that it was for.
func TestARefusalDeletesAPassThatIsWrong(t *testing.T) {
	withPassTest(t, func(p *passTest) {
		p.must(p.putAsBob("eu/bob"))
		store := p.leaseStore(p.t.Context())
		heedless, err := ttl.Attaching(store, &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User("eu/a")), Lease: 1}}})
		p.must(err)
		_, err = store.Do(heedless)
		p.must(err)
		if p.renews() {
			p.t.Error("the pass stood in for a check that could be made")
		}
		p.expectInOutage(false, "after a refusal")
	})
}
