package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/fifo"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/flow"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// consensus drives the Raft library, and keeps the history in step with it. It has a Leadership exactly while Raft
// says that this replica leads, and nothing that promises anything leaves it before the log is durable.
//
// Raft's clock is never ticked, and its appends are discarded. Package election decides when to campaign and package
// flow what to send, so a group with nothing to do sends nothing.
type consensus struct {
	*history
	around   Surroundings
	stamper  Stamper
	raft     rawNode
	election *election.Election
	sender   *flow.Sender
	relay    flow.Relay
	direct   directAcks
	lead     *Leadership // nil unless this replica leads
	steering Steering

	durable     uint64          // the log up to here is on the disk
	taken       uint64          // the changes of voters up to here have been made; it is committed and durable
	confChanges []*raftpb.Entry // those that come after it

	unsynced []unsynced // in the order of their tickets
	check    rollback.Check
	recorded [2]*plan.Plan   // the committed and the newest plan, at the last RecordCounted
	withheld *raftpb.Message // the newest acknowledgement that the check has kept back
	// askers is when the checks of other voters last asked about the log. It serves only to say what the group waits for.
	askers map[plan.NodeID]clock.Instant
	// awaitsReturn says that its last tick asked for a voter's stay to be ended.
	awaitsReturn bool
}

// step gives Raft a message. One that Raft rejects is as good as lost.
func (c *consensus) step(from plan.NodeID, m *wire.Raft) {
	deposed := m.Term > c.Term()
	if deposed {
		c.drain() // what this replica has proposed must get into the log while it still leads
	}
	extends := raftpb.MessageType(m.Type) == raftpb.MsgApp && m.Index >= c.log.Header().Commit
	if !extends || m.Term != c.Term() || from != c.election.Leader() {
		c.informRaft()
	}
	c.raft.step(from, m)
	if deposed {
		c.drain() // and it must not act as the leader for a moment longer
	}
}

// informRaft tells the library all that it has been spared, and returns it. That must precede every input but those of
// plain replication: the leader's next append, an acknowledgement in this term, and a proposal that changes no plan.
func (c *consensus) informRaft() *raft.RawNode {
	if commit := c.log.Header().Commit; commit > c.raft.commit { // see commitQuietly
		m := raftMessage(raftpb.MsgHeartbeat, c.Term())
		m.Commit, c.raft.commit = commit, commit
		c.raft.step(c.election.Leader(), m)
	}
	c.raft.setApplied(c.taken)
	return c.raft.input()
}

// commitQuietly raises the commit index of a follower without telling the library, and reports whether it could. The
// library must have a leader to hear it from later.
func (c *consensus) commitQuietly(index uint64) bool {
	if c.election.Leader() == 0 || c.raft.stepped {
		return false
	}
	header := c.log.Header()
	header.Commit = index
	c.log.SetHeader(header)
	c.takeCommitted()
	return true
}

// countAcknowledgements gives a leader's Raft the acknowledgements that may commit something. Most cannot: they come from
// a learner, or before a majority's or after it. The library would answer each with an append, to be discarded.
func (c *consensus) countAcknowledgements() {
	l, p, commit := c.lead, c.state.Plan, c.log.Header().Commit
	if l == nil || !l.acknowledged {
		return
	}
	l.acknowledged = false
	changing, needed := len(c.tail.plans)+len(p.Outgoing) > 0, commit+1
	if !changing {
		needed = plan.Reached(p.VoteQuorum(), func(id plan.NodeID) (uint64, bool) {
			if id == c.node.Self {
				return c.durable, true
			}
			return l.follower(id).Match(), c.counts(id)
		})
	}
	for _, f := range l.flow.Followers() {
		helps := needed > commit && f.Match() >= needed && (changing || p.Voters.Has(f.ID))
		if helps && c.counts(f.ID) {
			m := raftMessage(raftpb.MsgAppResp, c.Term())
			m.Index = f.Match()
			c.raft.step(f.ID, m)
		}
	}
}

func raftMessage(kind raftpb.MessageType, term uint64) *wire.Raft {
	return &wire.Raft{Type: uint8(kind), Term: term}
}

