package ttl

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// A testStore is one node's, in memory.
type testStore struct {
	t      *testing.T
	data   *kvtest.Store
	view   *membership.View
	refuse func(*kv.Txn) error

	// A reaper's clock starts at origin, and gains so many percent.
	origin, gain time.Duration
	// clusterTime, if set, moves the revisions on.
	clusterTime func() time.Duration
}

func newStore(t *testing.T) *testStore {
	view := &membership.View{Revision: 1, Leases: true, Members: []membership.Member{{ID: 1, Site: "a"}}}
	return &testStore{t: t, data: kvtest.NewStore(1, "eu/", "k"), view: view, refuse: func(*kv.Txn) error { return nil }}
}

func (s *testStore) Membership() *membership.View { return s.view }
func (s *testStore) Group(string) keys.Span       { return keys.Users }

func (s *testStore) Do(t *kv.Txn) (kv.Result, error) {
	if err := s.refuse(t); err != nil {
		return kv.Result{}, err
	}
	if s.clusterTime != nil {
		s.data.Advance(clock.Revisions(s.clusterTime()))
	}
	return s.data.Do(context.Background(), t)
}

func (s *testStore) must(err error) {
	if s.t.Helper(); err != nil {
		s.t.Fatal(err)
	}
}

func (s *testStore) grant(l Lease, names ...string) {
	_, _, err := Grant(s, l)
	s.must(err)
	s.attach(l.ID, names...)
}

func (s *testStore) attach(id int64, names ...string) {
	for _, name := range names {
		t, err := Attaching(s, &kv.Txn{Then: []kv.Op{{Kind: kv.OpPut, Span: keys.Point(keys.User(name)), Lease: id}}})
		s.must(err)
		s.must(doAll(s, t.Then))
	}
}

func (s *testStore) read(span keys.Span) []kv.Record {
	result, err := s.data.Do(context.Background(), &kv.Txn{Then: []kv.Op{get(span)}})
	s.must(err)
	return result.Ops[0].Records
}

func (s *testStore) expect(span keys.Span, want int) {
	if s.t.Helper(); len(s.read(span)) != want {
		s.t.Fatalf("%v has %d keys, want %d", span, len(s.read(span)), want)
	}
}

func numbered(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

// reap runs a reaper, whose clock starts afresh, for some time.
func (s *testStore) reap(d time.Duration) {
	n := &testNode{testStore: s, began: time.Now(), lasts: d}
	Reap(n, NewKeeper(n.Self, n.Now))
	n.Wait()
}

type testNode struct {
	*testStore
	sync.WaitGroup
	began time.Time
	lasts time.Duration
}

func (n *testNode) Self() plan.NodeID { return 1 }

// Failing says that every other node is down.
func (n *testNode) Failing(plan.NodeID) bool { return true }

func (n *testNode) Now() clock.Instant {
	return clock.Instant(n.origin + time.Since(n.began)*(100+n.gain)/100)
}

func (n *testNode) Serves() bool { return true }

func (n *testNode) Sleep(d time.Duration) bool {
	time.Sleep(d)
	return time.Since(n.began) < n.lasts
}

// Follow polls.
func (n *testNode) Follow(span keys.Span, after kv.Revision, each func([]kv.Event) bool) {
	for n.Sleep(200 * time.Millisecond) {
		if n.refuse(&kv.Txn{Then: []kv.Op{get(span)}}) != nil {
			continue
		}
		result, err := n.data.Do(context.Background(), &kv.Txn{Then: []kv.Op{{Span: span, Query: &kv.Query{Revision: after}}, get(span)}})
		n.must(err)
		var events []kv.Event
		for _, old := range result.Ops[0].Records {
			_, kept := slices.BinarySearchFunc(result.Ops[1].Records, old.Key, func(r kv.Record, key string) int { return strings.Compare(r.Key, key) })
			if !kept {
				events = append(events, kv.Event{Record: kv.Record{Key: old.Key}})
			}
		}
		for _, r := range result.Ops[1].Records {
			if r.Modified > after {
				events = append(events, kv.Event{Record: r})
			}
		}
		if !each(events) {
			return
		}
		after = result.Revision
	}
}

func TestALeaseEndsThoughItsReaperKeepsRestarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grant(Lease{1, 100}, "old")
		for boot := range 30 {
			if s.reap(5 * time.Second); boot == 19 {
				s.expect(keys.Clients, 1)
				s.grant(Lease{2, 51}, "young")
			}
		}
		if left := s.read(keys.Clients); len(left) != 1 || left[0].Lease != 2 {
			t.Errorf("after 150 s there are %v", left)
		}
	})
}

func TestMarksStayFewAndNeverOverstateAnAge(t *testing.T) {
	const seconds = 20_000
	var m marks
	for now := range clock.Instant(seconds) {
		m = m.merged(marks{{kv.Revision(now), now}}, now)
	}
	for written := range clock.Instant(seconds) {
		if by := m.writtenBy(kv.Revision(written), seconds); by < written || by-written > (seconds-written)/32 {
			t.Fatalf("what was written at %d counts from %d", written, by)
		}
	}
	if len(m) > 500 {
		t.Errorf("there are %d marks", len(m))
	}
}

