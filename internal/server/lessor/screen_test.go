package lessor

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A cutOffNode has survived a recovery. The system group does not answer, and it finds out why at some time.
type cutOffNode struct {
	Node
	knowsAt time.Time
}

func (cutOffNode) Membership() *membership.View {
	return &membership.View{Leases: true, Fenced: plan.Nodes{2}}
}

func (n cutOffNode) CutOff() bool { return !time.Now().Before(n.knowsAt) }

func (cutOffNode) Txn(context.Context, *kv.Txn) (kv.Result, error) {
	time.Sleep(7 * time.Second)
	return kv.Result{}, kv.ErrUnavailable
}

func TestANodeThatIsCutOffAfterARecoveryRefusesAtOnce(t *testing.T) {
	for _, after := range []time.Duration{0, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			node := cutOffNode{knowsAt: time.Now().Add(after)}
			_, err := New(node).Screen(t.Context(), &kv.Txn{Then: []kv.Op{{Span: keys.Point(keys.User("k"))}}}, node.Txn)
			if late := time.Since(node.knowsAt); !errors.Is(err, kv.ErrUnavailable) || late > 250*time.Millisecond {
				t.Errorf("%v after the node knew of the cut, the request ended with %v", late, err)
			}
			time.Sleep(7 * time.Second)
		})
	}
}
