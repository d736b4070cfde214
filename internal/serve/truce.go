package serve

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
	"github.com/shapeshift-kv/shapeshift/internal/group"
	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
)

// A read of many busy keys needs a moment in which none of them changes. It gets one by asking their
// leaders for a truce, during which writers of those keys wait. Every truce falls in the same part
// of each period of the clock, so that any number of reads cost the writers no more than one does.
//
// A truce is in no log and promises nothing: the read checks for itself that the keys stood still.
// If clocks disagree or a leader changes, it only takes longer.

const (
	trucePeriod = 600 * time.Millisecond
	truceLength = 450 * time.Millisecond
	// A writer is judged as of this long after it was sent, if that is later than now, so that all
	// its groups judge it alike, and it takes no lock in one while another makes it wait.
	crossing = 80 * time.Millisecond

	// A reader that still wants its truce asks again before this.
	truceLapses = time.Second
	maxTruces   = 4096
)

type truces struct {
	byReader map[group.Age]*truce
	byKeys   keys.Index[*truce]
	waiting  []*Call // the writers that a truce has parked
}

type truce struct {
	keys    keys.Set
	askedAt clock.Instant
}

func (t *truces) end(reader group.Age) {
	if old := t.byReader[reader]; old != nil {
		t.byKeys.Remove(old.keys, old)
		delete(t.byReader, reader)
	}
}

func (d *Desk) noteTruce(c *Call, body *wire.Truce) {
	if !d.replica.Leads() {
		d.forwardToLeader(c)
		return
	}
	t := &d.truces
	t.end(body.Reader)
	if t.byReader == nil {
		t.byReader = make(map[group.Age]*truce)
	}
	if !body.Over && len(t.byReader) < maxTruces {
		asked := &truce{body.Keys, d.node.Clock.Now()}
		t.byReader[body.Reader] = asked
		t.byKeys.Add(asked.keys, asked)
	}
	d.finish(c, status(group.Done))
	d.env.Stir()
}

// underTruce reports whether a writer must wait for a truce to end, and if so has it woken then.
func (d *Desk) underTruce(c *Call, age group.Age) bool {
	if !d.truceCovers(c, age) {
		return false
	}
	if c.heldBy != d {
		c.heldBy = d
		d.truces.waiting = append(d.truces.waiting, c)
	}
	return true
}

func (d *Desk) truceCovers(c *Call, age group.Age) bool {
	if len(d.truces.byReader) == 0 {
		return false
	}
	now := d.node.Clock.Reading()
	judgedAt := max(now, min(age.Born, now)+clock.Revisions(crossing))
	if judgedAt%clock.Revisions(trucePeriod) >= clock.Revisions(truceLength) {
		return false
	}
	for range d.truces.byKeys.Overlapping(c.Footprint.Writes) {
		return true
	}
	return false
}

// tendTruces ends the truces that have lapsed, and lets go the writers that none holds any more.
func (d *Desk) tendTruces() {
	t := &d.truces
	for reader, asked := range t.byReader {
		if d.node.Clock.Since(asked.askedAt) > truceLapses {
			t.end(reader)
		}
	}
	var freed []keys.Span
	t.waiting = slices.DeleteFunc(t.waiting, func(c *Call) bool {
		age, _ := ageOf(requestOf(c))
		parked := c.desk == d && c.parkedAt != 0
		if parked && d.truceCovers(c, age) {
			return false
		}
		if c.heldBy = nil; parked {
			freed = append(freed, c.Footprint.All...)
		}
		return true
	})
	if len(freed) > 0 {
		d.wake(keys.NewSet(freed...))
	}
}
