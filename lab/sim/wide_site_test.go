package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	reported "github.com/shapeshift-kv/shapeshift/internal/protocol/event"
)

func TestALinkThatOneGroupFillsIsLearnedBySixNodes(t *testing.T) {
	t.Parallel()
	fillLinkWithOneGroup(t, 6)
}

func TestALinkThatOneGroupFillsIsLearnedByEightNodes(t *testing.T) {
	t.Parallel()
	fillLinkWithOneGroup(t, 8)
}

// The link serves connections in turn and delays only the busy one, so just one of the site's nodes sees the queue.
func fillLinkWithOneGroup(t *testing.T, nodes int) {
	s := newScript(t, 1, 1, nodes)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	s.control()
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
	s.scenario.fullSize = true // the witness is not told of these writes
	s.network.capacity.limit(2, 1e6, 0)
	s.steadyWrites(1, 15000, 1.5e6, s.now+5*time.Second)
	s.sleep(5 * time.Second)
	if events := s.byID[3].process.status().Events; events.Total(reported.LinkLimited) == 0 {
		t.Error("the site has learned no limit")
	}
}
