package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A replica of a busy group moves from node 3 to node 4 in the same site, far from the leader. The leader goes on
// ordering a snapshot until it hears of the first, and node 3 must not send a second meanwhile.
func TestAReplicaThatIsInstallingASnapshotAsksForNoOther(t *testing.T) {
	t.Parallel()
	for _, rtt := range []time.Duration{150 * time.Millisecond, 250 * time.Millisecond} {
		for _, sync := range []time.Duration{120 * time.Millisecond, 140 * time.Millisecond, 200 * time.Millisecond} {
			t.Run(fmt.Sprint(rtt, "/", sync), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(5) {
					moveFarFromTheLeader(t, *firstFlag+seed, rtt, sync)
				}
			})
		}
	}
}

// The same on a slower disk.
func TestAReplicaWithAVerySlowDiskIsSentOneSnapshot(t *testing.T) {
	t.Parallel()
	for _, rtt := range []time.Duration{150 * time.Millisecond, 250 * time.Millisecond} {
		for sync := 460 * time.Millisecond; sync <= 540*time.Millisecond; sync += 20 * time.Millisecond {
			moveFarFromTheLeader(t, 1, rtt, sync)
		}
	}
}

func moveFarFromTheLeader(t *testing.T, seed uint64, rtt, sync time.Duration) {
	s := startScript(t, newWorld(seed, nil), []int{1, 1, 2}, func(from, to int) time.Duration {
		if from == 2 || to == 2 {
			return rtt
		}
		return 10 * time.Millisecond
	})
	s.quorum(1, 2, 3)
	s.expect(5*time.Second, s.inPlace)
	sent := make(map[uint64]bool)
	s.network.censor(func(_ *machine, message wire.Message) bool {
		if m, is := message.(*wire.Chunk); is {
			sent[m.Transfer] = true
		}
		return false
	})
	s.byID[4].capped = sync
	all, began := plan.Nodes{1, 2, 4}, s.now
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: all})
	for s.sleep(time.Millisecond); s.inPlace() != nil && s.now < began+10*time.Second; s.sleep(50 * time.Millisecond) {
		s.startPuts(1, 0)
	}
	if len(sent) != 1 { // the move itself may wait, for a disk that is too slow to vote
		t.Errorf("seed %d: %d snapshots were sent in %v", seed, len(sent), s.now-began)
	}
}
