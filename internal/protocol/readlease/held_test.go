package readlease_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/readlease"
)

// Nodes 2, 3 and 4 of five refuse the session. But nodes 2 and 3 have forgotten that when they are asked, and node 4 is
// asked before it refuses.
func TestAHolderCountsALaterBootOnlyOnceEveryReplicaHasVouched(t *testing.T) {
	s := new(script)
	s.start(5)
	s.rounds(2, s.replicas)
	holder := s.nodes[reader]
	forget := func(id plan.NodeID) {
		s.reboot(id, true)
		s.nodes[id].begin(true)
	}
	s.nodes[2].Evict(reader, 1)
	s.nodes[3].Evict(reader, 1)
	forget(3)
	s.rounds(2, plan.Nodes{1, 3, 4, 5})
	s.nodes[4].Evict(reader, 1)
	s.advance(2 * readlease.MaxTerm)
	forget(2)
	if s.rounds(1, plan.Nodes{1, 2, 3, 5}); holder.Holds(1, s.replicas) {
		t.Error("a session that three of five have refused holds a lease")
	}
	if s.rounds(2, plan.Nodes{1, 2, 3, 5}); holder.Session(reader) == 1 || !holder.Holds(holder.Session(reader), s.replicas) {
		t.Error("no new session holds a lease beside the silent node")
	}
}

func TestALeaseLastsThroughRestartsInTurn(t *testing.T) {
	s := new(script)
	s.start(3)
	s.reboot(2, false)
	s.nodes[2].begin(true)
	s.rounds(2, s.replicas)
	s.reboot(3, false)
	s.advance(2 * readlease.MaxTerm)
	if s.rounds(2, plan.Nodes{1, 2}); !s.nodes[reader].Holds(1, s.replicas) {
		t.Error("the lease has lapsed while node 3 starts")
	}
}
