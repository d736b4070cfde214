package ttl

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A wholeNode has a system group too.
type wholeNode struct{ *testNode }

func (n wholeNode) Do(t *kv.Txn) (kv.Result, error) {
	if t.Footprint().All.Touches(keys.System) {
		return n.data.DoSystem(t)
	}
	return n.testNode.Do(t)
}

// recoverBesideAnOutage loses the index of lease 1, whose keys are down for 20 s. It runs a reaper for 30 s.
func recoverBesideAnOutage(t *testing.T, seconds int64) wholeNode {
	s := newStore(t)
	s.grant(Lease{1, seconds}, "eu/a", "eu/b")
	s.must(doAll(s, []kv.Op{remove(indexOf(1))}))
	s.view.Fenced = plan.Nodes{2}
	s.refuseUntil(20*time.Second, downKeys, kv.ErrUnavailable)
	n := wholeNode{&testNode{testStore: s, began: time.Now(), lasts: 30 * time.Second}}
	Reap(n, NewKeeper(n.Self, n.Now))
	t.Cleanup(n.Wait)
	return n
}

// The reader can reach the group, and reads the suspects as seldom as it may.
func TestARevocationLeavesNoKeyInAGroupThatTheRepairFoundDown(t *testing.T) {
	for _, seconds := range []int64{2, 1000} {
		synctest.Test(t, func(t *testing.T) {
			n, reader, screen := recoverBesideAnOutage(t, seconds), newStore(t), new(Screen)
			for reader.data, reader.view = n.data, n.view; n.Sleep(70 * time.Millisecond); {
				if seconds > 2 {
					_, _ = Revoke(n, 1)
				}
				ended := len(n.read(rowsOf(1))) == 0
				if _, known := screen.Suspects(n.view, n.Now()); !known {
					n.must(screen.Refresh(n, n.Now()))
				}
				if suspects, _ := screen.Suspects(n.view, n.Now()); !screen.Clear(n.view) {
					_, err := screen.DeleteOrphans(reader, suspects)
					n.must(err)
				}
				if ended {
					n.expect(keys.Clients, 0)
				} else if time.Since(n.began) > 8*time.Second {
					t.Fatal("the lease waits for the group")
				}
			}
		})
	}
}

func TestTheRepairDeletesOrphansAndNoKeyOfALaterLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, writer := recoverBesideAnOutage(t, 2), newStore(t)
		time.Sleep(10 * time.Second)
		writer.data = n.data
		writer.grant(Lease{1, 1000}, "eu/b", "eu/c")
		_, err := new(Screen).DeleteOrphans(writer, keys.Set{keys.Point(keys.User("eu/b"))})
		n.must(err)
		n.Wait()
		n.expect(keys.Point(keys.User("eu/a")), 0)
		n.expect(keys.Clients, 2)
		n.expect(keys.Prefix(tombstoneTable), 0)
		var screen Screen
		if n.must(screen.Refresh(n, n.Now())); !screen.Clear(n.view) {
			t.Error("some keys are still suspect")
		}
	})
}

func TestLeasesThatAreGrantedAfterARepairLeaveNoTombstones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := recoverBesideAnOutage(t, 1000)
		time.Sleep(5 * time.Second)
		n.grant(Lease{2, 8}, "z")
		time.Sleep(10 * time.Second)
		n.expect(rowsOf(2), 0)
		n.expect(keys.Prefix(tombstoneTable), 0)
	})
}

func TestALateRepairerClearsNoSuspectsOfALaterRecovery(t *testing.T) {
	s := wholeNode{&testNode{testStore: newStore(t)}}
	s.must(suspects{after: progress{rebuilt: 2}, keys: keys.Set{downKeys}}.record(s))
	_ = suspects{after: progress{rebuilt: 1}}.record(s)
	if found, err := readSuspects(s); !found.keys.Covers(downKeys) {
		t.Errorf("the suspects are %v (%v)", found.keys, err)
	}
}

// A scanCounter counts the reads of leased keys.
type scanCounter struct {
	Store
	scans int
}

func (s *scanCounter) Do(t *kv.Txn) (kv.Result, error) {
	if len(t.Then) > 0 && t.Then[0].Query != nil && t.Then[0].Query.Leased {
		s.scans++
	}
	return s.Store.Do(t)
}

func TestSuspectKeysAreScannedOnlyAfterALeaseHasEnded(t *testing.T) {
	store, screen := newStore(t), new(Screen)
	store.grant(Lease{1, 1000}, "eu/a")
	store.grant(Lease{2, 1000}, "eu/b")
	s := &scanCounter{Store: store}
	for ended := range 3 {
		for range 5 {
			_, err := screen.DeleteOrphans(s, keys.Set{downKeys})
			store.must(err)
		}
		if store.expect(keys.Clients, 2-ended); s.scans != ended {
			t.Errorf("after %d leases have ended, there have been %d scans", ended, s.scans)
		}
		store.must(doAll(store, []kv.Op{put(tombstoneRow(int64(ended+1)), nil)}))
	}
}
