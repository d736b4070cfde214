package txn

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// parts is the replies to a job, in key order.
type parts []part

type part struct {
	span  keys.Span
	reply *wire.Reply
}

func compareParts(a, b part) int { return strings.Compare(a.span.Start, b.span.Start) }

func (p parts) answers() []kv.Answers {
	answers := make([]kv.Answers, len(p))
	for i := range p {
		answers[i] = p[i].reply.Answers
	}
	return answers
}

// trim drops the records that txn's limits will cut off, since each group has applied those to its own keys alone.
// It returns the size of the rest.
func (p parts) trim(txn *kv.Txn) (size int) {
	slices.SortFunc(p, compareParts)
	for i, answers := range kv.Trim(txn, p.answers()) {
		reply := *p[i].reply
		reply.Answers = answers
		p[i].reply, size = &reply, size+reply.Size()
	}
	return size
}

// gather collects the replies to requests that change nothing. body makes each from a group's part of txn.
func (c *Coordinator) gather(op *operation, txn *kv.Txn, body func(*kv.Txn) wire.Body, done func(parts, error)) {
	c.Router.Start(c.gathering(op, txn, op.footprint.All, body, done))
}

// gathering returns the job that gather starts.
func (c *Coordinator) gathering(
	op *operation, txn *kv.Txn, set keys.Set, body func(*kv.Txn) wire.Body, done func(parts, error),
) *route.Job {
	var got parts
	held, cutter := 0, txn.Cutter()
	job := &route.Job{
		Keys: set, Origin: c.Self, Deadline: op.deadline, Yields: !op.committed, Caller: op.caller, Connection: uint16(op.connection()),
		Waited: op.demand.Waited, Body: func(span keys.Span) wire.Body { return body(cutter.Part(span)) },
	}
	if op.txn.Large() {
		job.Window = min(largeWindow, c.Knobs.Window)
	}
	job.Each = func(span keys.Span, reply *wire.Reply) {
		op.timing.hear(reply.Waited)
		cutter.Place(span, reply.Answers)
		got = append(got, part{span, reply})
		failure := reply.Failure
		if !reply.Answers.Intact() {
			failure = kv.Damaged // on its way from the replica
		}
		if failure == 0 {
			if held += reply.Size(); !c.hold(op, reply.Size()) {
				freed := held - got.trim(txn)
				held -= freed
				if !c.hold(op, -freed) || freed == 0 || freed < held && !op.changed { // or each part could take a trim
					failure = kv.TooLarge
				}
			}
		}
		if failure != 0 {
			job.Cancel()
			c.setHeld(op, op.held-held)
			done(nil, failure.Err())
		}
	}
	job.Done = func(err error) {
		slices.SortFunc(got, compareParts)
		done(got, harmless(err))
	}
	return job
}

// newest returns the highest revision that any part was read at, and the highest version that any has seen.
func (p parts) newest() (at, reveals kv.Revision) {
	for i := range p {
		at, reveals = max(at, p[i].reply.Outcome.Revision), max(reveals, p[i].reply.Reveals)
	}
	return at, reveals
}

// read runs a transaction that writes nothing, on one snapshot, in two rounds at most.
//
// The first asks every group for its keys at the clock's reading. A group that has a later version of them reads at
// that instead. If they have all read at one revision, that is the answer. If not, they are asked again for the
// highest. Every write that was acknowledged before the read began is at or below it, so nothing more is checked.
//
// No group knows which branches are taken, so each answers them all. If that is too much, or there are writes to draft,
// those rounds ask only for the verdicts, and the answers come from readTaken.
func (c *Coordinator) read(op *operation) {
	if op.txn.DraftOnly {
		op.conditions = op.txn.Conditions()
	}
	at := c.present()
	if op.txn.Newest { // it is raised to its keys' versions, like the read of a node whose clock is far behind
		at -= clock.Revisions(kv.LongClosed)
	}
	c.readRound(op, at, wire.Latest)
}

func (c *Coordinator) present() kv.Revision {
	return c.Clock.Reading() - clock.Revisions(c.Knobs.ReadLag)
}

