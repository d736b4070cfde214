package watch

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
)

// A game is a hub, its feeds and its clients on one goroutine, which take turns at random.
type game struct {
	*rand.Rand
	store
	t       *testing.T
	hub     *Hub
	opened  []*feed.Feed
	wanted  map[*feed.Feed]kv.Revision
	players []*player
}

type player struct {
	*Stream
	told   map[int64]kv.Revision // for each watch that has started
	awaits kv.Revision           // the time of its last request for progress
}

func (g *game) Open(r feed.Request, deliver func(feed.Batch)) *feed.Feed {
	if r.After > g.present {
		g.t.Fatalf("at %d, a feed starts after %d", g.present, r.After)
	}
	g.opened = append(g.opened, g.store.Open(r, deliver))
	return g.opened[len(g.opened)-1]
}

func (g *game) Want(f *feed.Feed, revision kv.Revision) { g.wanted[f] = revision }

func (g *game) between(span keys.Span, after, upTo kv.Revision) (events []kv.Event) {
	for _, e := range g.events {
		if after < e.Modified && e.Modified <= upTo && span.Contains(e.Key) {
			events = append(events, e)
		}
	}
	return events
}

func (g *game) write() {
	g.present++
	for _, key := range []string{"a", "b", "c"} {
		if g.IntN(2) == 0 {
			record := kv.Record{Key: key, Value: megabyte[:g.IntN(len(megabyte))], Modified: g.present, Version: g.Int64N(3)}
			g.events = append(g.events, kv.Event{Record: record})
		}
	}
}

// turn runs the hub's commands, and has each feed go on to a revision, if it has events or is waited for.
func (g *game) turn(to func(resolved kv.Revision) kv.Revision, unasked bool) {
	for _, command := range g.hub.takeCommands() {
		command(g)
	}
	g.opened = slices.DeleteFunc(g.opened, func(f *feed.Feed) bool { return g.feeds[f] == nil })
	for _, f := range g.opened {
		state := g.feeds[f]
		batch := feed.Batch{Resolved: to(state.resolved), Present: g.present}
		if events := g.between(f.Span, state.resolved, batch.Resolved); events != nil {
			batch.Runs = [][]kv.Event{events}
		}
		if state.asked && batch.Resolved > state.resolved && (batch.Runs != nil || unasked || g.wanted[f] > state.resolved) {
			state.resolved, state.asked = batch.Resolved, batch.Runs == nil
			state.deliver(batch)
		}
	}
	for _, a := range g.hub.inbox {
		g.hub.publish(a.topic, &a.batch)
	}
	g.hub.inbox = nil
}

func (g *game) create(p *player) {
	r := Request{Span: keys.Span{Start: "a", End: []string{"b", "d"}[g.IntN(2)]}, Notify: g.IntN(2) == 0, NoPuts: g.IntN(5) == 0}
	switch n := g.IntN(3); {
	case n == 0:
		r.Start = g.present + kv.Revision(g.IntN(10))
	case n == 1 && len(g.events) > 0:
		r.Start = g.events[g.IntN(len(g.events))].Modified
	}
	if _, err := p.Create(r, Start{g.present, r.Start != 0 || g.IntN(2) == 0}); err != nil {
		g.t.Fatal(err)
	}
	p.awaits = 0
}

// take checks that a client's next response has all the events that it passes, and no others.
func (g *game) take(p *player, room bool) bool {
	if len(p.Ready()) == 0 {
		return false
	}
	<-p.Ready()
	r, found := p.Next(func(int) bool { return room })
	switch {
	case !found:
	case r.Err != nil:
		g.t.Fatal(r.Err)
	case r.Started && r.Start != 0:
		p.told[r.ID] = r.Start - 1
	case r.Started:
		p.told[r.ID] = r.Revision
	default:
		for id, told := range p.told {
			if w := p.watches[id]; r.ID == id || r.ID == All {
				want := w.filter(g.between(w.Span, told, r.Revision))
				if r.Revision < told || !slices.EqualFunc(r.Events, want, func(a, b kv.Event) bool { return a.Change() == b.Change() }) {
					g.t.Fatalf("watch %d went from %d to %d with %d events of %d", id, told, r.Revision, len(r.Events), len(want))
				}
				p.told[id] = r.Revision
			}
		}
	}
	return true
}

