package feed

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/google/btree"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/directory"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	// Looking at a replica takes about 1.5 µs, nearly all in cache misses. After a poll a source rests for pausePerReplica
	// for each, which keeps polls to a tenth of the loop. A poll takes no further subscription after maxEffort replicas, and
	// then catchUpEffort for those that are behind, whose pause the others share.
	pausePerReplica          = 16 * time.Microsecond
	maxEffort, catchUpEffort = 2048, 256
	// A busy source also rests to gather events: for gatherPerItem for each change and subscription that its last poll had
	// beyond fewItems, up to longestGather. A quiet one has nothing to gather, so its next event does not wait.
	gatherPerItem, longestGather = 250 * time.Microsecond, 2 * time.Millisecond
	fewItems                     = 2
	// sweepEvery is how often a source looks for replicas whose subscriptions are in trouble, though they may be idle.
	// With thousands of replicas it is less often.
	sweepEvery, sweepPerReplica = 250 * time.Millisecond, 100 * time.Microsecond
	// A leader with no ceiling closes only what it is asked to, so it is asked once its closings are this old.
	askToCloseAfter = 500 * time.Millisecond
	// History is old after oldAfter, which is longer than a write takes to be resolved in another site.
	oldAfter = time.Second
	// A subscription starts no read while its session has more than sessionPages queued, or catchUpPages if it is behind.
	// The difference exceeds what large fetches under way can add, so the current ones still find room.
	catchUpPages = 2
	sessionPages = catchUpPages + jobsPerKind + 1
	// Busy current ones could keep the session too full for the others for ever. So once in catchUpEvery, one read that
	// is behind may start with more queued than those leave, if one of them has had a read since its last.
	catchUpEvery, overduePages = 100 * time.Millisecond, 2 * sessionPages
)

// SourceConfig is what a source needs of its node.
type SourceConfig struct {
	Node      *env.Node
	Out       *outbox.Outbox
	Store     *mvcc.Store
	Directory directory.View
	// ReplicaFrom returns the first of the source's replicas that ends after a key, or nil.
	ReplicaFrom func(key string) Replica
}

// A Source serves legs from some replicas, which must write through its Tap. Several may do that at once, but
// nothing else may use the source meanwhile.
type Source struct {
	// Effects is for the host to drain.
	Effects effect.Queue

	SourceConfig

	tapping   sync.Mutex
	fanOut    fanOut
	lists     []*sharedList // oldest first
	listBytes int

	sessions []*sourceSession
	names    sessionNames
	index    index
	serial   uint64 // of the last subscription
	nodes    *btree.FreeListG[note]
	bytes    int // of all backlogs

	current turns           // those that are pending, for polls to examine
	behind  turns           // the same, of those that are behind
	rota    []*subscription // all, and some that have ended, in order of progressAt
	running [readKinds]int
	filling [readKinds]*job
	sorted  []sortedFile

	effort          int  // the replicas that it has looked at since the last poll ended
	changes         int  // those that it has noted since then
	deferred        bool // there is reason to poll as soon as the pause is over
	stirred         bool // some session may have something to send
	pollAt, sweepAt clock.Instant
}

type sourceSession struct {
	session[wire.FeedUpdate]
	caughtUpAt   clock.Instant // when a subscription that was behind last started a read
	currentSince bool          // a current one has started a read since then
	subs         map[uint64]*subscription
}

// A subscription is the source's end of a leg.
type subscription struct {
	session  *sourceSession
	leg      uint64
	serial   uint64
	party    uint32
	bounds   keys.Span // of the keys that it began with
	whole    keys.Span // its feed's, if the subscriber has said
	keys     keys.Set  // empty once it has ended
	previous bool
	named    bool // see wire.FeedOrder; only until the first survey

	resolved kv.Revision // as the subscriber has been told
	slowest  string      // as in its last survey
	backlog  backlog
	read     *read // under way, if any
	outgrown int   // how many of its scans have been cut short since it last had a brief one

	credit      bool // it may send events
	want        kv.Revision
	progressDue bool
	progressAt  clock.Instant
	pending     bool
	behind      bool   // see classify
	turn        uint64 // in which it last started a read
}

func (sub *subscription) ended() bool { return len(sub.keys) == 0 }

