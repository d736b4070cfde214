// Package replica is one replica of one group: its Raft log, and what may be concluded from that log.
//
// Raft decides what is committed. This package decides what is stable, by the rule of package stability, and applies
// only that. It does no I/O and calls nobody: it reads its node through an env.Node, and leaves what it wants done in
// an Output. In each iteration the host gives it inputs (Receive, Synced, Resume, Tick, proposals), and then calls
//
//	Stabilize      to run Raft, and find out what is stable
//	Next, Apply    for each stable entry
//	Flush          to take the next step of a switch, and send what is due
//
// A Replica is made of these parts. Each uses only those above it.
//
//	Tail           the entries that have not been applied, by their keys
//	history        the log, the tail and the state, and how far the log is committed and stable
//	directAcks     how a writer's own site learns that its write is stable
//	closer         which revisions a leader's entries take, and which it has closed
//	Leadership     one term as leader: proposals, stability, the readers that hold it up, leader transfer
//	Steering       switches, splits and merges, one step at a time
//	consensus      the Raft library, with packages election (when to campaign) and flow (what to send)
//	follower       how the others learn what is committed and stable
//
// What a replica may do at all is one Status.
//
// # The path of a write
//
// Leadership.ProposeFor puts the command in the leader's tail. consensus.handleReady has Raft log it, and package flow
// send it. A follower logs it in consensus.logAppend, and acknowledges it in consensus.Synced. Once Raft has committed
// it and every reader has it, Leadership.advanceStable makes it stable, and Next offers it to Apply. The followers hear
// of that in a notice (follower.receiveNotice), but the one in the writer's site finds out sooner (directAcks.count).
//
// # The path of a switch
//
// Steering.Switch sets a goal. At each Flush, Steering.step asks plan.Next for one step towards it. That is either a
// new plan, which is logged and applied like a write, or a leader transfer. The goal is in each plan, so any leader
// can carry on. Replica.Reads says when a reader starts and stops.
//
// The scripts in testdata show each rule at work. Start with replication, stability, switch and closing.
package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/closing"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/flow"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// Soon is the time to the next Tick while entries are in flight or there is no leader.
	Soon = 25 * time.Millisecond
	// Seldom is the time to the next Tick while the replica waits for something slow, such as a node that is down.
	Seldom = 500 * time.Millisecond
)

// Config is what a replica is made from.
type Config struct {
	Node   *env.Node
	Around Surroundings
	// Store is shared by the node's replicas, but each reads and writes only its own span.
	Store kv.Writer
	// Stamper is shared too, and must be safe for concurrent use.
	Stamper Stamper
	Rand    *rand.Rand // the replica's own
	// State is what the store holds of the group, and Log the entries that follow from it.
	State *group.State
	Log   *raftlog.Log
	// FirstLeader is set if the group has just been born of a split.
	FirstLeader plan.NodeID
	// Check is how far this boot of the node has come in checking the replica for a rollback.
	Check rollback.Check
}

// Surroundings answers a replica's questions about the requests that it serves, and about the group to its right.
// It changes nothing.
type Surroundings interface {
	// CanSurrender reports whether the node has a replica of the right group of a merge, whose log holds the freeze.
	// If so, the node must keep that replica for as long as it keeps this one.
	CanSurrender(*group.Merge) bool
	// HasGap reports whether the node has a replica of a group that lacks retained history.
	HasGap(plan.GroupID) bool
	// Pressed reports whether some request is short of time, and could ill afford a pause of the group.
	Pressed() bool
	// HasTurn reports whether the node has the time for this group to change its readers now. See Unrest.
	HasTurn() bool
}

// An Output is what a replica has asked of its node, and what has come into its log. The host must act on it, and
// Reset it, after each call that is not a mere question.
type Output struct {
	env.Output
	// Appended are the entries that have come into the log. They may or may not be applied later.
	Appended []*Entry
	// Reshapes are the changes of plan or span that the leader has proposed, against the state that is applied now.
	Reshapes []group.Command
	// Promise, if Promised, replaces what the node publishes of the group's closed revision.
	Promise  closing.Promise
	Promised bool
}

// Empty reports whether there is nothing to act on.
func (o *Output) Empty() bool {
	return len(o.Appended)+len(o.Reshapes) == 0 && !o.Promised && o.Output.Empty()
}

// Reset empties the Output, and keeps its memory.
func (o *Output) Reset() {
	o.Output.Reset()
	clear(o.Appended)
	o.Appended, o.Reshapes, o.Promised = o.Appended[:0], nil, false
}

// A Replica is used from one goroutine at a time.
type Replica struct {
	consensus
	follower  follower
	store     kv.Writer
	closing   closing.Closing // the last that Closed has used
	switching bool            // it has applied the first step of a switch, and not yet the last
}

