package snapshot

import (
	"errors"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A Snapshot is a state on its way in, its sender, and the leader that it is sent for, if any.
type Snapshot struct {
	From, Leader plan.NodeID
	Term         uint64
	State        *group.State
	Bytes        int64 // that have been stored so far
}

// An Installer makes room for snapshots among a node's replicas.
type Installer interface {
	// Wants reports whether the snapshot could be installed as things stand.
	Wants(Snapshot) bool
	// Demand returns about how many of its site's reads of a group this node has lately had to send elsewhere.
	Demand(plan.GroupID) float64
	// Fits reports whether the disk has room for a snapshot of so many bytes, besides those promised to others.
	Fits(s Snapshot, bytes, promised int64) bool
	// KeepHistory has an import preserve the retained history that this node has and the snapshot lacks, if there is
	// room besides what is promised. It records that in the snapshot's state, and returns about how large it is.
	KeepHistory(s Snapshot, importer *mvcc.Importer, promised int64) (bytes int64)
	// Vacate takes the replicas that a wanted snapshot replaces out of service, and returns what the
	// store must do besides taking its keys. It returns false if that must wait.
	Vacate(Snapshot) (mvcc.Change, bool)
	// Installed reports that the store has done so, durably.
	Installed(Snapshot)
}

// A Receiver takes in the snapshots that are sent to a node.
type Receiver struct {
	Config
	installer Installer
	transfers []*incoming
	next      candidate
}

// overlapBytes may be yet to come over a thin link when the next snapshot begins, so that the link stays busy.
const overlapBytes = 1 << 20

// A candidate is the most wanted of the snapshots that have lately been told to wait.
type candidate struct {
	group     plan.GroupID
	worth     float64
	offeredAt clock.Instant
}

type incoming struct {
	Snapshot
	id        uint64
	size      int64 // as offered
	kept      int64 // of this node's own history, which is written again with it
	importer  *mvcc.Importer
	chunks    map[uint64]*wire.Chunk // at most a window of them
	stored    uint64
	complete  bool
	cancelled bool
	working   bool // the importer is in use off the loop
	heardAt   clock.Instant
	fedAt     clock.Instant // when a chunk last came
	urgedAt   clock.Instant // when another sender first offered to send it in the foreground

	thin, background bool // as offered
	yields           bool // it is in the background now
}

// urgedFor is how long another sender must have been offering a snapshot in the foreground before that replaces one
// in the background. A new leader's first offers come before it has been told which replicas it can do without.
const urgedFor = 2 * time.Second

// givesWay reports whether a transfer should be dropped for a new offer of its group. One that is getting on is
// worth finishing, even if its sender no longer leads. But that sender will never learn that it has become urgent.
func (t *incoming) givesWay(from plan.NodeID, offer *wire.Offer, now clock.Instant) bool {
	if offer.Background || !t.yields {
		t.urgedAt = 0
	} else if t.urgedAt == 0 {
		t.urgedAt = now
	}
	gettingOn := t.stored >= window/4 && now.Sub(t.fedAt) <= 2*askEvery
	return t.From == from || !gettingOn || t.urgedAt != 0 && now.Sub(t.urgedAt) >= urgedFor
}

// NewReceiver returns a receiver.
func NewReceiver(config Config, installer Installer) *Receiver {
	return &Receiver{Config: config, installer: installer}
}

// Spans returns those of the snapshots that are on their way in.
func (r *Receiver) Spans() (spans []keys.Span) {
	for _, t := range r.transfers {
		spans = append(spans, t.State.Span)
	}
	return spans
}

// Offer takes up a snapshot, or turns it down.
func (r *Receiver) Offer(from plan.NodeID, offer *wire.Offer) {
	t := &incoming{Snapshot: Snapshot{From: from, Leader: offer.Leader, Term: offer.Term}, id: offer.Transfer}
	t.State = new(group.State)
	if err := codec.Unmarshal(offer.State, t.State); err != nil {
		r.Logger.Error("refused a snapshot whose state does not decode", "from", from, "err", err)
		r.report(t, true)
		return
	}
	for _, old := range slices.Clone(r.transfers) {
		if old.State.ID == t.State.ID && old.givesWay(from, offer, r.Clock.Now()) && !old.working && !old.complete {
			r.end(old)
		}
	}
	overlaps := func(other *incoming) bool { return other.State.Span.Overlaps(t.State.Span) }
	t.size, t.thin, t.background = offer.Bytes, offer.Thin, offer.Background
	busy := len(r.transfers) >= r.Knobs.MaxSnapshots || slices.ContainsFunc(r.transfers, overlaps)
	if !r.installer.Wants(t.Snapshot) || busy || !r.installer.Fits(t.Snapshot, t.size, r.promised()) {
		r.report(t, true)
		return
	}
	if t.thin && r.awaitsTurn(t) {
		r.Out.Send(from, wire.Client, &wire.Receipt{Transfer: t.id, Over: true, Busy: true})
		return
	}
	var err error
	if t.importer, err = r.Store.Import(t.State.Span); err != nil {
		r.Fail(err)
		return
	}
	t.kept = r.installer.KeepHistory(t.Snapshot, t.importer, r.promised()+t.size)
	t.chunks, t.heardAt = make(map[uint64]*wire.Chunk), r.Clock.Now()
	r.transfers = append(r.transfers, t)
	r.report(t, false)
}

// promised returns the room that the snapshots under way need. What they have stored counts too, since
// a quota is not charged for that until they are installed.
func (r *Receiver) promised() (bytes int64) {
	for _, t := range r.transfers {
		bytes += max(t.size, t.Bytes) + t.kept
	}
	return bytes
}

// awaitsTurn reports whether a snapshot over a thin link should wait for others. One at a time, each is of use
// as soon as can be, and is least likely to be outrun. Those that the site reads most for their size go first.
func (r *Receiver) awaitsTurn(t *incoming) bool {
	var toCome int64
	for _, other := range r.transfers {
		if other.thin && (t.background || !other.background) && !other.complete {
			toCome += max(other.size-other.Bytes, minChunkBytes)
		}
	}
	if r.next.group == t.State.ID || r.Clock.Since(r.next.offeredAt) > 2*busyRest {
		r.next = candidate{}
	}
	worth := r.installer.Demand(t.State.ID) / float64(max(t.size, 1))
	if toCome < overlapBytes && (!t.background || 2*worth >= r.next.worth) {
		return false
	}
	if worth > r.next.worth {
		r.next = candidate{t.State.ID, worth, r.Clock.Now()}
	}
	return true
}

func (r *Receiver) report(t *incoming, over bool) {
	r.Out.Send(t.From, r.Out.AckLane(t.From), &wire.Receipt{Transfer: t.id, Stored: t.stored, Over: over})
}

// find returns a transfer. If there is none, it tells the sender.
func (r *Receiver) find(from plan.NodeID, id uint64) *incoming {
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

func (r *Receiver) pump(t *incoming) {
	chunk := t.chunks[t.stored]
	switch {
	case t.working:
	case t.complete:
		r.install(t)
	case chunk != nil:
		r.work(t, func() error { return t.importer.Add(chunk.Data) }, func() {
			delete(t.chunks, t.stored)
			t.stored, t.complete = t.stored+1, chunk.Last
			t.Bytes += int64(len(chunk.Data))
			r.report(t, false)
			r.pump(t)
		})
	}
}

func (r *Receiver) install(t *incoming) {
	if !r.installer.Wants(t.Snapshot) {
		r.end(t)
		return
	}
	change, ready := r.installer.Vacate(t.Snapshot)
	if !ready {
		return
	}
	var err error
	t.working = true
	r.Go(func() { err = t.importer.Install(change) }, func() {
		if err != nil {
			r.Fail(err) // the replicas that it replaces are out of service, and only a restart brings them back
			return
		}
		r.installer.Installed(t.Snapshot)
		r.forget(t)
	})
}

func (r *Receiver) work(t *incoming, work func() error, done func()) {
	var err error
	t.working = true
	r.Go(func() { err = work() }, func() {
		t.working = false
		switch {
		case errors.Is(err, mvcc.ErrBadImport):
			r.Logger.Error("dropped a malformed snapshot", "group", t.State.ID, "from", t.From, "err", err)
			r.end(t)
		case err != nil:
			r.Fail(err)
		default:
			done()
		}
	})
}

func (r *Receiver) end(t *incoming) {
	t.importer.Abort()
	r.forget(t)
}

func (r *Receiver) forget(t *incoming) {
	r.transfers = slices.DeleteFunc(r.transfers, func(other *incoming) bool { return other == t })
	r.report(t, true)
}

// Tick moves transfers along, and drops those whose senders have fallen silent.
func (r *Receiver) Tick() {
	for _, t := range slices.Clone(r.transfers) {
		if !t.working && !t.complete && (t.cancelled || r.Clock.Since(t.heardAt) > stallTimeout) {
			r.end(t)
		} else {
			r.pump(t)
		}
	}
}