// receiveRaft gives Raft a peer's message, unless the rules of this package or of package election forbid it.
func (c *consensus) receiveRaft(from plan.NodeID, m *wire.Raft) {
	switch raftpb.MessageType(m.Type) {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		c.receiveVoteRequest(from, m)
	case raftpb.MsgAppResp:
		if m.Term > c.Term() {
			c.step(from, m)
		}
		if f := c.lead.follower(from); f != nil && m.Term == c.Term() {
			boot := c.node.Peers.Nonce(from)
			if f.Forgot(boot, m) {
				c.StepDown() // a match never falls within a term, so only a new one can send it those entries again
				return
			}
			f.Acknowledged(m)
			c.lead.acknowledged = c.lead.acknowledged || f.Match() > c.log.Header().Commit
			if m.Rejoin == wire.Resumed {
				c.lead.noteResumed(boot)
			}
			if !m.Reject || m.Rejoin != 0 {
				c.lead.noteCounted(boot)
			}
		}
	case raftpb.MsgPreVoteResp:
		if c.election.CountsPreVote(m) && (m.Reject || c.counts(from)) {
			c.step(from, m)
		}
	case raftpb.MsgApp:
		warmAppend(m.Entries)
		if m = c.affordable(m); m == nil || !c.mayLog(m) || !c.hasRoomFor(m) {
			c.send(from, &wire.Missing{Group: c.state.ID})
		} else if !c.keepsTail(from, m) && !c.extendLog(from, m) {
			c.step(from, pastCommit(m, c.log.Header().Commit))
		}
		c.tail.endPreviews()
	case raftpb.MsgVoteResp:
		c.node.Peers.HearOfMembership(m.Membership)
		c.election.NoteAnswer(from, m)
		if m.Reject || c.counts(from) {
			c.receiveVote(from, m)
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

// hasRoomFor reports whether this replica can afford an append. Leaders see to that, but for what was
// written while it was away, which could take all of its reserve. Those entries are committed without it,
// so it can stay behind until there is room, or until deletes have made a snapshot small enough.
func (c *consensus) hasRoomFor(m *wire.Raft) bool {
	if !c.node.Peers.Disk(c.node.Self).Exhausted || c.state.ID == plan.SystemGroup {
		return true
	}
	return !slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool {
		if e.GetIndex() > m.Commit || e.GetIndex() <= c.log.Header().Commit {
			return false
		}
		entry, err := decode(e)
		return err == nil && addsData(entry.Command)
	})
}

// follow tells Raft, as a heartbeat would, who leads in a term and that an entry which this log
// holds is committed.
func (c *consensus) follow(leader plan.NodeID, term, commit uint64) {
	m := raftMessage(raftpb.MsgHeartbeat, term)
	m.Commit = commit
	c.step(leader, m)
}

// drain is handleReady with no proposal held back. Afterwards the log and the tail agree with Raft's.
func (c *consensus) drain() {
	if c.lead != nil {
		c.lead.gatherTill = 0
	}
	c.handleReady()
}

// handleReady is Raft's Ready loop. It gives Raft the proposals that are due, logs its entries, follows its changes of
// role, and takes in what it has committed. Then it sends the followers their appends.
func (c *consensus) handleReady() {
	for c.feedRaft(); c.raft.hasReady(); c.feedRaft() {
		ready := c.raft.ready()
		term := c.Term()
		for _, m := range ready.Messages {
			if m.GetType() == raftpb.MsgStorageAppend {
				c.logAppend(m)
			}
		}
		c.noteRole(ready.SoftState, term)
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
			case raftpb.MsgApp: // package flow makes the appends
			case raftpb.MsgStorageApply: // see takeCommitted
			default:
				c.sendRaft(m)
			}
		}
	}
	if c.lead != nil {
		c.lead.flow.Send()
	}
	c.relay.Send()
}

// feedRaft gives Raft what has gathered for it: changes of voters that are committed, acknowledgements and proposals.
func (c *consensus) feedRaft() {
	c.takeCommitted()
	c.countAcknowledgements()
	if proposals := c.lead.takeProposals(); proposals != nil {
		if len(c.tail.plans) > 0 {
			c.informRaft()
		}
		if err := c.raft.propose(proposals); err != nil {
			invariant.Failf("group %d: Raft dropped a leader's proposals: %v", c.state.ID, err)
		}
	}
}

