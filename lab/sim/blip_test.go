package sim

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

var blipStepFlag = flag.Duration("blip-step", 20*time.Millisecond, "the step between the lengths of a leader's pause")

// A leader that wakes just as it is being replaced has a longer log than the candidates, and some voters have its
// last entries. That must not cost more than a leader that stays away.
func TestALeaderWakesAsItIsBeingReplaced(t *testing.T) { sweepBlips(t, false) }

// The same, while every group is passing to another leader. Either of the two is paused.
func TestANodeWakesInALeaderTransfer(t *testing.T) { sweepBlips(t, true) }

func sweepBlips(t *testing.T, transfers bool) {
	if testing.Short() {
		t.Skip("it takes minutes of CPU, so not with -short")
	}
	for _, protocol := range []plan.Protocol{plan.Quorum, plan.Rowaa, plan.Owner} {
		for leader := plan.NodeID(1); leader <= 5; leader++ {
			for pause := 200 * time.Millisecond; pause <= 700*time.Millisecond; pause += *blipStepFlag {
				t.Run(fmt.Sprintf("%v/n%d/%v", protocol, leader, pause), func(t *testing.T) {
					t.Parallel()
					blip(t, protocol, leader, pause, transfers)
				})
			}
		}
	}
}

func blip(t *testing.T, protocol plan.Protocol, leader plan.NodeID, pause time.Duration, transfers bool) {
	const groups = 20
	w := newWorld(*firstFlag<<32+uint64(pause/time.Millisecond)<<8+uint64(leader)<<4+uint64(protocol), nil)
	s := startScript(t, w, []int{1, 1, 1, 1, 1}, func(from, to int) time.Duration {
		return fiveRegions[from][to] * time.Millisecond
	})
	s.scenario.keys = groups
	s.clients = newClients(s.cluster)
	all := plan.Nodes{1, 2, 3, 4, 5}
	layout := plan.Layout{Protocol: protocol, Leader: leader, Replicas: all, Voters: all}
	switch protocol {
	case plan.Rowaa:
		layout.Readers = all
	case plan.Owner: // with its two nearest backups
		near := slices.Clone(all)
		slices.SortFunc(near, func(a, b plan.NodeID) int {
			return int(fiveRegions[leader-1][a-1] - fiveRegions[leader-1][b-1])
		})
		layout.Voters, layout.Readers = plan.NewNodes(near[:3]...), plan.Nodes{leader}
	}
	s.aim(keyName(0), layout)
	s.sleep(3 * time.Second)
	for key := 1; key < groups; key++ {
		s.cutAt(key)
	}
	s.expect(10*time.Second, s.settled)
	s.sleep(10 * time.Second) // until heartbeats count as punctual

	// Each group gets some ten requests a second, from every site, and none waits for another.
	pauseAt := s.now + time.Second + s.between(0, 100*time.Millisecond)
	for at := s.now; at < pauseAt+time.Second; at += 5 * time.Millisecond {
		s.after(at-s.now, func() {
			key, through := s.IntN(groups), pick(s.world, all...)
			if s.chance(0.6) {
				s.startPuts(through, key)
			} else {
				s.start(through, func(*operation) []step { return []step{s.clients.workload.get(key)} })
			}
		})
	}
	victim := leader
	if transfers {
		layout.Leader = pick(s.world, layout.Voters.Without(leader)...)
		if protocol == plan.Owner {
			layout.Readers = plan.Nodes{layout.Leader}
		}
		victim = pick(s.world, leader, layout.Leader)
		for key := range groups {
			s.after(pauseAt-s.now-s.between(0, 600*time.Millisecond), func() { s.aim(keyName(key), layout) })
		}
	}
	s.sleep(pauseAt - s.now)
	if *traceFlag {
		w.trace = os.Stdout
	}
	s.byID[victim].process.pause.until = s.now + pause
	s.sleep(time.Second)
	s.expect(10*time.Second, s.clients.idle)

	var slowest *operation
	for _, o := range s.clients.history {
		if o.node == victim {
			continue // the paused node's own clients are promised nothing
		}
		if o.err != nil {
			t.Error(o)
		}
		if slowest == nil || o.endedAt-o.sentAt > slowest.endedAt-slowest.sentAt {
			slowest = o
		}
	}
	took := slowest.endedAt - slowest.sentAt
	t.Logf("the slowest took %d ms", took.Milliseconds())
	if took > bound {
		t.Errorf("the pause began at %v: %v", pauseAt, slowest)
	}
}

// The request for votes comes after the leader has given the transfer up and written again, so the target cannot win.
// An earlier hiccup has made heartbeats count as late.
func TestALeaderDoesNotWaitLongForATargetThatItHasRefused(t *testing.T) {
	t.Parallel()
	for hiccup := 200 * time.Millisecond; hiccup <= 300*time.Millisecond; hiccup += 20 * time.Millisecond {
		t.Run(fmt.Sprint(hiccup), func(t *testing.T) {
			s := newScript(t, 1, 1, 1)
			s.quorum(1, 2, 3)
			s.byID[3].process.pause.until = s.now + hiccup
			s.sleep(time.Second)
			offered, refused := false, false
			s.tripwire.cue = func(happening any) bool {
				if is[*wire.Handover](happening) && !offered {
					offered, s.byID[2].stuckTill = true, s.now+750*time.Millisecond
					s.after(0, func() { s.crash(s.byID[3]) })
					s.after(0, func() { s.startPuts(1, 0) })
				}
				return false
			}
			s.onRaft(func(_ plan.NodeID, kind raftpb.MessageType, m *wire.Raft) {
				refused = refused || kind == raftpb.MsgVoteResp && m.Reject
			})
			all := plan.Nodes{1, 2, 3}
			s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: all, Voters: all})
			s.sleep(4 * time.Second)
			s.expect(10*time.Second, s.clients.idle)
			if !refused {
				t.Fatal("the target was refused no vote")
			}
			o := s.clients.history[0]
			t.Logf("the write took %v", o.endedAt-o.sentAt)
			if o.err != nil || o.endedAt-o.sentAt > bound {
				t.Error(o)
			}
		})
	}
}

// The leader takes a write as it wakes, so its log is the longest until the winner's first entry arrives.
func TestALeaderThatWakesDoesNotDeposeItsSuccessor(t *testing.T) {
	t.Parallel()
	_, terms := repeatFault(t, 5, func(s *script) time.Duration {
		s.byID[1].process.pause.until = s.now + s.between(400*time.Millisecond, 500*time.Millisecond)
		s.startPuts(1, 1)
		return s.slowest(1500*time.Millisecond, 3)
	})
	if terms > 1.15 {
		t.Error("winners were deposed")
	}
}
