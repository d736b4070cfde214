package sim

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// These recoveries are in place: the survivors have a majority of the system group, however few they are.

func nodesOf(machines []*machine) (nodes []plan.NodeID) {
	for _, m := range machines {
		nodes = append(nodes, m.disk.id)
	}
	return nodes
}

// suspend pauses a machine's process until it is resumed.
func (s *script) suspend(m *machine) (resume func()) {
	p, paused := m.process, true
	var prolong func()
	prolong = func() {
		if paused {
			p.pause.until = s.now + 200*time.Millisecond
			s.after(100*time.Millisecond, prolong)
		}
	}
	prolong()
	return func() { paused = false }
}

// recoverWithout recovers without some machines, whatever they are doing.
func (s *script) recoverWithout(options recovery.Options, lost ...*machine) {
	s.t.Helper()
	s.loss = newLoss(s.clients)
	for _, m := range lost {
		m.disk.lost = true
	}
	options.Named, options.TheyAreOff, options.Apply = s.givingUp().Named, true, true
	newNemesis(s.operator, s.clients).recoverAsOperators(options, 1)
	s.expectNoFailure()
}

// expectSilence sends reads and writes to machines that have been given up. None may succeed.
func (s *script) expectSilence(lost []*machine, lasts time.Duration) {
	s.t.Helper()
	for end := s.now + lasts; s.now < end && s.failure == nil; s.sleep(50 * time.Millisecond) {
		p, o := pick(s.world, lost...).process, s.clients.workload.blank()
		if p == nil {
			continue
		}
		o.then = []step{pick(s.world, s.clients.workload.get(0), s.clients.workload.put(o, 0))}
		p.submit(o.txn(), 0, func() {}, func(_ kv.Result, err error) {
			if err == nil {
				s.fail(WrongAnswer, "node %d has been given up, and has answered %v", p.id, o)
			}
		})
	}
	s.expectNoFailure()
}

// suspendAsItAsks pauses a machine just after it has asked for a membership lease, and lets the answers reach it.
func (s *script) suspendAsItAsks(m *machine) (resume func()) {
	waiting := errors.New("the node has not asked for a lease")
	s.network.tap = func(from, _ *machine, packet *wire.Packet) {
		if from == m && waiting != nil && slices.ContainsFunc(packet.Messages, func(m wire.Message) bool { return is[*wire.MemberQuery](m) }) {
			waiting, resume = nil, s.suspend(m)
		}
	}
	s.expect(longOutage, func() error { return waiting })
	s.network.tap = nil
	s.sleep(time.Second)
	return resume
}

