package host

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/upkeep"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// A leader whose group has too few copies of some history says so every urgeEvery, and is heeded for hastenFor. That
// allows for a node with so many groups that it is slow to come round to each.
const urgeEvery, hastenFor = time.Second, 10 * time.Second

// A backfiller gets the replicas that came from snapshots without history the rest of it, once they have caught up.
type backfiller struct {
	snapshot.Backfiller
	host *Host
	last plan.GroupID // whose page came last; it goes first, so that it is soon of use
}

// wanted reports whether a replica lacks retained history, and may take it now.
func (b *backfiller) wanted(rep *localReplica) bool {
	h := b.host
	if rep == nil || h.node.View.Unflushed.Below != 0 || !h.maintainer.gc.LacksHistory(rep.state()) {
		return false
	}
	state, disk := rep.state(), &h.node.Peers.OwnDisk
	return rep.inService() && b.Sound(state, state.GCThreshold) && upkeep.RoomToBackfill(disk.Space(), disk.Room())
}

// urge has a leader hasten the fetches of its group, if too few replicas have the history.
func (b *backfiller) urge(rep *localReplica) {
	now := b.Clock.Now()
	if !rep.replica.Leads() || now.Sub(rep.urgedAt) < urgeEvery {
		return
	}
	self, some := rep.replica.Leadership().HastenHistory()
	if self {
		rep.hastenedAt = now
	}
	if some {
		rep.urgedAt = now
		rep.drain()
	}
}

// visit asks for a replica's next page, unless more pressing data is on its way.
func (b *backfiller) visit(rep *localReplica) {
	h := b.host
	if !b.wanted(rep) {
		return
	}
	state, hasten := rep.state(), rep.hastenedAt != 0 && b.Clock.Since(rep.hastenedAt) < hastenFor
	if !b.Idle(hasten) || h.dispatcher.redirects.Has(state.ID) {
		return
	}
	// Another group's snapshot may be in the background, and never end.
	if slices.ContainsFunc(h.installer.receiver.Spans(), func(s keys.Span) bool { return !hasten || s.Overlaps(state.Span) }) {
		return
	}
	if !rep.fill.Fits(state) {
		if h.busy(keys.Set{state.Span}) {
			return
		}
		rep.fill.Begin(state, h.maintainer.gc.Oldest())
		h.save(mvcc.Change{}, rep)
	}
	b.Ask(state, &rep.fill, hasten)
}

func (b *backfiller) tick() { b.visit(b.host.replicas.Get(b.last)) }

// filling returns the replica of a group, if it can take the next page of a fill.
func (b *backfiller) filling(id plan.GroupID) *localReplica {
	if rep := b.host.replicas.Get(id); b.wanted(rep) && rep.fill.Fits(rep.state()) {
		return rep
	}
	return nil
}

func (b *backfiller) receiveQuery(from plan.NodeID, q *wire.HistoryQuery) {
	var state *group.State
	if rep := b.host.replicas.Get(q.Group); rep != nil && rep.inService() {
		state = rep.state()
	} else if old := b.host.replicas.holding(keys.Set{q.Rest.Keys}); rep == nil && old != nil {
		if state = old.state(); q.Hasten && b.MayGive(from, q, state) {
			old.neededAt = b.Clock.Now()
		}
	}
	b.Answer(from, q, state)
}

// A replica that has missed a split still has the history of the right half, and may have the last copy. The left half's
// leader knows nothing of that. So while other nodes lack it, the replica takes no snapshot of the left half and is not
// discarded. It answers the right half's queries and reads of the past meanwhile.
const (
	// neededFor is how long it waits after the last sign of that. Offers and queries are repeated well within it.
	neededFor = 2 * time.Second
	// maxFollowing bounds the replicas that an offer speaks for. Those further on do so in their own offers.
	maxFollowing = 64
)

// following returns what history this node lacks of the next groups after one, among those that another node is in.
func (b *backfiller) following(of *group.State, to plan.NodeID) (lacks []wire.Lack) {
	next := b.host.replicas.From(of.Span.End)
	for _, rep := range next[:min(len(next), maxFollowing)] {
		if state := rep.state(); state.Plan.Replicas.Has(to) && b.host.maintainer.gc.LacksHistory(state) {
			below := b.DurableFrom(state.Span, state.GCThreshold)
			lacks = append(lacks, wire.Lack{Start: state.Span.Start, Below: below, Lineage: state.Lineage(), Kept: state.Kept})
		}
	}
	return lacks
}

