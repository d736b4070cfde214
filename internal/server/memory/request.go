package memory

import (
	"cmp"
	"container/list"
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
)

// A client can open thousands of requests at once, each as large as is allowed. Were they all taken in, they
// would fill the node's memory and then its loop, ahead of everybody else's. So a connection's requests are
// received a few at a time, and only so many heavy ones are run at once. The rest wait in the client, held
// back by HTTP/2's flow control.
const (
	// StreamWindow is how much of a request may be sent before the node asks for it. It is gRPC's least.
	StreamWindow = 64 << 10
	// MaxStreams bounds a connection's open requests. A client waits by itself to send more.
	MaxStreams = 8192

	// A request's size is not known until it has been received, so that takes a slot. Each connection has a
	// few of its own, which no other can take by sending slowly, and the node has more for them all.
	ownSlots, sharedSlots = 4, 64
	// A request's weight is about the bytes that a node could take in for the same work. The heavy requests
	// of one connection come to at most a tenth of a second of its loop.
	lightWeight      = 32 << 10
	slightWeight     = 8 << 10 // above this a light request waits too, but only for others of its connection
	connectionWeight = 16 << 20
	runningWeight    = 48 << 20 // of all connections
	// A request that takes longer than this is waiting for something else, such as a group that is down, and
	// stops counting. Otherwise it would hold up the requests for healthy groups.
	weighsFor = 500 * time.Millisecond
	// Each request gets a goroutine, and Go has no priorities: after every time slice the node's loop waits for all that
	// are ready to run. So a connection gives way once it has started or woken so many.
	mostReady = 32
)

// Rules are what a gate needs to know of its server.
type Rules struct {
	// Largest is the size of the largest request that gRPC receives.
	Largest int
	// Screen is given each request while that is still empty, and its encoding. An error keeps it from being decoded.
	Screen func(request any, encoded []byte) error
	// Weigh returns the weight of a request that has been decoded.
	Weigh func(request any) int
	// Refuse returns the error for a request for which there is no room.
	Refuse func() error
}

// A Gate admits the requests of all connections. Its server must use Codec, and call Announce as its tap handle.
type Gate struct {
	rules             Rules
	slots             chan struct{}
	running, received *semaphore.Weighted
	methods           map[string]bool // by their full names
}

// NewGate returns a gate that has no service yet.
func NewGate(rules Rules) *Gate {
	return &Gate{
		rules: rules, slots: make(chan struct{}, sharedSlots), methods: make(map[string]bool),
		running: semaphore.NewWeighted(runningWeight), received: semaphore.NewWeighted(admission.MaxReceivedWeight),
	}
}

// Admitting returns a service whose requests wait to be admitted. Its streams must change nothing, since they may
// be ended at any time.
//
// The unary methods become streams of one message each way, which is how gRPC runs them anyway. Only so does the
// gate see their responses leave. They are not given to a unary interceptor.
func (g *Gate) Admitting(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Streams = slices.Clone(service.Streams)
	for _, method := range service.Methods {
		handle := func(server any, stream grpc.ServerStream) error {
			response, err := method.Handler(server, stream.Context(), stream.RecvMsg, nil)
			if err != nil {
				return err
			}
			return stream.SendMsg(response)
		}
		service.Streams = append(service.Streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: handle})
	}
	service.Methods = nil
	for i, method := range service.Streams {
		g.methods["/"+service.ServiceName+"/"+method.StreamName] = true
		service.Streams[i].Handler = func(server any, stream grpc.ServerStream) error {
			conn := ConnectionOf(stream.Context())
			if conn == nil {
				return method.Handler(server, stream)
			}
			p := &passage{ServerStream: stream, gate: g, conn: conn, method: &method}
			p.begin()
			defer p.end()
			return method.Handler(server, p)
		}
	}
	return &service
}

// headersKey is the key of a context's value: what the request's headers take, if that is more than usual.
type headersKey struct{}

