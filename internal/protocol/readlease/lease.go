// Package readlease lets a reader know that no write can be acknowledged without it, and lets a leader know when a silent
// reader need no longer be waited for.
//
// Leases are between nodes, so an idle group costs nothing. A plan names a reader together with a session of its node.
// The reader may answer while a majority of the plan's replicas have granted that session a lease. A lease that lapses
// can be renewed; to be rid of a reader, a leader has the session evicted. Each grantor then refuses it for ever,
// durably, and says that it has ended once its last grant has run out. Half of the replicas are enough for that, which
// matters while a replica is being moved and one site has two of four. A half and a majority share a grantor, so:
//
//	once Ended(node, session, replicas) is true anywhere, Holds(session, replicas) is false on that node.
//
// A session is one span of a node's life as a reader, and is numbered by the node's sync counter at its start. At each
// grantor it goes through these states, and never back:
//
//	granted   each heartbeat from the holder renews its lease for a term
//	refused   somebody has asked for its eviction, so it is renewed no more
//	durable   that refusal is on the grantor's disk
//	ended     and the last grant has run out, so the grantor says so to those who asked
//
// The holder starts a new session as soon as it hears that any grantor refuses its current one.
//
// The one assumption is that no two nodes' monotonic clocks differ in rate by more than 5%, and that one of a holder's
// two clocks keeps running while it is paused or frozen. A lease lapses as soon as either says so (clock.Latest). A
// grantor goes by its monotonic clock alone, so no wall clock can end a grant early.
package readlease

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A grantor chooses each grant's term, and honours it for that long from when the request arrived. The
	// holder relies on this much of it, counted from when it asked.
	heldPercent = 95
	// MaxTerm is the longest that any grant has.
	MaxTerm = 700 * time.Millisecond

	// askFor is how long an eviction is asked for after the last call of Evict.
	askFor = 500 * time.Millisecond
)

// A peer is everything between this node and one other.
type peer struct {
	// Its own sessions, as it reports them.
	oldest, current plan.Session

	// After a boot; see recoverRefusals.
	consulted     bool // it has told this boot what it refuses
	wantsRefusals bool // it has booted, and waits to be told what this node refuses
	vetted        bool // this boot has refused every session of it that an earlier boot might have

	// This node as its grantor. ended <= durable <= refused.
	asked        clock.Instant // its newest request for a lease, on its clock
	term         time.Duration // of the grant for that request
	grantedUntil clock.Instant // of all grants, since a later one may be shorter
	refused      plan.Session
	clearAt      clock.Instant // when the last grant to a refused session runs out
	durable      plan.Session
	ended        plan.Session

	// It as this node's grantor.
	heldUntil      clock.Instant // by clock.Latest
	refusesUs      plan.Session
	spell, earlier spell        // of its present boot, and of the last before it that answered
	metIn          plan.Session // this node's when that boot was met

	// Evictions: what it asks of this node, what it has ended, and what this node asks about it.
	asksFor    []wire.Holder
	hasEnded   map[plan.NodeID]plan.Session
	evict      plan.Session
	evictUntil clock.Instant

	ceilings grants
}

// unknownPeer stands for a node that this one has had no dealings with. It is never modified.
var unknownPeer peer

// A View is what a replica may ask about leases. Asking changes no answer.
type View interface {
	// Session returns the session in which a node would become a reader, or zero if it has none.
	Session(plan.NodeID) plan.Session
	// HeldUntil returns the end of this node's lease for a session from these replicas, by clock.Latest, or zero.
	HeldUntil(session plan.Session, replicas plan.Nodes) clock.Instant
	// Ended reports whether a node can never again hold a lease for a session from these replicas. Given none, it
	// reports whether the node has said so itself.
	Ended(node plan.NodeID, session plan.Session, replicas plan.Nodes) bool
	// Released reports whether this node's reader of a group, added at an epoch, has been released.
	Released(id plan.GroupID, since plan.Epoch) bool

	// Closer returns the session in which this node would close revisions, or zero if it has none. One that has
	// resigned from reading still has one.
	Closer() plan.Session
	// Ceiling returns the highest revision that a majority of some voters lets a session of this node close.
	// Another voter's grants count only if its boot is among those counted.
	Ceiling(session plan.Session, voters plan.Nodes, counted ...uint32) kv.Revision
	// Revoked returns the most that any majority of some voters will ever have granted to a session, if that is known.
	// The session is of the holder's boot with that nonce, and lost tells the voters that will never answer.
	// resumed is the boots whose replicas of the group have resumed after a warm restart.
	Revoked(holder wire.Holder, boot uint32, voters plan.Nodes, lost func(plan.NodeID) bool, resumed ...uint32) (kv.Revision, bool)
	// Sure reports whether the ceiling on this node's disk covers all that it has ever granted to one boot of a holder,
	// for a group with these voters.
	Sure(holder plan.NodeID, boot uint32, voters plan.Nodes) bool
}

