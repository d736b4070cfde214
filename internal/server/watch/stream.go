package watch

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/share"
)

const (
	// responseBytes bounds the events of a response, unless they are all of one revision.
	responseBytes = 1 << 20
	// A watch counts for bytesPerWatch and its keys: about what it takes at the hub, the subscriber and the source, if it
	// shares nothing.
	bytesPerWatch = 1400
)

// All is the ID of a progress notice that is for every watch of its stream.
const All = -1

// The reasons for which a watch is not created.
var (
	ErrDuplicateID = errors.New("the stream has a watch with that ID")
	ErrTooMany     = errors.New("too many watches")
)

// A Request describes a watch.
type Request struct {
	ID       int64       // zero to have one chosen; not All
	Span     keys.Span   // not empty
	Start    kv.Revision // the first revision wanted, or zero for those after the present
	Previous bool        // events come with the versions that they replaced
	Notify   bool        // see Stream.Notify
	Party    share.Party // that its memory counts for

	NoPuts, NoDeletes bool
	Fragments         bool // its client takes a response in several messages; the hub only passes this on
}

// A Response is a watch's start, or its next events, or its end if it has Err, or else a progress notice.
type Response struct {
	Request // with the watch's ID
	// The watch has now had every event up to Revision, and none above, so it can be resumed just after.
	Revision kv.Revision
	Events   []kv.Event // whole revisions, in order; they must not be modified
	Bytes    int        // their size

	// Started marks a watch's first response. One with no Start gets that only once all its groups have closed
	// Revision, so it has every write that begins afterwards, whatever the clocks say.
	Started bool

	Err       error
	Compacted kv.Revision // see feed.Batch
}

// A Stream is the watches whose responses go down one ordered channel. It is used from one goroutine.
type Stream struct {
	hub     *Hub
	wake    chan struct{}
	watches map[int64]*watch
	nextID  int64
	bytes   int      // that its watches count for
	ready   []*watch // those that may have a response, in turn
	passed  int      // the events that this call of Next has looked at

	// A request for progress is answered once no watch lags behind target. One that came meanwhile is for nextTarget.
	target, nextTarget kv.Revision
	lagging            int
}

type watch struct {
	Request
	stream *Stream // nil once it has ended
	topic  *topic

	createdAt kv.Revision // the present then
	start     kv.Revision // its first cursor
	cursor    kv.Revision // it has had every event up to here
	told      kv.Revision // its client would resume after this; at most cursor

	tentative     bool // it is of the present, and its groups may not have closed its start
	started       bool
	ready, unread bool
	lagging       bool
	active        bool // it has had events since the last Notify
	noticeDue     bool
}

// NewStream returns a stream with no watches, which must be closed.
func (h *Hub) NewStream() *Stream {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.stats.Streams++
	return &Stream{hub: h, wake: make(chan struct{}, 1), watches: make(map[int64]*watch)}
}

// Close ends all the stream's watches.
func (s *Stream) Close() {
	for id := range s.watches { // one at a time, so that other streams get the lock
		s.Cancel(id)
	}
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	s.hub.stats.Streams--
}

// Ready receives when Next may have a response.
func (s *Stream) Ready() <-chan struct{} { return s.wake }

// Present returns the revision for a response that concerns no watch.
func (s *Stream) Present(ctx context.Context) (kv.Revision, error) {
	present, _, err := s.hub.now(ctx)
	return present, err
}

// A Start is where a new watch begins, unless it names a revision itself.
type Start struct {
	after  kv.Revision
	closed bool // all its groups have closed that
}

// FindStart begins to create a watch. It returns a tentative start, which is the node's clock, and a channel that will have
// the one to use. That takes a read of the keys, so it may be long in coming.
func (s *Stream) FindStart(ctx context.Context, r Request) (Start, <-chan Start, error) {
	tentative, found := new(Start), make(chan Start, 1)
	err := s.hub.loop(ctx, func(feeds Feeds) {
		if r.Start != 0 {
			*tentative = Start{feeds.Present(), true}
			found <- *tentative
			return
		}
		tentative.after = feeds.Reading()
		feeds.FindStart(r.Span, func(after kv.Revision, closed bool) {
			found <- Start{after, closed}
		})
	})
	if err != nil {
		return Start{}, nil, err
	}
	return *tentative, found, nil
}