// NewSource returns a source with no subscriptions.
func NewSource(config SourceConfig) *Source {
	count := new(uint64)
	return &Source{SourceConfig: config, nodes: btree.NewFreeListG[note](256), current: turns{count: count}, behind: turns{count: count}}
}

// edit changes a backlog, and keeps count of its memory.
func (s *Source) edit(sub *subscription, change func(*backlog)) {
	before := sub.backlog.bytes
	change(&sub.backlog)
	s.bytes += sub.backlog.bytes - before
}

func (s *Source) collapse(sub *subscription) { s.edit(sub, func(b *backlog) { b.collapse(sub.keys) }) }

// shed collapses the largest backlogs until half of their memory is free.
func (s *Source) shed() {
	subs := slices.DeleteFunc(slices.Clone(s.rota), func(sub *subscription) bool { return sub.backlog.bytes == 0 })
	slices.SortStableFunc(subs, func(a, b *subscription) int { return b.backlog.bytes - a.backlog.bytes })
	for i := 0; s.bytes > s.Node.Knobs.FeedBacklogBytes/2; i++ {
		s.collapse(subs[i])
	}
}

func (s *Source) wake(sub *subscription) {
	switch {
	case sub.pending:
	case sub.behind:
		s.behind.push(sub)
	default:
		s.current.push(sub)
	}
	sub.pending = true
}

// Receive takes in a subscriber's message.
func (s *Source) Receive(from plan.NodeID, m *wire.FeedOrders) {
	s.stirred = true
	i := slices.IndexFunc(s.sessions, func(c *sourceSession) bool { return c.peer == from && c.header.Subscriber == m.Subscriber })
	if i < 0 && m.Seq == 1 && m.Source == 0 {
		s.endSessions(func(c *sourceSession) bool { return c.peer == from })
		c := &sourceSession{subs: make(map[uint64]*subscription)}
		c.peer, c.header = from, wire.FeedHeader{Subscriber: m.Subscriber, Source: s.names.next(s.Node)}
		i, s.sessions = len(s.sessions), append(s.sessions, c)
	}
	if i < 0 {
		s.Out.Send(from, wire.Client, &wire.FeedUpdates{FeedHeader: wire.FeedHeader{Subscriber: m.Subscriber}})
	} else if c := s.sessions[i]; c.accept(m.FeedHeader, s.Node.Clock.Now()) {
		for j := range m.Orders {
			s.obey(c, &m.Orders[j])
		}
	}
}

func (s *Source) obey(c *sourceSession, order *wire.FeedOrder) {
	if len(order.Keys) > 0 {
		s.open(c, order)
	}
	switch sub := c.subs[order.Leg]; {
	case sub == nil:
	case order.Close:
		s.end(sub)
	default:
		sub.credit, sub.want = sub.credit || order.More, max(sub.want, order.Want)
		if sub.waiting() {
			s.wake(sub)
		}
		if len(order.Keys) > 0 && s.pollAt.Sub(s.Node.Clock.Now()) <= longestGather {
			s.pollAt = 0 // a client may be creating its watches one at a time
		}
	}
}

// waiting reports whether the subscription will have something to send once its resolved revision has risen enough.
func (sub *subscription) waiting() bool {
	return sub.credit && sub.backlog.first() != never || sub.resolved < sub.want
}

// open starts a subscription. What the replicas have written so far must be found by a scan, and the tap sees the rest.
func (s *Source) open(c *sourceSession, order *wire.FeedOrder) {
	s.serial++
	sub := &subscription{
		session: c, leg: order.Leg, party: order.Party, serial: s.serial, bounds: order.Keys.Bounds(), keys: order.Keys,
		whole: order.Whole, previous: order.Previous, named: order.Named, resolved: order.After, credit: true,
		backlog: backlog{next: kv.Change{Revision: order.After + 1}}, progressAt: s.Node.Clock.Now().Add(progressEvery),
	}
	c.subs[sub.leg], s.rota = sub, append(s.rota, sub)
	s.index.add(sub)
	s.wake(sub)
	var written, absent []keys.Span
	var lastWrite kv.Revision
	for _, rest := range sub.keys {
		for !rest.Empty() {
			r, part := s.firstPart(rest)
			if r == nil {
				absent = append(absent, part) // a snapshot could bring them before the next survey
			} else if r.State().LastWrite > order.After {
				written, lastWrite = append(written, part), max(lastWrite, r.State().LastWrite)
			}
			rest.Start = part.End
		}
	}
	if len(absent) > 0 {
		s.decline(sub, keys.NewSet(absent...))
	}
	if len(written) > 0 {
		sub.backlog.noteRegion(keys.NewSet(written...), order.After+1, lastWrite)
	}
}

