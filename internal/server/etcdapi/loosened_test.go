package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// An allowed key overtakes the put's first check, and a forbidden one its second.
func TestAPutWithManyRangesSeesAForbiddenKeyThatOvertakesIt(t *testing.T) {
	if knownbug.Fails(t, "bug-revoke-unchecked.md", `the put gave <nil>`) {
		return
	}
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
