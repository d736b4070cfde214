package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Every node votes in the system group, so a dead one cannot be replaced there. Node 1 led it.
func TestAPowerCutBesideOneDeadVoterOfTheSystemGroupNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, sites := range [][]int{{3, 3, 3}, {3, 3, 3, 3, 3}} {
		for _, dead := range []plan.Nodes{{1}, {4}, {1, 4}} {
			t.Run(fmt.Sprint(sites, dead), func(t *testing.T) {
				t.Parallel()
				s := newScript(t, sites...)
				s.quorum(2, 5, 8)
				s.put(2, 0, bound)
				for _, m := range s.machines {
					s.crash(m)
				}
				for _, m := range s.machines {
					if !dead.Has(m.disk.id) {
						s.boot(m, false)
					}
				}
				s.sleep(2 * bound)
				if len(dead) > 1 { // with old disks in a minority of the sites, those could have been a majority
					if waiting := s.byID[2].process.host.Status().Waiting; !waiting.Equal(plan.Blocker{Kind: plan.DiskCheck, Nodes: dead}) {
						t.Errorf("node 2 waits for %+v", waiting)
					}
					return
				}
				s.put(2, 0, bound)
				s.do(2, kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.System.Start + "test")})
				s.checkAnswers()
			})
		}
	}
}

// Node 1 leads nine voters. Site B acknowledges a write, and comes back with disks from before it, while node 1 is cut
// off. Node 1 then reaches node 2 alone, which would be its fifth.
func TestASilentLeaderGainsNothingByAForgottenAcknowledgement(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3, 3, 3)
	s.quorum(nodesOf(s.machines)...)
	s.put(1, 0, bound)
	siteB := s.machines[3:6]
	var old []disk
	for _, m := range siteB {
		old = append(old, m.disk.clone())
	}
	deliver := s.network.censor(func(to *machine, m wire.Message) bool { return to.index > 0 && to.site != 1 && is[*wire.Raft](m) })
	s.startPuts(1, 0)
	s.sleep(100 * time.Millisecond)
	resume, mend := s.suspend(s.byID[1]), s.sever(1)
	for _, m := range s.machines[1:] {
		s.crash(m)
	}
	s.sleep(100 * time.Millisecond)
	deliver()
	for i, m := range siteB {
		m.disk = old[i]
		m.disk.unseen, m.disk.otherSyncs = true, 1000
	}
	elect := s.network.censor(func(_ *machine, m wire.Message) bool {
		r, ok := m.(*wire.Raft)
		return ok && r.Group == plan.FirstGroup && raftpb.MessageType(r.Type) == raftpb.MsgPreVote
	})
	s.bootAll(nodesOf(s.machines[1:])...)
	s.sleep(2 * bound)

	s.sever(1, 2)
	mend()
	resume()
	s.sleep(bound)
	elect()
	s.sleep(2 * bound)
	s.expectNoFailure()
	for _, r := range s.dataReplicas(1) {
		if r.Log().Header().Commit == r.Log().Last().Index {
			t.Errorf("node 1 has committed a write that two of nine voters have: %s", describeReplica(r))
		}
	}
}

// Node 9 is dead. After a power cut node 1 reports an entry that no other voter has, and loses it before the election.
func TestACheckBesideADeadVoterGivesUpABestLogThatIsLost(t *testing.T) {
	t.Parallel()
	s := newScript(t, 3, 3, 3)
	s.quorum(2, 5, 8)
	s.crash(s.byID[9])
	s.sleep(3 * time.Second)
	leader, alive := s.byID[1], s.machines[:8]
	old, mend := leader.disk.clone(), s.drop(anyOf(raftMessages, relayedAppends))
	put := kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.System.Start + "test")}
	leader.process.request(&kv.Txn{Then: []kv.Op{put}}, func(kv.Result, error) {})
	s.sleep(100 * time.Millisecond)
	for _, m := range alive {
		s.crash(m)
	}
	s.bootAll(nodesOf(alive)...)
	s.sleep(2 * bound)
	s.bootFromCopy(leader, old)
	mend()
	s.putOnceServing(2, 0, 3*bound)
	s.checkAnswers()
}

// Each seed cuts off one of nine voters under load, often the leader. The others restart in waves, those of one site perhaps
// from old disks that nobody notices. They must serve without it.
func TestSilentVoters(t *testing.T) {
	t.Parallel()
	for seed := *firstFlag; seed < *firstFlag+max(*seedsFlag, share()/200); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, nil)
			rtt := w.between(2*time.Millisecond, 80*time.Millisecond)
			s := startScript(t, w, []int{3, 3, 3}, func(_, _ int) time.Duration { return rtt })
			mixed := shuffled(w, s.machines)
			s.quorum(nodesOf(mixed)...)
			unload := s.loadEveryNode()
			s.sleep(time.Second)
			silent, oldSite := mixed[w.IntN(2)], pick(w, -1, w.IntN(3))
			copies := make(map[*machine]disk)
			for _, m := range s.machines {
				if m.site == oldSite {
					copies[m] = m.disk.clone()
				}
			}
			restart := func(m *machine) {
				s.crash(m)
				s.after(w.between(200*time.Millisecond, time.Second), func() {
					if m.site == oldSite && w.chance(0.7) {
						s.bootFromCopy(m, copies[m])
					}
					s.boot(m, false)
				})
			}
			s.sleep(w.between(0, time.Second))
			mend := s.sever(silent.disk.id)
			for range 3 {
				part, spread := pick(w, 0.3, 0.7, 1), pick(w, 0, 100*time.Millisecond, 3*time.Second)
				for _, m := range s.machines {
					if m != silent && w.chance(part) {
						s.after(w.between(0, spread), func() { restart(m) })
					}
				}
				s.sleep(spread + w.between(time.Second, 5*time.Second))
			}
			unload()
			s.sleep(15 * time.Second)
			s.put(mixed[2].disk.id, 0, bound)
			mend()
			s.expect(time.Minute, s.allServe)
			s.expectAnswer(silent.disk.id)
		})
	}
}
