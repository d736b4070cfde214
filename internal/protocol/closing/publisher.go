package closing

import (
	"container/list"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// stoppedLasts is for how long peers are told that a group has stopped. One that has missed it is sent all the groups afresh.
const stoppedLasts = 5 * time.Second

// visitEvery is how often such groups are looked for.
const visitEvery = time.Second

// A message may always repeat freeRepeats changes, and one more for each repeatCost since the last that repeated any.
// After maxRepeatWait it may repeat them all. A thousand groups can change at once, and repeating those at every
// interval would fill a link, and hold up the very acknowledgement that ends it.
const (
	freeRepeats   = 8
	repeatCost    = time.Millisecond
	maxRepeatWait = 400 * time.Millisecond
)

// A Publisher turns the promises of a node's leaders into messages. It keeps one item for each group that the node
// leads or has lately led.
type Publisher struct {
	clock    *clock.Clock
	ceilings Ceilings
	nonce    uint32

	items   map[plan.GroupID]*item
	changes list.List // of the items, in order of seq
	seq     uint64    // of the last change
	dropped uint64    // of the last change of any item that has been dropped
	peers   map[plan.NodeID]*audience
	eager   int // the sum of theirs

	// validTo is the highest Base that keeps every running item within its ceiling, as far as is known.
	validTo  kv.Revision
	reviewAt clock.Instant
	retimed  bool
	bound    kv.Revision

	// Items whose terms ask the same questions have the same ceiling. classes has a promise for each such kind of running
	// item, which is as far ahead as any of them, and maybe some of kinds that have ended.
	classes map[string]Promise
	key     questions     // a buffer
	visitAt clock.Instant // when each item must next be looked at, to be let go or dropped
}

type item struct {
	promise Promise
	told    wire.Closing // what is published: the promise, or less if that would pass the ceiling
	everTo  plan.Nodes   // the audience, and those that have left it, who must be told to stop
	seq     uint64
	place   *list.Element
	endedAt clock.Instant // when the promise stopped running; zero while it runs
}

type audience struct {
	acked, sent uint64
	items       int                   // how many it has been told of
	intervals   map[time.Duration]int // how many want it told that often
	eager       int                   // and how many as in Terms.Eager
	sentAt      clock.Instant
	repeatedAt  clock.Instant // when it was last sent all that it had not acknowledged
}

// NewPublisher returns the publisher of one boot of a node.
func NewPublisher(c *clock.Clock, ceilings Ceilings, nonce uint32) *Publisher {
	return &Publisher{
		clock: c, ceilings: ceilings, nonce: nonce,
		items: make(map[plan.GroupID]*item), peers: make(map[plan.NodeID]*audience), classes: make(map[string]Promise),
	}
}

func (p *Publisher) peer(id plan.NodeID) *audience {
	if p.peers[id] == nil {
		p.peers[id] = &audience{intervals: make(map[time.Duration]int)}
	}
	return p.peers[id]
}

// Promise replaces a group's promise. It must follow each entry that the leader stamps, before the next Advance.
func (p *Publisher) Promise(id plan.GroupID, promise Promise) {
	it := p.items[id]
	if promise.Terms == nil && (it == nil || !it.promise.Running) {
		return // a leader's last closing is still worth passing on
	}
	if it == nil {
		it = &item{told: wire.Closing{Group: id}}
		it.place, p.items[id] = p.changes.PushBack(it), it
	}
	old := it.promise
	it.promise, it.endedAt = promise, 0
	if old.Running {
		p.bound = max(p.bound, p.clock.Reading()+clock.Revisions(old.Ahead))
	}
	if p.bound = max(p.bound, promise.Fixed); !promise.Running {
		it.endedAt = p.clock.Now()
	}
	if promise.Terms != old.Terms {
		p.retarget(it, old.Terms)
		p.retimed = true
	}
	if it.told.Running && promise.Running && promise.Terms == old.Terms && promise.Ahead == old.Ahead {
		it.told.Last = promise.Last // the usual case: its ceiling is as it was
	} else {
		p.limit(it)
	}
	p.changed(it)
}

// retarget keeps count of whom an item is for.
func (p *Publisher) retarget(it *item, old *Terms) {
	if old != nil {
		for _, id := range old.Often {
			intervals := p.peer(id).intervals
			if intervals[old.Interval]--; intervals[old.Interval] == 0 {
				delete(intervals, old.Interval)
			}
		}
		p.countEager(old.Eager, -1)
	}
	terms := it.promise.Terms
	if terms == nil {
		return
	}
	for _, id := range terms.Often {
		p.peer(id).intervals[terms.Interval]++
	}
	p.countEager(terms.Eager, 1)
	for _, id := range terms.Audience {
		if !it.everTo.Has(id) {
			it.everTo = it.everTo.With(id)
			p.peer(id).items++
		}
	}
}

func (p *Publisher) countEager(nodes plan.Nodes, change int) {
	for _, id := range nodes {
		p.peer(id).eager += change
		p.eager += change
	}
}

// limit works out how much of an item's promise its ceiling allows, and reports whether that has changed.
func (p *Publisher) limit(it *item) bool {
	promise, was := &it.promise, it.told
	it.told = wire.Closing{Group: was.Group, Last: promise.Last}
	if promise.Terms == nil {
		return it.told != was
	}
	ceiling := promise.Terms.Ceiling(p.ceilings)
	switch validTo := ceiling - clock.Revisions(promise.Ahead); {
	case !promise.Running:
		it.told.Fixed = min(promise.Fixed, ceiling)
	case validTo < p.clock.Reading():
		it.told.Fixed, p.visitAt = ceiling, 0
	default:
		it.told.Running, it.told.Ahead, p.validTo = true, promise.Ahead, min(p.validTo, validTo)
		p.classify(promise)
	}
	return it.told != was
}

// questions records what it is asked, which is all that a ceiling can depend on.
type questions []byte

func (q *questions) Ceiling(session plan.Session, voters plan.Nodes, counted ...uint32) kv.Revision {
	*q = appendList(appendList(binary.AppendUvarint(*q, uint64(session)), voters), counted)
	return 0
}

func appendList[T ~uint32 | ~uint64](b []byte, list []T) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, n := range list {
		b = binary.AppendUvarint(b, uint64(n))
	}
	return b
}