// holdsOff takes in what an offer says its sender lacks, and reports whether the snapshot must wait for that or for others.
func (b *backfiller) holdsOff(s *snapshot.Incoming) (held bool) {
	for _, old := range b.host.replicas.Overlapping(s.State.Span) {
		if old.inService() && b.Sound(old.state(), 0) && s.SenderNeeds(old.state(), b.Retains) {
			old.neededAt = b.Clock.Now()
		}
		old.noteVote(s)
		held = old.staysForRightHalf(s.State.Span) || held
	}
	return held
}

// noteVote remembers that a replica has some of the keys of a snapshot, if this node votes in that group.
func (rep *localReplica) noteVote(s *snapshot.Incoming) {
	if node := rep.host.node; s.State.Plan.Votes(node.Self) {
		rep.pressedAt = node.Clock.Now()
	}
}

// staysForRightHalf reports whether a replica must stay although the keys in a span have gone on without it. If so, it
// says what it waits for.
func (rep *localReplica) staysForRightHalf(left keys.Span) bool {
	c := rep.host.node.Clock
	if left.End >= rep.state().Span.End || rep.neededAt == 0 || c.Since(rep.neededAt) >= neededFor || rep.copiesOfRight.Spared {
		return false
	}
	rep.heldAt = c.Now()
	return true
}

// census says whether a replica may be given up, now that the keys in a span have gone on without it. The right half
// need not have shown its need yet, so the replica asks.
func (rep *localReplica) census(left keys.Span) snapshot.Verdict {
	b, state := &rep.host.backfiller, rep.state()
	if left.End >= state.Span.End || !rep.inService() || !b.Sound(state, 0) || !b.Retains(state.Resolved()) {
		return snapshot.Leave
	}
	pressed := rep.pressedAt != 0 && b.Clock.Since(rep.pressedAt) < neededFor
	b.TakeCensus(&rep.copiesOfRight, state, keys.Span{Start: left.End, End: state.Span.End}, pressed)
	if rep.copiesOfRight.Verdict == snapshot.Stay {
		rep.heldAt = b.Clock.Now()
	}
	return rep.copiesOfRight.Verdict
}

// mayReplace is the census of the replica that has the last of a snapshot's keys. No other can have any beyond them.
func (b *backfiller) mayReplace(s *snapshot.Incoming) snapshot.Verdict {
	old := b.host.replicas.Overlapping(s.State.Span)
	if len(old) == 0 {
		return snapshot.Leave
	}
	last := old[len(old)-1]
	last.noteVote(s)
	last.removal = nil // it has been added again. That news may be of other keys, whose census would keep restarting this one
	return last.census(s.State.Span)
}

// copies answers another node's census.
func (b *backfiller) copies(to plan.NodeID, q *wire.CopiesQuery) *wire.Copies {
	m := &wire.Copies{Query: *q}
	var held, whole []keys.Span
	for _, rep := range b.host.replicas.Overlapping(q.Keys) {
		state := rep.state()
		switch lacks := b.host.maintainer.gc.LacksHistory(state); {
		case state.Span.Start <= q.Start:
			continue // it has missed the split too
		case !lacks && b.Sound(state, 0):
			whole = append(whole, state.Span)
		case lacks && state.Plan.Replicas.Has(to):
			if len(m.Lacks) == maxFollowing {
				continue
			}
			m.Urgent = m.Urgent || b.needsVote(state.Plan, to)
			m.Lacks = append(m.Lacks, wire.Lack{
				Start: state.Span.Start, Below: b.DurableFrom(state.Span, state.GCThreshold), Lineage: state.Lineage(),
				Wanted: b.copiesToWaitFor(state.Plan, to), Kept: state.Kept,
			})
		}
		held, m.Compacted = append(held, state.Span), max(m.Compacted, state.Compacted)
		for _, id := range state.Plan.Replicas {
			m.Replicas = m.Replicas.With(id)
		}
	}
	m.Held, m.Whole = keys.NewSet(held...), keys.NewSet(whole...)
	return m
}

// copiesToWaitFor returns how many other copies of a group's history a node waits for before it catches up. A voter that
// has restarted cannot join until half of the voters have checked it. So if one more failure would leave no majority, it
// stays only for the last copy: the group would otherwise be down until that node was back, or a recovery. It does
// the same if the others that are up are no majority, since writes then wait for it.
func (b *backfiller) copiesToWaitFor(p *plan.Plan, id plan.NodeID) int {
	if b.needsVote(p, id) || p.Votes(id) && len(p.Voters)-2 < p.Voters.Majority() {
		return 1
	}
	return p.Goal.Voters.Majority()
}

