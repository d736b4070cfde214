package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// In each of these stories a group gains voters over thin links, where history is dear to send. Something then happens to
// the nodes that were there when it was written. Every voter must have it all.

// grown returns a cluster in which key 2 was overwritten on some nodes, before others joined them as voters. It also returns
// the key's first revision, which is pinned. Node 3 leads.
func grown(t *testing.T, sites []int, old plan.Nodes, added ...plan.NodeID) (*script, kv.Revision) {
	s := newScript(t, sites...)
	s.move(0, old...)
	first := s.overwrite(2)
	s.retainAll()
	s.addThinVoters(old, added...)
	s.quorum(append(plan.Nodes{3}, plan.NewNodes(slices.Concat(old, added)...).Without(3)...)...)
	return s, first
}

var threeOfOne, fiveOfOne = []int{1, 1, 1}, []int{1, 1, 1, 1, 1}

// missSplit has a node crash just as the group splits at key 2, and leaves it in need of a snapshot.
func (s *script) missSplit(id plan.NodeID) {
	s.crash(s.byID[id])
	s.expect(bound, s.startSplit(3, 2))
	s.outrunLog(3, 0)
}

// leaveNode1 has the first group go on without node 1.
func (s *script) leaveNode1() {
	s.aimAtQuorum(3, 2)
	s.sleep(time.Second)
}

// tellEach plays each story in a cluster of its own, and then reads the first revision and writes, through node 3.
func tellEach(t *testing.T, start func(*testing.T) (*script, kv.Revision), stories map[string]func(*script)) {
	t.Parallel()
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, first := start(t)
			story(s)
			s.sleep(2 * time.Second)
			s.expectVersion(s.startReadAt(3, 2, first))
			s.put(3, 0, bound)
			s.put(3, 2, bound)
		})
	}
}

