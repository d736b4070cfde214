package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Five leaders each check several small groups at once, and one node falls behind for a moment. It then has all their
// hashes to start together. If it skipped some, `check` would say that a healthy node had sent no checksum.
func TestChecksFromManyLeadersAtOnceMissNoReplica(t *testing.T) {
	t.Parallel()
	const groups = 200
	s, all := newScript(t, 1, 1, 1, 1, 1), plan.Nodes{1, 2, 3, 4, 5}
	s.scatter(groups)
	for i := range groups {
		s.aim(fmt.Sprint(keyName(0), 10000+i), plan.Layout{Protocol: plan.Quorum, Leader: all[i%5], Replicas: all, Voters: all})
	}
	s.sleep(3 * time.Second)
	s.expect(10*time.Second, s.inPlace)

	order := wire.CheckOrder{Since: s.byID[1].process.reading()}
	for _, start := range slices.Sorted(maps.Keys(s.leaders())) {
		p := s.byID[1].process
		p.compareReplicas(start, order)
	}
	s.sleep(600 * time.Millisecond)
	s.byID[5].process.pause.until = s.now + 250*time.Millisecond
	s.sleep(5 * time.Second)
	missed := 0
	for _, r := range s.leaders() {
		if found := r.State().Comparison; found.At < order.Since || !slices.Equal(found.Compared, r.State().Plan.Replicas) {
			missed++
		}
	}
	if missed > 0 {
		t.Errorf("%d groups were not checked on every replica", missed)
	}
}
