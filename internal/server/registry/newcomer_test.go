package registry

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

func TestFoundersThatDoNotNameEachOtherStillMeet(t *testing.T) {
	for name, joins := range map[string]map[string]string{
		"through a hub":        {"x": "hub", "y": "hub", "hub": "hub"},
		"at the end of a line": {"x": "p", "p": "hub", "y": "q", "q": "hub", "hub": "hub"},
		"one way only":         {"x": "y", "y": "y"},
	} {
		for range 200 {
			nodes := map[string]*Newcomer{}
			for node, join := range joins {
				nodes[node] = NewNewcomer()
				nodes[node].Learn(join + ":1")
			}
			call := func(_ context.Context, address string, request []byte) ([]byte, error) {
				runtime.Gosched()
				node := address[:len(address)-len(":1")]
				return nodes[node].Answer(member(node), 0, request)
			}
			var claims sync.WaitGroup
			var granted atomic.Int32
			for _, node := range []string{"x", "y"} {
				claims.Go(func() {
					if _, err := nodes[node].Bid(t.Context(), call, member(node), Overrides{}); err == nil {
						granted.Add(1)
					}
				})
			}
			if claims.Wait(); granted.Load() > 1 {
				t.Fatalf("%s: both may found a cluster", name)
			}
		}
	}
}

func TestOnlyADeclaredSiteMayJoin(t *testing.T) {
	_, g := found(t, policy.Policy{})
	if err := g.DeclareSites(t.Context(), []plan.Site{"newark"}); err != nil {
		t.Fatal(err)
	}
	for site, want := range map[plan.Site]bool{"genoa": true, "newark": true, "genao": false} {
		if err := g.checkSite(t.Context(), site); (err == nil) != want || !want && !errors.As(err, new(unknownSite)) {
			t.Errorf("%s got %v", site, err)
		}
	}
}

// The hub restarts between the two founders' calls, and so forgets the first. That one is still applying to it.
func TestAFounderAsksTheNodesThatAreApplying(t *testing.T) {
	nodes := map[string]*Newcomer{"x": NewNewcomer(), "y": NewNewcomer(), "hub": NewNewcomer()}
	call := func(_ context.Context, address string, request []byte) ([]byte, error) {
		node := address[:len(address)-len(":1")]
		return nodes[node].Answer(member(node), 0, request)
	}
	nodes["x"].Learn("hub:1")
	nodes["y"].Learn("hub:1")
	if _, err := nodes["x"].Bid(t.Context(), call, member("x"), Overrides{}); err != nil {
		t.Fatal(err)
	}
	nodes["hub"] = NewNewcomer()
	nodes["hub"].Overhear(codec.Marshal(&question{Token: 1, Member: member("x")}))
	if _, err := nodes["y"].Bid(t.Context(), call, member("y"), Overrides{}); err == nil {
		t.Fatal("both may found a cluster")
	}
}
