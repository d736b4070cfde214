package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/outbox"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A lone is node 1 of three, with nothing around it. It is its own network and its replica's host. It serves the tests
// that forge a message or look inside the replica, which the scripts cannot do.
type lone struct {
	View  env.Node
	Clock *clock.Clock
	Out   *outbox.Outbox
	Peers *liveness.Peers
	Logs  raftlog.Writer

	t       *testing.T
	sent    []wire.Message
	replica *Replica
}

const loneGroup = plan.GroupID(7)

func newLone(t *testing.T) *lone {
	c, k := new(clock.Clock), new(knobs.Default())
	c.Advance(1, time.Time{})
	l := &lone{t: t, Clock: c, Peers: liveness.New(1, wire.Boot{Nonce: 1}, c, nil)}
	envtest.GrantLease(l.Peers, c)
	header := func() wire.Packet { return wire.Packet{} }
	l.Out = outbox.New(outbox.Config{Self: 1, Clock: c, Network: l, Links: l, Header: header})
	l.View = env.Node{
		Pledges: new(pledge.Table),
		Self:    1, Knobs: k, Clock: c, Peers: l.Peers, Leases: readlease.New(1, c, nil), Lanes: l.Out, Links: l,
		Load: admission.New(c, k), Need: func(keys.Span) plan.Need { return plan.Need{} },
	}
	return l
}

func (l *lone) Send(_ plan.NodeID, _ wire.Lane, p *wire.Packet) {
	l.sent = append(l.sent, p.Messages...)
}
func (*lone) Queued(plan.NodeID, wire.Lane) int       { return 0 }
func (*lone) HasTurn() bool                           { return true }
func (*lone) Pressed() bool                           { return false }
func (*lone) CanSurrender(*group.Merge) bool          { return false }
func (*lone) HasGap(plan.GroupID) bool                { return false }
func (*lone) Full(plan.NodeID) bool                   { return false }
func (*lone) ThinUplink(plan.NodeID) bool             { return false }
func (*lone) Capacity(plan.NodeID) float64            { return 0 }
func (*lone) RTT(plan.NodeID) time.Duration           { return 0 }
func (*lone) Distance(_, _ plan.NodeID) time.Duration { return 0 }

func (l *lone) openState(state *group.State, first plan.NodeID) (*Replica, error) {
	log, err := l.Logs.Open(state.ID, state.Applied)
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(1, 1))
	stamper := new(clock.Stamper)
	stamper.SetSlot(1)
	l.replica, err = Open(Config{Node: &l.View, Around: l, Stamper: stamper, Rand: random, State: state, Log: log, FirstLeader: first})
	return l.replica, err
}

// drain passes on the replica's messages, and its wish for a sync.
func (l *lone) drain() {
	r := l.replica
	if r == nil {
		return
	}
	l.Logs.Stage(r.log)
	for _, m := range r.out.Messages {
		l.Out.Send(m.To, m.Lane, m.Message)
	}
	if ticket := r.out.Sync; ticket != 0 {
		l.Logs.AfterSync(func() { r.Synced(ticket) })
	}
	r.out.Reset()
}

// open returns a replica that has just been born of a split, whose first leader is node 2.
func (l *lone) open() *Replica {
	state := group.New(loneGroup, keys.Users, plan.Quorum, 2)
	state.Plan.Replicas, state.Plan.Voters = plan.Nodes{1, 2, 3}, plan.Nodes{1, 2, 3}
	r, err := l.openState(state, 2)
	if err != nil {
		l.t.Fatal(err)
	}
	return r
}

func (l *lone) flush(r *Replica) {
	r.Stabilize()
	for e := r.Next(); e != nil; e = r.Next() {
		if _, err := r.Apply(e, nil); err != nil {
			l.t.Fatal(err)
		}
	}
	r.Flush()
}

// said syncs the log, and returns what the node has sent since the last call.
func (l *lone) said() []wire.Message {
	l.drain()
	if _, ok := l.Logs.Next(false); ok {
		l.Logs.Synced()
	}
	l.drain()
	l.Out.Flush()
	sent := l.sent
	l.sent = nil
	return sent
}

// receive takes in a message, and all that follows from it.
func (l *lone) receive(r *Replica, from plan.NodeID, m *wire.Raft) {
	r.Receive(from, m)
	l.flush(r)
	l.said()
	l.flush(r)
}

