package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A node that has restarted may be running on an older copy of its disk, and have forgotten entries
// that it acknowledged and votes that it cast. Its peers usually notice (see package liveness), but
// those that could may be away. So every replica that has restarted assumes the worst, and finds out
// from the other voters the most that it can have promised. This is the recovery protocol of
// Viewstamped Replication, for a replica that has lost an unknown part of its log.
//
// It has heard enough when either
//
//   - every other voter has reported, since any majority that it was part of has one of them; or
//   - half of the voters have, all of them past their own checks, and one of them leads in the
//     highest term that any has seen. Those meet every majority, and a leader that is away has then
//     been deposed, so it can make no use of acknowledgements that were forgotten.
//
// If every voter has restarted, the learners' nodes must have accepted this boot as well. A recovery may
// have carried on from a learner, and the voters that it gave up on must not serve among themselves.
//
// Nobody waits for a voter whose disk is known to be lost. Otherwise the replica waits for as long
// as it takes, and says for whom. No minority of old or empty disks can then lose a committed entry.

// votesLast is how long a candidate counts votes. A voter could otherwise vote, restart from an old disk
// and pass its check while the candidate is paused, and the candidate then win on the forgotten vote.
// A boot that the candidate has not checked itself stays in its node's rollback check for longer, whatever the
// clocks' drift.
const votesLast = liveness.RollbackCheckTime * 9 / 10

// A RollbackCheck is how far a replica has come in that protocol. The zero value has passed it.
type RollbackCheck struct {
	stage checkStage

	reports []logReport // at most one from each node
	asked   plan.Nodes  // since askedAt
	askedAt clock.Instant

	// floor is the end of the best log reported. No entry that this replica helped to commit is after it.
	floor group.Position
	// votedUpTo is the highest term in which it may have voted. It outlasts the check.
	votedUpTo uint64
	// withheld is the newest acknowledgement that it would have sent, had it heard enough.
	withheld *raftpb.Message
}

type checkStage uint8

// The stages, last first.
const (
	checkPassed     checkStage = iota
	checkApplying              // its log has reached the floor, so only groups that split off from it are in doubt
	checkCatchingUp            // it acknowledges entries, and votes for candidates that have reached the floor
	checkAsking                // it takes entries in, but counts towards no majority
)

type logReport struct {
	from plan.NodeID
	*wire.LogReport
}

// NewRollbackCheck returns a check that has yet to begin.
func NewRollbackCheck() RollbackCheck { return RollbackCheck{stage: checkAsking} }

// Passed reports whether the replica has applied all that it can have forgotten.
func (c RollbackCheck) Passed() bool { return c.stage == checkPassed }

// RollbackCheck returns the replica's check, for one that replaces it to carry on with.
func (r *Replica) RollbackCheck() RollbackCheck {
	c := r.check
	c.withheld = nil
	return c
}

// Trusted reports whether the log holds every committed entry that this replica has ever acknowledged.
func (r *Replica) Trusted() bool { return r.check.stage <= checkApplying }

// mayVoteFor reports whether a request for a vote or a pre-vote may be given to Raft.
func (r *Replica) mayVoteFor(m *wire.Raft) bool {
	return m.Term > r.check.votedUpTo && (r.Trusted() || r.check.accepts(m))
}

// accepts reports whether the floor is known, and a candidate's log has reached it.
func (c *RollbackCheck) accepts(m *wire.Raft) bool {
	last := group.Position{Term: m.LogTerm, Index: m.Index}
	return c.stage == checkCatchingUp && last.Compare(c.floor) >= 0
}

// withholds keeps back an acknowledgement that could count for a leader which this replica has helped
// to depose, and reports whether it did.
func (r *Replica) withholds(m *raftpb.Message) bool {
	if r.check.stage != checkAsking || m.GetType() != raftpb.MsgAppResp || m.GetReject() {
		return false
	}
	r.check.withheld = m
	return true
}