// Open returns the replica of a state that the store holds.
func Open(c Config) (*Replica, error) {
	node, l, state, first := c.Node, c.Log, c.State, c.FirstLeader
	if state.Diverged || l.Header().Term > group.Birth.Term {
		first = 0 // it is too late to take the first term, or to expect that its leader will
	}
	// The leader that a split names takes the first term with no election, unless it may have led that term before
	// and forgotten. Every other replica starts in that term, so that none can campaign for it.
	inherits := first == node.Self && c.Check.Passed()
	hadLog := l.Header().Commit > group.Birth.Index || l.Header().Term > group.Birth.Term
	if header := l.Header(); header.Term < election.FirstTerm && !inherits {
		header.Term = election.FirstTerm
		l.SetHeader(header)
	}
	applied, now := state.Applied.Index, node.Clock.Now()
	h := &history{
		node: node, out: new(Output), log: l, state: state,
		tail: Tail{applied: applied}, committed: applied, progressAt: now,
	}
	if err := h.tail.append(l.After(applied), now); err != nil {
		return nil, h.undecodable(err)
	}
	library := rawNode{storage: storage{l, confState(state.Plan)}, self: node.Self, applied: applied}
	if err := library.open(); err != nil {
		return nil, fmt.Errorf("group %d: %w", state.ID, err)
	}
	r := &Replica{store: c.Store, consensus: consensus{
		history: h, around: c.Around, stamper: c.Stamper, election: election.New(node, l, state, c.Rand), check: c.Check,
		raft:    library,
		durable: l.Last().Index, taken: applied, confChanges: appendConfChanges(nil, l.After(applied)),
		direct: directAcks{history: h}, steering: Steering{history: h, around: c.Around, rand: c.Rand},
	}}
	r.sender = flow.NewSender(flow.Config{Node: node, Log: l, State: state, Group: flowView{&r.consensus}}, &h.out.Output)
	r.relay.Sender, r.follower.consensus = r.sender, &r.consensus
	r.recallCounted(hadLog)
	if !node.Peers.Leased() && !node.Peers.HasReadStays() { // so no data group's log has changed since the boot
		r.check.RecallNotes(r.committedPlan().Away)
	}
	if inherits {
		r.leadFirstTerm()
	} else if first != 0 && first != node.Self {
		r.follow(first, election.FirstTerm, 0)
	}
	return r, nil
}

// Output returns what the replica has asked for since that was last Reset.
func (r *Replica) Output() *Output { return r.out }

// Leads reports whether this replica leads, and takes proposals.
func (r *Replica) Leads() bool { return r.lead.accepting() }

// Leadership returns this replica's term as leader, or nil if it has none. One that has offered to transfer
// leadership still has it, although Leads is false. It must not be kept beyond the next call into the replica.
func (r *Replica) Leadership() *Leadership { return r.lead }

// Steering returns the means of changing the group's plan and span.
func (r *Replica) Steering() *Steering { return &r.steering }

// Receive takes in a message from another replica.
func (r *Replica) Receive(from plan.NodeID, message wire.ToGroup) {
	// Rollback checks do without a voter that is gone, so it must count for nobody, itself included.
	if gone := r.Newest().Gone; gone.Has(from) || gone.Has(r.node.Self) || r.ignores(from, message) {
		return
	}
	if r.Status() == Active && r.receiveQuietly(from, message) {
		return
	}
	r.out.Wake = true
	switch r.Status() {
	case Sealed:
		r.receiveSealed(from, message)
	case Diverged:
		r.receiveDiverged(from, message)
	case Checking:
		r.askForReport(from)
		r.receive(from, message)
	case Active:
		r.receive(from, message)
	}
}

// ignores reports whether a message is from a leader that is being replaced. Large entries are heeded even so. On a thin link they
// hold up its heartbeats, and so would arrive from a silent leader however often they were sent. See journal/bug-ignored-append.md.
func (r *Replica) ignores(from plan.NodeID, message wire.ToGroup) bool {
	const largeEntry = 64 << 10
	if !r.election.Ignores(from) {
		return false
	}
	m, isRaft := message.(*wire.Raft)
	return !isRaft || !slices.ContainsFunc(m.Entries, func(e *raftpb.Entry) bool { return len(e.Data) >= largeEntry })
}

