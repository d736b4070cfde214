package etcdapi

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/network/rpc"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/server/auth"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// This file gives each request of the KV service its class, and holds it to its user's rate. The other services have
// neither, so a lease or a lock is never lost for waiting its turn.

// The metadata that a client may send.
const classKey, tagKey = "shapeshift-class", "shapeshift-tag"

var errNoSuchClass = status.Error(codes.InvalidArgument, "shapeshift: "+classKey+" must be batch or normal")

// terms are what a request is served on.
type terms struct {
	auth.Quota
	invalid bool // its class is not known
}

// termsOf combines a request's class with its user's quota. A client can only lower its class.
func termsOf(class string, quota auth.Quota) terms {
	quota.Batch = quota.Batch || class == "batch"
	return terms{quota, class != "" && class != "batch" && class != "normal"}
}

// terms returns those of a call that has no context.
func (s *session) terms(stream *rpc.Stream) terms {
	class, _ := stream.Header(classKey)
	if rules := s.opts.Auth.Version(); rules.HasQuotas() {
		return termsOf(class, rules.QuotaOf(s.callerOf(stream)))
	}
	return termsOf(class, auth.Quota{})
}

func firstValue(ctx context.Context, name string) string {
	if values := metadata.ValueFromIncomingContext(ctx, name); len(values) > 0 {
		return values[0]
	}
	return ""
}

// serve is run, on the terms of a client's request.
func (s *kvService) serve(ctx context.Context, q query) (_ kv.Result, _ *memory.Allocation, err error) {
	var quota auth.Quota
	if rules := s.opts.Auth.Version(); rules.HasQuotas() {
		quota = rules.QuotaOf(callerOf(ctx))
	}
	t := termsOf(firstValue(ctx, classKey), quota)
	if t.invalid {
		return kv.Result{}, nil, errNoSuchClass
	}
	fresh := !hasFirstAttempt(ctx) // or else its session has seen to these
	if fresh && s.opts.Hot.On() {
		began := time.Now()
		defer func() { s.sample(ctx, q, err, time.Since(began)) }()
	}
	if fresh && t.Limits() {
		if err := s.awaitRate(ctx, q.txn()); err != nil {
			return kv.Result{}, nil, err
		}
	}
	q.batch = t.Batch
	return s.run(ctx, q)
}

// awaitRate returns once a transaction is within its user's rate.
func (s *kvService) awaitRate(ctx context.Context, txn *kv.Txn) error {
	left, ok := timeLeft(ctx.Deadline())
	if !ok {
		left = math.MaxInt64
	}
	operations, written := usage(txn)
	wait, verdict := s.opts.Auth.Spend(callerOf(ctx), max(operations, 1), written, left)
	if verdict == admission.Refuse {
		s.opts.count(admission.Quota)
		return kv.ErrOverloaded
	}
	if wait == 0 {
		return nil
	}
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// usage returns the gets, puts and deletes of a transaction, and the bytes that it puts, in its larger branches.
func usage(txn *kv.Txn) (operations, written int) {
	for _, branch := range [...][]kv.Op{txn.Then, txn.Else} {
		n, bytes := 0, 0
		for i := range branch {
			switch op := &branch[i]; op.Kind {
			case kv.OpTxn:
				inner, innerBytes := usage(op.Txn)
				n, bytes = n+inner, bytes+innerBytes
			case kv.OpPut:
				n, bytes = n+1, bytes+len(op.Span.Start)+len(op.Value)
			default:
				n++
			}
		}
		operations, written = max(operations, n), max(written, bytes)
	}
	return operations, written
}