// Each seed gives up the voters of a group behind a cut, with a minority of the system group's. Meanwhile each of them is
// paused, frozen, off or running, and may have restarted first. Then they all run again, still behind the cut, and a
// survivor may join them with a disk from before the recovery.
func TestGivenUp(t *testing.T) {
	t.Parallel()
	var failed atomic.Int64
	for seed := *firstFlag; seed < *firstFlag+max(*seedsFlag, share()/25); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if failed.Load() >= *failuresFlag {
				t.SkipNow()
			}
			w := newWorld(seed, nil)
			t.Cleanup(func() {
				if t.Failed() {
					failed.Add(1)
					t.Logf("seed %d: %v", seed, w.failure)
				}
				w = nil // as in closeAfter
			})
			sites := pick(w, []int{3}, []int{5}, []int{1, 1}, []int{1, 1, 1}, []int{2, 2, 2}, []int{1, 1, 1, 1, 1})
			rtt := w.between(2*time.Millisecond, 150*time.Millisecond)
			s := startScript(t, w, sites, func(_, _ int) time.Duration { return rtt })
			mixed := shuffled(w, s.machines)
			lost := mixed[:max(len(mixed)/2+w.IntN((len(mixed)+1)/2), 1)]
			gone, survivors := nodesOf(lost), nodesOf(mixed[len(lost):])
			s.systemOn(slices.Concat(survivors, gone[:len(survivors)-1])...)
			voters := plan.NewNodes(gone[:min(len(gone), pick(w, 1, 3, 3, 5))]...)
			goal := plan.Layout{Protocol: plan.Quorum, Leader: voters[0], Replicas: plan.NewNodes(nodesOf(mixed)...), Voters: voters}
			if w.chance(0.5) {
				goal.Protocol, goal.Readers = plan.Owner, voters[:1]
			}
			t.Logf("of the sites %v, nodes %v are lost, under %v", sites, gone, goal)
			s.aim(keyName(0), goal)
			s.sleep(4 * time.Second)
			s.put(gone[0], 0, bound)

			var wake []func()
			troubled, last := lost, mixed[len(mixed)-1]
			if w.chance(0.3) {
				wake, troubled = append(wake, s.suspendAsItAsks(lost[0])), lost[1:]
			}
			mend, oldDisk := s.sever(gone...), last.disk.clone()
			fates := shuffled(w, []string{"running", "paused", "frozen", "off"})[:1+w.IntN(4)]
			for _, m := range troubled {
				if w.chance(0.2) {
					s.crash(m)
					s.boot(m, false)
					s.sleep(w.between(0, 2*time.Second))
				}
				switch pick(w, fates...) {
				case "paused":
					wake = append(wake, s.suspend(m))
				case "frozen":
					s.goWild()
					p, since, resume := m.process, s.now, s.suspend(m)
					wake = append(wake, func() { p.uptime -= s.now - since; resume() })
				case "off":
					s.crash(m)
					wake = append(wake, func() { s.cluster.start(m, false) })
				}
			}
			s.recoverWithout(recovery.Options{}, lost...)
			for _, f := range wake {
				s.after(w.between(0, pick(w, 0, 3*time.Second)), f)
			}
			s.expectSilence(lost, 10*time.Second)
			newNemesis(s.operator, s.clients).acceptDoubt() // the first put may be withheld
			s.put(last.disk.id, 0, 2*bound)
			if len(survivors) > 1 { // or it would be the system group's only disk
				s.crash(last)
				last.disk = oldDisk
				last.disk.lost = true
				s.sever(append(gone, last.disk.id)...)
				mend()
				s.cluster.start(last, false)
				s.expectSilence(append(slices.Clone(lost), last), 10*time.Second)
			}
		})
	}
}

// Node 3 comes back from a disk without the fence, which no peer can tell from its last. Nodes 1 and 2 have run on, and
// with it they are all the voters that the group had.
func TestASurvivorWithAnOldDiskLearnsOfTheFenceBeforeItServes(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 2, 2)
	s.systemOn(4, 5, 6)
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4, 6}, Voters: plan.Nodes{1, 2, 3}})
	s.sleep(3 * time.Second)
	s.put(1, 0, bound)
	lost, m := s.machines[:2], s.byID[3]
	mend, oldDisk := s.sever(1, 2), m.disk.clone()
	s.recoverWithout(recovery.Options{}, lost...)
	s.sleep(3 * time.Second)
	s.quorum(4, 3, 6)
	s.put(4, 0, 2*bound)
	s.crash(m)
	m.disk = oldDisk
	m.disk.unseen, m.disk.otherSyncs = true, 1<<20
	mend()
	s.boot(m, false)
	s.expect(5*bound, func() error { return s.serve([]*machine{m}) })
	if fenced := m.process.host.Status().Membership.Fenced; !slices.Equal(fenced, plan.Nodes{1, 2}) {
		t.Fatalf("node 3 serves, and has fenced %v", fenced)
	}
	s.expectSilence(lost, 5*time.Second)
	s.put(3, 0, bound)
}

// Node 1 restarts, is accepted by node 3 alone, and waits for more. That answer must not count once node 3 has given it up.
func TestAnAnswerFromBeforeARecoveryLetsNoRestartedNodeServe(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.systemOn(3)
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4, 5}, Voters: plan.Nodes{1, 2, 4}})
	s.sleep(3 * time.Second)
	lost := []*machine{s.byID[1], s.byID[2], s.byID[4], s.byID[5]}
	for _, m := range lost {
		s.crash(m)
	}
	s.boot(lost[0], false)
	s.sleep(time.Second)
	s.sever(3)
	s.recoverWithout(recovery.Options{}, lost...)
	for _, m := range lost[1:] {
		s.cluster.start(m, false)
	}
	s.expectSilence(lost, 10*time.Second)
}