// Removed must be called when the store's keys in a span may change other than through the tap: when their replica is
// removed, or replaced by a snapshot or a recovery.
func (s *Source) Removed(span keys.Span) {
	for _, sub := range s.index.overlapping(span) {
		s.decline(sub, sub.keys.Within(span))
	}
}

// decline takes some keys out of a subscription, and tells its subscriber.
func (s *Source) decline(sub *subscription, declined keys.Set) {
	update := wire.FeedUpdate{Declined: declined}
	for _, span := range declined {
		update.Groups = append(update.Groups, s.Directory.Within(span, s.Node.Knobs.MaxDescriptors-len(update.Groups))...)
	}
	s.send(sub, update)
	if rest := sub.keys.Without(declined); len(rest) == 0 {
		s.end(sub)
	} else {
		sub.keys, sub.read, sub.slowest = rest, nil, ""
		s.collapse(sub)
		s.wake(sub)
	}
}

func (s *Source) send(sub *subscription, update wire.FeedUpdate) {
	update.Leg, s.stirred = sub.leg, true
	sub.session.push(update)
}

func (s *Source) end(sub *subscription) {
	s.index.remove(sub)
	delete(sub.session.subs, sub.leg)
	s.edit(sub, func(b *backlog) { *b = backlog{} })
	sub.keys, sub.read, sub.session = nil, nil, nil
}

func (s *Source) endSessions(over func(*sourceSession) bool) {
	s.sessions = slices.DeleteFunc(s.sessions, func(c *sourceSession) bool {
		if !over(c) {
			return false
		}
		for _, leg := range slices.Sorted(maps.Keys(c.subs)) {
			s.end(c.subs[leg])
		}
		return true
	})
}

// Flush must end each iteration, since closings, entries and the clock can all raise a resolved revision.
func (s *Source) Flush() {
	if s.deferred = s.current.waiting+s.behind.waiting+len(s.fanOut.unnoted) > 0; s.deferred && s.Node.Clock.Now() >= s.pollAt {
		s.poll()
	}
	if s.bytes > s.Node.Knobs.FeedBacklogBytes {
		s.shed()
	}
	if !s.stirred {
		return
	}
	s.stirred = false
	for _, c := range s.sessions {
		c.transmit(s.Node, s.Out, false, func(h wire.FeedHeader, updates []wire.FeedUpdate) wire.Message {
			return &wire.FeedUpdates{FeedHeader: h, Updates: updates}
		})
	}
}

// Due returns when the source wants an iteration, or zero if the next tick will do.
func (s *Source) Due() clock.Instant {
	if s.deferred {
		return s.pollAt
	}
	return 0
}

// poll examines the subscriptions that are pending: the current ones, and then a few of those that are behind.
func (s *Source) poll() {
	s.noteUnnoted()
	items := s.changes + s.current.waiting + s.behind.waiting
	left := s.examineSome(&s.current, maxEffort)
	left += s.examineSome(&s.behind, catchUpEffort)
	s.startJobs()
	s.deferred = left > 0
	gather := min(time.Duration(items-fewItems)*gatherPerItem, longestGather)
	s.pollAt = s.Node.Clock.Now().Add(max(gather, time.Duration(s.effort)*pausePerReplica))
	s.effort, s.changes = 0, 0
}

// examineSome examines subscriptions in turn, until it has made some effort. It returns how many it has not reached.
func (s *Source) examineSome(pending *turns, effort int) (left int) {
	most := s.effort + effort
	return pending.serve(func() bool { return s.effort < most }, func(sub *subscription) bool {
		if sub.pending = false; sub.ended() || sub.read != nil {
			return false
		}
		queued, regions := sub.session.bytes, len(sub.backlog.regions)
		if s.examine(sub) {
			s.wake(sub)
		}
		return sub.read != nil || !sub.ended() && (sub.session.bytes > queued || len(sub.backlog.regions) < regions) // a read can end at once
	})
}

