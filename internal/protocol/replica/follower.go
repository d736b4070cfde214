package replica

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A replica is caught up while it is at most this much later than its round trip explains.
	caughtUpWithin = 200 * time.Millisecond
	// A replica that lags by more than this is far behind.
	stragglerAfter = time.Second

	// RedirectLasts is how long a replica counts as far behind, once its leader has said so.
	RedirectLasts = 600 * time.Millisecond

	// A reader that had to be released is not taken back for this long, and then for ever longer.
	minBackoff, maxBackoff = time.Second, 16 * time.Second
)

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

// A follower is a leader's record of another replica.
type follower struct {
	id plan.NodeID
	flow
	lag  lag
	told uint64 // the stable index last announced to it

	route                     // that its entries take now
	leavingAt   clock.Instant // since when it has been waiting for that to empty, so as to take another
	relay       plan.NodeID   // that it is to have whenever no write waits for it
	directUntil clock.Instant // it has none before this
	waiting     bool          // for its turn on the lane
	due         uint64        // entries up to here are sent at once, and later ones may wait for the next tick
	tell        bool          // it is due a notice, if there is news
	missing     bool          // its node says that it has no replica
	declined    bool          // it has said so since it last took an entry
	proven      bool          // it has caught up at least once in this term

	redirectedAt clock.Instant
	tendedAt     clock.Instant
	progressAt   clock.Instant
	queriedAt    clock.Instant // its rollback check last asked about the log then
	nudgeAfter   time.Duration

	chasedAt     clock.Instant // when it was first asked to stop reading
	released     plan.Epoch    // it has promised that its readers up to this one have stopped
	backoffUntil clock.Instant
	backoff      time.Duration
}

