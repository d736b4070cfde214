package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/upkeep"
)

// WrongFeed is the check of what watchers are given.
const WrongFeed Check = "a feed of changes was wrong"

// watched is the bit that gives a seed watchers. Their messages change every later draw, so other seeds have none.
const watched = 1 << 40

// RunWatched plays a seed of one of the other kinds, with watchers.
func RunWatched(seed uint64, trace io.Writer) Report {
	kinds := []func(uint64, io.Writer) Report{
		Run, Run, RunDisaster, Run, RunCutLinks, Run, RunCongested, Run,
		Run, RunShapes, RunDisaster, Run, RunBackground, Run, RunOscillators, Run, RunUnaided,
	}
	report := kinds[seed%uint64(len(kinds))](seed|watched, trace)
	report.Seed = seed
	return report
}

// watchers follow spans of keys as etcd's clients do. Each goes on at another node, from the last revision that it was
// told, when its own fails, and now and then for no reason. Some are slow. Nil is none.
type watchers struct {
	*cluster
	dice     *world
	all      []*watcher
	settling bool // no more are started, moved for no reason, or slow
}

type watcher struct {
	feed.Request
	resolved kv.Revision
	events   []kv.Event
	pause    time.Duration // the longest that it takes over a batch
	ended    bool

	process *process // nil between nodes
	feed    *feed.Feed
}

func (w *watcher) String() string {
	return fmt.Sprintf("the watcher of %v after %d, resolved to %d", w.Span, w.After, w.resolved)
}

func startWatchers(c *cluster, seed uint64) *watchers {
	if seed&watched == 0 {
		return nil
	}
	ws := &watchers{cluster: c, dice: &world{Rand: rand.New(rand.NewPCG(seed, watched))}}
	c.tuning.knobs.FeedPageBytes = pick(ws.dice, 1, 400, 1<<20, 1<<20)
	c.tuning.knobs.FeedBacklogBytes = pick(ws.dice, 0, 500, 64<<20, 64<<20)
	if !c.scenario.largeValues && c.scenario.padding == 0 && !c.scenario.rich {
		c.tuning.knobs.FeedHeldBytes = pick(ws.dice, 8<<10, 64<<20)
	}
	for range pick(ws.dice, 2, 4, 8) {
		c.after(ws.dice.between(0, 3*time.Second), func() { ws.connect(nil) })
	}
	return ws
}

// draw makes up a watcher. Some start in the past, at or just below a write.
func (ws *watchers) draw(present kv.Revision) *watcher {
	d := ws.dice
	first := d.IntN(ws.scenario.keys)
	some := keys.Span{Start: keyName(first), End: keyName(first + 1 + d.IntN(ws.scenario.keys-first))}
	w := &watcher{pause: pick(d, 0, 0, 0, 200*time.Millisecond, 3*time.Second, 40*time.Second)}
	w.Span, w.After, w.Previous = pick(d, keys.Point(keyName(first)), some, keys.Users), present, d.chance(0.5)
	if d.chance(0.5) {
		w.After, w.Named = min(max(pick(d, ws.witness.versions[first]...).revision-pick[kv.Revision](d, 0, 1), 0), present), true
	}
	if ws.holders != nil && ws.holders.restores && w.Span == keys.Users { // the restorers watch their own keys
		w.Span = some
	}
	if held := ws.holders.inForce(); len(held) > 0 && d.chance(0.7) {
		h := pick(d, held...)
		if span := h.Span().Intersect(keys.Span{Start: keyName(0), End: keyName(ws.scenario.keys)}); !span.Empty() {
			w.Span, w.After, w.Named = span, min(h.Revision, present), true
		}
	}
	w.resolved, ws.all = w.After, append(ws.all, w)
	ws.counts["watcher"]++
	return w
}

// connect has a watcher go on at some node, or a new one start if it is nil.
func (ws *watchers) connect(w *watcher) {
	m := pick(ws.dice, ws.machines...)
	p := m.process
	if p == nil || m.disk.old || m.disk.lost {
		ws.after(50*time.Millisecond, func() { ws.connect(w) })
		return
	}
	left := false
	leave := func() {
		if !left {
			left = true
			ws.disconnect(w)
		}
	}
	p.onDeath = append(p.onDeath, leave)
	p.input(func() {
		feeds := p.host.Feeds()
		if left || !p.host.Status().Serving || w != nil && w.resolved > feeds.Present() {
			leave()
			return
		}
		if w == nil {
			w = ws.draw(feeds.Present())
		}
		request := w.Request
		request.After = w.resolved
		ws.tracef("n%d serves %v", p.id, w)
		w.process, w.feed = p, feeds.Open(request, func(batch feed.Batch) {
			if !left && !ws.take(w, &batch) {
				leave()
			}
		})
		var wander func()
		wander = func() {
			if !ws.settling || m.disk.lost {
				leave()
			} else if !left {
				ws.after(time.Second, wander)
			}
		}
		ws.after(ws.dice.between(0, pick(ws.dice, 2*time.Second, time.Minute)), wander)
	})
}

