package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/lessor"
)

// A confiningNode has policies that confine some of Bob's keys, and some others.
type confiningNode struct{ groupedNode }

func (confiningNode) Self() plan.NodeID { return 1 }

func (confiningNode) Membership() *membership.View {
	return &membership.View{Leases: true, Version: version.At(version.Latest), Policies: policy.Table{{Prefix: "bob/eu/", Sites: []plan.Site{"a"}}, {Prefix: "eu/", Sites: []plan.Site{"a"}}}}
}

func TestPutsOfAllowedKeysStarveNoRestrictedUser(t *testing.T) {
	const ranges = 300 // more than a write compares
	for _, writer := range []string{auth.Root, "bob"} {
		for _, key := range []string{"bob/eu/a", fmt.Sprintf("port%04d", ranges-1)} {
			synctest.Test(t, func(t *testing.T) {
				q := newQueueTest(t)
				q.opts.Leases = lessor.New(confiningNode{groupedNode{leasingNode{backend: q.store}, []keys.Span{keys.Users}}})
				values, leases, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
					time.Sleep(100 * time.Millisecond)
					return q.store.Store.Do(ctx, txn)
				})
				for i := range ranges {
					more := auth.Grant("bob", auth.Permission{Access: auth.Write, Key: fmt.Appendf(nil, "port%04d", i)})
					if err := values.opts.Auth.Change(t.Context(), auth.Caller{Operator: true}, more); err != nil {
						t.Fatal(err)
					}
				}
				token, _ := values.opts.Auth.Login(t.Context(), auth.Caller{}, writer, "secret")
				other, stop := context.WithTimeout(metadata.NewIncomingContext(t.Context(), metadata.Pairs(rpctypes.TokenFieldNameGRPC, token)), 10*time.Second)
				defer stop()
				var writing sync.WaitGroup
				writing.Go(func() {
					var err error
					for ; err == nil && other.Err() == nil; time.Sleep(70 * time.Millisecond) {
						_, err = values.Put(other, &pb.PutRequest{Key: []byte(key), Lease: 1})
					}
					if !errors.Is(err, rpctypes.ErrGRPCLeaseNotFound) {
						t.Errorf("the puts of %s by %s ended with %v", key, writer, err)
					}
				})
				_, put := values.Put(bob, &pb.PutRequest{Key: []byte("bob/a"), Lease: 1})
				if _, revocation := leases.LeaseRevoke(bob, &pb.LeaseRevokeRequest{ID: 1}); put != nil || revocation != nil {
					t.Errorf("beside puts of %s by %s, Bob's put gave %v, and his revocation %v", key, writer, put, revocation)
				}
				writing.Wait()
				q.expectKey(key, false)
			})
		}
	}
}

func TestAPutEndsTheTurnOfACallThatHasDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueueTest(t)
		values, _, bob := q.asBob(nil)
		if turn, err := ttl.LockAttaching(q.leaseStore(t.Context()), 1); turn.Began == 0 {
			t.Fatal("no turn was taken:", err)
		}
		if _, err := values.Put(bob, &pb.PutRequest{Key: []byte("bob/a"), Lease: 1}); err != nil {
			t.Error(err)
		}
	})
}

func TestAnOvertakenCheckDoesNotBlameALeaseOfTheOtherBranch(t *testing.T) {
	q := newQueueTest(t)
	values, _, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
		if len(txn.Footprint().Writes) > 0 {
			_ = q.attach("alice/a")
		}
		return q.store.Store.Do(ctx, txn)
	})
	put := func(lease int64) []*pb.RequestOp {
		return []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("bob/a"), Lease: lease}}}}
	}
	if _, err := values.Txn(bob, &pb.TxnRequest{Success: put(1), Failure: put(99)}); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("it gave %v", err)
	}
}

func TestARenewalDoesNotPassByACheckThatBeganBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueueTest(t)
		_, leases, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
			defer time.Sleep(150 * time.Millisecond)
			defer q.attach("alice/a")
			return q.store.Store.Do(ctx, txn)
		})
		stream := &someRenewals{ids: []int64{1, 1}, gap: 100 * time.Millisecond}
		if _, err := stream.run(bob, time.Minute, leases); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
			t.Errorf("the stream ended with %v", err)
		}
		time.Sleep(time.Second) // in which the refusal looks for a pass to delete
	})
}