func (p *Publisher) classify(promise *Promise) {
	p.key = p.key[:0]
	promise.Terms.Ceiling(&p.key)
	if known, ok := p.classes[string(p.key)]; !ok || promise.Ahead > known.Ahead {
		p.classes[string(p.key)] = *promise
	}
}

func (p *Publisher) changed(it *item) {
	p.seq++
	it.seq = p.seq
	p.changes.MoveToBack(it.place)
}

// Advance must come before each round of messages. It holds back the items that have reached their ceilings, lets go
// those whose ceilings have risen, and drops those that stopped long ago. It looks at the ceilings about as often as
// heartbeats bring new ones. While they are high enough for every class, it visits the items only once in visitEvery.
func (p *Publisher) Advance(reviewEvery time.Duration) {
	now := p.clock.Now()
	if p.retimed = false; p.clock.Reading() <= p.validTo && now < p.reviewAt {
		return
	}
	p.validTo, p.reviewAt = math.MaxInt64, now.Add(reviewEvery)
	for _, class := range p.classes {
		p.validTo = min(p.validTo, class.Terms.Ceiling(p.ceilings)-clock.Revisions(class.Ahead))
	}
	if p.clock.Reading() <= p.validTo && now < p.visitAt {
		return
	}
	p.validTo, p.visitAt = math.MaxInt64, now.Add(visitEvery)
	clear(p.classes)
	var changed []*item
	for e := p.changes.Front(); e != nil; {
		it := e.Value.(*item)
		switch e = e.Next(); {
		case it.endedAt != 0 && now.Sub(it.endedAt) > stoppedLasts:
			p.drop(it)
		case it.promise.Running && p.limit(it):
			changed = append(changed, it)
		}
	}
	for _, it := range changed {
		p.changed(it)
	}
}

func (p *Publisher) drop(it *item) {
	terms := it.promise.Terms
	it.promise.Terms = nil
	p.retarget(it, terms)
	for _, id := range it.everTo {
		p.peer(id).items--
	}
	p.changes.Remove(it.place)
	delete(p.items, it.told.Group)
	p.dropped = max(p.dropped, it.seq)
}

