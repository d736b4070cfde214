package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/lessor"
)

// An allowed key overtakes the put's first check, and a forbidden one its second.
func TestAPutWithManyRangesSeesAForbiddenKeyThatOvertakesIt(t *testing.T) {
	q, overtaking := newQueueTest(t), []string{"port0099", "port0098-forbidden"}
	values, _, bob := q.asBob(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
		if len(txn.Footprint().Writes) > 0 && len(overtaking) > 0 {
			if err := q.attach(overtaking[0]); err != nil {
				t.Error(err)
			}
			overtaking = overtaking[1:]
		}
		return q.store.Store.Do(ctx, txn)
	})
	for i := range 100 {
		more := auth.Grant("bob", auth.Permission{Access: auth.Write, Key: fmt.Appendf(nil, "port%04d", i)})
		if err := values.opts.Auth.Change(t.Context(), auth.Caller{Operator: true}, more); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := values.Put(bob, &pb.PutRequest{Key: []byte("bob/a"), Lease: 1}); !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
		t.Errorf("with %v yet to overtake it, the put gave %v", overtaking, err)
	}
}

// Root attaches an allowed key before every step of Bob's put, and a forbidden one before one of them.
func TestAPutSeesAForbiddenKeyWhicheverStepThatOvertakes(t *testing.T) {
	for _, c := range []struct{ own, allowed, forbidden string }{
		{"bob/a", "port0039", "port0038-forbidden"},
		{"port0037", "port0039", "port0038-forbidden"},
		{"bob/a", "bob/b", "eu/forbidden"},
		{"bob/eu/a", "bob/eu/b", "eu/forbidden"},
	} {
		for step, reached := 1, true; reached; step++ {
			q, steps := newQueueTest(t), 0
			q.opts.Leases = lessor.New(confiningNode{groupedNode{leasingNode{backend: q.store}, []keys.Span{keys.Users}}})
			values, _, bob := q.asBob(nil)
			for i := range 40 {
				more := auth.Grant("bob", auth.Permission{Access: auth.Write, Key: fmt.Appendf(nil, "port%04d", i)})
				if err := values.opts.Auth.Change(t.Context(), auth.Caller{Operator: true}, more); err != nil {
					t.Fatal(err)
				}
			}
			token, _ := values.opts.Auth.Login(t.Context(), auth.Caller{}, auth.Root, "secret")
			attach := func(key string) {
				root := metadata.NewIncomingContext(t.Context(), metadata.Pairs(rpctypes.TokenFieldNameGRPC, token))
				if _, err := values.Put(root, &pb.PutRequest{Key: []byte(key), Lease: 1}); err != nil {
					t.Error(err)
				}
			}
			bob = context.WithValue(bob, routeKey{}, callRoute(func(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
				if steps++; steps == step {
					attach(c.forbidden)
				}
				attach(c.allowed)
				return q.store.Store.Do(ctx, txn)
			}))
			_, err := values.Put(bob, &pb.PutRequest{Key: []byte(c.own), Lease: 1})
			if reached = steps >= step; reached && !errors.Is(err, rpctypes.ErrGRPCPermissionDenied) || !reached && err != nil {
				t.Errorf("%v: with the forbidden key before step %d of %d, the put gave %v", c, step, steps, err)
			}
		}
	}
}
