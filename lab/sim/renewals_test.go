package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/ttl"
)

func TestANearlyFullDiskRefusesGrantsButNoRenewal(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.scenario.fullSize = true // the witness is not told of these writes
	s.quorum(1, 2, 3)
	running, stopped := tasks{all: make(map[*task]bool)}, false
	defer running.stop()
	n := taskNode{&running, s.byID[2].process, &stopped}
	grantAndRenew := func(id int64) (grant, renewal error) {
		waiting := errors.New("they have not ended")
		running.start(func() {
			_, _, grant = ttl.Grant(n, ttl.Lease{ID: id, TTL: 5})
			_, renewal = n.renew(1)
			waiting = nil
		})
		s.expect(bound, func() error { return waiting })
		return grant, renewal
	}
	if err := errors.Join(grantAndRenew(1)); err != nil {
		t.Fatal(err)
	}
	s.setFree(3, nearlyFull)
	if grant, renewal := grantAndRenew(2); !errors.Is(grant, kv.ErrNoSpace) || renewal != nil {
		t.Errorf("a grant gave %v, and a renewal %v", grant, renewal)
	}
}

// underClaim compares a client's key in each transaction, as a restore's steps do.
type underClaim struct{ ttl.Store }

func (s underClaim) Do(t *kv.Txn) (kv.Result, error) {
	t.If = append(t.If, kv.Compare{Span: keys.Point(keys.User("claim")), Target: kv.TargetModified})
	return s.Store.Do(t)
}

func TestANearlyFullDiskRefusesNoWriteThatEndsSomething(t *testing.T) {
	t.Parallel()
	const id, longKeys = 1, 300 // whose names are too many bytes to delete in one step
	s := newScript(t, 1, 1, 1)
	s.scenario.fullSize = true // the witness is not told of these writes
	s.quorum(1, 2, 3)
	s.mustSplit(keys.LeaseTable)
	running, stopped := tasks{all: make(map[*task]bool)}, false
	defer func() {
		stopped = true
		running.stop()
	}()
	n := taskNode{&running, s.byID[2].process, &stopped}
	do := func(what string, step func() error) {
		t.Helper()
		waiting := fmt.Errorf("%s has not ended", what)
		running.start(func() {
			if err := step(); err != nil {
				t.Errorf("%s: %v", what, err)
			}
			waiting = nil
		})
		s.expect(10*time.Second, func() error { return waiting })
	}
	waiter := ttl.Put{Lease: id, Key: keys.User("queue/1"), Queue: keys.Prefix(keys.User("queue/"))}
	attach := func(names ...string) error {
		puts := new(kv.Txn)
		for _, name := range names {
			puts.Then = append(puts.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(name), Lease: id})
		}
		attaching, err := ttl.Attaching(n, puts)
		if err != nil {
			return err
		}
		result, err := n.Do(attaching)
		waiter.Revision = result.Revision
		return err
	}
	names := []string{waiter.Key}
	for i := range longKeys {
		names = append(names, keys.User(fmt.Sprint(i, strings.Repeat("x", 8000))))
	}
	do("the grant", func() error {
		_, _, err := ttl.Grant(n, ttl.Lease{ID: id, TTL: 600})
		return errors.Join(err, attach(names...), attach(waiter.Key))
	})
	var held []ttl.Bound
	do("a restore's hold", func() (err error) {
		held, err = ttl.Binding{}.Bind(n, []ttl.Lease{{ID: 2, TTL: 600}, {ID: 3, TTL: 600}})
		return err
	})

	s.setFree(3, nearlyFull)
	do("a client's put", func() error {
		if err := attach(keys.User("more")); !errors.Is(err, kv.ErrNoSpace) {
			return fmt.Errorf("it gave %v", err)
		}
		return nil
	})
	do("a withdrawal", func() error {
		found, err := n.Do(&kv.Txn{Then: []kv.Op{{Span: keys.Point(waiter.Key)}}})
		if waiter.Revision = found.Revision; err == nil {
			_, err = waiter.Withdraw(n)
		}
		return err
	})
	do("settling a receipt", func() error { _, err := ttl.Receipt{Lease: id, Nonce: 1}.Settle(n); return err })
	do("taking a turn", func() error { _, err := ttl.LockAttaching(n, id); return err })
	do("a restore's start of a lease", func() error { _, err := ttl.Restart(underClaim{n}, held[:1]); return err })
	do("releasing a held lease", func() error {
		_, err := ttl.Release(n, 0)
		found, readErr := n.Do(&kv.Txn{Then: []kv.Op{{Span: keys.Point(ttl.TimerKey(3))}}})
		if err = errors.Join(err, readErr); err == nil && len(found.Ops[0].Records) == 0 {
			return errors.New("it has no timer")
		}
		return err
	})
	n.reap()
	s.sleep(2 * time.Second)
	do("saving the leases' ages", func() error {
		found, err := n.Do(&kv.Txn{Then: []kv.Op{{Span: keys.Point(keys.Leases.Start + "a")}}})
		if err == nil && len(found.Ops[0].Records) == 0 {
			return errors.New("there are none")
		}
		return err
	})
	do("the revocation", func() error { _, err := ttl.Revoke(n, id); return err })
}

func TestAFloodThatFillsTheLinksHoldsUpNoRenewals(t *testing.T) {
	t.Parallel()
	for _, size := range []int{20_000, 500_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			const link, lasts = 1e6, 8 * time.Second
			s := newScript(t, 1, 1, 1)
			s.scenario.logBytes, s.scenario.segmentBytes = 0, 0 // production's, from the next boot
			s.control()
			s.scenario.fullSize = true // the witness is not told of these writes
			s.expect(10*time.Second, s.pinTo(plan.Quorum, "A"))
			s.publish(func(next *membership.View) { next.Leases = true })
			s.sleep(2 * time.Second)
			running, stopped := tasks{all: make(map[*task]bool)}, false
			defer running.stop()
			end, holders := s.now+time.Second+lasts, len(s.machines)
			for site := range s.machines {
				s.network.capacity.limit(site, link, 0)
				n, lease := taskNode{&running, s.byID[plan.NodeID(site+1)].process, &stopped}, ttl.Lease{ID: int64(site + 1), TTL: 5}
				running.start(func() {
					_, _, err := ttl.Grant(n, lease)
					for err == nil && s.now < end && n.Sleep(200*time.Millisecond) {
						began := s.now
						if _, err = n.renew(lease.ID); s.now-began > bound {
							err = fmt.Errorf("a renewal took %v, %v before the end", s.now-began, end-began)
						}
					}
					if holders--; err != nil {
						t.Errorf("at node %d: %v", site+1, err)
					}
				})
			}
			s.sleep(time.Second)
			var failed *int
			for id := range plan.NodeID(3) {
				s.steadyWrites(id+1, size, 40*link, s.now+100*time.Millisecond)
				failed, _ = s.steadyWrites(id+1, size, link, end)
			}
			s.expect(lasts+10*time.Second, func() error {
				if holders > 0 || *failed == 0 {
					return fmt.Errorf("%d nodes are renewing, and %d of the flood's writes have failed", holders, *failed)
				}
				return nil
			})
		})
	}
}
