package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A copy is caught up while it is at most this much later than its round trip explains.
	caughtUpWithin = 200 * time.Millisecond
	// A voter or reader that lags by more than this is fed in the background, so as not to crowd out others.
	stragglerAfter = time.Second
	// A standby yields to other traffic once it is this far behind the voters, and for a while after.
	yieldAfter, yieldFor = 250 * time.Millisecond, 3 * time.Second

	// A standby's entries are sent early once there are this many bytes of them.
	batchBytes = 64 << 10

	signpostLasts = 600 * time.Millisecond

	// Entries are sent again after this long without progress, and then ever more seldom.
	minNudge, maxNudge = 150 * time.Millisecond, 2 * time.Second
	// A reader that had to be released is not taken back for this long, and then for ever longer.
	minShun, maxShun = time.Second, 16 * time.Second
)

// laneLimits is how much may wait on a lane before appends are held back. Held appends share the
// log's memory, and can be dropped without waste if the copy is given up on.
var laneLimits = [wire.Lanes]int{wire.Log: 8 << 20, wire.Bulk: 1 << 20}

// A lag measures how long something takes to reach the end of the log, one entry at a time.
type lag struct {
	target uint64
	since  clock.Instant // zero while it is at the end
	last   time.Duration
}

func (l *lag) update(reached, end uint64, now clock.Instant) {
	switch {
	case reached >= end:
		*l = lag{}
	case l.since == 0:
		l.target, l.since = end, now
	case reached >= l.target:
		*l = lag{target: end, since: now, last: now.Sub(l.since)}
	}
}

func (l *lag) at(now clock.Instant) time.Duration {
	if l.since == 0 {
		return 0
	}
	return max(l.last, now.Sub(l.since))
}

// A follower is a leader's record of another copy.
type follower struct {
	id    plan.NodeID
	match uint64 // it has acknowledged the log up to here, in this term
	lag   lag
	told  uint64 // the stable index last announced to it

	held      []*wire.Raft // appends waiting for room on the lane; bounded by Raft's window
	lastBytes int          // the size of the last of them
	awaited   uint64       // the last entry that its own site waits for
	tell      bool         // it is due a notice, if there is news
	probing   bool         // the next append matters even if it is empty
	missing   bool         // its node says that it has no copy
	declined  bool         // it has said so since it last took an entry
	proven    bool         // it has caught up at least once in this term

	yieldUntil   clock.Instant
	signpostedAt clock.Instant
	tendedAt     clock.Instant
	progressAt   clock.Instant
	queriedAt    clock.Instant // its rollback check last asked about the log then
	nudgeAfter   time.Duration

	chasedAt  clock.Instant // when it was first asked to stop reading
	released  plan.Epoch    // it has promised that its readers up to this one have stopped
	shunUntil clock.Instant
	shunFor   time.Duration
}

func (l *leadership) enlist(copies plan.Nodes, node *Node) {
	for _, id := range copies {
		if id != node.Self && l.find(id) == nil {
			node.Peers.Watch(id)
			now := node.Clock.Now()
			l.followers = append(l.followers, &follower{id: id, probing: true, tendedAt: now, progressAt: now})
		}
	}
}

func (l *leadership) find(id plan.NodeID) *follower {
	for _, f := range l.followers {
		if f.id == id {
			return f
		}
	}
	return nil
}

// follower returns the record of another copy, or nil unless this one leads.
func (r *Replica) follower(id plan.NodeID) *follower {
	if r.lead == nil {
		return nil
	}
	return r.lead.find(id)
}

func (f *follower) noteReleased(since plan.Epoch, now clock.Instant) {
	if since <= f.released {
		return
	}
	if now.Sub(f.shunUntil) > 2*maxShun {
		f.shunFor = 0
	}
	f.shunFor = min(max(2*f.shunFor, minShun), maxShun)
	f.released, f.shunUntil = since, now.Add(f.shunFor)
}

func (r *Replica) acknowledged(f *follower, m *wire.Raft) {
	f.missing = false
	f.progressAt, f.nudgeAfter = r.node.Clock.Now(), 0
	if m.Reject {
		f.probing = true
		return
	}
	f.declined = f.declined && m.Index <= f.match
	f.match = max(f.match, m.Index)
	f.proven = f.proven || (f.lag.since != 0 && f.match >= f.lag.target) || f.match >= r.tail.last()
}

// Lag returns how far a copy is behind the end of the leader's log, its round trip included, and
// whether it counts as caught up.
func (r *Replica) Lag(id plan.NodeID) (lag time.Duration, caughtUp bool) {
	f := r.follower(id)
	if f == nil {
		return 0, id == r.node.Self
	}
	lag = f.lag.at(r.node.Clock.Now())
	allowed := caughtUpWithin + max(r.node.Peers.RTT(id), r.lead.commit.at(r.node.Clock.Now()))
	return lag, f.proven && !f.missing && lag <= allowed && r.node.Peers.Alive(id)
}

