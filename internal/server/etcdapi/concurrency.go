package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3election"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
)

// maxWaiters bounds the calls at a node that may wait for another client. Each has a watch, and several goroutines.
const maxWaiters = 4096

// recipes serves Lock and Election. Those are etcd's own code, run as a client of the other services.
type recipes struct {
	conn     *localConn
	stopping <-chan struct{}
	waiters  atomic.Int64
	lockpb.UnimplementedLockServer
	electionpb.UnimplementedElectionServer
}

// registerLeases registers the Lease service, and those that are built on it.
func registerLeases(server grpc.ServiceRegistrar, s service) {
	r, leases := &recipes{conn: newLocalConn(s.opts, false), stopping: s.opts.Watches.Done()}, &leaseService{service: s}
	pb.RegisterKVServer(r.conn, &kvService{service: s})
	pb.RegisterWatchServer(r.conn, &watchService{service: s})
	pb.RegisterLeaseServer(r.conn, leases)
	pb.RegisterLeaseServer(server, leases)
	lockpb.RegisterLockServer(server, r)
	electionpb.RegisterElectionServer(server, r)
}

// asWaiter runs a call that may wait for another client, unless too many do.
func (r *recipes) asWaiter(run func() error) error {
	defer r.waiters.Add(-1)
	if r.waiters.Add(1) > maxWaiters {
		return r.conn.opts.refuse(admission.Memory)
	}
	return run()
}

// asCaller runs a recipe with a client of its own, whose every call has the caller's rights and counts towards its bounds.
func asCaller[T any](ctx context.Context, r *recipes, run func(context.Context, *clientv3.Client) (T, error)) (T, error) {
	client := clientv3.NewCtxClient(context.WithoutCancel(ctx)) // a waiter that gives up deletes its key with this context
	client.KV = clientv3.NewKVFromKVClient(pb.NewKVClient(r.conn), client)
	client.Watcher = clientv3.NewWatchFromWatchClient(pb.NewWatchClient(r.conn), client)
	client.Lease = callersLeases{service: pb.NewLeaseClient(r.conn)}
	defer client.Close()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-r.stopping:
			cancel(rpctypes.ErrGRPCStopped)
		case <-ctx.Done():
		}
	}()
	answer, err := run(ctx, client)
	if err != nil && errors.Is(context.Cause(ctx), rpctypes.ErrGRPCStopped) {
		err = rpctypes.ErrGRPCStopped
	}
	return answer, err
}

// callersLeases is all that a recipe's session uses of leases. It is the caller who keeps them alive.
type callersLeases struct {
	clientv3.Lease
	service pb.LeaseClient
}

func (l callersLeases) Grant(ctx context.Context, seconds int64) (*clientv3.LeaseGrantResponse, error) {
	granted, err := l.service.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: seconds})
	return &clientv3.LeaseGrantResponse{ID: clientv3.LeaseID(granted.GetID())}, clientv3.ContextError(ctx, err)
}

func (callersLeases) KeepAlive(context.Context, clientv3.LeaseID) (<-chan *clientv3.LeaseKeepAliveResponse, error) {
	none := make(chan *clientv3.LeaseKeepAliveResponse)
	close(none)
	return none, nil
}

func (callersLeases) Close() error { return nil }

// recipe runs one method of a server of etcd's.
func recipe[Server, Request, Response any](
	ctx context.Context, r *recipes, server func(*clientv3.Client) Server,
	method func(Server, context.Context, Request) (Response, error), request Request,
) (Response, error) {
	return asCaller(ctx, r, func(ctx context.Context, c *clientv3.Client) (Response, error) {
		return method(server(c), ctx, request)
	})
}

// acquire runs a recipe that waits in a named queue and returns its key there, and then checks that the key is first.
func (r *recipes) acquire(ctx context.Context, name []byte, wait func() (key []byte, err error)) error {
	return r.asWaiter(func() error {
		key, err := wait()
		if err != nil {
			return err
		}
		return r.checkFirst(ctx, name, key)
	})
}

func (r *recipes) Lock(ctx context.Context, request *lockpb.LockRequest) (held *lockpb.LockResponse, err error) {
	err = r.acquire(ctx, request.Name, func() ([]byte, error) {
		held, err = recipe(ctx, r, v3lock.NewLockServer, lockpb.LockServer.Lock, request)
		return held.GetKey(), err
	})
	return held, err
}

// checkFirst returns nil if a key is the oldest in its queue. etcd's recipes wait only for the keys that were ahead at the
// start, so they also admit a waiter whose key has since been deleted and put again, or in an election, just deleted.
func (r *recipes) checkFirst(ctx context.Context, name, key []byte) error {
	oldest, err := clientv3.NewKVFromKVClient(pb.NewKVClient(r.conn), nil).Get(ctx, string(name)+"/", append(clientv3.WithFirstCreate(), clientv3.WithKeysOnly())...)
	switch {
	case err != nil:
		return rpctypes.ErrGRPCTimeout // the key has been written
	case len(oldest.Kvs) == 0 || !bytes.Equal(oldest.Kvs[0].Key, key):
		return concurrency.ErrSessionExpired
	}
	return nil
}

func (r *recipes) Unlock(ctx context.Context, request *lockpb.UnlockRequest) (*lockpb.UnlockResponse, error) {
	return recipe(ctx, r, v3lock.NewLockServer, lockpb.LockServer.Unlock, request)
}

func (r *recipes) Campaign(ctx context.Context, request *electionpb.CampaignRequest) (won *electionpb.CampaignResponse, err error) {
	err = r.acquire(ctx, request.Name, func() ([]byte, error) {
		won, err = recipe(ctx, r, v3election.NewElectionServer, electionpb.ElectionServer.Campaign, request)
		return won.GetLeader().GetKey(), err
	})
	return won, err
}

func (r *recipes) Proclaim(ctx context.Context, request *electionpb.ProclaimRequest) (*electionpb.ProclaimResponse, error) {
	return recipe(ctx, r, v3election.NewElectionServer, electionpb.ElectionServer.Proclaim, request)
}

func (r *recipes) Leader(ctx context.Context, request *electionpb.LeaderRequest) (*electionpb.LeaderResponse, error) {
	return recipe(ctx, r, v3election.NewElectionServer, electionpb.ElectionServer.Leader, request)
}

func (r *recipes) Resign(ctx context.Context, request *electionpb.ResignRequest) (*electionpb.ResignResponse, error) {
	return recipe(ctx, r, v3election.NewElectionServer, electionpb.ElectionServer.Resign, request)
}

func (r *recipes) Observe(request *electionpb.LeaderRequest, stream electionpb.Election_ObserveServer) error {
	return r.asWaiter(func() error {
		_, err := asCaller(stream.Context(), r, func(ctx context.Context, c *clientv3.Client) (any, error) {
			return nil, v3election.NewElectionServer(c).Observe(request, observer{stream, ctx})
		})
		return err
	})
}

// An observer is a stream with another context.
type observer struct {
	electionpb.Election_ObserveServer
	ctx context.Context
}

func (o observer) Context() context.Context { return o.ctx }
