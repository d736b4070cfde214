package ttl

import (
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// rest reports false if the reaper has ended.
func (r *reaper) rest(d time.Duration) bool { return r.Sleep(d) && !r.ended.Load() }

// watch keeps the reaper's leases up to date.
func (r *reaper) watch() {
	r.known, _ = loadMarks(r) // without them, leases only last longer
	r.Go(r.probe)
	r.follow()
}

func (r *reaper) newSource() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.source++
	return r.source
}

// update makes a change with the lock held. It reports false instead if the source has been replaced, or the reaper has ended.
func (r *reaper) update(source int, change func(now clock.Instant)) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	current := source == r.source && !r.ended.Load()
	if current {
		change(r.Now())
	}
	return current
}

// follow reads the leases, and then their changes. If that stops before polls have taken over, it ends the reaper.
func (r *reaper) follow() {
	source := r.newSource()
	defer r.update(source, func(clock.Instant) { r.ended.Store(true) })
	rev, err := r.load(r, source, kv.Query{})
	for IsObstacle(err) && r.rest(probeEvery) && r.update(source, func(clock.Instant) {}) {
		rev, err = r.load(r, source, kv.Query{})
	}
	if err == nil {
		r.followSpan(r.span, source, rev, func() bool { return true })
	}
}

// followSpan notes the changes to some rows after a revision, until their feed fails or is not wanted, or the source is replaced.
func (r *reaper) followSpan(span keys.Span, source int, after kv.Revision, wanted func() bool) {
	r.Follow(span, after, func(events []kv.Event) bool {
		return wanted() && r.update(source, func(now clock.Instant) {
			for i := range events {
				r.note(&events[i].Record, now, now)
			}
		})
	})
}

// load reads the reaper's leases, notes how they have changed, and returns a revision after which it may have missed changes.
func (r *reaper) load(s Store, source int, page kv.Query) (kv.Revision, error) {
	unseen := make(map[string]kv.Revision)
	r.update(source, func(clock.Instant) {
		clear(r.others)
		for _, w := range r.leases {
			w.addRows(unseen)
		}
	})
	apply := func(change func(clock.Instant)) error {
		if !r.update(source, change) {
			return errOvertaken
		}
		return nil
	}
	rev, err := scan{span: r.span, query: page}.each(s, func(rows []kv.Record) error {
		return apply(func(now clock.Instant) {
			for _, row := range rows {
				if timer, had := unseen[row.Key]; !had || timer != 0 && timer != row.Modified {
					r.note(&row, r.known.writtenBy(row.Modified, now), now)
				}
				delete(unseen, row.Key)
			}
		})
	})
	if err != nil {
		return 0, err
	}
	return rev, apply(func(now clock.Instant) {
		for _, gone := range slices.Sorted(maps.Keys(unseen)) {
			r.note(&kv.Record{Key: gone}, now, now)
		}
	})
}

// addRows adds the keys of the lease's rows to a map. Only the timer's has a revision.
func (w *watched) addRows(rows map[string]kv.Revision) {
	if w.header {
		rows[rowOf(w.id, headerRow).Start] = 0
	}
	if w.gate {
		rows[rowOf(w.id, gateRow).Start] = 0
	}
	if w.timer != 0 {
		rows[TimerKey(w.id)] = w.timer
	}
}

// note takes in a row, or its deletion, that was written by some time. It needs the lock.
func (r *reaper) note(row *kv.Record, written, now clock.Instant) {
	id, present := idOf(row.Key), row.Version != 0
	w := r.leases[id]
	if w == nil {
		w = &watched{id: id}
		r.leases[id] = w
	}
	switch kind := kindOf(row.Key); {
	case kind == timerRow && row.Modified == w.timer && present: // both a poll and a feed may bring it
		return
	case kind == timerRow:
		r.noteTimer(w, row, written, now)
	case r.onlooker:
	case kind == headerRow:
		w.header = present
	case kind == gateRow:
		w.gate = present
	}
	if !present {
		r.noteHeadway(w, now)
	}
	r.schedule(w, now)
}