// logAppend appends to the log and its tail, and holds back the acknowledgements until that is durable.
// A reader therefore honours an entry before any leader can count on it to.
func (c *consensus) logAppend(m *raftpb.Message) {
	header := c.log.Header()
	// A mere rise of the commit index can wait for the next sync. Its only response repeats one that is waiting already.
	repeats := len(m.Entries) == 0 && len(m.Responses) == 1 && m.Responses[0].GetType() == raftpb.MsgStorageAppendResp &&
		m.GetTerm() == header.Term
	if m.Term != nil {
		header.Term, header.Vote, header.Commit = m.GetTerm(), plan.NodeID(m.GetVote()), max(header.Commit, m.GetCommit())
		c.log.SetHeader(header)
		c.raft.commit = m.GetCommit()
	}
	c.logEntries(m.Entries)
	if len(m.Responses) > 0 && !repeats {
		c.respondAfterSync(unsynced{responses: m.Responses}, m.Entries)
	}
}

// logEntries puts entries in the log and its tail, in place of any that those have from the first one on.
func (c *consensus) logEntries(entries []*raftpb.Entry) {
	c.append(entries)
	c.RecordCounted()
	if len(entries) > 0 {
		first := entries[0].GetIndex()
		c.durable = min(c.durable, first-1)
		for i := len(c.unsynced) - 1; i >= 0 && c.unsynced[i].upTo >= first; i-- {
			c.unsynced[i].upTo = first - 1
		}
		kept := slices.DeleteFunc(c.confChanges, func(e *raftpb.Entry) bool { return e.GetIndex() >= first })
		c.confChanges = appendConfChanges(kept, entries)
	}
}

// respondAfterSync is afterSync for the responses to some entries that have just been logged.
func (c *consensus) respondAfterSync(u unsynced, entries []*raftpb.Entry) {
	u.hasTime = c.hasTimeToSync(entries)
	c.afterSync(u)
}

// hasTimeToSync reports whether no client would wait longer if the entries that have just been logged were synced and
// acknowledged a little later. It affects only speed.
func (c *consensus) hasTimeToSync(entries []*raftpb.Entry) bool {
	leader, quorumReads := c.election.Leader(), len(c.state.Plan.Readers) == 0
	if len(entries) == 0 || quorumReads || len(c.tail.reshapes) > 0 || c.state.Applied.Term != c.Term() || leader == 0 {
		return false
	}
	waiting := c.direct.standing(leader).awaitedBy
	return !waiting.Has(leader) && !slices.ContainsFunc(c.tail.between(entries[0].GetIndex()-1, c.log.Last().Index), func(e *Entry) bool {
		_, request := e.Command.(group.Request)
		return !request || waiting.Has(e.Direct)
	})
}

func appendConfChanges(changes, entries []*raftpb.Entry) []*raftpb.Entry {
	for _, e := range entries {
		if e.GetType() == raftpb.EntryConfChangeV2 {
			changes = append(changes, e)
		}
	}
	return changes
}

// An unsynced is what a replica will do once its log is durable up to a ticket. One of responses, request
// and inherited is set.
type unsynced struct {
	ticket    env.Ticket
	upTo      uint64             // the entries up to here were logged before the ticket, and have not been replaced since
	hasTime   bool               // neither the sync nor the responses are urgent
	extends   bool               // the responses are those of extendLog
	responses []*raftpb.Message  // Raft's acknowledgements and votes, to others and to itself
	request   *wire.Raft         // a request for a vote,
	to        plan.NodeID        // its voter,
	timing    election.Timing    // when it is sent,
	answer    *wire.Raft         // and any answer that has come already
	inherited raftpb.MessageType // the votes that a group's first leader is to count
}

// afterSync asks for a sync, and keeps something to be done when it has finished.
func (c *consensus) afterSync(u unsynced) {
	if u.hasTime {
		u.ticket = c.out.AwaitAnySync()
	} else {
		u.ticket = c.out.AwaitSync()
	}
	u.upTo = c.log.Last().Index
	c.unsynced = append(c.unsynced, u)
}

