package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// A cut link makes each commit a little slower than the transactions come. Each then holds one key while it waits for
// its other, and so passes all of its own wait on to the next.
func TestWaitsForLocksDoNotAddUpWhileALinkIsCut(t *testing.T) {
	t.Parallel()
	checkChain(t, 1)
}

// A transaction that writes a key twice cannot share its lock, just as one that compares it cannot.
func TestWaitsForExclusiveLocksDoNotAddUpWhileALinkIsCut(t *testing.T) {
	t.Parallel()
	checkChain(t, 2)
}

// With no fault, they come three times as fast as one can pass a key to the next.
func TestWaitsForExclusiveLocksDoNotAddUpInAFastChain(t *testing.T) {
	t.Parallel()
	if took := slowestOfChain(t, 2, 60*time.Millisecond, func(*script) {}); took > bound {
		t.Errorf("a transaction took %v", took)
	}
}

// Commits take several times as long as usual, so the hottest keys are always locked, and each has a queue.
func TestHotKeysHoldNobodyUpThoughCommitsAreSlow(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-lock-backlog.md", `were late`) {
		return
	}
	c := gatherApart(*firstFlag, 400*time.Millisecond)
	if failure := cmp.Or(failing(400, 20*time.Second)(c), c.tally.judge()); failure != nil {
		t.Error(failure)
	}
}

func checkChain(t *testing.T, putsPerKey int) {
	const every = 220 * time.Millisecond
	usual := slowestOfChain(t, putsPerKey, every, func(*script) {})
	if usual > bound/4 {
		t.Fatalf("a transaction took %v with no fault", usual)
	}
	took := slowestOfChain(t, putsPerKey, every, func(s *script) {
		s.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return min(from, to) == 3 && max(from, to) == 4 })
	})
	t.Logf("the slowest took %v, and %v with the link cut", usual, took)
	if took > usual+bound {
		t.Errorf("with the leaders' link cut, a transaction took %v, and otherwise %v", took, usual)
	}
}

// slowestOfChain has transactions each write a key in two groups, which are led from distant sites, and share one key with
// the next. So no key has more than two writers. It returns the longest that one took, with some trouble after the first few.
func slowestOfChain(t *testing.T, putsPerKey int, every time.Duration, trouble func(*script)) (longest time.Duration) {
	s := startScript(t, newWorld(*firstFlag, nil), []int{1, 1, 1, 1, 1}, func(from, to int) time.Duration {
		return fiveRegions[from][to] * time.Millisecond
	})
	const half = 64
	s.scenario.keys = 2 * half
	s.clients = newClients(s.cluster)
	s.move(0, 5, 1, 2, 3, 4)
	s.cutAt(half)
	s.move(half, 4, 1, 2, 3, 5)
	s.sleep(3 * time.Second)
	s.after(time.Second, func() { trouble(s) })
	for i := range 2*half - 1 {
		o := s.clients.workload.blank()
		o.then = slices.Repeat([]step{s.clients.workload.put(o, (i+1)/2), s.clients.workload.put(o, half+i/2)}, putsPerKey)
		s.clients.send(s.byID[plan.NodeID(1+i%3)].process, o, func() {})
		s.sleep(every)
	}
	s.expect(20*time.Second, s.clients.idle)
	for _, o := range s.clients.history {
		longest = max(longest, o.endedAt-o.sentAt)
	}
	return longest
}
