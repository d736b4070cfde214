package etcdapi

// Every call passes the gate, whether it has come by gRPC or as JSON. The steps are always in this order:
//
//  1. Its sender must have the right. So a call that is refused has waited in no line with others, and has been charged to nobody.
//  2. Its connection, and the memory that it holds, are counted as its user's.
//  3. It waits for its user's rate.
//  4. It waits for a turn, if nothing further on would make it.
//
// Whatever else is scarce is divided by package share among the same senders. Nothing is exempt for the keys that it uses.
// A session passes the plainest gets and writes by itself (direct.go): those that need no step but the first two.

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/server/memory"
	"github.com/shapeshift-kv/shapeshift/internal/server/share"
)

const (
	// longestTurnWait is how long a call waits for its turn before it is refused: half of a client's usual timeout.
	longestTurnWait = 4 * time.Second
	// A node takes only so many changes to holds a second, after a burst.
	holdChangesPerSecond, holdChangesInBurst = 5, 64
)

var (
	// The records are a round trip or two away.
	recordsWidths = share.Widths{Connection: 32, Party: 64, All: 256}
	// The node answers some calls by itself, in microseconds.
	localWidths = share.Widths{Connection: 2, Party: 8, All: 32}
	// Senders take single turns at the pace of changes to holds.
	paceWidths = share.Widths{Connection: 1, Party: 1}
)

// A Gate has the lanes that a node's gRPC server and its gateway share.
type Gate struct {
	records, holds, reflection, status, measuring share.Lane
	holdPace                                      *rate.Limiter
}

// NewGate returns a gate through which nothing has passed.
func NewGate() *Gate {
	return &Gate{holdPace: rate.NewLimiter(holdChangesPerSecond, holdChangesInBurst)}
}

// senderOf returns who has sent a call, as far as the node's copy of the rules can tell.
func (o *Options) senderOf(ctx context.Context) (from share.Sender) {
	if conn := memory.ConnectionOf(ctx); conn != nil {
		from.Connection = conn.ID
	}
	if rules := o.Auth.Version(); rules.Restricts() {
		from.Party.User, from.Root = rules.Identify(callerOf(ctx))
	} else {
		from.Party.Connection = from.Connection
	}
	return from
}

// claim counts a connection as that of the user who has sent a call on it. It reports false if that has closed it.
func (o *Options) claim(ctx context.Context) bool {
	claimed := memory.ConnectionOf(ctx).Claim(o.senderOf(ctx).Party.User)
	if !claimed {
		o.count(admission.Memory)
	}
	return claimed
}

// gated is a registrar that puts every method of its services behind the gate.
type gated struct {
	grpc.ServiceRegistrar
	*service
}

func (g gated) RegisterService(desc *grpc.ServiceDesc, implementation any) {
	ruleOf := func(name string) (_ rule, refusal error) {
		r, listed := methods["/"+desc.ServiceName+"/"+name]
		if listed {
			return r, nil
		}
		invariant.Check(partlyServed[desc.ServiceName] != "", "every method that is served has a rule at the gate")
		return r, unimplemented(partlyServed[desc.ServiceName])
	}
	guarded := *desc
	guarded.Methods, guarded.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, m := range desc.Methods {
		r, refusal := ruleOf(m.MethodName)
		intercept := g.unary(r)
		guarded.Methods[i].Handler = func(server any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			if refusal != nil {
				return nil, refusal
			}
			return m.Handler(server, ctx, decode, intercept)
		}
	}
	for i, m := range desc.Streams {
		r, refusal := ruleOf(m.StreamName)
		guarded.Streams[i].Handler = func(server any, stream grpc.ServerStream) error {
			if refusal != nil {
				return refusal
			}
			return g.stream(r, stream, func(s grpc.ServerStream) error { return m.Handler(server, s) })
		}
	}
	g.ServiceRegistrar.RegisterService(&guarded, implementation)
}

func (s *service) unary(r rule) grpc.UnaryServerInterceptor {
	serve := func(ctx context.Context, request any, handle grpc.UnaryHandler) (any, error) {
		leave, err := s.pass(ctx, r, request)
		if err != nil {
			return nil, err
		}
		if leave != nil {
			defer leave()
		}
		response, err := handle(ctx, request)
		if err == nil && r.lists {
			err = s.charge(ctx, response.(proto.Message))
		}
		return response, err
	}
	return func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if ctx = s.opts.arrived(ctx); r.patient {
			return serve(ctx, request, handle)
		}
		return s.opts.inTime(ctx, time.Now(), func(ctx context.Context) (any, error) { return serve(ctx, request, handle) })
	}
}

