package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Every disk is as slow as the others, so none is avoided. A vote takes a sync, which may have to wait for another.
func TestALeaderIsElectedWhileEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond} {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			t.Parallel()
			failOverOnSlowDisks(t, sync)
		})
	}
}

func TestALeaderIsElectedWhileEverySyncTakesSeconds(t *testing.T) {
	t.Parallel()
	failOverOnSlowDisks(t, 1500*time.Millisecond)
}

// One survivor's disk stalls just as the leader is missed. Both then win their pre-votes at the same instant.
func TestOneLongSyncDoesNotDelayTheCampaignAfterASplitVote(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startScript(t, newWorld(seed, nil), []int{1, 1, 1}, func(_, _ int) time.Duration { return 20 * time.Millisecond })
			s.quorum(1, 2, 3)
			for key := 1; key < 4; key++ {
				s.cutAt(key)
			}
			s.expect(5*time.Second, s.settled)
			s.slowest(time.Second, 1)
			s.crash(s.byID[1])
			s.after(300*time.Millisecond, func() { s.machines[1+seed%2].stuckTill = s.now + 700*time.Millisecond })
			for key := range 4 {
				s.startPuts(2, key)
			}
			s.expect(bound, s.clients.idle)
		})
	}
}

// Syncs usually take 60 ms. A survivor's disk has just come out of a long stall when the leader crashes, and the first
// votes are lost. The next round must not wait as if the stall were still on.
func TestAStallThatIsOverDoesNotDelayTheSecondRound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const stall = 8 * time.Second
			s := startScript(t, newWorld(seed, nil), []int{1, 1, 1}, func(_, _ int) time.Duration { return 20 * time.Millisecond })
			s.quorum(1, 2, 3)
			for _, m := range s.machines {
				m.capped = 55 * time.Millisecond
			}
			s.byID[2].stuckTill = s.now + stall
			s.sleep(stall)
			s.crash(s.byID[1])
			lostIn := make(map[plan.GroupID]uint64)
			s.network.censor(func(_ *machine, message wire.Message) bool {
				m, ok := message.(*wire.Raft)
				if !ok || raftpb.MessageType(m.Type) != raftpb.MsgVoteResp {
					return false
				}
				lostIn[m.Group] = cmp.Or(lostIn[m.Group], m.Term)
				return m.Term == lostIn[m.Group]
			})
			s.expect(bound, s.led)
		})
	}
}

// The leader crashes while node 4 is replacing node 3, which is far away. No candidate can win without node 3's vote,
// and that comes long after the others'.
func TestACandidateWaitsForAnOutgoingVoter(t *testing.T) {
	t.Parallel()
	onBothLayouts(t, awaitAnOutgoingVoter)
}

func awaitAnOutgoingVoter(t *testing.T, systemOn systemMover) {
	for _, sync := range []time.Duration{50 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(sync, "/", seed), func(t *testing.T) {
				t.Parallel()
				failOverInAChangeOfVoters(t, systemOn, seed, sync)
			})
		}
	}
}

func failOverInAChangeOfVoters(t *testing.T, systemOn systemMover, seed uint64, sync time.Duration) {
	s := startScript(t, newWorld(seed, nil), []int{1, 1, 1, 1}, func(from, to int) time.Duration {
		if from == 2 || to == 2 {
			return 150 * time.Millisecond
		}
		return 20 * time.Millisecond
	})
	systemOn(s, 1)
	layout := plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4}, Voters: plan.Nodes{1, 2, 3}}
	s.aim(keyName(0), layout)
	s.sleep(3 * time.Second)
	for _, m := range s.machines {
		m.capped = sync
	}
	s.slowest(3*time.Second, 1)
	layout.Voters = plan.Nodes{1, 2, 4}
	s.aim(keyName(0), layout)
	s.expect(10*time.Second, func() error {
		for _, r := range s.byID[2].process.host.Replicas() {
			if len(r.State().Plan.Outgoing) > 0 {
				return nil
			}
		}
		return errors.New("the change of voters has not begun")
	})
	s.crash(s.byID[1])
	s.expect(bound+8*sync, func() error {
		if m, _ := s.leaderOf(keyName(0)); m == nil {
			return errors.New("the group has no leader")
		}
		return nil
	})
}

