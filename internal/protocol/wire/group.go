package wire

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
)

// The messages between the copies of one group.
type (
	// Raft is the fields of a Raft message that this store uses. The packet says from and to whom.
	Raft struct {
		Group                                    plan.GroupID
		Type                                     uint8
		Term, LogTerm, Index, Commit, RejectHint uint64
		Reject                                   bool
		Context                                  []byte
		Entries                                  []*raftpb.Entry
	}
	// Relay has a follower send another replica its entries after After, up to Last, for the leader of Term.
	Relay struct {
		Group               plan.GroupID
		To                  plan.NodeID
		Lane                Lane
		Nonce               uint32 // the leader's boot
		Term, Commit, After uint64
		Last                group.Position
	}
	// Relayed is an append that it then sends. Package replica says why that is safe.
	Relayed struct {
		Leader plan.NodeID
		Nonce  uint32
		Append Raft
	}
	// A Notice says how far a group's log is committed and stable. Both are lasting facts, so any
	// copy may pass them on.
	Notice struct {
		Group     plan.GroupID
		Leads     uint64 // the term in which the sender leads, or zero
		Committed group.Position
		Stable    uint64
		Keep      uint64           // from a leader: no copy needs the entries up to this one
		Redirect  *plan.Descriptor // from a leader, for a copy too far behind to know it from its log
		Ask       bool             // the sender wants a notice from whoever leads, or knows more
	}
	// An DirectAck says that the sender has durably acknowledged the log of the leader of Term up to Index.
	DirectAck struct {
		Group       plan.GroupID
		Term, Index uint64
	}
	// Handover invites a voter to take over from the leader of Term, once it has entry Last.
	Handover struct {
		Group      plan.GroupID
		Term, Last uint64
		Until      kv.Revision // a reading of the clock, after which the leader will have given up
	}
	// Release asks a reader to stop for good, so that writes need not wait for it. Sent back with
	// Done set, it promises that the reader added in epoch Since, and any before it, have stopped.
	Release struct {
		Group plan.GroupID
		Since plan.Epoch
		Done  bool
	}
	// Missing tells a leader that the sender has no copy of the group, or none that its log can mend.
	Missing struct{ Group plan.GroupID }
	// A LogQuery comes from a replica that has restarted, and must find out what it may have forgotten.
	LogQuery struct {
		Group plan.GroupID
		Nonce uint32 // the sender's boot
	}
	// A LogReport answers a LogQuery.
	LogReport struct {
		Group   plan.GroupID
		Nonce   uint32 // that of the query
		Term    uint64
		Last    group.Position // the end of the sender's log
		Trusted bool           // the sender has forgotten no committed entry itself
		Leads   bool
		// The last plan that the sender knows to be committed.
		Epoch            plan.Epoch
		Voters, Outgoing plan.Nodes
	}

	// DelegateSnapshot asks a copy to send a snapshot in its leader's place. With no
	// Term it comes from a quarantined replica, which asks for itself in case the group has no leader.
	DelegateSnapshot struct {
		Group      plan.GroupID
		To         plan.NodeID
		Term       uint64 // the sender's, as leader
		Keep       uint64 // its log begins after this entry
		Background bool
		Taken      bool // this is the answer of a copy that is sending it, or waiting for its turn to
	}
	// An Offer opens the transfer of a snapshot.
	Offer struct {
		Transfer   uint64
		Leader     plan.NodeID // to tell once it is installed
		Term       uint64      // in which that leads
		State      []byte      // a group.State
		Bytes      int64       // about how much room it needs
		Thin       bool        // it will cross a link with a known capacity
		Background bool        // it will take only the bandwidth that is left
	}
	// A Chunk is the next piece of a snapshot.
	Chunk struct {
		Transfer, Seq uint64
		Data          []byte
		Last          bool
	}
	// A Receipt says how many chunks the receiver has stored, or that the transfer is over.
	Receipt struct {
		Transfer, Stored uint64
		Over             bool
		Busy             bool   // it has been turned down only because others go first
		Lost             bool   // some of the chunks that came before a TransferQuery are missing
		Round            uint64 // of that TransferQuery
	}
	// A TransferQuery asks for a Receipt, or says that the sender has given up.
	TransferQuery struct {
		Transfer   uint64
		Sent       uint64 // the chunks that have gone ahead of it on its lane
		Round      uint64 // how often the sender has gone back to send chunks again
		Over       bool
		Background bool // the transfer now takes only the bandwidth that is left
	}
)

// ToGroup is implemented by the messages that are for one copy of a group.
type ToGroup interface {
	Message
	GroupID() plan.GroupID
}

// GroupID implements ToGroup.
func (m *Raft) GroupID() plan.GroupID { return m.Group }

// GroupID implements ToGroup.
func (m *Relay) GroupID() plan.GroupID { return m.Group }