// tickCheck asks the voters again. Their reports go on mattering until there is a leader to catch up from.
func (r *Replica) tickCheck() {
	c := &r.check
	if r.node.Clock.Since(c.askedAt) > askAfter {
		c.asked, c.askedAt = nil, r.node.Clock.Now()
	}
	r.weighReports()
	for _, id := range r.checkedPlan().all() {
		r.out.Watch(id)
		if r.node.Peers.Alive(id) {
			r.askForReport(id)
		}
	}
}

// askForReport is also called for any node that sends this replica a message, as the voters that an
// old disk names may all have been replaced.
func (r *Replica) askForReport(id plan.NodeID) {
	c := &r.check
	wanted := c.stage == checkAsking || c.stage == checkCatchingUp && r.Leader() == 0
	if wanted && id != r.node.Self && !c.asked.Has(id) {
		c.asked = c.asked.With(id)
		r.out.Send(id, wire.Control, &wire.LogQuery{Group: r.state.ID, Nonce: r.node.Peers.Boot().Nonce})
	}
}

func (r *Replica) answerLogQuery(from plan.NodeID, query *wire.LogQuery) {
	if f := r.follower(from); f != nil {
		f.queriedAt = r.node.Clock.Now()
	}
	r.drain()
	p := r.committedPlan()
	r.out.Send(from, wire.Control, &wire.LogReport{
		Group: r.state.ID, Nonce: query.Nonce, Term: r.Term(), Last: r.log.Last(),
		Trusted: r.Trusted(), Leads: r.lead != nil, Epoch: p.Epoch, Voters: p.Voters, Outgoing: p.Outgoing,
	})
}

// committedPlan returns the last plan that this replica knows to be committed. A leader proposes a
// plan only when it has applied the one before, so only the newest can be in doubt.
func (r *Replica) committedPlan() *plan.Plan {
	committed, before := r.state.Plan, r.state.Plan
	for index, p := range r.tail.plans() {
		committed = before
		if index <= r.log.Header().Commit {
			committed = p
		}
		before = p
	}
	return committed
}

func (r *Replica) receiveLogReport(from plan.NodeID, m *wire.LogReport) {
	if !r.Trusted() && m.Nonce == r.node.Peers.Boot().Nonce {
		r.check.record(from, m)
		r.weighReports()
	}
}

func (c *RollbackCheck) record(from plan.NodeID, m *wire.LogReport) {
	c.reports = slices.DeleteFunc(c.reports, func(old logReport) bool { return old.from == from })
	c.reports = append(c.reports, logReport{from, m})
}

// voterSets are the voters of a plan: one set, or two while they are changing.
type voterSets [2]plan.Nodes

func (v voterSets) all() plan.Nodes { return plan.NewNodes(slices.Concat(v[0], v[1])...) }

// checkedPlan returns the voters of the latest committed plan that this replica has heard of.
func (r *Replica) checkedPlan() voterSets { return r.check.latestVoters(r.committedPlan()) }

// latestVoters returns the voters of a plan, or of the latest that has been reported if that is later.
func (c *RollbackCheck) latestVoters(own *plan.Plan) voterSets {
	epoch, voters := own.Epoch, voterSets{own.Voters, own.Outgoing}
	for _, report := range c.reports {
		if report.Epoch > epoch {
			epoch, voters = report.Epoch, voterSets{report.Voters, report.Outgoing}
		}
	}
	return voters
}

// unheard returns the voters that have not reported, and whose disks may still be sound.
func (c *RollbackCheck) unheard(node *env.Node, voters plan.Nodes) plan.Nodes {
	return slices.DeleteFunc(slices.Clone(voters), func(id plan.NodeID) bool {
		reported := slices.ContainsFunc(c.reports, func(report logReport) bool { return report.from == id })
		return reported || id == node.Self || node.Peers.DiskLost(id)
	})
}

