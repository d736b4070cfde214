package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	reported "github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file has the verbs that only scripts use. They name messages by their purpose, and not by their types.

// events returns how often the node has reported something since it booted.
func (p *process) events(kind reported.Kind) int { return p.status().Events.Total(kind) }

// jumpClock moves the node's cluster time ahead.
func (p *process) jumpClock(by time.Duration) {
	p.input(func() { p.host.Assume(p.reading() + clock.Revisions(by)) })
}

// inject delivers a packet that no node has sent.
func (p *process) inject(from plan.NodeID, packet *wire.Packet) {
	p.input(func() { p.host.Receive(from, packet) })
}

// mustSplit and mustMerge give node 1 an order, and wait until it has been carried out.
func (s *script) mustSplit(key string) {
	s.t.Helper()
	s.order(func(done func(error)) { s.byID[1].process.host.Split(key, done) })
}

func (s *script) mustMerge(key string) {
	s.t.Helper()
	s.order(func(done func(error)) { s.byID[1].process.host.Merge(key, done) })
}

// A class is a set of messages.
type class func(wire.Message) bool

// drop loses a class of messages on their way to some nodes, or to any if none is given.
func (s *script) drop(lost class, to ...plan.NodeID) (mend func()) {
	return s.network.censor(func(receiver *machine, m wire.Message) bool {
		return (len(to) == 0 || slices.Contains(to, receiver.disk.id)) && lost(m)
	})
}

// tally counts those that arrive, and loses none.
func (s *script) tally(count *int, counted class, to ...plan.NodeID) {
	s.drop(func(m wire.Message) bool {
		if counted(m) {
			*count++
		}
		return false
	}, to...)
}

var (
	snapshotOffers  class = ofType[*wire.Offer] // without which no snapshot begins
	raftMessages    class = ofType[*wire.Raft]
	relayedAppends  class = ofType[*wire.Relayed]
	heartbeats      class = ofType[*wire.Heartbeat]
	replies         class = ofType[*wire.Reply]
	groupNotices    class = ofType[*wire.Notice]
	groupLocations  class = ofType[*wire.Located]
	membershipViews class = ofType[*wire.Membership]

	logEntries   = where(func(m *wire.Raft) bool { return len(m.Entries) > 0 })
	voteRequests = where(func(m *wire.Raft) bool { return raftpb.MessageType(m.Type) == raftpb.MsgVote })
	mergeOffers  = where(func(m *wire.Request) bool { return is[*wire.Absorb](m.Body) })
	// lockInquiries ask what has become of a transaction that holds a lock.
	lockInquiries = where(func(m *wire.Request) bool { return is[*wire.Await](m.Body) || is[*wire.StatusQuery](m.Body) })
)

func ofType[T wire.Message](m wire.Message) bool { return is[T](m) }

func where[T wire.Message](holds func(T) bool) class {
	return func(m wire.Message) bool {
		typed, ok := m.(T)
		return ok && holds(typed)
	}
}

// proposalsOf is the requests that a leader log a command of one type.
func proposalsOf[T group.Request](m wire.Message) bool {
	request, ok := m.(*wire.Request)
	return ok && proposes[T](request.Body)
}

// snapshotsOf is the offers of snapshots of some groups.
func snapshotsOf(groups func(plan.GroupID) bool) class {
	return where(func(offer *wire.Offer) bool {
		var state group.State
		return codec.Unmarshal(offer.State, &state) == nil && groups(state.ID)
	})
}

func anyOf(classes ...class) class {
	return func(m wire.Message) bool { return slices.ContainsFunc(classes, func(has class) bool { return has(m) }) }
}

func allBut(classes ...class) class {
	return func(m wire.Message) bool { return !anyOf(classes...)(m) }
}
