package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Nodes 4 and 5 have missed a flood in one group, and are behind links whose limit nobody knows. Node 1 is drained, so
// that another group has no majority without one of them. Only then do their snapshots begin.
func TestASnapshotOverALinkOfUnknownCapacityHoldsUpNoOtherGroup(t *testing.T) {
	t.Parallel()
	drainAfterAFlood(t, newScript(t, 1, 1, 1, 1, 1), 2)
}

// Each link has one deep queue, so a lane of their own does not keep the snapshots out of the way.
func TestADrainAfterAFloodHoldsUpNoWriteBehindABloatedLink(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-snapshot-ahead-of-entries.md", `a write to the other group took`) {
		return
	}
	s := newScript(t, 1, 1, 1, 1, 1)
	s.network.capacity.discipline = Bloated
	drainAfterAFlood(t, s, 4)
}

func drainAfterAFlood(t *testing.T, s *script, writer plan.NodeID) {
	const link = 250e3
	s.cutAt(2)
	s.control()
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "B"))
	s.sleep(2 * time.Second)
	s.scenario.fullSize = true // the witness is not told of these writes

	flooded := s.leaders()[keyName(2)].State().ID
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return to.disk.id >= 4 && (is[*wire.Offer](m) || ok && about.GroupID() == flooded)
	})
	p := s.byID[2].process
	for i := range 100 {
		put := kv.Op{Kind: kv.OpPut, Span: keys.Point(fmt.Sprint(keyName(2), i%2)), Value: make([]byte, 30000)}
		p.request(&kv.Txn{Then: []kv.Op{put}}, func(kv.Result, error) {})
		s.sleep(10 * time.Millisecond)
	}
	s.sleep(3 * time.Second)
	s.network.capacity.limit(3, link, 0)
	s.network.capacity.limit(4, link, 0)
	s.tell(func(next *membership.View) { next.Members[0].Standing = membership.Draining })
	s.expectVoters(0, 2, 3, 4, 5)
	mend()

	failed, longest := s.steadyWrites(writer, 100, 2000, s.now+6*time.Second)
	s.sleep(12 * time.Second)
	t.Logf("the longest write took %v", *longest)
	if *failed > 0 || *longest > bound {
		t.Errorf("a write to the other group took %v, and %d failed", *longest, *failed)
	}
}
