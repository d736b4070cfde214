package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Nodes 1 and 2 have the system group's majority, and run on behind a cut while node 3 gives them up. Nothing can stop
// them, so they answer a read without node 3's write. That is a stale read unless the two sides are different stores.
func TestASurvivorWithoutTheSystemGroupServesOnlyAsAnotherStore(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.systemOn(1, 2, 3)
	s.quorum(1, 2, 3)
	s.sever(3)
	s.recoverWithout(recovery.Options{}, s.machines[:2]...)
	s.put(3, 0, 2*bound)

	old, read := s.byID[1].process, s.clients.workload.blank()
	read.then = []step{s.clients.workload.get(0)}
	outcome := errors.New("the old store has not answered")
	old.submit(read.txn(), 0, func() {}, func(result kv.Result, err error) {
		if outcome = err; err == nil && len(result.Ops[0].Records) > 0 {
			t.Error("the old store has the new one's write")
		}
	})
	s.expect(bound, func() error { return outcome })
	if old.clusterID == s.byID[3].process.clusterID {
		t.Errorf("node 1 has missed a write that node 3 acknowledged, and both are in cluster %x", old.clusterID)
	}
}

func TestAGivenUpMajorityThatWakesBehindACutServesNothing(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-given-up-nodes-serve.md", `has been given up, and has answered`) {
		return
	}
	s := newScript(t, 1, 1, 1)
	s.systemOn(1, 2, 3)
	s.quorum(1, 2, 3)
	s.sever(3)
	wakeOne, wakeTwo := s.suspend(s.byID[1]), s.suspend(s.byID[2])
	s.recoverWithout(recovery.Options{}, s.machines[:2]...)
	s.put(3, 0, 2*bound)
	wakeOne()
	wakeTwo()
	s.expectSilence(s.machines[:2], 10*time.Second)
}
