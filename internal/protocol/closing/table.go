package closing

import (
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// maxFixed bounds the earlier closings that are kept for a group. They serve while the entries that a later one
	// counts on are still on their way.
	maxFixed = 8
	// maxEarly bounds the messages of one sender that wait for those that they have overtaken on another lane.
	maxEarly = 8
	// A sender that is silent for this long is forgotten, and so is a closing that is this old.
	forgetAfter = 10 * time.Second
)

// A View is what a replica may ask about closings.
type View interface {
	// Best returns a group's highest closing that a log can use, or else the zero value.
	Best(plan.GroupID, Log) Closing
	// Running returns a node whose Base advances a closing of a group that a log can use, and how far ahead of it that is.
	// It returns zero if there is none. That holds until a message of that node lists the group, or starts afresh.
	Running(plan.GroupID, Log) (from plan.NodeID, ahead kv.Revision)
	// Base returns the reading that a node's running closings have reached, or zero.
	Base(from plan.NodeID) kv.Revision
	// Bound is that of the node's Publisher.
	Bound() kv.Revision
}

// A Log can use a closing if it Holds its last entry.
type Log interface{ Holds(group.Position) bool }

// A Table holds the closings that a node has heard of, whether it has replicas of their groups yet or not.
type Table struct {
	clock   *clock.Clock
	senders map[plan.NodeID]*sender
	groups  map[plan.GroupID]*heard
	sweepAt clock.Instant
}

type sender struct {
	id      plan.NodeID
	nonce   uint32
	seq     uint64 // this node has had all of its changes up to here
	base    kv.Revision
	heardAt clock.Instant
	early   []wire.Closings // that count on changes after seq, in the order in which they were sent
}

// heard is one group's closings.
type heard struct {
	running []running // at most one from each sender
	fixed   []Closing // the oldest first

	// The slices start out here, so that reaching them is no further cache miss.
	runningRoom [1]running
	fixedRoom   [maxFixed]Closing
}

type running struct {
	from  *sender
	last  group.Position
	ahead kv.Revision
}

func (r running) now() Closing { return Closing{r.last, r.from.base + r.ahead} }

// NewTable returns a table that has heard nothing.
func NewTable(c *clock.Clock) *Table {
	return &Table{clock: c, senders: make(map[plan.NodeID]*sender), groups: make(map[plan.GroupID]*heard)}
}

// Best is as in View.
func (t *Table) Best(id plan.GroupID, log Log) (best Closing) {
	h := t.groups[id]
	if h == nil {
		return best
	}
	for _, r := range h.running {
		if c := r.now(); c.Revision > best.Revision && log.Holds(c.Last) {
			best = c
		}
	}
	for _, c := range slices.Backward(h.fixed) {
		if c.Revision > best.Revision && log.Holds(c.Last) {
			best = c
		}
	}
	return best
}

// Running is as in View.
func (t *Table) Running(id plan.GroupID, log Log) (from plan.NodeID, ahead kv.Revision) {
	if h, best := t.groups[id], kv.Revision(0); h != nil {
		for _, r := range h.running {
			if c := r.now(); c.Revision > best && log.Holds(c.Last) {
				from, ahead, best = r.from.id, r.ahead, c.Revision
			}
		}
	}
	return from, ahead
}

// Base is as in View.
func (t *Table) Base(from plan.NodeID) kv.Revision {
	if s := t.senders[from]; s != nil {
		return s.base
	}
	return 0
}

// TakeEarly returns a message that Receive has kept and could now take in, or nil. The caller must treat it as if it had
// just arrived.
func (t *Table) TakeEarly(from plan.NodeID) *wire.Closings {
	s := t.senders[from]
	if s == nil || len(s.early) == 0 || s.early[0].Since > s.seq {
		return nil
	}
	m := s.early[0]
	s.early = slices.Delete(s.early, 0, 1)
	return &m
}

