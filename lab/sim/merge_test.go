package sim

import (
	"math"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func TestAReadThatWaitsOutAMergeSeesTheRightHalfsWrites(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.put(1, 3, bound)
	written := s.clients.history[0].result.Revision
	s.crash(s.byID[4]) // the test speaks for it

	const call = 7
	read := s.clients.workload.blank()
	read.then = []step{s.clients.workload.get(3)}
	packet := &wire.Packet{
		Boot:     wire.Boot{Nonce: 2, Start: math.MaxUint32},
		Messages: []wire.Message{&wire.Request{ID: call, Origin: 4, Body: &wire.Read{Txn: read.txn(), At: written - 1}}},
	}
	var readAt kv.Revision
	leader := s.byID[1].process
	s.tripwire = tripwire{cue: is[*group.Freeze], trip: func(*machine) {
		leader.inject(4, packet)
		s.tripwire.cue = func(happening any) bool {
			if reply, ok := happening.(*wire.Reply); ok && reply.ID == call {
				readAt = reply.Outcome.Revision
			}
			return false
		}
	}}
	s.order(func(done func(error)) { leader.host.Merge(keyName(3), done) })
	s.sleep(time.Second)
	if readAt < written {
		t.Errorf("the key was written at %d, but is read at %d", written, readAt)
	}
}

func TestALeaderThatWasCutOffInASplitOutlivesItsGroup(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.cutAt(1)
	s.expect(5*time.Second, s.settled)
	// The others get the split, and node 1 never hears that they have.
	hear := s.drop(allBut(), 1)
	first := s.byID[1].process
	first.split(keyName(3), func(error) {})
	s.sleep(3 * time.Second)
	rest := plan.Nodes{2, 3, 4}
	for key := range 2 {
		s.aim(keyName(key), plan.Layout{Protocol: plan.Quorum, Leader: 2, Replicas: rest, Voters: rest})
	}
	s.sleep(3 * time.Second)
	second := s.byID[2].process
	second.merge(keyName(1), func(error) {})
	s.sleep(3 * time.Second)
	hear()
	s.expect(10*time.Second, s.settled)
}

func TestAMergeDoesNotWaitForAQuarantinedNode(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	s.flap(3)
	all := plan.Nodes{1, 2, 3}
	s.aim(keyName(2), plan.Layout{Protocol: plan.Rowaa, Leader: 3, Replicas: all, Voters: all, Readers: all})
	s.sleep(time.Second)
	s.mustMerge(keyName(2))
}

func TestAMergeDoesNotWaitForADiskThatIsQuickAgain(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	s.slowDownThrice(3)
	s.mustMerge(keyName(2))
	if !s.byID[3].process.status().SlowDisk {
		t.Error("the disk's quarantine was over")
	}
}

func TestAMergeDoesNotWaitLongForANeighboursSpareReplica(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 2)
	s.quorum(1, 2, 3)
	s.cutAt(2)
	voters := plan.Nodes{1, 2, 3}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: voters.With(4), Voters: voters})
	s.sleep(2 * time.Second)
	s.mustMerge(keyName(2))
}

// The coordinator's word is lost. The left group works the outcome out for itself, and then absorbs the right.
func TestAMergedGroupUnlocksTheSecondPartOfACommittedTransaction(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	s.swallow(proposes[*group.Resolve])
	s.startPuts(3, 0, 3)
	s.expect(bound, s.clients.idle)
	s.put(1, 0, bound)
	s.mustMerge(keyName(3))
	s.put(1, 3, 400*time.Millisecond)
}
