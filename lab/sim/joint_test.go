package sim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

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

// Node 1 commits a plan that gives node 4 a vote, and hands over to it. Nodes 2 and 3 elect node 4, but do not hear that
// the plan is committed. Node 1 acknowledges a write and forgets it, so node 4 must not go on to commit that.
func TestAnOldDiskLosesNoWriteOfANewVoterThatLeads(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1, 1, 1)
	s.systemOn(5, 6, 7)
	layout := plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: plan.Nodes{1, 2, 3, 4}, Voters: plan.Nodes{1, 2, 3}}
	s.aim(keyName(0), layout)
	s.sleep(3 * time.Second)
	s.put(4, 0, bound)
	s.sleep(time.Second)

	old := s.byID[1].disk.clone()
	layout.Leader, layout.Voters = 4, plan.Nodes{1, 3, 4}
	s.aim(keyName(0), layout)
	s.sleep(time.Millisecond)
	joint := s.usersReplica(1).Log().Last().Index
	// Only node 4 hears of node 1's later syncs, and so could tell that its disk is old.
	unmute := s.lose(func(from, to int) bool { return from == s.byID[1].index && to != s.byID[4].index })
	uninformed := plan.Nodes{2, 3}
	inform := s.network.censor(func(to *machine, m wire.Message) bool {
		r, ok := m.(*wire.Raft)
		later := ok && raftpb.MessageType(r.Type) == raftpb.MsgApp && r.Index >= joint
		return uninformed.Has(to.disk.id) && (later || is[*wire.Notice](m) || is[*wire.DirectAck](m))
	})
	s.sleep(150 * time.Millisecond)
	s.startPuts(4, 0)
	s.sleep(60 * time.Millisecond)
	if r := s.usersReplica(4); !r.Leads() || r.Log().Last().Index <= joint+1 || s.usersReplica(1).Log().Last() != r.Log().Last() {
		t.Fatal("node 4 should lead, and node 1 should have its write")
	}

	s.crash(s.byID[1])
	s.byID[1].disk = old
	s.byID[1].disk.unseen = true
	rejoin := s.sever(4)
	allowElections := s.network.censor(func(_ *machine, m wire.Message) bool {
		r, ok := m.(*wire.Raft)
		return ok && raftpb.MessageType(r.Type) == raftpb.MsgPreVote
	})
	unmute()
	s.bootAll(1)
	s.sleep(2500 * time.Millisecond)
	if s.usersReplica(1).RollbackCheck().Asking() {
		t.Error("node 1 waits for node 4, though every old voter has reported")
	}

	mend := s.sever(1)
	rejoin()
	uninformed = plan.Nodes{2}
	s.sleep(2 * time.Second)
	s.tryGet(4) // if this shows the write, so must every later read
	s.crash(s.byID[3])
	s.crash(s.byID[4])
	s.sleep(100 * time.Millisecond)
	mend()
	inform()
	allowElections()
	s.sleep(5 * time.Second)
	s.tryGet(2)
	s.bootAll(3, 4)
	s.sleep(5 * time.Second)
	s.giveUp(1) // node 4 has found its disk old
	s.sleep(5 * time.Second)
	if o := s.tryGet(2); o.err != nil {
		t.Error(o)
	}
	s.checkAnswers()
}
