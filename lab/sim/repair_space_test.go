package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Site C has ten nodes with 15 replicas each, on disks that are 55% used and have room for five more. One is lost.
// The other nine have room for its replicas about three times over.
func TestRebuildingALostNodesReplicasFillsNoDiskWhileOthersHaveRoom(t *testing.T) {
	t.Parallel()
	const first, nodes, each, replicaBytes, diskBytes = 3, 10, 15, 300 << 20, 8200 << 20
	s := newScript(t, 1, 1, nodes)
	s.move(0, 1, 2, first)
	s.widen(nodes * each)
	for i := range nodes * each {
		on := plan.Nodes{1, 2, plan.NodeID(first + i%nodes)}
		s.aim(fmt.Sprint(keyName(0), 10000+i), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: on, Voters: on})
	}
	s.sleep(10 * time.Second)
	s.control()

	const lost = first + nodes/2
	s.crash(s.byID[lost])
	for range 3 * monitor.LostAfter / (100 * time.Millisecond) {
		for id := plan.NodeID(first); id < first+nodes; id++ {
			if p := s.byID[id].process; p != nil {
				held := int64(len(s.dataReplicas(id)))
				space := host.Space{Total: diskBytes, Free: diskBytes - held*replicaBytes}
				if space.Free < space.Reserve() {
					t.Fatalf("the repair has filled the disk of node %d, with %d replicas", id, held)
				}
				p.setSpace(space)
			}
		}
		s.sleep(100 * time.Millisecond)
	}
	for _, r := range s.leaders() {
		if state := r.State(); state.ID != plan.SystemGroup && state.Plan.Replicas.Has(lost) {
			t.Errorf("%v is still on the lost node", state.Span)
		}
	}
}

// A node of site C is lost, and an empty one takes its name: at once, or when the repair has begun but no snapshot has arrived.
func TestALostNodesReplicasGoToTheNodeThatTakesItsName(t *testing.T) {
	t.Parallel()
	for _, after := range []time.Duration{0, monitor.LostAfter + 5*time.Second} {
		const first, nodes, each, lost = 3, 4, 6, 4
		s := newScript(t, 1, 1, nodes)
		s.move(0, 1, 2, first)
		s.widen(nodes * each)
		for i := range nodes * each {
			on := plan.Nodes{1, 2, plan.NodeID(first + i%nodes)}
			s.aim(fmt.Sprint(keyName(0), 10000+i), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: on, Voters: on})
		}
		s.sleep(10 * time.Second)
		s.control()
		s.sleep(5 * time.Second)
		m, had := s.byID[lost], s.dataReplicas(lost)
		mend := s.drop(snapshotOffers)
		s.crash(m)
		s.sleep(after)
		s.destroyNode(lost)
		s.boot(m, false)
		s.sleep(5 * time.Second)
		mend()
		for _, r := range had {
			if goal := s.leaders()[r.State().Span.Start].State().Plan.Goal; !goal.Replicas.Has(m.disk.id) {
				t.Errorf("after %v, %v is to be on %v", after, r.State().Span, goal.Replicas)
			}
		}
		s.expect(20*time.Second, s.settled)
	}
}

// A node of site C is lost, and an empty one with another name starts at once. No snapshot arrives, so it stays empty.
func TestALostNodesReplicasGoToAnEmptyNodeOfAnotherName(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-repair-skips-the-replacement.md", `is to have \d+ replicas, and had`) {
		return
	}
	const first, nodes, each, lost, empty = 3, 5, 10, 4, 8
	s := newScript(t, 1, 1, nodes+1)
	s.move(0, 1, 2, first)
	s.widen(nodes * each)
	for i := range nodes * each {
		on := plan.Nodes{1, 2, plan.NodeID(first + i%nodes)}
		s.aim(fmt.Sprint(keyName(0), 10000+i), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: on, Voters: on})
	}
	s.sleep(10 * time.Second)
	s.drop(snapshotOffers)
	s.scenario.controlled = true
	for _, m := range s.machines {
		if s.crash(m); m.disk.id != empty {
			s.boot(m, false)
		}
	}
	s.sleep(10 * time.Second)
	had := make(map[plan.NodeID]int)
	for id := plan.NodeID(first); id < empty; id++ {
		had[id] = len(s.dataReplicas(id))
	}
	s.crash(s.byID[lost])
	s.boot(s.byID[empty], false)
	s.sleep(monitor.LostAfter + 5*time.Second)
	will := make(map[plan.NodeID]int)
	for _, r := range s.leaders() {
		if state := r.State(); state.ID != plan.SystemGroup {
			for _, id := range state.Plan.Goal.Replicas {
				will[id]++
			}
		}
	}
	for id := plan.NodeID(first); id < empty; id++ {
		if will[id] > had[id] {
			t.Errorf("node %d is to have %d replicas, and had %d; the empty node is to have %d", id, will[id], had[id], will[empty])
		}
	}
}

// A node of site D, which has only learners, is down for so long that their repair begins. No snapshot has arrived when it
// returns, or else it stays away. To a leader that has taken over meanwhile it is only down, and not yet lost.
func TestARepairYieldsToTheNodesReturn(t *testing.T) {
	t.Parallel()
	for _, story := range []struct{ returns, newLeader bool }{{true, false}, {true, true}, {false, false}} {
		returns := story.returns
		const first, nodes, groups = 4, 3, 12
		s := startScript(t, newWorld(1, nil), []int{1, 1, 1, nodes}, func(from, to int) time.Duration {
			return time.Duration(1+max(from, to)) * 20 * time.Millisecond
		})
		s.scenario.logBytes = 0 // production's, from the next boot
		s.move(0, 1, 2, 3, first)
		for i := range groups {
			key, voters := fmt.Sprint(keyName(0), 10000+i), plan.Nodes{1, 2, 3}
			s.mustSplit(key)
			s.aim(key, plan.Layout{
				Protocol: plan.Owner, Leader: 1, Replicas: voters.With(plan.NodeID(first + i%nodes)), Voters: voters, Readers: plan.Nodes{1},
			})
			s.sleep(time.Second)
		}
		s.control()
		s.expect(20*time.Second, s.pinTo(plan.Owner, "A"))
		s.sleep(5 * time.Second)

		const away = first + 1
		had, mend := s.dataReplicas(away), s.drop(snapshotOffers)
		homes := func() (kept, others int) {
			for _, r := range had {
				replicas := s.leaders()[r.State().Span.Start].State().Plan.Replicas
				if others += len(replicas.Without(away)) - 3; replicas.Has(away) {
					kept++
				}
			}
			return kept, others
		}
		s.crash(s.byID[away])
		s.sleep(monitor.LostAfter + 2*time.Second)
		if _, others := homes(); others != len(had) || others == 0 {
			t.Fatalf("the repair of %d of %d replicas has begun", others, len(had))
		}
		if story.newLeader {
			s.crash(s.byID[1])
			s.boot(s.byID[1], false)
		}
		s.sleep(10 * time.Second)
		if returns {
			s.boot(s.byID[away], false)
			s.sleep(5 * time.Second)
		}
		offers := 0
		mend()
		s.tally(&offers, snapshotOffers)
		s.sleep(3 * time.Second)
		switch kept, others := homes(); {
		case returns && (kept != len(had) || others > 0 || offers > 0):
			t.Errorf("it has kept %d of %d replicas, its neighbours have %d, and %d snapshots were offered", kept, len(had), others, offers)
		case !returns && (kept > 0 || others != len(had)):
			t.Errorf("%d of %d replicas are still on the lost node, and its neighbours have %d", kept, len(had), others)
		}
	}
}
