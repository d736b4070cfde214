package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is the whole of the conversation with the Raft library.

// A message is a Raft message with the fields that it points to, so that one allocation makes all.
type message struct {
	raftpb.Message
	kind     raftpb.MessageType
	from, to uint64
}

// step gives Raft a message. One that Raft rejects is as good as lost.
func (r *Replica) step(from plan.NodeID, m *wire.Raft) {
	deposed := m.Term > r.Term()
	if deposed {
		r.drain() // what this replica has proposed must get into the log while it still leads
	}
	box := &message{kind: raftpb.MessageType(m.Type), from: uint64(from), to: uint64(r.node.Self)}
	box.Type, box.From, box.To = &box.kind, &box.from, &box.to
	box.Term, box.Commit = &m.Term, &m.Commit
	box.LogTerm, box.Index = &m.LogTerm, &m.Index
	box.Reject, box.RejectHint = &m.Reject, &m.RejectHint
	box.Context, box.Entries = m.Context, m.Entries
	_ = r.raft.Step(&box.Message)
	if deposed {
		r.drain() // and it must not act as the leader for a moment longer
	}
}

func raftMessage(kind raftpb.MessageType, term uint64) *wire.Raft {
	return &wire.Raft{Type: uint8(kind), Term: term}
}

func (r *Replica) receiveRaft(from plan.NodeID, m *wire.Raft) {
	switch raftpb.MessageType(m.Type) {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.receiveSolicitation(from, m)
	case raftpb.MsgAppResp:
		r.step(from, m)
		if f := r.follower(from); f != nil && m.Term == r.Term() {
			f.Acknowledged(m)
		}
	case raftpb.MsgPreVoteResp:
		if r.election.CountsPreVote(m) {
			r.step(from, m)
		}
	case raftpb.MsgApp:
		if r.canMerge(m) && r.hasRoomFor(m) {
			r.step(from, pastCommit(m, r.log.Header().Commit))
		} else {
			r.out.Send(from, wire.Control, &wire.Missing{Group: r.state.ID})
		}
	case raftpb.MsgVoteResp:
		if r.election.CountsVote(m) {
			r.step(from, m)
		}
	}
}

// pastCommit returns an append without the entries that are known to be committed. Raft would drop
// all of one that begins among those, as a new leader's second does once direct acks have committed its first.
func pastCommit(m *wire.Raft, commit uint64) *wire.Raft {
	if m.Index >= commit || m.Index+uint64(len(m.Entries)) <= commit {
		return m
	}
	rest, known := *m, commit-m.Index
	rest.Index, rest.LogTerm, rest.Entries = commit, m.Entries[known-1].GetTerm(), m.Entries[known:]
	return &rest
}

// canMerge reports whether the node has the other party to each merge that an append brings. One
// that has lost it, to a snapshot or by being removed for a while, could never apply the merge. It
// must not acknowledge it either, and catches up by snapshot instead.
func (r *Replica) canMerge(m *wire.Raft) bool {
	for _, e := range m.Entries {
		if e.GetType() != raftpb.EntryNormal || !group.IsMerge(e.Data) || e.GetIndex() <= r.state.Applied.Index {
			continue
		}
		content, _ := decode(e) // one that fails stops the node when it reaches the tail
		if merge, ok := content.Command.(*group.Merge); ok && !r.around.CanSurrender(merge) {
			return false
		}
	}
	return true
}

// follow tells Raft, as a heartbeat would, who leads in a term and that an entry which this log
// holds is committed.
func (r *Replica) follow(leader plan.NodeID, term, commit uint64) {
	m := raftMessage(raftpb.MsgHeartbeat, term)
	m.Commit = commit
	r.step(leader, m)
}

// Acknowledge has Raft tell a leader whether this log holds an entry, as if asked by an empty append.
func (r *Replica) Acknowledge(leader plan.NodeID, term uint64, entry group.Position) {
	m := raftMessage(raftpb.MsgApp, term)
	m.LogTerm, m.Index, m.Commit = entry.Term, entry.Index, entry.Index
	if leader != 0 { // a snapshot that rebuilds a diverged replica may come in no leader's name
		r.Receive(leader, m)
	}
	r.Learn(entry)
}

// drain carries out all that Raft wants done. Afterwards the log and the tail agree with Raft's.
func (r *Replica) drain() {
	if r.lead != nil {
		r.lead.gatherTill = 0
	}
	r.carryOut()
}

// carryOut is drain, except for proposals that are gathering.
func (r *Replica) carryOut() {
	for r.submitProposals(); r.raft.HasReady(); r.submitProposals() {
		ready := r.raft.Ready()
		term := r.Term()
		for _, m := range ready.Messages {
			if m.GetType() == raftpb.MsgStorageAppend {
				r.logAppend(m)
			}
		}
		changed := r.noteRole(ready.SoftState, term)
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
			case raftpb.MsgApp: // package flow makes the appends
			case raftpb.MsgStorageApply:
				r.takeCommitted(m)
			default:
				r.sendRaft(m)
			}
		}
		if changed {
			r.out.LeaderChanged = true
		}
	}
	if r.lead != nil {
		r.lead.flow.Send()
	}
	r.relay.Send()
}

