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
// joins all its queues within one crossing of the ocean, so they nearly always agree on the order.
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

// giveWay deals with a call that may not be proposed now, and reports whether it was one.
func (d *Desk) giveWay(c *Call, age group.Age) bool {
	prepare, prepares := requestOf(c).(*group.Prepare)
	if prepares && d.replica.State().Doomed(d.node.Store, prepare) {
		for _, other := range d.writes.byID[prepare.ID()] {
			if requestOf(other) == nil || other == c { // other leaders that await the vote hear too
				d.finish(other, status(group.Refuted))
			}
		}
		if c.Held > 0 && len(c.Footprint.All) > 1 {
			d.wakeSoon(c.Footprint.All) // it has left more queues than the one that is moving
		}
		return true
	}
	var queued bool
	if prepares && !d.isReady(c) {
		ahead, longest := d.queueAhead(c, age)
		queued = ahead > 0
		k := d.node.Knobs
		// A queue that has not moved at all shows a leader that was cut off, and not too much work.
		if ahead >= k.ShedBehind && longest > k.ShedAfter && c.sent == 0 && d.node.Clock.Since(d.appliedAt) < k.ShedAfter {
			d.turnAway(c)
			return true
		}
	}
	c.underTruce = d.heldByTruce(c)
	if !queued && !c.underTruce && !d.locked(c) {
		return false
	}
	if d.isStuck(c) {
		d.refuse(c)
		return true
	}
	if prepares && d.shedIfOverdue(c, prepare) {
		return true
	}
	d.writes.park(c, d.node.Clock.Now())
	if prepares {
		d.pursue(prepare.ID(), c.Footprint.All, prepare.Everywhere)
	}
	return true
}

// shedIfOverdue votes against a prepare that has waited too long, and reports whether it did. If not, it
// has the call looked at again in time.
func (d *Desk) shedIfOverdue(c *Call, prepare *group.Prepare) bool {
	age := d.node.Clock.Age(prepare.Age.Born)
	if left := max(group.Overdue-age, overdueWaits-d.node.Clock.Since(c.Arrived)); left > 0 {
		c.retryAt = min(c.retryAt, d.node.Clock.Now().Add(left))
		return false
	}
	d.refuse(c)
	return true
}

// refuse logs that a write or a prepare will never take effect.
func (d *Desk) refuse(c *Call) {
	on := c.Footprint.All
	refusal := &group.Refuse{Request: requestOf(c).ID(), Keys: on}
	switch request := requestOf(c).(type) { // the ticket lets the group forget its sender's earlier refusals
	case *group.Write:
		refusal.Ticket = &request.Ticket
	case *group.Prepare:
		refusal.Ticket = &request.Ticket
	}
	c.sent++
	d.replica.Propose(refusal, kv.Footprint{All: on})
	d.wakeSoon(on)
}

// meetsStaleLock reports whether a call wants keys whose lock has outlasted its coordinator's attempt. Recovery
// would have cleared it long ago, if all the transaction's groups could be reached.
func (d *Desk) meetsStaleLock(c *Call) bool {
	return slices.ContainsFunc(d.replica.State().LocksAgainst(c.Footprint), func(lock *group.Vote) bool {
		return d.node.Clock.Age(lock.Revision) > d.node.Knobs.Timeout
	})
}

// isStuck reports whether a call should fail with kv.Locked.
func (d *Desk) isStuck(c *Call) bool {
	return d.node.Clock.Since(c.Arrived) > staleLockWait && d.meetsStaleLock(c)
}

