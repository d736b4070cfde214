package census

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// maxTouches bounds the groups in one question.
const maxTouches = 64

// Touch has members make a write that changes nothing to the group of each of some keys. A group forgets a member's
// finished transactions only at that member's next write. Whatever fails is left for the caller to find and ask again.
func (n Node) Touch(ctx context.Context, groups map[plan.NodeID][]string) {
	var calls errgroup.Group
	calls.SetLimit(parallelCalls)
	for _, m := range n.Loop.Membership().Members {
		if len(groups[m.ID]) == 0 || m.Standing == membership.Removed {
			continue
		}
		calls.Go(func() error {
			for some := range slices.Chunk(groups[m.ID], maxTouches) {
				if m.ID == n.Loop.Self() {
					n.touch(ctx, some)
				} else if _, err := n.call(ctx, m, question{Touch: some}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	_ = calls.Wait()
}

func (n Node) touch(ctx context.Context, starts []string) {
	ctx, cancel := context.WithTimeout(ctx, rollTimeout/2)
	defer cancel()
	var writes errgroup.Group
	for _, start := range starts[:min(len(starts), maxTouches)] {
		never := &kv.Txn{
			If:   []kv.Compare{{Span: keys.Point(start), Target: kv.TargetVersion, Relation: kv.Less}},
			Then: []kv.Op{{Kind: kv.OpDelete, Span: keys.Point(start)}},
		}
		writes.Go(func() error {
			_, err := n.Loop.Txn(ctx, &kv.Txn{Then: []kv.Op{{Kind: kv.OpTxn, Txn: never}}}) // nested, so that it is logged
			return err
		})
	}
	_ = writes.Wait()
}
