package memory

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/network/rpc"
)

// A client can open thousands of requests at once, each as large as is allowed. Were they all taken in, they
// would fill the node's memory and then its loop, ahead of everybody else's. So a connection's large requests are
// received a few at a time, and only so many heavy ones are run at once. The rest wait in the client, held
// back by HTTP/2's flow control.
const (
	// To receive a request takes a slot. Each connection has a few of its own, which no other can take by sending
	// slowly, and the node has more for them all.
	ownSlots, sharedSlots = 4, 64
	// A request's weight is about the bytes that a node could take in for the same work. The heavy requests
	// of one connection come to at most a tenth of a second of its loop.
	lightWeight      = 32 << 10 // above this a request is heavy
	connectionWeight = 16 << 20
	// A request that takes longer than this is waiting for something else, such as a group that is down, and
	// stops counting. Otherwise it would hold up the requests for healthy groups.
	weighsFor = 500 * time.Millisecond
)

// Rules are what a gate needs to know of its server.
type Rules struct {
	// Screen is given each request while that is still empty, and its encoding. An error keeps it from being decoded.
	Screen func(request any, encoded []byte) error
	// Weigh returns the weight of a request that has been decoded.
	Weigh func(request any) int
	// Refuse returns the error for a request for which there is no room.
	Refuse func(method string) error
}

// A Gate admits the requests of all connections.
type Gate struct {
	rules Rules
	slots chan struct{}
}

// NewGate returns a gate through which nothing has passed.
func NewGate(rules Rules) *Gate {
	return &Gate{rules: rules, slots: make(chan struct{}, sharedSlots)}
}

// Admitting returns a service, for an rpc.Server, whose requests wait to be admitted. Its streams may be ended at any time.
func (g *Gate) Admitting(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Streams, service.Methods = rpc.Streams(&service), nil
	for i, method := range service.Streams {
		service.Streams[i].Handler = func(server any, stream grpc.ServerStream) error {
			conn := ConnectionOf(stream.Context())
			if conn == nil {
				return method.Handler(server, stream)
			}
			p := &passage{Stream: stream.(*rpc.Stream), gate: g, conn: conn, method: &method}
			defer p.endTurn()
			return method.Handler(server, p)
		}
	}
	return &service
}

// decode fills a request, if it passes the screen, and returns its weight.
func (g *Gate) decode(encoded []byte, request any) (weight int, err error) {
	if err := g.rules.Screen(request, encoded); err != nil {
		return 0, err
	}
	if err := rpc.Decode(encoded, request); err != nil {
		return 0, err
	}
	return max(g.rules.Weigh(request), len(encoded)), nil
}

// TryAdmit decodes a request that has arrived whole, and reports whether it may run without waiting. If it may not, it
// must be left to its handler, which waits or says why.
func (g *Gate) TryAdmit(s *rpc.Stream, encoded []byte, request any) bool {
	weight, err := g.decode(encoded, request)
	return err == nil && weight <= lightWeight && (weight <= rpc.StreamBytes || !s.Charge(weight))
}

// A passage is one request's way through the gate. It is the stream that the handler sees.
type passage struct {
	*rpc.Stream
	gate   *Gate
	conn   *Connection
	method *grpc.StreamDesc
	weight int64       // that it has of its connection's, if it is heavy
	expiry *time.Timer // releases that
}

// RecvMsg receives the request, and returns when it may run.
func (p *passage) RecvMsg(request any) error {
	if !p.method.ClientStreams { // or else it may have nothing to say for hours
		slot, err := p.takeSlot()
		if err != nil {
			return err
		}
		defer func() { <-slot }()
	}
	weight, err := p.receive(request)
	if err == nil && weight > lightWeight && !p.method.ClientStreams {
		err = p.awaitTurn(min(int64(weight), connectionWeight))
	}
	if err == nil && !p.method.ServerStreams {
		err = p.Commit()
	}
	return err
}

// awaitTurn returns when a heavy request may run.
func (p *passage) awaitTurn(weight int64) error {
	if err := p.conn.heavy.Acquire(p.Context(), weight); err != nil {
		return status.FromContextError(err).Err()
	}
	p.weight, p.expiry = weight, time.AfterFunc(weighsFor, func() { p.conn.heavy.Release(weight) })
	return nil
}

// endTurn follows the request's answer. A write goes on although its client has left, so it then counts until it expires.
func (p *passage) endTurn() {
	if p.expiry != nil && p.Err() == nil && p.expiry.Stop() {
		p.conn.heavy.Release(p.weight)
	}
}

// receive decodes the request, if there is room to keep it, and returns its weight.
func (p *passage) receive(request any) (weight int, err error) {
	encoded, err := p.Receive()
	if err == nil {
		weight, err = p.gate.decode(encoded, request)
	}
	if p.Charge(weight) && weight > rpc.StreamBytes { // a smaller one was allowed for when its headers were admitted
		return 0, p.gate.rules.Refuse(p.Method())
	}
	return weight, err
}

// takeSlot returns the slots of which it has taken one.
func (p *passage) takeSlot() (chan struct{}, error) {
	select {
	case p.conn.slots <- struct{}{}:
		return p.conn.slots, nil
	default:
	}
	select {
	case p.conn.slots <- struct{}{}:
		return p.conn.slots, nil
	case p.gate.slots <- struct{}{}:
		return p.gate.slots, nil
	case <-p.Context().Done():
		return nil, status.FromContextError(p.Context().Err()).Err()
	}
}

// SendMsg implements grpc.ServerStream.
func (p *passage) SendMsg(response any) error { return p.conn.budget.Send(p.Stream, response) }

// Attach passes an allocation to the response that it is for, which must then be sent through a Gate, or by Send.
func (h *Allocation) Attach(response proto.Message) {
	switch {
	case h == nil:
	case h.conn == &h.budget.stranger: // its requests have no passage
		h.Release()
	default:
		h.budget.attached.Store(response, h)
	}
}

// Send sends a response, which holds whatever is attached to it until it has left.
func (b *Budget) Send(s *rpc.Stream, response any) error {
	attached, found := b.attached.LoadAndDelete(response)
	if !found {
		return s.SendMsg(response)
	}
	h := attached.(*Allocation)
	message, err := rpc.Encode(nil, response)
	if err != nil {
		h.Release()
		return err
	}
	h.Ready(len(message))
	return s.Send(message, h.Release)
}
