package serve

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// Writers that want the same keys queue at the leader, outside the log, oldest first. A transaction
// joins all its queues within one crossing of the WAN, so they nearly always agree on the order.
// Where they do not, there may be a deadlock, and the older transaction breaks it by having the
// younger one finished. None of this bears on safety: the log checks every lock again.

const (
	// A plain write is in no deadlock, but once it is this old it has no time to wait for a younger one.
	plainWoundsAfter = 700 * time.Millisecond
	// A prepare that is overdue waits no longer than this. Each takes a round of its own to get its locks,
	// so those that gather in a long outage would hold up fresh ones for as long again.
	overdueWaits = 250 * time.Millisecond
	// A request waits this long even for a stale lock, which a jump of the clock can make of any.
	staleLockWait = time.Second
)

// giveWay deals with a request that may not be proposed now, and reports whether it was one.
func (h *Handler) giveWay(req *Request, age group.Age) bool {
	prepare, prepares := requestOf(req).(*group.Prepare)
	if prepares && h.replica.State().Doomed(h.node.Store, prepare) {
		for _, other := range h.writes.byID[prepare.ID()] {
			if requestOf(other) == nil || other == req { // other leaders that await the prepare record hear too
				h.finish(other, status(group.Refuted))
			}
		}
		if req.Held > 0 && len(req.Footprint.All) > 1 {
			h.wakeSoon(req.Footprint.All) // it has left more queues than the one that is moving
		}
		return true
	}
	var queued bool
	if prepares && !h.isReady(req) {
		ahead, longest := h.queueAhead(req, age)
		queued = ahead > 0
		k := h.node.Knobs
		// A queue that has not moved at all shows a leader that was cut off, and not too much work.
		if ahead >= k.ShedBehind && longest > k.ShedAfter && req.sent == 0 && h.node.Clock.Since(h.appliedAt) < k.ShedAfter {
			h.reject(req)
			return true
		}
	}
	req.underTruce = h.heldByTruce(req)
	if !queued && !req.underTruce && !h.locked(req) {
		return false
	}
	if h.isStuck(req) {
		h.refuse(req)
		return true
	}
	if prepares && h.shedIfOverdue(req, prepare) {
		return true
	}
	h.writes.park(req, h.node.Clock.Now())
	if prepares {
		h.resolveEarly(prepare.ID(), req.Footprint.All, prepare.Everywhere)
	}
	return true
}

// shedIfOverdue prepare records against a prepare that has waited too long, and reports whether it did. If not, it
// has the request looked at again in time.
func (h *Handler) shedIfOverdue(req *Request, prepare *group.Prepare) bool {
	age := h.node.Clock.Age(prepare.Age.Born)
	if left := max(group.Overdue-age, overdueWaits-h.node.Clock.Since(req.Arrived)); left > 0 {
		req.retryAt = min(req.retryAt, h.node.Clock.Now().Add(left))
		return false
	}
	h.refuse(req)
	return true
}

// refuse logs that a write or a prepare will never take effect.
func (h *Handler) refuse(req *Request) {
	on := req.Footprint.All
	refusal := &group.Refuse{Request: requestOf(req).ID(), Keys: on}
	switch request := requestOf(req).(type) { // the ticket lets the group forget its sender's earlier refusals
	case *group.Write:
		refusal.Ticket = &request.Ticket
	case *group.Prepare:
		refusal.Ticket = &request.Ticket
	}
	req.sent++
	h.replica.Propose(refusal, kv.Footprint{All: on})
	h.env.Schedule()
	h.wakeSoon(on)
}

// meetsStaleLock reports whether a request wants keys whose lock has outlasted its coordinator's attempt. Recovery
// would have cleared it long ago, if all the transaction's groups could be reached.
func (h *Handler) meetsStaleLock(req *Request) bool {
	return slices.ContainsFunc(h.replica.State().LocksAgainst(req.Footprint), func(lock *group.PrepareRecord) bool {
		return h.node.Clock.Age(lock.Revision) > h.node.Knobs.Timeout
	})
}

// isStuck reports whether a request should fail with kv.Locked.
func (h *Handler) isStuck(req *Request) bool {
	return h.node.Clock.Since(req.Arrived) > staleLockWait && h.meetsStaleLock(req)
}

