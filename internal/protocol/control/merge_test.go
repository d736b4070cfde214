package control

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/rebalance"
)

func TestALargerGroupMovesForAMergeOnlyFromAMoreCrowdedNode(t *testing.T) {
	for _, c := range []struct {
		replicas int
		mib      int64
		moves    bool
	}{{64, 1, false}, {65, 1, true}, {100, 100, false}, {750, 192, true}, {750, 1024, false}} {
		node := &shared{balancer: new(rebalance.Balancer), resizing: resizeLimits{replicas: c.replicas}}
		if got := node.mayFollow(c.mib << 20); got != c.moves {
			t.Errorf("with %d replicas, a group of %d MiB may move: %v", c.replicas, c.mib, got)
		}
	}
}
