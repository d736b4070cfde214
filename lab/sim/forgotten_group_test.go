package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// beforeAnyGroup returns a cluster in which nodes 3, 6 and 9 have no peer in common, and a copy of node 6's disk that
// knows neither of the other two. Node 9's peers are nodes 7 and 10.
func beforeAnyGroup(t *testing.T) (*script, disk) {
	s := newScript(t, 11)
	s.systemOn(1)
	s.sleep(25 * time.Second)
	return s, s.byID[6].disk.clone()
}

// Nodes 3 and 6 evict the reader, node 9. Node 6 forgets that, with the whole group, and then hears from node 9 alone.
func TestADiskOlderThanItsGroupRenewsNoLeaseThatItEnded(t *testing.T) {
	t.Parallel()
	s, old := beforeAnyGroup(t)
	s.scenario.readLag = readLag
	s.move(0, 3, 6, 9)
	s.sleep(25 * time.Second)
	s.put(3, 0, bound)
	mend := s.sever(9, 7, 10)
	s.put(3, 0, bound)
	s.sever(3)
	s.bootFromCopy(s.byID[6], old)
	s.sleep(time.Second)
	s.witness.ledger.log(plan.FirstGroup).beliefs = nil // only what a client has seen is judged here
	mend()
	for range 20 {
		s.start(9, func(*operation) []step { return []step{s.clients.workload.get(0)} })
		s.sleep(100 * time.Millisecond)
	}
	s.expect(10*time.Second, s.clients.idle)
	s.checkAnswers()
}

// Nodes 3 and 6 see the clocks leap, and node 3 answers a read. Node 6 forgets the ceiling for that, with the whole group.
func TestADiskOlderThanItsGroupLetsNoWriteInBelowARead(t *testing.T) {
	t.Parallel()
	const leap = 20 * time.Second // a longer one would end their membership leases
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 20 * time.Millisecond {
		s, old := beforeAnyGroup(t)
		s.ownedBy(3, 6, 9)
		s.put(3, 0, bound)
		s.sleep(delay)
		leader, voter := s.byID[3], s.byID[6]
		mend := s.sever(3, 6)
		leader.wallError, voter.wallError = leap, leap
		s.sleep(1500 * time.Millisecond)
		leader.stuckTill = s.now + time.Second
		s.sleep(550 * time.Millisecond)
		read := s.start(3, func(*operation) []step { return []step{s.clients.workload.get(0)} })
		s.sleep(5 * time.Millisecond)
		s.crash(leader)
		s.crash(voter)
		if read.err != nil {
			t.Fatal(read)
		}
		s.witness.ledger.log(plan.FirstGroup).beliefs = nil
		leader.wallError, voter.wallError = 0, 0
		mend()
		mend = s.sever(9, 7, 10)
		s.bootFromCopy(voter, old)
		s.sleep(3 * time.Second)
		mend()
		s.sleep(3 * time.Second)
		s.network.censor(func(to *machine, m wire.Message) bool { // so that node 9 is the one elected
			r, ok := m.(*wire.Raft)
			return ok && raftpb.MessageType(r.Type) == raftpb.MsgPreVoteResp && to == leader
		})
		write := s.startPuts(9, 0)
		s.bootAll(3)
		s.sleep(5 * time.Second)
		s.expectNoFailure()
		if write.err != nil || write.result.Revision <= read.result.Revision {
			t.Errorf("%v is not above the earlier %v", write, read)
		}
	}
}
