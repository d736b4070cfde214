package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// A loader writes new rows through node 1, one to a request, as fast as they are answered.
type loader struct {
	*script
	key          func(row int) string
	next, loaded int
}

const loadedRowBytes = 64_000

func inOrder(row int) string { return keys.User(fmt.Sprintf("row/%09d", row)) }
func atRandom(row int) string {
	return keys.User(fmt.Sprintf("row/%016x", uint64(row)*0x9e3779b97f4a7c15))
}

func newLoader(t *testing.T, key func(int) string, sites ...int) *loader {
	if testing.Short() {
		t.Skip("it moves hundreds of megabytes")
	}
	t.Parallel()
	s := startScript(t, newWorld(*firstFlag, nil), sites, func(_, _ int) time.Duration { return 40 * time.Millisecond })
	s.scenario.fullSize, s.scenario.segmentBytes, s.scenario.logBytes = false, 0, 0
	s.control()
	s.scenario.fullSize = true
	return &loader{script: s, key: key}
}

// load writes some megabytes, and calls watch ten times a second.
func (l *loader) load(megabytes, inFlight int, watch func()) {
	l.t.Helper()
	value, end := make([]byte, loadedRowBytes), l.next+megabytes*1e6/loadedRowBytes
	var put func(row int)
	more := func() {
		if l.next < end {
			l.next++
			put(l.next - 1)
		}
	}
	put = func(row int) {
		txn := &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(l.key(row)), Value: value}}}
		l.byID[1].process.request(txn, func(_ kv.Result, err error) {
			if err != nil {
				l.after(100*time.Millisecond, func() { put(row) })
				return
			}
			l.loaded++
			more()
		})
	}
	for range inFlight {
		more()
	}
	for began := l.now; l.loaded < end; watch() {
		if l.sleep(100 * time.Millisecond); l.failure != nil || l.now-began > time.Minute {
			l.t.Fatalf("%d of %d rows are loaded: %v", l.loaded, end, l.failure)
		}
	}
}

// rowsOn returns how many rows belong to each node's replicas.
func (l *loader) rowsOn(nodes ...plan.NodeID) (rows []int) {
	for _, id := range nodes {
		n := 0
		for _, r := range l.dataReplicas(id) {
			for row := range l.loaded {
				if r.State().Span.Contains(l.key(row)) {
					n++
				}
			}
		}
		rows = append(rows, n)
	}
	return rows
}

// expectEven checks that some nodes are within a fifth of even already.
func (l *loader) expectEven(nodes ...plan.NodeID) {
	l.t.Helper()
	rows, mean := l.rowsOn(nodes...), l.loaded/len(nodes)
	if l.t.Logf("the nodes have %v rows, in %d groups", rows, len(l.leaders())); slices.Min(rows) < mean*8/10 || slices.Max(rows) > mean*12/10 {
		l.t.Fail()
	}
}

func TestALoadInOrderIsSpreadAsItGoes(t *testing.T) {
	l := newLoader(t, inOrder, 3, 1, 1)
	l.load(780, 64, func() {})
	l.expectEven(1, 2, 3)
}

func TestALoadAtRandomEndsEven(t *testing.T) {
	l := newLoader(t, atRandom, 3, 1, 1)
	l.load(600, 64, func() {})
	l.expectEven(1, 2, 3)
}

// Node 3 can take about 20 MB a second, and the other two several times that.
func TestALoadOfSinglePutsLeavesNoSiteBehind(t *testing.T) {
	l := newLoader(t, inOrder, 1, 1, 1)
	l.tell(func(next *membership.View) {
		next.Policies = next.Policies.With(policy.Policy{Pin: plan.Owner, PinLeader: "A"})
	})
	l.sleep(3 * time.Second)
	l.scenario.cpuCost, l.byID[3].slowdown = 1, 24
	var worst time.Duration
	began := l.now
	l.load(120, 64, func() {
		for _, r := range l.leaders() {
			lag, _ := r.Leadership().Lag(3)
			worst = max(worst, lag)
		}
	})
	ended := l.now
	l.sleep(time.Second)
	behind := l.dataReplicas(1)[0].State().Applied.Index - l.dataReplicas(3)[0].State().Applied.Index
	if t.Logf("it took %v; node 3 lagged by %v, and lacks %d entries", ended-began, worst, behind); behind > 0 || worst > time.Second || ended-began > 10*time.Second {
		t.Fail()
	}
}

func TestALoadWaitsForAStoreThatIsBehind(t *testing.T) {
	l := newLoader(t, inOrder, 1, 1, 1)
	timed := func(behind bool) time.Duration {
		l.byID[3].process.setStoreBehind(behind)
		l.sleep(300 * time.Millisecond)
		began := l.now
		l.load(12, 16, func() {})
		return l.now - began
	}
	if before, during, after := timed(false), timed(true), timed(false); during < 3*time.Second || max(before, after) > time.Second {
		t.Errorf("12 MB took %v before, %v during and %v after", before, during, after)
	}
}

func TestADrainTakesWhatIsSpare(t *testing.T) {
	l := newLoader(t, inOrder, 1, 1, 2)
	for from, links := range l.network.links[2:4] {
		links[3-from].delay = time.Millisecond
	}
	l.load(120, 64, func() {})
	l.sleep(20 * time.Second)
	drain := func(id plan.NodeID) time.Duration {
		l.tell(func(next *membership.View) {
			next.Members[id-1].Standing, next.Members[6-id].Standing = membership.Draining, membership.Active
		})
		began := l.now
		for len(l.dataReplicas(id)) > 0 && l.now-began < time.Minute {
			l.put(1, 0, 2*time.Second)
		}
		return l.now - began
	}
	drain(3)
	spare := drain(4)
	l.byID[4].process.setStoreBehind(true)
	pressed := drain(3)
	if t.Logf("it took %v, and %v to a store that is behind", spare, pressed); spare > pressed-time.Second {
		t.Fail()
	}
}

func TestScatteredGroupsGoRoundEachSite(t *testing.T) {
	t.Parallel()
	s := newScript(t, 4, 2, 1)
	s.control()
	const groups = 16
	placed := 0
	for turn := range groups {
		s.byID[1].process.scatter(inOrder(turn), uint32(turn), func(err error) {
			if placed++; err != nil {
				t.Error(err)
			}
		})
	}
	s.expect(10*time.Second, func() error {
		if placed < groups {
			return fmt.Errorf("%d groups are placed", placed)
		}
		return nil
	})
	s.sleep(time.Second)
	l := loader{script: s, key: inOrder, loaded: groups}
	if got := l.rowsOn(1, 2, 3, 4, 5, 6, 7); !slices.Equal(got, []int{4, 4, 4, 4, 8, 8, 16}) {
		t.Errorf("the nodes have %v of them", got)
	}
}
