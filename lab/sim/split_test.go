package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

func (s *script) holders(key int) (nodes plan.Nodes) {
	for p, r := range s.replicas() {
		if r.State().Span.Contains(keyName(key)) {
			nodes = nodes.With(p.id)
		}
	}
	return nodes
}

func (s *script) quorum(nodes ...plan.NodeID) {
	all := plan.NewNodes(nodes...)
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: nodes[0], Replicas: all, Voters: all})
	s.sleep(3 * time.Second)
}

// missSplit leaves node 2 down with a split that it has acknowledged and not applied, and node 3 past it by
// snapshot. The right half's own snapshots are slow.
func missSplit(t *testing.T, sites ...int) *script {
	s := newScript(t, sites...)
	s.quorum(1, 2, 3)
	s.put(1, 3, bound) // on all three disks
	s.sleep(time.Second)
	reconnect := s.sever(3) // after a restart it would wait for node 2, in case its disk were old
	for range 20 {
		s.put(1, 0, bound)
	}
	s.byID[1].process.split(keyName(3), func(error) {})
	mend := s.drop(groupNotices, 2)
	var right plan.GroupID
	s.expect(bound, func() error {
		for _, r := range s.byID[1].process.hosted() {
			if r.State().Span.Start == keyName(3) {
				right = r.State().ID
				return nil
			}
		}
		return errors.New("no split")
	})
	s.crash(s.byID[2])
	mend()
	s.drop(snapshotsOf(func(id plan.GroupID) bool { return id == right }))
	reconnect()
	s.sleep(3 * time.Second)
	return s
}

func (s *script) expectTwoHolders() {
	s.boot(s.byID[2], false)
	s.sleep(10 * time.Second)
	for p, r := range s.replicas() {
		if r.State().Span.End > keys.Users.Start {
			s.t.Logf("n%d %s", p.id, describeReplica(r))
		}
	}
	s.t.Logf("canLose(1) = %v; failure %v", s.canLose(s.byID[1]), s.failure)
	if nodes := s.holders(3); len(nodes) < 2 {
		s.t.Errorf("an acknowledged write is only on nodes %v", nodes)
	}
}

func (s *script) newTerm() {
	s.quorum(3, 1, 2)
	for range 20 {
		s.put(1, 0, bound)
	}
}

func TestASplitIsKeptThroughANewTerm(t *testing.T) {
	t.Parallel()
	s := missSplit(t, 1, 1, 1)
	s.newTerm()
	s.expectTwoHolders()
}

func TestASplitIsKeptThroughAnotherAndANewTerm(t *testing.T) {
	t.Parallel()
	s := missSplit(t, 1, 1, 1)
	s.cutAt(2)
	s.newTerm()
	s.expectTwoHolders()
}

func TestASplitIsKeptThroughAnother(t *testing.T) {
	t.Parallel()
	s := missSplit(t, 1, 1, 1)
	s.cutAt(2)
	for range 20 {
		s.put(1, 0, bound)
	}
	s.expectTwoHolders()
}

func TestASplitIsKeptThroughARemoval(t *testing.T) {
	t.Parallel()
	s := missSplit(t, 1, 1, 2)
	s.quorum(1, 3, 4)
	s.expectTwoHolders()
}

func TestASplitIsKeptThroughARemovalAndANewTerm(t *testing.T) {
	t.Parallel()
	s := missSplit(t, 1, 1, 2)
	s.quorum(3, 1, 4)
	s.expectTwoHolders()
}

func TestAWriteFindsASecondGroupThatItsNodeHasNotHeardOf(t *testing.T) {
	t.Parallel()
	s := newScript(t, 2, 1, 1)
	s.move(0, 1, 3, 4)
	s.cutAt(2)
	s.move(0, 2, 3, 4)
	hear := s.drop(groupLocations, 2)
	s.crash(s.byID[2])
	s.boot(s.byID[2], false)
	s.sleep(3 * time.Second)
	hear()
	s.network.censor(func(to *machine, m wire.Message) bool { // those that are sent now and then, unasked
		locate, is := m.(*wire.Locate)
		return is && locate.Alone
	})
	o := s.clients.workload.blank()
	o.then = []step{s.clients.workload.put(o, 0), s.clients.workload.put(o, 3)}
	s.clients.send(s.byID[2].process, o, func() {})
	s.expect(bound, s.clients.idle)
	if o.err != nil {
		t.Fatal(o)
	}
}
