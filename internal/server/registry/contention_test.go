package registry

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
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

func TestAFarNodesPolicyIsSetWhileUnrelatedOnesChange(t *testing.T) {
	if knownbug.Fails(t, "bug-starved-policy-change.md", `it has been overtaken`) {
		return
	}
	n, near := found(t, policy.Policy{})
	confine := func(p *policy.Policy) { p.Sites = []plan.Site{"genoa"} }
	trips := 0
	far := Registry{farNode{n, func() error {
		if trips++; trips > 20 {
			return errors.New("it has been overtaken in each of 20 trips")
		}
		_, err := near.EditPolicy(t.Context(), fmt.Sprintf("near/%d/", trips), confine)
		return err
	}}}
	if _, err := far.EditPolicy(t.Context(), "far/", confine); err != nil {
		t.Fatal(err)
	}
}
