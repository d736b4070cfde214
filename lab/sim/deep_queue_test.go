package sim

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
	spec "github.com/shapeshift-kv/shapeshift/lab/workload"
)

// Node 3 returns 22 MB behind, over a link of 1 MB/s. Once its capacity is known, that link is given one deep queue.
// Node 3's own clients ask for next to nothing.
func TestCatchingUpThroughADeepQueueHoldsUpNoRequest(t *testing.T) {
	t.Parallel()
	const away = 15 * time.Second
	s := thinReserve(t, 1e6)
	s.steadyWrites(1, 4000, 1.5e6, s.now+away)
	s.after(away, s.sever(3))
	s.sleep(away + 5*time.Second)
	s.network.capacity.discipline = Bloated
	s.sleep(7 * time.Second)
	if s.caughtUp(3)() == nil {
		t.Fatal("node 3 has caught up already")
	}
	failed, longest := s.steadyWrites(3, 100, 5000, s.now+5*time.Second)
	s.sleep(5 * time.Second)
	s.expect(13*time.Second, s.caughtUp(3)) // so the link has been at least three quarters full
	if s.sleep(10 * time.Second); *failed > 0 || *longest > bound/2 {
		t.Errorf("%d small writes failed, and the longest took %v", *failed, *longest)
	}
	t.Logf("the longest write took %v", *longest)
}

// Every phase fits the link, and nothing fails but requests. Which seeds show that changes with the protocol.
func TestScansBehindADeepQueueFailNoRequest(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("it takes a minute")
	}
	if knownbug.MayFail(t, "bug-deep-queue.md", `[1-9]\d* operations failed`) {
		return
	}
	path, err := filepath.Abs("testdata/clinic-scans.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, seed := range []uint64{8, 2} {
		w := loadWorkload(t, path, spec.Scale{Rate: 0.15, Time: 0.5, Rows: 0.1})
		expectNoFailures(t, PlayOptions{Workload: w, Seed: seed, NodesPerSite: 2, BatchScale: 0.1, Discipline: Bloated})
	}
}