func (c *Coordinator) readRound(op *operation, at kv.Revision, mode wire.ReadMode) {
	txn := cmp.Or(op.conditions, op.txn)
	body := func(part *kv.Txn) wire.Body {
		return &wire.Read{Txn: part, At: at, Mode: mode, Salvage: op.txn.Salvage}
	}
	job := c.gathering(op, txn, op.footprint.All, body, func(got parts, err error) {
		highest, reveals := got.newest()
		op.reveals = max(op.reveals, reveals)
		switch {
		case errors.Is(err, kv.ErrCompacted) && mode == wire.Again:
			// A recovery has given up its snapshot, or this node was frozen for longer than that is kept.
			c.fail(op, kv.ErrUnavailable)
		case errors.Is(err, kv.ErrCompacted): // every replica that had that revision has just been rebuilt without it
			c.retry(op, c.read)
		case errors.Is(err, kv.ErrTooLarge) && op.conditions == nil && (op.txn.Branches() || pagesMayFit(op.txn, err)):
			op.conditions = op.txn.Conditions()
			c.read(op)
		case err != nil:
			c.fail(op, err)
		case slices.ContainsFunc(got, func(p part) bool { return p.reply.Outcome.Revision < highest }):
			invariant.Check(mode == wire.Latest, "a read takes two rounds at most")
			c.setHeld(op, op.given)
			c.SecondRounds++
			c.readRound(op, highest, wire.Again)
		default:
			var verdicts kv.Verdicts
			for _, p := range got {
				verdicts = verdicts.Combine(p.reply.Outcome.Verdicts)
			}
			switch {
			case op.narrow:
				c.readNarrowly(op, verdicts, highest)
			case op.conditions != nil:
				c.readTaken(op, verdicts, highest)
			case op.txn.Newest:
				c.conclude(op, verdicts, got.answers(), max(highest, c.present()))
			default:
				c.conclude(op, verdicts, got.answers(), highest)
			}
		}
	})
	job.NeedsReader = mode == wire.Latest && !txn.Large() && !txn.Waives(kv.SkipsQueues)
	c.Router.Start(job)
}

// readTaken reads the answers of the branches that some verdicts choose, from the snapshot that gave them.
func (c *Coordinator) readTaken(op *operation, verdicts kv.Verdicts, at kv.Revision) {
	if len(op.footprint.All) == 0 || !kv.Decide(op.txn, verdicts).NeedsAnswers {
		c.conclude(op, verdicts, nil, at)
		return
	}
	c.setHeld(op, op.given)
	outcome := group.Outcome{Status: group.Done, Revision: at + 1, Verdicts: verdicts}
	body := func(part *kv.Txn) wire.Body { return &wire.Replay{Txn: part, Outcome: outcome} }
	c.gather(op, op.txn, body, func(got parts, err error) {
		switch {
		case errors.Is(err, kv.ErrCompacted):
			c.retry(op, c.read)
		case errors.Is(err, kv.ErrTooLarge) && op.unread != nil && op.given > 0 && !op.narrow:
			c.readNarrowly(op, verdicts, at)
		case pagesMayFit(op.txn, err):
			c.readTakenInPages(op, outcome, at)
		case err != nil:
			c.fail(op, err)
		default:
			c.conclude(op, verdicts, got.answers(), at)
		}
	})
}

// readTakenInPages ends an operation that has changed nothing, with a header of some revision.
func (c *Coordinator) readTakenInPages(op *operation, outcome group.Outcome, header kv.Revision) {
	pager := kv.NewPager(op.txn, outcome.Verdicts, op.txn.Room-op.given)
	c.readPages(op, pager, outcome.Revision, func(err error) {
		switch {
		case errors.Is(err, kv.ErrCompacted):
			c.retry(op, c.run)
		case err != nil:
			c.fail(op, err)
		default:
			c.conclude(op, outcome.Verdicts, []kv.Answers{pager.Answers()}, header)
		}
	})
}

// noteHistory takes in how the reads at earlier revisions have ended, before any verdict is asked for. Whether a revision
// can be read is settled now: one that was still to come may be above the snapshot.
func (op *operation) noteHistory(historic []*kv.Op) {
	settleUnreadable(op.unread.Historic(), historic)
	if op.narrow = slices.ContainsFunc(historic, func(read *kv.Op) bool { return read.Failure == kv.TooLarge }); op.narrow {
		op.conditions = op.txn.Conditions()
	}
}

// settleUnreadable replaces those of some reads that have been made in vain, and reports whether there were any.
func settleUnreadable(reads, made []*kv.Op) (found bool) {
	for i, read := range made {
		if read.Failure == kv.Compacted || read.Failure == kv.Future {
			*reads[i], found = *read, true
		}
	}
	return found
}

// readNarrowly is readTaken, after dropping what has been read at earlier revisions, and reading only what is taken.
func (c *Coordinator) readNarrowly(op *operation, verdicts kv.Verdicts, at kv.Revision) {
	narrowed, kept := op.unread.Narrowed(verdicts)
	op.txn, op.narrow, op.given = narrowed, true, 0
	c.setHeld(op, 0)
	historic := op.txn.Historic()
	c.readHistory(op, historic, func() {
		if settleUnreadable(kept, historic) { // perhaps compacted just now, when the verdicts no longer hold
			op.txn = op.conditions // which has no answers
			c.retry(op, c.run)
			return
		}
		op.given = op.held
		c.readTaken(op, verdicts, at)
	})
}

// readHistory makes an operation's reads at earlier revisions, and then goes on. What they
// return cannot change, so it does not matter when they are made.
func (c *Coordinator) readHistory(op *operation, historic []*kv.Op, then func()) {
	switch {
	case len(historic) == 0:
		then()
	case areManyGets(historic):
		c.readTogether(op, historic, then)
	default:
		c.readApart(op, historic, then)
	}
}

