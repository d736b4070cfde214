package memory

import (
	"context"
	"slices"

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

	maxReceiving = 64
	// A request's weight is about the bytes that a node could take in for the same work. The heavy requests
	// of one connection come to at most a tenth of a second of its loop.
	lightWeight = 32 << 10
	maxWeight   = 16 << 20
)

// Admitting returns a service whose unary methods wait for their connection's turn. weigh is given each request.
func Admitting(service grpc.ServiceDesc, weigh func(request any) int) *grpc.ServiceDesc {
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
			a := &admission{conn: conn, ctx: ctx, receive: receive, weigh: weigh}
			defer a.end()
			return handle(server, ctx, a.admit, interceptor)
		}
	}
	return &service
}

// An admission is one request's place in its connection.
type admission struct {
	conn    *Connection
	ctx     context.Context
	receive func(any) error
	weigh   func(any) int
	weight  int64 // that it holds
}

// admit receives the request, and returns when it may run.
func (a *admission) admit(request any) error {
	a.conn.receiving <- struct{}{} // those that hold the tokens give them up when the connection closes
	defer func() { <-a.conn.receiving }()
	if err := a.receive(request); err != nil {
		return err
	}
	weight := int64(min(a.weigh(request), maxWeight))
	if weight <= lightWeight {
		return nil
	}
	if err := a.conn.heavy.Acquire(a.ctx, weight); err != nil {
		return status.FromContextError(err).Err()
	}
	a.weight = weight
	return nil
}

func (a *admission) end() {
	if a.weight > 0 {
		a.conn.heavy.Release(a.weight)
	}
}
