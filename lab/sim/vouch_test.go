package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Each seed restarts one process again and again, while the groups split, merge and change their voters, and other machines
// reboot. Then one more node is lost for good, and the restarts go on. No operator helps.
func TestAProcessKeepsRestartingAmidReshapesAndALoss(t *testing.T) {
	eachSeed(t, share()/100, func(t *testing.T, w *world) {
		s, mixed := startVoters(t, w)
		unload, settle := s.loadEveryNode(), s.keepReshaping(3)
		mixed = shuffled(w, mixed)
		subject, lost, rest := mixed[0], mixed[1], mixed[2:]
		restart := func(whileDown func()) {
			s.kill(subject)
			s.sleep(w.between(0, pick(w, time.Second, 8*time.Second)))
			whileDown()
			s.boot(subject, false)
			s.sleep(w.between(0, pick(w, 100*time.Millisecond, time.Second, 3*time.Second)))
		}
		s.sleep(2 * time.Second)
		for range w.IntN(3) {
			restart(func() {})
		}
		if w.chance(0.3) {
			s.crash(rest[0])
			s.boot(rest[0], false)
			s.sleep(10 * time.Second)
		}
		restart(func() {
			settle()
			s.crash(lost)
		})
		for range w.IntN(4) {
			restart(func() {})
		}
		unload()
		s.sleep(15 * time.Second)
		needed := func(voters plan.Nodes) bool { return len(voters) < 3 && voters.Has(lost.disk.id) }
		for _, r := range s.replicas() {
			if needed(r.Newest().Voters) || needed(r.Newest().Outgoing) {
				s.boot(lost, false) // a group has no majority without it
				s.sleep(15 * time.Second)
				break
			}
		}
		for key := range 4 {
			s.put(rest[0].disk.id, key, bound)
		}
		s.checkAnswers()
	})
}

// Node 6 runs from a copy of its disk, and commits a write with node 3. Its first machine then returns beside node 5, which
// lacks that write. Only its queries tell the system group of the copy.
func TestTheSystemGroupVouchesForNoDiskThatWasLeftBehind(t *testing.T) {
	t.Parallel()
	type step func(*script)
	nothing := func(*script) {}
	for name, story := range map[string]struct{ before, after step }{
		"its voter has heard of the copy": {nothing, nothing},
		"its voter has lost what it had not synced": {
			func(s *script) { s.byID[1].stuckTill = s.now + time.Minute },
			func(s *script) {
				s.kill(s.byID[1])
				s.byID[1].stuckTill = 0
				s.bootAll(1)
			},
		},
		"an earlier voter is back": {
			func(s *script) { s.systemOn(2) },
			func(s *script) {
				s.aim(keys.System.Start, plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1}, Voters: plan.Nodes{1}})
				s.sleep(5 * time.Second)
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := beforeAnyGroup(t)
			s.quorum(3, 5, 6)
			s.put(3, 0, bound)
			s.sleep(time.Second)
			story.before(s)
			s.sleep(6 * time.Second)
			moved := s.byID[6]
			s.kill(moved)
			first := otherMachine{disk: moved.disk.clone()}
			mend := s.network.censor(func(to *machine, m wire.Message) bool {
				return to.disk.id == 1 && len(to.process.host.Replicas()) == 0 && is[*wire.MemberQuery](m)
			})
			s.swapMachines(moved, &first)
			s.sleep(5 * time.Second)
			rejoin := s.sever(5)
			s.startPuts(3, 0)
			s.sleep(2 * time.Second)
			s.kill(moved)
			s.crash(s.byID[3])
			s.sleep(time.Second)
			mend()
			rejoin()
			story.after(s)
			s.swapMachines(moved, &first)
			s.sleep(5 * time.Second)
			s.tryGet(5)
			s.bootAll(3)
			s.expectAnswer(5)
		})
	}
}

// Node 2's process is down while node 4 is replaced by node 3, and then stopped.
func TestAWarmRestartServesBesideADeadVoterThoughTheOtherIsNew(t *testing.T) {
	t.Parallel()
	s := newScript(t, 4)
	s.systemOn(1, 2, 4)
	s.quorum(1, 2, 3)
	s.kill(s.byID[2])
	voters := plan.Nodes{1, 2, 3}
	s.aim(keys.System.Start, plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: voters, Voters: voters})
	s.sleep(10 * time.Second)
	s.crash(s.byID[4])
	s.crash(s.byID[1])
	s.bootAll(2)
	s.expectServiceWithoutNode1()
}

// Node 2's process is down while node 3 reboots, and passes its checks.
func TestAWarmRestartServesBesideDeadVotersThoughAnotherHasRebooted(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.quorum(3, 1, 2, 4, 5)
	s.kill(s.byID[2])
	s.crash(s.byID[3])
	s.bootAll(3)
	s.sleep(10 * time.Second)
	s.crash(s.byID[5])
	s.kill(s.byID[1])
	s.bootAll(2)
	s.expectServiceWithoutNode1()
}
