package registry

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/census"
)

// A trio is a cluster with one group, whose voters are a, b and c.
type trio struct {
	*fakeNode
	a, b, c plan.NodeID
}

func newTrio(t *testing.T) trio {
	n, _ := found(t, policy.Policy{})
	return trio{n, n.mustJoin(member("a"), 0), n.mustJoin(member("b"), 0), n.mustJoin(member("c"), 0)}
}

// hears is the census of a leader that counts on some nodes.
func (c trio) hears(live ...plan.NodeID) Census {
	var g census.Group
	voters := plan.NewNodes(c.a, c.b, c.c)
	g.Plan, g.Live = plan.Plan{Replicas: voters, Voters: voters}, plan.NewNodes(live...)
	return func(context.Context, keys.Span) ([]census.Group, error) { return []census.Group{g}, nil }
}

func (c trio) takeOver(through Node, name string, list Census) error {
	_, err := Reception{cluster, through, c.call, list, nil, nil, "", nil}.admit(c.t.Context(), question{Token: 7, Member: member(name)})
	_, stale := Registry{c}.Refresh(c.t.Context())
	return errors.Join(err, stale)
}

func TestAnIDIsKeptWhileAGroupNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTrio(t)
		down := func(context.Context, keys.Span) ([]census.Group, error) { return []census.Group{{Down: true}}, nil }
		a, _ := c.Membership().Member(c.a)
		for text, list := range map[string]Census{
			"no majority without b, a": c.hears(c.c), "is down": down, "drain it": c.hears(c.a, c.b, c.c),
		} {
			if err := c.takeOver(c, "a", list); !errors.As(err, new(Needed)) {
				t.Errorf("the takeover gave %v", err)
			}
			wantRefusal(t, Registry{c}.Remove(t.Context(), a, list), text)
		}
		if err := c.takeOver(c, "a", c.hears(c.b, c.c)); err != nil || c.standing(c.a) != membership.Removed {
			t.Errorf("the takeover of an ID that can be spared gave %v", err)
		}
	})
}

// An applicant with an empty disk may be gone by the time that the groups can spare its name's holder.
func TestANodeThatIsBackWithItsDiskIsNotReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTrio(t)
		remounted := func(ctx context.Context, span keys.Span) ([]census.Group, error) {
			c.running[member("a").Peer] = c.a
			return c.hears(c.b, c.c)(ctx, span)
		}
		wantRefusal(t, c.takeOver(c, "a", remounted), "is running")
		if c.standing(c.a) != membership.Active {
			t.Error("it was removed")
		}
	})
}

// A raced node has something else happen just before its first write.
type raced struct {
	*fakeNode
	by func()
}

func (r raced) Txn(ctx context.Context, t *kv.Txn) (kv.Result, error) {
	if len(t.Then) > 1 {
		r.by()
	}
	return r.fakeNode.Txn(ctx, t)
}

func TestTwoTakeoversThatCountOnEachOtherDoNotBothPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTrio(t)
		var first error
		rival := sync.OnceFunc(func() { first = c.takeOver(c, "b", c.hears(c.a, c.c)) })
		second := c.takeOver(raced{c.fakeNode, rival}, "a", c.hears(c.b, c.c))
		if first != nil || !errors.As(second, new(Needed)) || c.standing(c.a) != membership.Active {
			t.Errorf("the takeovers gave %v and %v", first, second)
		}
	})
}

// An empty boot of a has asked for its name, and has been stopped. Its request is still being worked on.
func TestADeadApplicantTakesOverNoName(t *testing.T) {
	for address, replaces := range map[string]bool{"starting": false, "dead": false, "applying": true} {
		c, a := newTrio(t), member("a")
		a.ID, a.Peer = c.a, address
		if err := (Registry{c}).Move(t.Context(), a); err != nil {
			t.Fatal(err)
		}
		reception := Reception{Cluster: cluster, Node: c, Call: c.call, Census: c.hears(c.b, c.c)}
		_, err := reception.admit(t.Context(), question{Token: 7, Member: a, Answers: true})
		if replaces != (err == nil) {
			t.Errorf("with a node that is %s at its address, the takeover gave %v", address, err)
		}
	}
}

// A copy of a's disk has been started at another address, and has been found old. No group needs the real a.
func TestAnOldCopyOfARunningNodeTakesOverNoName(t *testing.T) {
	c, twin := newTrio(t), member("a")
	c.running["a:1"], twin.Peer = c.a, "twin:1"
	_, err := c.join(twin, c.a)
	wantRefusal(t, err, "is running at a:1")
}

// The tests with real mounts are skipped where no user may mount.
func TestATakeoverFromAnotherMountWaits(t *testing.T) {
	c, a := newTrio(t), member("a")
	a.ID, a.Mount = c.a, "/data"
	if err := (Registry{c}).Move(t.Context(), a); err != nil {
		t.Fatal(err)
	}
	a.Mount = "/"
	reception := Reception{Cluster: cluster, Node: c, Call: c.call, Census: c.hears(c.b, c.c)}
	if _, err := reception.admit(t.Context(), question{Token: 7, Member: a}); !errors.As(err, new(Needed)) {
		t.Fatalf("the takeover gave %v", err)
	}
	if _, err := (Registry{c}).Refresh(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := (Registry{c}).ForgetMount(t.Context(), c.a); err != nil {
		t.Fatal(err)
	}
	if _, err := reception.admit(t.Context(), question{Token: 7, Member: a}); err != nil {
		t.Errorf("after replace, the takeover gave %v", err)
	}
}
