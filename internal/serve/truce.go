package serve

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/clock"
	"github.com/shapeshift-kv/shapeshift/internal/group"
	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
)

// A read of many busy keys needs a moment in which none of them changes. It gets one by asking their
// leaders for a truce, during which the younger writers of those keys wait. Older ones pass, so a
// writer waits only for reads that began before it, and cannot starve. The read waits for no writer
// that is queued, so there is no cycle either.
//
// A truce is in no log and promises nothing: the read checks for itself that the keys stood still.
// If clocks disagree or a leader changes, it only takes longer.

const (
	// A reader that still wants its truce asks again before this.
	truceLapses = 800 * time.Millisecond
	maxTruces   = 4096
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
	if t.end(asked.Reader); len(t.byReader) < maxTruces {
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
func (t *truces) expire(now clock.Instant) keys.Set {
	var freed []keys.Span
	for reader, asked := range t.byReader {
		if now.Sub(asked.askedAt) > truceLapses {
			freed = append(freed, t.end(reader)...)
		}
	}
	return keys.NewSet(freed...)
}

// hold reports whether a writer of some keys must wait.
func (t *truces) hold(writes keys.Set, age group.Age) bool {
	for asked := range t.byKeys.Overlapping(writes) {
		if age.Born > asked.From {
			return true
		}
	}
	return false
}

func (d *Desk) noteTruce(c *Call, body *wire.Truce) {
	if !d.replica.Leads() {
		d.forwardToLeader(c)
		return
	}
	d.finish(c, status(group.Done))
	if body.From == 0 {
		d.wake(d.truces.end(body.Reader))
	} else {
		d.truces.begin(body, d.node.Clock.Now())
		d.env.Stir()
	}
}
