package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A transaction commits in two groups that are confined to different sites, and the left one forgets it. The right
// one's survivor has its padded lock and a later write, but not its outcome. So its revision is not among those
// that may be lost.
func TestARecoveryIdentifiesAConfinedTransactionThatItLeavesInPart(t *testing.T) {
	t.Parallel()
	s := confined(t)
	left, right := plan.Nodes{1, 2, 4}, plan.Nodes{2, 4, 6}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: left, Voters: left})
	s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 4, Replicas: right, Voters: right})
	s.sleep(2 * time.Second)
	s.expect(5*time.Second, s.inPlace)

	unresolved := s.network.censor(func(to *machine, m wire.Message) bool {
		r, ok := m.(*wire.Request)
		return ok && to.disk.id == 4 && proposes[*group.Resolve](r.Body)
	})
	s.byID[1].process.pause.until = s.now + 100*time.Millisecond // so that the left group sets its revision
	transfer := s.startPuts(6, 0, 2)
	s.expect(bound, s.clients.idle)
	s.put(4, 3, bound)
	s.sleep(200 * time.Millisecond)
	behind := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() > plan.FirstGroup && to.disk.id == 2
	})
	unresolved()
	s.sleep(3 * time.Second)
	s.transact(6, kv.Op{Kind: kv.OpPut, Span: keys.Point(keyName(0) + "/x")}) // which makes the left group forget
	s.sleep(200 * time.Millisecond)
	s.destroy(4, 6)
	behind()
	result := s.runRecovery(nil)

	if !slices.Equal(result.InDoubt, keys.Set{keys.Point(keyName(2))}) {
		t.Errorf("%v is left in part, and the key that lacks it is not the one listed: %+v", transfer, *result)
	}
	s.expectInDoubt(2, 2)
	s.accept(2, 2)
	read := s.start(2, func(*operation) []step { return []step{s.clients.workload.get(0), s.clients.workload.get(2)} })
	if s.expect(10*time.Second, s.clients.idle); transfer.err != nil || read.err != nil {
		t.Fatal(transfer, read)
	}
	if len(read.result.Ops[0].Records) != 1 || len(read.result.Ops[1].Records) != 0 {
		t.Fatalf("%v is not left in part: %v", transfer, read)
	}
	if !slices.ContainsFunc(result.Transactions, func(c recovery.Transaction) bool { return c.Fate == recovery.InDoubt }) {
		t.Fatalf("%v is not in doubt: %+v", transfer, result.Transactions)
	}
}
