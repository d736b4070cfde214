package serve

import (
	"cmp"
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
const (
	abandonedAfter = 450 * time.Millisecond
	neglectedAfter = 1200 * time.Millisecond // if the coordinator is known to be alive
)

// writes is the calls that wait for a command's outcome.
type writes struct {
	byID   map[group.RequestID][]*Call
	parked keys.Index[*Call] // behind a lock: reads at any copy, and writes at the leader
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

func (w *writes) park(c *Call, now clock.Instant) {
	if c.parkedAt == 0 {
		c.parkedAt = now
		w.parked.Add(c.Footprint.All, c)
	}
}

func (w *writes) unpark(c *Call, now clock.Instant) {
	if c.parkedAt != 0 {
		c.Held += now.Sub(c.parkedAt)
		c.parkedAt = 0
		w.parked.Remove(c.Footprint.All, c)
	}
}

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
	for e := range r.InFlight(request.ID()) {
		if decides(e, request, c.Footprint.All) {
			c.sent++
			return
		}
	}
	if age, contends := ageOf(request); contends {
		if r.Overloaded() && c.sent == 0 {
			d.turnAway(c)
			return
		}
		if d.giveWay(c, age) {
			return
		}
	}
	c.sent++
	if _, unlocks := request.(*group.Resolve); !unlocks {
		r.ProposeFor(c.From, request, c.Footprint)
		return
	}
	r.Propose(request, c.Footprint)
	d.wake(c.Footprint.All) // they will follow it in the log, so they need not wait for it to be stable
}

func (d *Desk) answerIfDecided(c *Call, request group.Request) bool {
	outcome, decided := d.replica.State().Outcome(request, c.Footprint.All)
	if decided {
		d.finish(c, wire.Reply{Outcome: outcome})
	}
	return decided
}

// decides reports whether an entry for the same request makes it pointless to propose this one.
func decides(e *replica.Entry, request group.Request, on keys.Set) bool {
	if len(on.Without(e.Footprint.All)) > 0 {
		return false
	}
	_, refusal := e.Command.(*group.Refuse)
	_, contends := ageOf(request)
	return reflect.TypeOf(e.Command) == reflect.TypeOf(request) || (refusal && contends)
}

// giveWay deals with a call that conflicts with a lock, and reports whether there was one.
//
// A write holds no locks, so it can always wait. A prepare may hold some in other groups, so it
// waits only for younger transactions, and is refused in favour of older ones, whether they hold
// the keys or wait for them. So there is no cycle, and the oldest always gets through.
func (d *Desk) giveWay(c *Call, age group.Age) bool {
	id := requestOf(c).ID()
	var blocked, outranked bool
	meet := func(holder group.RequestID, holderAge group.Age) {
		if holder != id && !d.resolving(holder) {
			blocked, outranked = true, outranked || holderAge.Compare(age) < 0
		}
	}
	for _, lock := range d.replica.State().LocksAgainst(c.Footprint) {
		meet(lock.Request, lock.Age)
	}
	for e := range d.replica.Preparing(c.Footprint.All) {
		if prepare := e.Command.(*group.Prepare); group.Conflict(e.Footprint, c.Footprint) {
			meet(prepare.ID(), prepare.Age)
		}
	}
	_, prepares := requestOf(c).(*group.Prepare)
	if prepares && (outranked || d.olderWaits(c, age)) {
		d.refuse(c)
		return true
	}
	if blocked {
		d.writes.park(c, d.node.Clock.Now())
		if prepares {
			d.refuseYounger(c, age)
		}
	}
	return blocked
}

func (d *Desk) refuse(c *Call) {
	c.sent++
	on := c.Footprint.All
	d.replica.ProposeFor(c.From, &group.Refuse{Request: requestOf(c).ID(), Keys: on}, kv.Footprint{All: on})
}

// refuseYounger refuses now the parked prepares that c will outrank when the lock goes, so that they
// do not keep their locks in other groups until then.
func (d *Desk) refuseYounger(c *Call, age group.Age) {
	for _, other := range d.parkedOn(c.Footprint.All) {
		prepare, ok := requestOf(other).(*group.Prepare)
		if ok && age.Compare(prepare.Age) < 0 && group.Conflict(other.Footprint, c.Footprint) {
			d.writes.unpark(other, d.node.Clock.Now())
			d.refuse(other)
		}
	}
}

func (d *Desk) resolving(id group.RequestID) bool {
	for e := range d.replica.InFlight(id) {
		if _, ok := e.Command.(*group.Resolve); ok {
			return true
		}
	}
	return false
}

func (d *Desk) olderWaits(c *Call, age group.Age) bool {
	for other := range d.writes.parked.Overlapping(c.Footprint.All) {
		theirs, contends := ageOf(requestOf(other))
		if contends && theirs.Compare(age) < 0 && group.Conflict(other.Footprint, c.Footprint) {
			return true
		}
	}
	return false
}

// parkedOn returns the parked calls that want any of the keys: reads first, and then the oldest.
func (d *Desk) parkedOn(set keys.Set) []*Call {
	return slices.Compact(slices.SortedFunc(d.writes.parked.Overlapping(set), func(a, b *Call) int {
		ageA, _ := ageOf(requestOf(a))
		ageB, _ := ageOf(requestOf(b))
		return cmp.Or(ageA.Compare(ageB), cmp.Compare(a.From, b.From), cmp.Compare(a.Request.Call, b.Request.Call))
	}))
}

func (d *Desk) wake(set keys.Set) {
	for _, c := range d.parkedOn(set) {
		if c.parkedAt != 0 {
			d.resume(c)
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
	if _, plain := applied.(*group.Write); !plain {
		d.wake(footprint.All)
	}
}

// chaseLocks has abandoned transactions finished.
func (d *Desk) chaseLocks() {
	n := d.node
	for _, lock := range d.replica.State().Locks() {
		age := time.Duration(n.Clock.Reading()-lock.Revision) * time.Microsecond
		if age < abandonedAfter/4 || d.resolving(lock.Request) {
			continue
		}
		allowed, id := abandonedAfter, lock.Request
		n.Peers.Watch(id.Node)
		if n.Peers.Alive(id.Node) && !n.Leases.Ended(id.Node, id.Boot, nil) {
			allowed = neglectedAfter
		}
		if age > allowed+time.Duration(min(lock.Attempt/2, 8))*abandonedAfter {
			d.env.Recover(lock)
		}
	}
}