// Node 1 restarts, and is accepted by node 3 just before the cut. While the recovery runs it hears node 2 as well.
func TestAnAnswerFromBeforeARecoveryBeginsNoLeaseThatOutlastsIt(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second, 12 * time.Second, 20 * time.Second} {
		t.Run(after.String(), func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 1, 1, 1, 1, 1)
			s.systemOn(3)
			s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4, 5}, Voters: plan.Nodes{1, 2, 4}})
			s.sleep(3 * time.Second)
			lost := []*machine{s.byID[1], s.byID[2], s.byID[4], s.byID[5]}
			for _, m := range lost {
				s.crash(m)
			}
			s.boot(lost[0], false)
			s.sleep(time.Second)
			s.sever(3)
			s.after(after, func() { s.cluster.start(lost[1], false) })
			s.recoverWithout(recovery.Options{}, lost...)
			for _, m := range lost[2:] {
				s.cluster.start(m, false)
			}
			s.expectSilence(lost, 10*time.Second)
		})
	}
}

func TestGivenUpNodesThatAllRestartServeNoKeysThatCameBackEmpty(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.systemOn(4, 5, 1)
	s.quorum(1, 2, 3)
	lost := s.machines[:3]
	for _, m := range lost {
		s.crash(m)
	}
	s.sever(1, 2, 3)
	s.recoverWithout(recovery.Options{AllowEmpty: true}, lost...)
	for _, m := range lost {
		s.cluster.start(m, false)
	}
	s.expectSilence(lost, 10*time.Second)
}

// The last node survives. Some of the others exchange no heartbeats with it, so all their peers answer when they wake.
func TestALostNodeThatWatchesNoSurvivorBringsNoOtherBack(t *testing.T) {
	t.Parallel()
	for name, sites := range map[string][]int{"one site": {7}, "three sites": {1, 1, 7}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, sites...)
			s.systemOn(plan.NodeID(len(s.machines)))
			lost, last := s.machines[:len(s.machines)-1], plan.NodeID(len(s.machines))
			voters := plan.Nodes{1, 2, 3}
			s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: voters.With(last), Voters: voters})
			s.sleep(15 * time.Second)
			s.put(1, 0, bound)
			s.sever(last)
			var wake []func()
			for _, m := range lost {
				wake = append(wake, s.suspend(m))
			}
			s.recoverWithout(recovery.Options{AllowEmpty: true}, lost...)
			for _, f := range wake {
				f()
			}
			s.expectSilence(lost, 10*time.Second)
		})
	}
}

// As above, but the survivor has no replica of the group either, and its voters exchange no heartbeats with it. No node restarts.
func TestLostNodesThatWatchNoSurvivorServeNoKeysThatCameBackEmpty(t *testing.T) {
	t.Parallel()
	s := newScript(t, 7)
	s.systemOn(7)
	lost, last := s.machines[:6], plan.NodeID(7)
	s.quorum(2, 3, 4)
	s.sleep(15 * time.Second)
	s.put(2, 0, bound)
	s.sever(last)
	var wake []func()
	for _, m := range lost {
		wake = append(wake, s.suspend(m))
	}
	s.recoverWithout(recovery.Options{AllowEmpty: true}, lost...)
	s.put(last, 0, 2*bound)
	for _, f := range wake {
		f()
	}
	s.expectSilence(lost, 10*time.Second)
}

// In one site, nodes with no replica run on through the recovery, and some hear all their peers. The voters are paused.
func TestSpareNodesThatRunOnBringNoLostVoterBack(t *testing.T) {
	t.Parallel()
	for name, restartAfter := range map[string]time.Duration{"none restarts": 0, "one restarts meanwhile": 20 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t, 10)
			ring := s.ringOf()
			survivor := ring[2]
			s.systemOn(survivor)
			s.quorum(ring[0], ring[1], survivor)
			s.sleep(15 * time.Second)
			s.put(1, 0, bound)
			s.sever(survivor)
			lost := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m.disk.id == survivor })
			wake := []func(){s.suspend(s.byID[ring[0]]), s.suspend(s.byID[ring[1]])}
			if m := s.byID[ring[8]]; restartAfter > 0 {
				s.crash(m)
				s.after(restartAfter, func() { s.cluster.start(m, false) })
			}
			s.recoverWithout(recovery.Options{}, lost...)
			for _, f := range wake {
				f()
			}
			s.expectSilence(lost, 10*time.Second)
		})
	}
}

