// Package replica is one replica of one group: its Raft log, and what may be concluded from that log.
// It does no I/O and starts no goroutines.
//
// Raft decides what is committed. This package decides what is stable, and applies only that. An
// entry is stable when it is committed, the one before it is stable, and each reader of the plan
// in force before it has either acknowledged it to this leader in this term, or can never read
// again. So every stable entry is in the log of every replica that may answer a read by itself, and
// such a reader need only look at its log's tail to know whether its applied state is current.
//
//	applied <= stable <= committed, as facts about the group; a replica may know less of each.
//
// Raft's clock is never ticked. Elections follow from the liveness of nodes, and a follower is asked
// what it has only when it makes no progress, so a group with nothing to do sends nothing.
//
// The rule is applied in leader.go and, for other replicas' writes, in direct.go; read.go has what a reader
// may conclude. feed.go and relay.go feed the other replicas, election.go finds a leader, steer.go takes the
// steps of switches, splits and merges, and rollback.go decides when a replica that has restarted may count again.
package replica

import (
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/lease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// Soon and Seldom are what Tick returns while there is something to watch over.
	Soon   = 25 * time.Millisecond
	Seldom = 500 * time.Millisecond
)

// A Node is what all of a node's replicas share.
type Node struct {
	Self      plan.NodeID
	Clock     *clock.Clock
	Out       *outbox.Outbox
	Peers     *liveness.Peers
	Leases    *lease.Table
	Logs      *raftlog.Writer
	Admission *admission.Controller
	Knobs     *knobs.Knobs
	Store     kv.Writer
	Rand      *rand.Rand
	Logger    *slog.Logger
	// Fail stops the node. Nothing more is sent or persisted.
	Fail func(error)
	// LinkFull reports whether traffic to a node is queueing on the way. It affects only speed.
	LinkFull func(plan.NodeID) bool
	// Capacity returns the most bytes a second that can reach a node, or zero if no limit is known.
	Capacity func(plan.NodeID) float64
	// ThinUplink reports whether a node's site is known to be able to send only so much to other sites. It
	// too affects only speed.
	ThinUplink func(plan.NodeID) bool
	// Distance returns the round trip between any two nodes. It too affects only speed.
	Distance func(a, b plan.NodeID) time.Duration
	// Need returns what the policies ask of the voters of a span.
	Need func(keys.Span) plan.Need
	// Proposed, if set, is shown each change of plan or span, for a simulation to check.
	Proposed func(*group.State, group.Command)
}

// An Owner is told what happens to a replica.
type Owner interface {
	// Schedule asks for a call of Flush in this iteration, and of Tick soon.
	Schedule()
	// Appended follows each entry that comes into the log, and may or may not be applied later.
	Appended(e *Entry)
	// Defers reports whether a stable entry had better be applied a little later. If so, the owner
	// must have the replica flushed again. It affects only speed.
	Defers(e *Entry) bool
	// Applied follows each entry. If the entry reshapes the group, the state must be saved.
	Applied(e *Entry)
	// LeaderChanged follows a change in what Leader returns, or in the term.
	LeaderChanged()
	// Born hands over the right half of a split. Both states must be saved together.
	Born(right *group.State, target plan.NodeID)
	// CanSurrender reports whether the node has the neighbour of a merge, and its freeze. If so,
	// the node must keep that replica for as long as it keeps this one.
	CanSurrender(*group.Merge) bool
	// Surrender takes that neighbour from the node, or returns nil if it has not applied its freeze
	// yet. It must be forgotten together with the saving of this state.
	Surrender(*group.Merge) *group.State
	// NeedsSnapshot says, again and again, that a replica cannot catch up from the log.
	NeedsSnapshot(to plan.NodeID)
	// Pressed reports whether some request is short of time, and could ill afford a stop.
	Pressed() bool
}

// A Replica is used from one goroutine. Its methods only queue work, which Flush carries out.
type Replica struct {
	node  *Node
	owner Owner
	raft  *raft.RawNode
	log   *raftlog.Log
	state *group.State
	tail  tail

	// committed is the last entry that Raft has given out as committed and durable here. Changes of
	// voters take effect at that point, not when stable: a dead reader must not hold up an election.
	committed uint64
	// heard is the newest entry that another replica has said is committed.
	heard group.Position
	// vouched is how far this log is known, from such word, to be the committed one.
	vouched uint64
	// window is about how long entries stay in the tail.
	window time.Duration

	deliveries []*delivery // that it is relaying; at most one for each replica

	directAcks directAcks
	election   election
	check      RollbackCheck
	lead       *leadership // nil unless this replica leads
	closed     bool
	broken     error // the tail has an entry that does not decode, so nothing more is applied
}

