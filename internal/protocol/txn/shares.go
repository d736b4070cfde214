package txn

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A lock that is held alone keeps later writers out until the transaction is resolved, so they take higher revisions. A shared
// one does not. A leader with a slow clock could put a client's next write to the key below this one, and it would be lost.
// So a transaction with a share is answered only once its revision is closed in that group. That is usually so already, or
// soon: this site's replica hears of closings in the time that the last prepare record takes to become stable.

// A sharedPart is keys of a transaction that it may share, and a revision that is known to be closed on them.
type sharedPart struct {
	span   keys.Span
	closed kv.Revision
}

// answerOnceClosed answers an attempt that has committed.
func (a *attempt) answerOnceClosed(outcome tally) {
	c, op := a.c, a.op
	var open keys.Set
	for _, part := range outcome.shared {
		if part.closed < outcome.Revision {
			open = append(open, op.footprint.Writes.Within(part.span)...)
		}
	}
	if len(open) == 0 {
		c.answer(op, a.id, outcome.Outcome)
		return
	}
	job := c.job(keys.NewSet(open...), func(part keys.Set) wire.Body { return &wire.StatusQuery{Keys: part, At: outcome.Revision} })
	c.allowForAnswer(op)
	job.Deadline = op.deadline
	job.Done = func(err error) {
		if err != nil {
			c.fail(op, kv.ErrUnknown)
		} else {
			c.answer(op, a.id, outcome.Outcome)
		}
	}
	c.Router.Start(job)
}
