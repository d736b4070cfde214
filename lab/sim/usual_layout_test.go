package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Some scripts move the system group out of their faults' way. Here it stays where the controller would put it.

// A systemMover is systemOn, or does nothing.
type systemMover func(*script, ...plan.NodeID)

func leaveSpread(*script, ...plan.NodeID) {}

func onBothLayouts(t *testing.T, story func(*testing.T, systemMover)) {
	t.Run("system group aside", func(t *testing.T) { story(t, (*script).systemOn) })
	t.Run("system group spread", func(t *testing.T) { story(t, leaveSpread) })
}

func TestADeafLeaderOfTheSystemGroupTooIsReplacedAsSoon(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "test-changes.md", `the failovers took too long`) { // by under 1%
		return
	}
	deafenTheLeader(t, leaveSpread)
}

// These are two stories of TestLongOutagesNeedNoOperator. In each, the keys' own group has a majority.
func TestLongOutagesThatStopTheSystemGroupStopNoOther(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		sites      []int
		down, back plan.Nodes
	}{
		"most nodes of the one site are down":     {[]int{7}, plan.Nodes{3, 4, 5, 6, 7}, nil},
		"two sites are not back from a power cut": {[]int{1, 1, 1, 1, 1}, plan.Nodes{1, 2, 3, 4, 5}, plan.Nodes{1, 2, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Fails(t, "membership-lease.md", `there is no answer to .*put a|put a.*no majority`) {
				return
			}
			s := newScript(t, story.sites...)
			s.quorum(1, 2, 3)
			for _, id := range story.down {
				s.crash(s.byID[id])
			}
			for _, id := range story.back {
				s.sleep(longOutage)
				s.boot(s.byID[id], false)
			}
			s.sleep(longOutage + bound)
			s.put(1, 0, bound)
		})
	}
}

// This is TestAGivenUpMajorityThatWakesBehindACutServesNothing for nodes that were off, or never stopped.
func TestAGivenUpMajorityThatRestartsOrRunsOnServesNothing(t *testing.T) {
	t.Parallel()
	for name, off := range map[string]plan.Nodes{"all run on": nil, "two restart": {2, 3}, "all restart": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Fails(t, "bug-given-up-nodes-serve.md", `has been given up, and has answered`) {
				return
			}
			s := newScript(t, 1, 1, 1, 1, 1)
			s.quorum(1, 2, 3, 4, 5)
			s.sever(4, 5)
			for _, id := range off {
				s.kill(s.byID[id])
			}
			s.recoverWithout(recovery.Options{}, s.machines[:3]...)
			s.put(4, 0, 2*bound)
			for _, id := range off {
				s.cluster.start(s.byID[id], false)
			}
			s.expectSilence(s.machines[:3], 10*time.Second)
		})
	}
}
