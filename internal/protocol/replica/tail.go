package replica

import (
	"fmt"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// An Entry is a log entry, decoded.
type Entry struct {
	group.Position
	group.Entry
	// Footprint.Writes is the keys whose reads the entry holds up: those that it writes, locks for
	// writing, or takes out of the group.
	Footprint kv.Footprint
	At        clock.Instant // when this replica got it
	Size      int

	offset  int    // the bytes that the tail had taken in before it
	earlier *Entry // the one before it for the same request, which may have left the tail
}

// A tail is the entries of the log that have not been applied.
type tail struct {
	applied  uint64
	entries  []*Entry // entries[i] has index applied+1+i
	reshapes []*Entry // those whose command reshapes the group
	bytes    int
	direct   uint64 // no entry after this index is direct

	partial tailIndex // of entries[:indexed]; read it only through index
	indexed int
}

type tailIndex struct {
	writes   keys.Index[*Entry]         // by the keys whose reads they hold up
	prepares keys.Index[*Entry]         // by the keys that they will lock
	requests map[group.RequestID]*Entry // the newest for each; earlier leads to the others
}

func (t *tail) last() uint64 { return t.applied + uint64(len(t.entries)) }

func (t *tail) first() *Entry { return t.entries[0] }

// between returns the entries after one index, up to another.
func (t *tail) between(after, upTo uint64) []*Entry {
	after, upTo = max(after, t.applied), min(upTo, t.last())
	if after >= upTo {
		return nil
	}
	return t.entries[after-t.applied : upTo-t.applied]
}

// append brings the tail in line with entries that have been added to the log. If one does not decode,
// the tail keeps in step with the log but must never be applied.
func (t *tail) append(entries []*raftpb.Entry, now clock.Instant) (failed error) {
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
		content, err := decode(e)
		if err != nil && failed == nil {
			failed = fmt.Errorf("entry %d of term %d (%d bytes) does not decode: %w",
				position.Index, position.Term, len(e.Data), err)
		}
		t.push(&Entry{
			Position: position, Entry: content, Footprint: footprintOf(content.Command), At: now, Size: len(e.Data),
		})
	}
	return failed
}

// decode is the only source of the commands that are applied, at the leader too, so that every replica
// applies the same ones.
func decode(e *raftpb.Entry) (group.Entry, error) {
	switch e.GetType() {
	case raftpb.EntryNormal:
		if len(e.Data) == 0 {
			return group.Entry{}, nil // a new leader's first entry
		}
		return decodeContent(e.Data)
	case raftpb.EntryConfChangeV2:
		change, err := decodeConfChange(e)
		if err != nil {
			return group.Entry{}, err
		}
		return decodeContent(change.Context)
	}
	return group.Entry{}, fmt.Errorf("%w: its type is %v", codec.ErrMalformed, e.GetType())
}

func decodeContent(data []byte) (group.Entry, error) {
	var content group.Entry
	if err := codec.Unmarshal(data, &content); err != nil {
		return group.Entry{}, err
	}
	return content, nil
}

func decodeConfChange(e *raftpb.Entry) (*raftpb.ConfChangeV2, error) {
	change := new(raftpb.ConfChangeV2)
	if err := proto.Unmarshal(e.Data, change); err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	}
	return change, nil
}

func footprintOf(command group.Command) kv.Footprint {
	moved := func(from string) kv.Footprint {
		set := keys.Set{{Start: from, End: keys.Users.End}}
		return kv.Footprint{All: set, Writes: set}
	}
	switch c := command.(type) {
	case group.Request:
		return c.Footprint()
	case *group.Split:
		return moved(c.Key)
	case *group.Freeze:
		return moved("")
	}
	return kv.Footprint{}
}

// bytesAfter returns the size of the entries after an index.
func (t *tail) bytesAfter(index uint64) int {
	after := t.between(index, t.last())
	if len(after) == 0 {
		return 0
	}
	last := after[len(after)-1]
	return last.offset + last.Size - after[0].offset
}

func (t *tail) push(e *Entry) {
	if n := len(t.entries); n > 0 {
		e.offset = t.entries[n-1].offset + t.entries[n-1].Size
	}
	t.entries = append(t.entries, e)
	t.bytes += e.Size
	if e.Direct != 0 {
		t.direct = max(t.direct, e.Index)
	}
	if group.Reshapes(e.Command) {
		t.reshapes = append(t.reshapes, e)
	}
}

// index returns the index of the whole tail. It is kept up only when asked for, which at a replica that
// neither leads nor reads is hardly ever.
func (t *tail) index() *tailIndex {
	for _, e := range t.entries[t.indexed:] {
		t.partial.add(e)
	}
	t.indexed = len(t.entries)
	return &t.partial
}

func (x *tailIndex) add(e *Entry) {
	x.writes.Add(e.Footprint.Writes, e)
	if _, ok := e.Command.(*group.Prepare); ok {
		x.prepares.Add(e.Footprint.All, e)
	}
	if request, ok := e.Command.(group.Request); ok {
		if x.requests == nil {
			x.requests = make(map[group.RequestID]*Entry)
		}
		e.earlier, x.requests[request.ID()] = x.requests[request.ID()], e
	}
}

func (x *tailIndex) remove(e *Entry, applied uint64) {
	x.writes.Remove(e.Footprint.Writes, e)
	if _, ok := e.Command.(*group.Prepare); ok {
		x.prepares.Remove(e.Footprint.All, e)
	}
	if request, ok := e.Command.(group.Request); ok && x.requests[request.ID()] == e {
		if e.earlier != nil && e.earlier.Index > applied {
			x.requests[request.ID()] = e.earlier
		} else {
			delete(x.requests, request.ID())
		}
	}
	e.earlier = nil
}

// forget prepares for the first entry or the last to leave.
func (t *tail) forget(e *Entry) {
	if e.Index <= t.applied+uint64(t.indexed) {
		t.partial.remove(e, t.applied)
		t.indexed--
	}
	t.bytes -= e.Size
	if i := slices.Index(t.reshapes, e); i >= 0 {
		t.reshapes = slices.Delete(t.reshapes, i, i+1)
	}
}

func (t *tail) pop() {
	t.forget(t.entries[0])
	t.entries[0] = nil
	t.entries = t.entries[1:]
	t.applied++
}

// truncate drops the entries from index on.
func (t *tail) truncate(index uint64) {
	kept := index - t.applied - 1
	for _, e := range slices.Backward(t.entries[kept:]) {
		t.forget(e)
	}
	t.entries, t.direct = t.entries[:kept], min(t.direct, index-1)
}

// plans yields the plans in the tail, each with the index of its entry.
func (t *tail) plans() iter.Seq2[uint64, *plan.Plan] {
	return func(yield func(uint64, *plan.Plan) bool) {
		for _, e := range t.reshapes {
			if replan, ok := e.Command.(*group.Replan); ok && !yield(e.Index, replan.Plan) {
				return
			}
		}
	}
}

// newestWrite returns the newest entry, up to an index, that holds up reads of set.
func (t *tail) newestWrite(set keys.Set, upTo uint64) (newest *Entry) {
	for e := range t.index().writes.Overlapping(set) {
		if e.Index <= upTo && (newest == nil || e.Index > newest.Index) {
			newest = e
		}
	}
	return newest
}
