package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

// keepReshaping splits and merges groups, and changes their protocols and voters, of which it leaves at least so many.
func (s *script) keepReshaping(fewestVoters int) (stop func()) {
	return s.keepReshapingOn(s.machines, fewestVoters)
}

// keepReshapingOn is keepReshaping for keys that stay on some of the machines.
func (s *script) keepReshapingOn(machines []*machine, fewestVoters int) (stop func()) {
	w, stopped, every := s.world, false, pick(s.world, 500*time.Millisecond, 3*time.Second)
	var reshape func()
	reshape = func() {
		if stopped {
			return
		}
		switch w.IntN(3) {
		case 0:
			s.splitAt(keyName(w.IntN(4)))
		case 1:
			s.merge()
		default:
			nodes := nodesOf(shuffled(w, machines))
			nodes = nodes[:pick(w, fewestVoters, len(nodes), len(nodes))]
			goal := plan.Layout{Protocol: plan.Quorum, Leader: nodes[0], Replicas: plan.NewNodes(nodes...)}
			if goal.Voters = plan.NewNodes(nodes[:pick(w, fewestVoters, len(nodes))]...); w.chance(0.5) {
				goal.Protocol, goal.Readers = plan.Subset, plan.NewNodes(nodes[:1+w.IntN(len(nodes))]...)
			}
			s.aim(keyName(w.IntN(4)), goal)
		}
		s.after(w.between(0, every), reshape)
	}
	reshape()
	return func() { stopped = true }
}

// restoreStore restarts a process with its own log and token, and the store of a copy. If the node refuses that, it gets
// its own store back.
func (s *script) restoreStore(m *machine, copied disk) {
	s.expectNoFailure()
	s.kill(m)
	own := m.disk.clone()
	for _, path := range []string{"store", durable.WitnessPath(own.fs, "store")} {
		if err := m.disk.fs.RemoveAll(path); err != nil {
			s.t.Fatal(err)
		}
		if _, err := vfs.Clone(copied.fs, m.disk.fs, path, path, vfs.CloneSync); err != nil {
			s.t.Fatal(err)
		}
	}
	if root, err := m.disk.fs.OpenDir(""); err != nil || root.Sync() != nil || root.Close() != nil {
		s.t.Fatal("cannot sync the disk")
	}
	m.disk.unseen = true
	if s.boot(m, false); m.process == nil && strings.Contains(s.failure.Error(), "ends at entry") {
		s.failure, m.disk = nil, own
		s.boot(m, false)
	}
}

// reshapeAround has one node come back again and again, while the groups change. Each time it is first cut off from
// some of the others, and then from the rest.
func reshapeAround(t *testing.T, comeBack func(*script, *machine, *otherMachine)) {
	eachSeed(t, share()/400, func(t *testing.T, w *world) {
		s, mixed := startVoters(t, w)
		unload, settle := s.loadEveryNode(), s.keepReshaping(3)
		mixed = shuffled(w, mixed)
		subject, rest := mixed[0], mixed[1:]
		s.sleep(w.between(0, 5*time.Second))
		other := otherMachine{disk: subject.disk.clone()}
		comeBack(s, subject, &other)
		for range 4 {
			rest = shuffled(w, rest)
			for range w.IntN(3) {
				m := pick(w, subject, pick(w, rest...))
				s.after(w.between(0, 8*time.Second), func() {
					s.kill(m)
					s.boot(m, false)
				})
			}
			s.sleep(w.between(0, 5*time.Second))
			if w.chance(0.2) {
				other = otherMachine{disk: subject.disk.clone()}
			}
			mend := s.sever(nodesOf(rest[:len(rest)/2])...)
			s.sleep(w.between(200*time.Millisecond, 3*time.Second))
			comeBack(s, subject, &other)
			mend()
			s.sleep(pick(w, 0, w.between(0, time.Second))) // so that only some of its replicas catch up
			mend = s.sever(nodesOf(rest[len(rest)/2:])...)
			s.sleep(4 * time.Second)
			mend()
		}
		unload()
		settle()
		s.sleep(10 * time.Second)
		s.expect(time.Minute, s.allServe)
		for key := range 4 {
			s.get(rest[0].disk.id, key, bound)
		}
		s.checkAnswers()
	})
}

func TestADiskMovesAmidReshapes(t *testing.T) { reshapeAround(t, (*script).swapMachines) }

func TestAStoreIsRestoredWithoutItsLog(t *testing.T) {
	reshapeAround(t, func(s *script, m *machine, other *otherMachine) { s.restoreStore(m, other.disk) })
}

// Node 2 catches up by a snapshot from after the split, so it has no record of having counted in the right half.
func TestAWarmRestartBesideADeadVoterServesBothHalvesOfASkippedSplit(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.kill(s.byID[2])
	s.sleep(time.Second)
	s.expect(bound, s.startSplit(1, 3))
	s.outrunLog(1, 0)
	s.crash(s.byID[3])
	s.bootAll(2)
	s.sleep(10 * time.Second)
	s.put(1, 0, bound)
	s.put(1, 3, bound)
}

// The leader logs the end of the change before node 4 has its beginning, so nothing in node 4's record names the new voters.
func TestAWarmRestartOfAnIncomingVoterServesBesideADeadOne(t *testing.T) {
	t.Parallel()
	s := changingVoters(t, plan.Nodes{1, 2, 3}, plan.Nodes{1, 2, 4}, plan.Nodes{1})
	s.sleep(10 * time.Millisecond)
	s.crash(s.byID[2])
	s.kill(s.byID[4])
	s.sleep(400 * time.Millisecond)
	s.bootAll(4)
	s.sleep(10 * time.Second)
	s.put(1, 0, bound)
	s.checkAnswers()
}

// Nothing that node 2 is told names the voters between the two changes.
func TestAWarmRestartAfterTwoChangesOfVotersServesBesideADeadOne(t *testing.T) {
	t.Parallel()
	s := changingVoters(t, plan.Nodes{1, 2, 3}, plan.Nodes{1, 2, 4}, plan.Nodes{1})
	s.kill(s.byID[2])
	s.sleep(time.Second)
	s.aim(keyName(0), ledByOne(plan.Nodes{1, 2, 5}, plan.Nodes{1}))
	s.sleep(time.Second)
	s.crash(s.byID[5])
	s.bootAll(2)
	s.sleep(10 * time.Second)
	s.put(1, 1, bound)
	s.checkAnswers()
}
