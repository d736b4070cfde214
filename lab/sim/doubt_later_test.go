package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// place gives the group of a key some voters, of which the first leads, and no other replica.
func (s *script) place(key int, nodes ...plan.NodeID) { s.placeGroup(keyName(key), nodes...) }

func (s *script) placeGroup(key string, nodes ...plan.NodeID) {
	voters := plan.NewNodes(slices.Clone(nodes)...)
	s.aim(key, plan.Layout{Protocol: plan.Quorum, Leader: nodes[0], Replicas: voters, Voters: voters})
	s.sleep(5 * time.Second)
}

// remembers returns an error if a replica has any prepare record.
func remembers(r *replica.Replica) error {
	for record := range r.State().PrepareRecords() {
		return fmt.Errorf("group %d remembers %+v", r.State().ID, *record)
	}
	return nil
}

// forcesOnly is an operator whose orders to rebuild a group reach only one node.
type forcesOnly struct {
	recovery.Cluster
	node plan.NodeID
}

func (f forcesOnly) Call(calls []*recovery.Call) {
	f.Cluster.Call(slices.DeleteFunc(slices.Clone(calls), func(c *recovery.Call) bool {
		return len(c.Request.Force) > 0 && c.To.ID != f.node
	}))
}

// A transaction writes keys 0, 1 and 2, in three groups. The last keeps its majority, and has applied and forgotten it. Nodes
// 3 and 4 are all that is left of the other two, and have only its locks. The first run rebuilds only node 3's group.
func TestARecoveryThatIsInterruptedBetweenTwoGroupsServesNoTransactionInPart(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.cutAt(1)
	s.cutAt(2)
	s.place(0, 1, 2, 3)
	s.place(1, 1, 2, 4)
	s.place(2, 4, 3, 5)
	release := s.network.censor(func(_ *machine, m wire.Message) bool {
		request, ok := m.(*wire.Request)
		return ok && proposes[*group.Resolve](request.Body)
	})
	transfer := s.startPuts(4, 0, 1, 2)
	s.expect(bound, s.clients.idle)
	s.sleep(300 * time.Millisecond)
	working := s.leaders()[keyName(2)].State().ID
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		r, ok := m.(*wire.Raft)
		return ok && r.Group != working && r.Group != plan.SystemGroup && to.disk.id > 2
	})
	release()
	s.sleep(4 * time.Second)
	s.put(4, 3, bound)
	s.expect(bound, func() error { return remembers(s.leaders()[keyName(2)]) })
	s.destroy(1, 2)
	mend()

	s.runThrough(s.givingUp(), func(r recovery.Request) bool { return len(r.Force) > 0 },
		func(c recovery.Cluster) recovery.Cluster { return forcesOnly{c, 3} })
	s.runRecovery(nil)
	s.sleep(5 * time.Second)
	if err := s.shows(4, 2, transfer.result.Revision); err != nil {
		t.Error(err)
	}
	s.expectInDoubt(4, 0)
	s.expectInDoubt(4, 1)
}

// After the first recovery, node 5 hears nothing of key 3's group, and keeps the lock. The others resolve it as in doubt, and
// forget that. Then they are lost too.
func TestASecondRecoveryFreesNoKeyThatTheFirstPutInDoubt(t *testing.T) {
	t.Parallel()
	s := loseAnOutcome(t)
	s.sleep(3 * time.Second)
	s.runRecovery(func(r recovery.Request) bool { return len(r.Seal) > 0 })
	s.place(2, 4, 3, 5)
	healthy := s.leaders()[keyName(2)].State().ID
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() == healthy && to.disk.id == 5
	})
	s.runRecovery(nil)
	s.place(0, 3, 4, 5)
	s.expect(3*time.Minute, func() error { return remembers(s.leaders()[keys.Users.Start]) })
	s.sleep(time.Second)
	if !slices.ContainsFunc(s.dataReplicas(5), func(r *replica.Replica) bool { return len(r.State().Locks()) > 0 }) {
		t.Fatal("node 5 has no lock")
	}
	s.destroy(3, 4)
	mend()
	s.runRecovery(nil)
	s.expectInDoubt(5, 0)
	s.expectInDoubt(5, 3)
}

// Node 3 is all that is left, of the system group too. It has shown a transaction from its lock on key 3, and has restarted.
func TestANewStoreUndoesNoTransactionThatWasRead(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	release := s.network.censor(func(to *machine, m wire.Message) bool {
		request, asks := m.(*wire.Request)
		r, raft := m.(*wire.Raft)
		return asks && proposes[*group.Resolve](request.Body) || raft && r.Group == plan.FirstGroup && to.disk.id == 3
	})
	transfer := s.startPuts(2, 0, 3)
	s.expect(bound, s.clients.idle)
	s.put(1, 2, bound) // so that node 3's disk says that the lock is committed
	s.sleep(200 * time.Millisecond)
	s.expectVersion(s.startReadAt(3, 3, transfer.result.Revision))
	s.destroy(1, 2)
	release()
	s.crash(s.byID[3])
	s.boot(s.byID[3], false)
	s.runRecovery(nil)
	s.expectInDoubt(3, 3)
	s.expectInDoubt(3, 0)
	s.put(3, 2, bound)
}

// Node 3 is deposed unawares, with a lock on key 3. The others commit the transaction, forget it, and are lost. Node 3 has
// logged an abort, as it does if it asks a group that has forgotten.
func TestAnAbortInADeposedLeadersLogLeavesNoTransactionInPart(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	s.place(2, 3, 1, 2)
	release := s.drop(proposalsOf[*group.Resolve])
	transfer := s.startPuts(2, 0, 3)
	s.expect(bound, s.clients.idle)
	s.put(3, 2, bound) // so that the group has closed its revision
	deposed := s.leaders()[keyName(2)]
	lock, mend := deposed.State().Locks()[0], s.sever(3)
	s.byID[3].process.onReplica(deposed, func() {
		abort := &group.Resolve{Request: lock.Request, Keys: lock.Keys}
		deposed.Leadership().Propose(abort)
	})
	release()
	s.sleep(5 * time.Second)
	s.put(2, 1, bound)
	hear := s.drop(where(func(m wire.ToGroup) bool { return m.GroupID() == deposed.State().ID }), 3)
	mend()
	s.sleep(3 * time.Second)
	s.expect(bound, func() error { return remembers(s.leaders()[keys.Users.Start]) })
	s.destroy(1, 2)
	hear()
	s.runRecovery(nil)
	if err := s.shows(3, 0, transfer.result.Revision); err != nil {
		t.Error(err)
	}
	s.expectInDoubt(3, 3)
}
