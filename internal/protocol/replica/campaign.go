package replica

import (
	"cmp"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file carries out on Raft what package election decides.

// hearsay stands in for the leader, as far as Raft knows, when there is none to name.
const hearsay = plan.NodeID(math.MaxUint32)

// Leader returns the node that requests should go to, or zero if there is none for now.
func (r *Replica) Leader() plan.NodeID {
	if r.lead != nil && r.lead.transferTarget != 0 {
		return r.lead.transferTarget
	}
	return r.election.Leader()
}

// LikelyLeader is Leader, or during an election the candidate that this replica has voted for. Requests
// sent there arrive with the vote, a round trip before they would if they waited for the result.
func (r *Replica) LikelyLeader() plan.NodeID {
	if leader := r.Leader(); leader != 0 {
		return leader
	}
	return r.election.Favourite()
}

// Orphaned reports whether this replica has long looked for a leader in vain. It may have been removed.
func (r *Replica) Orphaned() bool { return r.election.Leader() == 0 && r.election.Attempts() > 2 }

var roles = map[raft.StateType]election.Role{
	raft.StateFollower: election.Follower, raft.StatePreCandidate: election.PreCandidate,
	raft.StateCandidate: election.Candidate, raft.StateLeader: election.Leader,
}

// noteRole follows Raft's changes of role, leader and term. soft is nil if the first two are as they were.
func (r *Replica) noteRole(soft *raft.SoftState, oldTerm uint64) (changed bool) {
	role, leader := r.election.Role(), r.election.Leader()
	if soft != nil {
		role, leader = roles[soft.RaftState], plan.NodeID(soft.Lead)
	} else if r.Term() == oldTerm {
		return false
	}
	if role == election.Candidate && r.Term() > max(oldTerm, election.FirstTerm) {
		r.out.Report(event.Event{Kind: event.ElectionStarted, Group: r.state.ID})
	}
	if role != election.Leader {
		r.lead = nil
	} else if r.lead == nil {
		r.takeLead()
	}
	return r.election.Observe(role, leader)
}

// campaign does what is due at a tick with no leader.
func (r *Replica) campaign() {
	action := r.election.Tick(r.Trusted())
	if action != election.Wait {
		for _, id := range r.Newest().Replicas {
			if id != r.node.Self && r.node.Peers.Health(id) != liveness.Down {
				r.out.Send(id, wire.Control, r.notice(true))
			}
		}
	}
	switch action {
	case election.PreVote:
		_ = r.raft.Campaign()
	case election.Vote:
		r.Stand()
	}
	if r.election.Role() == election.Candidate {
		r.evictSuspects()
	}
}

// evictSuspects has a candidate begin to end the sessions that would hold up its first entry.
func (r *Replica) evictSuspects() {
	p := r.state.Plan
	for _, reader := range p.Readers {
		if r.node.Peers.Health(reader.Node) == liveness.Down && r.couldEvict(p.Replicas) {
			r.out.Evict(reader)
		}
	}
}

func (r *Replica) forgetLeader() {
	r.election.GiveUp()
	_ = r.raft.ForgetLeader()
	r.drain()
}

// StepDown ends this replica's term, if it leads. A leader takes nobody's word for what is committed.
func (r *Replica) StepDown() {
	if r.lead != nil {
		r.step(r.node.Self, raftMessage(raftpb.MsgAppResp, r.Term()+1)) // a later term, with no leader
	}
}

// Stand has a voter ask for votes at once, with no pre-vote.
func (r *Replica) Stand() {
	if !r.Trusted() || r.state.Diverged {
		return
	}
	if r.election.Standing() {
		r.follow(hearsay, r.Term(), 0) // Raft takes that order only as a follower
	}
	r.step(cmp.Or(r.election.Leader(), hearsay), raftMessage(raftpb.MsgTimeoutNow, r.Term()))
	if r.raft.BasicStatus().Lead == uint64(hearsay) {
		_ = r.raft.ForgetLeader() // it would not stand, and requests must not be sent to a leader that is no node
	}
}

// receiveSolicitation gives Raft a request for a vote or a pre-vote, if the replica may answer it.
func (r *Replica) receiveSolicitation(from plan.NodeID, m *wire.Raft) {
	preVote := raftpb.MessageType(m.Type) == raftpb.MsgPreVote
	if !preVote {
		r.election.NoteRival(from, m)
	}
	if may, refusal := r.check.MayVote(m, r.Term()); !may {
		if refusal != nil {
			r.out.Send(from, wire.Control, refusal)
		}
		return
	}
	if preVote {
		r.drain()
		if !r.election.ConsiderPreVote(from, m) {
			return
		}
		if r.election.Leader() != 0 {
			_ = r.raft.ForgetLeader()
			r.drain()
		}
	}
	r.step(from, m)
}

// solicit sends a request for a vote or a pre-vote, when that is safe.
func (r *Replica) solicit(to plan.NodeID, m *wire.Raft) {
	switch r.election.Solicit(m) {
	case election.Now:
		r.out.Send(to, wire.Control, m)
	case election.AfterSync:
		r.afterSync(unsynced{request: m, to: to})
	}
}

// inherit makes this replica the first leader of a new group.
func (r *Replica) inherit() {
	_ = r.raft.Campaign()
	r.afterSync(unsynced{inherited: raftpb.MsgPreVoteResp})
}

func (r *Replica) countInheritedVotes(kind raftpb.MessageType) {
	r.out.Wake = true
	for _, id := range r.state.Plan.Voters {
		if id != r.node.Self {
			r.step(id, raftMessage(kind, election.FirstTerm))
		}
	}
	r.drain()
	if kind == raftpb.MsgPreVoteResp {
		// The term must be durable before the votes count, or a restart could win it a second time.
		r.afterSync(unsynced{inherited: raftpb.MsgVoteResp})
	}
}
