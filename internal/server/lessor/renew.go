package lessor

import (
	"context"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

// Beyond MaxWaiting renewals at a node, more are refused. Each has a goroutine.
const MaxWaiting = 1 << 16

// A Renewed is the outcome of a renewal.
type Renewed struct {
	ttl.Renewal
	Err error
}

// Renew starts a lease's TTL afresh, and calls done, which must not block, from another goroutine.
// Unless permitted is nil, that is called first, and its error is the outcome.
func (l *Lessor) Renew(id int64, permitted func() error, done func(Renewed)) error {
	if l.waiting.Add(1) > MaxWaiting {
		l.waiting.Add(-1)
		return kv.ErrOverloaded
	}
	go func() {
		var r Renewed
		if permitted != nil {
			r.Err = permitted()
		}
		if r.Err == nil {
			r.Renewal, r.Err = l.renew(id)
		}
		r.ID = id
		l.waiting.Add(-1)
		done(r)
	}()
	return nil
}

// renew says that a lease has ended only once its keys are gone.
func (l *Lessor) renew(id int64) (ttl.Renewal, error) {
	mayBeLost := l.Screens()
	r, err := l.keeper.Renew(l.RenewalStore(), id)
	if err != nil || r.TTL != 0 {
		return r, err
	}
	if !r.Sealed && !mayBeLost {
		return r, nil
	}
	defer l.finishing.Add(-1)
	if l.finishing.Add(1) > maxFinishing {
		return r, kv.ErrOverloaded
	}
	r.Revision, err = l.confirmEnd(context.Background(), id, mayBeLost)
	return r, err
}