// A Table is one node's side of all its leases, as holder, grantor and evictor.
type Table struct {
	self   plan.NodeID
	clock  *clock.Clock
	booted clock.Instant

	// This node's live sessions, zero until Begin. They never pass the sync counter of its log, so a
	// later boot can start above them all.
	oldest, current plan.Session
	mustRenew       bool
	unvouched       atomic.Bool  // the current session lacks a lease that a new one would have: see held.go
	metIn           plan.Session // the last in which any boot was met
	// asks has its requests for a lease, oldest first, that a grant could still be of use for.
	asks []ask

	peers    map[plan.NodeID]*peer
	evicting plan.Nodes
	ending   plan.Nodes // the holders with a refused session that has yet to end here
	released map[plan.GroupID]plan.Epoch
	ceilings ceilings
	endings  atomic.Uint64
	// recovering is true until every peer has told this boot what it refuses.
	recovering bool
	unsaved    bool // there are new refusals
	urgent     bool // there is news that should not wait for the next heartbeat
}

// An ask is the time of a request for a lease, by clock.Now, which its grant will name, and by clock.Latest.
type ask struct{ sent, latest clock.Instant }

// New returns the table of a node that has just booted. It holds nothing, and assumes that it made
// grants to everybody just before it died.
func New(self plan.NodeID, c *clock.Clock, refusals []wire.Holder) *Table {
	t := &Table{
		self: self, clock: c, booted: c.Now(), recovering: true,
		peers:    make(map[plan.NodeID]*peer),
		released: make(map[plan.GroupID]plan.Epoch),
	}
	for _, r := range refusals {
		p := t.peer(r.Node)
		p.refused, p.durable, p.clearAt = r.Session, r.Session, p.grantedUntil
	}
	return t
}

func (t *Table) peer(id plan.NodeID) *peer {
	if t.peers[id] == nil {
		t.peers[id] = &peer{grantedUntil: t.booted.Add(MaxTerm)}
	}
	return t.peers[id]
}

// Begin starts this boot's first session, at a sync count that no earlier boot reached. Until then the
// table neither asks nor grants.
func (t *Table) Begin(syncCount uint64) {
	invariant.Check(t.current == 0 && syncCount > 0, "a boot begins its sessions once, after a sync")
	t.oldest, t.current = plan.Session(syncCount), plan.Session(syncCount)
	t.ceilings.first = t.current
}

// Renew starts a new session if the current one has been refused by anybody. It reports whether it did.
func (t *Table) Renew(syncCount uint64) bool {
	if !t.mustRenew && !t.unvouched.Load() || plan.Session(syncCount) <= t.current {
		return false
	}
	invariant.Check(t.current != 0 && t.oldest <= t.current+1, "a new session follows one that has begun")
	t.current, t.mustRenew = plan.Session(syncCount), false
	t.unvouched.Store(false)
	return true
}

// Resign ends this node's sessions, so that nobody waits for its readers.
func (t *Table) Resign() {
	t.oldest, t.urgent = t.current+1, true
	t.endings.Add(1)
}

// Resume undoes Resign, with a new session that starts at the next Renew.
func (t *Table) Resume() { t.mustRenew = t.mustRenew || t.current < t.oldest }

// Session implements View.
func (t *Table) Session(id plan.NodeID) plan.Session {
	oldest, current := t.oldest, t.current
	if id != t.self {
		p := t.peers[id]
		if p == nil {
			return 0
		}
		oldest, current = max(p.oldest, p.refused+1), p.current
	}
	if current < oldest {
		return 0
	}
	return current
}

// Holds reports whether this node has a lease for a session from these replicas, at this iteration's instant.
func (t *Table) Holds(session plan.Session, replicas plan.Nodes) bool {
	return Gate{Until: t.HeldUntil(session, replicas)}.Open(t.clock.Latest())
}

// Ended implements View.
func (t *Table) Ended(node plan.NodeID, session plan.Session, replicas plan.Nodes) bool {
	if node == t.self {
		return session < t.oldest
	}
	holder := cmp.Or(t.peers[node], &unknownPeer)
	if session < holder.oldest {
		return true
	}
	return len(replicas) > 0 && plan.MajorityOf(replicas).Blocking().Met(func(id plan.NodeID) bool {
		if id == t.self && t.endedFor(holder) >= session {
			return true
		}
		p := t.peers[id]
		return p != nil && p.hasEnded[node] >= session
	})
}

