package snapshot

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A Receiver takes in the snapshots that are sent to a node. It has Knobs.MaxSnapshots places for them, and
// as many again for pinned groups. Their spans do not overlap.
//
// The host decides at three points. It gives each Offer an Answer. It has each snapshot from Arrived Installed, or
// Ends it. And it opens the replica of each from Stored, and then Ends that.
type Receiver struct {
	Config
	// Effects is for the host to drain.
	Effects effect.Queue

	transfers       []*Incoming
	arrived, stored []*Incoming
	next            candidate
	pacer           pacer
	intake          intake
}

// An Incoming is a snapshot on its way in.
type Incoming struct {
	From   plan.NodeID
	Leader plan.NodeID // for whom it is sent, if anyone
	Term   uint64      // of that leader
	State  *group.State
	Bytes  int64 // that have been stored so far

	id       uint64
	size     int64 // as offered
	importer *mvcc.Importer
	chunks   map[uint64]*wire.Chunk // at most a window of them
	stored   uint64

	complete  bool // the importer has every chunk
	cancelled bool
	working   bool // the importer is in use off the loop, or has been installed

	heardAt clock.Instant
	fedAt   clock.Instant // when a chunk last came

	thin, background bool // as offered
	unmeasured       bool // likewise
	yields           bool // it is in the background now
	pinned           bool // when it was offered
}

// Terms are the facts on which an offer is taken up or turned down.
type Terms struct {
	// Wanted says that the snapshot could be installed as things stand.
	Wanted bool
	// Room is how many bytes of snapshots the disk may take in all.
	Room int64
	// Demand is about how many of its site's reads of the group this node has lately had to send elsewhere.
	Demand float64
}

// overlapBytes may be yet to come over a thin link when the next snapshot begins, so that the link stays busy. A pin cannot
// wait for a link that is only thought to be thin, so its snapshots may have as many as have come in the last overlapTime.
const overlapBytes, overlapTime = 1 << 20, 500 * time.Millisecond

// An intake is about how many bytes have come over thin links in the last overlapTime.
type intake struct {
	bytes float64
	at    clock.Instant
}

func (i intake) after(bytes int, now clock.Instant) intake {
	return intake{float64(bytes) + i.bytes*math.Exp(-now.Sub(i.at).Seconds()/overlapTime.Seconds()), now}
}

// A candidate is the most wanted of the snapshots that have lately been told to wait.
type candidate struct {
	group     plan.GroupID
	worth     float64
	offeredAt clock.Instant
}

// givesWay reports whether a transfer should be dropped for a new offer of its group. One that is getting on is
// worth finishing, even if its sender no longer leads. But one in the background gives way to one in the foreground,
// because a deposed sender will never learn that the group has come to need it.
func (t *Incoming) givesWay(from plan.NodeID, offer *wire.Offer, now clock.Instant) bool {
	gettingOn := t.stored > 0 && now.Sub(t.fedAt) <= 2*askEvery
	return t.From == from || !gettingOn || t.yields && !offer.Background
}

// Spans returns those of the snapshots that are on their way in.
func (r *Receiver) Spans() (spans []keys.Span) {
	for _, t := range r.transfers {
		spans = append(spans, t.State.Span)
	}
	return spans
}

// Offer reads an offer, and returns the snapshot for the host to Answer at once. It returns nil if that is malformed.
func (r *Receiver) Offer(from plan.NodeID, offer *wire.Offer) *Incoming {
	t := &Incoming{
		From: from, Leader: offer.Leader, Term: offer.Term, State: new(group.State),
		id: offer.Transfer, size: offer.Bytes, thin: offer.Thin, background: offer.Background, unmeasured: offer.Unmeasured,
	}
	if err := codec.Unmarshal(offer.State, t.State); err != nil {
		r.Effects.Report(event.Event{Kind: event.SnapshotMalformed, Peer: from, Details: []any{"err", err}})
		r.report(t, true)
		return nil
	}
	t.pinned = r.Pinned(t.State)
	for _, old := range slices.Clone(r.transfers) {
		if old.State.ID == t.State.ID && old.givesWay(from, offer, r.Clock.Now()) && !old.working && !old.complete {
			r.End(old)
		}
	}
	return t
}

