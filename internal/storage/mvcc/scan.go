package mvcc

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// seekSteps is about what opening a cursor costs, in steps from one key to the next.
const seekSteps = 16

type visitor = func(r kv.Record, value func() ([]byte, error)) bool

// scan visits the keys of span that exist at a revision. Where it meets a long run of deleted keys, it has
// the store remember that as a gap.
func (r reader) scan(span keys.Span, at kv.Revision, visit visitor) error {
	w := walker{reader: r, at: at, visit: visit}
	for {
		w.takeGaps()
		end, err := w.walk(span)
		if end != weary || err != nil {
			return err
		}
		if w.visited {
			span.Start = keys.Point(w.last).End
		}
		if err := r.store.learnGap(span, at); err != nil {
			return err
		}
		w.run, w.patient = run{}, true
	}
}

// few returns the keys of span that exist at a revision, unless there are many or they are hard to find.
// A long key counts as several.
func (r reader) few(span keys.Span, at kv.Revision) (found []string, all bool, err error) {
	weight := 0
	w := walker{reader: r, at: at, visit: func(record kv.Record, _ func() ([]byte, error)) bool {
		found, weight = append(found, record.Key), weight+1+len(record.Key)/BytesPerStep
		return weight <= r.store.tuning.fewKeys
	}}
	w.takeGaps()
	end, err := w.walk(span)
	return found, end == finished, err
}

// within reports whether it takes at most about so many steps to find the keys of span that exist at a revision.
func (r reader) within(steps int, span keys.Span, at kv.Revision) (bool, error) {
	w := walker{reader: r, at: at, stamina: int64(steps)}
	w.visit = func(record kv.Record, _ func() ([]byte, error)) bool {
		w.stamina -= int64(1 + len(record.Key)/BytesPerStep)
		return w.skipped <= w.stamina
	}
	w.takeGaps()
	end, err := w.walk(span)
	return end == finished, err
}

// A walker is one pass over the keys of a span as of a revision.
type walker struct {
	reader
	at    kv.Revision
	visit visitor

	patient   bool  // it goes on to the next key that exists, however far that is
	stamina   int64 // no run wearies it until it has skipped more steps than this
	searching bool  // it is after a gap, so a key that is put above at is visited too

	visited bool
	last    string // the last key visited, if any
	run     run
	skipped int64 // the steps of all its runs
}

// A run is what a walker has passed since it last visited a key.
type run struct {
	steps int
	// The rest is kept only while searching.
	since  kv.Revision // the newest tombstone or deletion
	tail   []byte      // the prefix of the last row
	jumped []gap
}

// An ending says why a walk has ended.
type ending uint8

const (
	finished ending = iota // it reached the end of its span
	stopped                // by its visitor, or an error
	weary                  // its run has become long
)

// takeGaps gives the loop's reader the latest gaps. A view keeps those that held when it was taken.
func (w *walker) takeGaps() {
	if w.current {
		w.gaps = w.store.gaps.snapshot()
	}
}

func (w *walker) walk(span keys.Span) (ending, error) {
	defer func() {
		w.store.skipped.Add(w.skipped)
		w.skipped = 0
	}()
	for !span.Empty() {
		open := span
		next, found := w.gaps.first(span, w.at)
		if found {
			open.End = next.span.Start
		}
		for part, floor := range w.deletions.floors(open, w.at) {
			if end, err := w.walkPart(part, floor); end != finished || err != nil {
				return end, err
			}
		}
		if !found {
			break
		}
		span.Start = next.span.End
		if w.searching {
			w.run.since, w.run.jumped = max(w.run.since, next.since), append(w.run.jumped, next)
		}
		if w.pass(1) {
			return weary, nil
		}
	}
	return finished, nil
}