// Due returns when a peer should next be sent a message, or zero if the heartbeats are often enough. The instants fall
// on a grid, so that one iteration serves all the peers.
func (p *Publisher) Due(id plan.NodeID) (due clock.Instant) {
	if peer := p.peers[id]; peer != nil {
		if peer.eager > 0 {
			due = peer.sentAt.Add(EagerInterval - time.Duration(peer.sentAt)%time.Millisecond)
		}
		for interval := range peer.intervals {
			if next := peer.sentAt.Add(interval - time.Duration(peer.sentAt)%interval); due == 0 || next < due {
				due = next
			}
		}
	}
	return due
}

// AnyEager reports whether Rides can be true of any peer.
func (p *Publisher) AnyEager() bool { return p.eager > 0 }

// Rides reports whether a message should join a packet that is leaving for a peer. It does so sooner with log entries,
// since the last message may have counted on those, and then closes nothing until they arrive.
func (p *Publisher) Rides(id plan.NodeID, withEntries bool) bool {
	spacing := EagerInterval / 2
	if withEntries {
		spacing = EagerInterval / 5
	}
	peer := p.peers[id]
	return peer != nil && peer.eager > 0 && p.clock.Since(peer.sentAt) >= spacing
}

// Retimed reports whether Due may have changed since the last Advance.
func (p *Publisher) Retimed() bool { return p.retimed }

// For returns the next message to a peer, without its acknowledgement. It is empty if there is nothing to tell.
func (p *Publisher) For(to plan.NodeID) (m wire.Closings) {
	peer := p.peers[to]
	if peer == nil || peer.items == 0 {
		return m
	}
	peer.sentAt = p.clock.Now()
	m = wire.Closings{Nonce: p.nonce, Seq: p.seq, Base: p.clock.Reading()}
	invariant.Check(m.Base <= p.validTo, "no closing passes its ceiling")
	if peer.acked >= p.dropped {
		m.Since = peer.acked
	}
	if peer.sent < p.dropped || p.mayRepeat(to, m.Since) {
		peer.repeatedAt = peer.sentAt
	} else {
		m.Since = peer.sent // if one of those is lost, the peer ignores the rest until they are repeated
	}
	peer.sent = p.seq
	for e := p.changes.Back(); e != nil && e.Value.(*item).seq > m.Since; e = e.Prev() {
		switch it := e.Value.(*item); {
		case it.promise.Terms != nil && it.promise.Terms.Audience.Has(to):
			m.Changed = append(m.Changed, it.told)
		case m.Since > 0 && it.everTo.Has(to):
			m.Changed = append(m.Changed, wire.Closing{Group: it.told.Group})
		}
	}
	slices.Reverse(m.Changed)
	return m
}

// mayRepeat reports whether a peer's next message can afford the changes after one that it has been sent already.
func (p *Publisher) mayRepeat(to plan.NodeID, since uint64) bool {
	peer := p.peers[to]
	waited := p.clock.Since(peer.repeatedAt)
	if peer.repeatedAt == 0 || waited >= maxRepeatWait {
		return true
	}
	left := freeRepeats + int(waited/repeatCost)
	for e := p.changes.Back(); e != nil && e.Value.(*item).seq > since && left >= 0; e = e.Prev() {
		if it := e.Value.(*item); it.seq <= peer.sent && it.everTo.Has(to) {
			left--
		}
	}
	return left >= 0
}

// Acknowledged takes in a peer's message. Its acknowledgement may be lower than the last, if the peer has restarted.
func (p *Publisher) Acknowledged(from plan.NodeID, m *wire.Closings) {
	if peer := p.peers[from]; peer != nil {
		was := peer.acked
		if peer.acked = 0; m.AckNonce == p.nonce {
			peer.acked = min(m.Ack, p.seq)
		}
		if peer.acked < was {
			peer.repeatedAt = 0 // it can use nothing until it has been sent them again
		}
	}
}

// Bound returns a revision that this boot has closed nothing above, in any group whose promise has stopped running.
func (p *Publisher) Bound() kv.Revision { return p.bound }
