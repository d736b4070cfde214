// Package snapshot streams a group's stable state to a copy that cannot catch up from the log.
//
// A transfer is an Offer, and then chunks within a window of the receiver's receipts. Nothing is
// sent twice: a transfer that stalls is dropped, and the leader asks for another.
package snapshot

import (
	"iter"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	window = 32 // chunks; about 50 MB/s across an ocean
	// A chunk is read only when the lane has room, so snapshots take what other traffic leaves.
	laneLimit = 512 << 10
	// All of a node's snapshots together are sent no faster than this, to spare its live traffic.
	bytesPerSecond = 64 << 20
	burst          = 40 * time.Millisecond

	// A lane that has not once been empty for this long is on a full link, whatever heartbeats say.
	fullAfter = 1500 * time.Millisecond

	offerTimeout = 700 * time.Millisecond
	stallTimeout = 4 * time.Second
	// rest is the wait before the same copy is sent another, by when its answer to the last is in.
	rest = 200 * time.Millisecond
)

// Config is what both ends need of their node.
type Config struct {
	Clock  *clock.Clock
	Out    *outbox.Outbox
	Store  *mvcc.Store
	Knobs  *knobs.Knobs
	Logger *slog.Logger
	// Go runs work off the node's loop, and then done on it.
	Go   func(work, done func())
	Fail func(error)
	// LinkFull reports whether traffic to a node is queueing on the way.
	LinkFull func(plan.NodeID) bool
}

// A Sender sends all of a node's snapshots.
type Sender struct {
	Config
	turns     turns
	last      uint64
	paidUntil clock.Instant // when what has been sent would be finished at bytesPerSecond
	transfers []*outgoing   // those under way or resting
	// When a transfer to each node was last abandoned on a full link. The next yields from its start.
	crowded map[plan.NodeID]clock.Instant
	// When a transfer was last abandoned, or sent in full. If another is wanted, the log did not reach back to it.
	spent map[errand]clock.Instant
}

// A Delivery is a group's state as of an entry, on its way to a node.
type Delivery struct {
	Group plan.GroupID
	Index uint64
	To    plan.NodeID
	Bytes int64 // about how many have been sent
}

type outgoing struct {
	id    uint64
	group plan.GroupID
	index uint64
	to    plan.NodeID
	lane  wire.Lane

	view     *mvcc.View // nil once over
	exporter *mvcc.Exporter
	reading  bool // a chunk is being read, so the view must stay open
	accepted bool
	complete bool
	over     bool

	sent, stored uint64
	heardAt      clock.Instant
	drainedAt    clock.Instant // when its lane was last seen empty
}

// NewSender returns a sender. firstID must be random, to tell its transfers from an earlier boot's.
func NewSender(config Config, firstID uint64) *Sender {
	return &Sender{
		Config: config, last: firstID,
		crowded: make(map[plan.NodeID]clock.Instant), spent: make(map[errand]clock.Instant),
	}
}

// HasRoom reports whether Send may start a transfer now. If not, it should be asked again at each tick.
func (s *Sender) HasRoom(id plan.GroupID, to plan.NodeID) bool {
	active, toSame := 0, 0
	for _, t := range s.transfers {
		if t.group == id && t.to == to {
			return false
		}
		if !t.over {
			active++
			if t.to == to {
				toSame++
			}
		}
	}
	most := s.Knobs.MaxSnapshots
	place := active < most && toSame < most/2 // one slow node must not take every place
	return s.turns.take(errand{id, to}, place, s.Clock.Now())
}

// Sending reports whether a snapshot of a group is on its way, or has only just arrived.
func (s *Sender) Sending(id plan.GroupID) bool {
	return slices.ContainsFunc(s.transfers, func(t *outgoing) bool { return t.group == id && t.accepted })
}

// Deliveries yields the snapshots for which Sending is true, oldest first.
func (s *Sender) Deliveries() iter.Seq[Delivery] {
	return func(yield func(Delivery) bool) {
		for _, t := range s.transfers {
			if t.accepted && !yield(Delivery{t.group, t.index, t.to, int64(t.sent) * int64(s.Knobs.ChunkBytes)}) {
				return
			}
		}
	}
}

// Abandon gives up the snapshots of a group from before an entry.
func (s *Sender) Abandon(id plan.GroupID, before uint64) {
	for _, t := range s.transfers {
		if t.group == id && t.index < before && !t.over {
			t.over, t.heardAt = true, s.Clock.Now()
			s.spent[errand{id, t.to}] = t.heardAt
			if t.lane == wire.Bulk {
				s.crowded[t.to] = t.heardAt
			}
		}
	}
}