func TestARevocationThatFailsIsFinishedByAReaper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, back := newStore(t), time.Now().Add(time.Minute)
		s.grant(Lease{1, 1000}, "a", "z")
		s.refuse = func(t *kv.Txn) error {
			if t.Footprint().All.Touches(keys.Point(keys.User("z"))) && time.Now().Before(back) {
				return kv.ErrUnavailable
			}
			return nil
		}
		if _, err := Revoke(s, 1); err != kv.ErrUnknown {
			t.Errorf("the revocation gave %v", err)
		}
		s.reap(30 * time.Second)
		s.expect(keys.Clients, 2)
		s.reap(45 * time.Second)
		s.expect(keys.Clients, 0)
	})
}

func TestKeysThatFitInNoOneWriteAreAllDeleted(t *testing.T) {
	s := newStore(t)
	s.grant(Lease{1, 10}, numbered("k", pageRows+10)...)
	s.refuse = func(t *kv.Txn) error {
		if len(t.Footprint().Writes) > 200 {
			return kv.ErrTooWide
		}
		return nil
	}
	_, err := Revoke(s, 1)
	s.must(err)
	s.expect(keys.Users, 0)
}

func TestTheIndexNamesNoConfinedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grant(Lease{1, 1000}, "eu/secret-before", "free")
		s.view.Policies = policy.Table{{Prefix: "eu/", Sites: []plan.Site{"a"}}}
		s.grant(Lease{2, 1000}, numbered("eu/secret-after", 30)...)
		s.reap(3 * time.Second)
		for _, row := range s.read(keys.Leases) {
			if strings.Contains(row.Key, "secret") || bytes.Contains(row.Value, []byte("secret")) {
				t.Errorf("the row %q has %q", row.Key, row.Value)
			}
		}
		for id, left := range []int{30, 0} {
			_, err := Revoke(s, int64(id+1))
			s.must(err)
			s.expect(keys.Clients, left)
		}
	})
}

func TestTheIndexForgetsDetachedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grant(Lease{1, 1000}, append(numbered("gone", 100), numbered("kept", 20)...)...)
		s.must(doAll(s, []kv.Op{remove(keys.Prefix(keys.User("gone")))}))
		s.reap(3 * time.Second)
		if rows := len(s.read(indexOf(1))); rows > 20+fewRows {
			t.Errorf("it has %d rows", rows)
		}
		_, err := Revoke(s, 1)
		s.must(err)
		s.expect(keys.Clients, 0)
	})
}

func TestKeysExpireWhateverRowsARecoveryHasLost(t *testing.T) {
	for name, lost := range map[string]keys.Span{"all": keys.Leases, "the index": indexOf(1), "the timer": rowOf(1, timerRow)} {
		synctest.Test(t, func(t *testing.T) {
			t.Log("without", name)
			s := newStore(t)
			s.grant(Lease{1, LostTTL}, "a", "z")
			s.must(doAll(s, []kv.Op{remove(lost)}))
			s.view.Fenced = plan.Nodes{2}
			s.reap((LostTTL - 1) * time.Second)
			s.expect(keys.Clients, 2)
			s.reap(10 * time.Second)
			s.expect(keys.Clients, 0)
		})
	}
}

func TestEveryLeaseHasAReaperOfEachRank(t *testing.T) {
	for _, sites := range []string{"a", "aaa", "aaaabbb", "abc", "aaabbcddddde"} {
		view := new(membership.View)
		for i, site := range sites {
			view.Members = append(view.Members, membership.Member{ID: plan.NodeID(i + 1), Site: plan.Site(site)})
		}
		dutyOf := func(id plan.NodeID) duty { return dutiesOf(view, id, func(plan.NodeID) bool { return false })[0] }
		for id := int64(-100); id < 100; id++ {
			ranks := make([]int, dutyOf(1).teams)
			for _, m := range view.Members {
				if d := dutyOf(m.ID); d.of(leaseTable).Contains(TimerKey(id)) {
					ranks[d.rank(id)]++
				}
			}
			if slices.Min(ranks) != 1 || slices.Max(ranks) != 1 || len(ranks) < min(len(sites), 3) || idOf(TimerKey(id)) != id {
				t.Fatalf("in %s, lease %d has %v reapers by rank", sites, id, ranks)
			}
		}
	}
}

func TestOneNodeDoesTheDutiesOfAllThatAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.view.Members = nil
		for i, site := range "aaabbbccc" {
			s.view.Members = append(s.view.Members, membership.Member{ID: plan.NodeID((i+8)%9 + 1), Site: plan.Site(site)})
		}
		for id := range int64(20) {
			s.grant(Lease{id + 1, 2}, fmt.Sprint("short", id))
			s.grant(Lease{id + 101, 1000}, fmt.Sprint("eu/secret", id))
		}
		s.must(doAll(s, []kv.Op{remove(rowOf(1, timerRow))}))
		s.view.Fenced, s.view.Policies = plan.Nodes{10}, policy.Table{{Prefix: "eu/", Sites: []plan.Site{"a"}}}
		s.reap(10 * time.Second)
		s.expect(keys.Clients, 20)
		for _, row := range s.read(keys.Leases) {
			if bytes.Contains(row.Value, []byte("secret")) {
				t.Fatalf("the row of %q has not been tidied", row.Value)
			}
		}
	})
}

