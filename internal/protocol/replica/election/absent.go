package election

import (
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A check is dropped when no candidate has asked for absentCheckLasts. No more than maxAbsentChecks are kept, and
	// the candidates of other groups get no answer meanwhile.
	absentCheckLasts = 5 * time.Second
	maxAbsentChecks  = 1024
)

// Absent is a node's part in the groups that it has no replica of.
//
// A node that catches up by snapshot skips the splits in between, and so is a voter of groups that it does not have.
// Only a leader can send it those, and one may need its vote to be elected. So it votes as a replica with an empty log
// would, but only in a group that it has never had a replica of. If its disk may be old it could have forgotten that
// it had one, so it first makes the rollback check that the replica would have made.
type Absent struct {
	node   *env.Node
	checks map[plan.GroupID]*absentCheck
}

type absentCheck struct {
	rollback.Check
	wantedAt clock.Instant
}

// NewAbsent returns a node's Absent.
func NewAbsent(node *env.Node) *Absent {
	return &Absent{node: node, checks: make(map[plan.GroupID]*absentCheck)}
}

// An Answer is what to do about one message.
type Answer struct {
	// Reply, if any, goes to the sender at once.
	Reply wire.Message
	// Query goes to each of Ask, with which the node must also exchange heartbeats.
	Query *wire.LogQuery
	Ask   plan.Nodes
	// Vote, if any, goes to the sender only when the log is durable, with Header if there is one.
	Vote   *wire.Raft
	Header *raftlog.Header
}

// Receive takes in a message for such a group, of which the node's log has the given header. trusted says that the
// node's disk is known not to be old.
func (a *Absent) Receive(from plan.NodeID, message wire.ToGroup, header raftlog.Header, trusted bool) (answer Answer) {
	hadReplica := header.Commit > 0 || header.Removed > 0 // it may have acknowledged entries that it no longer has
	switch m := message.(type) {
	case *wire.LogQuery:
		if !hadReplica {
			answer.Reply = &wire.LogReport{Group: m.Group, Nonce: m.Nonce, Term: header.Term, Asked: m.Sent}
		}
	case *wire.LogReport:
		if c := a.checks[m.Group]; c != nil {
			c.Record(a.node, from, m)
		}
	case *wire.Notice:
		if m.Ask {
			answer.Reply = &wire.Missing{Group: m.Group}
		}
	case *wire.Raft:
		switch raftpb.MessageType(m.Type) {
		case raftpb.MsgApp:
			answer.Reply = &wire.Missing{Group: m.Group}
		case raftpb.MsgPreVote, raftpb.MsgVote:
			if !hadReplica && (trusted || a.check(from, m, header.Term, &answer)) && m.Term > FirstTerm &&
				!a.node.Peers.Predates(m) {
				answer.Vote, answer.Header = vote(from, m, header)
			}
		}
	}
	return answer
}

// check reports whether the reports so far allow a vote for a candidate, and asks for new ones for its next attempt.
func (a *Absent) check(candidate plan.NodeID, m *wire.Raft, term uint64, answer *Answer) bool {
	c := a.checks[m.Group]
	if c == nil {
		if len(a.checks) >= maxAbsentChecks {
			return false
		}
		c = &absentCheck{Check: rollback.NewCheck()}
		a.checks[m.Group] = c
	}
	c.wantedAt = a.node.Clock.Now()
	answer.Query = rollback.NewCheck().Query(a.node, m.Group) // it demands no term
	answer.Ask = c.Witnesses(rollback.Known{}).With(candidate).Without(a.node.Self)
	c.Weigh(a.node, rollback.Known{Group: m.Group})
	may, refusal := c.MayVote(m, term)
	if refusal != nil {
		answer.Reply = refusal
	}
	return may
}

// vote answers a candidate as Raft would with an empty log, and returns the header if that changes.
func vote(candidate plan.NodeID, m *wire.Raft, header raftlog.Header) (*wire.Raft, *raftlog.Header) {
	answer := &wire.Raft{Group: m.Group, Type: uint8(raftpb.MsgVoteResp), Term: m.Term}
	preVote := raftpb.MessageType(m.Type) == raftpb.MsgPreVote
	if preVote {
		answer.Type = uint8(raftpb.MsgPreVoteResp)
	}
	if m.Term < header.Term || m.Term == header.Term && header.Vote != candidate {
		answer.Term, answer.Reject = header.Term, true
	}
	if preVote || answer.Reject {
		return answer, nil
	}
	header.Term, header.Vote = m.Term, candidate
	return answer, &header
}

// Awaited returns the voters whose reports are wanted, in no order.
func (a *Absent) Awaited() (nodes []plan.NodeID) {
	for _, c := range a.checks {
		nodes = append(nodes, c.Unheard(a.node, rollback.Known{})...)
	}
	return nodes
}

// Expire drops the checks for groups that no longer ask for votes.
func (a *Absent) Expire() {
	maps.DeleteFunc(a.checks, func(_ plan.GroupID, c *absentCheck) bool {
		return a.node.Clock.Since(c.wantedAt) > absentCheckLasts
	})
}