// Crowded reports whether a snapshot for a node has just been abandoned on a full link.
func (s *Sender) Crowded(to plan.NodeID) bool { return s.crowded[to] != 0 }

// Outrun reports whether a replica that needs a snapshot has only just been sent one, which the group's
// writes must then have left behind.
func (s *Sender) Outrun(id plan.GroupID, to plan.NodeID) bool { return s.spent[errand{id, to}] != 0 }

// Send offers a copy the state, which must be the one that the store holds now, with the history
// from its Horizon on. The leader of that term must have the state's last entry in its log.
// bytes is about how large it all is.
func (s *Sender) Send(to, leader plan.NodeID, term uint64, state *group.State, bytes int64) {
	s.last++
	t := &outgoing{id: s.last, group: state.ID, to: to, lane: wire.Log, view: s.Store.View(), heardAt: s.Clock.Now()}
	t.index, t.drainedAt = state.Applied.Index, t.heardAt
	t.exporter = t.view.Export(state.Span, state.Horizon, state.Revision)
	s.transfers = append(s.transfers, t)
	offer := &wire.Offer{Transfer: t.id, Leader: leader, Term: term, State: codec.Marshal(state), Bytes: bytes}
	s.Out.Send(to, wire.Client, offer)
}

// Receive takes in a receipt.
func (s *Sender) Receive(from plan.NodeID, receipt *wire.Receipt) {
	for _, t := range s.transfers {
		if t.id == receipt.Transfer && t.to == from && !t.over {
			t.accepted, t.stored, t.heardAt = true, max(t.stored, receipt.Stored), s.Clock.Now()
			t.over = receipt.Over
			if t.complete && t.stored == t.sent {
				s.spent[errand{t.group, t.to}] = t.heardAt
			}
			s.pump(t)
		}
	}
}

func (s *Sender) pump(t *outgoing) {
	if t.over && !t.reading && t.view != nil {
		t.view.Close()
		t.view = nil
	}
	if t.over || t.reading || t.complete || !t.accepted || t.sent >= t.stored+window {
		return
	}
	if s.Out.Queued(t.to, t.lane) == 0 {
		t.drainedAt = s.Clock.Now()
	}
	if s.LinkFull(t.to) || s.Crowded(t.to) || s.Clock.Since(t.drainedAt) > fullAfter {
		t.lane = wire.Bulk // for good: it may be this transfer that fills it
	}
	if s.Out.Queued(t.to, t.lane) > laneLimit || s.paidUntil.Sub(s.Clock.Now()) > burst {
		return
	}
	chunk := &wire.Chunk{Transfer: t.id, Seq: t.sent}
	var err error
	t.reading = true
	size := s.Knobs.ChunkBytes
	s.Go(func() { chunk.Data, chunk.Last, err = t.exporter.Next(size) }, func() {
		t.reading = false
		if err != nil {
			s.Fail(err)
			return
		}
		t.sent, t.complete = t.sent+1, chunk.Last
		s.paidUntil = max(s.paidUntil, s.Clock.Now()).Add(time.Duration(len(chunk.Data)) * time.Second / bytesPerSecond)
		s.Out.SendLarge(t.to, t.lane, chunk, len(chunk.Data))
		s.pump(t)
	})
}

// Tick moves transfers along, and drops those that have stalled.
func (s *Sender) Tick() {
	s.turns.tick(s.Clock.Now())
	maps.DeleteFunc(s.crowded, func(_ plan.NodeID, at clock.Instant) bool { return s.Clock.Since(at) > stallTimeout })
	maps.DeleteFunc(s.spent, func(_ errand, at clock.Instant) bool { return s.Clock.Since(at) > 2*stallTimeout })
	for _, t := range s.transfers {
		limit := offerTimeout
		if t.accepted {
			limit = stallTimeout
		}
		if t.accepted && !t.over && s.Out.Queued(t.to, t.lane) > 0 {
			limit *= 8 // the lane is yielding to other traffic
		}
		if !t.over && s.Clock.Since(t.heardAt) > limit {
			t.over, t.heardAt = true, s.Clock.Now()
		}
		s.pump(t)
	}
	s.transfers = slices.DeleteFunc(s.transfers, func(t *outgoing) bool {
		return t.view == nil && s.Clock.Since(t.heardAt) > rest
	})
}