// areManyGets reports whether some historic reads are of single keys at one revision, and too many to be sent one by one.
func areManyGets(historic []*kv.Op) bool {
	const few = 4
	differs := func(read *kv.Op) bool {
		return !read.Span.IsPoint() || read.Query.Revision != historic[0].Query.Revision
	}
	return len(historic) > few && !slices.ContainsFunc(historic, differs)
}

// readTogether is readHistory for areManyGets, with one request to each group. Some failures are those of single reads, and
// matter only if their branch is taken. After one of those it reads them apart, to find out which.
func (c *Coordinator) readTogether(op *operation, historic []*kv.Op, then func()) {
	at, txn := historic[0].Query.Revision, &kv.Txn{Then: make([]kv.Op, len(historic)), Room: op.txn.Room}
	for i, read := range historic {
		txn.Then[i] = kv.Op{Span: read.Span, Query: read.Query}
	}
	body := func(part *kv.Txn) wire.Body { return &wire.Read{Txn: part, At: at, Mode: wire.Past} }
	done := func(got parts, err error) {
		switch {
		case errors.Is(err, kv.ErrCompacted), errors.Is(err, kv.ErrFuture), errors.Is(err, kv.ErrTooLarge):
			c.readApart(op, historic, then)
		case err != nil:
			c.fail(op, err)
		default:
			_, reveals := got.newest()
			op.reveals = max(op.reveals, reveals)
			results := kv.Assemble(txn, nil, got.answers(), at).Ops
			for i, read := range historic {
				*read = kv.Op{Kind: kv.OpGiven, Given: &results[i].Answer}
			}
			then()
		}
	}
	c.rollCall.oncePast(at, op.deadline, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		c.Router.Start(c.gathering(op, txn, txn.Footprint().All, body, done))
	})
}

// readApart is readHistory with requests of its own for each read.
func (c *Coordinator) readApart(op *operation, historic []*kv.Op, then func()) {
	// They share one window, or thousands of them would each ask hundreds of groups in one iteration.
	waiting, window := len(historic), max(c.Knobs.Window/len(historic), 2)
	var failed error
	for _, read := range historic {
		c.recount(op, *read, window, func(answer kv.Answer, err error) {
			*read = kv.Op{Kind: kv.OpGiven, Given: &answer}
			switch {
			case errors.Is(err, kv.ErrCompacted):
				read.Failure = kv.Compacted
			case errors.Is(err, kv.ErrFuture):
				read.Failure = kv.Future
			case errors.Is(err, kv.ErrTooLarge): // like those, it matters only if its branch is taken
				read.Failure = kv.TooLarge
			case err != nil:
				failed = err
			}
			waiting--
			if waiting > 0 {
				return
			}
			if failed != nil {
				c.fail(op, failed)
				return
			}
			then()
		})
	}
}

func (c *Coordinator) recount(op *operation, read kv.Op, window int, done func(kv.Answer, error)) {
	at, set := read.Query.Revision, keys.Set{read.Span}
	nothing := read.Span.Empty()
	if nothing { // some group must still say whether the revision has been compacted
		read = kv.Op{Span: keys.Point(keys.Users.Start)}
		set = keys.Set{read.Span}
	}
	txn := &kv.Txn{Then: []kv.Op{read}, Room: op.txn.Room}
	body := func(part *kv.Txn) wire.Body { return &wire.Read{Txn: part, At: at, Mode: wire.Past} }
	c.rollCall.oncePast(at, op.deadline, func(err error) {
		if err != nil {
			done(kv.Answer{}, err)
			return
		}
		job := c.gathering(op, txn, set, body, func(got parts, err error) {
			if pagesMayFit(txn, err) {
				c.recountInPages(op, txn, at, done)
				return
			}
			if err != nil || nothing {
				done(kv.Answer{}, err)
				return
			}
			_, reveals := got.newest()
			op.reveals = max(op.reveals, reveals)
			done(kv.Assemble(txn, nil, got.answers(), at).Ops[0].Answer, nil)
		})
		job.Window = min(cmp.Or(job.Window, window), window)
		c.Router.Start(job)
	})
}

// recountInPages follows a read at an earlier revision that a group has found too large, and so not compacted.
func (c *Coordinator) recountInPages(op *operation, txn *kv.Txn, at kv.Revision, done func(kv.Answer, error)) {
	pager := kv.NewPager(txn, nil, txn.Room-op.held)
	c.readPages(op, pager, at+1, func(err error) {
		if size := pager.Answers().Size(); err == nil && !c.hold(op, size) {
			c.setHeld(op, op.held-size)
			err = kv.ErrTooLarge
		}
		if err != nil {
			done(kv.Answer{}, err)
			return
		}
		op.reveals = max(op.reveals, at)
		done(pager.Answers()[0], nil)
	})
}
