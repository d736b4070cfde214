package etcdapi

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// A throttledBackend keeps the throttles by which a session refuses excess requests from their headers, before they
// cost the node's loop anything.
//
// Ranges are throttled apart from the rest, since they seldom load the same nodes.
type throttledBackend struct {
	Backend
	ranges, others lockedThrottle
}

func newThrottledBackend(backend Backend) *throttledBackend {
	return &throttledBackend{Backend: backend, others: lockedThrottle{index: 1}}
}

type lockedThrottle struct {
	mu       sync.Mutex
	throttle admission.Throttle
	index    int // in a connection's Senders
}

// admits also reports whether the throttle is open. conn may be nil, here and below.
func (t *lockedThrottle) admits(conn *memory.Connection) (admitted, open bool) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if conn == nil {
		return t.throttle.Admits(now), t.throttle.Open()
	}
	return t.throttle.AdmitsFrom(&conn.Senders[t.index], now), t.throttle.Open()
}

// ended notes that so many requests have been served, or else refused.
func (t *lockedThrottle) ended(conn *memory.Connection, requests int, refused bool) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	for range requests {
		if conn == nil {
			t.throttle.Ended(refused)
		} else {
			t.throttle.EndedFrom(&conn.Senders[t.index], refused, now)
		}
	}
}

// throttle returns nil for a method that is always let in.
func (b *throttledBackend) throttle(method string) *lockedThrottle {
	switch method {
	case pb.KV_Range_FullMethodName:
		return &b.ranges
	case pb.KV_Put_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_DeleteRange_FullMethodName:
		return &b.others
	}
	return nil
}

// A caller is a request's context as a txn.Client, so that connections take turns in the coordinator's queues.
type caller struct {
	context.Context
	connection uint64
}

func (c caller) Connection() uint64 { return c.connection }

// Do implements Backend, and tells the throttle what was served and what refused.
func (b *throttledBackend) Do(ctx context.Context, txn *kv.Txn) (kv.Result, error) {
	conn := memory.ConnectionOf(ctx)
	if conn != nil {
		ctx = caller{ctx, conn.ID}
	}
	result, err := b.Backend.Do(ctx, txn)
	method, _ := grpc.Method(ctx)
	refused := showsOverload(txn, err)
	if t := b.throttle(method); t != nil && (refused || err == nil) {
		t.ended(conn, 1, refused)
	}
	return result, err
}

// showsOverload reports whether a transaction's error is a reason to let fewer others in. Costly transactions are
// limited by each group, and wide ones by their coordinator. A contended one has only waited for its own keys, as it
// does on an idle node while some group is down. Those that keep values are limited by their leader. A backlogged one
// has met a full group on a node that has time for others.
func showsOverload(txn *kv.Txn, err error) bool {
	return errors.Is(err, kv.ErrOverloaded) && !errors.Is(err, kv.ErrTooManyWide) && !errors.Is(err, kv.ErrContended) &&
		!errors.Is(err, kv.ErrBacklogged) && !txn.MayBeCostly() && !txn.KeepsValues()
}