// disconnect takes a watcher, which may be nil, from its node. It goes on elsewhere, or another takes its place.
func (ws *watchers) disconnect(w *watcher) {
	if w != nil && w.process != nil {
		p, f := w.process, w.feed
		p.input(func() { p.host.Feeds().Close(f) })
		w.process, w.ended = nil, w.ended || !ws.settling && ws.dice.chance(0.3)
	}
	if w != nil && w.ended {
		w = nil
	}
	if w != nil || !ws.settling {
		ws.after(ws.dice.between(10*time.Millisecond, 300*time.Millisecond), func() { ws.connect(w) })
	}
}

// take judges what can be judged of a batch at once, and reports whether the feed goes on.
func (ws *watchers) take(w *watcher, batch *feed.Batch) bool {
	if w.ended = batch.Err != nil; w.ended {
		ws.counts["watcher ended: "+batch.Err.Error()]++
		ws.tracef("%v ends: %v at %d", w, batch.Err, batch.Compacted)
		// Each monotonic clock may be fast, and a leader stamps ahead of its own.
		expired := clock.Duration(batch.Present-w.resolved) > upkeep.MinHistory*9/10-time.Second
		asked := w.Named && batch.Compacted <= ws.compacted
		fair := errors.Is(batch.Err, kv.ErrCompacted) && (expired || asked) && batch.Compacted > w.resolved+1
		fair = fair && !ws.holders.covers(w.Span, w.resolved)
		if !fair && !ws.recovered() || errors.Is(batch.Err, feed.ErrOutOfOrder) {
			ws.fail(WrongFeed, "%v ended at %d: %v below %d", w, batch.Present, batch.Err, batch.Compacted)
		}
		return false
	}
	events := batch.Events()
	outside := func(e kv.Event) bool { return e.Modified <= w.resolved || e.Modified > batch.Resolved }
	if batch.Resolved <= w.resolved || batch.Resolved > w.process.host.Reading() || slices.ContainsFunc(events, outside) {
		ws.fail(WrongFeed, "%v, was resolved to %d with %v", w, batch.Resolved, events)
	}
	w.resolved, w.events = batch.Resolved, append(w.events, events...)
	if ws.counts["watched event"] += len(events); len(events) > 0 {
		p, f, pause := w.process, w.feed, ws.dice.between(0, w.pause)
		if ws.settling {
			pause = 0
		}
		ws.after(pause, func() { p.input(func() { p.host.Feeds().Ask(f) }) })
	}
	return true
}

// recovered reports whether a recovery may have changed history.
func (ws *watchers) recovered() bool { return ws.scenario.disaster }

func (ws *watchers) settle() {
	if ws == nil {
		return
	}
	ws.settling = true
	for _, w := range ws.all {
		if p, f := w.process, w.feed; p != nil {
			p.input(func() { p.host.Feeds().Ask(f) })
		}
	}
}

// check has the watchers catch up, and compares each one's events with the versions that the witness has seen made.
// After a disaster that is asked only of those that have not been ended, which must have missed nothing that it changed.
func (ws *watchers) check() {
	if ws == nil || ws.failure != nil {
		return
	}
	var last kv.Revision
	for _, chain := range ws.witness.versions {
		last = max(last, chain[len(chain)-1].revision)
	}
	ws.await(time.Minute, func() error {
		if i := slices.IndexFunc(ws.all, func(w *watcher) bool { return !w.ended && w.resolved < last }); i >= 0 {
			return fmt.Errorf("%v, has not reached %d", ws.all[i], last)
		}
		return nil
	})
	for _, w := range ws.all {
		if !w.ended || !ws.recovered() {
			ws.compare(w)
		}
	}
}

func (ws *watchers) compare(w *watcher) {
	var want []kv.Event
	var witnessed []string
	for key, chain := range ws.witness.versions {
		witnessed = append(witnessed, keyName(key))
		for i, v := range chain {
			if !w.Span.Contains(keyName(key)) || v.revision <= w.After || v.revision > w.resolved {
				continue
			}
			e := kv.Event{Record: v.record}
			if e.Key, e.Modified = keyName(key), v.revision; w.Previous && e.Created != v.revision {
				e.Previous = &chain[i-1].record
			}
			want = append(want, e)
		}
	}
	slices.SortFunc(want, func(a, b kv.Event) int { return a.Change().Compare(b.Change()) })
	got := slices.DeleteFunc(w.events, func(e kv.Event) bool { return w.Span.Contains(e.Key) && !slices.Contains(witnessed, e.Key) })
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || !sameEvent(got[i], want[i]) {
			ws.fail(WrongFeed, "%v, had %s in place of %s", w, describeEvent(got[i:]), describeEvent(want[i:]))
			return
		}
	}
}

func sameEvent(a, b kv.Event) bool {
	return sameRecord(a.Record, b.Record) && (a.Previous == nil) == (b.Previous == nil) &&
		(a.Previous == nil || sameRecord(*a.Previous, *b.Previous))
}

// describeEvent describes the first of some events.
func describeEvent(events []kv.Event) string {
	if len(events) == 0 {
		return "nothing"
	}
	e := events[0]
	return fmt.Sprintf("%q=%.8q@%d (version %d, with the previous: %v)", e.Key, e.Value, e.Modified, e.Version, e.Previous != nil)
}
