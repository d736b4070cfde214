package txn

import (
	"errors"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A write across groups commits in one round, as in CockroachDB's parallel commits, but with no transaction record:
//
//  1. The coordinator asks every group to prepare. Each logs a prepare record, which locks the keys, holds its
//     verdicts on the comparisons, and names the least revision that the transaction may take.
//  2. The transaction has committed exactly when every one of its keys has a stable prepare record. Its revision is
//     the highest that any names, and its branches follow from their verdicts. Nobody decides that, so the client is
//     answered as soon as the records are in.
//  3. The coordinator resolves it in every group, which applies the writes and releases the locks (carry.go, resolve.go).
//
// Only a group can abort it, by logging a refusal or by finding it refuted (see group.Status). Not even its coordinator
// may do so in any other way: every outcome that it resolves comes from the groups' replies, through resolver.poll.
//
// An attempt runs through writeAcross (preflight.go), prepare and attempt.decided.

// A transaction of this size may be slow without being in anybody's way.
const bulkBytes = 64 << 10

// An attempt is one try at committing an operation across groups. Each has an ID of its own.
type attempt struct {
	c  *Coordinator
	op *operation
	id group.RequestID
	// all is the keys that must have prepare records: the operation's, and any padding.
	all keys.Set

	outcome group.Outcome // once it is known
	awaited int           // the receipts that have yet to come, while its resolves are being carried
}

// prepare starts a new attempt, over about so many groups. It sends each group a Prepare, and collects their prepare records.
func (c *Coordinator) prepare(op *operation, groups int) {
	if c.awaitTickets(op) {
		return
	}
	if c.awaitWarrant(op) {
		return
	}
	all, isPadded := c.padded(op.footprint.All)
	a := &attempt{c: c, op: op, id: c.tickets.issue(), all: all}
	job := &route.Job{Keys: all, Origin: c.Self, Deadline: op.deadline, Yields: true, Waited: op.demand.Waited}
	cutter := op.txn.Cutter()
	var home *group.Home
	var turn uint16
	if groups > c.Knobs.MaxListings {
		home = group.NewHome(a.id, all)
		if admission.IsImport(op.txn.Size(), len(all)) && c.Peers.Membership().Active(version.Release4) {
			turn = admission.ImportTurn(all[0].Start)
		}
	}
	job.Body = func(span keys.Span) wire.Body {
		prepare := &group.Prepare{
			Ticket: c.tickets.ticket(a.id), Age: op.age, Attempt: uint8(min(op.attempts, 255)),
			Txn: cutter.Part(span), Everywhere: all, CommitsElse: op.commitsElse,
		}
		if home != nil && !span.Contains(home.Key) {
			prepare.Everywhere, prepare.Home, prepare.Turn = nil, home, turn
		}
		if isPadded {
			prepare.Padded = all.Within(span)
		}
		return new(c.warranted(op, prepare))
	}
	c.poll(job, func(found tally, err error) {
		switch {
		case errors.Is(err, route.ErrBusy):
			a.withdraw(harmless(err))
		case err != nil:
			a.undecided(doubtful(job, err))
		default:
			a.decided(found, a.whyNotRetry(found))
		}
	})
}

// whyNotRetry returns the error for an attempt that was refused and is not worth another, and otherwise nil.
func (a *attempt) whyNotRetry(found tally) error {
	if found.Status == group.Done || found.Status == group.Refuted {
		return nil
	}
	if err := found.reason.Err(); err != nil {
		return err
	}
	limited := len(a.op.footprint.Writes) > 0 && a.op.size < bulkBytes
	if limited && a.c.Gate.Contended(group.Overdue-a.c.Clock.Since(a.op.began)) == admission.Refuse {
		return kv.ErrContended
	}
	return nil
}

// withdraw ends an attempt whose prepare some overloaded group has not logged. That is not yet a refusal, since an
// earlier sending may still arrive. So the coordinator has refusals logged as anybody else would, and if every
// group turns out to have prepared, the attempt has committed.
func (a *attempt) withdraw(why error) {
	c := a.c
	job := c.refusals(a.id, a.all, new(c.tickets.ticket(a.id)))
	job.Deadline = min(job.Deadline, a.op.deadline) // the client is waiting; the attempt's recovery is not
	c.poll(job, func(found tally, err error) {
		if err != nil {
			a.undecided(kv.ErrUnknown)
		} else {
			a.decided(found, why)
		}
	})
}

// decided ends an attempt whose outcome is known. If that is a refusal, the operation fails with ifRefused, or is
// tried again if that is nil. The client does not wait for the locks to be released.
func (a *attempt) decided(outcome tally, ifRefused error) {
	c, op := a.c, a.op
	c.tickets.outranked = max(c.tickets.outranked, outcome.outranked)
	op.timing.hear(outcome.waited)
	c.queue.Hold(op.seat)
	a.outcome = outcome.Outcome
	if a.mayCarry(outcome) {
		a.carry(outcome)
	} else {
		c.resolve(a.id, a.all, outcome, a.resolved)
	}
	switch {
	case outcome.Status == group.Done:
		a.answerOnceClosed(outcome)
	case outcome.Status == group.Refuted:
		c.refuted(op, outcome.Revision)
	case outcome.Status == group.InDoubt:
		c.fail(op, kv.ErrUnknown)
	case ifRefused != nil:
		c.fail(op, ifRefused)
	default:
		c.retry(op, c.writeAcross)
	}
}

// resolved ends an attempt that every group has resolved, unless there is an error.
func (a *attempt) resolved(err error) {
	a.c.queue.Release(a.op.seat, err == nil && a.outcome.Status != group.Refused)
	if err == nil {
		a.c.tickets.close(a.id)
	} else {
		a.abandon(a.all)
	}
}

// undecided fails an operation whose prepare records could not be collected.
func (a *attempt) undecided(err error) {
	a.abandon(a.all)
	if len(a.op.footprint.Writes) == 0 {
		err = kv.ErrUnavailable
	}
	a.c.fail(a.op, err)
}

// abandon ends an attempt that may have left locks on some keys.
func (a *attempt) abandon(all keys.Set) {
	a.c.tickets.abandon(a.id)
	a.c.recoverOwn(a.id, all, a.c.Clock.Now().Add(recoverOwnWithin))
}

// refuted ends a transaction that a group has found to take Else at a revision, which writes nothing. If that
// reads, it is run as a read, in which the comparisons may turn out to hold after all. They could go on changing
// between its attempts and its reads, so the next attempt commits whichever branch it takes.
func (c *Coordinator) refuted(op *operation, at kv.Revision) {
	if len(op.txn.Else) == 0 {
		op.reveals = max(op.reveals, at)
		c.reveal(op, kv.Result{Revision: at}, nil)
		return
	}
	reading := c.fork(op)
	reading.txn = &kv.Txn{If: op.txn.If, Else: op.txn.Else, Room: op.txn.Room}
	reading.footprint = reading.txn.Footprint()
	reading.done = func(result kv.Result, err error) {
		if err == nil && result.Succeeded {
			op.commitsElse = c.Peers.Membership().Active(version.Release4)
			c.retry(op, c.writeAcross)
		} else {
			c.end(op, result, err)
		}
	}
	if op.unread == nil {
		c.run(reading)
		return
	}
	// Its reads at earlier revisions may have found no room beside those of Then.
	reading.txn.Else, reading.unread, reading.narrow = op.unread.Copy().Else, nil, false
	c.start(reading)
}
