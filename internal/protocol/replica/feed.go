package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file sends a leader's log to its followers: on which lane, how much at a time, and when again.
//
// The appends that the Raft library makes are discarded. It pushes them as far as a fixed window allows, and
// repeats them whenever it is in doubt, and both feed a queue behind a full link. Raft's safety asks only that an
// append be a true piece of the leader's log, with its term and no more than its commit index.

const (
	// A learner's entries are sent before the next tick once there are this many bytes of them.
	batchBytes = 64 << 10
	// minAppendBytes keeps the framing small beside the entries, however many groups share a lane.
	minAppendBytes = 2 << 10
	// maxInflightBytes allows about 50 MB/s for one group across a WAN.
	maxInflightBytes = 8 << 20
	// The window of a learner, or of a follower that is behind, starts at this and grows by what it acknowledges, as in
	// TCP's slow start. Its backlog would otherwise go in one burst, which a deep buffer swallows before anybody
	// knows that the link is thin.
	firstInflightBytes = 256 << 10
	// probeBytes may be sent on a guess about where a follower's log ends.
	probeBytes = 16 << 10

	// A follower is asked what it has after this long without progress, and then ever more seldom.
	minNudge, maxNudge = 150 * time.Millisecond, 2 * time.Second

	// maxBacklog is how long entries may wait for room on the way to a majority, before new writes are held back.
	maxBacklog = 300 * time.Millisecond
)

// A route is the way that a follower's entries take.
type route struct {
	via  plan.NodeID // the relay, or zero
	lane wire.Lane   // on which they reach the follower
}

var direct = route{lane: wire.Log}

// ownLane returns the lane for the small messages that the leader sends a follower itself.
func (w route) ownLane() wire.Lane {
	if w.via != 0 {
		return wire.Log
	}
	return w.lane
}

// SetBackground has a leader feed some replicas with only the bandwidth that other traffic leaves, for the
// rest of its term. None of them reads meanwhile. It affects only speed.
func (r *Replica) SetBackground(nodes plan.Nodes) {
	if l := r.lead; l != nil {
		if l.directed = true; !slices.Equal(l.background, nodes) {
			l.background, l.restless = nodes, true
			r.out.Wake = true
		}
	}
}

// LaneTo returns the lane on which a leader wants to feed another replica. That is Bulk for a replica in the
// background, unless the group is waiting for it.
func (r *Replica) LaneTo(id plan.NodeID) wire.Lane {
	if f := r.follower(id); f != nil {
		return r.laneTo(f)
	}
	return wire.Bulk
}

func (r *Replica) laneTo(f *follower) wire.Lane {
	if r.inBackground(f) && !r.waitsFor(f) {
		return wire.Bulk
	}
	return wire.Log
}

// inBackground is the controller's choice. Until it has made one in this term, a learner behind a thin link
// is in the background unless it is known to keep up.
func (r *Replica) inBackground(f *follower) bool {
	if r.lead.directed {
		return r.lead.background.Has(f.id)
	}
	if r.hasRole(f) || !r.node.Links.Full(f.id) {
		return false
	}
	lag, caughtUp := r.Lag(f.id)
	return !f.proven || lag > stragglerAfter || f.lane == wire.Bulk && !caughtUp
}

// waitsFor reports whether the group cannot do without a follower that is in the background.
func (r *Replica) waitsFor(f *follower) bool {
	l, p := r.lead, r.committedPlan()
	if f.id == l.transferTarget || f.id == l.successor || f.id == r.Goal().Leader {
		return true
	}
	for _, p := range []*plan.Plan{r.stablePlan(), r.Newest()} {
		if reader, reads := p.Reader(f.id); reads && !r.excused(reader, p) {
			return true
		}
	}
	// A voter that has been away is no substitute for this one until it has caught up.
	foreground := func(other *follower) bool {
		behind := other.match < f.match && other.lag.at(r.node.Clock.Now()) > r.tripTo(other)+caughtUpWithin
		return !l.background.Has(other.id) && r.usable(other) && !behind
	}
	return p.Voters.Has(f.id) && !r.majority(p.Voters, foreground) ||
		p.Outgoing.Has(f.id) && !r.majority(p.Outgoing, foreground)
}

// usable reports whether a follower can be expected to acknowledge what it is sent.
func (r *Replica) usable(f *follower) bool { return r.node.Peers.Well(f.id) && !r.needsSnapshot(f) }

func (r *Replica) needsSnapshot(f *follower) bool { return f.missing || f.sent < r.log.Base().Index }

// majority reports whether this leader and the followers that count are a majority of some voters.
func (r *Replica) majority(voters plan.Nodes, counts func(*follower) bool) bool {
	n := 0
	for _, id := range voters {
		if id == r.node.Self || counts(r.follower(id)) {
			n++
		}
	}
	return n >= voters.Majority()
}

