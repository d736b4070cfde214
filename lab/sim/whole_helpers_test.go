package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// retainAll pins every revision for longer than any test lasts.
func (s *script) retainAll() {
	s.tell(func(next *membership.View) {
		until := slices.Max(s.clients.workload.modified) + clock.Revisions(time.Hour)
		next.Holds = []membership.Hold{{Revision: 1, Until: until}}
	})
}

// overThinLinks does something while the links to some nodes are taken to be thin.
func (s *script) overThinLinks(nodes plan.Nodes, do func()) {
	for _, id := range nodes {
		s.tuning.knobs.AssumeThin |= 1 << id
	}
	do()
	s.tuning.knobs.AssumeThin = 0
}

// addThinVoters adds voters to those that the first group has, over thin links. The first of those leads.
func (s *script) addThinVoters(has plan.Nodes, added ...plan.NodeID) {
	s.t.Helper()
	s.overThinLinks(added, func() { s.move(0, slices.Concat(has, added)...) })
}

// addLeanLearners adds learners to the voters of a key's group, and checks that they are sent no history.
func (s *script) addLeanLearners(key int, voters plan.Nodes, added ...plan.NodeID) {
	s.t.Helper()
	s.overThinLinks(added, func() {
		s.aimAt(key, voters, added...)
		for _, id := range added {
			s.expect(5*time.Second, func() error {
				for p, r := range s.replicas() {
					if state := r.State(); p.id == id && state.Span.Contains(keyName(key)) && !state.Whole() {
						return nil
					}
				}
				return fmt.Errorf("node %d has no replica with a gap", id)
			})
		}
		s.sleep(300 * time.Millisecond)
	})
}

// aimAt sends a key's group to a quorum of some voters, of which the first leads, with some learners.
func (s *script) aimAt(key int, voters plan.Nodes, learners ...plan.NodeID) {
	all := plan.NewNodes(slices.Concat(voters, learners)...)
	s.aim(keyName(key), plan.Layout{Protocol: plan.Quorum, Leader: voters[0], Replicas: all, Voters: plan.NewNodes(voters...)})
}

func (s *script) aimAtQuorum(nodes ...plan.NodeID) { s.aimAt(0, nodes) }

// readable returns the obstacle that some replica of a node cannot be read at a revision.
func (s *script) readable(id plan.NodeID, at kv.Revision) func() error {
	return func() error {
		for _, r := range s.byID[id].process.host.Replicas() {
			if state := r.State(); state.ID != plan.SystemGroup && !state.Readable(at) {
				return fmt.Errorf("node %d has group %d only from %d, and not at %d", id, state.ID, state.GCThreshold, at)
			}
		}
		return nil
	}
}

// startSplit has a node ask for a split, and does not wait. It returns the obstacle that the split has not ended.
func (s *script) startSplit(through plan.NodeID, key int) func() error {
	split, p := errors.New("the split has not ended"), s.byID[through].process
	p.input(func() { p.host.Split(keyName(key), func(err error) { split = err }) })
	return func() error { return split }
}

// startMergeAt is startSplit for a merge.
func (s *script) startMergeAt(through plan.NodeID, key int) func() error {
	merged, p := errors.New("the merge has not ended"), s.byID[through].process
	p.input(func() { p.host.Merge(keyName(key), func(err error) { merged = err }) })
	return func() error { return merged }
}

// outrunLog writes more log than is kept for a replica that is behind.
func (s *script) outrunLog(through plan.NodeID, key int) {
	s.t.Helper()
	for range 6 {
		s.write(through, key, 1<<20)
		s.expect(bound, s.clients.idle)
	}
}

// destroyNode destroys a node's disk, and removes it from the cluster.
func (s *script) destroyNode(id plan.NodeID) {
	s.crash(s.byID[id])
	s.enrol(s.byID[id])
	for _, m := range s.machines {
		if p := m.process; p != nil {
			p.input(func() { p.host.SetMembership(s.members) })
		}
	}
}

// barNode1 sets a policy that leaves out node 1's site, and has both halves of a split at key 2 aim for nodes 2 and 3.
// It returns the obstacle that node 1 is still in one.
func (s *script) barNode1() (left func() error) {
	s.tell(func(next *membership.View) {
		next.Policies = next.Policies.With(policy.Policy{Sites: []plan.Site{next.SiteOf(2), next.SiteOf(3)}})
	})
	s.aimAt(0, plan.Nodes{3, 2})
	s.aimAt(2, plan.Nodes{3, 2})
	return func() error {
		for p, r := range s.replicas() {
			if state := r.State(); state.ID != plan.SystemGroup && (p.id == 1 || state.Plan.Replicas.Has(1)) {
				return fmt.Errorf("node 1 is still in group %d", state.ID)
			}
		}
		return nil
	}
}

func (s *script) stepAllClocks(by time.Duration) {
	for _, m := range s.machines {
		m.wallError += by
	}
	s.noteWalls()
}

// stopFlushed crashes some nodes just after their stores have been flushed.
func (s *script) stopFlushed(nodes ...plan.NodeID) {
	for _, id := range nodes {
		s.byID[id].process.flushStore()
		s.crash(s.byID[id])
	}
}

// stepAllClocksBehind puts every wall clock forward while some nodes are restarting.
func (s *script) stepAllClocksBehind(nodes ...plan.NodeID) {
	s.stopFlushed(nodes...)
	s.stepAllClocks(time.Hour)
	s.bootAll(nodes...)
	s.sleep(time.Second)
}
