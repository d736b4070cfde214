package feed

import (
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file keeps each of a subscriber's legs at a source that can serve it.

const (
	// maxPlaced bounds the legs that are placed in one iteration.
	maxPlaced = 512
	// A leg that no replica will take rests for minRest, and for twice as long each time up to maxRest.
	minRest, maxRest = 20 * time.Millisecond, 640 * time.Millisecond
	// spareLegs is how many legs a feed may have, beyond two for each source, before it is cut afresh.
	spareLegs = 4
)

type subscriberSession struct {
	session[wire.FeedOrder]
	legs map[uint64]*leg
}

// A leg is the part of a feed that one source serves.
type leg struct {
	feed     *Feed
	keys     keys.Set    // empty once it has ended
	resolved kv.Revision // it has had every event up to here
	events   []kv.Event  // those that the feed has yet to give, in order
	held     int         // their size

	// These are of its subscription. The session is nil while it has none.
	session  *subscriberSession
	id       uint64
	credit   bool
	want     kv.Revision
	reviewAt clock.Instant

	avoid   plan.Nodes // have failed it since it last made progress
	damaged plan.Nodes // have met damage since then
	rest    time.Duration
	retryAt clock.Instant
}

// schedule has a leg placed after a pause.
func (s *Subscriber) schedule(l *leg, pause time.Duration) {
	if pause == 0 {
		s.unplaced = append(s.unplaced, l)
	} else {
		l.retryAt, s.resting = s.node.Clock.Now().Add(pause), append(s.resting, l)
	}
}

// branch moves some of a leg's keys to a new one. The events that it holds of them stay where they are.
func (l *leg) branch(set keys.Set) *leg {
	other := &leg{feed: l.feed, keys: set, resolved: l.resolved, avoid: l.avoid, damaged: l.damaged, rest: l.rest}
	l.feed.legs = append(l.feed.legs, other)
	return other
}

// cut divides some keys among the nodes with their nearest replicas. Those that have none to go to are under zero.
func (s *Subscriber) cut(set keys.Set, avoid plan.Nodes) map[plan.NodeID][]keys.Span {
	parts := make(map[plan.NodeID][]keys.Span)
	for _, rest := range set {
		for !rest.Empty() {
			group, to := s.router.Nearest(rest.Start, avoid)
			part := rest
			if !group.Span.Empty() {
				part.End = min(part.End, group.Span.End)
			}
			parts[to], rest.Start = append(parts[to], part), part.End
		}
	}
	return parts
}

func (s *Subscriber) placeSome() {
	for n := 0; n < maxPlaced && len(s.unplaced) > 0; n++ {
		l := s.unplaced[0]
		s.unplaced[0], s.unplaced = nil, s.unplaced[1:]
		parts := s.cut(l.keys, l.avoid)
		// Backwards, so that the others are branched off before the leg itself changes.
		for i, to := range slices.Backward(slices.Sorted(maps.Keys(parts))) {
			if set := keys.NewSet(parts[to]...); i > 0 {
				s.place(l.branch(set), to)
			} else {
				l.keys = set
				s.place(l, to)
			}
		}
	}
}

func (s *Subscriber) place(l *leg, to plan.NodeID) {
	if to == 0 && s.damagedEverywhere(l) {
		s.fail(l.feed, kv.ErrDamaged, 0)
		return
	}
	if to == 0 {
		l.avoid, l.rest = nil, min(max(2*l.rest, minRest), maxRest)
		s.router.Locate(l.keys[0].Start)
		s.schedule(l, l.rest)
		return
	}
	f := l.feed
	s.lastLeg++
	l.session, l.id, l.credit, l.want = s.sessionWith(to), s.lastLeg, true, 0
	l.session.legs[l.id], l.reviewAt = l, s.node.Clock.Now().Add(progressEvery)
	s.order(l, wire.FeedOrder{
		Keys: l.keys, Whole: f.Span, After: l.resolved, Previous: f.Previous, Named: f.Named && l.resolved == f.After,
		Party: f.Party,
	})
	s.stir(f)
}

// damagedEverywhere reports whether every replica of a leg's first keys has met damage. While one is only down, the leg waits.
func (s *Subscriber) damagedEverywhere(l *leg) bool {
	group, _ := s.router.Nearest(l.keys[0].Start, nil)
	untried := func(id plan.NodeID) bool { return !l.damaged.Has(id) }
	return len(group.Replicas) > 0 && !slices.ContainsFunc(group.Replicas, untried)
}

func (s *Subscriber) sessionWith(peer plan.NodeID) *subscriberSession {
	if i := slices.IndexFunc(s.sessions, func(c *subscriberSession) bool { return c.peer == peer }); i >= 0 {
		return s.sessions[i]
	}
	c := &subscriberSession{legs: make(map[uint64]*leg)}
	c.peer, c.header.Subscriber, c.heardAt = peer, s.names.next(s.node), s.node.Clock.Now()
	s.sessions = append(s.sessions, c)
	return c
}

func (s *Subscriber) order(l *leg, order wire.FeedOrder) {
	order.Leg, s.sendDue = l.id, true
	l.session.push(order)
}

// withdraw ends a leg's subscription, if it has one.
func (s *Subscriber) withdraw(l *leg) {
	if l.session != nil {
		s.order(l, wire.FeedOrder{Close: true})
		delete(l.session.legs, l.id)
		l.session = nil
	}
}

// move has some of a leg's keys placed afresh: all of them, or those that its source has declined.
func (s *Subscriber) move(l *leg, set keys.Set, avoid plan.Nodes) {
	s.dropUnresolved(l, set)
	if rest := l.keys.Without(set); len(rest) > 0 {
		l.keys = rest
		l = l.branch(set)
	}
	s.withdraw(l)
	l.avoid = avoid
	s.schedule(l, 0)
}

// Receive takes in a source's message.
func (s *Subscriber) Receive(from plan.NodeID, m *wire.FeedUpdates) {
	i := slices.IndexFunc(s.sessions, func(c *subscriberSession) bool { return c.peer == from && c.header.Subscriber == m.Subscriber })
	if i < 0 {
		return
	}
	c := s.sessions[i]
	if m.Source == 0 || c.header.Source != 0 && c.header.Source != m.Source { // it has forgotten the session
		s.sessions = slices.Delete(s.sessions, i, i+1)
		s.abandon(c, nil)
		return
	}
	if c.header.Source, s.sendDue = m.Source, true; !c.accept(m.FeedHeader, s.node.Clock.Now()) {
		return
	}
	for j := range m.Updates {
		if l := c.legs[m.Updates[j].Leg]; l != nil {
			s.update(l, &m.Updates[j])
		}
	}
}

// abandon moves the legs of a session that has ended.
func (s *Subscriber) abandon(c *subscriberSession, avoid plan.Nodes) {
	for _, id := range slices.Sorted(maps.Keys(c.legs)) {
		l := c.legs[id]
		l.session = nil
		s.move(l, l.keys, plan.NewNodes(slices.Concat(l.avoid, avoid)...))
	}
}

func (s *Subscriber) update(l *leg, u *wire.FeedUpdate) {
	switch {
	case u.Failure == kv.Damaged || !intact(u.Events):
		l.damaged = l.damaged.With(l.session.peer)
		s.move(l, l.keys, l.avoid.With(l.session.peer))
	case u.Failure != 0:
		s.fail(l.feed, u.Failure.Err(), u.Compacted)
	case len(u.Declined) > 0:
		for _, group := range u.Groups {
			s.router.Directory.Learn(group)
		}
		s.move(l, u.Declined, l.avoid.With(l.session.peer))
	case u.Resolved < l.resolved || len(u.Events) > 0 && u.Events[0].Modified <= l.resolved:
		s.fail(l.feed, ErrOutOfOrder, 0) // it may already have passed over a change, so it cannot go on elsewhere
	default:
		l.events, l.resolved, l.credit = append(l.events, u.Events...), u.Resolved, l.credit && len(u.Events) == 0
		s.hold(l, kv.EventsSize(u.Events))
		s.stir(l.feed)
		if s.node.Clock.Age(l.resolved) < staleAfter {
			l.avoid, l.damaged, l.rest = nil, nil, 0
			s.review(l)
		}
	}
}

func intact(events []kv.Event) bool {
	for i := range events {
		if !events[i].Intact() {
			return false
		}
	}
	return true
}

// review undoes, now and then, what failures and moves have done to a leg that is up to date. It brings keys back from
// another site, and joins legs that have the same source.
func (s *Subscriber) review(l *leg) {
	now, f, members := s.node.Clock.Now(), l.feed, s.node.Peers.Membership()
	if now < l.reviewAt {
		return
	}
	l.reviewAt = now.Add(progressEvery / 2)
	home := members.SiteOf(s.node.Self)
	current := func(other *leg) bool { return s.node.Clock.Age(other.resolved) < progressEvery+staleAfter }
	if len(f.legs) > 2*len(s.sessions)+spareLegs && !slices.ContainsFunc(f.legs, func(other *leg) bool { return !current(other) }) {
		s.restart(f, 0)
		return
	}
	if members.SiteOf(l.session.peer) == home {
		return
	}
	for to := range s.cut(l.keys, nil) {
		if to != 0 && members.SiteOf(to) == home {
			s.move(l, l.keys, nil)
			return
		}
	}
}

// Tick drives the timers.
func (s *Subscriber) Tick() {
	now := s.node.Clock.Now()
	s.resting = slices.DeleteFunc(s.resting, func(l *leg) bool {
		if l.retryAt <= now {
			s.schedule(l, 0)
		}
		return l.retryAt <= now
	})
	s.sessions = slices.DeleteFunc(s.sessions, func(c *subscriberSession) bool {
		if !c.inFlight {
			return len(c.legs)+len(c.queue) == 0
		}
		s.router.Watchlist.Await(c.peer, c.firstSentAt)
		lost := now.Sub(max(c.heardAt, c.firstSentAt)) > sourceTimeout || c.peer != s.node.Self && s.node.Peers.Health(c.peer) == liveness.Down
		if lost {
			s.abandon(c, plan.Nodes{c.peer})
		}
		return lost
	})
	s.sendDue = len(s.sessions) > 0
}

func (s *Subscriber) transmit() {
	if !s.sendDue {
		return
	}
	s.sendDue = false
	for _, c := range s.sessions {
		ping := s.node.Clock.Since(c.sentAt) >= pingEvery
		c.transmit(s.node, s.out, ping, func(h wire.FeedHeader, orders []wire.FeedOrder) wire.Message {
			return &wire.FeedOrders{FeedHeader: h, Orders: orders}
		})
	}
}