// logAppend appends to the log and its tail, and holds back the acknowledgements until that is durable.
// A reader therefore honours an entry before any leader can count on it to.
func (r *Replica) logAppend(m *raftpb.Message) {
	if m.Term != nil {
		header := r.log.Header()
		header.Term, header.Vote, header.Commit = m.GetTerm(), plan.NodeID(m.GetVote()), m.GetCommit()
		r.log.SetHeader(header)
	}
	if len(r.tail.entries) == 0 {
		r.following.progressAt = r.node.Clock.Now()
	}
	r.log.Append(m.Entries)
	if err := r.tail.append(m.Entries, r.node.Clock.Now()); err != nil {
		r.out.Err = r.undecodable(err) // the entry is neither synced nor acknowledged
	}
	if len(m.Entries) > 0 {
		r.out.Appended = append(r.out.Appended, r.tail.between(m.Entries[0].GetIndex()-1, r.log.Last().Index)...)
	}
	if len(m.Responses) > 0 { // a mere rise of the commit index has none, and can wait for the next sync
		r.afterSync(unsynced{responses: m.Responses})
	}
}

// An unsynced is what a replica will do once its log is durable up to a ticket. One of the other fields is set.
type unsynced struct {
	ticket    env.Ticket
	responses []*raftpb.Message  // Raft's acknowledgements and votes, to others and to itself
	request   *wire.Raft         // a request for a vote,
	to        plan.NodeID        // and its voter
	inherited raftpb.MessageType // the votes that a group's first leader is to count
}

func (r *Replica) afterSync(u unsynced) {
	u.ticket = r.out.AwaitSync()
	r.unsynced = append(r.unsynced, u)
}

// Synced takes in that the log is durable up to a ticket from the Output.
func (r *Replica) Synced(ticket env.Ticket) {
	done := 0
	for ; done < len(r.unsynced) && r.unsynced[done].ticket <= ticket; done++ {
		switch u := r.unsynced[done]; {
		case u.responses != nil:
			r.respond(u.responses)
		case u.request != nil:
			if r.election.Synced(u.request) {
				r.out.Send(u.to, wire.Control, u.request)
			}
		default:
			r.countInheritedVotes(u.inherited)
		}
	}
	r.unsynced = slices.Delete(r.unsynced, 0, done)
}

// undecodable explains why the node stops. Skipping the entry would leave this replica different from those
// that could read it.
func (r *Replica) undecodable(err error) error {
	return fmt.Errorf("group %d: %w; check that every node runs the same version, and if so, this node's memory "+
		"and disk", r.state.ID, err)
}

func (r *Replica) respond(responses []*raftpb.Message) {
	r.out.Wake = true
	for _, m := range responses {
		if r.withholds(m) {
			continue
		}
		if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
			r.sendDirectAck(m.GetTerm(), m.GetIndex())
		}
		if m.GetTo() == uint64(r.node.Self) {
			_ = r.raft.Step(m)
		} else {
			r.sendRaft(m)
		}
	}
}

// takeCommitted takes in committed entries, and makes the changes of voters among them.
func (r *Replica) takeCommitted(m *raftpb.Message) {
	for _, e := range m.Entries {
		if e.GetType() == raftpb.EntryConfChangeV2 && r.out.Err == nil {
			change, _ := decodeConfChange(e) // the tail has decoded it already
			r.raft.ApplyConfChange(change)
		}
		r.committed = max(r.committed, e.GetIndex())
	}
	for _, response := range m.Responses {
		_ = r.raft.Step(response)
	}
}

// sendRaft sends a message of Raft's on its way.
func (r *Replica) sendRaft(m *raftpb.Message) {
	to := plan.NodeID(m.GetTo())
	out := &wire.Raft{
		Group: r.state.ID, Type: uint8(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(),
		Index: m.GetIndex(), Commit: m.GetCommit(), RejectHint: m.GetRejectHint(), Reject: m.GetReject(),
		Context: m.Context, Entries: m.Entries,
	}
	switch m.GetType() {
	case raftpb.MsgAppResp:
		r.out.Send(to, r.node.Lanes.AckLane(to), out)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.solicit(to, out)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		r.out.Send(to, wire.Control, out)
	}
}

// confState returns Raft's view of a plan.
func confState(p *plan.Plan) *raftpb.ConfState {
	conf := &raftpb.ConfState{}
	for _, id := range p.Replicas {
		incoming, outgoing := p.Voters.Has(id), p.Outgoing.Has(id)
		switch {
		case incoming:
			conf.Voters = append(conf.Voters, uint64(id))
		case outgoing:
			conf.LearnersNext = append(conf.LearnersNext, uint64(id))
		default:
			conf.Learners = append(conf.Learners, uint64(id))
		}
		if outgoing {
			conf.VotersOutgoing = append(conf.VotersOutgoing, uint64(id))
		}
	}
	return conf
}

// confChange returns what takes Raft from one plan to the next, or nil if Raft need not know.
func confChange(from, to *plan.Plan) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{}
	if len(from.Outgoing) > 0 && len(to.Outgoing) == 0 {
		return change // an empty change leaves the joint configuration
	}
	add := func(kind raftpb.ConfChangeType, id plan.NodeID) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(id))})
	}
	for _, id := range to.Replicas {
		switch voted, votes := from.Voters.Has(id), to.Voters.Has(id); {
		case votes && !voted:
			add(raftpb.ConfChangeAddNode, id)
		case voted && !votes, !from.Replicas.Has(id):
			add(raftpb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range from.Replicas {
		if !to.Replicas.Has(id) {
			add(raftpb.ConfChangeRemoveNode, id)
		}
	}
	if len(change.Changes) == 0 {
		return nil
	}
	if len(to.Outgoing) > 0 {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}