// Create adds a watch, whose first response is Started, and returns its ID.
func (s *Stream) Create(r Request, start Start) (int64, error) {
	h, present := s.hub, start.after
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case r.ID != 0 && s.watches[r.ID] != nil:
		return 0, ErrDuplicateID
	case h.watchBytes.Total()+s.bytes+2*r.size() > h.maxWatchBytes: // a stream never has more than is left for the others
		return 0, ErrTooMany
	case !h.watchBytes.Take(r.Party, r.size(), h.maxWatchBytes):
		return 0, ErrTooMany
	case r.ID == 0:
		for s.watches[s.nextID] != nil {
			s.nextID++
		}
		r.ID = s.nextID
		s.nextID++
	}
	w := &watch{Request: r, stream: s, createdAt: present, start: present, tentative: !start.closed}
	if r.Start != 0 {
		w.start = r.Start - 1
	}
	w.cursor, w.told, s.watches[r.ID] = w.start, w.start, w
	s.bytes += r.size()
	h.stats.Watches++
	if h.attach(w); w.tentative {
		h.ask(w.topic, w.start+1)
	}
	s.setLagging(w, w.cursor < s.target)
	return r.ID, nil
}

func (r *Request) size() int { return bytesPerWatch + 2*(len(r.Span.Start)+len(r.Span.End)) }

// Cancel ends a watch. It returns the revision up to which that has had its events, or false if there is no such watch.
func (s *Stream) Cancel(id int64) (kv.Revision, bool) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	w := s.watches[id]
	if w == nil {
		return 0, false
	}
	s.end(w)
	return w.cursor, true
}

// RequestProgress has a notice sent for all the watches, once they have had every event up to the node's clock. It
// does nothing if there are none, or if one starts well in the future.
func (s *Stream) RequestProgress(ctx context.Context) error {
	_, reading, err := s.hub.now(ctx)
	if err != nil {
		return err
	}
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if s.nextTarget = reading; s.target == 0 {
		s.pursue()
	}
	return nil
}

// Notify has a notice sent for each watch that wants them, and has had no events since the last call.
func (s *Stream) Notify() {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	for _, w := range s.watches {
		if w.Notify && !w.active && w.topic.resolved >= w.cursor {
			if w.noticeDue = true; w.topic.answered {
				w.markReady()
			} else {
				s.hub.ask(w.topic, w.topic.resolved+1)
			}
		}
		w.active = false
	}
}

// Next returns a response, if one is due. Watches take turns. Before it takes any events it asks admit whether there is
// room for so many bytes, which must not block. If there is not, it leaves them where they are.
func (s *Stream) Next(admit func(bytes int) bool) (response Response, found bool) {
	const mostVisited, mostPassed = 256, 1 << 14 // watches and events, before the other streams get the lock
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if s.target != 0 && s.lagging == 0 {
		response, found = s.answerProgress()
	}
	s.passed = 0
	for visited, refused := 0, false; !found && !refused && len(s.ready) > 0 && visited < mostVisited && s.passed < mostPassed; visited++ {
		w := s.ready[0]
		if s.ready[0], s.ready, w.ready = nil, s.ready[1:], false; w.stream != nil {
			response, found = s.serve(w, func(bytes int) bool {
				refused = !admit(bytes)
				return !refused
			})
		}
	}
	if len(s.ready) > 0 || s.target != 0 && s.lagging == 0 {
		signal(s.wake)
	}
	return response, found
}

// The rest of this file needs the hub's lock.

func (w *watch) markReady() {
	if w.ready {
		return
	}
	s, turn := w.stream, 0 // its first response goes ahead of others' events, since the next creation waits for it
	if w.started {
		turn = len(s.ready)
	}
	w.ready, s.ready = true, slices.Insert(s.ready, turn, w)
	signal(s.wake)
}

func (w *watch) markUnread() {
	if w.markReady(); !w.unread {
		w.unread = true
		w.topic.unread++
	}
}

// outlivesCompaction reports whether a watch's topic has ended for want of history that the watch does not need. One of
// the present that has yet to start needs none, and is moved past it, as happens just after a recovery.
func (w *watch) outlivesCompaction() bool {
	after := w.topic.compacted - 1
	if !errors.Is(w.topic.err, kv.ErrCompacted) || w.cursor < after && !w.tentative {
		return false
	}
	if w.createdAt = max(w.createdAt, after); w.cursor < after {
		w.start, w.cursor, w.told = after, after, after
	}
	return true
}

// mayRejoin reports whether a watch can leave its topic for the one that is furthest ahead.
func (w *watch) mayRejoin() bool {
	lead := w.topic.subject.lead
	return w.topic != lead && w.topic.answered && lead.serves(w)
}

func (s *Stream) end(w *watch) {
	h := s.hub
	h.detach(w)
	s.setLagging(w, false)
	delete(s.watches, w.ID)
	s.bytes -= w.size()
	h.watchBytes.Add(w.Party, -w.size())
	h.stats.Watches--
	w.stream, w.topic = nil, nil
}

