package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is how a replica that does not lead learns what is committed and stable.

const (
	// askAfter is how long a follower waits to hear that its tail is stable before it asks.
	askAfter = 400 * time.Millisecond
	// inUseFor is how long after an entry a group is worth the haste of an early pre-vote.
	inUseFor = 2 * time.Second
)

// following is what a replica keeps as a follower.
type following struct {
	progressAt clock.Instant // when the tail last began, shrank or was asked about
	wantedUpTo uint64        // the entries that a diverged replica is waiting for this one to apply

	redirect   plan.Nodes // where a leader last told this replica to send reads, for being far behind
	redirectAt clock.Instant
}

func (r *Replica) tickFollower() time.Duration {
	if r.election.CheckLeader(r.inUse()) {
		r.forgetLeader()
	}
	leader, peers, now := r.election.Leader(), r.node.Peers, r.node.Clock.Now()
	if leader == 0 {
		r.campaign()
		return Soon
	}
	me, named := r.state.Plan.Reader(r.node.Self)
	released := named && r.node.Leases.Released(r.state.ID, me.Since)
	// A leader with no entry of its own here is unproven: the first leader of a split may never take over.
	applied := r.state.Applied
	behind := len(r.tail.entries) > 0 || r.log.Header().Stable > applied.Index || applied.Term < r.Term()
	if now.Sub(r.following.progressAt) > askAfter && (behind || released) {
		r.following.progressAt = now
		r.out.Send(leader, wire.Control, r.notice(true))
		if released { // a new leader does not know, and would never add this reader afresh
			r.out.Send(leader, wire.Control, &wire.Release{Group: r.state.ID, Since: me.Since, Done: true})
		}
	}
	switch {
	case r.inUse() && peers.Health(leader).Alive() && peers.Contact(leader) != liveness.Fresh:
		return Soon
	case behind || released:
		return 4 * Soon
	case !peers.Health(leader).Alive():
		return Seldom
	}
	return 0
}

// inUse reports whether this replica votes in a group that has been written to of late.
func (r *Replica) inUse() bool {
	return r.node.Clock.Since(r.following.progressAt) < inUseFor && r.state.Plan.Voters.Has(r.node.Self)
}

// notice returns what this replica knows to be committed and stable.
func (r *Replica) notice(ask bool) *wire.Notice {
	if r.lead != nil {
		return r.lead.flow.Notice() // a leader has nothing to ask
	}
	header := r.log.Header()
	return &wire.Notice{Group: r.state.ID, Committed: r.log.At(header.Commit), Stable: header.Stable, Ask: ask}
}

func (r *Replica) receiveNotice(from plan.NodeID, n *wire.Notice) {
	if n.Committed.Term > r.Term() {
		r.StepDown() // Raft heeds no later term from a replica that was added behind this one's back
	}
	if n.Leads != 0 {
		if n.Leads != r.Term() || from != r.election.Leader() {
			r.follow(from, n.Leads, 0)
		}
		if n.Redirect != nil {
			r.following.redirect, r.following.redirectAt = n.Redirect.Readers.With(from), r.node.Clock.Now()
		}
		r.log.Trim(min(n.Keep, r.state.Applied.Index))
	} else if from == r.election.Leader() {
		r.forgetLeader()
	}
	r.learn(n.Committed, n.Stable)
	if !n.Ask {
		return
	}
	r.out.Send(from, wire.Control, r.notice(false))
	if f := r.follower(from); f != nil {
		f.Present()
	}
}

// vouch notes how much of this log a committed entry vouches for. Entries of one term come from one
// leader, so an earlier one of its term is on the same branch.
func (r *Replica) vouch(committed group.Position) {
	if upTo := r.log.At(min(committed.Index, r.log.Last().Index)); upTo.Term == committed.Term {
		r.vouched = max(r.vouched, upTo.Index)
	}
}

// adoptCommit commits as much of the log as has been vouched for.
func (r *Replica) adoptCommit() {
	r.vouch(r.heard)
	commit, upTo := r.log.Header().Commit, r.vouched
	if r.lead != nil || upTo <= commit {
		return
	}
	// Telling Raft ends any campaign, which is worth it only if the voters may have changed, or if a
	// diverged voter can be rebuilt only from a state that has these entries.
	e := r.election
	newVoters := slices.ContainsFunc(r.tail.reshapes, func(e *Entry) bool { return commit < e.Index && e.Index <= upTo })
	if e.Standing() && !newVoters && upTo > r.following.wantedUpTo {
		return
	}
	leader := e.Leader()
	if e.Standing() {
		e.Hurry()
	}
	r.follow(cmp.Or(leader, hearsay), r.Term(), upTo)
	if leader == 0 {
		_ = r.raft.ForgetLeader()
	}
	r.drain()
}
