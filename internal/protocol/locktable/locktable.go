// Package locktable queues the requests that wait for one group's locks, and decides who goes next.
//
// The locks themselves are replicated: each is a prepare record in the group's state. The queues are not. Writers
// wait at the leader, outside the log, and readers wait at whichever replica serves them. So nothing about writers
// bears on safety, because applying an entry checks every lock again. It only keeps entries that would meet a lock
// out of the log, and keeps anybody from starving.
//
// The order is by age, oldest first (see [group.Age]). A transaction reaches all of its groups within one WAN
// crossing, so their queues nearly always agree. Where they do not there may be a deadlock, and wound-wait breaks
// it: a younger transaction waits for an older one, while an older one waits briefly and then has the younger one
// finished, which aborts it unless it has prepared everywhere.
//
// A writer that offers to share a key passes the holders and the waiters that share it in the same way (see kv.Share).
//
// A Table is a pure state machine. It is bounded by its caller, which has at most one Waiter for each request.
package locktable

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
)

// A Mode is what a request wants of its keys.
type Mode uint8

// The modes. The zero value is for requests that never wait for a lock.
const (
	Read    Mode = iota + 1
	Write        // a transaction within the group, which takes effect at once and so holds no lock
	Prepare      // part of a cross-group transaction, which holds its locks until it is resolved
)

// A Waiter is a request as the table sees it. Owner is the caller's own name for it.
type Waiter[T any] struct {
	Owner     T
	Mode      Mode
	Txn       group.RequestID // zero for a read that is part of no transaction
	Age       group.Age       // zero for a read
	Footprint kv.Footprint
	Shares    kv.Shares // the keys whose locks a writer offers to share
	Arrived   clock.Instant
	Waited    time.Duration // behind other requests for its keys, not counting the present wait

	since  clock.Instant // zero unless it is in a queue
	serial uint64        // orders the waiters that are otherwise equal
	// undecidable is a key of Shares on which it waits for pending shares to end, or "". It lets no younger share pass there.
	undecidable string
}

// conflicts reports whether w cannot hold its locks together with another transaction.
func (w *Waiter[T]) conflicts(other kv.Footprint, shares kv.Shares) bool {
	if !group.Conflict(w.Footprint, other) {
		return false
	}
	common := w.Shares.Keys(func(s *kv.Share) bool { return s.Key.Start != w.undecidable && shares.Has(s) })
	return len(common) == 0 || group.Conflict(w.Footprint.Without(common), other)
}

// Queued reports whether the request is waiting in the table.
func (w *Waiter[T]) Queued() bool { return w.since != 0 }

// Writes reports whether the request is a write or a prepare.
func (w *Waiter[T]) Writes() bool { return w.Mode >= Write }

// Clock tells the time.
type Clock interface {
	Now() clock.Instant
	Age(kv.Revision) time.Duration
}

// A Leader answers what the table needs to know beyond the applied state. A writer that is proposed now will follow
// all that is in the log, so it is the locks at the end of the log that count.
type Leader[T any] interface {
	// Locking returns the locks that unapplied entries will take, and that conflict with a footprint.
	Locking(kv.Footprint) []group.PrepareRecord
	// Sharing reports whether the first unapplied entry that will lock a key for writing offers to share its locks.
	Sharing(key keys.Span) bool
	// Unlocking reports whether an unapplied entry resolves a transaction.
	Unlocking(group.RequestID) bool
	// Last reports whether all the other parts of a prepare's transaction are known to have prepared. Its entry then
	// commits the transaction, and holds no lock.
	Last(prepare T) bool
	// Doomed reports whether a prepare's comparisons can never be true.
	Doomed(prepare T) bool
}

// A Table holds the queues of one replica.
type Table[T any] struct {
	clock  Clock
	knobs  *knobs.Knobs
	state  *group.State
	leader Leader[T]

	readers, writers queue[T]
	queued           int // how many waiters they hold
	serial           uint64
	changed          []keys.Span // the queues that Changed will return
	walked           int         // the waiters that WakeUncrowded has gone through since Changed was called
}

// New returns an empty table for the locks of a state.
func New[T any](c Clock, k *knobs.Knobs, state *group.State, leader Leader[T]) *Table[T] {
	return &Table[T]{clock: c, knobs: k, state: state, leader: leader}
}

func (t *Table[T]) queueOf(w *Waiter[T]) *queue[T] {
	if w.Writes() {
		return &t.writers
	}
	return &t.readers
}

func (t *Table[T]) enqueue(w *Waiter[T]) {
	invariant.Check(w.Mode != 0, "only reads, writes and prepares wait for locks")
	if !w.Queued() {
		t.serial++
		t.queued++
		w.since, w.serial = t.clock.Now(), t.serial
		t.queueOf(w).add(w)
	}
}

