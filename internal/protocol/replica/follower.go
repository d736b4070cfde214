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

const (
	// askAfter is how long a follower waits to hear that its tail is stable before it asks.
	askAfter = 400 * time.Millisecond
	// inUseFor is how long after its last entry a group counts as in use. Only such a group begins its pre-vote
	// before its leader is suspected, since doing that for every idle group would make each hiccup costly.
	inUseFor = 2 * time.Second
)

// A follower finds out from other replicas what is committed and stable, and notices when its leader has failed.
type follower struct {
	*consensus
	wantedUpTo uint64 // the entries that a diverged replica is waiting for this one to apply

	redirect   plan.Nodes // where a leader last told this replica to send reads, for being far behind
	redirectAt clock.Instant

	arrival arrival
}

// tick campaigns if the leader has failed, and asks it for news that is overdue. It returns the time to the next tick.
func (f *follower) tick() time.Duration {
	if f.election.CheckLeader(f.inUse()) {
		f.forgetLeader()
	}
	leader, peers, now := f.election.Leader(), f.node.Peers, f.node.Clock.Now()
	if leader == 0 {
		f.campaign()
		return Soon
	}
	me, named := f.state.Plan.Reader(f.node.Self)
	released := named && f.node.Leases.Released(f.state.ID, me.Since)
	// A leader with no entry of its own here is unproven: the first leader of a split may never take over.
	applied := f.state.Applied
	behind := len(f.tail.entries) > 0 || f.stable() > applied.Index || applied.Term < f.Term()
	if now.Sub(f.progressAt) > f.node.Patience(askAfter) && (behind || released) {
		f.progressAt = now
		f.send(leader, f.notice(true))
		if released { // a new leader does not know, and would never add this reader afresh
			f.send(leader, &wire.Release{Group: f.state.ID, Since: me.Since, Done: true})
		}
	}
	switch {
	case f.inUse() && peers.Health(leader).Alive() && peers.Contact(leader) != liveness.Fresh:
		return Soon
	case behind || released:
		return 4 * Soon
	case !peers.Health(leader).Alive():
		return Seldom
	}
	return 0
}

// InTheWay tells the leader that this replica must catch up before its node can take a snapshot of another group.
func (r *Replica) InTheWay() {
	if leader := r.Leader(); r.lead == nil && leader != 0 {
		n := r.notice(false)
		n.InTheWay = true
		r.send(leader, n)
	}
}

// AskLeader has a follower ask for its leader's notice, which says how much log to keep. An idle leader sends none.
func (r *Replica) AskLeader() {
	if leader := r.Leader(); r.lead == nil && leader != 0 {
		r.send(leader, r.notice(true))
	}
}

// inUse reports whether this replica votes in a group that has been written to of late.
func (f *follower) inUse() bool {
	return f.node.Clock.Since(f.progressAt) < inUseFor && f.state.Plan.Voters.Has(f.node.Self)
}

// receiveNotice takes in what another replica knows to be committed and stable, and whether that one leads.
func (f *follower) receiveNotice(from plan.NodeID, n *wire.Notice) {
	if n.Committed.Term > f.Term() {
		f.StepDown() // Raft heeds no later term from a replica that was added behind this one's back
	}
	if n.Leads != 0 {
		if n.Leads != f.Term() || from != f.election.Leader() {
			f.follow(from, n.Leads, 0)
		}
		if n.Redirect != nil {
			f.redirect, f.redirectAt = n.Redirect.Readers.With(from), f.node.Clock.Now()
		}
		f.arrival.note(f.state.Applied.Index, n.Stable, f.node.Clock.Now())
		f.log.Trim(min(n.Keep, f.state.Applied.Index))
	} else if from == f.election.Leader() {
		f.forgetLeader()
	}
	f.learn(n.Committed, n.Stable)
	if sender := f.lead.follower(from); sender != nil && n.InTheWay {
		sender.Await()
	}
	if !n.Ask {
		return
	}
	f.send(from, f.notice(false))
	if sender := f.lead.follower(from); sender != nil {
		sender.Present()
	}
}

// adoptCommit tells Raft how far notices and direct acks have proved the log committed.
func (f *follower) adoptCommit() {
	f.matchCommit(f.reportedCommit)
	commit, upTo := f.log.Header().Commit, f.matchedCommit
	if f.lead != nil || upTo <= commit || f.commitQuietly(upTo) {
		return
	}
	// Telling Raft ends any campaign, which is worth it only if the voters may have changed, or if a
	// diverged voter can be rebuilt only from a state that has these entries.
	e := f.election
	newVoters := slices.ContainsFunc(f.tail.reshapes, func(e *Entry) bool {
		replan, ok := e.Command.(*group.Replan)
		before := f.planAfter(commit)
		same := ok && sameMembers(before, replan.Plan) && slices.Equal(before.Away, replan.Plan.Away)
		return commit < e.Index && e.Index <= upTo && !same
	})
	if e.Standing() && !newVoters {
		upTo = min(upTo, f.wantedUpTo) // a diverged leader may have committed more than it has called stable
	}
	if upTo <= commit {
		return
	}
	leader := e.Leader()
	if e.Standing() {
		e.Hurry()
	}
	f.follow(cmp.Or(leader, unknownLeader), f.Term(), upTo)
	if leader == 0 {
		_ = f.informRaft().ForgetLeader()
	}
	f.drain()
}
