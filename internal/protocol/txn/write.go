package txn

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A writing is one attempt at a write in one group. It is one allocation, since most requests are these.
type writing struct {
	c       *Coordinator
	op      *operation
	job     route.Job
	command group.Write
	propose wire.Propose
	outcome group.Outcome
	reason  error // of a refusal that is not to be tried again
}

// write runs a transaction whose keys are believed to be in one group.
func (c *Coordinator) write(op *operation) {
	if c.awaitTickets(op) {
		return
	}
	if c.awaitWarrant(op) {
		return
	}
	w := &writing{c: c, op: op, command: group.Write{Ticket: c.tickets.ticket(c.tickets.issue()), Age: op.age, Txn: op.txn}}
	w.propose = c.warranted(op, &w.command)
	w.job = route.Job{
		Keys: op.footprint.All, Origin: c.Self, Deadline: op.deadline, Whole: true, Yields: true, Waited: op.demand.Waited,
		Body: func(keys.Span) wire.Body { return &w.propose },
		Each: w.hear,
		Done: w.done,
	}
	c.Router.Start(&w.job)
}

func (w *writing) hear(_ keys.Span, reply *wire.Reply) {
	w.outcome, w.reason = reply.Outcome, reply.Failure.Err()
	w.op.timing.hear(reply.Waited)
	w.op.noteStray(reply.Stray || !w.job.SentOnce())
	w.c.tickets.outranked = max(w.c.tickets.outranked, reply.Outranked)
	if reply.Outranked != 0 && !w.job.SentOnce() {
		w.reason = kv.ErrUnknown // the higher boot's request may have made the group forget an earlier sending
	}
}

// noteStray takes in whether a deposed leader may have logged an attempt. The system group's keys cannot be in doubt, so a
// recovery from that log would apply it. Such an operation therefore succeeds or has an unknown outcome: it is never said to
// have been refused, or to have failed its comparisons. spec/stray.pml checks that.
func (op *operation) noteStray(stray bool) {
	op.stray = op.stray || stray && op.footprint.Writes.Touches(keys.System)
}

func (w *writing) done(err error) {
	switch c, op, id := w.c, w.op, w.command.ID(); {
	case errors.Is(err, route.ErrScattered):
		c.fence(op, id, nil)
	case errors.Is(err, route.ErrBusy) && w.job.MayTakeEffect():
		c.fence(op, id, harmless(err))
	default:
		c.wrote(op, id, w.outcome, cmp.Or(doubtful(&w.job, err), w.reason))
	}
}

// fence settles the fate of a write whose group has split under it, or has had no room for one of its
// several sendings. It may have been applied already, or may yet be. Either would go through the group that
// holds its first key. If it is refused, the operation fails with ifRefused, or is tried again if that is nil.
func (c *Coordinator) fence(op *operation, id group.RequestID, ifRefused error) {
	op.noteStray(true)
	first := keys.Set{keys.Point(op.footprint.All[0].Start)}
	refuse := &group.Refuse{Request: id, Keys: first, Ticket: new(c.tickets.ticket(id))}
	var outcome group.Outcome
	forgotten := false
	c.Router.Start(&route.Job{
		Keys: first, Origin: c.Self, Deadline: op.deadline,
		Body: func(keys.Span) wire.Body { return &wire.Propose{Request: refuse} },
		Each: func(_ keys.Span, reply *wire.Reply) { outcome, forgotten = reply.Outcome, reply.Outranked != 0 },
		Done: func(err error) {
			if err != nil || forgotten {
				err = kv.ErrUnknown
			} else if outcome.Status != group.Done {
				err = ifRefused
			}
			c.wrote(op, id, outcome, err)
		},
	})
}

// wrote ends an attempt at a write in one group. One that the group has refused is tried again.
func (c *Coordinator) wrote(op *operation, id group.RequestID, outcome group.Outcome, err error) {
	c.tickets.close(id)
	switch {
	case err != nil:
		c.fail(op, err)
	case outcome.Status == group.Done:
		c.answer(op, id, outcome)
	default:
		c.retry(op, c.run)
	}
}

