package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// These are the ways for a closing to be broken that seeds seldom find. The ledger judges them, as it does any run.

// replaceUnawares holds up all that node 1 sends until the others have begun to elect its successor. From now on it
// hears only heartbeats, and the messages that pass.
func (s *script) replaceUnawares(passes func(any) bool) {
	s.network.censor(func(to *machine, m wire.Message) bool {
		return to.disk.id == 1 && !is[*wire.Heartbeat](m) && !passes(m)
	})
	mend := s.network.disturb(&linkFault{lanes: allLanes, holds: true}, func(from, _ int) bool { return from == 0 })
	s.tripwire = tripwire{trip: func(*machine) { s.after(0, mend) }, cue: func(happening any) bool {
		m, ok := happening.(*wire.Raft)
		return ok && raftpb.MessageType(m.Type) == raftpb.MsgVote
	}}
}

// atEachPhase plays a story about three voters several times, starting at different points between their heartbeats.
func atEachPhase(t *testing.T, story func(*testing.T, *script)) {
	for phase := range 10 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			s := newScript(t, 1, 1, 1)
			s.systemOn(1)
			s.quorum(1, 2, 3)
			s.sleep(time.Duration(phase) * 10 * time.Millisecond)
			story(t, s)
		})
	}
}

func TestALeaderThatHasToldItsBoundClosesNothingMore(t *testing.T) {
	t.Parallel()
	atEachPhase(t, func(t *testing.T, s *script) {
		told := false
		s.replaceUnawares(func(m any) bool {
			told = told || is[*wire.Depose](m)
			return is[*wire.Depose](m)
		})
		s.sleep(2 * time.Second)
		if s.put(2, 0, bound); !told {
			t.Error("the old leader was not asked")
		}
	})
}

// The successor has its bound from the incoming voters alone, while an outgoing one goes on granting.
func TestALeaderNeedsACeilingFromTheVotersInItsTail(t *testing.T) {
	t.Parallel()
	replaceAmidAChange(newScript(t, 1, 1, 1, 1, 1)) // whoever wins
	for phase := range 5 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			s := newScript(t, 1, 1, 1, 1, 1)
			s.sleep(time.Duration(phase) * 20 * time.Millisecond)
			reached := false
			s.network.censor(func(to *machine, message wire.Message) bool {
				switch m := message.(type) {
				case *wire.Heartbeat:
					reached = reached || to.disk.id == 1 && s.grantsPastTheSuccessor(&m.Lease)
				case *wire.Raft: // a candidate in any group refuses node 1's session, so node 2 must never be one
					return raftpb.MessageType(m.Type) == raftpb.MsgPreVoteResp && to.disk.id != 3
				}
				return false
			})
			if replaceAmidAChange(s); !reached {
				t.Error("no outgoing voter granted the old leader a ceiling above its successor's first stamp")
			}
		})
	}
}

// replaceAmidAChange replaces node 1 as it proposes to go from the voters 1, 2 and 3 to 1, 4 and 5. The outgoing ones
// hear no request to refuse its session.
func replaceAmidAChange(s *script) {
	all := plan.Nodes{1, 2, 3, 4, 5}
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: plan.Nodes{1, 2, 3}})
	s.sleep(3 * time.Second)
	s.network.censor(func(to *machine, m wire.Message) bool {
		if heartbeat, ok := m.(*wire.Heartbeat); ok && to.disk.id <= 3 {
			heartbeat.Lease.Evict = nil
		}
		return false
	})
	s.tripwire.cue = func(happening any) bool {
		m, ok := happening.(*wire.Raft)
		return ok && len(m.Entries) > 0 && m.Entries[0].GetType() == raftpb.EntryConfChangeV2
	}
	s.tripwire.trip = func(*machine) { s.after(0, func() { s.replaceUnawares(func(any) bool { return false }) }) }
	s.aim(keyName(0), plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: plan.Nodes{1, 4, 5}})
	s.sleep(3 * time.Second)
	s.put(2, 0, bound)
}

// grantsPastTheSuccessor reports whether a grant to node 1 would let it close what node 3 has since committed, if it went
// by the voters of its applied plan alone.
func (s *script) grantsPastTheSuccessor(grant *wire.Lease) bool {
	if len(s.dataReplicas(3)) == 0 {
		return false
	}
	old, next := s.dataReplicas(1)[0], s.dataReplicas(3)[0].State()
	return old.Leader() == 1 && !old.State().Plan.Voters.Has(4) && next.Closer.Node == 3 &&
		grant.Refused < old.State().Closer.Session && grant.Ceiling > next.Closed
}

func TestAPowerCutForgetsNoCeilingThatWasGranted(t *testing.T) {
	t.Parallel()
	atEachPhase(t, func(t *testing.T, s *script) {
		for _, m := range s.machines {
			m.stuckTill, m.wallError = s.now+500*time.Millisecond, time.Hour
		}
		s.sleep(450 * time.Millisecond)
		for _, m := range s.machines {
			s.crash(m)
			m.wallError = 0
			s.boot(m, false)
		}
		s.expect(5*time.Second, s.settled)
		s.put(2, 0, bound)
	})
}

// Only node 1 has heard of the revision, and it is cut off.
func TestSilenceDoesNotMakeARevisionAFutureOne(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1)
	s.lose(func(from, to int) bool { return from == 0 || to == 0 })
	p := s.byID[1].process
	p.jumpClock(time.Hour)
	s.put(1, 0, bound)
	read := s.start(2, func(o *operation) []step {
		o.at = s.clients.history[0].result.Revision
		return []step{s.clients.workload.get(0)}
	})
	if s.expect(10*time.Second, s.clients.idle); !errors.Is(read.err, kv.ErrUnavailable) {
		t.Error(read)
	}
}
