package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Each seed changes the voters from 1, 2 and 3 to 1, 2 and 4, and meanwhile loses node 2 and restarts two processes.
func TestWarmRestartsAmidAChangeOfVoters(t *testing.T) {
	eachSeed(t, share()/200, func(t *testing.T, w *world) {
		rtt := w.between(2*time.Millisecond, 80*time.Millisecond)
		s := startScript(t, w, []int{1, 1, 1, 1, 1}, func(_, _ int) time.Duration { return rtt })
		s.aim(keyName(0), ledByOne(plan.Nodes{1, 2, 3}, plan.Nodes{1}))
		s.sleep(3 * time.Second)
		unload, spread := s.loadEveryNode(), pick(w, 300*time.Millisecond, 1500*time.Millisecond)
		s.after(w.between(0, spread), func() { s.aim(keyName(0), ledByOne(plan.Nodes{1, 2, 4}, plan.Nodes{1})) })
		s.after(w.between(0, spread), func() { s.crash(s.byID[2]) })
		for _, m := range []*machine{s.byID[4], pick(w, s.byID[1], s.byID[3])} {
			s.after(w.between(0, spread), func() {
				s.kill(m)
				s.after(w.between(0, time.Second), func() { s.boot(m, false) })
			})
		}
		s.sleep(3 * time.Second)
		unload()
		s.sleep(10 * time.Second)
		s.put(1, 0, bound)
		s.checkAnswers()
	})
}

// Node 1 misses one or two changes of voters. A copy of its disk is checked by the new ones alone, and commits a write with
// node 4. Then its first machine returns beside the old voters, who still know its lineage, and node 5, which lacks the write.
func TestADiskMovesAfterItMissedAChangeOfVoters(t *testing.T) {
	eachSeed(t, share()/400, func(t *testing.T, w *world) {
		rtt := w.between(2*time.Millisecond, 80*time.Millisecond)
		s := startScript(t, w, []int{1, 1, 1, 1, 1, 1}, func(_, _ int) time.Duration { return rtt })
		s.systemOn(6, 4, 5)
		vote := func(leader plan.NodeID, voters ...plan.NodeID) {
			s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: leader, Replicas: plan.Nodes{1, 2, 3, 4, 5}, Voters: voters})
			s.sleep(w.between(time.Second, 2*time.Second))
		}
		vote(2, 1, 2, 3)
		s.expect(5*time.Second, s.inPlace)
		one, users := s.byID[1], s.usersReplica(1).State().ID
		deafen := func(id plan.NodeID) (undo func()) {
			return s.network.censor(func(to *machine, m wire.Message) bool {
				entries, ok := m.(*wire.Raft)
				return ok && entries.Group == users && to.disk.id == id
			})
		}
		hear := deafen(1)
		if w.chance(0.5) {
			vote(2, 1, 2, 4)
		}
		vote(4, 1, 4, 5)
		mend := s.sever(2, 3)
		other := otherMachine{disk: one.disk.clone()}
		s.swapMachines(one, &other)
		hear()
		s.sleep(5 * time.Second)
		hear = deafen(5)
		s.put(4, 0, bound)
		rejoin := s.sever(4)
		s.swapMachines(one, &other)
		mend()
		hear()
		unload := s.loadEveryNode()
		s.sleep(5 * time.Second)
		unload()
		rejoin()
		s.expectAnswer(5)
	})
}