// The survivor's machine comes up before its volume is mounted. That has the only copy of what was written since.
func TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsNotMounted(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.systemOn(3)
	s.quorum(1, 2, 3)
	lost := s.machines[:2]
	s.sever(3)
	wake := []func(){s.suspend(lost[0]), s.suspend(lost[1])}
	s.recoverWithout(recovery.Options{}, lost...)
	s.put(3, 0, 2*bound)
	s.crash(s.byID[3])
	for _, f := range wake {
		f()
	}
	s.sleep(3 * time.Second)
	for _, m := range lost {
		p := m.process
		p.input(func() { p.host.ExcuseEmpty(3) })
	}
	s.expectSilence(lost, 10*time.Second)
}

// This is TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsNotMounted, but the survivor's machine has an old copy of its
// disk, from before the recovery, and says so.
func TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsOld(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.systemOn(3)
	s.quorum(1, 2, 3)
	lost := s.machines[:2]
	s.sever(3)
	wake := []func(){s.suspend(lost[0]), s.suspend(lost[1])}
	s.recoverWithout(recovery.Options{}, lost...)
	s.put(3, 0, 2*bound)
	s.crash(s.byID[3])
	for _, f := range wake {
		f()
	}
	s.sleep(3 * time.Second)
	for _, m := range lost {
		p := m.process
		p.input(func() { p.host.ExcuseOld(3) })
	}
	s.expectSilence(lost, 10*time.Second)
}

// Node 3 was found with an old copy of its disk. It has since been started with the right one, behind the cut.
func TestLostNodesDoNotServeBecauseASurvivorOnceHadAnOldDisk(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.systemOn(3)
	s.quorum(1, 2, 3)
	lost := s.machines[:2]
	s.crash(s.byID[3])
	s.sleep(time.Second)
	for _, m := range lost {
		p := m.process
		p.input(func() { p.host.ExcuseOld(3) })
	}
	s.sleep(time.Second)
	s.sever(3)
	s.cluster.start(s.byID[3], false)
	wake := []func(){s.suspend(lost[0]), s.suspend(lost[1])}
	s.recoverWithout(recovery.Options{}, lost...)
	s.put(3, 0, 2*bound)
	for _, f := range wake {
		f()
	}
	s.expectSilence(lost, 10*time.Second)
}

func TestLostNodesThatRestartDoNotServeBesideASurvivorWhoseDiskIsOld(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.systemOn(3)
	s.quorum(1, 2, 3)
	lost := s.machines[:2]
	s.sever(3)
	s.crash(lost[0])
	s.crash(lost[1])
	s.recoverWithout(recovery.Options{}, lost...)
	s.put(3, 0, 2*bound)
	s.crash(s.byID[3])
	for _, m := range lost {
		s.cluster.start(m, false)
	}
	s.sleep(5 * time.Second)
	for _, m := range lost {
		p := m.process
		p.input(func() { p.host.ExcuseOld(3) })
	}
	s.expectSilence(lost, 10*time.Second)
}

// Nodes 3 to 5 are a majority of the sites, so only their leases stop them.
func TestAGivenUpNodeReadsNoPastOnceARecoveryThatRebuildsNothingHasEnded(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.systemOn(1, 2, 3)
	s.quorum(1, 2, 3)
	s.put(1, 0, bound)
	past := s.lastOperation().result.Revision
	s.put(1, 0, bound)
	s.sleep(time.Second)
	answers := func() (answered bool) {
		read := &kv.Txn{Then: []kv.Op{{Span: keys.Point(keyName(0)), Query: &kv.Query{Revision: past}}}}
		s.byID[3].process.submit(read, 0, func() {}, func(_ kv.Result, err error) { answered = err == nil })
		s.sleep(time.Second)
		return answered
	}
	if s.sever(3, 4, 5); !answers() {
		t.Fatal("a node that is cut off does not read the past")
	}
	s.byID[4].disk.lost, s.byID[5].disk.lost = true, true
	if err := s.recoverInPlace(false); err != nil || answers() {
		t.Errorf("it still does, after a recovery that ended with %v", err)
	}
}