// pass counts steps that found no key, and reports whether the walk should end for that.
func (w *walker) pass(steps int) bool {
	w.run.steps += steps
	w.skipped += int64(steps)
	brief := w.current && w.meter != nil // it may not take the time to find where a gap ends
	return !w.patient && !brief && w.run.steps > w.store.tuning.gapSteps && w.skipped > w.stamina
}

// walkPart walks a span in which every version below floor is deleted, and no other.
func (w *walker) walkPart(span keys.Span, floor kv.Revision) (ending, error) {
	ceiling := latest
	if w.patient && !w.searching {
		ceiling = w.at // a log is replayed under later versions, and then those may be what is in the way
	}
	c, err := w.openBetween(span, floor, ceiling)
	if err != nil {
		return stopped, err
	}
	var inHand struct { // one allocation
		sum kv.Sum // of the row that is being visited
		err error  // of its value; it ends the scan, whatever visit makes of it
	}
	value := func() ([]byte, error) {
		value, err := c.value()
		if err == nil && !inHand.sum.Fits(value) {
			prefix, _ := c.row()
			err = w.store.damaged.note(keyOf(prefix))
		}
		w.meter.read(len(value))
		inHand.err = cmp.Or(inHand.err, err)
		return value, err
	}
	w.run.since = max(w.run.since, floor)
	c.First()
	// Rows that have been collected are invisible, but Pebble steps over them until they are compacted.
	if w.pass(seekSteps + c.Stats().ForwardStepCount[pebble.InternalIterCall]) {
		return weary, c.close(nil)
	}
	var v version
	for c.Valid() {
		prefix := v.parse(c.Key())
		switch {
		case !w.meter.step(len(prefix)):
			return stopped, c.close(nil)
		case w.isDamaged(prefix, &v, floor):
			return stopped, w.meter.close(&c, kv.ErrDamaged)
		case v.put && v.rev >= floor && (v.rev <= w.at || w.searching):
			inHand.sum = v.sum
			if !w.found(keyOf(prefix), &v, value) || inHand.err != nil {
				return stopped, w.meter.close(&c, inHand.err)
			}
		case w.pass(1):
			return weary, c.close(nil)
		case v.rev > w.at && w.searching:
			c.Next()
			continue
		case c.seekWithinKey(w.at):
			continue
		case w.searching:
			w.run.since, w.run.tail = max(w.run.since, v.rev), append(w.run.tail[:0], prefix...)
		}
		c.NextPrefix()
	}
	if err := w.meter.close(&c, nil); err != nil || w.meter.spent() {
		return stopped, err
	}
	return finished, nil
}

// isDamaged checks the head of a row, even one that is too new for the walk: damage may have raised its revision.
func (w *walker) isDamaged(prefix []byte, v *version, floor kv.Revision) bool {
	if w.unchecked || v.sum == 0 || v.rev < floor {
		return false
	}
	return w.store.damaged.checkHead(borrowKey(prefix), v) != nil
}

func (w *walker) found(key string, v *version, value func() ([]byte, error)) (more bool) {
	if !w.searching {
		w.run.steps, w.patient, w.visited, w.last = 0, false, true, key
	}
	var r kv.Record
	v.fill(&r, key)
	return w.visit(r, value)
}

// gap returns the gap that a search has shown span to be.
//
// It leaves the older gaps at its start alone while they outweigh the rest. Merging those would make them
// hold only from a later revision, and a read that is slightly in the past would have to find them again.
func (r run) gap(span keys.Span) gap {
	g := gap{span: span, since: r.since, weight: r.steps, tail: span.End}
	if len(r.tail) > 0 {
		g.tail = keys.Point(keyOf(r.tail)).End
	}
	for _, old := range r.jumped {
		g.weight, g.tail = g.weight+old.weight, max(g.tail, min(old.tail, old.span.End))
	}
	for _, old := range r.jumped {
		if old.span.Start > g.span.Start || 2*old.weight <= g.weight {
			break
		}
		g.span.Start, g.weight = old.span.End, g.weight-old.weight
	}
	return g
}