func (s *service) stream(r rule, stream grpc.ServerStream, handle func(grpc.ServerStream) error) (err error) {
	serve := func(ctx context.Context) (any, error) {
		gated := &gatedStream{ServerStream: stream, service: s, ctx: ctx, rule: r}
		defer gated.endTurn()
		return nil, handle(gated)
	}
	if r.patient {
		_, err = serve(stream.Context())
	} else {
		_, err = s.opts.inTime(stream.Context(), time.Now(), serve)
	}
	return err
}

// A gatedStream takes each of a stream's requests through the gate. A turn lasts until the answer is ready, so that a client
// that does not read holds none.
type gatedStream struct {
	grpc.ServerStream
	*service
	ctx   context.Context
	rule  rule
	leave func() // is set only in a lane, whose handlers send and receive on one goroutine
}

func (s *gatedStream) Context() context.Context { return s.ctx }

func (s *gatedStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	leave, err := s.pass(s.Context(), s.rule, request)
	if leave != nil {
		s.leave = leave
	}
	return err
}

func (s *gatedStream) SendMsg(response any) error {
	s.endTurn()
	return s.ServerStream.SendMsg(response)
}

func (s *gatedStream) endTurn() {
	if s.leave != nil {
		s.leave()
		s.leave = nil
	}
}

// pass returns when a request may run. If it has taken a turn, it returns what ends that. Its error is the client's.
func (s *service) pass(ctx context.Context, r rule, request any) (leave func(), err error) {
	if r.note != nil {
		r.note(ctx, &s.opts, request)
	}
	if !s.opts.Auth.Open() {
		err = s.checkAndCharge(ctx, r, request)
	}
	if err == nil && r.lane != atItsWork {
		leave, err = s.awaitTurn(ctx, r.lane)
	}
	switch {
	case err == nil:
		return leave, nil
	case r.queue:
		return nil, queueError(readError(err))
	}
	return nil, readError(err)
}

func (s *service) checkAndCharge(ctx context.Context, r rule, request any) error {
	var n need
	var valid bool
	if r.need != nil {
		n, valid = r.need(&s.opts, request)
	}
	if valid {
		if err := s.permit(ctx, n.right); err != nil {
			return err
		}
	}
	if !s.opts.claim(ctx) {
		return kv.ErrOverloaded
	}
	if !valid || n.Operations == 0 {
		return nil
	}
	return s.awaitRate(ctx, n.Usage)
}

func (s *service) awaitTurn(ctx context.Context, l lane) (leave func(), err error) {
	g, from := s.opts.Gate, s.opts.senderOf(ctx)
	switch l {
	case ofReflection:
		return s.enter(ctx, &g.reflection, from, localWidths)
	case ofHolds:
		if leave, err = s.enter(ctx, &g.holds, from, paceWidths); err != nil {
			return nil, err
		}
		patient, cancel := context.WithTimeout(ctx, longestTurnWait)
		err = g.holdPace.Wait(patient)
		cancel()
		if leave(); err != nil {
			s.opts.count(admission.Overload)
			return nil, kv.ErrOverloaded
		}
	}
	return s.enter(ctx, &g.records, from, recordsWidths)
}

// enter is that of a lane, but refuses a call that has waited too long.
func (s *service) enter(ctx context.Context, l *share.Lane, from share.Sender, w share.Widths) (leave func(), err error) {
	patient, cancel := context.WithTimeout(ctx, longestTurnWait)
	defer cancel()
	if leave, err = l.Enter(patient, from, w); errors.Is(err, context.DeadlineExceeded) {
		s.opts.count(admission.Overload)
		return nil, kv.ErrOverloaded
	}
	return leave, err
}

// charge counts an answer against the memory for those, or refuses its call if there is no room.
func (s *service) charge(ctx context.Context, response proto.Message) error {
	if size := proto.Size(response); size > triflingBytes {
		allocation, fits := s.opts.Memory.Charge(ctx, size)
		if !fits {
			return s.opts.refuse(admission.Memory)
		}
		allocation.Attach(response)
	}
	return nil
}