// Owed returns about how many bytes of the log a replica has yet to acknowledge, or false if the log
// cannot bring it up to date.
func (r *Replica) Owed(id plan.NodeID) (bytes int, fromLog bool) {
	f, base, last := r.follower(id), r.log.Base().Index, r.log.Last().Index
	if f == nil || f.match >= last {
		return 0, true
	}
	if f.missing || f.match < base {
		return 0, false
	}
	return int(float64(r.log.Bytes()) * float64(last-f.match) / float64(last-base)), true
}

// Outruns reports whether this leader is getting far ahead of a copy that is in working order.
func (r *Replica) Outruns() bool {
	const aheadBytes = 8 << 20
	long := r.log.Bytes()+r.tail.bytes > aheadBytes // the log is kept for the slowest copy
	return slices.ContainsFunc(r.lead.followers, func(f *follower) bool {
		lag, trip := f.lag.at(r.node.Clock.Now()), r.node.Peers.RTT(f.id)
		lost := f.match < r.log.Base().Index && lag > trip+caughtUpWithin // it needs a snapshot
		behind := lost || long && lag > trip+caughtUpWithin/2
		return behind && r.state.Plan.Copies.Has(f.id) && r.node.Peers.Alive(f.id) && !r.node.Peers.Ailing(f.id)
	})
}

// Holds reports whether a copy has told this leader that it has the log up to index.
func (r *Replica) Holds(id plan.NodeID, index uint64) bool {
	if id == r.node.Self {
		return r.committed >= index
	}
	f := r.follower(id)
	return f != nil && f.match >= index
}

// SetBackground has a leader feed some replicas with only the bandwidth that other traffic leaves, for the
// rest of its term. It affects only speed.
func (r *Replica) SetBackground(nodes plan.Nodes) {
	if r.lead != nil {
		r.lead.background = nodes
	}
}

// laneTo returns the lane for a copy's entries. A standby gets the quick one too: its site's writes
// end when it has them, and it may be wanted as a reader at any moment. But a copy that falls behind
// on a full link yields to other traffic until it has caught up, and a standby is the first to.
func (r *Replica) laneTo(f *follower) wire.Lane {
	p, now := r.state.Plan, r.node.Clock.Now()
	_, reads := p.Reader(f.id)
	late := f.lag.at(now) - r.lead.commit.at(now)
	switch {
	case r.lead.background.Has(f.id):
		return wire.Bulk
	case !reads && !f.proven && r.node.LinkFull(f.id):
		return wire.Bulk // a new leader does not yet know how far behind it is
	case (reads || p.Votes(f.id)) && late < stragglerAfter:
		return wire.Log
	case late > yieldAfter && (now < f.yieldUntil || r.node.LinkFull(f.id) || r.backedUp(f, late)):
		f.yieldUntil = now.Add(yieldFor)
	}
	if now < f.yieldUntil {
		return wire.Bulk
	}
	return wire.Log
}

// backedUp tells of a full link that is shared so fairly that heartbeats do not notice. A burst of
// large entries fills a lane too, and a copy that yields for that is left further behind than ever.
func (r *Replica) backedUp(f *follower, late time.Duration) bool {
	return late > 2*stragglerAfter && r.node.Out.Queued(f.id, wire.Log) > laneLimits[wire.Bulk]/2
}

func (r *Replica) sendAppend(f *follower, m *wire.Raft) {
	if len(m.Entries) == 0 && !f.probing {
		return // it only brings the commit index, which a notice does without asking for an answer
	}
	f.probing = false
	if r.node.Peers.Suspect(f.id) {
		r.giveUpOn(f)
		return
	}
	if size := f.hold(m); size > batchBytes || len(m.Entries) == 0 || m.Index < f.awaited || r.hasRole(f) {
		r.sendHeld(f)
	}
}

// hold queues an append, as part of the last if it follows on, and returns the size of that one.
func (f *follower) hold(m *wire.Raft) int {
	if n := len(f.held); n > 0 && len(m.Entries) > 0 {
		last := f.held[n-1]
		if f.lastBytes < batchBytes && last.Index+uint64(len(last.Entries)) == m.Index {
			last.Entries, last.Commit = append(last.Entries, m.Entries...), m.Commit
			f.lastBytes += sizeOf(m)
			return f.lastBytes
		}
	}
	m.Entries = slices.Clip(m.Entries) // they are Raft's
	f.held, f.lastBytes = append(f.held, m), sizeOf(m)
	return f.lastBytes
}

func sizeOf(m *wire.Raft) (size int) {
	for _, e := range m.Entries {
		size += len(e.Data)
	}
	return size
}

// hasRole reports whether anything may wait for a copy. One that is a mere standby gets its entries
// once a tick, or along with one of its own site's, which spares it most of its packets and syncs.
func (r *Replica) hasRole(f *follower) bool {
	p := r.state.Plan
	_, reads := p.Reader(f.id)
	return reads || p.Votes(f.id) || len(r.tail.reshapes) > 0
}

func (r *Replica) giveUpOn(f *follower) {
	f.held = nil
	r.raft.ReportUnreachable(uint64(f.id))
}

