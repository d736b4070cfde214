package sim

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// confined returns a cluster in which site A, which is node 1, may hold only key 0 and its extensions. Nodes 1, 2 and 4
// have those, and nodes 2, 4 and 6 have the later keys.
func confined(t *testing.T) *script {
	s := newScript(t, 1, 2, 2, 2)
	s.move(0, 1, 2, 4)
	s.cutAt(1)
	s.expect(5*time.Second, s.inPlace)
	s.move(2, 2, 4, 6)
	s.tell(func(next *membership.View) {
		next.Policies = next.Policies.With(policy.Policy{Sites: []plan.Site{"B", "C", "D"}}).
			With(policy.Policy{Prefix: keys.Bare(keyName(0)), Sites: []plan.Site{"A", "B", "C"}})
	})
	s.sleep(time.Second)
	return s
}

// transact runs some operations as one transaction, which must succeed in good time.
func (s *script) transact(through plan.NodeID, ops ...kv.Op) {
	s.t.Helper()
	p, outcome := s.byID[through].process, errors.New("there is no answer")
	p.request(&kv.Txn{Then: ops}, func(_ kv.Result, err error) { outcome = err })
	s.expect(bound, func() error { return outcome })
}

// The coordinator has not heard that a confined group has split, so it would pad its key out over both halves. The
// other half has moved, and has been down for some time. The transaction has no key there.
func TestPaddingBringsInNoGroupThatIsDown(t *testing.T) {
	t.Parallel()
	s := confined(t)
	put := func(key int) kv.Op { return kv.Op{Kind: kv.OpPut, Span: keys.Point(keyName(key) + "/x")} }
	s.transact(1, put(0), put(2))
	s.order(func(done func(error)) {
		p := s.byID[2].process
		p.split(keyName(3), done)
	})
	s.expect(5*time.Second, s.inPlace)
	s.move(3, 3, 5, 7)
	s.crash(s.byID[5])
	s.crash(s.byID[7])
	s.sleep(3 * time.Second)
	s.transact(1, put(0), put(2))
	s.transact(2, put(0))
}

// A request says where the rest of its transaction is, for the sake of the groups' plans.
func TestNoPartOfATransactionCarriesAKeyToASiteThatItsPolicyBars(t *testing.T) {
	t.Parallel()
	s := confined(t)
	s.move(0, 1, 3, 5)
	open, secret := keys.Point(keyName(0)+"/x"), keys.Point(keyName(2)+"/whose")
	s.transact(6, kv.Op{Span: keys.Point(keyName(1))}, kv.Op{Span: open})
	var leaked []string
	s.network.censor(func(to *machine, m wire.Message) bool {
		if r, is := m.(*wire.Request); is && to.disk.id == 1 && bytes.Contains(codec.Marshal(r), []byte("whose")) {
			leaked = append(leaked, fmt.Sprintf("%T", r.Body))
		}
		return false
	})
	s.aim(keyName(0), plan.Layout{
		Protocol: plan.Owner, Leader: 1, Replicas: plan.Nodes{1, 3, 5}, Voters: plan.Nodes{1, 3, 5}, Readers: plan.Nodes{1},
	})
	s.sleep(time.Second)
	s.transact(6, kv.Op{Span: open}, kv.Op{Span: secret})
	s.transact(6, kv.Op{Kind: kv.OpPut, Span: open, Previous: true}, kv.Op{Kind: kv.OpPut, Span: secret})
	if len(leaked) > 0 {
		t.Errorf("node 1 was told the name of a key that its site is barred from, in %v", leaked)
	}
}

func TestAGroupForgetsTheConfinedKeysOfACoordinatorThatIsDown(t *testing.T) {
	t.Parallel()
	s := confined(t)
	open, secret := keys.Point(keyName(0)+"/x"), keys.Point(keyName(2)+"/x")
	s.transact(3, kv.Op{Kind: kv.OpPut, Span: open}, kv.Op{Kind: kv.OpPut, Span: secret})
	s.crash(s.byID[3])
	s.expect(30*time.Second, func() error {
		for _, r := range s.replicas() {
			for record := range r.State().PrepareRecords() {
				if record.Request.Node == 3 && record.Reach().Touches(secret) {
					return fmt.Errorf("group %d still lists %v", r.State().ID, record.Reach())
				}
			}
		}
		return nil
	})
	for _, key := range []keys.Span{open, secret} {
		if len(s.do(2, kv.Op{Span: key}).Records) != 1 {
			t.Errorf("%v was not written", key)
		}
	}
}
