package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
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
