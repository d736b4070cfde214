package replica

import (
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/fifo"
	"github.com/shapeshift-kv/shapeshift/internal/base/hashmap"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/stability"
)

// A Tail is the entries of a log that have not been applied, decoded and indexed by their keys. A leader's proposals
// are in its tail from the moment that they are made, a little before they reach its log.
type Tail struct {
	applied  uint64
	entries  []*Entry           // entries[i] has index applied+1+i
	reshapes []*Entry           // those whose command changes the group's plan or span
	plans    []stability.Change // those of them that are plans
	bytes    int
	copies   int    // the sum of the entries' Copies
	arrears  int    // and of their arrears
	direct   uint64 // no entry after this index is direct

	partial tailIndex // of entries[:indexed]; read it only through index
	indexed int
	values  tailValues

	previews []preview // of the append that is being received, in order
}

// A preview is an entry that has been decoded before it is known whether the log will take it.
type preview struct {
	coded   *raftpb.Entry
	decoded *Entry
}

type tailIndex struct {
	writes   keys.Index[*Entry]                   // by the keys whose reads they hold up
	requests hashmap.Map[group.RequestID, *Entry] // the newest for each; earlier leads to the others
	// The prepares by the keys that they may change, and those that have other keys too by all their keys.
	changing, using keys.Index[*Entry]
}

// Entries returns them all, in order. They must not be changed.
func (t *Tail) Entries() []*Entry { return t.entries }

// Backlog returns how many entries there are, and their size.
func (t *Tail) Backlog() (entries, bytes int) { return len(t.entries), t.bytes }

// WriteAtOrBelow returns the newest entry that may change some keys at or below a revision, or nil.
func (t *Tail) WriteAtOrBelow(set keys.Set, revision kv.Revision) (newest *Entry) {
	for e := range t.index().writes.Overlapping(set) {
		if e.Stamp <= revision && (newest == nil || e.Index > newest.Index) {
			newest = e
		}
	}
	return newest
}

// Concerning returns an entry that may give a transaction a prepare record, or take some keys elsewhere, or else nil.
func (t *Tail) Concerning(id group.RequestID, set keys.Set) *Entry {
	for e := range t.InFlight(id) {
		return e
	}
	for _, e := range t.reshapes {
		if e.Footprint.Writes.Overlaps(set) {
			return e
		}
	}
	return nil
}

// InFlight yields the entries for a request, the newest first.
func (t *Tail) InFlight(id group.RequestID) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for e := t.index().requests.Get(id); e != nil && e.Index > t.applied; e = e.earlier {
			if !yield(e) {
				return
			}
		}
	}
}

// Preparing yields, in no order, the entries that will lock any of set.
func (t *Tail) Preparing(set keys.Set) iter.Seq[*Entry] {
	return t.PreparingAgainst(kv.Footprint{All: set, Writes: set})
}

// PreparingAgainst is Preparing without the entries that share with f only keys that neither writes. Thousands may
// compare one key, as all the puts with one lease do.
func (t *Tail) PreparingAgainst(f kv.Footprint) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) { t.index().eachAgainst(f, yield) } // so that it inlines
}

func (x *tailIndex) eachAgainst(f kv.Footprint, yield func(*Entry) bool) {
	for e := range x.changing.Distinct(f.All) {
		if !yield(e) {
			return
		}
	}
	x.using.Distinct(f.Writes)(yield)
}

// Splits yields the splits, in order.
func (t *Tail) Splits() iter.Seq2[group.Position, *group.Split] {
	return func(yield func(group.Position, *group.Split) bool) {
		for _, e := range t.reshapes {
			if split, ok := e.Command.(*group.Split); ok && !yield(e.Position, split) {
				return
			}
		}
	}
}

// LeaderWaitsFor reports whether the leader's reads, too, are held up by an entry. See directAcks.
func (t *Tail) LeaderWaitsFor(e *Entry) bool { return e.Index <= t.direct }

// newestOf returns a tail's last command of a type.
func newestOf[T group.Command](t *Tail) (command T, found bool) {
	for _, e := range slices.Backward(t.entries) {
		if command, found = e.Command.(T); found {
			break
		}
	}
	return command, found
}

// reshaping reports whether a tail has a change of plan or span of that type.
func reshaping[T group.Command](t *Tail) bool {
	return slices.ContainsFunc(t.reshapes, func(e *Entry) bool {
		_, is := e.Command.(T)
		return is
	})
}

func (t *Tail) last() uint64 { return t.applied + uint64(len(t.entries)) }

// between returns the entries after one index, up to another.
func (t *Tail) between(after, upTo uint64) []*Entry {
	after, upTo = max(after, t.applied), min(upTo, t.last())
	if after >= upTo {
		return nil
	}
	return t.entries[after-t.applied : upTo-t.applied]
}

