package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// In one site, a node with no replica is dead. All those with replicas are down for well under the 30 s of a lease.
func TestSpareNodesBesideADeadOneServeAfterAShortOutage(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-spare-nodes-share-continuity.md", `have no replica, and still do not serve`) {
		return
	}
	s := newScript(t, 10)
	ring := s.ringOf()
	voters, dead := ring[:3], ring[6]
	s.quorum(voters...)
	s.crash(s.byID[dead])
	s.sleep(15 * time.Second)
	for _, id := range voters {
		s.crash(s.byID[id])
	}
	s.sleep(22 * time.Second)
	s.bootAll(voters...)
	s.sleep(20 * time.Second)
	s.put(voters[0], 0, bound)
	serves := func(id plan.NodeID) bool { return id == dead || s.byID[id].process.host.Serving() }
	if out := slices.DeleteFunc(slices.Clone(ring[3:]), serves); len(out) > 0 {
		t.Errorf("nodes %v have no replica, and still do not serve", out)
	}
}

// Node 3 has missed 20 MiB of overwrites of one key, whose last value is small. It returns behind a link whose limit nobody
// knows, just as node 2 is lost.
func TestWritesDoNotWaitForTheHistoryInAVotersSnapshot(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "whole-voters.md", `though the link was known to be thin`) {
		return
	}
	wait := func(knownThin bool) (took time.Duration, sent int) {
		s := newScript(t, 1, 1, 1)
		s.quorum(1, 2, 3)
		s.put(1, 0, bound)
		s.retainAll()
		heal := s.sever(3)
		s.overwrite(0)
		s.overwrite(0)
		s.put(1, 0, bound)
		s.sleep(5 * time.Second)
		s.network.capacity.limit(2, 1e6, 0)
		if knownThin {
			s.tuning.knobs.AssumeThin = 1 << 3
		}
		s.network.censor(func(_ *machine, m wire.Message) bool {
			if chunk, ok := m.(*wire.Chunk); ok {
				sent += len(chunk.Data)
			}
			return false
		})
		s.crash(s.byID[2])
		heal()
		began := s.now
		for s.now < began+time.Minute {
			put := s.startPuts(1, 1)
			if s.expect(10*bound, s.clients.idle); put.err == nil {
				break
			}
			s.sleep(50 * time.Millisecond)
		}
		return s.now - began, sent
	}
	known, _ := wait(true)
	if unknown, sent := wait(false); known > bound {
		t.Errorf("writes waited %v, though the link was known to be thin", known)
	} else if unknown > bound {
		t.Errorf("writes waited %v for a snapshot of %d bytes, and %v if the link was known to be thin", unknown, sent, known)
	}
}

// In one site, a node with no replica is dead. Two voters of three return from a long absence, in which the third has lapsed.
// It waits for the dead node, and they wait for it. An operator is advised to give up whichever node a wait names.
func TestRestartedVotersNameTheDeadNodeThatALapsedVoterWaitsFor(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-given-up-nodes-serve.md", `names a voter that is up, and not the dead node`) {
		return
	}
	s := newScript(t, 10)
	ring := s.ringOf()
	restarted, lapsed, dead := ring[:2], ring[2], ring[6]
	s.quorum(ring[:3]...)
	s.crash(s.byID[dead])
	s.sleep(15 * time.Second)
	for _, id := range restarted {
		s.crash(s.byID[id])
	}
	s.sleep(longOutage)
	s.bootAll(restarted...)
	s.sleep(10 * time.Second)
	for _, id := range restarted {
		for _, b := range s.byID[id].process.host.Status().Blocked {
			if b.Nodes.Has(lapsed) && !b.Nodes.Has(dead) {
				t.Errorf("node %d names a voter that is up, and not the dead node: %+v", id, b)
			}
		}
	}
}