// hasRole reports whether a follower votes or reads.
func (r *Replica) hasRole(f *follower) bool {
	_, reads := r.state.Plan.Reader(f.id)
	return reads || r.state.Plan.Votes(f.id)
}

// Congested reports whether a leader should hold back new writes, because its links have more of its entries
// to carry than they can in maxBacklog, or because it is emptying them in order to hand over.
func (r *Replica) Congested() bool {
	backlogged := false
	keepsUp := func(f *follower) bool {
		out := r.node.Lanes
		if f.via == 0 && out.Slow(f.id, f.lane) && r.usable(f) {
			allowed := out.Share(f.id, f.lane) * int(maxBacklog/outbox.QueueTime)
			if r.tail.bytesAfter(f.sent) > allowed || f.waiting && f.sent < r.tail.applied {
				backlogged = true
				return false
			}
		}
		return f.via == 0 && r.usable(f)
	}
	return r.lead.successor != 0 || !r.majority(r.state.Plan.Voters, keepsUp) && backlogged
}

// feedAll sends each follower what is due. A mere learner gets its entries once a tick, or along with one that
// its own site waits for, which spares it most of its packets and syncs.
func (r *Replica) feedAll() {
	last := r.log.Last().Index
	for _, f := range r.lead.followers {
		if f.sent >= last {
			continue
		}
		if r.hasRole(f) || len(r.tail.reshapes) > 0 || r.tail.bytesAfter(f.sent) > batchBytes {
			f.due = max(f.due, last)
		}
		r.feed(f)
	}
}

// flushFollowers sends all that has been proposed, even to learners, as far as there is room.
func (r *Replica) flushFollowers() {
	for _, f := range r.lead.followers {
		f.due = r.tail.last()
	}
	r.drain()
}

// feed sends a follower entries until it has those that are due, or something says to wait.
func (r *Replica) feed(f *follower) {
	for f.sent < min(f.due, r.log.Last().Index) && r.takeRoute(f) && r.mayFeed(f) && r.windowOpen(f) {
		invariant.Check(r.Term() == r.lead.term, "a leader sends its log only in its own term")
		send := r.sendAppend
		if f.via != 0 {
			send = r.sendOrder
		}
		if f.probing && f.lane == wire.Bulk {
			r.ask(f) // nobody waits for it, so nothing is sent on a guess
			return
		}
		entries := send(f)
		if len(entries) == 0 {
			return
		}
		f.noteSent(f.sent+uint64(len(entries)), sizeOf(entries))
		f.tell = true
	}
}

// sendAppend sends a follower its next entries if its lane has room, and returns them.
func (r *Replica) sendAppend(f *follower) []*raftpb.Entry {
	out := r.node.Lanes
	if !r.out.HasRoom(out, f.id, f.lane) {
		f.waiting = true
		r.out.AwaitRoom(f.id, f.lane)
		return nil
	}
	size := min(out.Share(f.id, f.lane)/2, r.windowOf(f)-f.bytes)
	if f.probing && out.Slow(f.id, f.lane) {
		size = min(size, probeBytes)
	}
	m := r.appendAfter(f.sent, r.lead.term, r.log.Header().Commit)
	m.Entries = r.entries(f.sent, r.log.Last().Index, size)
	r.out.SendPaced(f.id, f.lane, m, sizeOf(m.Entries))
	return m.Entries
}

// sendOrder has a follower's relay pass on the next entries that it has been sent, and returns them.
func (r *Replica) sendOrder(f *follower) []*raftpb.Entry {
	by := r.follower(f.via)
	if by == nil || by.sent <= f.sent {
		return nil
	}
	entries := r.entries(f.sent, by.sent, math.MaxInt)
	r.order(f, f.sent, f.sent+uint64(len(entries)))
	return entries
}

// entries returns the first of the entries after one index and up to another: about size bytes, and at least one.
func (r *Replica) entries(after, upTo uint64, size int) []*raftpb.Entry {
	entries, err := r.log.Entries(after+1, upTo+1, uint64(min(max(size, minAppendBytes), r.node.Knobs.MaxAppendBytes)))
	invariant.Check(err == nil, "only entries that are in the log are sent")
	return entries
}

func (r *Replica) mayFeed(f *follower) bool {
	if successor := r.lead.successor; successor != 0 && successor != f.id {
		return false // it will get the rest from the next leader
	}
	return !f.waiting && !r.needsSnapshot(f) && !r.node.Peers.Suspect(f.id) && r.committedPlan().Replicas.Has(f.id)
}

func (r *Replica) windowOpen(f *follower) bool {
	if f.probing && (f.bytes >= probeBytes || f.asked && f.lane == wire.Bulk) {
		return false
	}
	return f.bytes < r.windowOf(f) && len(f.inflight) < r.node.Knobs.MaxInflightAppends
}