// Answer takes up a snapshot, or turns it down. It reports whether the snapshot is too large for the disk even by
// itself, in which case its leader should look for another node.
func (r *Receiver) Answer(t *Incoming, terms Terms) (tooLarge bool) {
	overlaps := func(other *Incoming) bool { return other.State.Span.Overlaps(t.State.Span) }
	switch {
	case !terms.Wanted || !r.hasPlace(t) || slices.ContainsFunc(r.transfers, overlaps):
		r.report(t, true)
	case r.promised()+t.size > terms.Room:
		r.report(t, true)
		return t.size > terms.Room
	case t.thin && r.awaitsTurn(t, terms.Demand):
		r.Out.Send(t.From, wire.Client, &wire.Receipt{Transfer: t.id, Over: true, Busy: true})
	default:
		r.Effects.Fail(r.accept(t))
	}
	return false
}

func (r *Receiver) hasPlace(t *Incoming) bool {
	taken := 0
	for _, other := range r.transfers {
		if other.pinned == t.pinned {
			taken += r.weight(other.pinned && !other.unmeasured, max(other.size, other.Bytes))
		}
	}
	return taken < r.Knobs.MaxSnapshots*sharers
}

func (r *Receiver) accept(t *Incoming) (err error) {
	if t.importer, err = r.Store.Import(t.State.Span); err != nil {
		return err
	}
	t.chunks, t.heardAt = make(map[uint64]*wire.Chunk), r.Clock.Now()
	r.transfers = append(r.transfers, t)
	r.report(t, false)
	return nil
}

// promised returns the room that the snapshots under way need. What they have stored counts too, since
// a quota is not charged for that until they are installed.
func (r *Receiver) promised() (bytes int64) {
	for _, t := range r.transfers {
		bytes += max(t.size, t.Bytes)
	}
	return bytes
}

// awaitsTurn reports whether a snapshot over a thin link should wait for others. One at a time, each is of use
// as soon as can be, and is least likely to be outrun. Those that the site reads most for their size go first.
func (r *Receiver) awaitsTurn(t *Incoming, demand float64) bool {
	var toCome int64
	for _, other := range r.transfers {
		if other.thin && (t.background || !other.background) && !other.complete {
			toCome += max(other.size-other.Bytes, minChunkBytes)
		}
	}
	if r.next.group == t.State.ID || r.Clock.Since(r.next.offeredAt) > abandonedAfter {
		r.next = candidate{}
	}
	worth := demand / float64(max(t.size, 1))
	room := toCome < overlapBytes || t.pinned && float64(toCome) < r.intake.after(0, r.Clock.Now()).bytes
	if room && (!t.background || 2*worth >= r.next.worth) {
		return false
	}
	if worth > r.next.worth {
		r.next = candidate{t.State.ID, worth, r.Clock.Now()}
	}
	return true
}

func (r *Receiver) report(t *Incoming, over bool) {
	r.Out.Send(t.From, r.Out.AckLane(t.From), &wire.Receipt{Transfer: t.id, Stored: t.stored, Over: over})
}

// find returns a transfer. If there is none, it tells the sender.
func (r *Receiver) find(from plan.NodeID, id uint64) *Incoming {
	for _, t := range r.transfers {
		if t.id == id && t.From == from {
			return t
		}
	}
	r.Out.Send(from, wire.Client, &wire.Receipt{Transfer: id, Over: true})
	return nil
}

// Chunk takes in a piece of a snapshot.
func (r *Receiver) Chunk(from plan.NodeID, chunk *wire.Chunk) {
	if t := r.find(from, chunk.Transfer); t != nil && chunk.Seq-t.stored < window {
		t.chunks[chunk.Seq], t.heardAt, t.fedAt = chunk, r.Clock.Now(), r.Clock.Now()
		r.pump(t)
	}
}

