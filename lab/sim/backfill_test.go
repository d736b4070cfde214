package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// fetched returns the obstacle that some replica of a node cannot be read at a revision.
func (s *script) fetched(id plan.NodeID, at kv.Revision) func() error {
	return func() error {
		for _, r := range s.byID[id].process.host.Replicas() {
			if state := r.State(); state.ID != plan.SystemGroup && !state.Readable(at) {
				return fmt.Errorf("node %d has group %d only from %d, and not at %d", id, state.ID, state.GCThreshold, at)
			}
		}
		return nil
	}
}

// Node 1 alone has the history of the left half, and node 2 that of the right.
func TestAMergeOfHalvesThatEachLackHistoryLosesNone(t *testing.T) {
	t.Parallel()
	for _, leader := range []plan.NodeID{1, 2} {
		t.Run(fmt.Sprint("led by ", leader), func(t *testing.T) {
			s := newScript(t, 1, 1)
			mend := s.withholdHistory()
			s.move(0, 1, 2)
			s.cutAt(2)
			s.expect(5*time.Second, s.settled)
			s.move(0, 1)
			s.move(2, 2)
			first := map[int]kv.Revision{}
			for _, key := range []int{0, 2} {
				s.put(1, key, bound)
				first[key] = s.clients.workload.modified[key]
				for range 3 {
					s.write(1, key, 1<<20)
					s.expect(bound, s.clients.idle)
				}
			}
			s.sleep(2 * time.Second)
			s.tuning.knobs.AssumeThin = 1 << 2
			s.move(0, 1, 2)
			s.move(2, 2, 1)
			s.tuning.knobs.AssumeThin = 0
			s.move(2, leader, 3-leader)
			if s.fetched(1, first[2])() == nil || s.fetched(2, first[0])() == nil {
				t.Fatal("a node was sent all the history")
			}

			s.after(time.Second, mend)
			s.order(func(done func(error)) { s.byID[1].process.host.Merge(keyName(2), done) })
			for key := range 2 {
				s.expectVersion(s.startReadAt(1, 2*key, first[2*key]))
			}
			s.expect(bound, s.fetched(3-leader, first[0]))
		})
	}
}

func TestABackfillOutlastsWhatInterruptsIt(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*script){
		"a crash": func(s *script) {
			s.byID[3].process.flushStore()
			s.sleep(100 * time.Millisecond)
			s.crash(s.byID[3])
			s.boot(s.byID[3], false)
		},
		"the loss of its source": func(s *script) { s.crash(s.byID[1]) },
		"a split":                func(s *script) { s.cutAt(1) },
		"a write":                func(s *script) { s.put(3, 0, bound) },
	} {
		t.Run(name, func(t *testing.T) {
			s, pages, allowed := newScript(t, 1, 1, 1), 0, 4
			s.network.censor(func(_ *machine, m wire.Message) bool {
				if page, ok := m.(*wire.HistoryPage); ok {
					if pages++; pages > allowed {
						page.Data = nil
					}
				}
				return false
			})
			first := s.shortenHistory()
			s.sleep(500 * time.Millisecond)
			if pages <= allowed || s.fetched(3, first)() == nil {
				t.Fatalf("after %d pages, the backfill is not half done", pages)
			}
			interrupt(s)
			allowed = 1 << 30
			s.expect(2*bound, s.fetched(3, first))
			s.expectVersion(s.startReadAt(3, 0, first))
			s.put(3, 0, bound)
			s.checkAnswers()
		})
	}
}

func TestABackfillWaitsForRoomOnTheDisk(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	first := s.shortenHistory()
	s.setFree(3, 20<<20) // not full, but the history would make it so
	mend()
	if s.sleep(2 * time.Second); s.fetched(3, first)() == nil {
		t.Fatal("node 3 has fetched history that it had no room for")
	}
	s.setFree(1, nearlyFull) // a full disk can still be read
	s.setFree(2, nearlyFull)
	s.setFree(3, roomy)
	s.expect(bound, s.fetched(3, first))
}

func TestACompactionEndsABackfill(t *testing.T) {
	t.Parallel()
	s, first := withShortHistory(t)
	s.put(3, 1, bound)
	s.clients.compacted = s.clients.workload.modified[1]
	s.order(func(done func(error)) {
		s.byID[1].process.host.Compact(s.clients.compacted, func(_ kv.Revision, err error) { done(err) })
	})
	s.sleep(500 * time.Millisecond)
	s.network.censor(func(_ *machine, m wire.Message) bool {
		if is[*wire.HistoryQuery](m) {
			t.Error("node 3 still asks for history")
		}
		return false
	})
	s.sleep(2 * time.Second)
	read := s.startReadAt(3, 0, first)
	if s.expect(bound, s.clients.idle); !errors.Is(read.err, kv.ErrCompacted) {
		t.Error(read)
	}
}

