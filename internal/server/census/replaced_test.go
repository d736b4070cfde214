package census

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestANodeIsReplacedOnlyIfEveryGroupSaysSo(t *testing.T) {
	const old = 9
	replica := func(span keys.Span, leads bool, on ...plan.NodeID) (r wire.ReplicaStatus) {
		r.Descriptor.Span, r.Leads, r.Plan.Replicas = span, leads, on
		return r
	}
	system, users := replica(keys.System, true, 1, 2), replica(keys.Users, true, 1, 2)
	for name, test := range map[string]struct {
		silent   plan.Nodes
		replicas []wire.ReplicaStatus
		want     error
	}{
		"every group has":              {nil, []wire.ReplicaStatus{system, users}, nil},
		"a member is silent":           {plan.Nodes{3}, []wire.ReplicaStatus{system, users}, errSomeSilent},
		"a follower still names it":    {nil, []wire.ReplicaStatus{system, users, replica(keys.Users, false, 1, old)}, errUnreplaced},
		"it had the only replica":      {nil, []wire.ReplicaStatus{system, replica(keys.Clients, true, 1)}, errUnreplaced},
		"only a stale replica is left": {nil, []wire.ReplicaStatus{system, replica(keys.Users, false, 1)}, errUnreplaced},
	} {
		if got := (Roll{Replicas: test.replicas, Silent: test.silent}).checkReplaced(old); got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
}
