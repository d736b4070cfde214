package etcdapi

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/throttle"
)

// A door refuses excess requests from their headers, before gRPC gives each a goroutine. Go has no
// priorities, so thousands of those would leave the node's loop no time to finish anything.
//
// Ranges are throttled apart from the rest, since they seldom load the same nodes.
type door struct {
	Backend
	ranges, others throttle.Throttle
}

// throttle returns nil for a method that is always let in.
func (d *door) throttle(method string) *throttle.Throttle {
	switch method {
	case pb.KV_Range_FullMethodName:
		return &d.ranges
	case pb.KV_Put_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_DeleteRange_FullMethodName:
		return &d.others
	}
	return nil
}

func (d *door) admit(ctx context.Context, call *tap.Info) (context.Context, error) {
	if t := d.throttle(call.FullMethodName); t != nil && !t.Admits(time.Now()) {
		return ctx, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return ctx, nil
}

// Do implements Backend, and tells the throttle what was served and what refused.
func (d *door) Do(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
	result, err := d.Backend.Do(ctx, txn)
	method, _ := grpc.Method(ctx)
	// Costly transactions are rationed by each group, and wide ones by their coordinator, so their refusal
	// does not show that the node is overloaded.
	refused := errors.Is(err, kv.ErrOverloaded) && !errors.Is(err, kv.ErrTooManyWide) && !txn.MayBeCostly()
	if t := d.throttle(method); t != nil && (refused || err == nil) {
		t.Ended(refused)
	}
	return result, err
}
