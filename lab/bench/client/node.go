package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/lab/bench/unary"
)

const (
	dialTimeout = 5 * time.Second
	redialPause = 100 * time.Millisecond

	// A paused or powered-off node closes no connection, so only a probe can tell that it is gone.
	probeInterval = 200 * time.Millisecond
	probeTimeout  = time.Second
)

// node is the way to one node.
type node struct {
	address string
	site    *Site
	conn    atomic.Pointer[unary.Conn] // nil while there is none
	avoided atomic.Bool                // it is connected, but silent or not serving
}

func (n *node) healthy() bool { return n.conn.Load() != nil && !n.avoided.Load() }

// keepConnected returns when ctx ends.
func (n *node) keepConnected(ctx context.Context) {
	for ctx.Err() == nil {
		dialing, cancel := context.WithTimeout(ctx, dialTimeout)
		conn, err := unary.Dial(dialing, n.address)
		cancel()
		if err == nil {
			context.AfterFunc(ctx, conn.Close)
			n.use(conn)
		}
		select {
		case <-time.After(redialPause):
		case <-ctx.Done():
		}
	}
}

// use offers a connection to requests until it is retired. Any reply to a probe is a sign of life,
// even one that says there is no health service.
func (n *node) use(conn *unary.Conn) {
	var probing sync.WaitGroup
	defer probing.Wait()
	defer n.conn.Store(nil)
	probing.Go(func() {
		for {
			n.probe(conn)
			select {
			case <-time.After(probeInterval):
			case <-conn.Retired():
				return
			}
		}
	})
	n.conn.Store(conn)
	<-conn.Retired()
}

func (n *node) probe(conn *unary.Conn) {
	var reply healthpb.HealthCheckResponse
	answers := conn.Answers()
	opts := unary.Options{Deadline: time.Now().Add(probeTimeout)}
	err := conn.Invoke(healthpb.Health_Check_FullMethodName, &healthpb.HealthCheckRequest{}, &reply, opts)
	// A node that answers others is only slow. Sending its reads again would double the load.
	unanswered := status.Code(err) == codes.DeadlineExceeded || status.Code(err) == codes.ResourceExhausted
	silent := unanswered && conn.Answers() == answers
	n.avoided.Store(silent || err == unary.ErrNotSent || reply.Status == healthpb.HealthCheckResponse_NOT_SERVING)
	if silent && slices.ContainsFunc(n.site.nodes, (*node).healthy) {
		conn.AbandonReads()
	}
}