func TestABackfillTakesLittleOfAThinLinkAndOnlyAfterTheSnapshots(t *testing.T) {
	t.Parallel()
	o, bytes := newOutpost(t, 1), 0
	o.network.censor(func(_ *machine, m wire.Message) bool {
		if page, ok := m.(*wire.HistoryPage); ok {
			if bytes += len(page.Data); len(o.finished) == 0 {
				t.Error("history has come before the data")
			}
		}
		return false
	})
	o.expect(time.Minute, o.caughtUp)
	const lasts = 4 * time.Second
	bytes = 0
	o.sleep(lasts)
	share := float64(bytes) / (outpostRate * lasts.Seconds())
	if t.Logf("the history took %.0f%% of the link", 100*share); share < 0.05 || share > 0.3 {
		t.Fail()
	}
}

// The group is idle, so its GC threshold cannot rise.
func TestABackfillThatIsNeverFinishedLeavesNoGarbage(t *testing.T) {
	t.Parallel()
	s, pages := newScript(t, 1, 1), 0
	s.network.censor(func(_ *machine, m wire.Message) bool {
		if page, ok := m.(*wire.HistoryPage); ok {
			if pages++; pages > 6 {
				page.Data = nil
			}
		}
		return false
	})
	s.move(0, 1)
	s.overwrite(0)
	s.tuning.knobs.AssumeThin = 1 << 2
	s.move(0, 1, 2)
	s.tuning.knobs.AssumeThin = 0
	garbage := func() int64 {
		usage, err := s.byID[2].process.store.Collect(keys.Users, 0)
		if err != nil {
			t.Fatal(err)
		}
		return usage.TotalBytes - usage.LiveBytes
	}
	if s.sleep(3 * time.Second); garbage() < 2<<20 {
		t.Fatal("node 2 has fetched no history")
	}
	if s.sleep(2 * retention); garbage() > 0 {
		t.Errorf("node 2 still has %d bytes of old versions", garbage())
	}
}

func TestAMergeThatWaitsForHistorySaysSo(t *testing.T) {
	t.Parallel()
	s, _ := withShortHistory(t)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.tell(func(next *membership.View) { // so that the history outlasts the order
		next.GCPins = []membership.GCPin{{Revision: 1, Until: s.clients.workload.modified[0] + clock.Revisions(time.Hour)}}
	})
	merged, p := errors.New("the merge has not ended"), s.byID[1].process
	p.input(func() { p.host.Merge(keyName(2), func(err error) { merged = err }) })
	s.sleep(time.Second)
	var waits plan.Blocker
	p.input(func() { p.host.Inspect(keyName(2), func(g wire.GroupStatus, _ error) { waits = g.Blocker }) })
	if s.sleep(31 * time.Second); !waits.Equal(plan.Blocker{Kind: plan.History, Nodes: plan.Nodes{3}}) {
		t.Errorf("the group waits for %+v", waits)
	}
	if !strings.Contains(fmt.Sprint(merged), "etcdctl compact") {
		t.Errorf("the merge ended with: %v", merged)
	}
}

// Node 2 leads the right half, and is being added to the left. It will be sent that without its history.
func TestAMergeWaitsForItsLeaderToHaveTheLeftHalf(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1)
	mend := s.withholdHistory()
	s.move(0, 1, 2)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.move(0, 1)
	s.move(2, 2)
	first := map[int]kv.Revision{}
	for _, key := range []int{0, 2} {
		s.put(1, key, bound)
		first[key] = s.clients.workload.modified[key]
		for range 3 {
			s.write(1, key, 1<<20)
			s.expect(bound, s.clients.idle)
		}
	}
	s.sleep(2 * time.Second)
	s.tuning.knobs.AssumeThin = 1 << 2
	s.move(2, 2, 1)
	send := s.withholdSnapshots(2)
	both := plan.Nodes{1, 2}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: both, Voters: both})
	s.sleep(500 * time.Millisecond)
	merged, p := errors.New("the merge has not ended"), s.byID[1].process
	p.input(func() { p.host.Merge(keyName(2), func(err error) { merged = err }) })
	s.sleep(time.Second)
	send()
	s.sleep(2 * time.Second)
	s.tuning.knobs.AssumeThin = 0
	mend()
	s.expect(5*time.Second, func() error { return merged })
	for key := range 2 {
		s.expectVersion(s.startReadAt(1, 2*key, first[2*key]))
	}
}

func TestNoHistoryIsFetchedIntoABarredSite(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	mend := s.withholdHistory()
	first := s.shortenHistory()
	s.tell(func(next *membership.View) {
		next.Policies = next.Policies.With(policy.Policy{Sites: []plan.Site{next.SiteOf(1), next.SiteOf(2)}})
	})
	s.sleep(100 * time.Millisecond)
	mend()
	if s.sleep(3 * time.Second); s.fetched(3, first)() == nil {
		t.Error("node 3 has fetched the history")
	}
}
