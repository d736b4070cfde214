package txn

import "github.com/shapeshift-kv/shapeshift/internal/base/kv"

// A Warranted is a route.Caller whose right to write may end. Each of its requests names the last revision at which it may
// take effect, and no leader logs it later. So one that was held up on its way cannot outlast that right.
type Warranted interface {
	// Until returns that revision for a request that is sent now, or zero for no limit. It fails if there will never be
	// one that is after now.
	Until(now kv.Revision) (kv.Revision, error)
}

func (c *Coordinator) warrant(op *operation) (kv.Revision, error) {
	if caller, ok := op.caller.(Warranted); ok {
		return caller.Until(c.Clock.Reading())
	}
	return 0, nil
}

// until returns wire.Propose.Until for a request of an attempt that has begun.
func (c *Coordinator) until(op *operation) kv.Revision {
	if until, err := c.warrant(op); err == nil {
		return until
	}
	return 1
}

// awaitWarrant reports whether an operation must not make an attempt now, and has then seen to it.
func (c *Coordinator) awaitWarrant(op *operation) (until kv.Revision, waits bool) {
	switch until, err := c.warrant(op); {
	case err != nil:
		c.fail(op, err)
	case until == 0 || until > c.Clock.Reading():
		return until, false
	case c.Clock.Now() > op.deadline || !c.Peers.Connected():
		c.fail(op, kv.ErrUnavailable)
	default:
		c.after(0, func() { c.run(op) })
	}
	return 0, true
}