// locked reports whether an entry proposed now for a call would meet others' locks, and if so starts
// to find out when they can go.
func (d *Desk) locked(c *Call) bool {
	var holders []group.Vote
	id := requestOf(c).ID()
	for _, lock := range d.replica.State().LocksAgainst(c.Footprint) {
		if lock.Request != id && !d.resolving(lock.Request) {
			holders = append(holders, *lock)
		}
	}
	for e := range d.replica.Preparing(c.Footprint.All) {
		p := e.Command.(*group.Prepare)
		if p.Others == nil && p.ID() != id && group.Conflict(e.Footprint, c.Footprint) && !d.resolving(p.ID()) {
			holders = append(holders, group.Vote{Request: p.ID(), Keys: e.Footprint.All, Everywhere: p.Everywhere})
		}
	}
	slices.SortFunc(holders, func(a, b group.Vote) int { return compareVotes(&a, &b) })
	for _, holder := range holders {
		d.pursue(holder.Request, holder.Keys, holder.Everywhere)
	}
	return len(holders) > 0
}

func compareVotes(a, b *group.Vote) int {
	return cmp.Or(a.Request.Compare(b.Request), cmp.Compare(a.Keys[0].Start, b.Keys[0].Start))
}

// wakeSoon is wake at the next tick, for a cause that comes in crowds.
func (d *Desk) wakeSoon(set keys.Set) {
	if d.isWanted(set) {
		d.writes.freed = append(d.writes.freed, set...)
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

// queueAhead returns how many older writers wait for a call's keys, and the longest that one has. For
// a call that has joined the queue already, it stops at the first.
func (d *Desk) queueAhead(c *Call, age group.Age) (ahead int, longest time.Duration) {
	for other := range d.writes.parked.Overlapping(c.Footprint.All) {
		theirs, contends := ageOf(requestOf(other))
		if !contends || theirs.Compare(age) >= 0 || !group.Conflict(other.Footprint, c.Footprint) {
			continue
		}
		if c.Held > 0 {
			return 1, 0
		}
		ahead, longest = ahead+1, max(longest, d.node.Clock.Since(other.Arrived))
	}
	return ahead, longest
}

// chaseLocks has transactions finished that are abandoned, or may be in a deadlock.
func (d *Desk) chaseLocks() {
	n := d.node
	for _, lock := range d.replica.State().Locks() {
		age := n.Clock.Age(lock.Revision)
		// Nearly all locks are young and in nobody's way, and a busy leader has thousands.
		if age < n.Knobs.AbandonedAfter && !d.isWanted(lock.Keys) || d.resolving(lock.Request) {
			continue
		}
		// After a merge the group can hold one part of a transaction locked, and know its outcome from another.
		if decided := !d.replica.State().LockedBy(lock.Request, lock.Keys); decided || d.holdsUpOlder(lock) {
			d.env.Recover(lock)
			continue
		}
		if age < n.Knobs.AbandonedAfter {
			continue // any node may coordinate, and watching them all would grow with the cluster
		}
		if d.isWanted(lock.Keys) {
			d.pursue(lock.Request, lock.Keys, lock.Everywhere) // a writer has seen to that already, but not a read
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
			d.env.Recover(lock)
		}
	}
}

func (d *Desk) holdsUpOlder(lock *group.Vote) bool {
	held := kv.Footprint{All: lock.Keys, Writes: lock.Writes()}
	for c := range d.writes.parked.Overlapping(lock.Keys) {
		age, contends := ageOf(requestOf(c))
		if _, plain := requestOf(c).(*group.Write); plain && d.node.Clock.Age(age.Born) < plainWoundsAfter {
			continue
		}
		if contends && age.Compare(lock.Age) < 0 && group.Conflict(c.Footprint, held) &&
			d.node.Clock.Since(c.Arrived) > d.node.Knobs.WoundAfter {
			return true
		}
	}
	return false
}

// isReady reports whether a call would take effect as soon as it is proposed, and so take no lock.
// It then delays nobody by going first.
func (d *Desk) isReady(c *Call) bool {
	switch request := requestOf(c).(type) {
	case *group.Write:
		return true
	case *group.Prepare:
		return d.lastVote(request, c.Footprint.All) != request
	}
	return false
}
