package feed

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A feed that has had to drop the events that it held asks for them again after shedPause.
	shedPause = time.Second
	// wantAhead is how far past an event the other legs are asked to report, so that a busy feed need not keep asking.
	wantAhead = 50 * time.Millisecond
)

// A Subscriber runs the feeds that one node's clients want. It is used from one goroutine.
type Subscriber struct {
	node   *env.Node
	out    *outbox.Outbox
	router *route.Router
	read   Reader

	sessions []*subscriberSession
	names    sessionNames
	lastLeg  uint64
	unplaced []*leg // to be placed at once
	resting  []*leg // to be placed at their retryAt

	stirred    []*Feed // those that the next Flush advances
	holding    map[*Feed]bool
	held       int // the bytes of events in all legs
	lastFeed   uint64
	deliveries []Delivery
	due        clock.Instant
	sendDue    bool // some session may have something to send
}

// A Feed is the subscriber's state for one request.
type Feed struct {
	Request
	serial  uint64
	deliver func(Batch)
	legs    []*leg // their keys make up the span; none once it has ended

	resolved kv.Revision // as its consumer has been told
	asked    bool        // the next batch may have events
	want     kv.Revision
	held     int
	stirred  bool
}

// A Delivery is a batch on its way to a feed's consumer.
type Delivery struct {
	to    func(Batch)
	batch Batch
}

// Make calls the consumer, which may use the subscriber.
func (d Delivery) Make() { d.to(d.batch) }

// NewSubscriber returns a subscriber with no feeds.
func NewSubscriber(node *env.Node, out *outbox.Outbox, router *route.Router, read Reader) *Subscriber {
	return &Subscriber{node: node, out: out, router: router, read: read, holding: make(map[*Feed]bool)}
}

// Present returns the highest revision whose commit wait is over. No feed is resolved beyond it. Every write that this
// node has acknowledged is at or below it, and while clocks are within epsilon, every write that begins later is above.
func (s *Subscriber) Present() kv.Revision {
	return s.router.Clock.Earliest() - clock.Revisions(s.node.Clock.Epsilon())
}

// Reading returns the node's clock, which is at or above the revision of every answer that it has given.
func (s *Subscriber) Reading() kv.Revision { return s.node.Clock.Reading() }

// Open starts a feed. Its batches go to deliver, through TakeDeliveries. After each that has events, the feed waits for Ask.
func (s *Subscriber) Open(request Request, deliver func(Batch)) *Feed {
	invariant.Check(!request.Span.Empty(), "a feed has keys")
	s.lastFeed++
	f := &Feed{Request: request, serial: s.lastFeed, deliver: deliver, resolved: request.After, asked: true}
	s.restart(f, 0)
	return f
}

// Ask lets a feed give its next events.
func (s *Subscriber) Ask(f *Feed) {
	f.asked = true
	s.stir(f)
}

// Want has a feed report as soon as it is resolved to a revision, though it may have no events.
func (s *Subscriber) Want(f *Feed, revision kv.Revision) {
	f.want = max(f.want, revision)
	s.stir(f)
}

// Close ends a feed. It may be repeated.
func (s *Subscriber) Close(f *Feed) {
	for _, l := range f.legs {
		s.withdraw(l)
		s.hold(l, -l.held)
		l.keys, l.events = nil, nil
	}
	f.legs = nil
}

// restart drops all that a feed holds, and cuts it into legs afresh after a pause.
func (s *Subscriber) restart(f *Feed, pause time.Duration) {
	s.Close(f)
	f.legs = []*leg{{feed: f, keys: keys.Set{f.Span}, resolved: f.resolved}}
	s.schedule(f.legs[0], pause)
}

func (s *Subscriber) fail(f *Feed, err error, compacted kv.Revision) {
	s.Close(f)
	s.deliveries = append(s.deliveries, Delivery{f.deliver, Batch{Err: err, Compacted: compacted, Present: s.Present()}})
}

func (s *Subscriber) stir(f *Feed) {
	if !f.stirred {
		f.stirred, s.stirred = true, append(s.stirred, f)
	}
}

// hold counts bytes that a leg's events have grown by.
func (s *Subscriber) hold(l *leg, bytes int) {
	f := l.feed
	if l.held, f.held, s.held = l.held+bytes, f.held+bytes, s.held+bytes; f.held > 0 {
		s.holding[f] = true
	} else if bytes != 0 {
		delete(s.holding, f)
	}
}

// shed restarts the feeds that hold most. It spares the first, so that one of several large revisions gets through.
func (s *Subscriber) shed() {
	var feeds []*Feed
	for f := range s.holding {
		feeds = append(feeds, f)
	}
	sort.Slice(feeds, func(i, j int) bool {
		return feeds[i].held > feeds[j].held || feeds[i].held == feeds[j].held && feeds[i].serial < feeds[j].serial
	})
	for i := 1; i < len(feeds) && s.held > s.node.Knobs.FeedHeldBytes*3/4; i++ {
		s.restart(feeds[i], shedPause)
	}
}

