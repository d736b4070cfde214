package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// expectInDoubt checks that a read and a write of a key are refused as in doubt, within the bound.
func (s *script) expectInDoubt(through plan.NodeID, key int) {
	s.t.Helper()
	read := s.start(through, func(*operation) []step { return []step{s.clients.workload.get(key)} })
	write := s.startPuts(through, key)
	if s.expect(bound, s.clients.idle); !errors.Is(read.err, kv.ErrInDoubt) || !errors.Is(write.err, kv.ErrInDoubt) {
		s.t.Fatalf("key %d should be in doubt: %v; %v", key, read, write)
	}
	s.loss.keys[key].held = true
}

func (s *script) orderThrough(id plan.NodeID, start func(h *host.Host, done func(error))) {
	s.t.Helper()
	outcome, p := errors.New("there is no answer"), s.byID[id].process
	p.input(func() { start(p.host, func(err error) { outcome = err }) })
	s.expect(5*time.Second, func() error { return outcome })
}

func (s *script) accept(through plan.NodeID, key int) {
	s.t.Helper()
	s.orderThrough(through, func(h *host.Host, done func(error)) { h.Accept(keys.Set{keys.Point(keyName(key))}, done) })
}

// loseAnOutcome writes keys 0 and 3 in a transaction that nobody resolves, and destroys every copy of key 0's prepare record.
// Only node 5, which does not lead, has shown it, and that restarts. Key 3's group keeps its majority.
func loseAnOutcome(t *testing.T) *script {
	s := newScript(t, 1, 1, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	healthy := plan.Nodes{1, 4, 5}
	s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 4, Replicas: healthy, Voters: healthy})
	s.sleep(5 * time.Second)
	release := s.network.censor(func(to *machine, m wire.Message) bool {
		request, ok := m.(*wire.Request)
		return to.disk.id == 3 || ok && proposes[*group.Resolve](request.Body)
	})
	transfer := s.startPuts(1, 0, 3)
	s.expect(bound, s.clients.idle)
	s.expectVersion(s.startReadAt(5, 3, transfer.result.Revision))
	s.destroy(1, 2)
	release()
	s.sleep(time.Second)
	if err := s.shows(5, 3, transfer.result.Revision); err != nil {
		t.Fatal(err)
	}
	s.crash(s.byID[5])
	s.bootAll(5)
	return s
}

func TestATransactionThatWasReadAndWhoseOutcomeIsLostIsHeld(t *testing.T) {
	t.Parallel()
	for name, interruptAfter := range map[string]func(recovery.Request) bool{
		"in one run":    nil,
		"after a seal":  func(r recovery.Request) bool { return len(r.Seal) > 0 },
		"after a force": func(r recovery.Request) bool { return len(r.Force) > 0 },
	} {
		t.Run(name, func(t *testing.T) {
			s := loseAnOutcome(t)
			s.runRecovery(interruptAfter)
			if result := s.runRecovery(nil); !slices.Equal(result.InDoubt, keys.Set{keys.Point(keyName(0)), keys.Point(keyName(3))}) {
				t.Errorf("the recovery said %+v", *result)
			}
			for _, through := range []plan.NodeID{3, 4, 5} {
				s.expectInDoubt(through, 0)
				s.expectInDoubt(through, 3)
				s.put(through, 2, bound)
			}
			if r := s.leaders()[keyName(2)]; len(r.State().Locks()) > 0 {
				t.Errorf("its lock would hold back the resolved revision: %s", describeReplica(r))
			}
			for nth := 1; nth <= 2; nth++ {
				s.orderThrough(3, func(h *host.Host, done func(error)) {
					h.Withheld(keys.Point(keyName(3)), nth, func(g wire.GroupStatus, err error) {
						if found := g.Withheld != nil && operationOf(g.Withheld.Txn) == s.clients.history[0].id; found != (nth == 1) {
							t.Errorf("withheld transaction %d is %+v", nth, g.Withheld)
						}
						done(err)
					})
				})
			}
		})
	}
}

func TestKeysStayInDoubtThroughRestartsSplitsMergesAndSnapshots(t *testing.T) {
	t.Parallel()
	s := loseAnOutcome(t)
	s.runRecovery(nil)
	survivors := plan.Nodes{3, 4, 5}
	check := func(change func()) {
		t.Helper()
		change()
		s.sleep(5 * time.Second)
		for _, through := range survivors {
			s.expectInDoubt(through, 0)
			s.expectInDoubt(through, 3)
			s.put(through, 1, bound)
			s.put(through, 2, bound)
		}
	}
	restart := func() {
		for _, id := range survivors {
			s.crash(s.byID[id])
		}
		s.bootAll(survivors...)
	}
	check(func() { // each group gets a leader that has it from a snapshot
		s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 5, Replicas: survivors, Voters: survivors})
		s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: survivors, Voters: survivors})
	})
	check(restart)
	check(func() { s.orderThrough(3, func(h *host.Host, done func(error)) { h.Merge(keyName(2), done) }) })
	check(func() { s.orderThrough(3, func(h *host.Host, done func(error)) { h.Split(keyName(1), done) }) })

	across, ranged := s.startPuts(4, 0, 2), s.start(4, func(*operation) []step { return []step{{from: 1, to: 4, ranged: true}} })
	if s.expect(bound, s.clients.idle); !errors.Is(across.err, kv.ErrInDoubt) || !errors.Is(ranged.err, kv.ErrInDoubt) {
		t.Errorf("each has a key that is in doubt: %v; %v", across, ranged)
	}
	s.accept(4, 0)
	s.put(5, 0, bound)
	restart()
	s.sleep(5 * time.Second)
	s.put(3, 0, bound)
	s.expectInDoubt(3, 3)
}

// A transaction within one group writes both sides of a later split. Node 4 has the left half from after it, and node 5
// the whole from before it.
func TestASplitLeavesNoTransactionWithinAGroupInPart(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.quorum(1, 2, 3, 4, 5)
	s.crash(s.byID[4])
	s.crash(s.byID[5])
	transfer := s.startPuts(1, 1, 3)
	s.expect(bound, s.clients.idle)
	s.cutAt(2)
	for range 20 { // more log than is kept for node 4
		s.put(1, 0, bound)
	}
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() > plan.FirstGroup && to.disk.id == 4
	})
	s.boot(s.byID[4], false)
	s.sleep(5 * time.Second)
	s.destroy(1, 2, 3)
	mend()
	s.boot(s.byID[5], false)
	s.runRecovery(nil)
	if err := s.shows(4, 1, transfer.result.Revision); err != nil {
		t.Error(err)
	}
	s.expectInDoubt(4, 3)
}