// Remove takes a request out of its queues, if it is in any. A writer that acquires again regains its place, since
// that depends only on its age.
func (t *Table[T]) Remove(w *Waiter[T]) {
	if w.Queued() {
		w.Waited += t.clock.Now().Sub(w.since)
		w.since = 0
		t.queued--
		invariant.Check(t.queued >= 0, "a request leaves only the table that it waits in")
		t.queueOf(w).remove(w)
	}
}

// Len returns how many requests are waiting.
func (t *Table[T]) Len() int { return t.queued }

// Wanted reports whether any request waits for some of the keys.
func (t *Table[T]) Wanted(set keys.Set) bool {
	return anyOn(&t.writers.using, set) || anyOn(&t.readers.using, set)
}

func anyOn[T comparable](queue *keys.Index[T], set keys.Set) bool {
	for range queue.Overlapping(set) {
		return true
	}
	return false
}

// inOrder returns those in a queue that want any of the keys, oldest first.
func inOrder[T any](queue *keys.Index[*Waiter[T]], set keys.Set) []*Waiter[T] {
	if !anyOn(queue, set) {
		return nil
	}
	return oldestFirst(slices.Collect(queue.Overlapping(set)))
}

func oldestFirst[T any](waiters []*Waiter[T]) []*Waiter[T] {
	slices.SortFunc(waiters, func(a, b *Waiter[T]) int {
		return cmp.Or(a.Age.Compare(b.Age), a.Txn.Compare(b.Txn), cmp.Compare(a.serial, b.serial))
	})
	return slices.Compact(waiters)
}

// Readers returns the reads that wait for any of the keys, in the order in which they began to.
func (t *Table[T]) Readers(set keys.Set) []*Waiter[T] { return inOrder(&t.readers.using, set) }

// Writers returns the writes and prepares that wait for any of the keys, oldest first.
func (t *Table[T]) Writers(set keys.Set) []*Waiter[T] { return inOrder(&t.writers.using, set) }

// Wake yields the writers that should try again, because some keys may have become free. Each is removed first, and
// the caller must have it Acquire again, or give it up, before taking the next.
//
// Those that will hold no lock come first, since they delay nobody. The prepares follow, oldest first. Most of a long
// queue is still behind its head, and is passed over: waking all of it each time would take quadratic time.
func (t *Table[T]) Wake(set keys.Set) iter.Seq[T] { return t.wake(t.Writers(set)) }

// WakeUncrowded is Wake, except for the crowds that only compare one of the keys. It touches those, since to go through them
// whenever one of their kind unlocks would take quadratic time. So would going through a long queue for each of a burst of
// entries, such as a new leader's. It therefore only touches, once it has gone through walksPerChange waiters.
func (t *Table[T]) WakeUncrowded(set keys.Set) iter.Seq[T] {
	const walksPerChange = 2048 // a few milliseconds' worth
	if t.walked >= walksPerChange {
		t.Touch(set)
		return t.wake(nil)
	}
	var waiting []*Waiter[T]
	for i := range set {
		one, index := set[i:i+1], &t.writers.using
		if t.crowded(one) {
			t.Touch(one)
			index = &t.writers.changing
		}
		waiting = slices.AppendSeq(waiting, index.Overlapping(one))
	}
	t.walked += len(waiting)
	return t.wake(oldestFirst(waiting))
}

// crowded reports whether many queued writers compare some keys, and change none of them.
func (t *Table[T]) crowded(set keys.Set) bool {
	const crowd = 64
	comparing := 0
	for w := range t.writers.using.Overlapping(set) {
		if !w.Footprint.Writes.Overlaps(set) {
			comparing++
		}
		if comparing > crowd {
			return true
		}
	}
	return false
}

func (t *Table[T]) wake(waiting []*Waiter[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		wake := func(w *Waiter[T]) bool {
			t.Remove(w)
			return yield(w.Owner)
		}
		for _, w := range waiting {
			if w.Queued() && !t.takesLock(w) && !wake(w) {
				return
			}
		}
		var heads queue[T] // they have tried again, and must still wait
		for _, w := range waiting {
			if !w.Queued() || !t.takesLock(w) {
				continue
			}
			if heads.holdsUp(w) && !t.leader.Doomed(w.Owner) {
				continue
			}
			if !wake(w) {
				return
			}
			if w.Queued() {
				heads.add(w)
			}
		}
	}
}

func (t *Table[T]) takesLock(w *Waiter[T]) bool { return w.Mode == Prepare && !t.leader.Last(w.Owner) }

// Touch notes that the writers which wait for some keys may be able to move. It is for causes that come in crowds,
// such as writes that may doom a prepare, where a Wake for each would cost too much.
func (t *Table[T]) Touch(set keys.Set) {
	if anyOn(&t.writers.using, set) {
		t.changed = append(t.changed, set...)
	}
}

// Changed returns the keys that have been touched since it was last called. The caller should Wake them.
func (t *Table[T]) Changed() keys.Set {
	changed := keys.NewSet(t.changed...)
	t.changed, t.walked = nil, 0
	return changed
}
