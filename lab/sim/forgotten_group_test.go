package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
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

const leap = 20 * time.Second // a longer one would end the membership leases

// forgetGroupAndCeiling has nodes 3 and 6 see the clocks leap, and node 3 answer a read once its disk has been stuck for a
// time. Node 6 forgets the ceiling for that, with the whole group. Node 3 is left down, and will not be elected.
func forgetGroupAndCeiling(t *testing.T, delay, stuck time.Duration) (_ *script, read *operation) {
	s, old := beforeAnyGroup(t)
	s.ownedBy(3, 6, 9)
	s.put(3, 0, bound)
	s.sleep(delay)
	leader, voter := s.byID[3], s.byID[6]
	mend := s.sever(3, 6)
	leader.wallError, voter.wallError = leap, leap
	s.sleep(1500 * time.Millisecond)
	leader.stuckTill = s.now + time.Second
	s.sleep(stuck)
	read = s.start(3, func(*operation) []step { return []step{s.clients.workload.get(0)} })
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
	s.network.censor(func(to *machine, m wire.Message) bool {
		r, ok := m.(*wire.Raft)
		return ok && raftpb.MessageType(r.Type) == raftpb.MsgPreVoteResp && to == leader
	})
	return s, read
}

func (s *script) expectAbove(write, read *operation) {
	s.t.Helper()
	s.sleep(5 * time.Second)
	s.expectNoFailure()
	if write.err != nil || write.result.Revision <= read.result.Revision {
		s.t.Errorf("%v is not above the earlier %v", write, read)
	}
}

func TestADiskOlderThanItsGroupLetsNoWriteInBelowARead(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 20 * time.Millisecond {
		s, read := forgetGroupAndCeiling(t, delay, 550*time.Millisecond)
		write := s.startPuts(9, 0)
		s.bootAll(3)
		s.expectAbove(write, read)
	}
}

// Node 6 then gets the group by a snapshot, and restarts warm, while node 9 has yet to hear what node 3 had granted.
func TestAWarmRestartEndsNoDoubtAboutAForgottenCeiling(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 20 * time.Millisecond {
		s, read := forgetGroupAndCeiling(t, delay, 950*time.Millisecond)
		ofThree := func(r wire.Revocation) bool { return r.Granted >= read.result.Revision && r.Earlier == nil }
		mend := s.network.censor(func(_ *machine, m wire.Message) bool {
			if beat, ok := m.(*wire.Heartbeat); ok {
				beat.Lease.Revoked = slices.DeleteFunc(beat.Lease.Revoked, ofThree) // as if those answers were late
			}
			return false
		})
		acknowledge := s.network.censor(func(_ *machine, m wire.Message) bool {
			r, ok := m.(*wire.Raft)
			return ok && r.Group == plan.FirstGroup && raftpb.MessageType(r.Type) == raftpb.MsgAppResp && len(s.byID[6].process.host.Replicas()) > 0
		})
		write := s.startPuts(9, 0)
		s.bootAll(3)
		for began, passed := s.now, false; !passed; s.sleep(time.Millisecond) {
			for p, r := range s.replicas() {
				passed = passed || p.id == 6 && r.RollbackCheck().Passed()
			}
			if s.now > began+10*time.Second {
				t.Fatal("node 6 has not rejoined")
			}
		}
		s.sleep(100 * time.Millisecond)
		acknowledge()
		s.kill(s.byID[6])
		s.crash(s.byID[3])
		s.bootAll(6)
		if s.sleep(2 * time.Second); write.answered() && write.err == nil {
			t.Errorf("%v was stamped on the word of a voter that had only guessed at its ceiling", write)
		}
		mend()
		s.bootAll(3)
		s.expectAbove(write, read)
	}
}

// Node 6 runs for a while on another machine, from a disk that is older than the group. That boot grants a ceiling, though
// node 9 never hears of it. The first machine then resumes beside node 9.
func TestACopyOlderThanItsGroupLetsNoWriteInBelowARead(t *testing.T) {
	t.Parallel()
	s, old := beforeAnyGroup(t)
	s.ownedBy(3, 6, 9)
	s.put(3, 0, bound)
	s.sleep(time.Second)
	leader, voter, other := s.byID[3], s.byID[6], otherMachine{disk: old}
	hearNine, hearLeader := s.sever(9, 7, 10), s.sever(3)
	s.swapMachines(voter, &other)
	s.sleep(3 * time.Second)
	hearLeader()
	s.sleep(time.Second)
	mend := s.sever(3, 6)
	leader.wallError, voter.wallError = leap, leap
	var closed kv.Revision
	for range 100 {
		s.sleep(20 * time.Millisecond)
		closed = max(closed, s.usersReplica(3).Closed(math.MaxInt64))
	}
	s.crash(leader)
	leader.wallError, voter.wallError = 0, 0
	s.swapMachines(voter, &other)
	mend()
	hearNine()
	s.sleep(3 * time.Second)
	write := s.startPuts(9, 0)
	s.sleep(5 * time.Second)
	s.expectNoFailure()
	if write.err != nil || write.result.Revision <= closed {
		t.Errorf("%v is not above %d, which node 3 had closed", write, closed)
	}
}