func TestALongLeaseLastsItsTTLByAFastClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.gain = 5
		s.grant(Lease{1, 300}, "a")
		s.reap(299 * time.Second)
		s.expect(keys.Clients, 1)
		s.reap(15 * time.Second)
		s.expect(keys.Clients, 0)
	})
}

func TestTheLongestLeaseLastsWhateverTheClockReads(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, origin := range []time.Duration{-year, 0, 8 * year, 200 * year} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t)
			s.origin, s.view.Members = origin, append(s.view.Members, membership.Member{ID: 2, Site: "a"})
			for id := range int64(8) { // of both ranks
				s.grant(Lease{id + 1, MaxTTL}, fmt.Sprint(id))
			}
			s.reap(5 * time.Second)
			s.expect(keys.Clients, 8)
		})
	}
}

func TestLeasesThatLapseTogetherShareWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leases = 4 * maxWorkers
		s := newStore(t)
		for id := range int64(leases) {
			s.grant(Lease{id + 1, 2}, fmt.Sprint(id), "moved")
			if id%100 == 0 {
				s.attach(id+1, numbered(fmt.Sprint(id, "/"), 2*fewRows)...)
			}
		}
		s.attachHashed("0")
		s.grant(Lease{-1, 1000}, "moved")
		var writes atomic.Int64
		s.refuse = func(t *kv.Txn) error {
			if len(t.Footprint().Writes) > 0 {
				writes.Add(1)
				time.Sleep(time.Second)
			}
			return nil
		}
		if s.reap(15 * time.Second); writes.Load() >= 2*leases {
			t.Errorf("%d leases took %d writes", leases, writes.Load())
		}
		s.expect(keys.Clients, 1)
		s.expect(keys.Prefix(indexTable), 1)
	})
}

func TestARenewalFindsAHeldLeaseAlive(t *testing.T) {
	s, held := newStore(t), Lease{1, 10}
	s.must(doAll(s, []kv.Op{held.put(headerRow), held.put(gateRow)}))
	n := &testNode{testStore: s}
	if r, err := NewKeeper(n.Self, n.Now).Renew(s, 1); err != nil || r.Lease != held || r.Sealed {
		t.Errorf("the renewal gave %+v, %v", r, err)
	}
	s.expect(rowOf(1, timerRow), 0)
}

func TestARowThatCannotBeReadKeepsNoOtherLeaseAlive(t *testing.T) {
	for _, obstacle := range []error{kv.ErrLocked, kv.ErrInDoubt} {
		synctest.Test(t, func(t *testing.T) {
			s, began := newStore(t), time.Now()
			s.grant(Lease{1, 10}, "stuck")
			s.refuse = func(t *kv.Txn) error {
				if age := time.Since(began); age > 3*time.Second && age < 30*time.Second && meets(t, obstacle, rowOf(1, headerRow)) {
					return obstacle
				}
				return nil
			}
			var reaping sync.WaitGroup
			defer reaping.Wait()
			reaping.Go(func() { s.reap(50 * time.Second) })
			time.Sleep(4 * time.Second)
			for id := range int64(10) {
				s.grant(Lease{id + 2, 2}, fmt.Sprint(id))
			}
			time.Sleep(20 * time.Second)
			s.expect(keys.Clients, 1)
			reaping.Wait()
			s.expect(keys.Clients, 0)
		})
	}
}

func TestARevocationJustAfterARecoveryLeavesNoKey(t *testing.T) {
	s := newStore(t)
	s.grant(Lease{1, 1000}, "a")
	s.must(doAll(s, []kv.Op{remove(indexOf(1))}))
	s.view.Fenced = plan.Nodes{2}
	if _, err := Revoke(s, 1); err == nil {
		s.expect(keys.Clients, 0)
	}
}

func TestARepairDeletesNoPartOfASealedLease(t *testing.T) {
	s := newStore(t)
	s.grant(Lease{1, 1000}, "a")
	s.must(doAll(s, []kv.Op{remove(indexOf(1))}))
	s.attach(1, "z")
	repaired := false
	s.refuse = func(t *kv.Txn) error { // the repair reaches "a" after the revocation has read the index
		if !repaired && t.Footprint().Writes.Contains(keys.User("z")) {
			repaired = true
			s.must(reattach(s, s.read(keys.Point(keys.User("a")))))
			s.expect(keys.Clients, 2)
		}
		return nil
	}
	_, err := Revoke(s, 1)
	s.must(err)
	s.expect(keys.Users, 0)
}
