package replica

import (
	"cmp"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file carries out on Raft what package election decides.

// unknownLeader is the sender of a message that is made up for Raft when there is no leader to name. Raft takes a
// commit index or an order to campaign only from a leader.
const unknownLeader = plan.NodeID(math.MaxUint32)

// Leader returns the node that requests should go to, or zero if there is none for now.
func (c *consensus) Leader() plan.NodeID {
	if c.lead != nil && c.lead.transfer.offered {
		return c.lead.transfer.target
	}
	return c.election.Leader()
}

// LikelyLeader is Leader, or during an election the candidate that this replica has voted for. Requests
// sent there arrive with the vote, a round trip before they would if they waited for the result.
func (c *consensus) LikelyLeader() plan.NodeID {
	if leader := c.Leader(); leader != 0 {
		return leader
	}
	return c.election.Favourite()
}

// Elected returns the leader of the present term, or zero if none is known.
func (c *consensus) Elected() plan.NodeID { return c.election.Leader() }

// Orphaned reports whether this replica has long looked for a leader in vain. It may have been removed.
func (c *consensus) Orphaned() bool { return c.election.Leader() == 0 && c.election.Attempts() > 2 }

// Attempts returns how many campaigns have been due since this replica last knew a leader.
func (c *consensus) Attempts() int { return c.election.Attempts() }

var roles = map[raft.StateType]election.Role{
	raft.StateFollower: election.Follower, raft.StatePreCandidate: election.PreCandidate,
	raft.StateCandidate: election.Candidate, raft.StateLeader: election.Leader,
}

// noteRole follows Raft's changes of role, leader and term. soft is nil if the first two are as they were.
func (c *consensus) noteRole(soft *raft.SoftState, oldTerm uint64) {
	role, leader := c.election.Role(), c.election.Leader()
	if soft != nil {
		role, leader = roles[soft.RaftState], plan.NodeID(soft.Lead)
	} else if c.Term() == oldTerm {
		return
	}
	if role == election.Candidate && c.Term() > max(oldTerm, election.FirstTerm) {
		c.out.Report(event.Event{Kind: event.ElectionStarted})
	}
	if role != election.Leader {
		if c.lead != nil && c.lead.closer.terms != nil {
			c.out.Promise, c.out.Promised = closing.Promise{}, true
		}
		if c.lead != nil && c.lead.transfer.offered {
			c.election.HandedOver()
		}
		c.lead, c.steering.steeringTerm = nil, steeringTerm{}
	} else if c.lead == nil {
		c.takeLead()
	}
	if c.election.Observe(role, leader) {
		c.out.LeaderChanged = true
	}
}

// takeLead begins a term as leader.
func (c *consensus) takeLead() {
	invariant.Check(c.Status() != Checking, "a replica does not lead before its rollback check has ended")
	if c.Term() > election.FirstTerm {
		c.out.Report(event.Event{Kind: event.ElectionWon, Details: []any{"term", c.Term()}})
	}
	c.lead = newLeadership(c.history, c.sender.Lead(), c.stamper)
	if c.check.Resumed() {
		c.lead.noteResumed(c.node.Peers.Boot().Nonce)
	}
	c.steering.steeringTerm = steeringTerm{lead: c.lead, due: true}
	if c.election.Attempts() > 0 {
		c.steering.pauses.stayUntil = c.node.Clock.Now().Add(stayAfterFailover)
	}
	if c.election.Transferred() {
		// Its first entries may be long on their way, over connections that have been idle. Voters who
		// heard nothing meanwhile would take the election to have failed, and start another.
		for _, f := range c.lead.flow.Followers() {
			c.send(f.ID, c.notice(false))
		}
	}
}

// notice returns what this replica knows to be committed and stable. ask says that it wants the receiver's in return.
func (c *consensus) notice(ask bool) *wire.Notice {
	if c.lead != nil {
		return c.lead.flow.Notice() // a leader has nothing to ask
	}
	header := c.log.Header()
	return &wire.Notice{Group: c.state.ID, Committed: c.log.At(header.Commit), Stable: header.Stable, Ask: ask}
}

// campaign does what is due at a tick with no leader.
func (c *consensus) campaign() {
	action := c.election.Tick(c.mayStand(), c.committedPlan())
	if action != election.Wait {
		for _, id := range c.Newest().Replicas {
			if id != c.node.Self && !c.down(id) {
				c.send(id, c.notice(true))
			}
		}
	}
	switch action {
	case election.PreVote:
		_ = c.informRaft().Campaign()
	case election.Vote:
		c.Stand()
	}
	if c.election.Role() == election.Candidate {
		c.evictSuspects()
	}
}

// evictSuspects has a candidate begin to end the sessions that would hold up its first entry.
func (c *consensus) evictSuspects() {
	p := c.state.Plan
	if last := c.lastCloser(); last.Session != 0 && c.gone(last) && couldEvict(c.node, p) {
		c.revoke(last)
	}
	for _, reader := range p.Readers {
		if c.down(reader.Node) && couldEvict(c.node, p) {
			c.out.Evict(reader)
		}
	}
}

func (c *consensus) forgetLeader() {
	c.election.GiveUp()
	_ = c.informRaft().ForgetLeader()
	c.drain()
}

// StepDown ends this replica's term, if it leads. A leader takes nobody's word for what is committed.
func (c *consensus) StepDown() {
	if c.lead != nil {
		c.enterTerm(c.Term() + 1)
	}
}

// Seal moves the replica to the first term of an era, unless it has passed that term. It is then Sealed.
func (c *consensus) Seal(term uint64) { c.enterTerm(term) }

// enterTerm moves on to a term, if that is later, with no leader and no vote.
func (c *consensus) enterTerm(term uint64) {
	if term > c.Term() {
		c.step(unknownLeader, raftMessage(raftpb.MsgForgetLeader, term))
	}
}

// mayStand reports whether this replica may ask for votes.
func (c *consensus) mayStand() bool { return c.Status() == Active && c.counts(c.node.Self) }

// Stand has a voter stand for election at once, with no pre-vote.
func (c *consensus) Stand() {
	if !c.mayStand() {
		return
	}
	if c.election.Standing() {
		c.follow(unknownLeader, c.Term(), 0) // Raft takes that order only as a follower
	}
	c.step(cmp.Or(c.election.Leader(), unknownLeader), raftMessage(raftpb.MsgTimeoutNow, c.Term()))
	if c.raft.node.BasicStatus().Lead == uint64(unknownLeader) {
		_ = c.informRaft().ForgetLeader() // it would not stand, and requests must not be sent to a leader that is no node
	}
}

// receiveVoteRequest gives Raft a request for a vote or a pre-vote, if the replica may answer it.
func (c *consensus) receiveVoteRequest(from plan.NodeID, m *wire.Raft) {
	if c.node.Peers.Predates(m) { // see package rollback
		return
	}
	preVote := raftpb.MessageType(m.Type) == raftpb.MsgPreVote
	if !preVote {
		c.election.NoteRival(from, m)
	}
	if may, refusal := c.check.MayVote(m, c.Term()); !may {
		if refusal != nil {
			c.send(from, refusal)
		}
		return
	}
	if preVote {
		c.drain()
		if !c.election.ConsiderPreVote(from, m) {
			return
		}
		if c.election.Leader() != 0 {
			_ = c.informRaft().ForgetLeader()
			c.drain()
		}
	}
	c.step(from, m)
}

// requestVote sends a request for a vote or a pre-vote, when that is safe.
func (c *consensus) requestVote(to plan.NodeID, m *wire.Raft) {
	switch timing := c.election.Solicit(to, m, c.durable >= m.Index); timing {
	case election.Now:
		c.send(to, m)
	case election.Early:
		c.send(to, m)
		fallthrough
	case election.AfterSync:
		c.afterSync(unsynced{request: m, to: to, timing: timing})
	}
}

// receiveVote gives Raft the answer to a request for a vote, once the term that was asked for is durable.
func (c *consensus) receiveVote(from plan.NodeID, m *wire.Raft) {
	for i := range c.unsynced {
		if u := &c.unsynced[i]; u.request != nil && u.to == from && u.request.Term == m.Term {
			u.answer = new(*m)
			return
		}
	}
	c.step(from, m)
}

// leadFirstTerm makes this replica the first leader of a group that has just split off. No other replica can campaign
// for that term (see election.FirstTerm), so their votes are counted without being asked for.
func (c *consensus) leadFirstTerm() {
	_ = c.informRaft().Campaign()
	c.afterSync(unsynced{inherited: raftpb.MsgPreVoteResp})
}

func (c *consensus) countInheritedVotes(kind raftpb.MessageType) {
	c.out.Wake = true
	for _, id := range c.state.Plan.Voters {
		if id != c.node.Self {
			c.step(id, raftMessage(kind, election.FirstTerm))
		}
	}
	c.drain()
	if kind == raftpb.MsgPreVoteResp {
		// The term must be durable before the votes count, or a restart could win it a second time.
		c.afterSync(unsynced{inherited: raftpb.MsgVoteResp})
	}
}