// Announce is given a request as soon as its headers have been read. It refuses one whose connection holds too much.
func (g *Gate) Announce(ctx context.Context, call *tap.Info) (context.Context, error) {
	const usualHeaders, headerBytes = 2 << 10, 128
	conn := ConnectionOf(ctx)
	if conn == nil || ctx.Err() != nil {
		return ctx, nil
	}
	a := &conn.account
	a.ledger.relieve()
	if a.ledger.exceeded(a.holds()) {
		return ctx, g.rules.Refuse()
	}
	if !g.methods[call.FullMethodName] {
		return ctx, status.Errorf(codes.Unimplemented, "unknown method %.200s", call.FullMethodName)
	}
	a.mu.Lock()
	if a.announced >= mostReady {
		a.mu.Unlock()
		runtime.Gosched()
		if ctx.Err() != nil { // gRPC will start no handler, which is what ends the count
			return ctx, nil
		}
		a.mu.Lock()
	}
	a.announced++
	a.mu.Unlock()
	bytes := 0
	for name, values := range call.Header {
		for _, value := range values {
			bytes += headerBytes + len(name) + len(value)
		}
	}
	if bytes > usualHeaders {
		ctx = context.WithValue(ctx, headersKey{}, bytes)
	}
	return ctx, nil
}

// A passage is one request's way through the gate. It is the stream that the handler sees.
type passage struct {
	grpc.ServerStream
	gate   *Gate
	conn   *Connection
	method *grpc.StreamDesc
	in     incoming

	weight int64
	expiry *time.Timer // releases the weight; nil unless it has taken any

	// Guarded by the account's lock.
	overhead, bytes int           // what the stream is counted for, and its request
	allowed         int           // how much more of it the client may have sent
	element         *list.Element // nil unless it is endable
	refusal         error         // set once it has been ended from outside its handler
	users           int           // its handler, and its responses that are unsent
}

func (p *passage) begin() {
	answerUncompressed(p.Context())
	headers, _ := p.Context().Value(headersKey{}).(int)
	a := &p.conn.account
	a.mu.Lock()
	a.announced--
	p.overhead, p.users, p.element = streamBytes+headers, 1, a.endable.PushBack(p)
	a.known += p.overhead
	p.count(0, StreamWindow)
	a.settle()
}

// count sets what the request is counted for. The caller has the account's lock, as for the next three.
func (p *passage) count(bytes, allowed int) {
	if a := &p.conn.account; p.refusal == nil {
		a.known += bytes - p.bytes
		a.allowed += allowed - p.allowed
		p.bytes, p.allowed = bytes, allowed
	}
}

// keep makes the request one that cannot be ended.
func (p *passage) keep() {
	if p.element != nil {
		p.conn.account.endable.Remove(p.element)
		p.element = nil
	}
}

// drop stops counting the request. It may be repeated.
func (p *passage) drop() {
	a := &p.conn.account
	if a.writing.Load() {
		a.lingeringAllowed += p.allowed
	}
	a.known -= p.bytes
	a.allowed -= p.allowed
	p.bytes, p.allowed = 0, 0
	p.keep()
}

func (p *passage) leave() {
	if p.users--; p.users == 0 {
		a := &p.conn.account
		if a.known -= p.overhead; a.writing.Load() {
			a.lingeringKnown += p.overhead
		}
	}
}

// interrupt gives the client its refusal, which ends the stream's context and so whatever the handler waits for.
// If only the context were ended, gRPC would report a request that it is receiving as cancelled.
func (p *passage) interrupt() {
	stream, ok := grpc.ServerTransportStreamFromContext(p.Context()).(interface{ WriteStatus(*status.Status) error })
	if !ok || stream.WriteStatus(status.Convert(p.refusal)) != nil && p.Context().Err() == nil {
		_ = p.conn.Close()
	}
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
	if err == nil && weight > slightWeight && !p.method.ClientStreams {
		err = p.awaitTurn(min(int64(weight), connectionWeight))
	}
	if err != nil {
		return err
	}
	a := &p.conn.account
	a.mu.Lock()
	defer a.mu.Unlock()
	if p.refusal != nil {
		return p.refusal // this may reach the client before interrupt does
	}
	if !p.method.ServerStreams {
		p.keep()
	}
	return nil
}