// append brings the tail in line with entries that have been added to the log. If one does not decode,
// the tail keeps in step with the log but must never be applied.
func (t *Tail) append(entries []*raftpb.Entry, now clock.Instant) (failed error) {
	previews := t.previews
	for _, e := range entries {
		position := group.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		if position.Index <= t.last() {
			if held := t.entries[position.Index-t.applied-1]; held.Position == position {
				// Raft empties a change of voters that it dislikes, without a word to the proposer.
				invariant.Check(held.Size == len(e.Data), "Raft logged something other than what was proposed")
				continue // proposed here, and so decoded already
			}
			t.truncate(position.Index)
		}
		var decoded *Entry
		var err error
		if len(previews) > 0 && previews[0].coded == e {
			decoded, previews = previews[0].decoded, previews[1:]
		} else {
			decoded, err = decode(e)
		}
		if err != nil && failed == nil {
			failed = fmt.Errorf("entry %d of term %d (%d bytes) does not decode: %w",
				position.Index, position.Term, len(e.Data), err)
		}
		decoded.Position, decoded.At = position, now
		t.push(decoded)
	}
	return failed
}

// preview decodes an entry, and spares append from doing so again. One that does not decode has no command.
func (t *Tail) preview(e *raftpb.Entry) *Entry {
	decoded, err := decode(e)
	if err == nil {
		t.previews = append(t.previews, preview{e, decoded})
	}
	return decoded
}

// endPreviews must follow preview once the append has been taken or refused. It keeps only a little memory.
func (t *Tail) endPreviews() {
	const mostKept = 256
	t.previews = slices.Delete(t.previews, 0, len(t.previews))
	if cap(t.previews) > mostKept {
		t.previews = nil
	}
}

// bytesAfter returns the size of the entries after an index.
func (t *Tail) bytesAfter(index uint64) int {
	after := t.between(index, t.last())
	if len(after) == 0 {
		return 0
	}
	last := after[len(after)-1]
	return last.offset + last.Size - after[0].offset
}

func (t *Tail) push(e *Entry) {
	invariant.Check(e.Index == t.last()+1, "a tail has no gaps")
	if n := len(t.entries); n > 0 {
		e.offset = t.entries[n-1].offset + t.entries[n-1].Size
	}
	t.entries = append(t.entries, e)
	t.bytes, t.copies, t.arrears = t.bytes+e.Size, t.copies+e.Copies, t.arrears+e.arrears
	if e.Direct != 0 {
		t.direct = max(t.direct, e.Index)
	}
	if group.Reshapes(e.Command) {
		t.reshapes = append(t.reshapes, e)
	}
	if replan, ok := e.Command.(*group.Replan); ok {
		t.plans = append(t.plans, stability.Change{Index: e.Index, Plan: replan.Plan})
	}
}

// index returns the index of the whole tail. It is kept up only when asked for, which at a replica that
// neither leads nor reads is hardly ever.
func (t *Tail) index() *tailIndex {
	for _, e := range t.entries[t.indexed:] {
		t.partial.add(e)
	}
	t.indexed = len(t.entries)
	return &t.partial
}

func (x *tailIndex) add(e *Entry) {
	x.writes.Add(e.Footprint.Writes, e)
	if _, ok := e.Command.(*group.Prepare); ok {
		x.changing.Add(e.Footprint.Writes, e)
		if !slices.Equal(e.Footprint.All, e.Footprint.Writes) {
			x.using.Add(e.Footprint.All, e)
		}
	}
	if request, ok := e.Command.(group.Request); ok {
		newest, _ := x.requests.Reserve(request.ID())
		e.earlier, *newest = *newest, e
	}
}

func (x *tailIndex) remove(e *Entry, applied uint64) {
	x.writes.Remove(e.Footprint.Writes, e)
	if _, ok := e.Command.(*group.Prepare); ok {
		x.changing.Remove(e.Footprint.Writes, e)
		if !slices.Equal(e.Footprint.All, e.Footprint.Writes) {
			x.using.Remove(e.Footprint.All, e)
		}
	}
	if request, ok := e.Command.(group.Request); ok && x.requests.Get(request.ID()) == e {
		if e.earlier != nil && e.earlier.Index > applied {
			x.requests.Set(request.ID(), e.earlier)
		} else {
			x.requests.Delete(request.ID())
		}
	}
	e.earlier = nil
}

// forget prepares for the first entry or the last to leave.
func (t *Tail) forget(e *Entry) {
	if e.Index <= t.applied+uint64(t.indexed) {
		t.partial.remove(e, t.applied)
		t.indexed--
	}
	t.bytes, t.copies, t.arrears = t.bytes-e.Size, t.copies-e.Copies, t.arrears-e.arrears
	if i := slices.Index(t.reshapes, e); i >= 0 {
		t.reshapes = slices.Delete(t.reshapes, i, i+1)
		t.plans = slices.DeleteFunc(t.plans, func(c stability.Change) bool { return c.Index == e.Index })
	}
}

func (t *Tail) pop() {
	t.forget(t.entries[0])
	t.values.pop(t.entries[0])
	t.entries = fifo.Drop(t.entries, 1)
	t.applied++
}

// truncate drops the entries from index on.
func (t *Tail) truncate(index uint64) {
	kept := index - t.applied - 1
	t.values = tailValues{}
	for _, e := range slices.Backward(t.entries[kept:]) {
		t.forget(e)
	}
	t.entries, t.direct = t.entries[:kept], min(t.direct, index-1)
}

// newestWrite returns the newest entry, up to an index, that holds up reads of set.
func (t *Tail) newestWrite(set keys.Set, upTo uint64) (newest *Entry) {
	for e := range t.index().writes.Overlapping(set) {
		if e.Index <= upTo && (newest == nil || e.Index > newest.Index) {
			newest = e
		}
	}
	return newest
}