// serve moves a watch's cursor as far as one response allows.
func (s *Stream) serve(w *watch, admit func(bytes int) bool) (Response, bool) {
	h, r := s.hub, Response{Request: w.Request, Revision: w.cursor}
	if w.outlivesCompaction() || w.cursor < w.topic.from || w.mayRejoin() {
		h.detach(w)
		h.attach(w)
	}
	if !w.started {
		return s.start(w)
	}
	t := w.topic
	unread := t.after(w.cursor)
	if len(unread) == 0 && t.err != nil {
		r.Err, r.Compacted = t.err, t.compacted
		s.end(w)
		return r, true
	}
	taken := wholeRevisions(unread)
	r.Events, s.passed = w.filter(taken), s.passed+len(taken)
	if r.Bytes = kv.EventsSize(r.Events); r.Bytes > 0 && !admit(r.Bytes) {
		w.markReady()
		return r, false
	}
	if len(taken) < len(unread) {
		w.cursor = taken[len(taken)-1].Modified
		w.markReady()
	} else {
		w.cursor = max(w.cursor, t.resolved)
		h.markRead(w)
		if h.ask(t, s.target); w.mayRejoin() || t.err != nil {
			w.markReady()
		}
	}
	s.setLagging(w, w.cursor < s.target)

	switch {
	case len(r.Events) > 0:
		r.Revision, w.active = r.Events[len(r.Events)-1].Modified, true
		if h.stats.Events += int64(len(r.Events)); w.noticeDue {
			w.markReady()
		}
	case w.noticeDue && t.answered:
		r.Revision, w.noticeDue = w.cursor, false
	default:
		return r, false
	}
	w.told = r.Revision
	return r, true
}

// start returns a watch's first response, once that is due.
func (s *Stream) start(w *watch) (Response, bool) {
	r := Response{Request: w.Request, Revision: w.createdAt, Started: true}
	switch t := w.topic; {
	case !w.tentative || t.resolved > w.start:
		w.started, w.tentative = true, false
		w.markReady()
		return r, true
	case t.err != nil:
		r.Err = t.err
		s.end(w)
		return r, true
	}
	s.hub.ask(w.topic, w.start+1)
	return r, false
}

// wholeRevisions returns the first revision of some events, and as many more as fit in a response.
func wholeRevisions(events []kv.Event) []kv.Event {
	end, bytes := 0, 0
	for i := range events {
		if bytes += events[i].Size(); bytes > responseBytes && end > 0 {
			break
		}
		if i+1 == len(events) || events[i+1].Modified != events[i].Modified {
			end = i + 1
		}
	}
	return events[:end]
}

func (r *Request) filter(events []kv.Event) (kept []kv.Event) {
	if !r.NoPuts && !r.NoDeletes {
		return events
	}
	for i := range events {
		if deleted := events[i].Deleted(); deleted && !r.NoDeletes || !deleted && !r.NoPuts {
			kept = append(kept, events[i])
		}
	}
	return kept
}

func (s *Stream) setLagging(w *watch, lagging bool) {
	switch {
	case lagging && !w.lagging:
		s.lagging++
	case !lagging && w.lagging:
		if s.lagging--; s.lagging == 0 {
			signal(s.wake)
		}
	}
	w.lagging = lagging
}

// pursue starts on the next request for progress, if there is one.
func (s *Stream) pursue() {
	asked, future := s.nextTarget, false
	s.target, s.nextTarget = asked, 0
	for _, w := range s.watches {
		s.target = max(s.target, w.told)
		future = future || w.cursor == w.start && !within(max(asked, w.createdAt), w.start, currentWithin)
	}
	if asked == 0 || future {
		s.target = 0
		return
	}
	for _, w := range s.watches {
		s.setLagging(w, w.cursor < s.target)
		w.markReady()
	}
	signal(s.wake)
}

// answerProgress answers a request for progress. A client resumes after the last revision that it was told, so a notice
// for all the watches must be above no cursor, and below nothing that any has been told. If there is no such revision,
// each gets its own.
func (s *Stream) answerProgress() (r Response, found bool) {
	reached, told := kv.Revision(math.MaxInt64), kv.Revision(0)
	for _, w := range s.watches {
		reached, told = min(reached, w.cursor), max(told, w.told)
	}
	for _, w := range s.watches {
		if found = reached >= told; found {
			w.told = reached
		} else if w.cursor > w.start || w.cursor <= max(w.topic.resolved, s.target) { // or else it starts in the future
			w.noticeDue = true
			w.markReady()
		}
	}
	s.pursue()
	return Response{Request: Request{ID: All}, Revision: reached}, found
}
