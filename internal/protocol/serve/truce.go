package serve

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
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

func (d *Desk) heldByTruce(c *Call) bool {
	age, _ := ageOf(requestOf(c))
	_, prepares := requestOf(c).(*group.Prepare)
	return d.truces.hold(c.Footprint.Writes, age, prepares, d.node.Clock.Reading())
}

// tendTruces lets go the writers whose truce has lapsed, or whose turn has come.
func (d *Desk) tendTruces() {
	if len(d.truces.byReader) == 0 {
		return
	}
	freed := d.truces.expire(d.node.Clock.Now())
	d.each(func(c *Call) {
		if age, _ := ageOf(requestOf(c)); c.underTruce && exempt(age, d.node.Clock.Reading()) && !d.heldByTruce(c) {
			c.underTruce, freed = false, append(freed, c.Footprint.All...)
		}
	})
	d.wakeSoon(keys.NewSet(freed...))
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

func (d *Desk) noteTruce(c *Call, body *wire.Truce) {
	if !d.replica.Leads() {
		d.forwardToLeader(c)
		return
	}
	d.finish(c, status(group.Done))
	if body.From == 0 {
		d.endTruce(body.Reader)
	} else {
		d.truces.begin(body, d.node.Clock.Now())
		d.env.Stir()
	}
}

// endTruce wakes the queues of the writers that one truce was the last to hold.
func (d *Desk) endTruce(reader group.Age) {
	var freed []keys.Span
	for c := range d.writes.parked.Overlapping(d.truces.end(reader)) {
		if c.underTruce && !d.heldByTruce(c) {
			freed = append(freed, c.Footprint.All...)
		}
	}
	d.wake(keys.NewSet(freed...))
}

// Pressed reports whether some read or writer of busy keys has used up much of its time.
func (d *Desk) Pressed() bool {
	pressed := func(age group.Age) bool {
		waited := d.node.Clock.Age(age.Born)
		return waited > pressedAfter && waited < group.Overdue
	}
	for reader := range d.truces.byReader {
		if pressed(reader) {
			return true
		}
	}
	return slices.ContainsFunc(d.calls, func(c *Call) bool {
		age, contends := ageOf(requestOf(c))
		return contends && c.desk == d && c.parkedAt != 0 && pressed(age)
	})
}