func (g *game) step() {
	switch p := g.players[min(g.IntN(len(g.players)), g.IntN(len(g.players)))]; g.IntN(24) { // the last are slow
	case 0, 1, 2:
		g.write()
	case 3:
		g.present += kv.Revision(g.IntN(2)) * clock.Revisions(currentWithin)
	case 4, 5, 6, 7:
		g.turn(func(resolved kv.Revision) kv.Revision {
			return min(g.present, resolved+[]kv.Revision{0, 1, 3, g.present}[g.IntN(4)])
		}, g.IntN(4) == 0)
	case 8:
		g.create(p)
	case 9:
		id := g.Int64N(p.nextID + 1)
		p.Cancel(id)
		delete(p.told, id)
	case 10:
		p.Notify()
	case 11:
		p.awaits, _ = g.Reading(), p.RequestProgress(g.t.Context())
	default:
		g.take(p, g.IntN(8) > 0)
	}
}

// settle checks that every watch gets its events and its notice with no more prompting.
func (g *game) settle() {
	written := g.present
	g.present += 20
	for busy := true; busy; {
		g.turn(func(kv.Revision) kv.Revision { return g.present }, false)
		busy = false
		for _, p := range g.players {
			busy = g.take(p, true) || busy
		}
	}
	for _, p := range g.players {
		for _, id := range slices.Sorted(maps.Keys(p.watches)) {
			w := p.watches[id]
			if told, started := p.told[id]; !started || told < p.awaits || len(w.filter(g.between(w.Span, told, written))) > 0 {
				g.t.Fatalf("watch %d has stopped at %d, with writes up to %d and a request for progress at %d", id, told, written, p.awaits)
			}
		}
		p.Close()
	}
	if g.turn(nil, false); len(g.feeds)+len(g.hub.subjects)+g.hub.logBytes+g.hub.watchBytes.Total()+g.hub.logged.Len() > 0 {
		g.t.Errorf("closed streams have left %d feeds, and %d bytes of logs", len(g.feeds), g.hub.logBytes)
	}
}

func TestRandomStreamsGetEachEventOnceAndNoNoticePassesOne(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := &game{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, wanted: make(map[*feed.Feed]kv.Revision)}
			g.present, g.feeds = 100, make(map[*feed.Feed]*storeFeed)
			g.hub = NewHub([]int{8 << 20, 1 << 30}[seed%2], func(_ context.Context, use func(Feeds)) error {
				use(g)
				return nil
			})
			for range 4 {
				g.players = append(g.players, &player{Stream: g.hub.NewStream(), told: make(map[int64]kv.Revision)})
			}
			for range g.IntN(1000) {
				g.step()
			}
			g.settle()
		})
	}
}

func TestAStreamLetsGoOfTheHubBetweenWatchesThatFilterOutALargeRevision(t *testing.T) {
	const watches, deleted = 10, 20_000
	g := &game{t: t, store: store{present: 1, feeds: make(map[*feed.Feed]*storeFeed)}, wanted: make(map[*feed.Feed]kv.Revision)}
	g.hub = NewHub(1<<30, func(_ context.Context, use func(Feeds)) error { use(g); return nil })
	s, admit := g.hub.NewStream(), func(int) bool { return true }
	for range watches {
		if _, err := s.Create(Request{Span: keys.Span{Start: "a", End: "b"}, NoDeletes: true}, Start{g.present, true}); err != nil {
			t.Fatal(err)
		}
		s.Next(admit)
	}
	g.present++
	for i := range deleted {
		g.events = append(g.events, kv.Event{Record: kv.Record{Key: fmt.Sprintf("a%05d", i), Modified: g.present}})
	}
	g.turn(func(kv.Revision) kv.Revision { return g.present }, true)
	for left := watches; left > 0; left-- {
		if len(s.ready) != left {
			t.Fatalf("%d watches have yet to be served, and not %d", len(s.ready), left)
		}
		s.Next(admit)
	}
}
