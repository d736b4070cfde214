package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// ledByOne is a layout on five nodes in which node 1 leads.
func ledByOne(voters, readers plan.Nodes) plan.Layout {
	return plan.Layout{Protocol: plan.Subset, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4, 5}, Voters: voters, Readers: readers}
}

func (s *script) usersReplica(id plan.NodeID) *replica.Replica {
	replicas := s.byID[id].process.host.Replicas()
	return replicas[len(replicas)-1]
}

// changingVoters returns a cluster whose leader, node 1, has been told to change its voters.
func changingVoters(t *testing.T, from, to, readers plan.Nodes) *script {
	s := newScript(t, 1, 1, 1, 1, 1)
	s.aim(keyName(0), ledByOne(from, readers))
	s.sleep(3 * time.Second)
	s.put(1, 0, bound)
	s.sleep(time.Second)
	s.aim(keyName(0), ledByOne(to, readers))
	return s
}

// Of the voters 1, 2 and 4, only node 1 fails. But the group is in a joint configuration with node 3, which has restarted.
func TestAGroupThatIsDownInAChangeOfVotersNamesThemAll(t *testing.T) {
	t.Parallel()
	without, with := plan.Nodes{1, 2, 4}, plan.Nodes{1, 2, 3}
	for name, story := range map[string]struct{ from, to, readers plan.Nodes }{
		"it is leaving": {with, without, plan.Nodes{1}},
		// The change is committed, so it counts. It is not applied, as the reader lacks it.
		"it is joining": {without, with, plan.Nodes{1, 5}},
	} {
		t.Run(name, func(t *testing.T) {
			s := changingVoters(t, story.from, story.to, story.readers)
			leader := s.usersReplica(1)
			mend := s.network.censor(func(to *machine, m wire.Message) bool {
				left := slices.Equal(leader.Newest().Voters, story.to) && len(leader.Newest().Outgoing) == 0
				return is[*wire.Raft](m) && (left || to.disk.id == 5)
			})
			s.sleep(100 * time.Millisecond)
			s.startPuts(1, 0) // its entry tells the others what is committed
			s.sleep(100 * time.Millisecond)
			s.crash(s.byID[1])
			s.crash(s.byID[3])
			mend()
			s.bootAll(3)
			for range 10 {
				s.sleep(time.Second)
				s.excuse(1)
			}
			for _, id := range []plan.NodeID{2, 4} {
				reported, _ := s.byID[id].process.host.Report(keys.Users, 1)
				if b := reported[0].Blocker; !b.Equal(plan.Blocker{Kind: plan.DiskCheck, Nodes: plan.Nodes{1}}) {
					t.Errorf("node %d says that it waits for %v", id, b)
				}
				if p := reported[0].Electing(); !slices.Equal(p.Voters, story.to) || !slices.Equal(p.Outgoing, story.from) {
					t.Errorf("node %d says that the voters are %v and %v", id, p.Voters, p.Outgoing)
				}
			}
			s.giveUp(1)
			s.put(2, 0, 2*bound)
			s.checkAnswers()
		})
	}
}

// That wait is needed, though a majority of the new voters has run throughout and knows that the change is committed.
// Entries that follow it can be committed with it, by the old voters alone.
func TestAnOutgoingVotersOldDiskLosesNoWrite(t *testing.T) {
	t.Parallel()
	s := changingVoters(t, plan.Nodes{1, 2, 3}, plan.Nodes{1, 2, 4}, plan.Nodes{1})
	old, leader := s.byID[3].disk.clone(), s.usersReplica(1)
	s.sleep(5 * time.Millisecond)
	joint := leader.Log().Last().Index
	if len(leader.Newest().Outgoing) == 0 {
		t.Fatal("the change has not been proposed")
	}
	holdAcks := true
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		r, ok := m.(*wire.Raft)
		if !ok || to.disk.id == 3 {
			return false
		}
		if to.disk.id == 1 {
			holdAcks = holdAcks && r.Index <= joint
			return holdAcks
		}
		return len(r.Entries) > 0 && r.Entries[len(r.Entries)-1].GetIndex() > joint
	})
	put := s.startPuts(1, 0)
	s.expect(bound, s.clients.idle)
	s.sleep(100 * time.Millisecond)
	if put.err != nil {
		t.Fatal(put)
	}
	for _, id := range []plan.NodeID{2, 4} {
		if r := s.usersReplica(id); r.Log().Last().Index != joint || len(r.State().Plan.Outgoing) == 0 {
			t.Fatalf("node %d should have applied the change, and have nothing after it", id)
		}
	}
	s.crash(s.byID[1])
	s.crash(s.byID[3])
	mend()
	s.byID[3].disk = old
	s.byID[3].disk.unseen = true
	s.bootAll(3)
	for range 10 {
		s.sleep(time.Second)
		s.excuse(1)
	}
	if o := s.tryGet(2); o.err == nil {
		t.Errorf("answered while the only node that has the write was away: %v", o)
	}
	s.bootAll(1)
	s.sleep(5 * time.Second)
	s.giveUp(3) // node 1 has found its disk old
	s.sleep(5 * time.Second)
	if o := s.tryGet(2); o.err != nil {
		t.Error(o)
	}
	s.checkAnswers()
}