// endedFor returns the newest session of a holder that this node, as a grantor, has ended.
func (t *Table) endedFor(holder *peer) plan.Session {
	if t.clock.Now() > holder.clearAt {
		return holder.durable
	}
	return holder.ended
}

// Evict asks this node's peers to end a session. It must be called until that has happened. It reports whether
// this node had not been refusing that session yet, which is so only once however many groups ask.
func (t *Table) Evict(node plan.NodeID, session plan.Session) (first bool) {
	p := t.peer(node)
	first = session > p.refused
	if node == t.self {
		first = session > t.ceilings.refused && session <= t.current
	}
	if !t.evicting.Has(node) {
		t.evicting, p.evict, t.urgent = t.evicting.With(node), 0, true
	}
	p.evict, p.evictUntil = max(p.evict, session), t.clock.Now().Add(askFor)
	t.refuse(wire.Holder{Node: node, Session: session})
	return first
}

func (t *Table) refuse(h wire.Holder) {
	if h.Node == t.self {
		t.refuseOwn(h.Session)
		if t.oldest <= h.Session && h.Session <= t.current {
			t.oldest, t.urgent = h.Session+1, true
			t.endings.Add(1)
			t.mustRenew = t.mustRenew || h.Session == t.current
		}
		return
	}
	if p := t.peer(h.Node); h.Session > p.refused {
		p.ended = t.endedFor(p)
		p.refused, p.clearAt, t.unsaved = h.Session, p.grantedUntil, true
		p.ceilings.atRefusal, t.ending = p.ceilings.granted, t.ending.With(h.Node)
	}
}

// Release stops for good this node's readers of a group that were added up to an epoch. It need not
// be durable, since a restart ends the session that they were added with.
func (t *Table) Release(id plan.GroupID, since plan.Epoch) {
	if since > t.released[id] {
		t.released[id] = since
		t.endings.Add(1)
	}
}

// Released implements View.
func (t *Table) Released(id plan.GroupID, since plan.Epoch) bool { return since <= t.released[id] }

// Rebooted takes in that a peer has restarted, with so many syncs on its disk. Its last request was made on a clock
// that no longer runs, and whatever it is granted from now on is for later sessions.
func (t *Table) Rebooted(id plan.NodeID, syncCount uint64) {
	p := t.peer(id)
	t.meet(p)
	p.ceilings.held = 0
	p.asked, p.ceilings.atReboot, p.ceilings.beforeReboot = 0, max(p.ceilings.granted, p.ceilings.forgotten), plan.Session(syncCount)
}

// Hear takes in a heartbeat. answers says that it was meant for this boot, and term for how long the
// sender's lease is to be renewed, if at all. It reports whether the sender's sessions have changed.
func (t *Table) Hear(from plan.NodeID, h *wire.Heartbeat, answers bool, term time.Duration) bool {
	p, l := t.peer(from), &h.Lease
	if t.HearRefusals(from, h, answers); t.recovering && !p.vetted || t.current == 0 {
		return false
	}
	for _, holder := range l.Evict {
		t.refuse(holder)
	}
	if h.Sent > p.asked {
		p.asksFor = l.Evict
	}
	t.hearCeilings(p, l, answers, h.Sent > p.asked && term > 0)
	if h.Sent > p.asked && term > 0 {
		p.asked, p.term = h.Sent, min(term, MaxTerm)
		p.grantedUntil = max(p.grantedUntil, t.clock.Now().Add(p.term))
	}
	p.refusesUs = max(p.refusesUs, l.Refused)
	t.mustRenew = t.mustRenew || l.Refused >= t.current
	i, asked := slices.BinarySearchFunc(t.asks, l.Granted, func(a ask, at clock.Instant) int { return cmp.Compare(a.sent, at) })
	if answers {
		p.spell.answered = max(p.spell.answered, l.Granted)
	}
	if answers && asked {
		p.heldUntil = max(p.heldUntil, t.asks[i].latest.Add(l.Term*heldPercent/100))
	}
	for _, ended := range l.Ended {
		if p.hasEnded == nil {
			p.hasEnded = make(map[plan.NodeID]plan.Session)
		}
		p.hasEnded[ended.Node] = max(p.hasEnded[ended.Node], ended.Session)
	}
	changed := l.Oldest > p.oldest || l.Current > p.current
	p.oldest, p.current = max(p.oldest, l.Oldest), max(p.current, l.Current)
	return changed
}