// answer ends an operation that has committed, in one group or in several. A plain Put ends at once. An outcome holds
// no values, so any that the client wants are read in a further round, from the snapshot just below its revision.
func (c *Coordinator) answer(op *operation, id group.RequestID, outcome group.Outcome) {
	decision := kv.Decide(op.txn, outcome.Verdicts)
	op.reveals = max(op.reveals, outcome.Revision)
	if op.txn.Unanswered && decision.Failure == 0 {
		c.reveal(op, kv.Result{Revision: outcome.Revision, Succeeded: decision.Succeeded}, nil)
		return
	}
	if !decision.NeedsAnswers || decision.Failure != 0 {
		c.conclude(op, outcome.Verdicts, nil, outcome.Revision)
		return
	}
	body := func(part *kv.Txn) wire.Body {
		return &wire.Replay{Txn: part, Request: id, Outcome: outcome, Changed: decision.Writes}
	}
	op.committed, op.changed = true, decision.Writes
	if c.allowForAnswer(op); op.unread != nil {
		op.txn, op.given = op.txn.WithoutUntaken(outcome.Verdicts)
		op.narrow = false
		c.setHeld(op, op.given)
	}
	c.gather(op, op.txn, body, func(parts parts, err error) {
		switch {
		case err == nil:
			c.conclude(op, outcome.Verdicts, parts.answers(), outcome.Revision)
		case decision.Writes && errors.Is(err, kv.ErrTooLarge):
			c.answerOutgrown(op, outcome)
		case decision.Writes:
			c.fail(op, kv.ErrUnknown) // it took effect, and no other error may say so
		case errors.Is(err, kv.ErrCompacted):
			c.retry(op, c.run)
		case pagesMayFit(op.txn, err):
			c.readTakenInPages(op, outcome, outcome.Revision)
		default:
			c.fail(op, err)
		}
	})
}

// allowForAnswer gives an operation that has committed the time for one more round.
func (c *Coordinator) allowForAnswer(op *operation) {
	op.deadline = max(op.deadline, c.Clock.Now().Add(c.Knobs.Timeout/4))
}

// writeNarrowly follows a write that has failed, with nothing changed, because one of its reads at earlier revisions found no
// room. It reports whether it has begun again with only those that its verdicts come to. If other verdicts come to
// another, it fails in the same way.
func (c *Coordinator) writeNarrowly(op *operation, verdicts kv.Verdicts) bool {
	narrowed, kept := op.unread.Narrowed(verdicts)
	if op.narrow && slices.Equal(kept, op.kept) {
		return false
	}
	op.txn, op.narrow, op.kept, op.given = narrowed, true, kept, 0
	c.retry(op, func(op *operation) {
		c.readHistory(op, op.txn.Historic(), func() {
			op.given = op.held
			c.run(op)
		})
	})
	return true
}

// Compact gives up the history of all groups below a revision.
func (c *Coordinator) Compact(caller route.Caller, rev kv.Revision, done func(kv.Revision, error)) {
	op := c.admit(caller, &kv.Txn{}, func(_ kv.Result, err error) { done(c.Clock.Reading(), err) })
	if op == nil {
		return
	}
	op.caller = caller
	c.rollCall.oncePast(rev, op.deadline, func(err error) {
		if err != nil {
			c.fail(op, err)
			return
		}
		c.enqueue(op, c.groupsOf(keys.Set{keys.Users}), func(c *Coordinator, op *operation) { c.compact(op, rev) })
	})
}

// compact logs a compaction in every group.
func (c *Coordinator) compact(op *operation, rev kv.Revision) {
	all := keys.Set{keys.Users}
	id := c.tickets.issue()
	result := kv.ErrCompacted
	job := &route.Job{Keys: all, Origin: c.Self, Deadline: op.deadline}
	job.Body = func(span keys.Span) wire.Body {
		return new(c.warranted(op, &group.Compact{Request: id, Keys: keys.Set{span}, Revision: rev}))
	}
	job.Each = func(_ keys.Span, reply *wire.Reply) {
		if reply.Outcome.Status == group.Done {
			result = nil
		}
	}
	job.Done = func(err error) {
		c.tickets.close(id)
		if err != nil {
			result = doubtful(job, err)
		}
		c.fail(op, result)
	}
	c.Router.Start(job)
}