// windowOf returns how many bytes a follower may have in flight.
func (r *Replica) windowOf(f *follower) int {
	if r.hasRole(f) && f.sent >= r.tail.applied {
		return maxInflightBytes
	}
	return min(firstInflightBytes+f.earned, maxInflightBytes)
}

// takeRoute moves a follower to the route that it should have, and reports whether it is on that one.
//
// An append that overtook another would be rejected, so the old route must empty first. But Bulk or a relay can
// take very long over that. Then what is on the way is sent again, from its start.
func (r *Replica) takeRoute(f *follower) bool {
	wanted, now := route{lane: r.laneTo(f)}, r.node.Clock.Now()
	if f.relay != 0 && r.mayBeRelayed(f) {
		wanted.via = f.relay
	}
	if wanted != f.route && len(f.inflight) > 0 {
		f.leavingAt = cmp.Or(f.leavingAt, now)
		timeout := stragglerAfter
		if r.waitsFor(f) || f.via != 0 && !r.node.Peers.Well(f.via) {
			timeout = r.tripTo(f) + minNudge
		}
		if f.route == direct || now.Sub(f.leavingAt) < timeout {
			return false
		}
		if f.rewind(); f.via != 0 {
			r.order(f, r.log.Base().Index, r.log.Base().Index) // this replaces what the relay has yet to send
		}
	}
	f.waiting = f.waiting && wanted == f.route
	f.route, f.leavingAt = wanted, 0
	return true
}

// appendAfter returns an append with no entries yet.
func (r *Replica) appendAfter(index, term, commit uint64) *wire.Raft {
	return &wire.Raft{
		Group: r.state.ID, Type: uint8(raftpb.MsgApp), Term: term, Commit: commit,
		Index: index, LogTerm: r.log.At(index).Term,
	}
}

func sizeOf(entries []*raftpb.Entry) (size int) {
	const framing = 8
	for _, e := range entries {
		size += len(e.Data) + framing
	}
	return size
}

// ask has a follower say whether it has all that it has been sent. The question follows the entries along the same
// route, so however slow that is, the answer is no only if some were lost.
func (r *Replica) ask(f *follower) {
	index := max(f.sent, r.log.Base().Index)
	if f.via != 0 && len(f.inflight) > 0 {
		r.order(f, index, index)
	} else {
		r.out.Send(f.id, f.ownLane(), r.appendAfter(index, r.lead.term, r.log.Header().Commit))
	}
	f.noteAsked(index)
}

// acknowledged takes in a follower's answer to an append.
func (r *Replica) acknowledged(f *follower, m *wire.Raft) {
	f.missing = false
	if m.Reject {
		// The follower's entry at the hint has LogTerm, so none of a later term can match it or those before it.
		hint := min(m.RejectHint, r.log.Last().Index)
		for m.LogTerm > 0 && r.log.At(hint).Term > m.LogTerm {
			hint--
		}
		if f.noteRejected(m.Index, hint) {
			f.progressAt = r.node.Clock.Now()
		}
		return
	}
	if m.Index > f.match {
		f.declined, f.progressAt, f.nudgeAfter = false, r.node.Clock.Now(), 0
	}
	if f.noteAcknowledged(m.Index); f.match >= r.tail.last() {
		f.earned = 0
	}
	f.proven = f.proven || (f.lag.since != 0 && f.match >= f.lag.target) || f.match >= r.tail.last()
}

// tend keeps a follower catching up, and reports whether it still has to.
func (r *Replica) tend(f *follower) bool {
	peers, now := r.node.Peers, r.node.Clock.Now()
	if peers.Lost(f.id, f.tendedAt) {
		// It would take a round trip to hear what it has missed. If that is nothing, one append is wasted.
		f.told, f.nudgeAfter, f.progressAt = 0, 0, 0
		if f.match == 0 || f.match >= r.log.Base().Index {
			f.rewind()
		}
		if peers.Suspect(f.id) {
			return false
		}
	}
	f.tell, f.tendedAt, f.due = f.tell || !f.waiting, now, r.tail.last()
	if f.match >= r.tail.last() && !f.missing {
		return false
	}
	f.relay = r.chooseRelay(f)
	r.takeRoute(f)
	r.feed(f)
	switch {
	case f.waiting && len(f.inflight) == 0:
		f.progressAt = now
	case now.Sub(f.progressAt) > r.tripTo(f)+max(f.nudgeAfter, minNudge):
		f.progressAt, f.nudgeAfter = now, min(2*max(f.nudgeAfter, minNudge), maxNudge)
		if r.ask(f); f.via != 0 && len(f.inflight) > 0 && f.nudgeAfter == maxNudge {
			f.directUntil = now.Add(directFor)
		}
	}
	if r.needsSnapshot(f) {
		r.out.Snapshots = append(r.out.Snapshots, f.id)
	}
	return true
}