// One survivor's disk is so slow that the other finds it Down in each sync. Its vote is needed all the same.
func TestACandidateWaitsForAVoterWhoseDiskAloneIsSlow(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint(sync, "/", seed), func(t *testing.T) {
				t.Parallel()
				s := startScript(t, newWorld(seed, nil), []int{1, 1, 1}, func(_, _ int) time.Duration { return 20 * time.Millisecond })
				s.quorum(1, 2, 3)
				s.machines[1+seed%2].capped = sync
				s.sleep(5 * time.Second)
				s.crash(s.byID[1])
				s.expect(bound+16*sync, s.led) // time for two campaigns
			})
		}
	}
}

// The leader crashes while node 4 is replacing node 3, whose disk is slow. The new voters' disks are all quick.
func TestACandidateWaitsForAnOutgoingVotersDisk(t *testing.T) {
	t.Parallel()
	const sync = 300 * time.Millisecond
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startScript(t, newWorld(seed, nil), []int{1, 1, 1, 1}, func(_, _ int) time.Duration { return 20 * time.Millisecond })
			layout := plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4}, Voters: plan.Nodes{1, 2, 3}}
			s.aim(keyName(0), layout)
			s.sleep(3 * time.Second)
			s.byID[3].capped = sync
			s.sleep(sync)
			layout.Voters = plan.Nodes{1, 2, 4}
			s.aim(keyName(0), layout)
			joint := func(r *replica.Replica) bool { return len(r.State().Plan.Outgoing) > 0 }
			for until := s.now + bound; !slices.ContainsFunc(s.byID[2].process.host.Replicas(), joint); s.sleep(time.Millisecond) {
				if s.now > until || s.failure != nil {
					t.Fatal("the change of voters has not begun: ", s.failure)
				}
			}
			s.crash(s.byID[1])
			s.expect(bound+8*sync, s.led)
		})
	}
}

func (s *script) led() error {
	if m, _ := s.leaderOf(keyName(0)); m == nil {
		return errors.New("the group has no leader")
	}
	return nil
}

// Its first leader asks for no vote, so it must not take the want of an answer for a lost election.
func TestAGroupThatSplitsOffOnSlowDisksNeedsNoElection(t *testing.T) {
	t.Parallel()
	for _, sync := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond} {
		s := newScript(t, 1, 1, 1)
		s.quorum(1, 2, 3)
		for _, m := range s.machines {
			m.capped = sync
		}
		s.sleep(3 * time.Second)
		s.cutAt(1)
		s.put(1, 1, 10*time.Second)
		for _, r := range s.leaders() {
			if r.State().Span.Contains(keyName(1)) && r.Term() != election.FirstTerm {
				t.Errorf("with syncs of %v it is led in term %d", sync, r.Term())
			}
		}
	}
}

func failOverOnSlowDisks(t *testing.T, sync time.Duration) {
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	for key := 1; key < 4; key++ {
		s.cutAt(key)
	}
	s.expect(5*time.Second, s.settled)
	for _, m := range s.machines {
		m.capped = sync
	}
	s.slowest(3*time.Second, 1)
	s.crash(s.byID[1])
	began := s.now
	for key := range 4 {
		s.startPuts(2, key)
	}
	groups := len(s.byID[2].process.host.Replicas())
	s.expect(bound+8*sync, func() error {
		if led := len(s.leaders()); led < groups {
			return fmt.Errorf("%d of %d groups have a leader", led, groups)
		}
		return nil
	})
	t.Logf("all were led after %v", s.now-began)
	s.put(2, 0, 10*time.Second)
}
