package loop

import (
	"context"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/server/monotonic"
)

type outcome[T any] struct {
	value T
	err   error
}

// A request carries one transaction to the host.
type request struct {
	caller route.Caller
	txn    *kv.Txn
	at     clock.Instant
	finish func(kv.Result, error)
}

func replyTo[T any](l *Loop, reply chan<- outcome[T]) func(T, error) {
	return func(value T, err error) {
		if l.Err() == nil {
			reply <- outcome[T]{value, err}
		}
	}
}

// Submit queues a transaction, and never waits. The caller must then call Wake, which may follow many.
//
// Unless Submit fails or the loop stops, finish is called once, on the loop, and must not block. What it is given
// may be shown to a client only if Err is still nil afterwards.
func (l *Loop) Submit(caller route.Caller, t *kv.Txn, finish func(kv.Result, error)) error {
	if l.Err() != nil {
		return kv.ErrUnavailable
	}
	select {
	case l.requests <- request{caller, t, monotonic.Now(), finish}:
		return nil
	default:
		l.CountRefusal(admission.Overload)
		return kv.ErrOverloaded
	}
}

// Txn runs a transaction. If ctx ends first it returns ctx's error, and the outcome is unknown.
func (l *Loop) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	reply := make(chan outcome[kv.Result], 1)
	if err := l.Submit(ctx, t, replyTo(l, reply)); err != nil {
		return kv.Result{}, err
	}
	l.Wake()
	o, _ := await(ctx, l, reply)
	return o.value, o.err
}

// CountRefusal counts a request that was refused before it reached the host, to be logged and exported with the rest.
func (l *Loop) CountRefusal(reason admission.Reason) { l.refused[reason].Add(1) }

func await[T any](ctx context.Context, l *Loop, reply <-chan outcome[T]) (o outcome[T], answered bool) {
	select {
	case o = <-reply:
		return o, true
	case <-ctx.Done():
		return outcome[T]{err: ctx.Err()}, false
	case <-l.stopped:
		if len(reply) > 0 {
			return <-reply, true
		}
		return outcome[T]{err: kv.ErrUnknown}, false
	}
}

// Ask calls start on the loop, and waits until the host calls done, in that iteration or a later one.
func Ask[T any](ctx context.Context, l *Loop, start func(h *host.Host, done func(T, error))) (T, error) {
	reply := make(chan outcome[T], 1)
	var none T
	select {
	case l.tasks <- func(h *host.Host) { start(h, replyTo(l, reply)) }:
		l.nudge()
	case <-ctx.Done():
		return none, ctx.Err()
	case <-l.stopped:
		return none, kv.ErrUnavailable
	}
	o, _ := await(ctx, l, reply)
	return o.value, o.err
}

// Read returns what get returns when called on the loop.
func Read[T any](ctx context.Context, l *Loop, get func(*host.Host) T) (T, error) {
	return Ask(ctx, l, func(h *host.Host, done func(T, error)) { done(get(h), nil) })
}

// Do is Ask for a call that has no result.
func (l *Loop) Do(ctx context.Context, start func(h *host.Host, done func(error))) error {
	_, err := Ask(ctx, l, func(h *host.Host, done func(struct{}, error)) {
		start(h, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// Self returns the node's ID.
func (l *Loop) Self() plan.NodeID { return l.config.Host.Self }

// Status returns a recent status of the host, without waiting for the loop. It must not be modified.
func (l *Loop) Status() *host.Status { return l.status.Load() }

// Membership returns the newest membership view that the host has.
func (l *Loop) Membership() *membership.View { return l.members.Load() }

// SetMembership gives the host a membership view, unless it has a newer one.
func (l *Loop) SetMembership(r *membership.View) {
	if !r.Supersedes(l.Membership()) {
		return
	}
	// The only error is that the loop has stopped.
	_ = l.Do(context.Background(), func(h *host.Host, done func(error)) {
		l.adopt(r)
		h.SetMembership(r)
		done(nil)
	})
}