// Flush must end each iteration.
func (s *Subscriber) Flush() {
	s.placeSome()
	stirred := s.stirred
	s.stirred, s.due = nil, 0
	for _, f := range stirred {
		if f.stirred = false; len(f.legs) > 0 && f.asked {
			s.advance(f)
		}
	}
	if s.held > s.node.Knobs.FeedHeldBytes {
		s.shed()
	}
	s.transmit()
}

// placeEvery is how often a subscriber tries again to find a node for the keys that have none.
const placeEvery = 2 * time.Millisecond

// Due returns when the subscriber wants an iteration, or zero if the next tick will do.
func (s *Subscriber) Due() clock.Instant {
	if len(s.unplaced) > 0 {
		return s.node.Clock.Now().Add(placeEvery)
	}
	return s.due
}

// TakeDeliveries returns the batches that are ready, in order.
func (s *Subscriber) TakeDeliveries() []Delivery {
	deliveries := s.deliveries
	s.deliveries = nil
	return deliveries
}

// advance gives a feed's consumer what every leg has resolved, once its commit wait is over, and asks the legs for more.
func (s *Subscriber) advance(f *Feed) {
	frontier, present := kv.Revision(math.MaxInt64), s.Present()
	for _, l := range f.legs {
		frontier = min(frontier, l.resolved)
	}
	awaited := f.awaited()
	if to := min(frontier, present); to > f.resolved && (to >= awaited || awaited > frontier) {
		s.release(f, to, present)
	}
	if !f.asked {
		return
	}
	if awaited = f.awaited(); awaited <= frontier {
		s.stir(f)
		if at := s.node.Clock.Now().Add(clock.Duration(awaited - present)); s.due == 0 || at < s.due {
			s.due = at
		}
	}
	s.solicit(f, frontier)
}

// awaited returns the first revision that the consumer is waiting for, or the highest possible if there is none.
func (f *Feed) awaited() kv.Revision {
	awaited := kv.Revision(math.MaxInt64)
	if f.want > f.resolved {
		awaited = f.want
	}
	for _, l := range f.legs {
		if len(l.events) > 0 {
			awaited = min(awaited, l.events[0].Modified)
		}
	}
	return awaited
}

func (s *Subscriber) release(f *Feed, to, present kv.Revision) {
	batch := Batch{Resolved: to, Present: present}
	for _, l := range f.legs {
		if n := l.upTo(to); n > 0 {
			batch.Runs = append(batch.Runs, l.events[:n:n])
			s.hold(l, -kv.EventsSize(l.events[:n]))
			l.events = append([]kv.Event(nil), l.events[n:]...) // the array is now the consumer's
		}
	}
	f.resolved, f.asked = to, len(batch.Runs) == 0
	s.deliveries = append(s.deliveries, Delivery{f.deliver, batch})
}

// solicit lets the legs that hold little send more, and has all report the progress that the others' events wait for.
// frontier is the least resolved revision of any. A leg that is part of the way through the next always gets to finish it.
func (s *Subscriber) solicit(f *Feed, frontier kv.Revision) {
	var newest kv.Revision
	nextBytes := 0
	for _, l := range f.legs {
		if newest = max(newest, l.newest()); l.newest() == frontier+1 {
			nextBytes += l.held - kv.EventsSize(l.events[:l.upTo(frontier)])
		}
	}
	if nextBytes > s.node.Knobs.FeedRevisionBytes { // a revision is given whole or not at all
		s.fail(f, kv.ErrCompacted, frontier+2)
		s.deliveries[len(s.deliveries)-1].batch.TooLarge = true
		return
	}
	for _, l := range f.legs {
		var order wire.FeedOrder
		finishing := len(l.events) > 0 && l.resolved == frontier && l.events[0].Modified > frontier
		order.More = !l.credit && (l.held <= s.node.Knobs.FeedPageBytes/2 || finishing)
		if asked := max(l.resolved, l.want); newest > asked {
			order.Want = max(newest+clock.Revisions(wantAhead), f.want)
		} else if f.want > asked {
			order.Want = f.want
		}
		if l.session != nil && (order.More || order.Want != 0) {
			l.credit, l.want = l.credit || order.More, max(l.want, order.Want)
			s.order(l, order)
		}
	}
}

// upTo returns how many of a leg's events are at or below a revision.
func (l *leg) upTo(revision kv.Revision) int {
	return sort.Search(len(l.events), func(i int) bool { return l.events[i].Modified > revision })
}

// newest returns the revision of the last event that a leg holds, or zero.
func (l *leg) newest() kv.Revision {
	if len(l.events) == 0 {
		return 0
	}
	return l.events[len(l.events)-1].Modified
}

// dropUnresolved drops the part of a revision that a leg has had for some keys, since another source will send it again.
func (s *Subscriber) dropUnresolved(l *leg, set keys.Set) {
	l.events = slices.DeleteFunc(l.events, func(e kv.Event) bool { return e.Modified > l.resolved && set.Contains(e.Key) })
	s.hold(l, kv.EventsSize(l.events)-l.held)
}
