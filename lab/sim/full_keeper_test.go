package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// The group takes no puts meanwhile. That ends once the history has been fetched, for which a full disk can be read.
func TestTheLastReplicaWithARetainedRevisionStaysThoughItsDiskIsFull(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	first := s.shortenHistory()
	s.rebuildOverThinLink()
	s.setFree(1, nearlyFull)
	s.sleep(2 * time.Second)
	rest := plan.Nodes{2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: rest, Voters: rest})
	s.sleep(2 * time.Second)
	s.expectVersion(s.startReadAt(3, 0, first))
	mend()
	s.expect(2*bound, s.inPlace)
	s.expectVersion(s.startReadAt(3, 0, first))
	s.put(3, 1, bound)
}
