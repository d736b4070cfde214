package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Each entry takes over 0.4 s to cross node 3's link, and the leader's heartbeats wait behind it. The leader takes node 3 for down
// meanwhile, and so sends it a second time.
func TestAReplicaTakesAnEntryThatSilencesItsLeader(t *testing.T) {
	t.Parallel()
	for size := 400_000; size <= 800_000; size += 100_000 {
		sendSilencingEntry(t, size)
	}
}

func sendSilencingEntry(t *testing.T, size int) {
	const link = 1e6
	s := newScript(t, 1, 1, 1)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	s.control()
	s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
	s.scenario.fullSize = true // the witness is not told of this write
	s.network.capacity.limit(2, link, link)
	s.network.capacity.discipline = Bloated
	put := kv.Op{Kind: kv.OpPut, Span: keys.Point(keyName(0)), Value: make([]byte, size)}
	s.byID[1].process.request(&kv.Txn{Then: []kv.Op{put}}, func(_ kv.Result, err error) {
		if err != nil {
			t.Error(err)
		}
	})
	s.sleep(10 * time.Second)
	leader, thin := s.dataReplicas(1)[0].State().Applied.Index, s.dataReplicas(3)[0].State().Applied.Index
	if sent := s.network.capacity.in[2].carried[wire.Log]; thin != leader || int(sent) > size*5/2 {
		t.Errorf("node 3 has applied %d entries of %d, and was sent %v bytes for a value of %d", thin, leader, sent, size)
	}
}
