package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Nearly every append comes from the follower's own leader, in its term, and begins where its log ends. That leaves Raft
// nothing to decide, so it is logged without the library, which would take twenty allocations to say so.

// An extension is the acknowledgement of such an append, in one allocation.
type extension struct {
	message
	responses   [1]*raftpb.Message
	term, index uint64
}

// extendLog logs an append if it only extends the log, and reports whether it did.
func (c *consensus) extendLog(from plan.NodeID, m *wire.Raft) bool {
	header := c.log.Header()
	follows := c.lead == nil && from == c.election.Leader() && m.Term == header.Term
	extends := len(m.Entries) > 0 && c.log.Last() == group.Position{Term: m.LogTerm, Index: m.Index}
	if !follows || !extends || c.raft.hasReady() { // until its Ready, the log and the leader may be out of date
		return false
	}
	c.raft.setAside(from)

	x := &extension{term: m.Term, index: m.Entries[len(m.Entries)-1].GetIndex()}
	x.responses[0] = x.address(raftpb.MsgAppResp, uint64(c.node.Self), uint64(from))
	x.Term, x.Index = &x.term, &x.index

	header.Commit = max(header.Commit, min(m.Commit, x.index))
	c.log.SetHeader(header)
	c.logEntries(m.Entries)
	c.respondAfterSync(unsynced{responses: x.responses[:], extends: true}, m.Entries)
	return true
}

// passOn reports whether an extension that is durable needs no responses, because the next is durable too and its
// responses will cover both.
func (c *consensus) passOn(i int, durable env.Ticket) bool {
	if i+1 == len(c.unsynced) {
		return false
	}
	this, next := &c.unsynced[i], &c.unsynced[i+1]
	covers := next.extends && next.ticket <= durable && next.responses[0].GetTerm() == this.responses[0].GetTerm()
	if covers {
		next.hasTime = next.hasTime && this.hasTime
	}
	return covers
}
