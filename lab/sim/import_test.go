package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// Other writes keep a learner behind a thin link from catching up, so its groups hold batches of new keys back. Each
// batch has a turn in every 45 s, and one that spans groups needs its turn in all of them at once.
func TestABatchAcrossGroupsGetsItsTurnWhileAThinSiteIsBehind(t *testing.T) {
	t.Parallel()
	importAcross(t, 2)
}

// Only one group of so wide a batch is told its first key, and the others its turn.
func TestAWideBatchGetsItsTurnWhileAThinSiteIsBehind(t *testing.T) {
	t.Parallel()
	importAcross(t, 14)
}

func importAcross(t *testing.T, groups int) {
	const period = 45 * time.Second
	s := newScript(t, 1, 1, 1, 1)
	s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
	s.control()
	s.expect(10*time.Second, s.pinTo(plan.Owner, "A"))
	batch := new(kv.Txn)
	for i := range groups {
		start := fmt.Sprint(keyName(0), 10+90*i/groups)
		s.mustSplit(start)
		for _, key := range []string{start + "/a", start + "/b"} {
			batch.Then = append(batch.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(key), Value: make([]byte, 10_000)})
		}
	}
	s.scenario.fullSize = true // the witness is not told of these writes
	s.network.capacity.limit(3, 100e3, 0)
	s.steadyWrites(1, 15000, 400e3, s.now+2*period)
	s.sleep(10 * time.Second)

	refusals, loaded := 0, false
	var load func()
	load = func() {
		s.byID[1].process.request(batch, func(_ kv.Result, err error) {
			if loaded = err == nil; !loaded {
				refusals++
				s.after(time.Second, load)
			}
		})
	}
	load()
	s.expect(period+5*time.Second, func() error {
		if !loaded {
			return fmt.Errorf("the batch has been refused %d times", refusals)
		}
		return nil
	})
	t.Logf("it was refused %d times", refusals)
}