func (r *Replica) sendHeld(f *follower) {
	lane, sent := r.laneTo(f), 0
	for ; sent < len(f.held) && r.node.Out.Queued(f.id, lane) < laneLimits[lane]; sent++ {
		r.node.Out.SendLarge(f.id, lane, f.held[sent], sizeOf(f.held[sent]))
		f.tell = true
	}
	clear(f.held[:sent])
	if sent == len(f.held) {
		f.held = f.held[:0]
	} else {
		f.held = f.held[sent:]
	}
}

// announce tells each copy what has become stable, behind the entries themselves.
func (r *Replica) announce() {
	l, header, now := r.lead, r.log.Header(), r.node.Clock.Now()
	l.commit.update(header.Commit, r.tail.last(), now)
	var notice *wire.Notice
	for _, f := range l.followers {
		if f.lag.since == 0 {
			f.progressAt = now
		}
		f.lag.update(f.match, r.tail.last(), now)
		r.signpost(f)
		// Only a copy that serves reads is in a hurry to know.
		_, reads := r.state.Plan.Reader(f.id)
		tell := f.tell || reads || l.reshaped || len(r.state.Plan.Readers) == 0
		f.tell = false
		if !tell || f.told >= header.Stable || len(f.held) > 0 || r.node.Peers.Suspect(f.id) {
			continue
		}
		if notice == nil {
			notice = r.notice(false)
		}
		f.told = header.Stable
		r.node.Out.Send(f.id, r.laneTo(f), notice)
	}
	l.reshaped = false
}

// signpost tells a copy that is far behind, ahead of its entries, who leads and reads now. It still
// takes its site's requests, and its own log would send them to the wrong place.
func (r *Replica) signpost(f *follower) {
	now := r.node.Clock.Now()
	if f.lag.at(now) < stragglerAfter/2 || now.Sub(f.signpostedAt) < signpostLasts/4 || r.node.Peers.Suspect(f.id) {
		return
	}
	f.signpostedAt = now
	notice := r.notice(false)
	notice.Readers = r.state.Plan.ReaderNodes().With(r.node.Self)
	r.node.Out.Send(f.id, wire.Client, notice)
}

// tend keeps a copy catching up, and reports whether it still has to.
func (r *Replica) tend(f *follower) bool {
	if r.node.Peers.Suspect(f.id) {
		f.told, f.nudgeAfter = 0, 0
		r.giveUpOn(f)
		return false
	}
	if r.node.Peers.Lost(f.id, f.tendedAt) {
		f.told, f.nudgeAfter, f.progressAt = 0, 0, 0
		// It would take a round trip of the longer way to say what it has missed.
		if f.match > 0 && f.match >= r.log.Base().Index {
			r.resend(f, f.match)
		}
	}
	f.tell, f.tendedAt = true, r.node.Clock.Now()
	if f.match >= r.tail.last() && !f.missing {
		return false
	}
	r.sendHeld(f)
	if len(f.held) > 0 {
		f.progressAt = r.node.Clock.Now()
		return true
	}
	if r.node.Clock.Since(f.progressAt) > r.node.Peers.RTT(f.id)+max(f.nudgeAfter, minNudge) {
		// An answer to a heartbeat is what makes Raft find out where a copy's log ends.
		f.progressAt, f.probing = r.node.Clock.Now(), true
		f.nudgeAfter = min(2*max(f.nudgeAfter, minNudge), maxNudge)
		r.step(f.id, raftMessage(raftpb.MsgHeartbeatResp, r.Term()))
	}
	// A copy that has been removed and added again may have less than it once acknowledged.
	base := r.log.Base().Index
	if f.missing || (f.match < base || f.nudgeAfter > 0) && r.next(f.id) <= base {
		r.owner.NeedsSnapshot(f.id)
	}
	return true
}

// next returns the index that Raft would send a copy next.
func (r *Replica) next(id plan.NodeID) (next uint64) {
	r.raft.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other == uint64(id) {
			next = progress.Next
		}
	})
	return next
}

// ShedLog lets go of the applied entries that are kept for copies which lag. They will need snapshots.
// The newest few stay, for the healthy copies that the next leader will find a moment behind.
func (r *Replica) ShedLog() {
	applied, base := r.state.Applied.Index, r.log.Base().Index
	r.log.Trim(applied - min(max((applied-base)/8, 4), applied-base))
	if r.lead == nil {
		return
	}
	for _, f := range r.lead.followers {
		if len(f.held) > 0 {
			r.giveUpOn(f)
		}
	}
}

// ForgoLog has a leader keep only the log that is needed by the copies which keep up.
func (r *Replica) ForgoLog() {
	keep := r.state.Applied.Index
	for _, f := range r.lead.followers {
		if lag, _ := r.Lag(f.id); f.proven && lag < 2*stragglerAfter && r.node.Peers.Alive(f.id) {
			keep = min(keep, f.match)
		} else if len(f.held) > 0 {
			r.giveUpOn(f)
		}
	}
	r.log.Trim(keep)
}
