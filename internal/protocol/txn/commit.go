package txn

import (
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A transaction across groups has committed exactly when every one of its keys has a stable prepare record
// for it. Its revision is the highest that any prepare record asked for, and its branches follow from their
// verdicts. Nobody decides that, so the client can be answered as soon as the prepare records are in, and
// anybody can work it out again by collecting them, forcing a refusal wherever one is missing.
//
// Not even its coordinator may abort it in any other way: every outcome that is resolved comes from poll.

const (
	// A node that is cut off for longer than this leaves its transactions to others.
	finishWithin = time.Minute
	// A transaction of this size may be slow without being in anybody's way.
	bulkBytes = 64 << 10
)

// A tally is what the prepare records show.
type tally struct {
	group.Outcome
	reason kv.Failure // of a refusal, if another attempt would fare no better
}

// poll collects prepare records on keys, and calls done with the outcome: Done if the transaction has
// committed, and otherwise the refusal that stopped it.
func (c *Coordinator) poll(job *route.Job, done func(tally, error)) {
	job.Window = c.Knobs.PrepareWindow
	c.collect(job, group.Outcome{Status: group.Done}, done)
}

// collect adds prepare records to a sum, until they are all in or one shows the outcome by itself.
func (c *Coordinator) collect(job *route.Job, sum group.Outcome, done func(tally, error)) {
	job.Each = func(_ keys.Span, reply *wire.Reply) {
		record := reply.Outcome
		if record.Status != group.Prepared {
			job.Cancel()
			done(tally{record, reply.Failure}, nil)
			return
		}
		sum = sum.With(record)
	}
	job.Done = func(err error) { done(tally{Outcome: sum}, err) }
	c.Router.Start(job)
}

// Await collects the prepare records on some keys as they are cast, for the leader of other keys. It calls done
// with their sum, or with the outcome if one of them shows it, unless it gives up.
func (c *Coordinator) Await(id group.RequestID, on keys.Set, done func(group.Outcome)) {
	if c.tooWideToQuery(on) {
		return
	}
	job := &route.Job{Keys: on, Origin: c.Self, Deadline: c.Clock.Now().Add(c.Knobs.Timeout / 2)}
	job.Body = func(span keys.Span) wire.Body { return &wire.Await{Request: id, Keys: on.Within(span)} }
	c.collect(job, group.Outcome{Status: group.Prepared}, func(sum tally, err error) {
		if err == nil && sum.Status != 0 {
			done(sum.Outcome)
		}
	})
}

// prepare asks every group for its prepare record on a new attempt.
func (c *Coordinator) prepare(op *operation) {
	id, all := c.tickets.issue(), op.footprint.All
	job := &route.Job{Keys: all, Origin: op.origin, Deadline: op.deadline, Yields: true}
	job.Body = func(span keys.Span) wire.Body {
		return &wire.Propose{Request: &group.Prepare{
			Ticket: c.tickets.ticket(id), Age: op.age, Attempt: uint8(min(op.attempts, 255)),
			Txn: op.txn.Clip(span), Everywhere: all,
		}}
	}
	c.poll(job, func(records tally, err error) {
		switch {
		case errors.Is(err, route.ErrBusy):
			c.withdraw(op, id, harmless(err))
		case err != nil:
			c.undecided(op, id, doubtful(job, err))
		default:
			c.decided(op, id, records.Outcome, c.whyNotRetry(op, records))
		}
	})
}

// whyNotRetry returns the error for an attempt that was refused and is not worth another, and otherwise nil.
func (c *Coordinator) whyNotRetry(op *operation, records tally) error {
	if records.Status == group.Done || records.Status == group.Refuted {
		return nil
	}
	if err := records.reason.Err(); err != nil {
		return err
	}
	limited := len(op.footprint.Writes) > 0 && op.size < bulkBytes
	if limited && c.Gate.Contended(group.Overdue-c.Clock.Since(op.began)) == admission.Refuse {
		return kv.ErrOverloaded
	}
	return nil
}

// withdraw ends an attempt whose prepare some group has turned away. That is no prepare record, so the coordinator
// asks for refusals as anybody else would. If every group turns out to have prepared, the attempt has committed.
func (c *Coordinator) withdraw(op *operation, id group.RequestID, why error) {
	c.poll(c.refusals(id, op.footprint.All, new(c.tickets.ticket(id))), func(records tally, err error) {
		if err != nil {
			c.undecided(op, id, kv.ErrUnknown)
		} else {
			c.decided(op, id, records.Outcome, why)
		}
	})
}

// refusals returns a job that gets the prepare record on every key, by logging a refusal wherever there is none yet.
func (c *Coordinator) refusals(id group.RequestID, all keys.Set, own *group.Ticket) *route.Job {
	job := &route.Job{Keys: all, Origin: c.Self, Deadline: c.Clock.Now().Add(c.Knobs.Timeout / 2)}
	job.Body = func(span keys.Span) wire.Body {
		return &wire.Propose{Request: &group.Refuse{Request: id, Keys: all.Within(span), Ticket: own}}
	}
	return job
}

// decided ends an attempt whose prepare records have shown its outcome. If that is a refusal, the operation fails
// with ifRefused, or is tried again if that is nil.
func (c *Coordinator) decided(op *operation, id group.RequestID, outcome group.Outcome, ifRefused error) {
	all := op.footprint.All
	permit := op.permit
	permit.hold()
	c.resolve(id, all, outcome, func(err error) {
		permit.release()
		if err == nil {
			c.tickets.close(id)
		} else {
			c.giveUp(id, all)
		}
	})
	switch {
	case outcome.Status == group.Done:
		c.answer(op, id, outcome)
	case outcome.Status == group.Refuted:
		c.refuted(op)
	case ifRefused != nil:
		c.fail(op, ifRefused)
	default:
		c.retry(op, c.commit)
	}
}

// undecided fails an operation whose prepare records could not be collected.
func (c *Coordinator) undecided(op *operation, id group.RequestID, err error) {
	c.giveUp(id, op.footprint.All)
	if len(op.footprint.Writes) == 0 {
		err = kv.ErrUnavailable
	}
	c.fail(op, err)
}

// giveUp ends an attempt that may have left locks. Leaders are patient with the locks of a live node,
// so one that was only paused or cut off for a while must finish the job itself when it is back.
func (c *Coordinator) giveUp(id group.RequestID, all keys.Set) {
	c.tickets.abandon(id)
	until := c.Clock.Now().Add(finishWithin)
	var finish func()
	finish = func() {
		if c.Peers.Connected() {
			c.Recover(&group.PrepareRecord{Request: id, Everywhere: all}, func() {})
		} else if c.Clock.Now() < until {
			c.after(100*time.Millisecond, finish)
		}
	}
	finish()
}

// refuted ends a transaction that a group has found to take Else, which writes nothing. If that
// reads, it is run as a read, in which the comparisons may turn out to hold after all.
func (c *Coordinator) refuted(op *operation) {
	if len(op.txn.Else) == 0 {
		c.end(op, kv.Result{Revision: c.Clock.Newest()}, nil)
		return
	}
	reading := c.fork(op)
	reading.txn = &kv.Txn{If: op.txn.If, Else: op.txn.Else, Room: op.txn.Room}
	reading.footprint = reading.txn.Footprint()
	reading.firsthand = true // the keys have just changed, and the client has waited already
	reading.done = func(result kv.Result, err error) {
		if err == nil && result.Succeeded {
			c.retry(op, c.commit)
		} else {
			c.end(op, result, err)
		}
	}
	c.runHere(reading)
}

// resolve tells every group the outcome, which releases the locks.
func (c *Coordinator) resolve(id group.RequestID, all keys.Set, outcome group.Outcome, done func(error)) {
	if outcome.Status != group.Done {
		outcome = group.Outcome{}
	}
	c.Router.Start(&route.Job{
		Keys: all, Origin: c.Self, Deadline: c.Clock.Now().Add(c.Knobs.Timeout / 2), Window: c.Knobs.PrepareWindow,
		Body: func(span keys.Span) wire.Body {
			return &wire.Propose{Request: &group.Resolve{
				Request: id, Keys: all.Within(span), Revision: outcome.Revision, Verdicts: outcome.Verdicts,
			}}
		},
		Each: func(keys.Span, *wire.Reply) {},
		Done: done,
	})
}

// Recover finishes the transaction that a prepare record belongs to, unless this node is already doing so.
// If it gets every group to resolve it, it calls resolved.
func (c *Coordinator) Recover(record *group.PrepareRecord, resolved func()) {
	id, all := record.Request, record.Everywhere
	if record.Status == group.Done && c.recovered[id] { // or each of its groups would go round all the others
		resolved()
		return
	}
	if c.recovering[id] || len(c.recovering) >= c.Knobs.MaxRecoveries || len(all) == 0 || !c.Peers.Connected() {
		return
	}
	c.recovering[id] = true
	finish := func(records tally, err error) {
		if err != nil {
			delete(c.recovering, id)
			return
		}
		c.resolve(id, all, records.Outcome, func(err error) {
			delete(c.recovering, id)
			if err == nil {
				if len(c.recovered) >= c.Knobs.MaxRecoveries {
					clear(c.recovered)
				}
				c.recovered[id] = true
				resolved()
			}
		})
	}
	if record.Status == group.Done {
		finish(tally{Outcome: record.Outcome}, nil)
		return
	}
	c.poll(c.refusals(id, all, nil), finish)
}
