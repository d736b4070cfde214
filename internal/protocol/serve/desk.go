// Package serve takes the requests that reach one copy of a group, and sees each one through by
// whichever path the group's plan gives it: here, by way of another copy, or by asking a majority.
//
// A Desk holds a call until it has an answer, and starts it again whenever the way ahead changes.
// That is always safe, because reads have no effect and commands take effect once. It is why a
// client sees a switch, a split or an election only as a short delay.
package serve

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/strain"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A call is not passed on if that would leave more than so many bytes waiting to go the same way. Here
	// it is sent only once, and holds up none of the acknowledgements that share the lane. Its own size
	// counts, so as a queue drains the smaller calls fit first, and a flood of large ones cannot shut them out.
	maxQueued = 2 << 20
)

// Env is what a desk needs of its node.
type Env interface {
	// Stir asks for Tick to be called soon.
	Stir()
	// Redispatch takes back a call whose keys are no longer all in this group.
	Redispatch(*Call)
	// Evaluate runs work, perhaps twice, on some spans as they are now, and passes its reply to done.
	Evaluate(c *Call, spans []keys.Span, effort Effort, work func(Store) (wire.Reply, error), done func(wire.Reply))
	// Cheap reports whether a transaction's comparisons take little work now. A node that is short of time
	// does not try them, and says that they do not.
	Cheap(*kv.Txn) (cheap, tried bool)
	// Obey carries out an order at the leader.
	Obey(wire.Body) wire.Reply
	// Recover finishes a transaction whose lock has been held for too long.
	Recover(*group.Vote)
	// Await passes done the sum of the votes on some keys, once they have been cast. It may give up.
	Await(id group.RequestID, on keys.Set, done func(group.Outcome))
	// Retains reports whether a revision is within the retention, or is held for a backup.
	Retains(kv.Revision) bool
	// Served is told of each call that has been answered.
	Served(*Call, *wire.Reply)
}

// A Desk serves one replica.
type Desk struct {
	node    *replica.Node
	replica *replica.Replica
	env     Env

	calls     []*Call // includes some that have ended, until the next tick
	reads     reads
	writes    writes
	truces    truces
	recent    recent
	counts    counts
	firsthand firsthand
	pursuits  map[group.RequestID]*pursuit
	sweep     strain.Sweep

	appliedAt clock.Instant // when the replica last applied an entry
}

// NewDesk returns the desk of a replica.
func NewDesk(node *replica.Node, r *replica.Replica, env Env) *Desk {
	return &Desk{node: node, replica: r, env: env, recent: recent{above: r.State().LastWrite}}
}

// Take accepts a call whose keys are all in the group.
func (d *Desk) Take(c *Call) {
	if d.writes.repeats(c) {
		return
	}
	c.desk = d
	if c.sent == 0 && len(d.calls) >= d.node.Knobs.MaxCalls && c.OpensWork() {
		d.turnAway(c)
		return
	}
	d.start(c)
	if c.desk == d && c.listed != d {
		c.listed = d
		d.calls = append(d.calls, c)
		d.env.Stir()
	}
}

// Withdraw drops a read that its sender no longer waits for, and so withdraws it from any replica that
// it has been passed on to.
func (d *Desk) Withdraw(from plan.NodeID, call uint64) {
	for _, c := range d.calls {
		if c.desk == d && c.Request.Call == call && c.From == from {
			d.drop(c)
		}
	}
}

// Calls returns about how many calls are waiting.
func (d *Desk) Calls() int { return len(d.calls) }

func (d *Desk) start(c *Call) {
	d.abandonRound(c)
	c.startedAt = d.node.Clock.Now()
	c.retryAt, c.hurry = c.startedAt.Add(c.Request.Patience(d.node.Knobs.RestartAfter)<<min(c.retries/2, 2)), false
	if !d.holds(c) {
		return
	}
	switch body := c.Request.Body.(type) {
	case *wire.Propose:
		d.writes.enter(c)
		d.write(c, body.Request)
	case *wire.Read, *wire.Confirm, *wire.Canvass:
		if isFirsthand(body) {
			d.readFirsthand(c)
		} else {
			d.readLatest(c)
		}
	case *wire.Await:
		d.awaitVote(c, body)
	case *wire.Ping:
		d.ping(c)
	case *wire.Vouch:
		d.vouch(c, body.Proof)
	case *wire.Truce:
		d.noteTruce(c, body)
	case *wire.Recount, *wire.Replay:
		d.readPast(c)
	default:
		if d.replica.Leads() {
			d.finish(c, d.env.Obey(body))
		} else {
			d.forwardToLeader(c)
		}
	}
}

// ping answers from what this replica knows of the others, if it can.
func (d *Desk) ping(c *Call) {
	if !d.replica.Blocker().Kind.Down() {
		d.finish(c, wire.Reply{})
		return
	}
	d.forwardToLeader(c) // it may be only this replica that is out of touch
	if c.forwarded == 0 {
		c.blocked = true
	}
}