// receiveQuietly takes in an acknowledgement that may well leave nothing to do, and reports whether the message was one.
// It asks for a flush only if there is. With many groups, each flush must fetch the whole replica from memory.
func (r *Replica) receiveQuietly(from plan.NodeID, message wire.ToGroup) bool {
	switch m := message.(type) {
	case *wire.DirectAck:
		r.direct.receive(from, m)
		r.wakeIfStable()
		return true
	case *wire.Raft:
		if raftpb.MessageType(m.Type) == raftpb.MsgAppResp && m.Term == r.Term() && r.lead.needsNothingFor(from, m) {
			r.receive(from, m)
			r.lead.follower(from).MeasureLag()
			return true
		}
	}
	return false
}

func (r *Replica) receive(from plan.NodeID, message wire.ToGroup) {
	switch m := message.(type) {
	case *wire.Raft:
		r.noteAcknowledgement(from, m)
		r.receiveRaft(from, m)
	case *wire.Notice:
		r.follower.receiveNotice(from, m)
	case *wire.DirectAck:
		r.direct.receive(from, m)
	case *wire.Relay:
		r.relay.Order(from, m)
	case *wire.Handover:
		r.election.OfferTransfer(m)
	case *wire.LogQuery:
		r.enterTerm(m.Term)
		r.answerLogQuery(from, m)
	case *wire.LogReport:
		r.check.Record(r.node, from, m)
		r.evaluateReports()
	case *wire.Release:
		if r.lead.follower(from) != nil && m.Done {
			r.lead.readers.noteReleased(from, m.Since)
		}
	case *wire.Deposed:
		if r.lead != nil && r.lead.predecessor != nil {
			r.lead.predecessor.hear(from, m)
		}
	case *wire.Missing:
		if f := r.lead.follower(from); f != nil {
			f.Missing()
		} else if from == r.election.Leader() {
			r.forgetLeader()
		}
	}
}

// Acknowledge has Raft tell a leader whether this log holds a stable entry, as if asked by an empty append.
func (r *Replica) Acknowledge(leader plan.NodeID, term uint64, entry group.Position) {
	m := raftMessage(raftpb.MsgApp, term)
	m.LogTerm, m.Index, m.Commit = entry.Term, entry.Index, entry.Index
	if leader != 0 { // a snapshot that rebuilds a diverged replica may come in no leader's name
		r.Receive(leader, m)
	}
	r.Learn(entry)
}

// Resume must be called when a lane that the Output waited for has room for a message.
func (r *Replica) Resume(lane env.Lane) {
	r.sender.Resume(lane)
	if r.lead != nil {
		r.lead.flow.Resume(lane)
	}
	r.relay.Send()
	r.out.Wake = true
}

// Tick looks after timeouts, and must be followed by a flush. It returns when it wants to be called again, or zero
// for not until the replica is woken or the health of one of its group's nodes changes.
func (r *Replica) Tick() time.Duration {
	if r.unleased() {
		return r.tickUnleased()
	}
	r.welcomeBack()
	switch r.Status() {
	case Sealed:
		return 0
	case Diverged:
		r.tickDiverged()
		return Seldom
	case Checking:
		r.tickCheck()
		r.follower.tick()
		return Soon
	}
	if r.lead != nil {
		return r.steering.tick(r.lead.tick())
	}
	return r.follower.tick()
}

// SendEarly does the part of Stabilize that other nodes and the disk wait for: logging and sending entries.
// It returns about how many entries there will be to apply.
func (r *Replica) SendEarly() int {
	r.handleReady()
	due := r.committed
	if r.lead == nil {
		r.direct.count(r.election.Leader())
		due = r.stable()
	}
	return int(max(due, r.state.Applied.Index) - r.state.Applied.Index)
}

// Stabilize runs Raft on the inputs so far, and finds out what is stable. A leader applies the stability rule, and a
// follower goes by what it has been told.
func (r *Replica) Stabilize() {
	r.direct.news, r.pledgeDue = r.direct.news || r.pledgeDue != 0, 0 // time has passed
	r.handleReady()
	switch {
	case r.Status() == Sealed:
	case r.lead != nil:
		r.lead.advanceStable()
		r.lead.tendClosings()
	default:
		r.advanceCheck()
		r.direct.count(r.election.Leader())
		r.follower.adoptCommit()
		if r.election.AcceptsTransfer() {
			r.Stand()
		}
	}
}

// Flush acts on what has been applied, and sends all that is due.
func (r *Replica) Flush() {
	if r.Status() == Diverged {
		r.withdraw()
	}
	r.steering.step()
	r.handleReady()
	if r.lead != nil {
		r.lead.announce()
	}
	r.checkIndexes()
	invariant.Check((r.lead != nil) == (r.election.Role() == election.Leader), "a replica leads while Raft says so")
}

// Gathering reports whether a leader is holding proposals back. It must then be flushed once that has ended.
func (r *Replica) Gathering() bool { return r.lead.gathering() }
