package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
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

// Each value holds up node 3's heartbeats for so long that it takes the leader to be down. They need a third of its uplink.
func TestALargeValueCrossesADeepQueueOnce(t *testing.T) {
	t.Parallel()
	const link, size, count = 1.25e6, 800_000, 10
	s := thinReserve(t, 0)
	s.network.capacity.limit(2, 0, link)
	s.network.capacity.discipline = Bloated
	failed, longest := s.steadyWrites(3, size, size/2, s.now+2*(count-1)*time.Second)
	s.sleep(2*count*time.Second + 10*time.Second)
	carried := s.network.capacity.out[2].carried
	if copies := (carried[wire.Client] + carried[wire.Large]) / size; copies > count || *failed > 0 || *longest > bound/2 {
		t.Errorf("%d values crossed %d times; %d writes failed, and the longest took %v", count, copies, *failed, *longest)
	}
}

func TestValuesThatTakeASecondToCrossADeepQueueFailNoRequest(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-deep-queue.md", `small writes failed`) {
		return
	}
	const link = 1.25e6
	s := thinReserve(t, link)
	s.network.capacity.limit(2, link, link)
	s.network.capacity.discipline = Bloated
	large, _ := s.steadyWrites(3, 1_400_000, 0.75*link, s.now+30*time.Second)
	small, _ := s.steadyWrites(3, 10, 100, s.now+30*time.Second)
	if s.sleep(42 * time.Second); *large+*small > 0 {
		t.Errorf("%d large and %d small writes failed", *large, *small)
	}
}
