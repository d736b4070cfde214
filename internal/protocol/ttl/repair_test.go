package ttl

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A recovery has lost two leases, and the timer of a third.
func TestAKeyInDoubtKeepsNoOtherLeaseFromExpiring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, accepted := newStore(t), time.Now().Add(3*LostTTL*time.Second)
		s.grant(Lease{1, LostTTL}, "a", "z")
		s.grant(Lease{2, LostTTL}, "doubted")
		s.must(doAll(s, []kv.Op{remove(keys.Leases)}))
		s.grant(Lease{3, LostTTL}, "m")
		s.must(doAll(s, []kv.Op{remove(rowOf(3, timerRow))}))
		s.view.Fenced = plan.Nodes{2}
		s.refuse = func(t *kv.Txn) error {
			if t.Footprint().All.Touches(keys.Point(keys.User("doubted"))) && !t.Salvage && time.Now().Before(accepted) {
				return kv.ErrInDoubt
			}
			return nil
		}
		s.reap(2 * LostTTL * time.Second)
		s.expect(keys.Clients, 1)
		s.reap(3 * LostTTL * time.Second)
		s.expect(keys.Clients, 0)
	})
}