// enlist makes a record for each of some replicas that has none.
//
// A new leader guesses that the others' logs are as long as its own was. But one that missed the old leader's
// last entries would take a round trip to say so, so a short tail is sent again where bytes are cheap.
func (r *Replica) enlist(replicas plan.Nodes) {
	l, now := r.lead, r.node.Clock.Now()
	for _, id := range replicas {
		if id == r.node.Self || l.find(id) != nil {
			continue
		}
		r.out.Watch(id)
		f := &follower{id: id, route: direct, tendedAt: now, progressAt: now}
		if r.tail.bytes < probeBytes && !r.node.Links.Full(id) {
			f.restart(r.tail.applied)
		} else {
			f.restart(r.log.Last().Index - 1)
		}
		l.followers = append(l.followers, f)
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

// follower returns the record of another replica, or nil unless this one leads.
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
	if now.Sub(f.backoffUntil) > 2*maxBackoff {
		f.backoff = 0
	}
	f.backoff = min(max(2*f.backoff, minBackoff), maxBackoff)
	f.released, f.backoffUntil = since, now.Add(f.backoff)
}

// Lag returns how far a replica is behind the end of the leader's log, its round trip included, and
// whether it counts as caught up.
func (r *Replica) Lag(id plan.NodeID) (lag time.Duration, caughtUp bool) {
	f := r.follower(id)
	if f == nil {
		return 0, id == r.node.Self
	}
	lag = f.lag.at(r.node.Clock.Now())
	allowed := caughtUpWithin + max(r.tripTo(f), r.lead.commit.at(r.node.Clock.Now()))
	return lag, f.proven && !f.missing && lag <= allowed && r.node.Peers.Alive(id)
}

// Owed returns about how many bytes of the log a replica has yet to be sent, or false if the log cannot bring
// it up to date.
func (r *Replica) Owed(id plan.NodeID) (bytes int, fromLog bool) {
	f, base, last := r.follower(id), r.log.Base().Index, r.log.Last().Index
	switch {
	case f != nil && r.needsSnapshot(f):
		return 0, false
	case f == nil || f.sent >= last:
		return 0, true
	}
	return int(float64(r.log.Bytes()) * float64(last-f.sent) / float64(last-base)), true
}

// Outruns reports whether this leader is getting far ahead of a replica that is in working order.
func (r *Replica) Outruns() bool {
	const aheadBytes = 8 << 20
	long := r.log.Bytes()+r.tail.bytes > aheadBytes // the log is kept for the slowest replica
	return slices.ContainsFunc(r.lead.followers, func(f *follower) bool {
		lag, trip := f.lag.at(r.node.Clock.Now()), r.tripTo(f)
		lost := f.match < r.log.Base().Index && lag > trip+caughtUpWithin // it needs a snapshot
		behind := lost || long && lag > trip+caughtUpWithin/2
		return behind && r.state.Plan.Replicas.Has(f.id) && r.node.Peers.Alive(f.id) && !r.node.Peers.Degraded(f.id)
	})
}

// OutrunsLink reports whether this leader has more to send some replica than that one's link can soon carry.
func (r *Replica) OutrunsLink() bool {
	const soon = 250 * time.Millisecond
	return slices.ContainsFunc(r.lead.followers, func(f *follower) bool {
		capacity := r.node.Links.Capacity(f.id)
		if out := r.node.Lanes; capacity == 0 && out.Slow(f.id, f.lane) { // it takes a second or two to learn
			capacity = float64(out.Share(f.id, f.lane)) / outbox.QueueTime.Seconds()
		}
		if capacity == 0 || !r.state.Plan.Replicas.Has(f.id) || r.node.Peers.DownFor(f.id) > stragglerAfter {
			return false
		}
		owed, fromLog := r.Owed(f.id)
		owed += f.bytes + r.tail.bytesAfter(r.log.Last().Index)
		return !fromLog || float64(owed) > capacity*(r.tripTo(f)+soon).Seconds()
	})
}

// Holds reports whether a replica has told this leader that it has the log up to index.
func (r *Replica) Holds(id plan.NodeID, index uint64) bool {
	if id == r.node.Self {
		return r.committed >= index
	}
	f := r.follower(id)
	return f != nil && f.match >= index
}

// announce tells each replica what has become stable, behind the entries themselves.
func (r *Replica) announce() {
	l, header, now := r.lead, r.log.Header(), r.node.Clock.Now()
	l.commit.update(header.Commit, r.tail.last(), now)
	var notice *wire.Notice
	for _, f := range l.followers {
		if f.lag.since == 0 {
			f.progressAt = now
		}
		f.lag.update(f.match, r.tail.last(), now)
		r.sendRedirect(f)
		// Only a replica that serves reads is in a hurry to know.
		_, reads := r.state.Plan.Reader(f.id)
		dropped := !r.Newest().Replicas.Has(f.id) // it is fed no more, and its record is kept only until it is told
		tell := f.tell || reads || dropped || f.sent >= header.Stable && (l.reshaped || len(r.state.Plan.Readers) == 0)
		f.tell = false
		if !tell || f.told >= header.Stable || r.node.Peers.Suspect(f.id) {
			continue
		}
		if notice == nil {
			notice = r.notice(false)
		}
		f.told = header.Stable
		r.out.Send(f.id, f.ownLane(), notice)
	}
	l.reshaped = false
}

// sendRedirect tells a replica that is far behind, ahead of its entries, who leads and reads now. It still
// takes its site's requests, and its own log would send them to the wrong place.
func (r *Replica) sendRedirect(f *follower) {
	now := r.node.Clock.Now()
	if f.lag.at(now) < stragglerAfter/2 || now.Sub(f.redirectedAt) < RedirectLasts/4 || r.node.Peers.Suspect(f.id) {
		return
	}
	f.redirectedAt = now
	notice := r.notice(false)
	notice.Redirect = new(r.state.Descriptor())
	r.out.Send(f.id, r.node.Lanes.AckLane(f.id), notice)
}

// ShedLog lets go of the applied entries that are kept for replicas which lag. They will need snapshots.
// The newest few stay, for the healthy replicas that the next leader will find a moment behind.
func (r *Replica) ShedLog() {
	applied, base := r.state.Applied.Index, r.log.Base().Index
	r.log.Trim(applied - min(max((applied-base)/8, 4), applied-base))
}

// ForgoLog has a leader keep only the log that is needed by the replicas which keep up. Those that
// a new leader has yet to hear from are taken to.
func (r *Replica) ForgoLog() {
	keep := r.state.Applied.Index
	for _, f := range r.lead.followers {
		if lag, _ := r.Lag(f.id); lag < 2*stragglerAfter && r.node.Peers.Alive(f.id) {
			keep = min(keep, f.match)
		}
	}
	r.log.Trim(keep)
}
