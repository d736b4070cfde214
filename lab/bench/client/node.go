package client

import (
	"context"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

const (
	// Fixed windows turn off gRPC's bandwidth probing, which costs a ping for nearly every answer.
	windowBytes    = 16 << 20
	maxAnswerBytes = 256 << 20

	// A paused or powered-off node closes no connection, so only a probe can tell that it is gone.
	probeInterval = 200 * time.Millisecond
	probeTimeout  = time.Second
)

// node is the connection to one node.
type node struct {
	ctx    context.Context
	conn   *grpc.ClientConn
	kv     pb.KVClient
	ready  atomic.Bool // a copy of the connection's state, which has a lock
	silent atomic.Bool
	reads  atomic.Pointer[readScope]
}

// readScope holds the reads in flight, so that they can go elsewhere when the node falls silent.
type readScope struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func dialNode(ctx context.Context, address string) (*node, error) {
	conn, err := grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(),
		grpc.WithIdleTimeout(0),
		grpc.WithDisableRetry(),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxAnswerBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: time.Second},
			MinConnectTimeout: 5 * time.Second,
		}))
	if err != nil {
		return nil, err
	}
	n := &node{ctx: ctx, conn: conn, kv: pb.NewKVClient(conn)}
	n.newReadScope()
	return n, nil
}

func (n *node) connected() bool { return n.ready.Load() }
func (n *node) healthy() bool   { return n.ready.Load() && !n.silent.Load() }

func (n *node) try(deadline time.Time, call Call, write bool) error {
	parent := n.ctx
	if !write {
		parent = n.reads.Load().ctx
	}
	ctx, cancel := context.WithDeadline(parent, deadline)
	defer cancel()
	return call(ctx, n.kv)
}

// watch keeps ready and silent current until the site is closed.
func (n *node) watch() {
	probing := make(chan struct{})
	go func() {
		defer close(probing)
		n.probe()
	}()
	for n.ctx.Err() == nil {
		n.conn.Connect()
		state := n.conn.GetState()
		n.ready.Store(state == connectivity.Ready)
		if state != connectivity.Idle {
			n.conn.WaitForStateChange(n.ctx, state)
		}
	}
	<-probing
}

// probe takes any reply as a sign of life, even one that says there is no health service.
// A node that says it is not serving is avoided too, but keeps its reads.
func (n *node) probe() {
	health := grpc_health_v1.NewHealthClient(n.conn)
	for {
		select {
		case <-n.ctx.Done():
			return
		case <-time.After(probeInterval):
		}
		ctx, cancel := context.WithTimeout(n.ctx, probeTimeout)
		reply, err := health.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		cancel()
		timedOut := status.Code(err) == codes.DeadlineExceeded
		n.silent.Store(timedOut || reply.GetStatus() == grpc_health_v1.HealthCheckResponse_NOT_SERVING)
		if timedOut {
			n.newReadScope()
		}
	}
}

func (n *node) newReadScope() {
	scope := &readScope{}
	scope.ctx, scope.cancel = context.WithCancel(n.ctx)
	if old := n.reads.Swap(scope); old != nil {
		old.cancel()
	}
}