// GroupID implements ToGroup.
func (m *Notice) GroupID() plan.GroupID { return m.Group }

// GroupID implements ToGroup.
func (m *DirectAck) GroupID() plan.GroupID { return m.Group }

// GroupID implements ToGroup.
func (m *Handover) GroupID() plan.GroupID { return m.Group }

// GroupID implements ToGroup.
func (m *Release) GroupID() plan.GroupID { return m.Group }

// GroupID implements ToGroup.
func (m *Missing) GroupID() plan.GroupID { return m.Group }

// GroupID implements ToGroup.
func (m *LogQuery) GroupID() plan.GroupID { return m.Group }

// GroupID implements ToGroup.
func (m *LogReport) GroupID() plan.GroupID { return m.Group }

// Code implements codec.Value.
func (m *Raft) Code(c *codec.Coder) {
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.Type)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.LogTerm)
	codec.Uint(c, &m.Index)
	codec.Uint(c, &m.Commit)
	codec.Uint(c, &m.RejectHint)
	codec.Bool(c, &m.Reject)
	codec.Bytes(c, &m.Context)
	raftlog.CodeEntries(c, &m.Entries)
	c.Require(len(m.Entries) == 0 || m.Entries[0].GetIndex() == m.Index+1)
}

// Code implements codec.Value.
func (m *Relay) Code(c *codec.Coder) {
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.Lane)
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.Commit)
	codec.Uint(c, &m.After)
	m.Last.Code(c)
	c.Require(m.Lane < Lanes && m.After <= m.Last.Index && m.Last.Term != 0)
}

// Code implements codec.Value.
func (m *Relayed) Code(c *codec.Coder) {
	codec.Uint(c, &m.Leader)
	codec.Uint(c, &m.Nonce)
	m.Append.Code(c)
	c.Require(raftpb.MessageType(m.Append.Type) == raftpb.MsgApp && m.Nonce != 0)
}

// Code implements codec.Value.
func (m *Notice) Code(c *codec.Coder) {
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.Leads)
	m.Committed.Code(c)
	codec.Uint(c, &m.Stable)
	codec.Uint(c, &m.Keep)
	codec.Optional(c, &m.Redirect)
	codec.Bool(c, &m.Ask)
}

// Code implements codec.Value.
func (m *DirectAck) Code(c *codec.Coder) {
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.Index)
}

// Code implements codec.Value.
func (m *Handover) Code(c *codec.Coder) {
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.Last)
	codec.Int(c, &m.Until)
}

// Code implements codec.Value.
func (m *Release) Code(c *codec.Coder) {
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.Since)
	codec.Bool(c, &m.Done)
}

// Code implements codec.Value.
func (m *Missing) Code(c *codec.Coder) { codec.Uint(c, &m.Group) }

// Code implements codec.Value.
func (m *LogQuery) Code(c *codec.Coder) {
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.Nonce)
}

// Code implements codec.Value.
func (m *LogReport) Code(c *codec.Coder) {
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Term)
	m.Last.Code(c)
	codec.Bool(c, &m.Trusted)
	codec.Bool(c, &m.Leads)
	codec.Uint(c, &m.Epoch)
	m.Voters.Code(c)
	m.Outgoing.Code(c)
}

// Code implements codec.Value.
func (m *DelegateSnapshot) Code(c *codec.Coder) {
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.To)
	codec.Uint(c, &m.Term)
	codec.Uint(c, &m.Keep)
	codec.Bool(c, &m.Background)
	codec.Bool(c, &m.Taken)
}

// Code implements codec.Value.
func (m *Offer) Code(c *codec.Coder) {
	codec.Uint(c, &m.Transfer)
	codec.Uint(c, &m.Leader)
	codec.Uint(c, &m.Term)
	codec.Bytes(c, &m.State)
	codec.Int(c, &m.Bytes)
	codec.Bool(c, &m.Thin)
	codec.Bool(c, &m.Background)
}

// Code implements codec.Value.
func (m *Chunk) Code(c *codec.Coder) {
	codec.Uint(c, &m.Transfer)
	codec.Uint(c, &m.Seq)
	codec.Bytes(c, &m.Data)
	codec.Bool(c, &m.Last)
}

// Code implements codec.Value.
func (m *Receipt) Code(c *codec.Coder) {
	codec.Uint(c, &m.Transfer)
	codec.Uint(c, &m.Stored)
	codec.Bool(c, &m.Over)
	codec.Bool(c, &m.Busy)
	codec.Bool(c, &m.Lost)
	codec.Uint(c, &m.Round)
}

// Code implements codec.Value.
func (m *TransferQuery) Code(c *codec.Coder) {
	codec.Uint(c, &m.Transfer)
	codec.Uint(c, &m.Sent)
	codec.Uint(c, &m.Round)
	codec.Bool(c, &m.Over)
	codec.Bool(c, &m.Background)
}
