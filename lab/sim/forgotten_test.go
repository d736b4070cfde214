package sim

import (
	"errors"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Node 3 boots and makes a write, and the power fails before any peer has saved that it booted. Its disk is
// then replaced by a copy from before that boot, so its next boot starts from the same count of syncs.
func TestAnOldDiskReusesNoRequestID(t *testing.T) {
	t.Parallel()
	for delay, played := time.Duration(0), 0; played < 5; delay += 20 * time.Millisecond {
		if delay >= 200*time.Millisecond {
			t.Fatalf("the old disk went unnoticed only %d times", played)
		}
		s := newScript(t, 3)
		s.ownedBy(1, 2, 3)
		m := s.byID[3]
		s.crash(m)
		old := m.disk.clone()
		s.sleep(time.Second + delay)
		s.bootAll(3)
		for !m.process.host.Serving() {
			s.sleep(time.Millisecond)
		}
		o := s.clients.workload.blank()
		o.then = []step{s.clients.workload.put(o, 0)}
		s.clients.send(m.process, o, func() {
			s.after(0, func() {
				for _, each := range s.machines {
					s.crash(each)
				}
			})
		})
		s.expect(bound, s.clients.idle)
		s.sleep(time.Second)
		m.disk = old
		m.disk.unseen = true
		s.bootAll(1, 2, 3)
		if s.sleep(3 * time.Second); m.disk.id != 3 { // a peer had saved it after all, during the write
			s.checkAnswers()
			continue
		}
		played++
		s.put(3, 0, bound)
		if o := s.tryGet(1); o.err != nil {
			t.Error(o)
		}
		s.checkAnswers()
	}
}

// Nodes 1 and 3 make a write in a group that has just split off, and crash. Node 3 comes back from before the
// split, and skips it by snapshot. Node 2, which lacks the write, then asks for its vote.
func TestAnOldDiskThatSkipsASplitElectsNobodyWhoLacksAWrite(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3)
	s.systemOn(1)
	s.ownedBy(1, 2, 3)
	s.sleep(time.Second)
	old := s.byID[3].disk.clone()
	unheard := func(from, to int) bool { return from == 2 && to == 1 } // node 3, by node 2
	mendLink := s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, unheard)
	hurry := func(start func(done func())) { // all must happen before node 1 saves what it knows of node 3
		finished := false
		for start(func() { finished = true }); !finished; {
			s.sleep(100 * time.Microsecond)
		}
	}
	leader := s.byID[1].process
	write := func(done func()) {
		o := s.clients.workload.blank()
		o.then = []step{s.clients.workload.put(o, 3)}
		s.clients.send(leader, o, done)
	}
	hurry(func(done func()) { leader.input(func() { leader.host.Split(keyName(2), func(error) { done() }) }) })
	hurry(write)
	s.sleep(30 * time.Millisecond)
	mend := s.sever(2)
	hurry(write)
	s.crash(s.byID[1])
	s.crash(s.byID[3])
	s.sleep(2 * time.Second)
	mendLink()
	mend()
	s.byID[3].disk = old
	s.byID[3].disk.unseen = true

	catchUp := s.network.censor(func(to *machine, m wire.Message) bool {
		return to.disk.id == 3 && is[wire.ToGroup](m) && !is[*wire.LogQuery](m)
	})
	letStand := s.letOnlyNode2Stand()
	s.bootAll(1, 3)
	s.sleep(2 * time.Second)
	for range 15 { // more log than is kept for node 3
		s.put(1, 0, bound)
	}
	catchUp()
	s.sleep(5 * time.Second)
	if len(s.holders(3)) != 2 || s.byID[3].disk.id != 3 {
		t.Error("node 3 did not skip the split unnoticed")
	}
	letStand()
	s.sleep(3 * time.Second)
	o := s.start(2, func(*operation) []step { return []step{s.clients.workload.get(3)} })
	if s.expect(bound, s.clients.idle); o.err != nil {
		t.Error(o)
	}
	s.checkAnswers()
}

// letOnlyNode2Stand loses the pre-votes of those with a longer log than node 2's, in the right half of a split.
func (s *script) letOnlyNode2Stand() (mend func()) {
	right := s.dataReplicas(2)[1]
	id, last := right.State().ID, right.Log().Last().Index
	return s.drop(where(func(m *wire.Raft) bool {
		return m.Group == id && raftpb.MessageType(m.Type) == raftpb.MsgPreVote && m.Index > last
	}))
}

// excuse tells the nodes that are waiting for a member that its machine has an empty disk.
func (s *script) excuse(id plan.NodeID) { s.tellAwaiting(id, (*host.Host).ExcuseEmpty) }

// giveUp has every running node fence some members, as a recovery does first.
func (s *script) giveUp(lost ...plan.NodeID) {
	s.members = s.members.Fence(lost)
	for _, m := range s.machines {
		if p := m.process; p != nil {
			p.input(func() { p.host.Assist(&recovery.Request{Fence: s.members}, func(*recovery.Report, error) {}) })
		}
	}
}

// Node 3 has caught up with the left half of a split alone when the power fails, and node 1 loses its disk.
func TestAVoterThatSkippedASplitVotesOnceAnEmptyDiskIsGivenUp(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.crash(s.byID[3])
	s.cutAt(2)
	for range 10 { // more log than is kept for node 3
		s.put(1, 0, bound)
	}
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() > plan.FirstGroup && to.disk.id == 3
	})
	s.bootAll(3)
	s.expect(5*time.Second, func() error {
		if replicas := s.dataReplicas(3); len(replicas) != 1 || replicas[0].State().Span.End != keyName(2) {
			return errors.New("node 3 does not have the left half alone")
		}
		return nil
	})
	s.sleep(time.Second)
	for _, m := range s.machines {
		s.crash(m)
	}
	mend()
	s.bootAll(2, 3)
	for range 10 {
		s.sleep(500 * time.Millisecond)
		s.excuse(1)
	}
	if len(s.leaders()) > 0 {
		t.Error("a group has a leader, by the votes of nodes whose disks may be old")
	}
	s.giveUp(1)
	s.sleep(3 * time.Second)
	s.put(2, 0, bound)
	s.put(2, 3, bound)
}