func TestHistoryOutlivesTheOneReplicaThatItWasWrittenOn(t *testing.T) {
	stories := map[string]func(*script){
		"it leaves while it is down": func(s *script) {
			s.crash(s.byID[1])
			s.leaveNode1()
			s.outrunLog(3, 1)
			s.overThinLinks(plan.Nodes{1}, func() {
				s.bootAll(1)
				s.expect(2*bound, s.inPlace)
			})
		},
		"its snapshot over a thin link is outrun": func(s *script) {
			s.crash(s.byID[1])
			s.outrunLog(3, 1)
			outrun := false
			s.network.censor(func(_ *machine, m wire.Message) bool {
				if is[*wire.Chunk](m) && !outrun {
					outrun = true
					for range 24 {
						s.write(3, 1, 200<<10)
					}
				}
				return false
			})
			s.tuning.knobs.AssumeThin = 1 << 1
			s.bootAll(1)
			if s.expect(2*bound, s.caughtUp(1)); !outrun {
				s.t.Fatal("node 1 was sent no snapshot")
			}
		},
		"it leaves with a full disk": func(s *script) {
			s.setFree(1, nearlyFull)
			s.sleep(2 * time.Second)
			s.leaveNode1()
			s.expect(2*bound, s.inPlace)
		},
		"the leader crashes as it leaves": func(s *script) {
			s.byID[3].capped = 20 * time.Millisecond
			s.aimAtQuorum(3, 2)
			for end := s.now + 2*bound; s.leaders()[keys.Users.Start].Newest().Replicas.Has(1) && s.now < end; {
				s.sleep(100 * time.Microsecond)
			}
			s.sleep(time.Millisecond)
			s.crash(s.byID[3])
			s.sleep(time.Second)
			s.bootAll(3)
			s.expect(2*bound, s.inPlace)
		},
		"it misses a split": func(s *script) {
			s.missSplit(1)
			s.bootAll(1)
			s.expect(3*bound, s.caughtUp(1))
		},
		"it misses a split, and writes then need it": func(s *script) {
			s.missSplit(1)
			s.bootAll(1)
			s.sleep(2 * time.Second)
			s.crash(s.byID[2])
		},
		"it misses a split, and its site is barred": func(s *script) {
			s.missSplit(1)
			send := s.withholdSnapshots(1)
			s.bootAll(1)
			s.sleep(2 * time.Second)
			left := s.barNode1()
			s.sleep(time.Second)
			send()
			s.network.censor(func(to *machine, m wire.Message) bool {
				if to.disk.id == 1 && is[*wire.Chunk](m) {
					s.t.Error("node 1 is sent a snapshot")
				}
				return false
			})
			s.expect(5*bound, left)
		},
		"it needs a snapshot over a thin link, and its site is barred": func(s *script) {
			heal := s.sever(1)
			s.outrunLog(3, 0)
			s.sleep(5 * time.Second)
			s.overThinLinks(plan.Nodes{1}, func() {
				heal()
				s.sleep(3 * time.Second)
			})
			s.expect(5*bound, s.barNode1())
		},
		"it misses writes that a thin voter has committed, and the third disk is lost": func(s *script) {
			s.quorum(2, 1, 3)
			heal := s.sever(3)
			s.outrunLog(1, 0)
			s.overThinLinks(plan.Nodes{1, 3}, func() {
				heal()
				s.sleep(2 * time.Second)
				heal = s.sever(1)
				s.outrunLog(3, 0)
				s.destroyNode(2)
				heal()
				s.sleep(2 * time.Second)
			})
		},
		"it alone sees the clocks step, and is down when the others are back": func(s *script) {
			s.leaveNode1()
			s.stopFlushed(2, 3)
			s.stepAllClocks(time.Hour)
			s.sleep(time.Second)
			s.stopFlushed(1)
			s.bootAll(2, 3)
			s.sleep(2 * time.Second)
			s.bootAll(1)
		},
	}
	for _, leader := range (plan.Nodes{1, 2, 3}) {
		stories[fmt.Sprint("it leaves under a series of leaders from ", leader, ", and is lost")] = func(s *script) {
			s.quorum(append(plan.Nodes{leader}, plan.Nodes{1, 2, 3}.Without(leader)...)...)
			s.network.links[0][2].delay = 150 * time.Millisecond
			s.aimAtQuorum(2, 3)
			s.sleep(time.Second)
			s.leaveNode1()
			s.destroyNode(1)
		}
	}
	for _, down := range []plan.Nodes{nil, {3}, {2, 3}, {1, 2, 3}} {
		stories[fmt.Sprint("it leaves, and the clocks step while ", down, " restart")] = func(s *script) {
			s.leaveNode1()
			s.stepAllClocksBehind(down...)
		}
	}
	for name, fault := range map[string]func(*script) (mend func()){
		"a restart":           func(s *script) func() { s.crash(s.byID[1]); return func() { s.bootAll(1) } },
		"a cut":               func(s *script) func() { return s.sever(1) },
		"a pause":             func(s *script) func() { return s.suspend(s.byID[1]) },
		"a cut of the leader": func(s *script) func() { return s.sever(3) },
	} {
		stories["it misses a split, and leaves the left half before "+name] = func(s *script) {
			s.missSplit(1)
			s.bootAll(1)
			s.leaveNode1()
			mend := fault(s)
			s.sleep(3 * time.Second)
			mend()
			s.sleep(time.Second)
		}
	}
	tellEach(t, func(t *testing.T) (*script, kv.Revision) { return grown(t, threeOfOne, plan.Nodes{1}, 2, 3) }, stories)
}