// classify notes whether a subscription is behind: working through old history that scans find. Age alone does not tell. One
// whose changes are all noted may only have been delayed, and must not then lose its place to those that delayed it.
func (s *Source) classify(sub *subscription) {
	b := &sub.backlog
	sub.behind = len(b.listed)+len(b.regions) > 0 && s.Node.Clock.Age(b.first().Revision) > oldAfter
}

// examine starts a subscription's next read, or tells of its progress. It reports whether it should stay pending.
func (s *Source) examine(sub *subscription) bool {
	pages := sessionPages
	if s.classify(sub); sub.behind {
		if pages = catchUpPages; sub.session.currentSince && s.Node.Clock.Since(sub.session.caughtUpAt) >= catchUpEvery {
			pages = overduePages
		}
	}
	if sub.session.bytes > pages*s.Node.Knobs.FeedPageBytes {
		s.effort++
		return true
	}
	if s.heldBack(sub) {
		return true
	}
	resolved, intact := s.verify(sub)
	if !intact {
		return false
	}
	if sub.credit && sub.backlog.first().Revision <= resolved {
		behind := sub.behind // a read can end at once, and classify it again
		started := s.startRead(sub, resolved)
		if started {
			if sub.session.currentSince = !behind; behind {
				sub.session.caughtUpAt = s.Node.Clock.Now()
			}
		}
		return !started
	}
	s.report(sub, nil, resolved)
	return sub.waiting() && sub.backlog.first().Revision > resolved
}

// report sends some events, which have left the backlog. With none, it sends the progress if that is wanted.
func (s *Source) report(sub *subscription, events []kv.Event, resolved kv.Revision) {
	resolved = max(sub.resolved, min(resolved, sub.backlog.first().Revision-1))
	if len(events) > 0 || resolved > sub.resolved && (sub.progressDue || sub.resolved < sub.want) {
		sub.resolved, sub.progressDue, sub.credit = resolved, false, sub.credit && len(events) == 0
		s.send(sub, wire.FeedUpdate{Events: events, Resolved: resolved})
	}
}

// Tick drives the timers.
func (s *Source) Tick() {
	now := s.Node.Clock.Now()
	s.endSessions(func(c *sourceSession) bool { return now.Sub(c.heardAt) > subscriberTimeout })
	s.stirred = len(s.sessions) > 0
	s.closeSorted()
	for n := 0; n < maxEffort/2 && len(s.rota) > 0 && s.rota[0].progressAt <= now; {
		sub := s.rota[0]
		if s.rota[0], s.rota = nil, s.rota[1:]; !sub.ended() {
			sub.progressDue, sub.progressAt, s.rota = true, now.Add(progressEvery), append(s.rota, sub)
			s.wake(sub)
			n++
		}
	}
	if !s.index.empty() && now >= s.sweepAt {
		s.sweepAt = now
		for r := s.ReplicaFrom(""); r != nil; r = s.ReplicaFrom(r.State().Span.End) {
			s.sweep(r)
			s.sweepAt = s.sweepAt.Add(sweepPerReplica)
		}
		s.sweepAt = max(s.sweepAt, now.Add(sweepEvery))
	}
}

// sweep wakes the subscriptions of a replica that cannot serve them. They would otherwise take its silence for idleness.
func (s *Source) sweep(r Replica) {
	now, span := s.Node.Clock.Reading(), r.State().Span
	age := s.Node.Clock.Age(appliedTo(r, now))
	if age < askToCloseAfter {
		return
	}
	subs := s.index.overlapping(span)
	if leader := r.Leader(); len(subs) > 0 && leader != 0 && s.Node.Clock.Age(r.Closed(now)) >= askToCloseAfter {
		query := &wire.StatusQuery{Keys: keys.Set{keys.Point(span.Start)}, At: now}
		s.Out.Send(leader, wire.Client, &wire.Request{Origin: s.Node.Self, Body: query}) // nobody waits for the reply
	}
	for i := 0; i < len(subs) && age > staleAfter; i++ {
		subs[i].progressDue = true
		s.wake(subs[i])
	}
}
