package serve

import (
	"cmp"
	"hash/crc32"
	"reflect"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// writes is the calls that wait for a command's outcome.
type writes struct {
	byID      map[group.RequestID][]*Call
	parked    keys.Index[*Call] // behind a lock: reads at any copy, and writes at the leader
	freed     []keys.Span       // whose queues are to be woken at the next tick
	costly    group.Position    // of the last entry proposed here whose comparisons were not cheap
	congested bool              // a write has been held back for a full link since the last tick
}

func requestOf(c *Call) group.Request {
	if propose, ok := c.Request.Body.(*wire.Propose); ok {
		return propose.Request
	}
	return nil
}

// idOf returns the request whose outcome a call waits for, if it is such a call.
func idOf(c *Call) (group.RequestID, bool) {
	switch body := c.Request.Body.(type) {
	case *wire.Propose:
		return body.Request.ID(), true
	case *wire.Await:
		return body.Request, true
	}
	return group.RequestID{}, false
}

func (w *writes) enter(c *Call) {
	if w.byID == nil {
		w.byID = make(map[group.RequestID][]*Call)
	}
	if id, _ := idOf(c); !slices.Contains(w.byID[id], c) {
		w.byID[id] = append(w.byID[id], c)
	}
}

// repeats reports whether a call is a router's second sending of one that is still in hand, and if so
// has the first answer it. Passing both on would double the load on a way that is already slow.
func (w *writes) repeats(c *Call) bool {
	request := requestOf(c)
	if request == nil || c.Request.Hops > 0 || c.sent > 0 {
		return false
	}
	for _, first := range w.byID[request.ID()] {
		_, contends := ageOf(request)
		same := reflect.TypeOf(requestOf(first)) == reflect.TypeOf(request) &&
			slices.Equal(first.Footprint.All, c.Footprint.All)
		if contends && same && first.From == c.From && first.Request.Hops == 0 && first.Request.Call < c.Request.Call {
			first.Request, first.renewedAt = c.Request, c.Arrived
			return true
		}
	}
	return false
}

func (w *writes) leave(c *Call) {
	id, waits := idOf(c)
	if !waits {
		return
	}
	calls := w.byID[id]
	switch i := slices.Index(calls, c); {
	case i < 0:
	case len(calls) == 1:
		delete(w.byID, id)
	default:
		w.byID[id] = slices.Concat(calls[:i], calls[i+1:]) // somebody may be ranging over calls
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
	if d.answerIfDecided(c, request) {
		return
	}
	if !r.Leads() {
		d.forwardToLeader(c)
		return
	}
	if r.Stopped() {
		return
	}
	for e := range r.InFlight(request.ID()) {
		if decides(e, request, c.Footprint.All) {
			c.sent++
			return
		}
	}
	if age, contends := ageOf(request); contends {
		if c.sent == 0 && d.refuses(c, request) {
			return
		}
		if d.awaitsLink(c) || d.paceImport(c) || d.pace(c) {
			return
		}
		if d.giveWay(c, age) || d.paceCostly(c, group.TxnOf(request)) {
			return
		}
	}
	if prepare, ok := request.(*group.Prepare); ok {
		if d.hides(c) || d.isWanted(c.Footprint.All) {
			d.pursue(prepare.ID(), c.Footprint.All, prepare.Everywhere)
		}
		request = d.lastVote(prepare, c.Footprint.All)
	}
	if _, unlocks := request.(*group.Resolve); !unlocks {
		d.propose(c, d.listener(c), request)
	} else if d.propose(c, 0, request) {
		d.wake(c.Footprint.All) // they will follow it in the log, so they need not wait for it to be stable
	}
}

// refuses turns away a new write that the group has no time or no room for, and reports whether it did.
// Deletes need no room, and the cluster's own records are exempt, or an operator could not add any.
func (d *Desk) refuses(c *Call, request group.Request) bool {
	switch {
	case len(d.replica.FullReplicas()) > 0 && c.OpensWork() && group.TxnOf(request).Has(kv.OpPut):
		d.finish(c, wire.Reply{Disposition: wire.Busy, Failure: kv.NoSpace})
	case d.replica.Overloaded():
		d.turnAway(c)
	default:
		return false
	}
	return true
}

// propose logs a call's request, and reports whether it could.
func (d *Desk) propose(c *Call, waiter plan.NodeID, request group.Request) bool {
	_, err := d.replica.ProposeFor(waiter, request, c.Footprint)
	if err == nil {
		c.sent++
		return true
	}
	d.node.Logger.Error("refused a request that would not decode from the log; please report this as a bug",
		"group", d.replica.State().ID, "origin", c.Request.Origin, "err", err)
	if c.sent == 0 {
		d.turnAway(c)
	} else {
		d.drop(c) // it has been passed on before, so nothing can be said of its outcome
	}
	return false
}

// awaitsLink holds back a new write while the leader's link is full, and reports whether it did. Once logged, a
// write must cross that link however late it is. Here it costs the link nothing, can follow the lead to another
// site, and can be refused with no effect. Writes go on in the order that they came.
func (d *Desk) awaitsLink(c *Call) bool {
	// longest gives the controller time to relieve the link before anything is refused.
	const longest = 3 * time.Second
	if !c.OpensWork() || !d.writes.congested && !d.replica.Congested() {
		return false
	}
	d.writes.congested = true
	d.holdBack(c, longest)
	return true
}

// pace holds back or refuses a large write for the sake of the slowest copy, and reports whether it
// did. A bulk load goes as fast as it is answered, which a majority alone would make faster than the
// far sites can follow. They could then neither read nor move, so the load would never spread.
func (d *Desk) pace(c *Call) bool {
	const bulkBytes = 64 << 10
	size := c.Request.Size()
	if size < bulkBytes || len(c.Footprint.All) == 1 { // one large value is no sign of a load
		return false
	}
	if !d.replica.Outruns() || d.node.Strain.MayOutrun(size) {
		return false
	}
	d.holdBack(c, time.Second)
	return true
}

// paceImport holds back a batch of new keys while some replica's link cannot follow, and reports whether it did.
// A replica that misses overwrites has only the data to fetch afterwards, however many they were. New keys add
// to that without end, and its site meanwhile reads them over the same link.
//
// A batch that is refused comes back as a new request, at the end of the line, and could lose for ever. So each
// has a few seconds of every period, chosen by its first key, in which it goes ahead whatever the link does.
func (d *Desk) paceImport(c *Call) bool {
	const importBytes, longest, period = 16 << 10, 3 * time.Second, 45 * time.Second
	writes := c.Footprint.Writes
	if c.sent > 0 || len(writes) < 2 || c.Request.Size() < importBytes || !d.replica.OutrunsLink() || !d.addsKeys(c) {
		return false
	}
	offset := time.Duration(crc32.ChecksumIEEE([]byte(writes[0].Start))) * time.Millisecond
	if (clock.Duration(d.node.Clock.Reading())+offset)%period < longest {
		return false
	}
	d.holdBack(c, longest)
	return true
}

// addsKeys reports whether the first key that a call writes is new. The store is asked only once.
func (d *Desk) addsKeys(c *Call) bool {
	if c.addsKeys == nil {
		_, exists, err := d.node.Store.Head(c.Footprint.Writes[0].Start, d.replica.State().Revision)
		adds := !exists && err == nil // the store's errors stop the node at the next tick
		c.addsKeys = &adds
	}
	return *c.addsKeys
}

// maxCostlyWaiting is about as many costly entries as can be applied, one after another, in a second.
const maxCostlyWaiting = 8

// paceCostly keeps the log to one unapplied entry that is costly to check, and reports whether it held
// a call back for that. Entries are applied in order, so every write to the group waits for the scans
// ahead of it. If it reports false, the call must be proposed at once.
func (d *Desk) paceCostly(c *Call, txn *kv.Txn) bool {
	if !txn.MayBeCostly() {
		return false
	}
	if !c.costly {
		cheap, tried := d.env.Cheap(txn)
		if cheap {
			return false
		}
		if tried && c.sent == 0 && d.costlyWaiting() >= maxCostlyWaiting {
			d.turnAway(c)
			return true
		}
		c.costly = tried
	}
	if !d.replica.State().Applied.Passed(d.writes.costly) {
		d.holdBack(c, time.Second)
		return true
	}
	d.writes.costly = d.replica.Promise()
	return false
}

// costlyWaiting returns how many calls paceCostly is holding back.
func (d *Desk) costlyWaiting() (n int) {
	d.each(func(c *Call) {
		if c.costly && c.blocked {
			n++
		}
	})
	return n
}

// holdBack has a write tried again at the next tick, or refuses it if it has waited for long.
func (d *Desk) holdBack(c *Call, longest time.Duration) {
	if c.sent == 0 && d.node.Clock.Since(c.Arrived) > longest {
		d.turnAway(c)
	} else {
		c.blocked = true
	}
}

func (d *Desk) answerIfDecided(c *Call, request group.Request) bool {
	state := d.replica.State()
	outcome, decided := state.Outcome(request, c.Footprint.All)
	if asksOwnOutcome(c, request) && state.Dismissed(request.ID()) {
		d.drop(c)
		return true
	}
	if !decided {
		return false
	}
	reply := wire.Reply{Outcome: outcome}
	if outcome.Status == group.Refused && d.meetsStaleLock(c) {
		reply.Failure = kv.Locked
	}
	d.finish(c, reply)
	return true
}

// asksOwnOutcome reports whether a request is from the coordinator, which will tell its client the answer.
func asksOwnOutcome(c *Call, request group.Request) bool {
	_, contends := ageOf(request)
	_, fences := request.(*group.Refuse)
	return contends || fences && c.Request.Origin == request.ID().Node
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

// parkedOn returns the parked calls that want any of the keys: reads first, and then the oldest.
func (d *Desk) parkedOn(set keys.Set) []*Call {
	return slices.Compact(slices.SortedFunc(d.writes.parked.Overlapping(set), func(a, b *Call) int {
		ageA, _ := ageOf(requestOf(a))
		ageB, _ := ageOf(requestOf(b))
		return cmp.Or(ageA.Compare(ageB), cmp.Compare(a.From, b.From), cmp.Compare(a.Request.Call, b.Request.Call))
	}))
}

// wake carries on with the calls that wait for any of the keys, and first with those that take no lock.
// Most of a long queue is still behind its head, and is passed over: starting each again would take
// time that grows with the square of its length.
func (d *Desk) wake(set keys.Set) {
	if len(set) == 0 {
		return
	}
	var heads []*Call
	parked := d.parkedOn(set)
	for _, c := range parked {
		if c.parkedAt != 0 && (requestOf(c) == nil || d.isReady(c)) {
			d.resume(c)
		}
	}
	for _, c := range parked {
		prepare, prepares := requestOf(c).(*group.Prepare)
		if c.parkedAt == 0 || !prepares || d.isReady(c) {
			continue
		}
		ahead := func(head *Call) bool { return head.parkedAt != 0 && group.Conflict(head.Footprint, c.Footprint) }
		if slices.ContainsFunc(heads, ahead) && !d.replica.State().Doomed(d.node.Store, prepare) {
			continue
		}
		d.resume(c)
		if c.parkedAt != 0 {
			heads = append(heads, c)
		}
	}
}

// writeApplied answers the calls that an entry has decided. Any copy does so, not only the leader.
func (d *Desk) writeApplied(applied group.Request, footprint kv.Footprint) {
	for _, c := range d.writes.byID[applied.ID()] {
		switch request := requestOf(c); {
		case c.desk != d:
		case request == nil:
			d.start(c)
		case !d.answerIfDecided(c, request) && d.replica.Leads():
			d.start(c) // it met a lock
		}
	}
	d.settle(applied.ID())
	if _, plain := applied.(*group.Write); !plain {
		d.wake(footprint.All)
	} else {
		d.wakeSoon(footprint.Writes) // it has freed nothing, but may have doomed some
	}
}

// isWanted reports whether any call waits for some of the keys.
func (d *Desk) isWanted(set keys.Set) bool {
	for range d.writes.parked.Overlapping(set) {
		return true
	}
	return false
}
