package registry

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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
