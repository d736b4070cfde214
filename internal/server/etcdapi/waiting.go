package etcdapi

import (
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
)

// retryAfter is a waiter's pause after a step that has failed.
const retryAfter = 500 * time.Millisecond

// The reasons for which a waiter ends its own watch.
var (
	errSeenEnough = errors.New("the watch has served its purpose")
	errWatchLost  = errors.New("the watch was cancelled")
)

// passing reports whether an error comes of an outage or an overload.
func passing(err error) bool {
	return errors.Is(err, kv.ErrUnavailable) || errors.Is(err, kv.ErrUnknown) || errors.Is(err, kv.ErrOverloaded) || errors.Is(err, kv.ErrLocked)
}

// pause returns nil after a while, unless the call or the node ends first.
func (s *service) pause(ctx context.Context) error {
	select {
	case <-time.After(retryAfter):
		return nil
	case <-s.opts.Watches.Done():
		return rpctypes.ErrGRPCStopped
	case <-ctx.Done():
		return readError(ctx.Err())
	}
}

// readPatiently is read for a call that waits anyway. Like a watch, it outlasts an outage unless it requires a leader.
func (s *service) readPatiently(ctx context.Context, txn func() *kv.Txn) (kv.Result, *memory.Allocation, error) {
	for {
		result, allocation, err := s.run(ctx, query{txn: txn})
		if err == nil {
			return result, allocation, nil
		}
		if !passing(err) || errors.Is(err, kv.ErrUnavailable) && requiresLeader(ctx) {
			return result, nil, readError(err)
		}
		if err := s.pause(ctx); err != nil {
			return result, nil, err
		}
	}
}

// follow runs one watch as the caller, and gives its events to each. It returns nil once that returns errSeenEnough, or if
// the watch is lost. Either way the caller should read again, which also shows whether it still may.
//
// The memory that is attached to a response is released when each returns, unless that has detached it.
func (s *service) follow(ctx context.Context, create *pb.WatchCreateRequest, each func(*pb.WatchResponse) error) error {
	switch err := (&watchService{service: *s}).Watch(&ownWatch{ctx: ctx, budget: s.opts.Memory, create: create, each: each}); err {
	case errSeenEnough:
		return nil
	case errWatchLost, errWatchAccess, errWatchMemory:
		return s.pause(ctx)
	default:
		return err
	}
}

// An ownWatch is a stream of the Watch service whose client is follow.
type ownWatch struct {
	pb.Watch_WatchServer
	ctx    context.Context
	budget *memory.Budget
	create *pb.WatchCreateRequest // until it has been received
	each   func(*pb.WatchResponse) error
}

func (w *ownWatch) Context() context.Context { return w.ctx }

func (w *ownWatch) Recv() (*pb.WatchRequest, error) {
	create := w.create
	if w.create = nil; create == nil {
		return nil, io.EOF
	}
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}, nil
}

func (w *ownWatch) Send(r *pb.WatchResponse) error {
	defer func() { w.budget.Detach(r).Release() }()
	switch {
	case r.Canceled:
		return errWatchLost
	case len(r.Events) > 0:
		return w.each(r)
	}
	return nil
}
