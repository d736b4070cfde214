package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// ReceiveAbsent takes in a message for a group that the node has no copy of. trusted says that the
// node's disk is known not to be an old one, which could have forgotten that it ever had a copy.
func ReceiveAbsent(node *Node, from plan.NodeID, message wire.ToGroup, trusted bool) {
	missing := false
	switch m := message.(type) {
	case *wire.LogQuery:
		if header := node.Logs.Header(m.Group); !hadCopy(header) {
			node.Out.Send(from, wire.Control, &wire.LogReport{Group: m.Group, Nonce: m.Nonce, Term: header.Term})
		}
	case *wire.Notice:
		missing = m.Ask
	case *wire.Raft:
		kind := raftpb.MessageType(m.Type)
		if trusted && (kind == raftpb.MsgPreVote || kind == raftpb.MsgVote) {
			voteAbsent(node, from, m)
		}
		missing = kind == raftpb.MsgApp
	}
	if missing {
		node.Out.Send(from, wire.Control, &wire.Missing{Group: message.GroupID()})
	}
}

// hadCopy reports whether a node may have acknowledged entries that it no longer has.
func hadCopy(header raftlog.Header) bool { return header.Commit > 0 || header.Removed > 0 }

// voteAbsent votes as a copy with an empty log would, if the node has never had a copy.
//
// A node that catches up by snapshot skips the splits in between, and so is a voter of groups that
// it does not have. Only a leader can send it those, and one may need its vote to be elected.
func voteAbsent(node *Node, candidate plan.NodeID, m *wire.Raft) {
	header := node.Logs.Header(m.Group)
	if hadCopy(header) || m.Term <= heirsTerm {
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
