package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// hideLineage keeps some nodes from hearing the lineage that a machine now runs in, and returns what ends that.
func (s *script) hideLineage(m *machine, from ...plan.NodeID) (mend func()) {
	var hidden wire.Lineage
	lineageOf := func(message wire.Message) wire.Lineage {
		switch message := message.(type) {
		case *wire.Heartbeat:
			return message.Lineage
		case *wire.MemberQuery:
			return message.Lineage
		case *wire.LogQuery:
			return message.Lineage
		}
		return 0
	}
	s.network.alter = func(sender plan.NodeID, packet *wire.Packet) {
		for _, message := range packet.Messages {
			if hidden == 0 && sender == m.disk.id && packet.Detour == nil {
				hidden = lineageOf(message)
			}
		}
	}
	return s.network.censor(func(to *machine, message wire.Message) bool {
		return hidden != 0 && lineageOf(message) == hidden && plan.NewNodes(from...).Has(to.disk.id)
	})
}

// A copy of a disk is answered by node 1, which then reboots, and learns the first lineage from the other voters. Nodes 2 and 3
// answer next. Had that been enough for the copy to commit a write with node 7, nodes 1 and 4 would still vouch for the original.
func TestAVoterThatRebootsWhileACopyIsCheckedLosesNoWrite(t *testing.T) {
	t.Parallel()
	for name, id := range map[string]plan.NodeID{"of a voter of the system group": 5, "of another node": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 8)
			s.systemOn(2, 1, 3, 4, 5)
			s.quorum(7, 8, id)
			s.put(7, 0, bound)
			s.sleep(6 * time.Second)
			moved := s.byID[id]
			s.kill(moved)
			s.sleep(time.Second)
			first := otherMachine{disk: moved.disk.clone()}
			mend := s.hideLineage(moved, 2, 3, 4, 5)
			s.swapMachines(moved, &first)
			s.sleep(4 * time.Second)
			mend()
			mend = s.hideLineage(moved, 1, 2, 3, 4, 5)
			s.crash(s.byID[1])
			s.bootAll(1)
			s.sleep(7 * time.Second)
			mend()
			mend = s.hideLineage(moved, plan.Nodes{1, 4, 5}.Without(id)...)
			s.sleep(4 * time.Second)

			rejoin := s.sever(8)
			s.startPuts(7, 0)
			s.sleep(2 * time.Second)
			s.kill(moved)
			s.crash(s.byID[7])
			s.sleep(time.Second)
			mend()
			rejoin()
			s.swapMachines(moved, &first)
			s.sleep(5 * time.Second)
			s.tryGet(8)
			s.bootAll(7)
			s.expectAnswer(8)
		})
	}
}

// Each seed keeps node 1's process down while the system group's other voters reboot, restart and are replaced, one at a time.
// Then all but two of them die, with every former voter.
func TestAWarmRestartServesWhateverBefellTheOtherVoters(t *testing.T) {
	eachSeed(t, share()/100, func(t *testing.T, w *world) {
		rtt := w.between(2*time.Millisecond, 80*time.Millisecond)
		s := startScript(t, w, []int{8}, func(_, _ int) time.Duration { return rtt })
		voters, spares := []plan.NodeID{2, 3, 4, 5}, []plan.NodeID{6, 7, 8}
		aim := func() {
			all := plan.NewNodes(voters...).With(1)
			for _, key := range []string{keys.System.Start, keyName(0)} {
				s.aim(key, plan.Layout{Protocol: plan.Quorum, Leader: voters[1], Replicas: all, Voters: all})
			}
		}
		aim()
		s.sleep(10 * time.Second)
		s.kill(s.byID[1])
		for range 1 + w.IntN(12) {
			voters, spares = shuffled(w, voters), shuffled(w, spares)
			if w.chance(0.5) {
				voters[0], spares[0] = spares[0], voters[0]
				aim()
			} else {
				m := s.byID[pick(w, voters[0], voters[0], spares[0])]
				pick(w, s.crash, s.crash, s.kill)(m)
				s.boot(m, false)
			}
			s.sleep(w.between(6*time.Second, 10*time.Second))
		}
		for _, id := range append(spares, voters[:2]...) {
			s.crash(s.byID[id])
		}
		s.sleep(w.between(0, 40*time.Second))
		s.bootAll(1)
		s.sleep(2 * bound)
		s.put(voters[2], 0, bound)
		s.checkAnswers()
	})
}