func (s *sender) keepEarly(m wire.Closings) {
	if len(s.early) < maxEarly {
		m.Changed = slices.Clone(m.Changed)
		i := sort.Search(len(s.early), func(i int) bool { return s.early[i].Base > m.Base })
		s.early = slices.Insert(s.early, i, m)
	}
}

// Receive takes in a message, unless it has been overtaken. One that counts on changes which this node has not had is
// kept for TakeEarly, if there is room.
func (t *Table) Receive(from plan.NodeID, m *wire.Closings) {
	s := t.senders[from]
	switch {
	case m.Seq == 0: // only an acknowledgement
		return
	case s != nil && s.nonce == m.Nonce:
		if m.Since > s.seq {
			s.keepEarly(*m)
		}
		if m.Since > s.seq || m.Seq < s.seq || m.Base < s.base {
			return
		}
	case m.Since > 0:
		if s == nil { // its next acknowledgement says that this node has had nothing, so that it starts afresh
			t.senders[from] = &sender{id: from, nonce: m.Nonce, heardAt: t.clock.Now()}
		}
		return
	case s == nil:
		s = new(sender)
		t.senders[from] = s
	default:
		s.early = nil // of its last boot
	}
	if m.Since == 0 && s.seq > 0 {
		t.stopAll(s)
	}
	// Closings that stop do so at the old Base. The new one may be past the entries that have stopped them.
	for i := range m.Changed {
		t.change(s, &m.Changed[i])
	}
	*s = sender{id: from, nonce: m.Nonce, seq: m.Seq, base: m.Base, heardAt: t.clock.Now(), early: s.early}
}

func (t *Table) change(from *sender, c *wire.Closing) {
	h := t.groups[c.Group]
	if h == nil {
		h = new(heard)
		h.running, h.fixed = h.runningRoom[:0], h.fixedRoom[:0]
		t.groups[c.Group] = h
	}
	h.stop(from)
	if c.Running {
		h.running = append(h.running, running{from, c.Last, clock.Revisions(c.Ahead)})
	} else if c.Fixed != 0 {
		h.keep(Closing{c.Last, c.Fixed})
	}
}

func (h *heard) stop(from *sender) {
	if i := slices.IndexFunc(h.running, func(r running) bool { return r.from == from }); i >= 0 {
		h.keep(h.running[i].now())
		h.running = slices.Delete(h.running, i, i+1)
	}
}

func (h *heard) keep(c Closing) {
	if i := slices.IndexFunc(h.fixed, func(old Closing) bool { return old.Last == c.Last }); i >= 0 {
		h.fixed[i].Revision = max(h.fixed[i].Revision, c.Revision)
		return
	}
	if len(h.fixed) == maxFixed {
		h.fixed = slices.Delete(h.fixed, 0, 1)
	}
	h.fixed = append(h.fixed, c)
}

func (t *Table) stopAll(from *sender) {
	for _, h := range t.groups {
		h.stop(from)
	}
}

// Acknowledge adds to a message to a peer what this node has had from it.
func (t *Table) Acknowledge(to plan.NodeID, m *wire.Closings) {
	if s := t.senders[to]; s != nil {
		m.AckNonce, m.Ack = s.nonce, s.seq
	}
}

// Tick forgets what is too old to be of use.
func (t *Table) Tick() {
	now := t.clock.Now()
	if now < t.sweepAt {
		return
	}
	t.sweepAt = now.Add(forgetAfter)
	silent := func(s *sender) bool { return now.Sub(s.heardAt) > forgetAfter }
	maps.DeleteFunc(t.groups, func(_ plan.GroupID, h *heard) bool {
		h.running = slices.DeleteFunc(h.running, func(r running) bool { return silent(r.from) })
		h.fixed = slices.DeleteFunc(h.fixed, func(c Closing) bool { return t.clock.Age(c.Revision) > forgetAfter })
		return len(h.running)+len(h.fixed) == 0
	})
	maps.DeleteFunc(t.senders, func(_ plan.NodeID, s *sender) bool { return silent(s) })
}