// weighReports sets the floor, if the reports are enough.
func (r *Replica) weighReports() {
	floor, term, enough := r.check.weigh(r.node, r.checkedPlan())
	if r.Trusted() || !enough || len(r.unheardLearners()) > 0 {
		return
	}
	r.check.floor = floor
	if r.check.stage == checkAsking {
		r.rejoin(term)
	}
	r.advanceCheck()
}

// unheardLearners returns the learners that must still accept this boot, which none must once a voter is trusted.
func (r *Replica) unheardLearners() plan.Nodes {
	voters, peers := r.checkedPlan().all(), r.node.Peers
	if slices.ContainsFunc(r.check.reports, func(report logReport) bool { return report.Trusted && voters.Has(report.from) }) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.state.Plan.Replicas), func(id plan.NodeID) bool {
		return voters.Has(id) || peers.Confirmed(id) || peers.DiskLost(id)
	})
}

// weigh returns the best log and the highest term reported, and whether enough voters have reported. Only
// voters count: a learner can hold an entry that no voter has, and no candidate could then be elected.
func (c *RollbackCheck) weigh(node *env.Node, sets voterSets) (floor group.Position, term uint64, enough bool) {
	var ledTerm uint64
	var trusted plan.Nodes
	voters := sets.all()
	for _, report := range c.reports {
		if !voters.Has(report.from) && !report.Leads || node.Peers.DiskLost(report.from) {
			continue
		}
		term = max(term, report.Term)
		if report.Last.Compare(floor) > 0 {
			floor = report.Last
		}
		if report.Leads {
			ledTerm = max(ledTerm, report.Term)
		}
		if report.Trusted {
			trusted = trusted.With(report.from)
		}
	}
	meetsEveryMajority := func(set plan.Nodes) bool {
		return len(slices.DeleteFunc(slices.Clone(trusted), func(id plan.NodeID) bool { return !set.Has(id) })) >= set.Half()
	}
	vouched := ledTerm == term && term > 0 && meetsEveryMajority(sets[0]) && meetsEveryMajority(sets[1])
	return floor, term, vouched || len(c.unheard(node, voters)) == 0
}

// rejoin has the replica count again, from the highest term in which it can have taken part.
func (r *Replica) rejoin(term uint64) {
	c := &r.check
	invariant.Check(r.lead == nil && !r.election.standing, "a replica stood for election before its rollback check")
	if term > r.Term() {
		r.step(r.node.Self, raftMessage(raftpb.MsgAppResp, term)) // a later term, with no leader
	}
	withheld := c.withheld
	c.stage, c.votedUpTo, c.withheld = checkCatchingUp, term, nil
	r.election.attempts, r.election.campaignAt = 0, r.node.Clock.Now()
	if withheld != nil && withheld.GetTerm() == r.Term() {
		r.respond([]*raftpb.Message{withheld})
	}
}

// advanceCheck follows the log and the applied state up to the floor.
func (r *Replica) advanceCheck() {
	c := &r.check
	if c.stage == checkCatchingUp && r.log.Last().Compare(c.floor) >= 0 {
		*c = RollbackCheck{stage: checkApplying, floor: c.floor, votedUpTo: c.votedUpTo}
	}
	if c.stage == checkApplying && r.state.Applied.Passed(c.floor) {
		*c = RollbackCheck{votedUpTo: c.votedUpTo}
	}
}

// checkAwaits returns the nodes that a replica which is not trusted is waiting for: those that have
// not reported, or else those whose logs it has yet to catch up with.
func (r *Replica) checkAwaits() (nodes plan.Nodes) {
	if r.check.stage == checkAsking {
		return plan.NewNodes(append(r.check.unheard(r.node, r.checkedPlan().all()), r.unheardLearners()...)...)
	}
	for _, report := range r.check.reports {
		if report.Last == r.check.floor {
			nodes = nodes.With(report.from)
		}
	}
	return nodes
}