// elect has the replica win the term after the first leader's.
func (l *lone) elect(r *Replica) {
	l.Peers.SetMembership(&membership.View{Members: []membership.Member{{ID: 1, Slot: 1}, {ID: 2, Slot: 2}, {ID: 3, Slot: 3}}})
	r.step(2, raftMessage(raftpb.MsgTimeoutNow, election.FirstTerm))
	l.receive(r, 3, raftMessage(raftpb.MsgVoteResp, election.FirstTerm+1))
}

// appendAtBirth returns the first leader's first append.
func appendAtBirth(commands ...group.Command) *wire.Raft {
	m := &wire.Raft{Group: loneGroup, Type: uint8(raftpb.MsgApp), Term: election.FirstTerm, LogTerm: 1, Index: 1}
	for i, command := range commands {
		data := codec.Marshal(&group.Entry{Stamp: 1 << 50, Command: command})
		m.Entries = append(m.Entries, &raftpb.Entry{Term: new(m.Term), Index: new(uint64(2 + i)), Data: data})
	}
	return m
}

func TestAMergeIsNotAcknowledgedWithoutItsOtherHalf(t *testing.T) {
	l := newLone(t)
	r := l.open()
	l.said()
	r.Receive(2, appendAtBirth(nil, &group.Merge{Right: 8, FrozenAt: group.Position{Term: 2, Index: 9}}))
	l.flush(r)
	said := l.said()
	if _, missing := said[0].(*wire.Missing); !missing || len(said) > 1 || r.Log().Last() != group.Birth {
		t.Errorf("its log ends at %v, and it said %+v", r.Log().Last(), said)
	}
}

func TestAFirstLeaderThatNeverTakesOverIsGivenUp(t *testing.T) {
	l := newLone(t)
	r := l.open()
	l.flush(r)
	l.said()
	l.Clock.Advance(l.Clock.Now().Add(2*askAfter), time.Time{})
	r.Tick()
	if said := l.said(); len(said) != 1 || !said[0].(*wire.Notice).Ask {
		t.Fatalf("it should have asked after its leader, but said %+v", said)
	}
	r.Receive(2, &wire.Missing{Group: loneGroup})
	if r.Leader() != 0 {
		t.Error("it follows a node that has no replica")
	}
}

func TestWordOfALaterTermDoesNotHideAnEarlierCommit(t *testing.T) {
	l := newLone(t)
	r := l.open()
	r.Receive(2, appendAtBirth(nil, &group.Freeze{}))
	l.flush(r)
	l.said()
	r.Learn(group.Position{Term: 5, Index: 20})
	r.Learn(group.Position{Term: election.FirstTerm, Index: 3})
	l.flush(r)
	if !r.State().Frozen() {
		t.Errorf("it has applied only %v", r.State().Applied)
	}
}

// The leader before may still answer reads, and would be vouched for if it won a later term.
func TestANewLeaderRevealsNothingBeforeItHasCommittedAnEntry(t *testing.T) {
	l := newLone(t)
	r := l.open()
	inherited := appendAtBirth(nil, &group.Advance{})
	inherited.Commit = 3
	l.receive(r, 2, inherited)
	l.elect(r)
	if !r.Leads() || r.Log().Header().Stable > group.Birth.Index {
		t.Fatalf("it leads: %v, and its log has the header %+v", r.Leads(), r.Log().Header())
	}
	l.receive(r, 3, &wire.Raft{Type: uint8(raftpb.MsgAppResp), Term: election.FirstTerm + 1, Index: 4})
	if applied := r.State().Applied; applied.Index != 4 {
		t.Errorf("it has applied only %v", applied)
	}
}

func TestAReplicaThatIsAddedAgainMustCatchUpAgain(t *testing.T) {
	l := newLone(t)
	r := l.open()
	l.elect(r)
	r.lead.flow.Add(plan.Nodes{4}) // as a leader remembers one that it has dropped, and has yet to tell
	r.lead.follower(4).Acknowledged(&wire.Raft{Term: r.Term(), Index: r.Log().Last().Index})
	next := *r.state.Plan
	next.Epoch, next.Replicas = next.Epoch+1, next.Replicas.With(4)
	r.Leadership().Propose(&group.Replan{Plan: &next})
	if f := r.lead.follower(4); f.HasData() || f.Match() > 0 {
		t.Errorf("it is taken to hold the log up to %d, which it has discarded", f.Match())
	}
}
