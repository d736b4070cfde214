package mvcc

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// A refill installs some twenty small replicas a second. Each is flushed, and every second flush has the whole store
// compacted, which takes the CPU that requests need. Time is virtual here, so the count does not depend on the machine.
func TestARefillOfSmallReplicasDoesNotKeepRewritingTheStore(t *testing.T) {
	if knownbug.Fails(t, "bug-refill-compactions.md", `had the store rewritten`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const installs, every = 60, 50 * time.Millisecond
		s, err := Open("store", Options{FS: vfs.NewMem(), CacheBytes: 8 << 20})
		must(t, err)
		defer func() { must(t, s.Close()) }()
		fill(t, s, "a", 5000, 1, 100)
		must(t, s.Flush())
		size := s.Metrics().WrittenBytes
		for group := range plan.GroupID(installs) {
			span := keys.Prefix(fmt.Sprintf("k%02d", group))
			importer, err := s.Import(span)
			must(t, err)
			must(t, importer.Install(Change{Clear: []keys.Span{span}, States: map[plan.GroupID][]byte{group: {1}}}))
			time.Sleep(every)
		}
		if rewrites := s.Metrics().WrittenBytes/size - 1; rewrites > installs/10 {
			t.Errorf("%d empty replicas had the store rewritten %d times", installs, rewrites)
		}
	})
}