// needsVote reports whether a node is a voter, and the others that may be up are no majority.
func (b *backfiller) needsVote(p *plan.Plan, id plan.NodeID) bool {
	others := 0
	for _, voter := range p.Voters {
		if voter != id && (voter == b.Self || b.Peers.Health(voter) != liveness.Down) {
			others++
		}
	}
	return p.Votes(id) && others < p.Voters.Majority()
}

func (b *backfiller) receiveCopies(from plan.NodeID, m *wire.Copies) {
	if rep := b.host.replicas.Get(m.Query.Group); rep != nil {
		if b.Count(&rep.copiesOfRight, rep.state(), from, m); rep.removal != nil {
			rep.discardIfRemoved(*rep.removal)
		}
	}
}

func (b *backfiller) receivePage(from plan.NodeID, m *wire.HistoryPage) {
	var fill *snapshot.Fill
	rep := b.filling(m.Query.Group)
	if rep != nil {
		fill = &rep.fill
	}
	b.Receive(from, m, fill)
	b.visit(rep) // if it was refused, or was only a piece
}

// advance gives the store the page that has been checked, and asks for the next.
func (b *backfiller) advance() {
	page := b.Checked()
	if page == nil {
		return
	}
	if rep := b.filling(page.Query.Group); rep != nil {
		bytes, done := b.Add(page, rep.state(), &rep.fill)
		if rep.size.Fetched(bytes, done); done {
			b.finish(rep, page.Query.Rest.UpTo)
		}
		b.last = page.Query.Group
		b.visit(rep)
	}
}

// finish makes a replica's history below a revision durable. No log has it, so it counts as a copy only after that.
func (b *backfiller) finish(rep *localReplica, below kv.Revision) {
	h := b.host
	h.save(mvcc.Change{}, rep)
	h.node.View.Unflushed = env.Fetched{Keys: rep.state().Span, Below: below}
	b.Effects.Go(h.store.Flush, func() {
		if h.node.View.Unflushed = (env.Fetched{}); !rep.gone {
			rep.Schedule() // a leader may have been keeping a replica for that history
		}
	})
}

// requestMerge takes a leader one step towards a merge, unless its replica or the one to its left has yet to get some
// retained history. A merged replica can be read only where both its halves could, so some node must have all of both.
func (rep *localReplica) requestMerge() {
	h, span := rep.host, rep.state().Span
	gc, left := h.maintainer.gc, h.replicas.Overlapping(keys.Point(reconfig.KeyBefore(span.Start)))
	if gc.LacksHistory(rep.state()) || len(left) > 0 && gc.LacksHistory(left[0].state()) {
		rep.heldAt = h.node.Clock.Now()
		return
	}
	step := rep.merger.Request(&h.node.View, &h.router.Directory, flatReplica{rep.replica})
	step.Freeze = step.Freeze && len(left) > 0 // its snapshot may come without the history
	rep.heldAt = 0
	rep.stepMerge(step)
}

// leftEndsTooEarly reports whether an offer to merge must be declined, because the replica to the left of a leader's has
// not reached the history that its followers lack. Should this node miss the merge, it keeps the history of both halves
// only as far as both have got. The entry that declines the offer brings an idle neighbour up to the present.
func (rep *localReplica) leftEndsTooEarly() bool {
	left := rep.host.replicas.Overlapping(keys.Point(reconfig.KeyBefore(rep.state().Span.Start)))
	return len(left) > 0 && rep.replica.Leads() && left[0].state().Resolved() < rep.replica.Leadership().AllHaveFrom()
}

// vetHistory returns an offer to merge, or one that must be declined if no node is sure to have the history of both
// halves. The sender has checked its own, but cannot know that its replica of this half is so far behind that it is to be
// replaced by a snapshot. This leader can.
func (rep *localReplica) vetHistory(offer *wire.Absorb) *wire.Absorb {
	h := rep.host
	gc, right := h.maintainer.gc, h.replicas.Get(offer.Right.Group)
	if right == nil || !rep.replica.Leads() || !gc.LacksHistory(rep.state()) && !gc.LacksHistory(right.state()) ||
		rep.replica.Leadership().HasAllHistory(offer.Keeper) {
		return offer
	}
	rep.heldAt = h.node.Clock.Now()
	futile := *offer
	futile.FrozenAt = group.Position{}
	return &futile
}
