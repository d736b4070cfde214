package host_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
)

// A search of the store for each write would be most of a restart's time.
func TestAReplayFindsItsKeysInTheCache(t *testing.T) {
	const batches, batch = 20, 100
	c := &cluster{t: t, cached: true}
	c.start([]string{"a"}, defaultConfig())
	n := c.nodes[0]
	c.until(time.Minute, n.host.Serving)
	putAll := func() {
		for i := range batches {
			var names []string
			for j := range batch {
				names = append(names, fmt.Sprint(j, "/", i))
			}
			n.mustSubmit(putOf(10, names...))
		}
	}
	putAll()
	n.do(n.host.SaveStates)
	c.must(n.store.Flush())
	putAll()
	n.mustSubmit(putOf(10, "so that the log says that the others are stable"))
	n.crash()
	n.boot(false)
	if rows, misses := n.store.RowsWritten(), n.store.Metrics().KeyMisses; rows < batches*batch || misses > batch {
		t.Errorf("%d rows were replayed, with %d misses of the cache", rows, misses)
	}
}

// Until a cluster is finalized, a leader may be one whose status does not say who is behind.
func TestAVoterJudgesForItselfWhetherItHasCaughtUpBeforeAnUpgradeIsFinalized(t *testing.T) {
	c := startThree(t)
	leader, n := c.nodes[0], c.nodes[2]
	n.crash()
	for i := range 100 {
		leader.mustSubmit(putOf(100<<10, fmt.Sprint(i)))
	}
	old := *n.members
	old.Version = version.At(version.Release4 - 1)
	n.members, n.config.Warm = &old, true
	n.boot(false)
	if !c.until(time.Minute, func() bool { return n.host.Serving() && n.host.Uncounted() == host.Uncounted{} }) {
		t.Fatalf("it still waits for %+v", n.host.Uncounted())
	}
	if _, found, err := n.store.Head(keys.User("99"), kv.Revision(1<<62)); err != nil || !found {
		t.Errorf("it counts as a voter, and lacks the last write (%v)", err)
	}
}
