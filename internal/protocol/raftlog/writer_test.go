package raftlog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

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
