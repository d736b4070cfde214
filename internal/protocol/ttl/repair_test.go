package ttl

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// A recovery has lost two leases, and the timer of a third.
func TestAKeyInDoubtKeepsNoOtherLeaseFromExpiring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, accepted := newStore(t), time.Now().Add(3*LostTTL*time.Second)
		s.grant(Lease{1, LostTTL}, "a", "z")
		s.grant(Lease{2, LostTTL}, "doubted")
		s.must(doAll(s, []kv.Op{remove(keys.Leases)}))
		s.grant(Lease{3, LostTTL}, "m")
		s.must(doAll(s, []kv.Op{remove(rowOf(3, timerRow))}))
		s.view.Fenced = plan.Nodes{2}
		s.refuse = func(t *kv.Txn) error {
			if t.Footprint().All.Touches(keys.Point(keys.User("doubted"))) && !t.Salvage && time.Now().Before(accepted) {
				return kv.ErrInDoubt
			}
			return nil
		}
		s.reap(2 * LostTTL * time.Second)
		s.expect(keys.Clients, 1)
		s.reap(3 * LostTTL * time.Second)
		s.expect(keys.Clients, 0)
	})
}

// refuseUntil has the transactions that touch a span fail for some time. Keys in doubt can still be salvaged.
func (s *testStore) refuseUntil(d time.Duration, span keys.Span, err error) {
	end := time.Now().Add(d)
	s.refuse = func(t *kv.Txn) error {
		if t.Footprint().All.Touches(span) && time.Now().Before(end) && (err != kv.ErrInDoubt || !t.Salvage) {
			return err
		}
		return nil
	}
}

// The revocations come both before and after the repair could have found the key.
func TestNoLeaseEndsBeforeItsIndexIsRepaired(t *testing.T) {
	key := keys.Point(keys.User("a"))
	for _, obstacle := range []struct {
		span keys.Span
		err  error
	}{{indexOf(1), kv.ErrInDoubt}, {keys.Leases, kv.ErrInDoubt}, {key, kv.ErrInDoubt}} {
		for _, seconds := range []int64{2, 1000} {
			synctest.Test(t, func(t *testing.T) {
				s := newStore(t)
				s.grant(Lease{1, seconds}, "a")
				s.must(doAll(s, []kv.Op{remove(indexOf(1))}))
				s.view.Fenced, s.view.Rebuilt = plan.Nodes{2}, 1
				s.refuseUntil(10500*time.Millisecond, obstacle.span, obstacle.err)
				n := &testNode{testStore: s, began: time.Now(), lasts: 30 * time.Second}
				defer n.Wait()
				for Reap(n, NewKeeper(n.Self, n.Now)); n.Sleep(70 * time.Millisecond); {
					if seconds > 2 {
						_, _ = Revoke(s, 1)
					}
					if len(s.read(rowsOf(1))) == 0 {
						s.expect(keys.Clients, 0)
					}
				}
				s.expect(keys.Clients, 0)
			})
		}
	}
}

func TestARecoveryThatFencesNobodyIsRepairedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.view.Fenced = plan.Nodes{2}
		s.reap(5 * time.Second)
		s.grant(Lease{1, 1000}, "a")
		s.must(doAll(s, []kv.Op{remove(indexOf(1))}))
		s.view.Rebuilt = 1
		if _, err := Revoke(s, 1); !errors.Is(err, ErrUnrepaired) {
			t.Errorf("before the repair, a revocation gave %v", err)
		}
		s.reap(5 * time.Second)
		_, err := Revoke(s, 1)
		s.must(err)
		s.expect(keys.Clients, 0)
	})
}

func TestAGroupThatIsLeftDownHoldsUpNoRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grant(Lease{1, 2}, "a", "z")
		s.view.Fenced = plan.Nodes{2}
		s.refuseUntil(time.Hour, downKeys, kv.ErrUnavailable)
		s.reap(5 * time.Second)
		s.expect(keys.Clients, 0)
	})
}

func TestKeysThatCannotBeRepairedHoldUpNoOtherLease(t *testing.T) {
	for _, refusal := range []error{kv.ErrInDoubt, kv.ErrUnknown} {
		synctest.Test(t, func(t *testing.T) {
			s := newStore(t)
			s.grant(Lease{1, 1000}, numbered("eu/", 20)...)
			s.must(doAll(s, []kv.Op{remove(indexOf(1))}))
			s.grant(Lease{2, 2}, "a")
			s.view.Fenced, s.view.Rebuilt = plan.Nodes{2}, 1
			s.refuse = func(t *kv.Txn) error {
				if t.Footprint().All.Touches(downKeys) && !t.Salvage {
					time.Sleep(8 * time.Second)
					return refusal
				}
				return nil
			}
			s.reap(5 * time.Second)
			s.expect(keys.Point(keys.User("a")), 0)
		})
	}
}

func TestARecoveredStoreThatHasHadNoLeaseWaitsForNoRepair(t *testing.T) {
	s := newStore(t)
	s.view.Fenced, s.view.Leases = plan.Nodes{2}, false
	if _, err := Revoke(s, 1); err != kv.ErrNoSuchLease {
		t.Errorf("a revocation gave %v", err)
	}
}

// An earlier repairer listed the first lease, mended it, and was stopped.
func TestASoundLeaseEndsThoughAnotherRepairerListedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grant(Lease{1, 2}, "a")
		s.grant(Lease{2, 1000}, "eu/a")
		s.must(doAll(s, []kv.Op{put(unsoundRow(1), nil), remove(indexOf(2))}))
		s.view.Fenced = plan.Nodes{2}
		s.refuseUntil(time.Hour, downKeys, kv.ErrInDoubt)
		s.reap(10 * time.Second)
		s.expect(keys.Point(keys.User("a")), 0)
		s.expect(unsoundRow(2), 1)
	})
}

// A forgetfulNode knows every group but that of downKeys.
type forgetfulNode struct{ *testNode }

func (forgetfulNode) Group(key string) keys.Span {
	for _, span := range (keys.Set{keys.Users}).Without(keys.Set{downKeys}) {
		if span.Contains(key) {
			return span
		}
	}
	return keys.Span{}
}

func TestARepairGoesOnBeyondAConfinedGroupThatNobodyKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		s.grant(Lease{1, 1000}, "z")
		s.must(doAll(s, []kv.Op{remove(keys.Leases)}))
		s.view.Fenced, s.view.Policies = plan.Nodes{2}, policy.Table{{Prefix: "eu/", Sites: []plan.Site{"b"}}}
		s.refuseUntil(time.Hour, downKeys, kv.ErrUnavailable)
		n := forgetfulNode{&testNode{testStore: s, began: time.Now(), lasts: 10 * time.Second}}
		Reap(n, NewKeeper(n.Self, n.Now))
		n.Wait()
		s.expect(indexOf(1), 1)
	})
}
