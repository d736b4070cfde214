// Package watch shares a node's feeds of changes among its clients' watches, off the event loop.
//
// The watches of one span share a topic: one feed, and a log of its latest events. Each watch has a cursor in that log,
// and takes from it only when its stream is ready to send. The topic moves at the pace of its fastest watch. One that
// falls off the end of the log gets a topic of its own, whose feed reads the store's history, and comes back when it has
// caught up. So a slow client has no queue, holds nobody up, and loses its watch only if that history is collected.
package watch

import (
	"container/list"
	"context"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/feed"
	"github.com/shapeshift-kv/shapeshift/internal/server/share"
)

const (
	// A topic's log keeps topicBytes of events for its slower watches, besides its last batch.
	topicBytes = 4 << 20
	// A topic is current if its last batch was within currentWithin of the present. An idle one has a batch at least
	// every idleFor.
	currentWithin, idleFor = time.Second, 6 * time.Second
)

// Feeds is the part of a feed.Subscriber that a hub uses.
type Feeds interface {
	Open(feed.Request, func(feed.Batch)) *feed.Feed
	Ask(*feed.Feed)
	Want(*feed.Feed, kv.Revision)
	Close(*feed.Feed)
	FindStart(span keys.Span, done func(after kv.Revision, closed bool))
	Present() kv.Revision
	Reading() kv.Revision
}

// A Loop calls use on the goroutine that owns the feeds, and returns when it has. After an error it may yet do so.
type Loop func(ctx context.Context, use func(Feeds)) error

// A Hub has all the watches of one node. It is safe for concurrent use.
type Hub struct {
	// Screen, unless it is nil, passes each batch before any watch gets it. It is set before Run.
	Screen     Screen
	screenings *semaphore.Weighted

	loop Loop
	wake chan struct{}
	done chan struct{}
	// Beyond maxLogBytes, the logs that have gone longest without a batch are emptied. Beyond maxWatchBytes, no watch is created.
	maxLogBytes, maxWatchBytes int

	// The loop takes only this lock, which is never held for long. The inbox has at most one batch of events for each topic.
	inboxMu sync.Mutex
	inbox   []arrival

	mu         sync.Mutex // guards the rest, and all topics, streams and watches
	subjects   map[subjectKey]*subject
	commands   []func(Feeds) // for the loop
	logged     list.List     // the topics whose logs have events, in order of their last batches
	logBytes   int
	watchBytes share.Pool
	stats      Stats
}

// Stats counts what a hub has and has done.
type Stats struct {
	Streams, Watches, Feeds int
	Events                  int64 // given to watches
}

type arrival struct {
	topic    *topic
	batch    feed.Batch
	screened bool // it stands for the first that its topic holds
}

type subjectKey struct {
	span     keys.Span
	previous bool
}

// A subject is the topics that have the same events, at different revisions. Watches join only the two that it names.
type subject struct {
	subjectKey
	topics       int
	lead, newest *topic // the furthest ahead, and the last to be opened; either may be nil
}

type topic struct {
	subject *subject
	feed    *feed.Feed   // used only on the loop
	held    []feed.Batch // those that wait for the screen, which is at work on the first; used only by Run
	watches map[*watch]bool
	unread  int // the watches that have yet to reach the end of the log

	// The log has every event above from, up to resolved. Its elements are never modified.
	log            []kv.Event
	from, resolved kv.Revision
	bytes          int
	place          *list.Element // in Hub.logged

	asking    bool // its feed may give events
	answered  bool // it has had a batch
	current   bool
	want      kv.Revision
	err       error
	compacted kv.Revision
}

// NewHub returns a hub that takes at most so many bytes. It does nothing until it is run.
func NewHub(bytes int, loop Loop) *Hub {
	return &Hub{
		loop: loop, wake: make(chan struct{}, 1), done: make(chan struct{}), screenings: semaphore.NewWeighted(maxScreenings),
		maxLogBytes: bytes / 4, maxWatchBytes: bytes / 4 * 3, subjects: make(map[subjectKey]*subject),
	}
}

// Run carries batches from the loop and commands to it, until ctx ends or the loop stops.
func (h *Hub) Run(ctx context.Context) {
	defer close(h.done)
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.wake:
		}
		h.inboxMu.Lock()
		inbox := h.inbox
		h.inbox = nil
		h.inboxMu.Unlock()
		for _, a := range inbox {
			h.arrive(ctx, a)
		}

		h.mu.Lock()
		commands := h.takeCommands()
		h.mu.Unlock()
		run := func(feeds Feeds) {
			for _, command := range commands {
				command(feeds)
			}
		}
		if len(commands) > 0 && h.loop(ctx, run) != nil {
			return
		}
	}
}

// takeCommands returns as many commands as one iteration of the loop should run.
func (h *Hub) takeCommands() []func(Feeds) {
	const most = 2048
	commands := h.commands
	if h.commands = nil; len(commands) > most {
		commands, h.commands = commands[:most], commands[most:]
		signal(h.wake)
	}
	return commands
}

// Done is closed once Run has returned. Every stream should then be ended.
func (h *Hub) Done() <-chan struct{} { return h.done }

