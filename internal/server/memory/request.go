package memory

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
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
	runningWeight    = 48 << 20 // of all connections
	// A request that takes longer than this is waiting for something else, such as a group that is down, and
	// stops counting. Otherwise it would hold up the requests for healthy groups.
	weighsFor = 500 * time.Millisecond
)

// A gate admits the requests of all connections.
type gate struct {
	slots             chan struct{}
	running, received *semaphore.Weighted
	weigh             func(request any) int
	refuse            func() error
}

// Admitting returns a service whose unary methods wait to be admitted. weigh is given each request. One for
// which there is no room to wait gets the error that refuse returns.
func Admitting(service grpc.ServiceDesc, weigh func(request any) int, refuse func() error) *grpc.ServiceDesc {
	g := &gate{
		slots: make(chan struct{}, sharedSlots), weigh: weigh, refuse: refuse,
		running: semaphore.NewWeighted(runningWeight), received: semaphore.NewWeighted(admission.MaxReceivedWeight),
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
			p := &passage{gate: g, conn: conn, ctx: ctx, receive: receive}
			defer p.end()
			return handle(server, ctx, p.admit, interceptor)
		}
	}
	return &service
}

// A passage is one request's way through the gate.
type passage struct {
	*gate
	conn    *Connection
	ctx     context.Context
	receive func(any) error

	weight int64
	expiry *time.Timer // releases the weight; nil unless a heavy request has been admitted
}

// admit receives the request, and returns when it may run.
func (p *passage) admit(request any) error {
	slot := p.takeSlot()
	defer func() { <-slot }()
	if err := p.receive(request); err != nil {
		return err
	}
	if p.weight = int64(min(p.weigh(request), connectionWeight)); p.weight <= lightWeight {
		return nil
	}
	if !p.received.TryAcquire(p.weight) {
		return p.refuse()
	}
	err := p.conn.heavy.Acquire(p.ctx, p.weight)
	if err == nil {
		if err = p.running.Acquire(p.ctx, p.weight); err != nil {
			p.conn.heavy.Release(p.weight)
		}
	}
	if err != nil {
		p.received.Release(p.weight)
		return status.FromContextError(err).Err()
	}
	p.expiry = time.AfterFunc(weighsFor, p.release)
	return nil
}

// takeSlot returns the slots of which it has taken one. It need not watch the context: the connection's own
// slots all become free when it closes.
func (p *passage) takeSlot() chan struct{} {
	select {
	case p.conn.slots <- struct{}{}:
		return p.conn.slots
	default:
	}
	select {
	case p.conn.slots <- struct{}{}:
		return p.conn.slots
	case p.slots <- struct{}{}:
		return p.slots
	}
}

// end follows the handler. A write goes on although its client has left, so it then counts until it expires.
func (p *passage) end() {
	if p.expiry != nil && p.ctx.Err() == nil && p.expiry.Stop() {
		p.release()
	}
}

func (p *passage) release() {
	p.running.Release(p.weight)
	p.conn.heavy.Release(p.weight)
	p.received.Release(p.weight)
}