func TestHistoryOutlivesTwoVotersOfFive(t *testing.T) {
	loseTwo := func(s *script) {
		s.crash(s.byID[1])
		s.crash(s.byID[2])
		s.sleep(time.Second)
	}
	stories := map[string]func(*script){
		"one is dropped while it is down, beside a learner": func(s *script) {
			s.crash(s.byID[1])
			s.sleep(time.Second)
			s.aimAt(0, plan.Nodes{3, 2, 4}, 5)
		},
		"both are dropped while they are down": func(s *script) {
			loseTwo(s)
			s.relocate(0, 3, 4, 5)
		},
		"two are drained, and a disk is lost": func(s *script) {
			s.relocate(0, 3, 1, 5)
			s.destroyNode(1)
		},
		"one misses a split, and the other is lost": func(s *script) {
			s.returnThinFromSplit(2)
			s.destroyNode(1)
		},
		"one misses a split, and its vote is then needed": func(s *script) {
			s.returnThinFromSplit(2)
			s.crash(s.byID[4])
			s.crash(s.byID[5])
		},
	}
	for _, fails := range (plan.Nodes{4, 5}) {
		stories[fmt.Sprint("a new leader drops both, and node ", fails, " fails")] = func(s *script) {
			loseTwo(s)
			s.aimAtQuorum(4, 1, 2, 3, 5)
			s.sleep(2 * time.Second)
			rest := plan.Nodes{3, 4, 5}
			s.aim(keyName(0), plan.Layout{Protocol: plan.Rowaa, Leader: 4, Replicas: rest, Voters: rest, Readers: rest})
			s.sleep(2 * time.Second)
			s.crash(s.byID[fails])
			s.put(3, 1, bound)
			s.bootAll(1, 2, fails)
			s.sleep(time.Second)
			s.expect(5*bound, s.inPlace)
		}
	}
	tellEach(t, func(t *testing.T) (*script, kv.Revision) { return grown(t, fiveOfOne, plan.Nodes{1, 2}, 3, 4, 5) }, stories)
}

// The history was written in the third site, whose replica then moves twice.
func TestHistoryOutlivesTwoMovesWithinASite(t *testing.T) {
	t.Parallel()
	for _, lost := range []plan.Nodes{{3, 4, 5}, {4}, nil} {
		t.Run(fmt.Sprint("and the loss of ", lost), func(t *testing.T) {
			t.Parallel()
			s, first := grown(t, []int{1, 1, 3}, plan.Nodes{3}, 1, 2)
			s.move(0, 1, 2, 4)
			release := s.network.censor(func(to *machine, m wire.Message) bool { return to.disk.id == 5 && is[*wire.Chunk](m) })
			all := plan.Nodes{1, 2, 5}
			s.aim(keyName(0), plan.Layout{Protocol: plan.Rowaa, Leader: 1, Replicas: all, Voters: all, Readers: all})
			s.sleep(2 * time.Second)
			for _, id := range lost {
				s.crash(s.byID[id])
			}
			release()
			s.put(1, 1, bound)
			s.expectVersion(s.startReadAt(2, 2, first))
			if s.sleep(5 * bound); !lost.Has(5) && !s.plan().Voters.Has(5) {
				t.Errorf("node 4 has not been replaced: %+v", s.plan())
			}
		})
	}
}

// returnThinFromSplit has a node miss a split, and be back for 2 s behind a thin link.
func (s *script) returnThinFromSplit(id plan.NodeID) {
	s.missSplit(id)
	s.tuning.knobs.AssumeThin = 1 << id
	s.bootAll(id)
	s.sleep(2 * time.Second)
}

// Node 2 takes a snapshot of the left half, which clears its history of the right. Node 1's disk is then lost.
func TestASecondReplicaWithARetainedRevisionKeepsItIfItCrashesAsTheGroupSplits(t *testing.T) {
	t.Parallel()
	s, first := grown(t, threeOfOne, plan.Nodes{1, 2}, 3)
	s.quorum(1, 2, 3)
	s.returnThinFromSplit(2)
	s.destroyNode(1)
	s.put(3, 0, bound)
	s.put(3, 2, bound)
	s.expectVersion(s.startReadAt(3, 2, first))
}

