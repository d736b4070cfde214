package census

import (
	"context"
	"errors"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

var (
	errSomeSilent = errors.New("some nodes do not answer")
	errUnreplaced = errors.New("some groups have yet to replace its replicas")
)

// CheckReplaced fails unless every member answers, and every group has taken some node out of its plan.
func (n Node) CheckReplaced(ctx context.Context, id plan.NodeID) error {
	members := n.Loop.Membership()
	for _, down := range n.downPeers() {
		if !members.Removed(down) { // a roll call is costly, and would fail
			return errSomeSilent
		}
	}
	return n.RollCall(ctx).checkReplaced(id)
}

func (r Roll) checkReplaced(id plan.NodeID) error {
	if len(r.Silent) > 0 {
		return errSomeSilent
	}
	var led []keys.Span
	for i := range r.Replicas {
		replica := &r.Replicas[i]
		if replica.Plan.Replicas.Has(id) {
			return errUnreplaced
		}
		if replica.Leads {
			led = append(led, replica.Descriptor.Span)
		}
	}
	// A group whose only replica was on that node is in nobody's answer.
	if len(keys.NewSet(keys.System, keys.Users).Without(keys.NewSet(led...))) > 0 {
		return errUnreplaced
	}
	return nil
}
