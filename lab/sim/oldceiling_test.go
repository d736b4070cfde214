package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Nodes 1 and 2 see the clocks leap, and node 1 answers a read. Node 2 forgets the ceiling that it granted for that.
func TestAnOldDiskForgetsNoCeilingThatItGranted(t *testing.T) {
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 20 * time.Millisecond {
		s := newScript(t, 3)
		s.ownedBy(1, 2, 3)
		s.put(1, 0, bound)
		s.sleep(delay)
		one, two := s.byID[1], s.byID[2]
		old, mend := two.disk.clone(), s.sever(3)
		one.wallError, two.wallError = time.Hour, time.Hour
		s.sleep(1500 * time.Millisecond)
		one.stuckTill = s.now + time.Second
		s.sleep(300 * time.Millisecond)
		first := s.start(1, func(*operation) []step { return []step{s.clients.workload.get(0)} })
		s.sleep(5 * time.Millisecond)
		s.crash(one)
		s.crash(two)
		if first.err != nil {
			t.Fatal(first)
		}
		s.witness.ledger.log(plan.FirstGroup).beliefs = nil // only what a client has seen is judged here
		one.wallError, two.wallError, two.disk = 0, 0, old
		two.disk.unseen = true
		mend()
		s.bootAll(2)
		s.sleep(6 * time.Second) // its count of syncs passes the one that node 1 remembers
		s.crash(two)
		s.bootAll(2)
		s.sleep(3 * time.Second)
		s.network.censor(func(to *machine, m wire.Message) bool { // so that node 1 is not the one elected
			r, ok := m.(*wire.Raft)
			return ok && raftpb.MessageType(r.Type) == raftpb.MsgPreVote && to != one
		})
		write := s.startPuts(3, 0)
		s.bootAll(1)
		s.sleep(5 * time.Second)
		s.expectNoFailure()
		if write.err != nil || write.result.Revision <= first.result.Revision {
			t.Errorf("%v is not above the earlier %v", write, first)
		}
	}
}

// Node 4 is down throughout, so node 2 never hears from all its peers after its restart. Its word on the leader's
// ceilings must count all the same, since it has heard from the leader.
func TestARestartBesideAnUnrelatedOutageHoldsUpNoLaterFailover(t *testing.T) {
	s := newScript(t, 4)
	s.ownedBy(1, 2, 3)
	s.crash(s.byID[4])
	s.crash(s.byID[2])
	s.bootAll(2)
	s.sleep(4 * time.Second)
	s.crash(s.byID[1])
	s.put(3, 0, bound)
}
