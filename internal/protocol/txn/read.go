package txn

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A node that has been asked to coordinate a read gets this long.
	delegateFor = 1200 * time.Millisecond
	// A read that depends on one node looks this often whether that is well.
	watchEvery = 100 * time.Millisecond
)

// parts is the replies to a job, in key order.
type parts []part

type part struct {
	span  keys.Span
	reply *wire.Reply
}

func (p part) refused() bool { return p.reply.Outcome.Status == group.Refused }

func compareParts(a, b part) int { return strings.Compare(a.span.Start, b.span.Start) }

func (p parts) answers() []kv.Answers {
	answers := make([]kv.Answers, len(p))
	for i := range p {
		answers[i] = p[i].reply.Answers
	}
	return answers
}

// gather collects the replies to requests that change nothing.
func (c *Coordinator) gather(op *operation, set keys.Set, body func(keys.Span) wire.Body, done func(parts, error)) {
	c.Router.Start(c.gathering(op, set, body, done))
}

// gathering returns the job that gather starts.
func (c *Coordinator) gathering(
	op *operation, set keys.Set, body func(keys.Span) wire.Body, done func(parts, error),
) *route.Job {
	var got parts
	job := &route.Job{
		Keys: set, Origin: op.origin, Deadline: op.deadline, Yields: !op.committed, Caller: op.caller, Body: body,
	}
	if op.txn.Large() {
		job.Window = min(largeWindow, c.Knobs.Window)
	}
	job.Each = func(span keys.Span, reply *wire.Reply) {
		got = append(got, part{span, reply})
		failure := reply.Failure
		if failure == 0 && !c.hold(op, reply.Size()) {
			failure = kv.TooLarge
		}
		if failure != 0 {
			job.Cancel()
			done(nil, failure.Err())
		}
	}
	job.Done = func(err error) {
		slices.SortFunc(got, compareParts)
		done(got, harmless(err))
	}
	return job
}

// read runs a transaction that writes nothing.
func (c *Coordinator) read(op *operation) {
	if op.txn.Large() { // only this node has set memory aside for it
		c.readHere(op)
	} else if to := c.delegateFor(op); to != 0 {
		c.delegate(op, to)
	} else {
		op.mayMove = true
		c.readHere(op)
	}
}

// delegateFor returns a node from which both rounds of a read across groups would be local, if
// they would not be from here. The WAN is then crossed once, not twice.
func (c *Coordinator) delegateFor(op *operation) plan.NodeID {
	const most = 32
	set := op.footprint.All
	if op.origin != c.Self || (len(set) == 1 && set[0].IsPoint()) {
		return 0
	}
	groups := c.Router.Groups(set, most)
	if len(groups) < 2 || len(groups) == most {
		return 0
	}
	members := c.Peers.Membership()
	readsAll := func(id plan.NodeID) bool {
		site := members.SiteOf(id)
		there := func(id plan.NodeID) bool { return members.SiteOf(id) == site }
		return !slices.ContainsFunc(groups, func(d plan.Descriptor) bool { return !slices.ContainsFunc(d.Readers, there) })
	}
	if readsAll(c.Self) {
		return 0
	}
	return liveness.Nearest(c.Peers, groups[0].Readers, func(id plan.NodeID) bool {
		return c.Peers.Health(id).Alive() && c.Peers.Health(id).Well() && readsAll(id)
	})
}

// delegate has another node make a read. If that is late, the read is made here as well, and the
// first answer counts: the other may only be waiting out a failover, and be nearly done.
func (c *Coordinator) delegate(op *operation, to plan.NodeID) {
	var call uint64
	var ended, readingHere bool
	op.mayMove = false
	end := func(result kv.Result, err error) {
		if !ended {
			ended = true
			c.Out.Cancel(call)
			c.end(op, result, err)
		}
	}
	readHere := func() {
		if !ended && !readingHere {
			readingHere = true
			here := c.fork(op)
			here.done = end
			c.readHere(here)
		}
	}
	body := &wire.Delegate{Txn: op.txn, Age: op.age, Firsthand: op.firsthand}
	call = c.Out.Call(to, wire.Request{Origin: c.Self, Body: body}, func(reply *wire.Reply) {
		if reply.Result == nil {
			readHere()
		} else {
			end(*reply.Result, nil)
		}
	})
	since, nonce := c.Clock.Now(), c.Peers.Nonce(to)
	var watch func()
	watch = func() {
		well := c.Peers.Health(to).Alive() && c.Peers.Health(to) != liveness.Degraded && c.Peers.Nonce(to) == nonce
		overdue := !ended && c.Out.Chase(call, since.Add(delegateFor))
		if !ended && !readingHere && well && !c.Peers.Lost(to, since) && !overdue && c.Clock.Now() < op.deadline {
			c.after(watchEvery, watch)
		} else {
			// It has no time left to find out whether its keys are busy.
			op.firsthand = op.firsthand || c.Router.Parts() <= crowdedParts
			readHere()
		}
	}
	c.after(watchEvery, watch)
}

// hedge begins a second attempt at a read. The first of the two to end answers the client.
func (c *Coordinator) hedge(op *operation) {
	answer, answered := op.done, false
	op.done = func(result kv.Result, err error) {
		if !answered {
			answered = true
			answer(result, err)
		}
	}
	c.readHere(c.fork(op))
}

// Delegated coordinates a read for another node.
func (c *Coordinator) Delegated(from plan.NodeID, call uint64, body *wire.Delegate) {
	op := c.admit(body.Txn, from, func(result kv.Result, err error) {
		if err != nil {
			c.Out.Reply(from, call, wire.Reply{Disposition: wire.Busy})
		} else {
			c.Out.Reply(from, call, wire.Reply{Result: &result})
		}
	})
	switch {
	case op == nil:
	case len(op.footprint.All) == 0 || len(op.footprint.Writes) > 0:
		c.fail(op, kv.ErrUnavailable)
	default:
		op.firsthand, op.age.Born = body.Firsthand, min(op.age.Born, body.Age.Born)
		c.readHere(op)
	}
}

// readHistory makes an operation's reads at earlier revisions, and then runs the rest. What they
// return cannot change, so it does not matter when they are made.
func (c *Coordinator) readHistory(op *operation, historic []*kv.Op) {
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
			op.footprint, op.given = op.txn.Footprint(), op.held
			c.runHere(op)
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
	body := func(span keys.Span) wire.Body { return &wire.ReadAt{Txn: txn.Clip(span), At: at} }
	c.inquiry.onceKnown(at, op.deadline, func(err error) {
		if err != nil {
			done(kv.Answer{}, err)
			return
		}
		job := c.gathering(op, set, body, func(got parts, err error) {
			if err != nil || nothing {
				done(kv.Answer{}, err)
				return
			}
			done(kv.Assemble(txn, nil, got.answers(), at).Ops[0].Answer, nil)
		})
		job.Window = min(cmp.Or(job.Window, window), window)
		c.Router.Start(job)
	})
}
