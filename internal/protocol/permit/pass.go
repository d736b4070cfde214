package permit

import (
	"errors"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// This file is the steps of a get, each of which may decline it:
//
//	where           step          does the work of
//	client's node   Table.Begin   Host.Advance and Coordinator.begin
//	                Pass.Find     the router
//	reader's node   Table.Begin   Host.Receive, if that is another node
//	                Pass.Enter    readPath.readLatest
//	                Ticket.Read   readPath.advance
//	client's node   Pass.Reveal   Coordinator.reveal

// usualAge is how long after the start of an iteration gets may go by it. The next is due within half of that, and the
// closings that it has published run out by about then.
const usualAge = 2 * replica.Soon

// lateAge is the same for a get that needs no closing. Such a get rests on the leases alone, which it checks by the
// clocks. A loop that is later still may have been paused, and must first find out what it has missed.
const lateAge = 500 * time.Millisecond

// Patience is how long a get waits for a neighbour before it takes the ordinary path.
const Patience = 200 * time.Millisecond

// An Outcome says that a get may go on, or why it must take the ordinary path.
type Outcome uint8

// The outcomes.
const (
	OK         Outcome = iota
	NotServing         // the node cannot answer now, or its loop is late
	NoPermit           // the site has no reader of the key, or that has published nothing
	Pending            // an entry or a lock may write the key
	Uncached           // the cache lacks the key or its value
	Large              // the value is too large for the cache
	Unclosed           // the revision is not closed yet
	CommitWait         // the version is too new to be shown
	Unanswered         // the neighbour cannot be reached, or it or the disk is slow
	Outcomes
)

func (o Outcome) String() string {
	return [Outcomes]string{"ok", "not-serving", "no-permit", "pending", "uncached", "large", "unclosed", "commit-wait", "unanswered"}[o]
}

// A Pass is one reading of the clocks, for any number of gets that had arrived by then. It is for one goroutine.
type Pass struct {
	table *Table
	node  Node // with its clock moved on
}

// Begin starts a pass. It reports false if the node may answer no get.
func (t *Table) Begin(p *Pass, now clock.Instant, wall time.Time) bool {
	return t.begin(p, now, wall, usualAge)
}

// BeginLate is Begin for a get that needs no closing, and must not wait for a busy loop.
func (t *Table) BeginLate(p *Pass, now clock.Instant, wall time.Time) bool {
	return t.begin(p, now, wall, lateAge)
}

func (t *Table) begin(p *Pass, now clock.Instant, wall time.Time, maxAge time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	last := &t.node.Clock
	later, steady := last.Later(now, wall)
	if !t.node.Serving || !steady || later.Since(last.Now()) > maxAge || !t.node.Lease.Certain(&later) {
		return false
	}
	later.Hear(t.highest)
	t.highest = later.Reading()
	if now > t.now {
		t.now, t.wall = now, wall
	}
	*p = Pass{t, t.node}
	p.node.Clock = later
	return true
}

// Present returns the revision at which a client's get begins.
func (p *Pass) Present() kv.Revision { return p.node.Clock.Reading() - clock.Revisions(p.node.ReadLag) }

// Heeds reports whether this node deals with another. It must, to take a get or an answer from it.
func (p *Pass) Heeds(id plan.NodeID) bool { return !p.node.Members.Ignores(id) }

// Find returns this node's permit for a key. If it has none, it returns the neighbour to ask, or zero.
func (p *Pass) Find(key string) (*Permit, plan.NodeID) {
	if permit := find(*p.table.permits.Load(), key); permit != nil {
		return permit, 0
	}
	return nil, find(*p.table.neighbours.Load(), key)
}

// A Ticket lets one get read the cache. The applied state has every write to its key that was shown to anybody before
// the get arrived, and every one that will ever be committed at or below closed.
type Ticket struct {
	permit *Permit
	grant  *grant
	key    string
	hash   uint64
	closed kv.Revision
}

// Enter checks a get against a permit, which may be nil.
func (p *Pass) Enter(permit *Permit, key string) (Ticket, Outcome) {
	if permit == nil {
		return Ticket{}, NoPermit
	}
	t, g := p.table, permit.grant.Load()
	if g == nil || g.endings != t.leases.Endings() || !g.Gate.Open(p.node.Clock.Latest()) || !g.Span.Contains(key) {
		return Ticket{}, NoPermit
	}
	// The base comes before the mark: it may rise past an entry as soon as that has been marked.
	closed, hash := max(g.Closed, min(kv.Revision(g.base.Load())+g.Ahead, g.Ceiling)), t.store.Hash(key)
	if t.pending[slotOf(hash)].Load() != 0 {
		return Ticket{}, Pending
	}
	if g.Gate.Pledged && closed < g.Gate.Needs(p.node.Line.At(p.node.Clock.Latest())) {
		return Ticket{}, Unclosed
	}
	return Ticket{permit, g, key, hash, closed}, OK
}

// An Answer is a key as of a revision.
type Answer struct {
	Revision kv.Revision
	Found    bool
	Record   kv.Record   // without its Key
	Reveals  kv.Revision // the key was last put or deleted at or below this
}

// Read answers the get, at a revision or above. It reuses the memory of the answer's value, and keeps nothing of the key.
func (t *Ticket) Read(at kv.Revision, a *Answer) Outcome {
	changed, found, err := t.permit.table.store.Newest(t.key, t.hash, &a.Record)
	a.Found, a.Reveals = found, changed
	if changed == 0 { // its tombstone may have been collected
		a.Reveals = t.grant.Floor
	}
	a.Revision = max(at, changed, t.grant.Floor)
	switch {
	case t.permit.grant.Load() != t.grant: // the marks, the base or the cache may have been of other terms
		return NoPermit
	case errors.Is(err, mvcc.ErrNeverCached):
		return Large
	case err != nil:
		return Uncached
	case !found && a.Revision < kv.Revision(t.permit.lastWrite.Load()):
		return Pending // that write may have put the key and deleted it, which leaves no version to go by
	case a.Revision > t.closed:
		return Unclosed
	}
	t.permit.count(kv.Record{Key: t.key, Value: a.Record.Value}, found, uint64(at))
	return OK
}

// Reveal reports whether an answer's commit wait is over.
func (p *Pass) Reveal(a *Answer) Outcome {
	c := &p.node.Clock
	if c.CommitWait(a.Reveals, a.Revision) > c.Earliest() {
		return CommitWait
	}
	return OK
}