// retry starts a call that is overdue again. A plain read goes on with what it was waiting for as well:
// that is enough to answer it, and comes before the newer entries that the next round will wait for.
func (d *Desk) retry(c *Call) {
	validFrom := c.validFrom
	c.retries++
	d.start(c)
	if c.desk == d && isRead(c) && !isFirsthand(c.Request.Body) {
		c.validFrom = validFrom
	}
}

// reroute starts a read again because there may be a quicker way, if the node can afford that. Each may
// become a message to every voter. Thousands at every election would make the node late enough for the next.
func (d *Desk) reroute(c *Call) {
	if d.node.Strain.MayRetry(0) {
		d.start(c)
	}
}

// holds reports whether the call's keys are all in the group, and hands the call back if not.
func (d *Desk) holds(c *Call) bool {
	if d.replica.State().Holds(c.Footprint.All) {
		return true
	}
	d.drop(c)
	d.env.Redispatch(c)
	return false
}

func (d *Desk) abandonRound(c *Call) {
	c.round, c.unproven = c.round+1, nil
	c.validFrom = c.round
	d.writes.unpark(c, d.node.Clock.Now())
	c.supersede(d.node.Out)
	c.withdraw(d.node.Out)
}

func (d *Desk) drop(c *Call) {
	d.abandonRound(c)
	for _, call := range c.superseded {
		d.node.Out.Cancel(call)
	}
	d.writes.leave(c)
	c.desk, c.superseded = nil, nil
}

func (d *Desk) finish(c *Call, reply wire.Reply) {
	switch {
	case c.desk != d:
	case mustSpread(c, &reply):
		d.spread(c, reply)
	default:
		d.answer(c, reply)
	}
}

func (d *Desk) answer(c *Call, reply wire.Reply) {
	d.drop(c)
	if reply.Disposition == wire.Served {
		d.env.Served(c, &reply)
	}
	d.node.Out.Reply(c.From, c.Request.Call, reply)
}

// turnAway answers Busy. The call must not have been sent anywhere, so that it has had no effect.
func (d *Desk) turnAway(c *Call) {
	invariant.Check(c.sent == 0, "a request that may take effect is not answered Busy")
	d.finish(c, wire.Reply{Disposition: wire.Busy})
}

// forward passes a call to another copy, and relays the answer.
func (d *Desk) forward(c *Call, to plan.NodeID) {
	size := c.Request.Size()
	c.blocked = d.node.Out.Queued(to, d.node.Out.LaneFor(to, size)) > max(maxQueued-size, 0)
	if c.blocked {
		if c.sent == 0 && c.OpensWork() && d.node.Clock.Since(c.Arrived) > d.node.Knobs.Timeout/2 {
			d.turnAway(c) // or it would be sent only to arrive after its deadline
		}
		return
	}
	request := *c.Request
	request.Hops++
	c.sent++
	c.nextHop = to
	round := c.round
	c.forwarded = d.node.Out.Call(to, request, func(reply *wire.Reply) {
		if c.round != round {
			if reply.Disposition == wire.Served {
				d.finish(c, *reply)
			}
			return
		}
		c.forwarded = 0
		switch {
		case reply.Disposition == wire.Busy && (c.sent == 1 || requestOf(c) == nil && c.OpensWork()):
			d.finish(c, *reply)
		case reply.Disposition == wire.Busy && reply.Failure == kv.NoSpace:
			// Overload passes, and is waited out. A disk stays full, so the coordinator must settle this.
			d.finish(c, wire.Reply{Disposition: wire.Doubtful, Failure: reply.Failure})
		case reply.Disposition == wire.Busy:
		case reply.Disposition != wire.Moved:
			d.finish(c, *reply)
		case c.retries > 0:
			// This copy is out of date, and has had time to catch up. Let the sender look elsewhere.
			d.finish(c, *reply)
		default:
			d.retrySoon(c)
		}
	})
}

func (d *Desk) retrySoon(c *Call) {
	c.retryAt, c.hurry = min(c.retryAt, d.node.Clock.Now().Add(replica.Soon)), true
}

// mayForward reports whether a call may be passed to a node. One that has just come from there is
// kept: the two copies disagree about who leads, and will not for long.
func (d *Desk) mayForward(c *Call, to plan.NodeID) bool {
	bounces := to == c.From && c.Request.Hops > 0 && c.retries == 0
	spent := int(c.Request.Hops) >= d.node.Knobs.MaxHops
	return to != 0 && to != d.node.Self && !bounces && !spent && !d.node.Peers.Suspect(to)
}

// forwardToLeader passes a call on if there is anywhere to pass it, and otherwise keeps it.
func (d *Desk) forwardToLeader(c *Call) {
	if to := d.replica.LikelyLeader(); d.mayForward(c, to) {
		d.forward(c, to)
	}
}

