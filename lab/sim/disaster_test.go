package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// recoverFrom runs a recovery, in which the given machines are lost, and returns the spans that it rebuilt.
func (s *script) recoverFrom(lost ...*machine) []recovery.Span {
	s.t.Helper()
	if s.loss == nil {
		s.loss = newLoss(s.clients)
	}
	for _, m := range lost {
		s.crash(m)
		m.disk.lost = true
	}
	s.loss.spans = nil
	if newNemesis(s.operator, s.clients).recoverAsOperators(s.givingUp(), 1); s.failure != nil {
		s.t.Fatal(s.failure)
	}
	var spans []recovery.Span
	for _, span := range s.loss.spans { // an operator who is interrupted, and runs it again, is told some twice
		same := func(told recovery.Span) bool { return told.Keys == span.Keys && told.From == span.From }
		if !slices.ContainsFunc(spans, same) {
			spans = append(spans, span)
		}
	}
	return spans
}

func TestARecoveryEndsTheWaitForASiteThatNeverReturnsFromAPowerCut(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	for _, m := range s.machines {
		s.crash(m)
	}
	s.boot(s.byID[1], false)
	s.boot(s.byID[2], false)
	s.sleep(10 * time.Second)
	if leader, _ := s.leaderOf(keyName(0)); leader != nil {
		t.Fatal("the restarted voters did not wait for the third")
	}
	if spans := s.recoverFrom(s.byID[3]); len(spans) > 0 {
		t.Errorf("the groups had their majorities, and yet %+v were rebuilt", spans)
	}
	s.put(2, 0, bound)
}

func TestAGroupIsRecoveredTwice(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.move(0, 1, 2, 3, 4, 5)
	s.put(5, 0, bound)
	s.recoverFrom(s.byID[1], s.byID[2], s.byID[3])
	s.put(4, 1, bound)
	s.sleep(2 * time.Second)
	s.recoverFrom(s.byID[4])
	s.put(5, 2, bound)
	for key, k := range s.loss.keys {
		if len(k.lost) > 0 {
			t.Errorf("key %d has lost %v", key, k.lost)
		}
	}
}

func TestAFrozenGroupMayHaveBeenMergedByANeighbourThatIsLost(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.cutAt(2)
	all := plan.Nodes{1, 2, 3, 4, 5}
	for key, voters := range []plan.Nodes{0: {1, 2, 3}, 2: {3, 4, 5}} {
		s.expect(5*time.Second, s.settled)
		s.aim(keyName(key), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: all, Voters: voters})
		s.sleep(time.Second)
	}
	s.expect(5*time.Second, s.settled)
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() == plan.FirstGroup && to.disk.id > 3
	})
	s.order(func(done func(error)) { s.byID[1].process.host.Merge(keyName(3), done) })
	s.put(1, 3, bound)
	for _, id := range all[:3] {
		s.crash(s.byID[id])
	}
	mend()
	s.recoverFrom(s.byID[1], s.byID[2], s.byID[3])
	if !s.loss.flagged(3, s.clients.history[0].result.Revision) {
		t.Errorf("a write to key d is lost, and the recovery said %+v", s.loss.spans)
	}
	s.put(4, 3, bound)
}

func TestSurvivorsOnEitherSideOfASplitEachGiveAHalf(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.move(0, 1, 2, 3, 4, 5)
	s.put(1, 3, bound)
	s.sleep(time.Second)
	s.crash(s.byID[4])
	s.crash(s.byID[5])
	s.cutAt(2)
	for range 20 { // more log than is kept for node 4, which will get the left half by snapshot
		s.put(1, 0, bound)
	}
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		about, ok := m.(wire.ToGroup)
		return ok && about.GroupID() > plan.FirstGroup && to.disk.id == 4
	})
	s.boot(s.byID[4], false)
	s.sleep(5 * time.Second)
	for id := range plan.NodeID(3) {
		s.crash(s.byID[id+1])
	}
	mend()
	s.boot(s.byID[5], false)
	spans := s.recoverFrom(s.byID[1], s.byID[2], s.byID[3])
	if len(spans) != 3 || spans[1].From != 4 || spans[2].From != 5 || spans[2].Keys.Start != keyName(2) {
		t.Fatalf("the spans are %+v", spans)
	}
	s.put(4, 3, bound)
	if lost := slices.Concat(s.loss.keys[0].lost, s.loss.keys[3].lost); len(lost) > 0 {
		t.Errorf("%v is lost", lost)
	}
	merged := errors.New("the halves have not been merged again")
	p := s.byID[4].process
	p.input(func() { p.host.Merge(keyName(3), func(err error) { merged = err }) })
	s.expect(10*time.Second, func() error { return merged })
}

func TestASealedReplicaStillReplaysItsSplitsAfterACrash(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.scenario.segmentBytes = 1 << 30 // so that the store is never flushed, and a restart replays everything
	s.crash(s.byID[3])
	s.boot(s.byID[3], false)
	s.expect(5*time.Second, s.allServe)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.put(3, 3, bound)
	p, sealed := s.byID[3].process, errors.New("the first group is not sealed")
	seal := &recovery.Request{Seal: []recovery.Seal{{Group: plan.FirstGroup, Term: group.NextEra(0)}}}
	s.crash(s.byID[1])
	s.crash(s.byID[2])
	p.input(func() { p.host.Assist(seal, func(_ *recovery.Report, err error) { sealed = err }) })
	s.expect(time.Second, func() error { return sealed })
	s.crash(s.byID[3])
	s.boot(s.byID[3], false)
	s.recoverFrom(s.byID[1], s.byID[2])
	if lost := s.loss.keys[3].lost; len(lost) > 0 {
		t.Errorf("%v is lost", lost)
	}
}

func TestADisasterReplaysExactly(t *testing.T) {
	t.Parallel()
	count := max(*seedsFlag, share()/50, 1)
	once, again := runMany(RunDisaster, *firstFlag, count), runMany(RunDisaster, *firstFlag, count)
	for i := range min(len(once), len(again)) {
		if once[i].Fingerprint != again[i].Fingerprint {
			t.Errorf("seed %d ran differently the second time", once[i].Seed)
		}
	}
}

// Both groups start again at one revision, which is further ahead than the ceiling on the survivor's disk.
func TestARestartJustAfterARecoveryRepeatsNoStamp(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.systemOn(1)
	s.move(0, 1, 2, 3)
	s.cutAt(2)
	s.expect(5*time.Second, s.settled)
	survivor, wrote := s.byID[1], false
	s.tripwire = tripwire{
		cue: func(happening any) bool { return is[*group.Lead](happening) && len(s.loss.spans) > 0 },
		trip: func(*machine) {
			s.startPuts(1, 0)
			s.after(50*time.Millisecond, func() {
				s.crash(survivor)
				s.boot(survivor, false)
			})
			s.after(200*time.Millisecond, func() { s.startPuts(1, 3) })
			wrote = true
		},
	}
	s.recoverFrom(s.byID[2], s.byID[3])
	if s.put(1, 0, 2*bound); !wrote || len(s.witness.versions[0]) != 3 || len(s.witness.versions[3]) != 2 {
		t.Errorf("the keys have %v", s.witness.versions)
	}
}