// Synced takes in that the log is durable up to a ticket from the Output.
func (c *consensus) Synced(ticket env.Ticket) {
	done := 0
	for ; done < len(c.unsynced) && c.unsynced[done].ticket <= ticket; done++ {
		c.durable = max(c.durable, c.unsynced[done].upTo)
		switch u := c.unsynced[done]; {
		case u.extends && c.passOn(done, ticket):
		case u.responses != nil:
			before := len(c.out.Messages)
			if c.respond(u.responses); u.hasTime {
				c.out.Unhurry(before)
			}
		case u.request != nil:
			if c.election.Synced(u.to, u.request, u.timing) {
				c.send(u.to, u.request)
			}
			if u.answer != nil {
				c.step(u.to, u.answer)
			}
		default:
			c.countInheritedVotes(u.inherited)
		}
	}
	c.unsynced = slices.Delete(c.unsynced, 0, done)
}

// respond gives out the answers that were waiting for a sync. An acknowledgement is kept back while the rollback check
// is asking, since it could count for a leader that this replica has helped to depose.
func (c *consensus) respond(responses []*raftpb.Message) {
	defer c.wakeIfStable()
	for _, m := range responses {
		if kind := m.GetType(); kind != raftpb.MsgAppResp && kind != raftpb.MsgStorageAppendResp {
			c.out.Wake = true
		}
		if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
			if c.check.Asking() {
				c.withheld = m
				continue
			}
			if c.check.Outdates(m.GetTerm()) { // it was waiting for its sync when the asking ended
				continue
			}
			c.direct.acknowledge(plan.NodeID(m.GetTo()), m.GetTerm(), m.GetIndex())
		}
		if m.GetTo() == uint64(c.node.Self) {
			c.respondToSelf(m)
		} else {
			c.sendRaft(m)
		}
	}
}

// wakeIfStable asks for a flush after an acknowledgement, unless this is a follower with nothing that it could now
// apply, and no change of voters that it could make.
func (c *consensus) wakeIfStable() {
	if c.lead == nil && c.Status() == Active && len(c.confChanges) == 0 {
		waited := c.pledgeDue != 0
		if c.direct.count(c.election.Leader()); c.stable() <= c.state.Applied.Index && (waited || c.pledgeDue == 0) {
			return
		}
	}
	c.out.Wake = true
}

func (c *consensus) respondToSelf(m *raftpb.Message) {
	if c.lead != nil {
		c.lead.acknowledged = true
	}
	if c.raft.node != nil {
		_ = c.raft.input().Step(m)
	}
}

// takeCommitted takes in the entries that are both committed and durable, and makes the changes of voters among them.
func (c *consensus) takeCommitted() {
	upTo := min(c.log.Header().Commit, c.durable)
	if upTo <= c.taken {
		return
	}
	for ; len(c.confChanges) > 0 && c.confChanges[0].GetIndex() <= upTo; c.confChanges = fifo.Drop(c.confChanges, 1) {
		switch {
		case c.out.Err != nil:
		case c.raft.node == nil: // it will be made with the plan's voters, as after a restart
			c.raft.storage.conf = confState(c.planAfter(c.confChanges[0].GetIndex()))
		default:
			change, _ := decodeConfChange(c.confChanges[0].Data) // the tail has decoded it already
			c.raft.storage.conf = c.informRaft().ApplyConfChange(change)
		}
	}
	c.taken, c.committed = upTo, max(c.committed, upTo)
}

// sendRaft sends a message of Raft's on its way.
func (c *consensus) sendRaft(m *raftpb.Message) {
	to := plan.NodeID(m.GetTo())
	out := &wire.Raft{
		Group: c.state.ID, Type: uint8(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(),
		Index: m.GetIndex(), Commit: m.GetCommit(), RejectHint: m.GetRejectHint(), Reject: m.GetReject(),
		Context: m.Context, Entries: m.Entries,
	}
	switch m.GetType() {
	case raftpb.MsgAppResp:
		out.Gap, out.Rejoin = c.HasGap(), c.rejoinedBy(to, out.Reject)
		c.out.Send(to, c.node.Lanes.AckLane(to), out)
	case raftpb.MsgPreVote, raftpb.MsgVote:
		out.Start = c.state.Span.Start
		if m.GetType() == raftpb.MsgVote {
			out.Echo, out.EchoNonce = c.node.Peers.Echo(to)
		}
		c.requestVote(to, out)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if known := c.node.Peers.Membership(); m.GetType() == raftpb.MsgVoteResp && known.Policies.Confines() {
			out.Membership = known.Revision
		}
		c.send(to, out)
	}
}