// Applied must follow each entry that the replica applies.
func (d *Desk) Applied(e *replica.Entry) {
	d.appliedAt = d.node.Clock.Now()
	d.counts.note(e)
	if d.isReadFirsthand() {
		d.recent.note(d.replica.State(), e)
		d.recent.trim(d.node.Knobs.MaxRecent)
	} else {
		d.recent.forget(d.replica.State())
	}
	if request, ok := e.Command.(group.Request); ok {
		d.writeApplied(request, e.Footprint)
	}
	d.readsApplied(e)
	switch e.Command.(type) {
	case nil: // a term's first entry: a leader can now answer sooner than the way that these have gone
		d.each(func(c *Call) {
			if isFirsthand(c.Request.Body) && d.replica.FirstToKnow() {
				d.reroute(c)
			}
		})
	case *group.Split:
		d.each(func(c *Call) { d.holds(c) })
	case *group.Thaw:
		d.each(d.start)
	}
}

// LeaderChanged starts again the calls that were meant for the old leader.
func (d *Desk) LeaderChanged() {
	d.each(func(c *Call) {
		switch c.Request.Body.(type) {
		case *wire.Read, *wire.Confirm, *wire.Canvass:
			// Were every copy on a read's way to send it again, each change would multiply it.
			astray := c.Request.Hops == 0 && c.nextHop != d.replica.Leader()
			noBetter := d.replica.Leader() == 0 && c.asking()
			if isFirsthand(c.Request.Body) && (c.forwarded == 0 || astray) && !noBetter {
				d.reroute(c)
			}
		case *wire.Vouch:
		default:
			if c.forwarded == 0 || c.nextHop != d.replica.LikelyLeader() {
				d.start(c)
			}
		}
	})
}

// Close hands back every call. The replica is about to go.
func (d *Desk) Close() {
	d.pursuits = nil
	d.each(func(c *Call) {
		d.drop(c)
		d.env.Redispatch(c)
	})
}

func (d *Desk) each(visit func(*Call)) {
	for _, c := range d.calls {
		if c.desk == d {
			visit(c)
		}
	}
}

// Tick looks after calls and locks that are overdue. It reports whether there are any to look after.
func (d *Desk) Tick() bool {
	if !d.sweep.Due(d.node.Strain, len(d.calls)+len(d.replica.State().Locks())) {
		return true
	}
	d.writes.congested = false
	d.each(d.tend)
	d.calls = slices.DeleteFunc(d.calls, func(c *Call) bool {
		if c.desk != d && c.listed == d {
			c.listed = nil
		}
		return c.desk != d
	})
	d.reads.sweep()
	d.tendTruces()
	freed := keys.NewSet(d.writes.freed...)
	d.writes.freed = nil
	d.wake(freed)
	d.forgetPursuits()
	d.prove()
	if d.replica.Leads() {
		d.chaseLocks()
	}
	return d.busy()
}

// tend starts a call again if it has got nowhere, and otherwise keeps its sender from doing so.
func (d *Desk) tend(c *Call) {
	now := d.node.Clock.Now()
	lost := func(id plan.NodeID) bool { return d.node.Peers.Lost(id, c.startedAt) }
	overdue := now >= c.retryAt
	if c.forwarded != 0 {
		overdue = d.node.Out.Overdue(c.forwarded, c.nextHop, c.retryAt)
	}
	queued := c.forwarded != 0 && now >= c.retryAt && !overdue
	switch {
	case now.Sub(max(c.Arrived, c.renewedAt)) > d.node.Knobs.CallLifetime:
		d.drop(c)
	case c.blocked:
		d.start(c)
	case now >= c.retryAt && c.parkedAt != 0 && isRead(c):
		d.resume(c) // it has waited long enough for the lock, and the state is still current
	case overdue && (c.hurry || d.node.Strain.MayRetry(c.Request.Size())):
		d.retry(c)
	case c.forwarded != 0 && lost(c.nextHop):
		d.start(c)
	case slices.ContainsFunc(c.relyOn, lost):
		d.reroute(c)
	case queued && c.retries == 0 && isRead(c):
		d.readAround(c)
	}
	if c.desk == d && now.Sub(max(c.Arrived, c.toldAt)) >= outbox.PendingEvery && (queued || d.waitsItsTurn(c)) {
		// It is kept for as long as its client may wait, since its sender will not renew it.
		c.toldAt, c.renewedAt = now, max(c.renewedAt, c.Arrived.Add(d.node.Knobs.Timeout-d.node.Knobs.CallLifetime))
		d.node.Out.Send(c.From, wire.Client, &wire.Pending{Call: c.Request.Call})
	}
}

// waitsItsTurn reports whether a call waits for room, or is a write that has reached its leader, in a group that is up.
func (d *Desk) waitsItsTurn(c *Call) bool {
	return (c.blocked || requestOf(c) != nil && d.replica.Leads()) && !d.replica.Blocker().Kind.Down()
}

func (d *Desk) busy() bool {
	locks := d.replica.Leads() && len(d.replica.State().Locks()) > 0
	return locks || len(d.calls) > 0 || len(d.truces.byReader) > 0 || len(d.pursuits) > 0 || d.isReadFirsthand()
}

// A waiter is a call in one round. It is void once the call has ended or been started again.
type waiter struct {
	*Call
	round int
	since clock.Instant
}

func (d *Desk) waiter(c *Call) waiter { return waiter{c, c.round, d.node.Clock.Now()} }

func (w waiter) void() bool { return w.round < w.validFrom }
