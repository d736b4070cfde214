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
// may conclude. steer.go takes the steps of switches, splits and merges. Package flow feeds the other replicas,
// election finds a leader, and rollback decides when a replica that has restarted may count again.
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
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/lease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/flow"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// Soon and Seldom are what Tick returns while there is something to watch over.
	Soon   = 25 * time.Millisecond
	Seldom = 500 * time.Millisecond
)

// A Node is a host's own parts. A Replica never sees it, but only View.
type Node struct {
	View env.Node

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

// Config is what a replica is made from.
type Config struct {
	Node   *env.Node
	Around Surroundings
	// Store is shared by the node's replicas, but each reads and writes only its own span.
	Store kv.Writer
	Rand  *rand.Rand // the replica's own
	// State is what the store holds of the group, and Log the entries that follow from it.
	State *group.State
	Log   *raftlog.Log
	// FirstLeader is set if the group has just been born of a split.
	FirstLeader plan.NodeID
	// Check is how far this boot of the node has come in checking the replica for a rollback.
	Check rollback.Check
}

// Surroundings answers a replica's questions about its handler and its right neighbour. It changes nothing.
type Surroundings interface {
	// CanSurrender reports whether the node has the neighbour of a merge, with its freeze. If so,
	// the node must keep that replica for as long as it keeps this one.
	CanSurrender(*group.Merge) bool
	// Pressed reports whether some request is short of time, and could ill afford a pause of the group.
	Pressed() bool
}

// An Output is what a replica has asked of its node, and what has come into its log. The host must act on it, and
// Reset it, after each call that is not a mere question.
type Output struct {
	env.Output
	// Appended are the entries that have come into the log. They may or may not be applied later.
	Appended []*Entry
	// Reshapes are the changes of plan or span that the leader has proposed, against the state that is applied now.
	Reshapes []group.Command
}

// Empty reports whether there is nothing to act on.
func (o *Output) Empty() bool { return len(o.Appended)+len(o.Reshapes) == 0 && o.Output.Empty() }

// Reset empties the Output, and keeps its memory.
func (o *Output) Reset() {
	o.Output.Reset()
	clear(o.Appended)
	o.Appended, o.Reshapes = o.Appended[:0], nil
}

// A Replica is used from one goroutine. Its methods only queue work, which Flush carries out.
type Replica struct {
	node   *env.Node
	around Surroundings
	store  kv.Writer
	rand   *rand.Rand
	out    Output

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

	sender *flow.Sender
	relay  flow.Relay

	directAcks directAcks
	election   *election.Election
	following  following
	check      rollback.Check
	withheld   *raftpb.Message // the newest acknowledgement that the check has kept back
	lead       *leadership     // nil unless this replica leads
	unsynced   []unsynced      // in the order of their tickets
}

// Open returns the replica of a state that the store holds.
func Open(c Config) (*Replica, error) {
	node, l, state, first := c.Node, c.Log, c.State, c.FirstLeader
	if state.Diverged || l.Header().Term > group.Birth.Term {
		first = 0
	}
	inherits := first == node.Self && c.Check.Passed() // or it may have led that term before
	if header := l.Header(); header.Term < election.FirstTerm && !inherits {
		header.Term = election.FirstTerm
		l.SetHeader(header)
	}
	r := &Replica{
		node: node, around: c.Around, store: c.Store, rand: c.Rand,
		log: l, state: state, committed: state.Applied.Index, check: c.Check,
	}
	r.tail.applied = state.Applied.Index
	err := r.tail.append(l.After(state.Applied.Index), node.Clock.Now())
	if err != nil {
		return nil, r.undecodable(err)
	}
	r.raft, err = raft.NewRawNode(raftConfig(node, l, state))
	if err != nil {
		return nil, fmt.Errorf("group %d: %w", state.ID, err)
	}
	r.sender = flow.NewSender(flow.Config{Node: node, Log: l, State: state, Group: flowView{r}}, &r.out.Output)
	r.relay.Sender = r.sender
	r.election, r.following.progressAt = election.New(node, l, state, r.rand), node.Clock.Now()
	if inherits {
		r.inherit()
	} else if first != 0 && first != node.Self {
		r.follow(first, election.FirstTerm, 0)
	}
	return r, nil
}

var quietLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

func raftConfig(node *env.Node, l *raftlog.Log, state *group.State) *raft.Config {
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

// Output returns what the replica has asked for since that was last Reset.
func (r *Replica) Output() *Output { return &r.out }

// State returns the applied state, all of which is stable. Only its GCThreshold and Kept may be changed.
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
	if r.election.Ignores(from) {
		return
	}
	r.out.Wake = true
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
		r.check.Record(r.node, from, m)
		r.weighReports()
	case *wire.Raft:
		r.receiveRaft(from, m)
	case *wire.Relay:
		r.relay.Order(from, m)
	case *wire.Notice:
		r.receiveNotice(from, m)
	case *wire.DirectAck:
		r.receiveDirectAck(from, m)
	case *wire.Handover:
		r.election.OfferTransfer(m)
	case *wire.Release:
		if r.follower(from) != nil && m.Done {
			r.lead.notesOn(from).noteReleased(m.Since, r.node.Clock.Now())
		}
	case *wire.Missing:
		if f := r.follower(from); f != nil {
			f.Missing()
		} else if from == r.election.Leader() {
			r.forgetLeader()
		}
	}
}

// Learn takes in the fact that an entry is stable.
func (r *Replica) Learn(stable group.Position) {
	r.learn(stable, stable.Index)
	r.out.Wake = true
}

// Conclude takes in that a merge has shown a freeze to be stable, so that the log can be applied up to there. It
// does not ask Raft, which may be unable to commit now that other replicas have merged.
func (r *Replica) Conclude(frozenAt group.Position) {
	r.drain()
	if r.state.FrozenAt != frozenAt && r.log.At(frozenAt.Index) == frozenAt {
		r.learn(frozenAt, frozenAt.Index)
		r.committed = max(r.committed, frozenAt.Index)
	}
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

// Stabilize does the work that has been queued, and finds out what is stable. The host then applies the entries
// that Next gives, and calls Flush.
func (r *Replica) Stabilize() {
	r.carryOut()
	if r.Sealed() {
		return // it still applies: after a restart, its splits must make again the groups whose logs the node has
	}
	r.advanceCheck()
	r.countDirectAcks()
	r.adoptCommit()
	if r.election.AcceptsTransfer() {
		r.Stand()
	}
	if r.lead != nil {
		r.advanceStable()
	}
}

// Flush acts on what has been applied, and sends all that is due.
func (r *Replica) Flush() {
	if r.Sealed() {
		return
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

func (r *Replica) setStable(index uint64) {
	if header := r.log.Header(); index > header.Stable {
		header.Stable = index
		r.log.SetHeader(header)
	}
}
