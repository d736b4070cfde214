package replica

import (
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A check is dropped when no candidate has asked for this long, and so many are kept at once.
	absentCheckLasts = 5 * time.Second
	maxAbsentChecks  = 1024
)

// Absent is a node's part in the groups that it has no replica of. The zero value is ready for use.
//
// A node whose disk may be old could have forgotten that it ever had a replica. Before it votes in such a
// group, it makes the rollback check that the replica would have made.
type Absent struct {
	checks map[plan.GroupID]*absentCheck
}

type absentCheck struct {
	RollbackCheck
	wantedAt clock.Instant
}

func (c *absentCheck) voters() voterSets { return c.latestVoters(new(plan.Plan)) }

// Receive takes in a message for such a group. trusted says that the node's disk is known not to be old.
func (a *Absent) Receive(node *Node, from plan.NodeID, message wire.ToGroup, trusted bool) {
	missing := false
	switch m := message.(type) {
	case *wire.LogQuery:
		if header := node.Logs.Header(m.Group); !hadReplica(header) {
			node.Out.Send(from, wire.Control, &wire.LogReport{Group: m.Group, Nonce: m.Nonce, Term: header.Term})
		}
	case *wire.LogReport:
		if c := a.checks[m.Group]; c != nil && m.Nonce == node.Peers.Boot().Nonce {
			c.record(from, m)
		}
	case *wire.Notice:
		missing = m.Ask
	case *wire.Raft:
		kind := raftpb.MessageType(m.Type)
		solicits := (kind == raftpb.MsgPreVote || kind == raftpb.MsgVote) && !hadReplica(node.Logs.Header(m.Group))
		if solicits && (trusted || a.mayVoteFor(node, from, m)) {
			voteAbsent(node, from, m)
		}
		missing = kind == raftpb.MsgApp
	}
	if missing {
		node.Out.Send(from, wire.Control, &wire.Missing{Group: message.GroupID()})
	}
}

// mayVoteFor judges a candidate by the reports so far, and asks for new ones for its next attempt.
func (a *Absent) mayVoteFor(node *Node, candidate plan.NodeID, m *wire.Raft) bool {
	c := a.checks[m.Group]
	if c == nil {
		if len(a.checks) >= maxAbsentChecks {
			return false
		}
		if a.checks == nil {
			a.checks = make(map[plan.GroupID]*absentCheck)
		}
		c = &absentCheck{RollbackCheck: NewRollbackCheck()}
		a.checks[m.Group] = c
	}
	c.wantedAt = node.Clock.Now()
	voters := c.voters()
	for _, id := range voters.all().With(candidate).Without(node.Self) {
		node.Peers.Watch(id)
		node.Out.Send(id, wire.Control, &wire.LogQuery{Group: m.Group, Nonce: node.Peers.Boot().Nonce})
	}
	if floor, term, enough := c.weigh(&node.View, voters); enough && len(voters.all()) > 0 {
		if c.floor = floor; c.stage == checkAsking {
			c.stage, c.votedUpTo = checkCatchingUp, term
		}
	}
	if m.Term <= c.votedUpTo { // only a refusal tells the candidate to ask for a later term
		refusal := &wire.Raft{Group: m.Group, Type: uint8(raftpb.MsgPreVoteResp), Term: c.votedUpTo, Reject: true}
		node.Out.Send(candidate, wire.Control, refusal)
		return false
	}
	return c.accepts(m)
}

// Awaited returns the voters whose reports are wanted, in no order.
func (a *Absent) Awaited(node *Node) (nodes []plan.NodeID) {
	for _, c := range a.checks {
		nodes = append(nodes, c.unheard(&node.View, c.voters().all())...)
	}
	return nodes
}

// Expire drops the checks for groups that no longer ask for votes.
func (a *Absent) Expire(now clock.Instant) {
	maps.DeleteFunc(a.checks, func(_ plan.GroupID, c *absentCheck) bool { return now.Sub(c.wantedAt) > absentCheckLasts })
}

// hadReplica reports whether a node may have acknowledged entries that it no longer has.
func hadReplica(header raftlog.Header) bool { return header.Commit > 0 || header.Removed > 0 }

// voteAbsent votes as a replica with an empty log would, in a group that the node has never had a replica of.
//
// A node that catches up by snapshot skips the splits in between, and so is a voter of groups that
// it does not have. Only a leader can send it those, and one may need its vote to be elected.
func voteAbsent(node *Node, candidate plan.NodeID, m *wire.Raft) {
	header := node.Logs.Header(m.Group)
	if m.Term <= firstLeadersTerm {
		return
	}
	granted := m.Term > header.Term || (m.Term == header.Term && header.Vote == candidate)
	answer := &wire.Raft{Group: m.Group, Type: uint8(raftpb.MsgPreVoteResp), Term: m.Term}
	if !granted {
		answer.Term, answer.Reject = header.Term, true
	}
	if raftpb.MessageType(m.Type) == raftpb.MsgVote {
		answer.Type = uint8(raftpb.MsgVoteResp)
		if granted {
			header.Term, header.Vote = m.Term, candidate
			node.Logs.SetHeader(m.Group, header)
		}
	}
	node.Logs.AfterSync(func() { node.Out.Send(candidate, wire.Control, answer) })
}