// HearRefusals is the part of Hear that must follow every heartbeat, since a node that has booted takes a
// peer's first answer for all that the peer refuses.
func (t *Table) HearRefusals(from plan.NodeID, h *wire.Heartbeat, answers bool) {
	t.peer(from).wantsRefusals = h.Lease.WantsRefusals
	if t.recovering {
		t.recoverRefusals(from, &h.Lease, answers)
	}
}

// recoverRefusals vets a peer, so that it may be granted leases by a node whose disk may be an old one.
//
// Such a node could renew a session that it has helped to end. Others helped too, so it first adopts
// every peer's refusals. If it has to begin before all have answered, it refuses each session that is
// older than its boot, and the holder starts another.
func (t *Table) recoverRefusals(from plan.NodeID, l *wire.Lease, answers bool) {
	p := t.peer(from)
	for _, holder := range l.Refusals {
		t.refuse(holder)
	}
	p.consulted = p.consulted || answers
	if answers && t.current != 0 && !p.vetted {
		p.vetted = true
		t.refuse(wire.Holder{Node: from, Session: l.Current})
	}
}

// RefusalsRecovered says that every peer has answered this boot's heartbeats.
func (t *Table) RefusalsRecovered() { t.recovering = false }

// HeartbeatFor returns the lease part of a heartbeat to a peer.
func (t *Table) HeartbeatFor(to plan.NodeID) wire.Lease {
	t.noteAsk()
	p := t.peer(to)
	l := wire.Lease{WantsRefusals: t.recovering && !p.consulted, WantsHighest: t.ceilings.doubtful}
	if p.wantsRefusals {
		l.Refusals = t.Refusals()
	}
	if p.ceilings.wantsHighest {
		l.Highest = max(t.ceilings.inherited, t.ceilings.highest)
	}
	if t.current == 0 {
		return l
	}
	l.Oldest, l.Current, l.Granted, l.Term, l.Refused = t.oldest, t.current, p.asked, p.term, p.refused
	t.tellCeilings(p, &l)
	for _, id := range t.evicting {
		if holder := t.peer(id); t.clock.Now() < holder.evictUntil {
			l.Evict = append(l.Evict, wire.Holder{Node: id, Session: holder.evict})
		} else {
			t.evicting = t.evicting.Without(id)
		}
	}
	for _, ask := range p.asksFor {
		if ask.Node == t.self {
			continue
		}
		holder := t.peer(ask.Node)
		if ended := t.endedFor(holder); ended >= ask.Session {
			invariant.Check(ended <= holder.durable, "a session is said to have ended only once its refusal is durable")
			l.Ended = append(l.Ended, wire.Holder{Node: ask.Node, Session: ended})
		}
	}
	return l
}

// noteAsk records that a heartbeat, which is a request for a lease, is sent in this iteration.
func (t *Table) noteAsk() {
	now := t.clock.Now()
	for len(t.asks) > 0 && now.Sub(t.asks[0].sent) > MaxTerm {
		t.asks = t.asks[1:]
	}
	if n := len(t.asks); n == 0 || t.asks[n-1].sent < now {
		t.asks = append(t.asks, ask{now, t.clock.Latest()})
	}
}

// TakeUrgent reports whether heartbeats should go out, or refusals be saved, ahead of time.
func (t *Table) TakeUrgent() bool {
	for _, id := range t.ending {
		if p := t.peer(id); t.endedFor(p) == p.refused {
			t.ending, t.urgent = t.ending.Without(id), true // writes are waiting for this
		}
	}
	urgent := t.urgent || t.unsaved
	t.urgent, t.unsaved = false, false
	return urgent
}

// Refusals returns what this node must remember across a restart.
func (t *Table) Refusals() []wire.Holder {
	var refusals []wire.Holder
	for _, id := range slices.Sorted(maps.Keys(t.peers)) {
		if refused := t.peers[id].refused; refused != 0 {
			refusals = append(refusals, wire.Holder{Node: id, Session: refused})
		}
	}
	return refusals
}

// Saved reports that refusals are durable.
func (t *Table) Saved(refusals []wire.Holder) {
	for _, r := range refusals {
		p := t.peer(r.Node)
		t.urgent = t.urgent || r.Session > p.durable // a new leader may be waiting for the revocation
		p.durable = max(p.durable, r.Session)
		invariant.Check(p.ended <= p.durable && p.durable <= p.refused, "a session is refused, then durably so, then ended")
	}
}
