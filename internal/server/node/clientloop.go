package node

import (
	"context"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
)

// A clientLoop is the loop as clients see it. Keys, watches, leases and the rules are all reached through one, so that a
// node which must answer no client is known by one test. The host judges the rest: whether it is a member, and in touch.
type clientLoop struct {
	*loop.Loop
	rivals *rivals
}

func (l *incarnation) clientLoop(running *loop.Loop) clientLoop { return clientLoop{running, l.rivals} }

// mayAnswer is false for good once the loop has stopped, or the node has found that it is in a second cluster.
func (c clientLoop) mayAnswer() bool { return c.Err() == nil && c.rivals.err() == nil }

// Submit is that of the loop, as are Txn and Do.
func (c clientLoop) Submit(caller route.Caller, t *kv.Txn, done func(kv.Result, error)) error {
	if !c.mayAnswer() {
		return kv.ErrUnavailable
	}
	return c.Loop.Submit(caller, t, done)
}

func (c clientLoop) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	if t.Urgent {
		return c.txnAhead(ctx, t)
	}
	if !c.mayAnswer() {
		return kv.Result{}, kv.ErrUnavailable
	}
	return c.Loop.Txn(ctx, t)
}

// txnAhead goes round the queue of clients' requests, which may be long, and sheds what finds it full.
func (c clientLoop) txnAhead(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	return askAsClient(ctx, c, func(h *host.Host, done func(kv.Result, error)) { h.Submit(ctx, t, done) })
}

func (c clientLoop) Do(ctx context.Context, start func(h *host.Host, done func(error))) error {
	_, err := askAsClient(ctx, c, func(h *host.Host, done func(struct{}, error)) {
		start(h, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// askAsClient is loop.Ask.
func askAsClient[T any](ctx context.Context, c clientLoop, start func(h *host.Host, done func(T, error))) (none T, _ error) {
	if !c.mayAnswer() {
		return none, kv.ErrUnavailable
	}
	return loop.Ask(ctx, c.Loop, start)
}

func (c clientLoop) CutOff() bool { return c.Status().CutOff }
