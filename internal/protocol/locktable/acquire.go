package locktable

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

const (
	// writeWoundsAfter is the age from which a write wounds younger transactions. A write holds no lock, so it is in
	// no deadlock, and it wounds only because its client is running out of time.
	writeWoundsAfter = 700 * time.Millisecond
	// overdueWait is how long a prepare may wait once its transaction is group.Overdue. Each prepare in a queue takes
	// a round trip of its own, so those that pile up during an outage would delay fresh ones for as long again.
	overdueWait = 250 * time.Millisecond
	// staleWait is how long a request waits even for a stale lock, since a jump of the clock makes every lock look so.
	staleWait = time.Second
)

// A Result is what a request should do about its keys.
type Result uint8

// The results.
const (
	Granted Result = iota // go ahead
	Wait                  // it has been queued
	Stuck                 // refuse it: a stale lock is in its way
	Overdue               // refuse the prepare: its transaction has waited for too long
	Doomed                // refuse the prepare: its comparisons can never be true
)

// A Decision is the table's answer to a request.
type Decision struct {
	Result Result
	// RetryAt, if not zero, is when a request that waits should ask again, even if it has not been woken.
	RetryAt clock.Instant
	// Holders has the locks that a writer waits for, unless it is behind another writer in the queue.
	Holders []group.PrepareRecord
	// Ahead is how many older writers a prepare has found in its queues, exactly up to ShedBehind. Longest is the time since
	// the earliest of them arrived. For one that has waited before, they say only whether there are any.
	Ahead   int
	Longest time.Duration
	// Undecidable is a key on which its verdicts depend on how the pending shares end, or "".
	Undecidable string
}

// Acquire decides whether the leader may propose a write or a prepare now. If it is granted, it must be proposed
// before the next call, so that its locks show in the log.
func (t *Table[T]) Acquire(w *Waiter[T]) (d Decision) {
	invariant.Check(w.Writes() && !w.Queued(), "a writer leaves its queues before it acquires again")
	if w.Mode == Prepare && t.leader.Doomed(w.Owner) {
		if w.Waited > 0 && len(w.Footprint.All) > 1 {
			t.Touch(w.Footprint.All) // it has left other queues besides the one that is being woken
		}
		return Decision{Result: Doomed}
	}
	if t.takesLock(w) {
		d.Ahead, d.Longest = t.olderWriters(w)
	}
	w.undecidable = t.state.Undecidable(w.Shares)
	d.Undecidable = w.undecidable
	if d.Ahead == 0 {
		d.Holders = t.holders(w)
		if len(d.Holders) == 0 && w.undecidable == "" {
			return d
		}
	}
	if d.Result, d.RetryAt = t.mayWait(w); d.Result == Wait {
		t.enqueue(w)
	} else {
		t.Touch(w.Footprint.All) // others may have been waiting behind it
	}
	return d
}

// olderWriters counts the queued writers that are older than w and conflict with it. Beyond ShedBehind the count decides
// nothing, and is left short: a new leader is given all of a queue at once.
func (t *Table[T]) olderWriters(w *Waiter[T]) (count int, longest time.Duration) {
	now := t.clock.Now()
	matters := func(other *Waiter[T]) bool {
		return (count < t.knobs.ShedBehind || now.Sub(other.Arrived) > longest) && other.Age.Compare(w.Age) < 0
	}
	for other := range t.writers.rivals(w.Footprint, matters) {
		if !other.conflicts(w.Footprint, w.Shares) {
			continue
		}
		if w.Waited > 0 {
			return 1, 0 // counting them at every wake would take quadratic time
		}
		count, longest = count+1, max(longest, now.Sub(other.Arrived))
	}
	return count, longest
}

// holders returns the other transactions' locks that an entry would meet if it were proposed for w now. It does not
// look at the keys that w would share, which may have thousands of holders.
func (t *Table[T]) holders(w *Waiter[T]) []group.PrepareRecord {
	holders := t.leader.Locking(w.Footprint.Without(w.Shares.Keys(func(s *kv.Share) bool { return t.leader.Sharing(s.Key) })))
	for _, lock := range t.state.LocksAgainst(w.Footprint.Without(t.state.Joinable(w.Shares))) {
		holders = append(holders, *lock)
	}
	holders = slices.DeleteFunc(holders, func(lock group.PrepareRecord) bool {
		return lock.Request == w.Txn || t.leader.Unlocking(lock.Request)
	})
	slices.SortFunc(holders, func(a, b group.PrepareRecord) int { return CompareLocks(&a, &b) })
	return slices.CompactFunc(holders, func(a, b group.PrepareRecord) bool { return CompareLocks(&a, &b) == 0 })
}

// CompareLocks puts a group's locks in an order that is the same on every run.
func CompareLocks(a, b *group.PrepareRecord) int {
	return cmp.Or(a.Request.Compare(b.Request), cmp.Compare(a.Keys[0].Start, b.Keys[0].Start))
}

// mayWait decides whether a writer that cannot go ahead should wait, and until when at most.
func (t *Table[T]) mayWait(w *Waiter[T]) (Result, clock.Instant) {
	if t.stuck(w) {
		return Stuck, 0
	}
	if w.Mode != Prepare {
		return Wait, 0
	}
	now := t.clock.Now()
	if left := max(group.Overdue-t.clock.Age(w.Age.Born), overdueWait-now.Sub(w.Arrived)); left > 0 {
		return Wait, now.Add(left)
	}
	return Overdue, 0
}

// Wounds reports whether an older writer has waited for a lock for long enough to suspect a deadlock. The caller should
// then have the lock's transaction finished.
func (t *Table[T]) Wounds(lock *group.PrepareRecord) bool {
	held := lock.Held()
	for w := range t.writers.rivals(held, func(w *Waiter[T]) bool { return w.Age.Compare(lock.Age) < 0 }) {
		waited := t.clock.Now().Sub(w.Arrived) > t.knobs.WoundAfter
		pressed := w.Mode == Prepare || t.clock.Age(w.Age.Born) >= writeWoundsAfter
		if waited && pressed && w.conflicts(held, lock.Shares()) {
			return true
		}
	}
	return false
}

// Await has a read wait until some lock on its keys is released, or more is known of it. It holds up no writer, and waits
// for none that is queued. A read for a transaction that has committed is never refused.
func (t *Table[T]) Await(w *Waiter[T]) Result {
	if w.Txn == (group.RequestID{}) && t.stuck(w) {
		return Stuck
	}
	t.enqueue(w)
	return Wait
}

// MeetsStaleLock reports whether a request wants keys whose lock has outlasted its coordinator's timeout. Recovery
// would have released it long ago, if all of the transaction's groups could be reached.
func (t *Table[T]) MeetsStaleLock(w *Waiter[T]) bool {
	return slices.ContainsFunc(t.state.LocksAgainst(w.Footprint), func(lock *group.PrepareRecord) bool {
		return t.clock.Age(lock.Revision) > t.knobs.Timeout
	})
}

func (t *Table[T]) stuck(w *Waiter[T]) bool {
	return t.clock.Now().Sub(w.Arrived) > staleWait && t.MeetsStaleLock(w)
}