// Query takes in what a sender says of its transfer.
func (r *Receiver) Query(from plan.NodeID, m *wire.TransferQuery) {
	switch t := r.find(from, m.Transfer); {
	case t == nil:
	case m.Over:
		t.cancelled = true // Tick ends it, once the importer is free
	default:
		t.heardAt, t.yields = r.Clock.Now(), m.Background
		receipt := &wire.Receipt{Transfer: t.id, Stored: t.stored, Round: m.Round}
		for seq := t.stored; seq < min(m.Sent, t.stored+window); seq++ {
			receipt.Lost = receipt.Lost || t.chunks[seq] == nil
		}
		r.Out.Send(from, wire.Control, receipt)
	}
}

// pump has the next chunk stored, or tells the host when there are no more.
func (r *Receiver) pump(t *Incoming) {
	switch chunk := t.chunks[t.stored]; {
	case t.working:
	case t.complete:
		if !slices.Contains(r.arrived, t) {
			r.arrived = append(r.arrived, t)
		}
	case chunk != nil && r.pacer.ready(r.Node):
		r.pacer.charge(r.Node, len(chunk.Data))
		r.store(t, chunk)
	}
}

func (r *Receiver) store(t *Incoming, chunk *wire.Chunk) {
	var malformed error
	t.working = true
	r.Effects.Go(func() error {
		err := t.importer.Add(chunk.Data)
		if errors.Is(err, mvcc.ErrBadImport) {
			malformed, err = err, nil // that is the sender's fault, and does the store no harm
		}
		return err
	}, func() {
		t.working = false
		if malformed != nil {
			details := []any{"err", malformed}
			r.Effects.Report(event.Event{Kind: event.SnapshotMalformed, Group: t.State.ID, Peer: t.From, Details: details})
			r.End(t)
			return
		}
		if t.thin {
			r.intake = r.intake.after(len(chunk.Data), r.Clock.Now())
		}
		delete(t.chunks, t.stored)
		t.stored, t.complete, t.Bytes = t.stored+1, chunk.Last, t.Bytes+int64(len(chunk.Data))
		r.report(t, false)
		r.pump(t)
	})
}

// Arrived returns the snapshots that have come in full. One that the host leaves alone is returned again after
// the next Tick.
func (r *Receiver) Arrived() (arrived []*Incoming) {
	arrived, r.arrived = r.arrived, nil
	return arrived
}

// Install has the store take a snapshot that has arrived, together with a change that makes room for it. A failure
// stops the node: the replicas that it replaces are out of service, and only a restart brings them back.
func (r *Receiver) Install(t *Incoming, change mvcc.Change) {
	invariant.Check(t.complete && !t.working, "installed a snapshot that has not arrived, or twice")
	t.working = true
	r.Effects.Go(func() error { return t.importer.Install(change) }, func() { r.stored = append(r.stored, t) })
}

// Stored returns the snapshots whose installation has become durable.
func (r *Receiver) Stored() (stored []*Incoming) {
	stored, r.stored = r.stored, nil
	return stored
}

// End tells the sender that a transfer is over, and drops whatever of it has not been installed.
func (r *Receiver) End(t *Incoming) {
	t.importer.Abort()
	r.transfers = slices.DeleteFunc(r.transfers, func(other *Incoming) bool { return other == t })
	r.report(t, true)
}

// Cancel has the next Tick end the transfers of the states that are of no more use.
func (r *Receiver) Cancel(useless func(*group.State) bool) {
	for _, t := range r.transfers {
		t.cancelled = t.cancelled || useless(t.State)
	}
}

// Tick moves transfers along, and drops those whose senders have fallen silent.
func (r *Receiver) Tick() {
	for _, t := range slices.Clone(r.transfers) {
		if !t.working && !t.complete && (t.cancelled || r.Clock.Since(t.heardAt) > stallTimeout) {
			r.End(t)
		} else {
			r.pump(t)
		}
	}
}
