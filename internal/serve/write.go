package serve

import (
	"reflect"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
	"github.com/shapeshift-kv/shapeshift/internal/group"
	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/kv"
	"github.com/shapeshift-kv/shapeshift/internal/replica"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
)

// A lock that has outlived its coordinator's round trips by this much is taken for abandoned. A
// wrong guess costs the transaction one attempt, and it gets more time on the next.
const abandonedAfter = 550 * time.Millisecond

// writes is the calls that wait for a command's outcome.
type writes struct {
	byID   map[group.RequestID][]*Call
	parked []waiter // at the leader, behind a lock
}

func requestOf(c *Call) group.Request {
	if propose, ok := c.Request.Body.(*wire.Propose); ok {
		return propose.Request
	}
	return nil
}

func (w *writes) enter(c *Call) {
	if w.byID == nil {
		w.byID = make(map[group.RequestID][]*Call)
	}
	if id := requestOf(c).ID(); !slices.Contains(w.byID[id], c) {
		w.byID[id] = append(w.byID[id], c)
	}
}

func (w *writes) leave(c *Call) {
	request := requestOf(c)
	if request == nil {
		return
	}
	calls := w.byID[request.ID()]
	switch i := slices.Index(calls, c); {
	case i < 0:
	case len(calls) == 1:
		delete(w.byID, request.ID())
	default:
		w.byID[request.ID()] = slices.Concat(calls[:i], calls[i+1:]) // somebody may be ranging over calls
	}
}

func (w *writes) sweep() { w.parked = slices.DeleteFunc(w.parked, waiter.void) }

// ageOf returns a request's age, if it is one that locks can hold up.
func ageOf(request group.Request) (group.Age, bool) {
	switch r := request.(type) {
	case *group.Write:
		return r.Age, true
	case *group.Prepare:
		return r.Age, true
	}
	return group.Age{}, false
}

func (d *Desk) write(c *Call, request group.Request) {
	r := d.replica
	if d.answerIfDecided(c, request) || r.State().Frozen() {
		return
	}
	if !r.Leads() {
		d.forwardToLeader(c)
		return
	}
	inFlight := r.InFlight(c.Footprint.All)
	if slices.ContainsFunc(inFlight, func(e *replica.Entry) bool { return decides(e, request, c.Footprint.All) }) {
		c.sent++
		return
	}
	if age, contends := ageOf(request); contends {
		if r.Overloaded() && c.sent == 0 {
			d.turnAway(c)
			return
		}
		if d.giveWay(c, age, inFlight) {
			return
		}
	}
	c.sent++
	if _, unlocks := request.(*group.Resolve); !unlocks {
		r.ProposeFor(c.From, request, c.Footprint)
		return
	}
	r.Propose(request, c.Footprint)
	d.unpark(c.Footprint.All) // they will follow it in the log, so they need not wait for it to be stable
}

func (d *Desk) answerIfDecided(c *Call, request group.Request) bool {
	outcome, decided := d.replica.State().Outcome(request, c.Footprint.All)
	if decided {
		d.finish(c, wire.Reply{Outcome: outcome})
	}
	return decided
}

// decides reports whether an entry makes it pointless to propose a request.
func decides(e *replica.Entry, request group.Request, on keys.Set) bool {
	other, ok := e.Command.(group.Request)
	if !ok || other.ID() != request.ID() || len(on.Without(e.Footprint.All)) > 0 {
		return false
	}
	_, refusal := other.(*group.Refuse)
	_, contends := ageOf(request)
	return reflect.TypeOf(other) == reflect.TypeOf(request) || (refusal && contends)
}

// giveWay deals with a call that conflicts with a lock, and reports whether there was one.
//
// A write holds no locks, so it can always wait. A prepare may hold some in other groups, so it
// waits only for younger transactions, and is refused in favour of older ones, whether they hold
// the keys or wait for them. So there is no cycle, and the oldest always gets through.
func (d *Desk) giveWay(c *Call, age group.Age, inFlight []*replica.Entry) bool {
	id := requestOf(c).ID()
	var blocked, outranked bool
	meet := func(holder group.RequestID, holderAge group.Age) {
		if holder != id && !resolving(inFlight, holder) {
			blocked, outranked = true, outranked || holderAge.Compare(age) < 0
		}
	}
	for _, lock := range d.replica.State().LocksAgainst(c.Footprint) {
		meet(lock.Request, lock.Age)
	}
	for _, e := range inFlight {
		if prepare, ok := e.Command.(*group.Prepare); ok && group.Conflict(e.Footprint, c.Footprint) {
			meet(prepare.ID(), prepare.Age)
		}
	}
	_, prepares := requestOf(c).(*group.Prepare)
	if prepares && (outranked || d.olderWaits(c, age)) {
		c.sent++
		d.replica.Propose(&group.Refuse{Request: id, Keys: c.Footprint.All}, kv.Footprint{All: c.Footprint.All})
		return true
	}
	if blocked {
		d.writes.parked = append(d.writes.parked, d.waiter(c))
	}
	return blocked
}

func resolving(inFlight []*replica.Entry, id group.RequestID) bool {
	return slices.ContainsFunc(inFlight, func(e *replica.Entry) bool {
		resolve, ok := e.Command.(*group.Resolve)
		return ok && resolve.Request == id
	})
}

func (d *Desk) olderWaits(c *Call, age group.Age) bool {
	return slices.ContainsFunc(d.writes.parked, func(w waiter) bool {
		theirs, _ := ageOf(requestOf(w.Call))
		return !w.void() && theirs.Compare(age) < 0 && group.Conflict(w.Footprint, c.Footprint)
	})
}

// unpark starts again, oldest first, the parked calls that want any of the keys.
func (d *Desk) unpark(set keys.Set) {
	var woken []waiter
	d.writes.parked = slices.DeleteFunc(d.writes.parked, func(w waiter) bool {
		wakes := !w.void() && w.Footprint.All.Overlaps(set)
		if wakes {
			woken = append(woken, w)
		}
		return wakes
	})
	slices.SortStableFunc(woken, func(a, b waiter) int {
		ageA, _ := ageOf(requestOf(a.Call))
		ageB, _ := ageOf(requestOf(b.Call))
		return ageA.Compare(ageB)
	})
	for _, w := range woken {
		if !w.void() {
			w.Held += d.node.Clock.Since(w.since)
			d.start(w.Call)
		}
	}
}

// writeApplied answers the calls that an entry has decided. Any copy does so, not only the leader.
func (d *Desk) writeApplied(applied group.Request, footprint kv.Footprint) {
	for _, c := range d.writes.byID[applied.ID()] {
		if c.desk == d && !d.answerIfDecided(c, requestOf(c)) && d.replica.Leads() {
			d.start(c) // it met a lock
		}
	}
	if _, plain := applied.(*group.Write); !plain && len(d.writes.parked) > 0 {
		d.unpark(footprint.All)
	}
}

// chaseLocks has abandoned transactions finished, and reports whether there are any locks.
func (d *Desk) chaseLocks() bool {
	locks := d.replica.State().Locks()
	for _, lock := range locks {
		allowed := abandonedAfter * time.Duration(1+min(lock.Attempt/2, 8))
		overdue := d.node.Clock.Reading() > lock.Revision+clock.Revisions(allowed)
		if overdue && !resolving(d.replica.InFlight(lock.Keys), lock.Request) {
			d.env.Recover(lock)
		}
	}
	return len(locks) > 0
}