// locked reports whether an entry proposed now for a request would meet others' locks, and if so starts
// to find out when they can go.
func (h *Handler) locked(req *Request) bool {
	var holders []group.PrepareRecord
	id := requestOf(req).ID()
	for _, lock := range h.replica.State().LocksAgainst(req.Footprint) {
		if lock.Request != id && !h.resolving(lock.Request) {
			holders = append(holders, *lock)
		}
	}
	for e := range h.replica.Preparing(req.Footprint.All) {
		p := e.Command.(*group.Prepare)
		if p.Others == nil && p.ID() != id && group.Conflict(e.Footprint, req.Footprint) && !h.resolving(p.ID()) {
			holders = append(holders, group.PrepareRecord{Request: p.ID(), Keys: e.Footprint.All, Everywhere: p.Everywhere})
		}
	}
	slices.SortFunc(holders, func(a, b group.PrepareRecord) int { return compareRecords(&a, &b) })
	for _, holder := range holders {
		h.resolveEarly(holder.Request, holder.Keys, holder.Everywhere)
	}
	return len(holders) > 0
}

func compareRecords(a, b *group.PrepareRecord) int {
	return cmp.Or(a.Request.Compare(b.Request), cmp.Compare(a.Keys[0].Start, b.Keys[0].Start))
}

// wakeSoon is wake at the next tick, for a cause that comes in crowds.
func (h *Handler) wakeSoon(set keys.Set) {
	if h.isWanted(set) {
		h.writes.freed = append(h.writes.freed, set...)
	}
}

func (h *Handler) resolving(id group.RequestID) bool {
	for e := range h.replica.InFlight(id) {
		if _, ok := e.Command.(*group.Resolve); ok {
			return true
		}
	}
	return false
}

// queueAhead returns how many older writers wait for a request's keys, and the longest that one has. For
// a request that has joined the queue already, it stops at the first.
func (h *Handler) queueAhead(req *Request, age group.Age) (ahead int, longest time.Duration) {
	for other := range h.writes.parked.Overlapping(req.Footprint.All) {
		theirs, contends := ageOf(requestOf(other))
		if !contends || theirs.Compare(age) >= 0 || !group.Conflict(other.Footprint, req.Footprint) {
			continue
		}
		if req.Held > 0 {
			return 1, 0
		}
		ahead, longest = ahead+1, max(longest, h.node.Clock.Since(other.Arrived))
	}
	return ahead, longest
}

// chaseLocks has transactions finished that are abandoned, or may be in a deadlock.
func (h *Handler) chaseLocks() {
	n := h.node
	for _, lock := range h.replica.State().Locks() {
		age := n.Clock.Age(lock.Revision)
		// Nearly all locks are young and in nobody's way, and a busy leader has thousands.
		if age < n.Knobs.AbandonedAfter && !h.isWanted(lock.Keys) || h.resolving(lock.Request) {
			continue
		}
		// After a merge the group can hold one part of a transaction locked, and know its outcome from another.
		if decided := !h.replica.State().LockedBy(lock.Request, lock.Keys); decided || h.holdsUpOlder(lock) {
			h.env.Recover(lock)
			continue
		}
		if age < n.Knobs.AbandonedAfter {
			continue // any node may coordinate, and watching them all would grow with the cluster
		}
		if h.isWanted(lock.Keys) {
			h.resolveEarly(lock.Request, lock.Keys, lock.Everywhere) // a writer has seen to that already, but not a read
		}
		allowed, id := n.Knobs.AbandonedAfter, lock.Request
		if !n.Peers.Inquire(id.Node) {
			allowed = 2 * n.Knobs.AbandonedAfter
		}
		began := n.Clock.Age(lock.Age.Born)
		if n.Peers.Alive(id.Node) && !n.Peers.Rebooted(id.Node, began) {
			allowed = n.Knobs.NeglectedAfter
		}
		if age > allowed+time.Duration(min(lock.Attempt/2, 8))*n.Knobs.AbandonedAfter {
			h.env.Recover(lock)
		}
	}
}

func (h *Handler) holdsUpOlder(lock *group.PrepareRecord) bool {
	held := kv.Footprint{All: lock.Keys, Writes: lock.Writes()}
	for req := range h.writes.parked.Overlapping(lock.Keys) {
		age, contends := ageOf(requestOf(req))
		if _, plain := requestOf(req).(*group.Write); plain && h.node.Clock.Age(age.Born) < plainWoundsAfter {
			continue
		}
		if contends && age.Compare(lock.Age) < 0 && group.Conflict(req.Footprint, held) &&
			h.node.Clock.Since(req.Arrived) > h.node.Knobs.WoundAfter {
			return true
		}
	}
	return false
}

// isReady reports whether a request would take effect as soon as it is proposed, and so take no lock.
// It then delays nobody by going first.
func (h *Handler) isReady(req *Request) bool {
	switch request := requestOf(req).(type) {
	case *group.Write:
		return true
	case *group.Prepare:
		return h.lastPrepare(request, req.Footprint.All) != request
	}
	return false
}