// Bound returns a context that also ends once Run has returned.
func (h *Hub) Bound(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		select {
		case <-h.done:
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// Stats returns the hub's counts.
func (h *Hub) Stats() Stats {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stats
}

// now returns the feeds' Present and Reading.
func (h *Hub) now(ctx context.Context) (present, reading kv.Revision, err error) {
	var both [2]kv.Revision
	if err := h.loop(ctx, func(f Feeds) { both = [2]kv.Revision{f.Present(), f.Reading()} }); err != nil {
		return 0, 0, err
	}
	return both[0], both[1], nil
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// deliver passes a batch to Run.
func (h *Hub) deliver(a arrival) {
	h.inboxMu.Lock()
	h.inbox = append(h.inbox, a)
	h.inboxMu.Unlock()
	signal(h.wake)
}

// publish adds a batch to its topic, and readies the watches that it concerns.
func (h *Hub) publish(t *topic, batch *feed.Batch) {
	events := batch.Events()
	size := kv.EventsSize(events)
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(t.watches) == 0 || t.err != nil {
		return
	}
	awaited := len(events) > 0 || batch.Err != nil || t.want > t.resolved
	for w := range t.watches {
		if !w.unread { // or else, if it fell off the log, it would need the history of all the time that it was quiet
			w.cursor = max(w.cursor, t.resolved)
		}
		if awaited {
			w.markUnread()
		}
	}
	if t.err, t.compacted = batch.Err, batch.Compacted; t.err != nil {
		return
	}
	t.resolved, t.answered, t.current = batch.Resolved, true, within(batch.Resolved, batch.Present, currentWithin)
	if s := t.subject; s.lead == nil || !within(s.lead.resolved, t.resolved, currentWithin) {
		s.lead = t
	}
	if len(events) == 0 {
		return
	}
	if h.trim(t, topicBytes); t.place == nil {
		t.log, t.place = events, h.logged.PushBack(t)
	} else {
		t.log = append(t.log, events...)
		h.logged.MoveToBack(t.place)
	}
	t.asking, t.bytes, h.logBytes = false, t.bytes+size, h.logBytes+size
	for h.logBytes > h.maxLogBytes && h.logged.Front() != t.place {
		h.trim(h.logged.Front().Value.(*topic), 0)
	}
}

// within reports whether a revision is less than d behind another.
func within(revision, other kv.Revision, d time.Duration) bool {
	return other-revision < clock.Revisions(d)
}

// The rest of this file needs the hub's lock.

func (h *Hub) command(c func(Feeds)) {
	h.commands = append(h.commands, c)
	signal(h.wake)
}

// trim drops the oldest of a topic's events, until it has at most so many bytes.
func (h *Hub) trim(t *topic, bytes int) {
	for ; t.bytes > bytes; t.log = t.log[1:] {
		size := t.log[0].Size()
		t.from, t.bytes, h.logBytes = t.log[0].Modified, t.bytes-size, h.logBytes-size
	}
	if len(t.log) == 0 && t.place != nil {
		h.logged.Remove(t.place)
		t.log, t.place = nil, nil
	}
}

// after returns the events of the log above a revision.
func (t *topic) after(revision kv.Revision) []kv.Event {
	return t.log[sort.Search(len(t.log), func(i int) bool { return t.log[i].Modified > revision }):]
}

// serves reports whether a topic has, or will have without delay, all the events that a watch has yet to get.
func (t *topic) serves(w *watch) bool {
	if t == nil || t.err != nil || w.cursor < t.from {
		return false
	}
	return w.position() <= t.resolved || t.current && within(t.resolved, w.position(), idleFor)
}

// position returns the revision after which a feed for the watch would start: its cursor, unless that is in the future.
func (w *watch) position() kv.Revision {
	if w.cursor == w.start {
		return min(w.start, w.createdAt)
	}
	return w.cursor
}

// attach gives a watch a topic that serves it.
func (h *Hub) attach(w *watch) {
	key, after := subjectKey{w.Span, w.Previous}, w.position()
	s := h.subjects[key]
	if s == nil {
		s = &subject{subjectKey: key}
		h.subjects[key] = s
	}
	switch {
	case s.lead.serves(w):
		w.topic = s.lead
	case s.newest.serves(w):
		w.topic = s.newest
	default:
		named := w.Start != 0 && w.cursor == w.start
		w.topic = h.open(s, feed.Request{Span: w.Span, After: after, Previous: w.Previous, Named: named, Party: w.Party.Hash()})
		w.topic.current = w.cursor == w.start && within(after, w.createdAt, currentWithin)
	}
	w.topic.watches[w] = true
	w.markUnread()
}

func (h *Hub) open(s *subject, request feed.Request) *topic {
	t := &topic{subject: s, watches: make(map[*watch]bool), from: request.After, resolved: request.After, asking: true}
	s.newest = t
	s.topics++
	h.stats.Feeds++
	h.command(func(feeds Feeds) {
		t.feed = feeds.Open(request, func(batch feed.Batch) { h.deliver(arrival{topic: t, batch: batch}) })
	})
	return t
}

// detach takes a watch from its topic, and closes that if it was the last.
func (h *Hub) detach(w *watch) {
	t, s := w.topic, w.topic.subject
	h.markRead(w)
	if delete(t.watches, w); len(t.watches) > 0 {
		return
	}
	h.command(func(feeds Feeds) { feeds.Close(t.feed) })
	h.stats.Feeds--
	if s.lead == t {
		s.lead = nil
	}
	if s.newest == t {
		s.newest = nil
	}
	if s.topics--; s.topics == 0 {
		delete(h.subjects, s.subjectKey)
	}
}

// markRead notes that a watch needs nothing more from its topic's log.
func (h *Hub) markRead(w *watch) {
	if t := w.topic; w.unread {
		if w.unread, t.unread = false, t.unread-1; t.unread == 0 {
			h.trim(t, 0)
		}
	}
}

// ask lets a topic's feed go on, and has it report when it reaches a revision, unless that is zero.
func (h *Hub) ask(t *topic, want kv.Revision) {
	if !t.asking {
		t.asking = true
		h.command(func(feeds Feeds) { feeds.Ask(t.feed) })
	}
	if want > max(t.want, t.resolved) {
		t.want = want
		h.command(func(feeds Feeds) { feeds.Want(t.feed, want) })
	}
}
