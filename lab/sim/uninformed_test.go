package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The leader and one other voter have a policy, so `policy set` has returned. The third voter is then elected.
func TestALeaderThatHasNotHeardOfAPolicyAddsNoSite(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.place(0, 1, 2, 3)
	mend := s.drop(func(m wire.Message) bool {
		if heartbeat, is := m.(*wire.Heartbeat); is { // as if the election came before the next one
			heartbeat.Membership = 0
		}
		return ofType[*wire.Membership](m)
	})
	next := s.nextMembership()
	next.Policies = next.Policies.With(policy.Policy{Sites: []plan.Site{"A", "B", "C", "E"}})
	for _, id := range []plan.NodeID{1, 2} {
		s.byID[id].disk.members = next
		s.byID[id].process.learn(next)
	}
	s.aimAt(0, plan.Nodes{3, 1, 2})
	s.sleep(2 * time.Second)
	if !s.usersReplica(3).Leads() {
		t.Fatal("node 3 does not lead")
	}
	s.aimAt(0, plan.Nodes{3, 1, 2}, 4, 5)
	s.put(3, 0, bound)
	s.sleep(5 * time.Second)
	mend()
	s.expect(5*time.Second, func() error {
		if !s.plan().Replicas.Has(5) {
			return errors.New("the permitted site has no replica")
		}
		return nil
	})
	if s.plan().Replicas.Has(4) {
		t.Error("the barred site has a replica")
	}
}