// receive decodes the request, if there is room to keep it, and returns its weight.
func (p *passage) receive(request any) (weight int, err error) {
	rules, a := &p.gate.rules, &p.conn.account
	a.mu.Lock()
	p.count(0, rules.Largest+StreamWindow)
	a.settle()

	p.in = incoming{request: request.(proto.Message), screen: rules.Screen}
	err = p.ServerStream.RecvMsg(&p.in)
	if err = cmp.Or(err, p.in.refusal); err == nil {
		weight = max(rules.Weigh(request), p.in.bytes)
	}
	p.in.request = nil

	a.mu.Lock()
	a.unclaimed -= p.in.bytes
	if p.method.ClientStreams || err != nil {
		p.count(weight, StreamWindow)
	} else {
		p.count(weight, 0)
	}
	if over := a.settle(); over && weight > streamBytes { // a smaller one was allowed for when it was announced
		return 0, rules.Refuse()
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

// awaitTurn returns when a request of more than slightWeight may run.
func (p *passage) awaitTurn(weight int64) error {
	ctx, g := p.Context(), p.gate
	if weight <= lightWeight {
		if err := p.conn.heavy.Acquire(ctx, weight); err != nil {
			return status.FromContextError(err).Err()
		}
		p.weight = weight
		p.expiry = time.AfterFunc(weighsFor, p.release)
		return nil
	}
	if !g.received.TryAcquire(weight) {
		return g.rules.Refuse()
	}
	err := p.conn.heavy.Acquire(ctx, weight)
	if err == nil {
		if err = g.running.Acquire(ctx, weight); err != nil {
			p.conn.heavy.Release(weight)
		}
	}
	if err != nil {
		g.received.Release(weight)
		return status.FromContextError(err).Err()
	}
	p.weight = weight
	p.expiry = time.AfterFunc(weighsFor, p.release)
	return nil
}

// SendMsg sends a response, which holds its memory until gRPC has written it.
func (p *passage) SendMsg(response any) error {
	out := &outgoing{response: response.(proto.Message), passage: p}
	if attached, found := p.conn.budget.attached.LoadAndDelete(response); found {
		out.allocation = attached.(*Allocation)
	}
	err := p.ServerStream.SendMsg(out)
	// gRPC drops, without freeing it, a response that is queued just after its stream has been reset. It ends the
	// context before it queues the reset, so while that lasts the response is ahead, and will be freed.
	if err != nil || p.Context().Err() != nil {
		out.release()
	}
	return err
}

// queued counts a response that has been encoded, until sent.
func (p *passage) queued(out *outgoing, bytes int) {
	a := &p.conn.account
	a.mu.Lock()
	if out.unsent = true; out.allocation == nil {
		out.bytes = min(bytes, mostUnsent)
	}
	p.users++
	a.unsent++
	a.known += out.bytes
	a.settle()
}

func (p *passage) sent(out *outgoing) {
	a := &p.conn.account
	a.mu.Lock()
	if out.unsent {
		out.unsent = false
		a.unsent--
		a.sent++
		a.known -= out.bytes
		p.leave()
	}
	a.settle()
}

// end follows the handler. A write goes on although its client has left, so it then counts until it expires.
func (p *passage) end() {
	if p.expiry != nil && p.Context().Err() == nil && p.expiry.Stop() {
		p.release()
	}
	a := &p.conn.account
	a.mu.Lock()
	if p.refusal == nil { // another goroutine may still be receiving, and must count nothing more
		p.refusal = context.Canceled
	}
	p.drop()
	p.leave()
	a.settle()
}

func (p *passage) release() {
	p.conn.heavy.Release(p.weight)
	if p.weight > lightWeight {
		p.gate.running.Release(p.weight)
		p.gate.received.Release(p.weight)
	}
}
