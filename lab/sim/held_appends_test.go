package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Node 1 leads, and every write waits for node 5, which is 150 ms away. Node 2 is 20 ms away.
func TestANearReaderGetsManyAppendsInAPacketAndNoWriteWaitsForThat(t *testing.T) {
	t.Parallel()
	const perSecond, seconds, size = 400, 3, 100
	s := startScript(t, newWorld(1, nil), []int{1, 1, 1, 1, 1}, func(from, to int) time.Duration {
		return fiveRegions[from][to] * time.Millisecond
	})
	s.scenario.fullSize = true // the witness is not told of these writes
	all := plan.Nodes{1, 2, 3, 4, 5}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Rowaa, Leader: 1, Replicas: all, Voters: all, Readers: all})
	s.sleep(5 * time.Second)
	_, alone := s.steadyWrites(1, size, 4*size, s.now+3*time.Second)
	s.sleep(4 * time.Second)

	isHeartbeat := func(m wire.Message) bool { return is[*wire.Heartbeat](m) }
	packets := make(map[plan.NodeID]int)
	s.network.tap = func(from, to *machine, packet *wire.Packet) {
		if from.disk.id == 1 && !slices.ContainsFunc(packet.Messages, isHeartbeat) {
			packets[to.disk.id]++
		}
	}
	failed, longest := s.steadyWrites(1, size, perSecond*size, s.now+seconds*time.Second)
	s.sleep(seconds * time.Second)
	t.Logf("packets to each node: %v; the longest write took %v, and %v alone", packets, *longest, *alone)
	if packets[2] > 60*seconds || packets[5] < perSecond*seconds/2 {
		t.Error("the near reader should get a packet with each closing, and the far one each append at once")
	}
	if *failed > 0 || *longest > *alone+5*time.Millisecond {
		t.Errorf("%d writes failed, or some waited for the near readers", *failed)
	}
}
