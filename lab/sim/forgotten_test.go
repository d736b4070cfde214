package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Node 3 boots and makes a write, and the power fails before any peer has saved that it booted. Its disk is
// then replaced by a copy from before that boot, so its next boot starts from the same count of syncs.
func TestAnOldDiskReusesNoRequestID(t *testing.T) {
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 20 * time.Millisecond {
		s := newScript(t, 3)
		s.ownedBy(1, 2, 3)
		m := s.byID[3]
		s.crash(m)
		old := m.disk.clone()
		s.sleep(time.Second + delay)
		s.bootAll(3)
		for !m.process.host.Serving() {
			s.sleep(time.Millisecond)
		}
		o := s.clients.workload.blank()
		o.then = []step{s.clients.workload.put(o, 0)}
		s.clients.send(m.process, o, func() {
			s.after(0, func() {
				for _, each := range s.machines {
					s.crash(each)
				}
			})
		})
		s.expect(bound, s.clients.idle)
		s.sleep(time.Second)
		m.disk = old
		m.disk.unseen = true
		s.bootAll(1, 2, 3)
		s.sleep(3 * time.Second)
		s.put(3, 0, bound)
		if o := s.tryGet(1); o.err != nil {
			t.Error(o)
		}
		s.checkAnswers()
	}
}

// excuse tells the nodes that are waiting for a member that its machine has an empty disk.
func (s *script) excuse(id plan.NodeID) {
	for _, m := range s.machines {
		if p := m.process; p != nil && p.host.Status().Awaited.Has(id) {
			p.input(func() { p.host.ExcuseEmpty(id) })
		}
	}
}

// Node 3 has caught up with the left half of a split alone when the power fails, and node 1 loses its disk.
func TestAVoterThatSkippedASplitVotesBesideAnEmptyDisk(t *testing.T) {
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.crash(s.byID[3])
	s.cutAt(2)
	for range 10 { // more log than is kept for node 3
		s.put(1, 0, bound)
	}
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() > plan.FirstGroup && to.disk.id == 3
	})
	s.bootAll(3)
	s.expect(5*time.Second, func() error {
		if replicas := s.byID[3].process.host.Replicas(); len(replicas) != 1 || replicas[0].State().Span.End != keyName(2) {
			return errors.New("node 3 does not have the left half alone")
		}
		return nil
	})
	s.sleep(time.Second)
	for _, m := range s.machines {
		s.crash(m)
	}
	mend()
	s.bootAll(2, 3)
	s.sleep(time.Second)
	s.excuse(1)
	s.sleep(10 * time.Second)
	s.put(2, 0, bound)
	s.put(2, 3, bound)
}

// Two of the three voters are in one site, so they are not in a majority of the sites without the third.
func TestProbationEndsBesideASiteWithAnEmptyDisk(t *testing.T) {
	s := newScript(t, 2, 1)
	s.move(0, 1, 2, 3)
	for _, m := range s.machines {
		s.crash(m)
	}
	s.bootAll(1, 2)
	s.sleep(time.Second)
	s.excuse(3)
	s.expect(10*time.Second, func() error {
		if len(s.leaders()) == 0 {
			return errors.New("no group has a leader")
		}
		return nil
	})
}
