package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// keepInDoubt lets a node have entries, but no word by itself that they are committed.
func (s *script) keepInDoubt(id plan.NodeID) (mend func()) {
	return s.network.censor(func(to *machine, m wire.Message) bool {
		_, about := m.(wire.ToGroup)
		r, raft := m.(*wire.Raft)
		return to.disk.id == id && about && (!raft || len(r.Entries) == 0)
	})
}

// Both survivors have logged a write. One has applied it, and a crash has then left it the version, but not the commit index.
func TestAWriteThatAnySurvivorHasAppliedIsKept(t *testing.T) {
	t.Parallel()
	for _, applier := range []plan.NodeID{4, 5} { // one of the two is not the replica that is rebuilt
		t.Run(fmt.Sprint(applier), func(t *testing.T) {
			s := newScript(t, 1, 1, 1, 1, 1)
			s.quorum(1, 2, 3, 4, 5)
			mend := s.keepInDoubt(4 + 5 - applier)
			s.put(applier, 0, bound)
			if err := s.byID[applier].process.store.Flush(); err != nil {
				t.Fatal(err)
			}
			s.crash(s.byID[applier])
			s.destroy(1, 2, 3)
			mend()
			s.boot(s.byID[applier], false)
			if result := s.runRecovery(nil); len(s.loss.keys[0].lost) > 0 || len(result.Spans[1].Unconfirmed) > 0 {
				t.Errorf("%v is lost, and the recovery said %+v", s.loss.keys[0].lost, result.Spans)
			}
		})
	}
}

// Only node 5 has the right half of a split, in a log that ends with a write. Node 4 knows later entries of that term to be committed.
func TestAWriteThatAnotherSurvivorKnowsToBeCommittedIsKept(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.quorum(1, 2, 3, 4, 5)
	s.crash(s.byID[4])
	mend := s.keepInDoubt(5)
	s.put(1, 3, bound)
	s.sleep(200 * time.Millisecond)
	s.crash(s.byID[5])
	mend()
	s.cutAt(2)
	for range 20 { // more log than is kept for node 4, which will get the left half by snapshot
		s.put(1, 0, bound)
	}
	mend = s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() > plan.FirstGroup && to.disk.id == 4
	})
	s.boot(s.byID[4], false)
	s.sleep(5 * time.Second)
	doubt := s.keepInDoubt(4)
	s.put(1, 0, bound) // so that node 4's log too has to be exhausted
	s.sleep(200 * time.Millisecond)
	s.destroy(1, 2, 3)
	mend()
	doubt()
	apart := s.network.censor(func(_ *machine, m wire.Message) bool { return is[*wire.Notice](m) })
	s.boot(s.byID[5], false)
	result := s.runRecovery(nil)
	apart()
	if spans := result.Spans; len(spans) != 3 || spans[2].From != 5 || len(spans[1].Unconfirmed) != 1 || len(s.loss.keys[3].lost) > 0 {
		t.Errorf("%v is lost, and the recovery said %+v", s.loss.keys[3].lost, spans)
	}
}

// The right group is frozen, and loses its majority with one more entry in its log. The left one keeps its majority, and
// commits the merge only when one survivor's right replica has been exhausted.
func TestAMergeWithAnExhaustedReplicaLeavesTheReplicasAlike(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.cutAt(2)
	all := plan.Nodes{1, 2, 3, 4, 5}
	for i, voters := range []plan.Nodes{{1, 2, 3}, {3, 4, 5}} {
		s.expect(5*time.Second, s.settled)
		s.aim(keyName(2*i), plan.Layout{Protocol: plan.Quorum, Leader: voters[1], Replicas: all, Voters: voters})
		s.sleep(time.Second)
	}
	s.expect(5*time.Second, s.settled)
	stalled := s.network.censor(func(_ *machine, m wire.Message) bool {
		r, ok := m.(*wire.Raft)
		return ok && r.Group == plan.FirstGroup
	})
	p := s.byID[1].process
	p.input(func() { p.host.Merge(keyName(3), func(error) {}) })
	s.sleep(time.Second)
	s.destroy(4)
	unconfirmed := s.network.censor(func(to *machine, m wire.Message) bool { // the next leader's first entry
		r, ok := m.(*wire.Raft)
		about, _ := m.(wire.ToGroup)
		return about != nil && about.GroupID() > plan.FirstGroup && ok && raftpb.MessageType(r.Type) == raftpb.MsgAppResp
	})
	s.sleep(3 * time.Second)
	s.destroy(5)
	unconfirmed()
	s.runRecovery(func(r recovery.Request) bool { return len(r.Exhaust) > 0 })
	exhausted := false
	for _, r := range s.clients.replicas() {
		exhausted = exhausted || r.State().Frozen() && r.State().Applied.Index > r.Log().Header().Commit
	}
	if !exhausted {
		t.Fatal("no frozen replica has applied more than is committed")
	}
	stalled()
	s.put(1, 3, 10*time.Second)
	s.sleep(time.Second)
	for p, r := range s.clients.replicas() {
		if state := r.State(); state.ID == plan.FirstGroup && (state.Span != keys.Users || state.Exhausted != nil) {
			t.Errorf("node %d has %s, with the mark %+v", p.id, describeState(state), state.Exhausted)
		}
	}
}

// Node 3 has a transaction's outcome in the right group, and in the left only a prepare that it does not know to be committed.
func TestThePrepareOfACommittedTransactionIsKept(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.sleep(time.Second)
	prepared := false
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		if about, ok := m.(wire.ToGroup); !ok || about.GroupID() != plan.FirstGroup || to.disk.id != 3 {
			return false
		}
		r, raft := m.(*wire.Raft)
		first := !prepared && raft && len(r.Entries) > 0
		prepared = prepared || first
		return !first
	})
	transfer := s.startPuts(1, 0, 3)
	s.expect(bound, s.clients.idle)
	s.sleep(200 * time.Millisecond)
	s.destroy(1, 2)
	mend()
	result := s.runRecovery(nil)
	s.expectInDoubt(3, 0) // the true log may have had an earlier write to it
	s.accept(3, 0)
	read := s.start(3, func(*operation) []step { return []step{s.clients.workload.get(0), s.clients.workload.get(3)} })
	if s.expect(10*time.Second, s.clients.idle); transfer.err != nil || read.err != nil {
		t.Fatal(transfer, read)
	}
	if len(read.result.Ops[0].Records) != 1 || len(read.result.Ops[1].Records) != 1 {
		t.Errorf("%v, and then %v; the recovery said %+v", transfer, read, *result)
	}
}