// Node 1 returns from a split while the rest of the right half is down. It gives up that half, whatever the left has done.
func TestAVoterThatMissedASplitKeepsTheHistoryOfARightHalfThatIsDown(t *testing.T) {
	stories := make(map[string]func(*script))
	for name, goals := range map[string][]plan.Nodes{
		"it votes in the left half": {{4, 5, 1}}, "it is removed": {{4, 5}}, "it is added again": {{4, 5}, {4, 5, 1}},
	} {
		stories[name] = func(s *script) {
			s.missSplit(1)
			for _, goal := range goals {
				s.aimAtQuorum(goal...)
				s.sleep(5 * time.Second)
			}
			s.expectVoters(0, plan.NewNodes(goals[0]...)...)
			s.crash(s.byID[2])
			s.crash(s.byID[3])
			s.bootAll(1)
			s.sleep(5 * time.Second)
			s.bootAll(2, 3)
			s.sleep(3 * time.Second)
		}
	}
	tellEach(t, func(t *testing.T) (*script, kv.Revision) { return grown(t, fiveOfOne, plan.Nodes{1}, 2, 3) }, stories)
}

// The right half's history was written on node 2 alone. That misses the merge, and any splits that follow it.
func TestHistoryOutlivesAMissedMerge(t *testing.T) {
	stories := make(map[string]func(*script))
	for _, splits := range [][]int{nil, {1}, {2}, {3}, {2, 3}} {
		for _, fault := range []string{"it falls behind", "it crashes"} {
			stories[fmt.Sprint(fault, ", with splits at ", splits)] = func(s *script) {
				firstOfKey3 := s.witness.versions[3][1].revision
				offered := false
				send := s.network.censor(func(to *machine, m wire.Message) bool {
					if request, ok := m.(*wire.Request); ok {
						offer, ok := request.Body.(*wire.Absorb)
						offered = offered || ok && offer.FrozenAt.Index != 0
					}
					return offered && to.disk.id == 2 && (is[*wire.Raft](m) || is[*wire.Offer](m))
				})
				s.startMergeAt(1, 2)
				for end := s.now + 2*bound; !offered && s.now < end; {
					s.sleep(100 * time.Microsecond)
				}
				if fault == "it crashes" {
					s.crash(s.byID[2])
				}
				s.expect(bound, func() error {
					if s.leaders()[keys.Users.Start].State().Span != keys.Users {
						return errors.New("the groups have not merged")
					}
					return nil
				})
				for _, key := range splits {
					s.expect(bound, s.startSplit(1, key))
				}
				s.outrunLog(1, 0)
				if send(); fault == "it crashes" {
					s.bootAll(2)
				}
				s.sleep(5 * time.Second)
				s.expect(3*bound, s.caughtUp(2))
				s.crash(s.byID[2])
				s.sleep(2 * time.Second)
				s.expectVersion(s.startReadAt(1, 3, firstOfKey3))
			}
		}
	}
	tellEach(t, func(t *testing.T) (*script, kv.Revision) {
		s := newScript(t, threeOfOne...)
		s.move(0, 2)
		s.cutAt(2)
		s.expect(5*time.Second, s.settled)
		s.quorum(1, 2, 3)
		first := s.overwrite(2)
		s.overwrite(3)
		s.retainAll()
		s.overThinLinks(plan.Nodes{1, 3}, func() { s.move(2, 2, 1, 3) })
		s.byID[2].process.flushStore()
		s.sleep(time.Second)
		return s, first
	}, stories)
}

// Node 1 comes back to a snapshot with little room, and writes then need it.
func TestWritesGoOnWhileAVoterIsDownAndAnotherHasNoRoomToKeepItsHistory(t *testing.T) {
	t.Parallel()
	s := newScript(t, threeOfOne...)
	s.move(0, 1)
	first := s.overwrite(0)
	s.retainAll()
	s.addThinVoters(plan.Nodes{1}, 2, 3)
	s.quorum(3, 1, 2)
	s.stopFlushed(1)
	s.outrunLog(3, 1)
	send := s.withholdSnapshots(1)
	s.boot(s.byID[1], false)
	s.setFree(1, 28<<20)
	s.sleep(time.Second)
	send()
	s.sleep(time.Second)
	s.crash(s.byID[2])
	s.sleep(time.Second)
	s.put(3, 1, 2*bound)
	s.expectVersion(s.startReadAt(3, 0, first))
}