// Open returns the replica of a state that the store holds. firstLeader is zero, unless the state has just
// been born of a split. check is how far this boot of the node has come in checking the replica.
func Open(node *Node, owner Owner, state *group.State, target plan.NodeID, check RollbackCheck) (*Replica, error) {
	if state.Diverged {
		target = 0
	}
	isNew := node.Logs.Header(state.ID).Term <= group.Birth.Term
	l, err := node.Logs.Open(state.ID, state.Applied)
	if err != nil {
		return nil, err
	}
	inherits := isNew && target == node.Self && check.Passed() // or it may have led that term before
	if header := l.Header(); header.Term < firstLeadersTerm && !inherits {
		header.Term = firstLeadersTerm
		l.SetHeader(header)
	}
	r := &Replica{node: node, owner: owner, log: l, state: state, committed: state.Applied.Index, check: check}
	r.tail.applied = state.Applied.Index
	if err := r.tail.append(l.After(state.Applied.Index), node.Clock.Now()); err != nil {
		return nil, r.undecodable(err)
	}
	r.raft, err = raft.NewRawNode(raftConfig(node, l, state))
	if err != nil {
		return nil, fmt.Errorf("group %d: %w", state.ID, err)
	}
	r.election.progressAt, r.election.campaignAt = node.Clock.Now(), node.Clock.Now().Add(r.electionRound())
	if inherits {
		r.inherit()
	} else if isNew && target != 0 && target != node.Self {
		r.follow(target, firstLeadersTerm, 0)
	}
	return r, nil
}

var quietLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

func raftConfig(node *Node, l *raftlog.Log, state *group.State) *raft.Config {
	return &raft.Config{
		ID:                        uint64(node.Self),
		Storage:                   storage{l, confState(state.Plan)},
		Applied:                   state.Applied.Index,
		AsyncStorageWrites:        true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		ElectionTick:              10, // required, but never reached
		HeartbeatTick:             1,
		MaxCommittedSizePerReady:  1 << 30,
		MaxInflightMsgs:           1, // its appends are discarded, so it should make as few as it can
		Logger:                    quietLogger,
	}
}

type storage struct {
	*raftlog.Log
	conf *raftpb.ConfState
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	h := s.Header()
	return &raftpb.HardState{Term: new(h.Term), Vote: new(uint64(h.Vote)), Commit: new(h.Commit)}, s.conf, nil
}

// Close makes the replica ignore the syncs that it was waiting for. Nothing else may be called after it.
func (r *Replica) Close() { r.closed = true }

// State returns the applied state, all of which is stable. Only its GCThreshold may be changed.
func (r *Replica) State() *group.State { return r.state }

// Log returns the replica's log.
func (r *Replica) Log() *raftlog.Log { return r.log }

// Term returns the current Raft term.
func (r *Replica) Term() uint64 { return r.log.Header().Term }

// Newest returns the last plan in the log, stable or not.
func (r *Replica) Newest() *plan.Plan {
	newest := r.state.Plan
	for _, p := range r.tail.plans() {
		newest = p
	}
	return newest
}

// Receive takes in a message from another replica.
func (r *Replica) Receive(from plan.NodeID, message wire.ToGroup) {
	if r.Sealed() {
		r.receiveSealed(from, message)
		return
	}
	if r.ignores(from) {
		return
	}
	r.owner.Schedule()
	if r.state.Diverged {
		r.receiveDiverged(from, message)
		return
	}
	if !r.Trusted() {
		r.askForReport(from)
	}
	switch m := message.(type) {
	case *wire.LogQuery:
		r.answerLogQuery(from, m)
	case *wire.LogReport:
		r.receiveLogReport(from, m)
	case *wire.Raft:
		r.receiveRaft(from, m)
	case *wire.Relay:
		r.receiveOrder(from, m)
	case *wire.Notice:
		r.receiveNotice(from, m)
	case *wire.DirectAck:
		r.receiveDirectAck(from, m)
	case *wire.Handover:
		r.election.transfer = *m
	case *wire.Release:
		if f := r.follower(from); f != nil && m.Done {
			f.noteReleased(m.Since, r.node.Clock.Now())
		}
	case *wire.Missing:
		if f := r.follower(from); f != nil {
			f.missing, f.declined = true, true
		} else if from == r.election.leader {
			r.forgetLeader()
		}
	}
}

