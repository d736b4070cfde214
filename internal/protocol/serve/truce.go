package serve

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A read of many busy keys needs a moment in which none of them changes. It gets one by asking their
// leaders for a truce, during which the younger writers of those keys wait. Older ones pass, and the
// read waits for no writer that is queued, so there is no cycle.
//
// Truces overlap on keys that are read often, and writers that left them one by one would never leave a
// quiet moment. So they go in convoys, at the same readings of the clock in every group. No writer waits
// long, and the quiet between two convoys serves all the reads at once.
//
// A truce is in no log and promises nothing: the read checks for itself that the keys stood still.
// If clocks disagree or a leader changes, it only takes longer.

const (
	// A reader that still wants its truce asks again before this.
	truceLapses = 400 * time.Millisecond
	// A convoy leaves this often, and takes this long to pass. It is of the writers that had had the time
	// to reach all their groups before it left, so that a transaction goes with the same one everywhere.
	convoyEvery, convoyLasts, convoyGathers = 500 * time.Millisecond, 200 * time.Millisecond, 100 * time.Millisecond
	// A writer of this age waits for no convoy. It has little time left, should anything fail.
	exemptAfter = 900 * time.Millisecond
	// A read of this age, which has usually sat out a failover, stops convoys too: the writers that are
	// younger by this much, and still have time themselves. One that is overdue has no more to lose.
	pressesAfter, pressesBy, yieldsUntil = 1100 * time.Millisecond, 400 * time.Millisecond, 1300 * time.Millisecond
	// A read that is starved stops every writer, however old, but for so long in each such period.
	reliefEvery, reliefLasts = 1500 * time.Millisecond, 500 * time.Millisecond
	// A request of this age should not be stopped by a handover or a freeze as well.
	pressedAfter = 500 * time.Millisecond

	maxTruces = 4096
)

type truces struct {
	byReader map[group.Age]*truce
	byKeys   keys.Index[*truce]
}

type truce struct {
	*wire.Truce
	askedAt clock.Instant
}

// begin starts or renews a truce.
func (t *truces) begin(asked *wire.Truce, now clock.Instant) {
	if t.byReader == nil {
		t.byReader = make(map[group.Age]*truce)
	}
	t.end(asked.Reader)
	if len(t.byReader) < maxTruces {
		t.byReader[asked.Reader] = &truce{asked, now}
		t.byKeys.Add(asked.Keys, t.byReader[asked.Reader])
	}
}

// end returns the keys of the truce, if there was one.
func (t *truces) end(reader group.Age) keys.Set {
	old := t.byReader[reader]
	if old == nil {
		return nil
	}
	t.byKeys.Remove(old.Keys, old)
	delete(t.byReader, reader)
	return old.Keys
}

// expire ends the truces that have lapsed, and returns their keys.
func (t *truces) expire(now clock.Instant) []keys.Span {
	var freed []keys.Span
	for reader, asked := range t.byReader {
		if now.Sub(asked.askedAt) > truceLapses {
			freed = append(freed, t.end(reader)...)
		}
	}
	return freed
}

// hold reports whether a writer of some keys must wait, at a reading of the clock.
func (t *truces) hold(writes keys.Set, age group.Age, prepares bool, now kv.Revision) bool {
	passes, relief := exempt(age, now), clock.Duration(now)%reliefEvery < reliefLasts
	for asked := range t.byKeys.Overlapping(writes) {
		stops := !passes || presses(asked.Reader, age, now) || asked.Starved && !relief
		if age.Born > asked.From && (prepares || !asked.Alone) && stops {
			return true
		}
	}
	return false
}

func (w *writePath) heldByTruce(req *Request) bool {
	return w.truces.hold(req.Footprint.Writes, req.Age, req.Mode == locktable.Prepare, w.node.Clock.Reading())
}

// tendTruces lets go the writers whose truce has lapsed, or whose turn has come.
func (w *writePath) tendTruces() {
	if len(w.truces.byReader) == 0 {
		return
	}
	freed := w.truces.expire(w.node.Clock.Now())
	for req := range w.all() {
		if req.Deferred && exempt(req.Age, w.node.Clock.Reading()) && !w.heldByTruce(req) {
			req.Deferred, freed = false, append(freed, req.Footprint.All...)
		}
	}
	w.locks.Touch(keys.NewSet(freed...))
}

// presses reports whether a read is so short of time that it stops even a writer that is exempt.
func presses(reader, writer group.Age, now kv.Revision) bool {
	read, waited := clock.Duration(now-reader.Born), clock.Duration(now-writer.Born)
	return read > pressesAfter && read < group.Overdue && waited < min(read-pressesBy, yieldsUntil)
}

// exempt reports whether a writer passes the truces of reads that have time, at a reading of the clock.
func exempt(age group.Age, now kv.Revision) bool {
	waited := clock.Duration(now - age.Born)
	sinceConvoy := clock.Duration(now) % convoyEvery
	return waited > exemptAfter || sinceConvoy < convoyLasts && waited-sinceConvoy > convoyGathers
}

func (w *writePath) noteTruce(req *Request, body *wire.Truce) {
	if !w.replica.Leads() {
		w.forwardToLeader(req)
		return
	}
	w.answer(req, status(group.Done))
	if body.From == 0 {
		w.endTruce(body.Reader)
	} else {
		w.truces.begin(body, w.node.Clock.Now())
	}
}

// endTruce wakes the queues of the writers that one truce was the last to hold.
func (w *writePath) endTruce(reader group.Age) {
	var freed []keys.Span
	for _, writer := range w.locks.Writers(w.truces.end(reader)) {
		if writer.Deferred && !w.heldByTruce(writer.Owner) {
			freed = append(freed, writer.Footprint.All...)
		}
	}
	w.wake(keys.NewSet(freed...))
}

// Pressed reports whether some read or writer of busy keys has used up much of its time.
func (h *Handler) Pressed() bool {
	pressed := func(age group.Age) bool {
		waited := h.table.node.Clock.Age(age.Born)
		return waited > pressedAfter && waited < group.Overdue
	}
	for reader := range h.writes.truces.byReader {
		if pressed(reader) {
			return true
		}
	}
	for req := range h.table.all() {
		if req.Writes() && req.Queued() && pressed(req.Age) {
			return true
		}
	}
	return false
}
