package sim

import (
	"math"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// These are the ways in which a request that is short of time could lose more: see journal/bounds.md.

// start sends an operation, and does not wait for it.
func (s *script) start(through plan.NodeID, steps func(*operation) []step) *operation {
	o := s.clients.workload.blank()
	o.then = steps(o)
	s.clients.send(s.byID[through].process, o, func() {})
	return o
}

func (s *script) startPuts(through plan.NodeID, keys ...int) *operation {
	return s.start(through, func(o *operation) (puts []step) {
		for _, key := range keys {
			puts = append(puts, s.clients.workload.put(o, key))
		}
		return puts
	})
}

// twoLeaders has nodes 1 and 2 lead the keys below 2 and the rest, under quorum.
func (s *script) twoLeaders() {
	s.quorum(1, 2, 3)
	s.cutAt(2)
	all := plan.Nodes{1, 2, 3}
	s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: all, Voters: all})
	s.sleep(2 * time.Second)
}

func proposes[T any](body any) bool {
	propose, ok := body.(*wire.Propose)
	return ok && is[T](propose.Request)
}

func TestNobodyStandsAsideForATransferTargetThatHasGoneDeaf(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	var votedAt time.Duration
	s.onRaft(func(to plan.NodeID, kind raftpb.MessageType, _ *wire.Raft) {
		if kind == raftpb.MsgVoteResp && to != 2 && votedAt == 0 {
			votedAt = s.now
		}
	})
	var deafAt time.Duration
	s.startTransfer(func() {
		s.after(30*time.Millisecond, func() {
			s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return to == 1 && from != to })
			deafAt, votedAt = s.now, 0
		})
	})
	s.put(3, 0, bound)
	if took := votedAt - deafAt; took > 500*time.Millisecond {
		t.Errorf("another was elected only after %v", took)
	}
}

func TestAnOldWriteDoesNotWaitForAYoungerOnesLock(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	s.twoLeaders()
	// The write is lost on its way, and is sent again once the transaction has its lock.
	arrive := s.drop(proposalsOf[*group.Write])
	old := s.startPuts(3, 0)
	s.sleep(400 * time.Millisecond)
	arrive()
	// Its other group neither prepares nor refuses, as if it were waiting in a queue there.
	s.network.censor(func(to *machine, message wire.Message) bool {
		request, ok := message.(*wire.Request)
		return ok && to.disk.id == 2 && (proposes[*group.Prepare](request.Body) || is[*wire.Await](request.Body))
	})
	s.startPuts(3, 0, 3)
	s.sleep(time.Second)
	if old.endedAt == 0 || old.err != nil {
		t.Error(old)
	}
}

// press has node 1 receive a write to key 0 that is a second old, from node 4, which is down. It has to queue for a
// lock, whose transaction's other group never hears of it.
func (s *script) press(call uint64) {
	id := func(seq uint64) group.Ticket {
		return group.Ticket{RequestID: group.RequestID{Node: 4, Boot: math.MaxUint32, Seq: seq}}
	}
	put := func() *kv.Txn {
		o := s.clients.workload.blank()
		o.then = []step{s.clients.workload.put(o, 0)}
		return o.txn()
	}
	age := group.Age{Born: clock.FromTime(epoch.Add(s.now - time.Second)), Node: 4}
	var command group.Request = &group.Write{Ticket: id(call), Age: age, Txn: put()}
	if call == 1 {
		other := keys.Point(keyName(3))
		s.swallow(func(body any) bool { return body.(wire.Body).Footprint().All.Touches(other) })
		command = &group.Prepare{Ticket: id(call), Age: age, Txn: put(), Everywhere: keys.NewSet(keys.Point(keyName(0)), other)}
	}
	s.speakFor(4, 1, &wire.Request{ID: call, Origin: 4, Body: &wire.Propose{Request: command}})
}

// twoGroupsApart has nodes 1 to 3 hold the keys below 2, under quorum, and node 5 the rest.
func (s *script) twoGroupsApart() {
	s.quorum(1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.inPlace)
	s.move(3, 5)
}

func TestAHandoverWaitsForAnOldWriteButNotForLong(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.twoGroupsApart()
	s.crash(s.byID[4]) // the test speaks for it
	var call uint64
	press := func(lasts time.Duration) (leader plan.NodeID) {
		for end := s.now + lasts; s.now < end; s.sleep(100 * time.Millisecond) {
			call++
			s.press(call)
		}
		m, _ := s.leaderOf(keyName(0))
		return m.disk.id
	}
	press(2 * time.Second)
	all := plan.Nodes{1, 2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: all, Voters: all})
	if first, later := press(time.Second), press(2*time.Second); first != 1 || later != 2 {
		t.Errorf("node %d led after a second, and node %d after three", first, later)
	}
}

func TestAFreezeIsDeclinedBeforeItsGroupHasANewLeader(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.twoLeaders()
	s.drop(voteRequests)
	declined := false
	s.tripwire = tripwire{cue: is[*group.Freeze], trip: func(*machine) {
		s.after(0, func() { s.crash(s.byID[2]) })
		s.tripwire = tripwire{cue: is[*group.Decline], trip: func(*machine) { declined = true }}
	}}
	p := s.byID[1].process
	p.merge(keyName(2), func(error) {})
	s.sleep(time.Second)
	if !declined {
		t.Error("the left neighbour has not been asked to decline")
	}
}