// Node 1 is cut off while the group is written to and gains nodes 2 and 3. The disks that had it all are then lost.
func TestABarredSiteHandsOverHistoryThatEndsBeforeTheOthersBegins(t *testing.T) {
	t.Parallel()
	s := newScript(t, fiveOfOne...)
	s.quorum(4, 1, 5)
	s.put(4, 0, bound)
	s.retainAll()
	first := s.overwrite(2)
	heal := s.sever(1)
	s.outrunLog(4, 0)
	between := s.clients.workload.modified[0]
	s.outrunLog(4, 0)
	s.sleep(5 * time.Second)
	s.overThinLinks(plan.Nodes{1, 2, 3}, func() {
		s.quorum(4, 1, 2, 3, 5)
		heal()
		s.sleep(3 * time.Second)
	})
	s.quorum(3, 1, 2, 4, 5)
	s.destroyNode(4)
	s.destroyNode(5)
	s.expect(5*bound, s.barNode1())
	s.put(3, 0, bound)
	s.expectVersion(s.startReadAt(3, 2, first))
	s.expectVersion(s.startReadAt(3, 0, between))
}

// Two voters of five are lost just as node 1 returns, and it needs a snapshot. Whichever of nodes 2 and 3 is elected can
// commit nothing without it. Both joined over thin links.
func TestANewLeaderIsPromptWithASnapshotThatItsWritesNeed(t *testing.T) {
	t.Parallel()
	s, first := grown(t, fiveOfOne, plan.Nodes{4, 1, 5}, 2, 3)
	s.quorum(4, 1, 2, 3, 5)
	heal := s.sever(1)
	s.outrunLog(4, 0)
	s.sleep(5 * time.Second)
	s.crash(s.byID[4])
	s.crash(s.byID[5])
	heal()
	s.expect(bound, s.caughtUp(1))
	s.put(2, 0, bound)
	s.expectVersion(s.startReadAt(1, 2, first))
}

func TestANodeThatWasLongDownWaitsForNoHistoryThatHasExpired(t *testing.T) {
	t.Parallel()
	s := newScript(t, threeOfOne...)
	s.quorum(1, 2, 3)
	s.crash(s.byID[3])
	first := s.overwrite(0)
	s.sleep(2 * retention)
	s.boot(s.byID[3], false)
	s.quorum(3, 1, 2)
	s.crash(s.byID[1])
	s.sleep(time.Second)
	read := s.startReadAt(3, 0, first)
	if s.expect(bound, s.clients.idle); !errors.Is(read.err, kv.ErrCompacted) {
		t.Error(read)
	}
}

// Nodes 1 and 2 ran through node 3's outage and collected, but have just restarted. Node 3 must not wait for what is gone.
func TestAMergeAfterAStaggeredOutageWaitsForNoHistoryThatHasBeenCollected(t *testing.T) {
	t.Parallel()
	s := newScript(t, threeOfOne...)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.crash(s.byID[3])
	for range 3 {
		s.outrunLog(1, 0)
		s.outrunLog(1, 2)
		s.sleep(retention / 2)
	}
	s.stopFlushed(1, 2)
	s.bootAll(1, 2, 3)
	s.sleep(2 * time.Second)
	s.aimAt(0, plan.Nodes{3, 1, 2})
	s.aimAt(2, plan.Nodes{3, 1, 2})
	s.expect(bound, s.inPlace)
	s.expect(bound, s.startMergeAt(3, 2))
}
