package registry

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// A farNode is so far from the system group that something else happens while each of its transactions is on its way.
type farNode struct {
	*fakeNode
	meanwhile func() error
}

func (f farNode) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	if err := f.meanwhile(); err != nil {
		return kv.Result{}, err
	}
	return f.fakeNode.Txn(ctx, t)
}

func confine(p *policy.Policy) { p.Sites = []plan.Site{"genoa"} }

// outpaced returns the registry of a far node. During each of its transactions, a near one sets another policy.
func outpaced(t *testing.T) Registry {
	n, near := found(t, policy.Policy{})
	trips := 0
	return Registry{farNode{n, func() error {
		if trips++; trips > 20 {
			return errors.New("it has been overtaken in each of 20 trips")
		}
		_, err := near.EditPolicy(t.Context(), fmt.Sprintf("near/%d/", trips), confine)
		return err
	}}}
}

func TestAFarNodesPolicyIsSetWhileUnrelatedOnesChange(t *testing.T) {
	if _, err := outpaced(t).EditPolicy(t.Context(), "far/", confine); err != nil {
		t.Fatal(err)
	}
}

func TestAFarNodesGCPinIsSetWhilePoliciesChange(t *testing.T) {
	if err := outpaced(t).SetBackupHold(t.Context(), membership.Hold{ID: 1, Revision: 1, Until: 3}, 2); err != nil {
		t.Fatal(err)
	}
}

// A near node, whose trips are four times as quick, sets one policy after another.
func TestAFarNodesPolicyIsSetWhileThoseWithinItChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const trip = 300 * time.Millisecond
		n, _ := found(t, policy.Policy{})
		ctx, stop := context.WithTimeout(t.Context(), 20*trip)
		defer stop()
		at := func(trip time.Duration) Registry {
			return Registry{farNode{n, func() error {
				time.Sleep(trip)
				return ctx.Err()
			}}}
		}
		var near sync.WaitGroup
		near.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				if _, err := at(trip/4).EditPolicy(ctx, fmt.Sprintf("near/%d/", i), confine); err != nil && ctx.Err() == nil {
					t.Errorf("the near node's change: %v", err)
				}
			}
		})
		if _, err := at(trip).EditPolicy(ctx, "near/", confine); err != nil {
			t.Errorf("after 20 trips: %v", err)
		}
		near.Wait()
	})
}

func TestTheTurnOfANodeThatHasDiedIsTakenOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, g := found(t, policy.Policy{})
		if err := (&updateLock{Registry: g}).take(t.Context()); err != nil {
			t.Fatal(err)
		}
		for i, limit := range []time.Duration{longestUpdateLock + time.Second, 0} {
			began := time.Now()
			if _, err := g.EditPolicy(t.Context(), fmt.Sprint(i), confine); err != nil || time.Since(began) > limit {
				t.Errorf("change %d ended after %v, with %v", i, time.Since(began), err)
			}
		}
	})
}

// Whatever a policy was checked against may change between the check and the write. It is then checked again.
func TestAPolicyIsCheckedAgainIfItsGroundsChange(t *testing.T) {
	pin := func(p *policy.Policy) { p.Pin = plan.Owner }
	repin := func(p *policy.Policy) { p.Pin = plan.Quorum }
	remove := func(p *policy.Policy) { *p = policy.Policy{} }
	editing := func(prefix string, edit func(*policy.Policy)) func(Registry) error {
		return func(g Registry) error {
			_, err := g.EditPolicy(t.Context(), prefix, edit)
			return err
		}
	}
	changes := map[string]func(Registry) error{
		"a member": func(g Registry) error {
			_, err := g.commit(t.Context(), nil, []kv.Op{putMember(g.Node.Membership().Members[0])})
			return err
		},
		"a new outer one": editing("", pin),
		"a new inner one": editing("ab/new", pin),
	}
	set := []string{"a", "ab/", "ab/c"}
	for _, prefix := range set {
		changes["an edit of "+prefix], changes["a removal of "+prefix] = editing(prefix, repin), editing(prefix, remove)
	}
	for name, change := range changes {
		_, g := found(t, policy.Policy{})
		for _, prefix := range set {
			if err := editing(prefix, pin)(g); err != nil {
				t.Fatal(err)
			}
		}
		checks := 0
		err := editing("ab/", func(p *policy.Policy) {
			if checks++; checks == 1 {
				if err := change(g); err != nil {
					t.Fatal(err)
				}
			}
			p.Sites = []plan.Site{"genoa"}
		})(g)
		if err != nil || checks != 2 {
			t.Errorf("after %s it was checked %d times: %v", name, checks, err)
		}
	}
}

// Holds are renewed four times a second from far away, which is more often than changes under a lock can be made.
func TestOtherChangesMakeNoRenewalsOfHoldsQueue(t *testing.T) {
	const trip, holds = 150 * time.Millisecond, 20
	set := func(ctx context.Context, g Registry, name string) error {
		q := feed(time.Hour)
		q.Name = name
		_, _, err := g.SetHold(ctx, q, time.Hour)
		return err
	}
	for name, change := range map[string]func(context.Context, Registry) error{
		"a new hold": func(ctx context.Context, g Registry) error { return set(ctx, g, "new") },
		"a backup": func(ctx context.Context, g Registry) error {
			return g.SetBackupHold(ctx, membership.Hold{ID: 1, Revision: 1, Until: 3}, 2)
		},
		"a change of everything": func(ctx context.Context, g Registry) error {
			_, err := g.update(ctx, func(r *membership.View) ([]kv.Op, error) {
				if r.Leases {
					return nil, nil
				}
				return []kv.Op{{Kind: kv.OpPut, Span: keys.Point(leasesKey)}}, nil
			})
			return err
		},
		"a fight for one hold": func(ctx context.Context, g Registry) error {
			var rivals errgroup.Group
			for range 5 {
				rivals.Go(func() error { return set(ctx, g, "0") })
			}
			return rivals.Wait()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, near := found(t, policy.Policy{})
			for i := range holds {
				if err := set(t.Context(), near, fmt.Sprint(i)); err != nil {
					t.Fatal(err)
				}
			}
			far := Registry{farNode{n, func() error {
				time.Sleep(trip)
				return nil
			}}}
			var calls sync.WaitGroup
			var slowest atomic.Int64
			for i := range 120 {
				calls.Go(func() {
					began := time.Now()
					if err := set(t.Context(), far, fmt.Sprint(1+i%(holds-1))); err != nil {
						t.Error(err)
					}
					slowest.Store(max(slowest.Load(), int64(time.Since(began))))
				})
				if time.Sleep(250 * time.Millisecond); i == 10 {
					calls.Go(func() {
						if err := change(t.Context(), far); err != nil {
							t.Errorf("%s: %v", name, err)
						}
					})
				}
			}
			if calls.Wait(); time.Duration(slowest.Load()) > 15*trip {
				t.Errorf("after %s, a renewal took %v", name, time.Duration(slowest.Load()))
			}
		})
	}
}
