package raftlog

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
)

// A disk is a log file of segments, and the one position that the store has made durable.
type disk struct {
	segments [][][]byte
	flushed  group.Position
}

func (d *disk) sync(w *Writer) {
	batch, ok := w.Next(false)
	if !ok {
		return
	}
	if batch.Rotate || len(d.segments) == 0 {
		d.segments = append(d.segments, nil)
	}
	last := len(d.segments) - 1
	d.segments[last] = append(d.segments[last], bytes.Clone(batch.Data))
	if batch.Retire {
		d.segments = d.segments[last:]
	}
	w.Synced()
}

func (d *disk) boot(t *testing.T) (*Writer, *Log) {
	w := new(Writer)
	for _, batch := range slices.Concat(d.segments...) {
		if err := w.Replay(batch); err != nil {
			t.Fatal(err)
		}
	}
	l, err := w.Open(7, d.flushed)
	if err != nil {
		t.Fatal(err)
	}
	return w, l
}

func positions(l *Log, after uint64) (all []group.Position) {
	for _, e := range l.After(after) {
		all = append(all, group.Position{Term: e.GetTerm(), Index: e.GetIndex()})
	}
	return all
}

func TestWhatWasSyncedComesBack(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		d := &disk{flushed: group.Birth}
		w, l := d.boot(t)
		applied, term := group.Birth, uint64(2)
		for range 200 {
			w.Stage(l)
			switch last := l.Last().Index; random.IntN(8) {
			case 0, 1, 2:
				l.Append([]*raftpb.Entry{{Term: new(term), Index: new(last + 1)}})
			case 3: // a new leader replaces some of the tail
				term++
				l.Append([]*raftpb.Entry{{Term: new(term), Index: new(applied.Index + 1 + random.Uint64N(last-applied.Index+1))}})
			case 4:
				d.sync(w)
				applied = l.At(applied.Index + random.Uint64N(last-applied.Index+1))
				l.Trim(applied.Index - random.Uint64N(2))
			case 5: // a checkpoint, whose flush may not finish
				l.Saved(applied.Index)
				w.Rotate()
				d.sync(w)
				if random.IntN(2) == 0 {
					d.flushed = applied
					w.Retire()
					d.sync(w)
				}
			case 6: // a snapshot from another branch overtakes the log
				term++
				applied = group.Position{Term: term, Index: applied.Index + 1 + random.Uint64N(5)}
				d.flushed = applied
				l, _ = w.Open(7, applied)
			case 7:
				w.AfterSync(func() {})
				d.sync(w)
				want, syncCount := positions(l, applied.Index), w.SyncCount()
				w, l = d.boot(t)
				if l.At(applied.Index) != applied || !slices.Equal(positions(l, applied.Index), want) || w.SyncCount() != syncCount {
					t.Fatalf("seed %d: after %v the log has %v, want %v", seed, d.flushed, positions(l, d.flushed.Index), want)
				}
			}
		}
	}
}

func TestTheRollbackCheckLeavesTheSyncCounterAlone(t *testing.T) {
	var w Writer
	for _, inRollbackCheck := range []bool{false, true, true, false} {
		w.SetMemo([]byte{1})
		w.Next(inRollbackCheck)
		w.Synced()
	}
	if w.SyncCount() != 2 {
		t.Errorf("sync counter %d after two syncs in the rollback check and two after it", w.SyncCount())
	}
}

func TestAChangeIsWrittenOnlyOnceItIsStaged(t *testing.T) {
	d := &disk{flushed: group.Birth}
	w, l := d.boot(t)
	d.sync(w)
	l.SetHeader(Header{Term: 2, Vote: 3, Commit: 1, Stable: 1})
	l.Append([]*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2)), Data: make([]byte, 40)}})
	if _, wanted := w.Next(false); wanted || l.Staged() || w.Bytes() != 0 {
		t.Fatalf("the writer knows of a change that only the replica has made: %d bytes", w.Bytes())
	}
	w.Stage(l)
	d.sync(w)
	if w.Bytes() != l.Bytes() || l.Bytes() != 40+entryOverhead {
		t.Errorf("the writer counts %d bytes, and the log %d", w.Bytes(), l.Bytes())
	}
	if _, l = d.boot(t); l.Header().Vote != 3 || l.Last().Index != 2 {
		t.Errorf("the log came back with %+v, up to %v", l.Header(), l.Last())
	}
}

// A node that is given a group again must not vote twice in a term, nor take a snapshot from before its removal.
func TestAClosedLogKeepsItsHeader(t *testing.T) {
	d := &disk{flushed: group.Birth}
	w, l := d.boot(t)
	l.SetHeader(Header{Term: 2, Vote: 3, Commit: 1, Stable: 1})
	l.Append([]*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2))}})
	w.Close(7, 5)
	w.SetHeader(8, Header{Term: 4, Vote: 1})
	if len(w.Groups()) > 0 || w.Bytes() > 0 {
		t.Errorf("%d bytes of the groups %v are still in memory", w.Bytes(), w.Groups())
	}
	d.sync(w)
	w, _ = d.boot(t)
	want := map[plan.GroupID]Header{7: {Term: 2, Vote: 3, Commit: 1, Stable: 1, Removed: 5}, 8: {Term: 4, Vote: 1}}
	if got := maps.Collect(w.Headers()); !maps.Equal(got, want) || w.Header(9) != (Header{}) {
		t.Errorf("the headers came back as %+v", got)
	}
}

func TestEntriesAreLimitedInSizeButNeverToNone(t *testing.T) {
	_, l := (&disk{flushed: group.Birth}).boot(t)
	for index := range uint64(4) {
		l.Append([]*raftpb.Entry{{Term: new(uint64(2)), Index: new(2 + index), Data: make([]byte, 100)}})
	}
	l.Trim(2)
	for _, c := range []struct {
		lo, hi, size uint64
		want         int
		err          error
	}{
		{3, 6, 1000, 3, nil}, {3, 6, 250, 2, nil}, {3, 6, 1, 1, nil},
		{2, 6, 1000, 0, raft.ErrCompacted}, {3, 7, 1000, 0, raft.ErrUnavailable},
	} {
		if entries, err := l.Entries(c.lo, c.hi, c.size); len(entries) != c.want || !errors.Is(err, c.err) {
			t.Errorf("%+v: got %d entries and %v", c, len(entries), err)
		}
	}
}

func TestALogBesideAnOldStoreHasNotCounted(t *testing.T) {
	d := &disk{flushed: group.Birth}
	w, l := d.boot(t)
	last := group.Position{Term: 2, Index: group.Birth.Index + 1}
	l.Append([]*raftpb.Entry{{Term: &last.Term, Index: &last.Index}})
	l.SetHeader(Header{Term: last.Term, Commit: last.Index, Stable: last.Index})
	l.SetCounted(Counted{Lineage: 9, Voters: plan.Nodes{1, 2, 3}})
	w.Stage(l)
	d.sync(w)
	l.saved, d.flushed = last.Index, last
	w.Rotate()
	w.Retire()
	d.sync(w)
	if _, l = d.boot(t); l.Counted().Lineage != 9 {
		t.Errorf("after a checkpoint the record is %+v", l.Counted())
	}
	d.flushed = group.Birth
	if _, l = d.boot(t); l.Counted().Lineage != 0 {
		t.Errorf("a committed entry is lost, and the record is still %+v", l.Counted())
	}
}
