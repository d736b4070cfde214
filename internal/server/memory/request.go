package memory

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
)

// A client can open thousands of requests at once, each as large as is allowed. Were they all taken in, they
// would fill the node's memory and then its loop, ahead of everybody else's. So a connection's requests are
// received a few at a time, and only so many heavy ones are run at once. The rest wait in the client, held
// back by HTTP/2's flow control.
const (
	// StreamWindow is how much of a request may be sent before the node asks for it. It is gRPC's least.
	StreamWindow = 64 << 10
	// MaxStreams bounds a connection's open requests, and so those first parts, and the small answers that it
	// leaves unread. A client waits by itself to send more.
	MaxStreams = 8192

	// A request's size is not known until it has been received, so that takes a slot. Each connection has a
	// few of its own, which no other can take by sending slowly, and the node has more for them all.
	ownSlots, sharedSlots = 4, 64
	// A request's weight is about the bytes that a node could take in for the same work. The heavy requests
	// of one connection come to at most a tenth of a second of its loop.
	lightWeight      = 32 << 10
	connectionWeight = 16 << 20
	runningWeight    = 48 << 20  // of all connections
	receivedWeight   = 192 << 20 // of those and the ones that wait for them; any more are refused
	// A request that takes longer than this is waiting for something else, such as a group that is down, and
	// stops counting. Otherwise it would hold up the requests for healthy groups.
	weighsFor = 500 * time.Millisecond
)

// A gate admits the requests of all connections.
type gate struct {
	slots             chan struct{}
	running, received *semaphore.Weighted
	weigh             func(request any) int
	refusal           error
}

// Admitting returns a service whose unary methods wait for their turn. weigh is given each request. One for
// which there is no room to wait gets refusal.
func Admitting(service grpc.ServiceDesc, weigh func(request any) int, refusal error) *grpc.ServiceDesc {
	g := &gate{
		slots: make(chan struct{}, sharedSlots), weigh: weigh, refusal: refusal,
		running: semaphore.NewWeighted(runningWeight), received: semaphore.NewWeighted(receivedWeight),
	}
	service.Methods = slices.Clone(service.Methods)
	for i := range service.Methods {
		handle := service.Methods[i].Handler
		service.Methods[i].Handler = func(
			server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor,
		) (any, error) {
			conn := ConnectionOf(ctx)
			if conn == nil {
				return handle(server, ctx, receive, interceptor)
			}
			a := &admission{gate: g, conn: conn, ctx: ctx, receive: receive}
			defer a.end()
			return handle(server, ctx, a.admit, interceptor)
		}
	}
	return &service
}

// An admission is one request's way through the gate.
type admission struct {
	*gate
	conn    *Connection
	ctx     context.Context
	receive func(any) error

	weight int64
	expiry *time.Timer // releases the weight; nil unless a heavy request has been admitted
}

// admit receives the request, and returns when it may run.
func (a *admission) admit(request any) error {
	slot := a.takeSlot()
	defer func() { <-slot }()
	if err := a.receive(request); err != nil {
		return err
	}
	if a.weight = int64(min(a.weigh(request), connectionWeight)); a.weight <= lightWeight {
		return nil
	}
	if !a.received.TryAcquire(a.weight) {
		return a.refusal
	}
	err := a.conn.heavy.Acquire(a.ctx, a.weight)
	if err == nil {
		if err = a.running.Acquire(a.ctx, a.weight); err != nil {
			a.conn.heavy.Release(a.weight)
		}
	}
	if err != nil {
		a.received.Release(a.weight)
		return status.FromContextError(err).Err()
	}
	a.expiry = time.AfterFunc(weighsFor, a.release)
	return nil
}

// takeSlot returns the slots of which it has taken one. It need not watch the context: the connection's own
// slots all become free when it closes.
func (a *admission) takeSlot() chan struct{} {
	select {
	case a.conn.slots <- struct{}{}:
		return a.conn.slots
	default:
	}
	select {
	case a.conn.slots <- struct{}{}:
		return a.conn.slots
	case a.slots <- struct{}{}:
		return a.slots
	}
}

// end follows the handler. A write goes on although its client has left, so it then counts until it expires.
func (a *admission) end() {
	if a.expiry != nil && a.ctx.Err() == nil && a.expiry.Stop() {
		a.release()
	}
}

func (a *admission) release() {
	a.running.Release(a.weight)
	a.conn.heavy.Release(a.weight)
	a.received.Release(a.weight)
}
