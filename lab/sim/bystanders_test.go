package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// In these a group's failure makes keys unavailable that have lost nothing.

// beforeALoss keeps from node 3 all that nodes 1 and 2 log in key 0's group. Key 3's group has neither of them.
func beforeALoss(t *testing.T) (_ *script, mend func()) {
	s := newScript(t, 1, 1, 1, 1, 1)
	s.cutAt(2)
	s.place(0, 1, 2, 3)
	s.place(2, 4, 3, 5)
	healthy := s.leaders()[keyName(2)].State().ID
	return s, s.drop(func(m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() != healthy && about.GroupID() != plan.SystemGroup || snapshotOffers(m)
	}, 3)
}

// Nodes 1 and 2 are the transaction's coordinator, and the majority of key 0's group. Key 3's group has all its voters.
func TestAKeyIsNotHeldByATransactionWithAGroupThatIsDown(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-bystanders.md", `the key waited for the other group`) {
		return
	}
	s, mend := beforeALoss(t)
	release := s.drop(requestsFor(func(body any) bool { return proposes[*group.Resolve](body) }))
	s.startPuts(1, 0, 3)
	s.expect(bound, s.locksHeld(2))
	s.crash(s.byID[1])
	s.crash(s.byID[2])
	s.sleep(time.Second)
	mend()
	release()
	s.sleep(bound)
	put := s.startPuts(4, 3)
	s.put(4, 2, 10*time.Second)
	s.expect(10*time.Second, s.clients.idle)
	s.bootAll(1, 2)
	s.sleep(2 * bound)
	if s.put(4, 3, bound); put.err != nil {
		t.Errorf("the key waited for the other group: %v", put)
	}
}

// Each transaction writes a ledger and an even account. No survivor has the accounts' part of them.
func TestARecoveryPutsNoKeyInDoubtThatNoTransactionUsed(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-bystanders.md", `unused accounts are in doubt`) {
		return
	}
	s, mend := beforeALoss(t)
	for i := range settled {
		writes := []kv.Op{{Kind: kv.OpPut, Span: account(2 * i)}, {Kind: kv.OpPut, Span: keys.Point(keyName(3) + "/ledger")}}
		s.expect(bound, s.startTxn(1, &kv.Txn{Then: writes}, func(kv.Result) {}))
	}
	s.destroy(1, 2)
	mend()
	result, held := s.runRecovery(nil), 0
	for i := range settled {
		if result.InDoubt.Contains(account(2*i + 1).Start) {
			held++
		}
	}
	if held > 0 {
		t.Errorf("%d of %d unused accounts are in doubt", held, settled)
	}
}