// Learn takes in the fact that an entry is stable.
func (r *Replica) Learn(stable group.Position) {
	r.learn(stable, stable.Index)
	r.owner.Schedule()
}

// Conclude applies the log up to a freeze that a merge has shown to be stable, and reports whether
// it could. It does not ask Raft, which may be unable to commit now that other replicas have merged.
func (r *Replica) Conclude(frozenAt group.Position) (bool, error) {
	r.drain()
	if r.state.FrozenAt != frozenAt && r.log.At(frozenAt.Index) == frozenAt {
		r.learn(frozenAt, frozenAt.Index)
		r.committed = max(r.committed, frozenAt.Index)
	}
	for more := true; more && r.state.FrozenAt != frozenAt; {
		var err error
		if more, err = r.apply(false); err != nil {
			return false, err
		}
	}
	return r.state.FrozenAt == frozenAt, nil
}

// SendEarly does the part of Flush that other nodes and the disk wait for: logging and sending entries.
// It returns about how many entries Flush will apply.
func (r *Replica) SendEarly() int {
	r.carryOut()
	r.countDirectAcks()
	due := r.log.Header().Stable
	if r.lead != nil {
		due = r.committed
	}
	return int(max(due, r.state.Applied.Index) - r.state.Applied.Index)
}

// Flush does the work that has been queued. It reports whether some is left for another iteration.
func (r *Replica) Flush() (more bool, err error) {
	r.carryOut()
	if r.Sealed() {
		return r.apply(true) // after a restart, its splits must make again the groups whose logs the node has
	}
	r.advanceCheck()
	r.countDirectAcks()
	r.adoptCommit()
	r.acceptTransfer()
	if r.lead != nil {
		r.advanceStable()
	}
	if more, err = r.apply(true); err != nil || r.closed {
		return false, err
	}
	if r.state.Diverged {
		r.withdraw()
	}
	if r.lead != nil && r.lead.restless {
		r.steer()
	}
	r.carryOut()
	if r.lead != nil {
		r.announce()
	}
	return more, nil
}

// Tick looks after timeouts. It returns when it wants to be called again, or zero for not until
// the replica is scheduled or one of its replicas' nodes changes.
func (r *Replica) Tick() time.Duration {
	if r.Sealed() {
		return 0
	}
	if r.state.Diverged {
		r.tickDiverged()
		return Seldom
	}
	if r.lead != nil {
		return r.tickLeader()
	}
	if r.Trusted() {
		return r.tickFollower()
	}
	r.tickCheck()
	r.tickFollower()
	return Soon
}

// apply applies the stable entries, within a budget.
func (r *Replica) apply(mayDefer bool) (more bool, err error) {
	for range r.node.Knobs.ApplyBudget {
		if r.closed || r.broken != nil || r.state.Applied.Index >= min(r.log.Header().Stable, r.committed) {
			return false, r.broken
		}
		e := r.tail.first()
		if mayDefer && r.owner.Defers(e) {
			return false, nil
		}
		var right *group.State
		if merge, ok := e.Command.(*group.Merge); ok {
			right = r.owner.Surrender(merge)
			if right == nil {
				return false, nil // until the next tick
			}
		}
		r.tail.pop()
		r.state.Applied = e.Position
		if err := r.applyEntry(e, right); err != nil {
			return false, fmt.Errorf("group %d: applying entry %d: %w", r.state.ID, e.Index, err)
		}
		r.advanceCheck()
		r.node.Clock.Saw(r.state.LastWrite)
		r.election.progressAt = r.node.Clock.Now()
		r.window += (min(r.node.Clock.Since(e.At), time.Second) - r.window) / 8
		if r.lead != nil && (e.Command == nil || group.Reshapes(e.Command)) {
			r.lead.restless, r.lead.reshaped = true, true
		}
		r.owner.Applied(e)
	}
	return true, nil
}

func (r *Replica) applyEntry(e *Entry, right *group.State) error {
	switch command := e.Command.(type) {
	case *group.Split:
		r.owner.Born(r.state.Split(command), command.FirstLeader)
	case *group.Merge:
		r.state.Absorb(right)
	case *group.Compare:
		r.judgeSelf(command)
		return r.state.Apply(r.node.Store, e.Entry, e.Footprint)
	default:
		return r.state.Apply(r.node.Store, e.Entry, e.Footprint)
	}
	return nil
}

func (r *Replica) setStable(index uint64) {
	if header := r.log.Header(); index > header.Stable {
		header.Stable = index
		r.log.SetHeader(header)
	}
}
