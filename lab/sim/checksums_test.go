package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	reported "github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// fragile is a key that the witness does not watch, so that only the checksums can find its damage.
var fragile = keys.User("a-fragile")

// newCheckedScript returns a script in which the nodes, each in its own site, hold fragile under a layout.
func newCheckedScript(t *testing.T, layout plan.Layout) *script {
	s := newScript(t, slices.Repeat([]int{1}, len(layout.Replicas))...)
	s.checks.damaged = true
	s.aim(fragile, layout)
	s.sleep(time.Second)
	s.expect(5*time.Second, s.settled)
	s.do(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(fragile), Value: []byte("sound")})
	s.expect(5*time.Second, s.settled)
	return s
}

func everyoneReads(leader plan.NodeID, all ...plan.NodeID) plan.Layout {
	return plan.Layout{Protocol: plan.Rowaa, Leader: leader, Replicas: all, Voters: all, Readers: all}
}

// do runs an operation outside the history that is checked.
func (s *script) do(through plan.NodeID, op kv.Op) (answer kv.Answer) {
	s.t.Helper()
	p, outcome := s.byID[through].process, errors.New("there is no answer")
	p.request(&kv.Txn{Then: []kv.Op{op}}, func(result kv.Result, err error) {
		if outcome = err; err == nil {
			answer = result.Ops[0].Answer
		}
	})
	s.expect(bound, func() error { return outcome })
	return answer
}

// expectValue reads a range, since the store caches single keys and damage does not reach the cache.
func (s *script) expectValue(through plan.NodeID, want string) {
	s.t.Helper()
	latest := s.do(through, kv.Op{Span: keys.Prefix(fragile)}).Records[0]
	// Any replica may answer a read of the past, with no lease and no word from the others.
	past := s.do(through, kv.Op{Span: keys.Prefix(fragile), Query: &kv.Query{Revision: latest.Modified}}).Records[0]
	if string(latest.Value) != want || string(past.Value) != want {
		s.t.Fatalf("node %d reads %q, and %q at a revision, not %q", through, latest.Value, past.Value, want)
	}
}

// alter changes the value of fragile in a node's store, and drops the row's sum. So only a comparison of replicas can
// find it, as with a row from before sums, or one that a bug has made.
func (s *script) alter(id plan.NodeID) {
	s.t.Helper()
	s.rewrite(id, func(r *kv.Record) { r.Value, r.Sum = fmt.Append(nil, "damaged ", id), 0 })
}

// rewrite changes the newest row of fragile in a node's store, but not in its cache.
func (s *script) rewrite(id plan.NodeID, change func(*kv.Record)) {
	s.t.Helper()
	store := s.byID[id].process.store
	record, _, err := store.Get(fragile, s.fragileReplica(id).State().Closed)
	change(&record)
	if err := errors.Join(err, store.Put(record)); err != nil {
		s.t.Fatal(err)
	}
	s.byID[id].process.host.SaveStates() // or a restart would replay the put, and so mend it
	s.byID[id].process.flushStore()
}

func (s *script) fragileReplica(id plan.NodeID) *replica.Replica {
	for p, r := range s.replicas() {
		if p.id == id && r.State().Span.Contains(fragile) {
			return r
		}
	}
	return nil
}

func (s *script) checkPeriodically() {
	s.checks.interval = time.Second
	for _, m := range s.machines {
		if p := m.process; p != nil {
			p.input(func() { p.host.SetCheckInterval(s.checks.interval) })
		}
	}
}

// diverge has a damaged node found out, and keeps snapshots from it until mend is called.
func (s *script) diverge(id plan.NodeID) (mend func()) {
	s.t.Helper()
	mend = s.drop(snapshotOffers, id)
	s.checkPeriodically()
	s.expect(5*time.Second, func() error {
		if !s.fragileReplica(id).State().Diverged {
			return fmt.Errorf("node %d has not diverged", id)
		}
		return nil
	})
	s.endChecks()
	return mend
}

func (s *script) expectRebuilt(id plan.NodeID) {
	s.t.Helper()
	if !s.checkEveryGroup(10*time.Second, 0) {
		s.t.Fatal(s.failure)
	}
	s.expect(5*time.Second, s.settled)
	s.expectValue(id, "sound")
}

func TestADamagedReplicaStopsServingAndIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, victim := range map[string]plan.NodeID{"the leader": 1, "a follower": 3} {
		t.Run(name, func(t *testing.T) {
			s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
			s.alter(victim)
			s.expectValue(victim, fmt.Sprint("damaged ", victim))
			mend := s.diverge(victim)
			s.expectValue(victim, "sound")
			s.put(victim, 0, bound)

			s.crash(s.byID[victim])
			s.boot(s.byID[victim], false)
			s.expect(5*time.Second, s.allServe)
			if !s.fragileReplica(victim).State().Diverged {
				t.Fatal("a restart put the diverged replica back in use")
			}
			s.expectValue(victim, "sound")

			mend()
			s.expectRebuilt(victim)
			s.expectEvidence(victim, 2)
		})
	}
}

// expectEvidence checks that two nodes have written out the same entry, and that just one line differs.
func (s *script) expectEvidence(damaged, sound plan.NodeID) {
	s.t.Helper()
	for name, file := range s.byID[sound].evidence {
		if other := s.byID[damaged].evidence[name]; other != nil {
			theirs := strings.Split(other.String(), "\n")
			differing := slices.DeleteFunc(strings.Split(file.String(), "\n"), func(line string) bool {
				return slices.Contains(theirs, line)
			})
			if len(differing) != 1 || !strings.Contains(differing[0], keys.Bare(fragile)) {
				s.t.Errorf("the evidence differs in %q", differing)
			}
			return
		}
	}
	s.t.Error("the nodes have kept no evidence of the same entry")
}

// The group has no leader without the diverged replica, which must be rebuilt before it may vote.
func TestADivergedReplicaDoesNotVoteAndNeedsNoLeader(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.alter(3)
	mend := s.diverge(3)
	s.sleep(time.Second)
	s.crash(s.byID[1])
	s.sleep(3 * time.Second)
	if s.fragileReplica(2).Leads() {
		t.Fatal("node 2 was elected with the vote of a diverged replica")
	}
	mend()
	s.sleep(5 * time.Second)
	s.expectValue(3, "sound")
	s.put(3, 0, bound)
}

// Node 3 votes for node 2, and only then hears that the comparison is stable. Node 2 can commit nothing without it, and
// its snapshot is too old until it has applied the comparison too.
func TestAVoterThatDivergesJustAfterItsVoteIsRebuilt(t *testing.T) {
	t.Parallel()
	all := plan.Nodes{1, 2, 3}
	s := newCheckedScript(t, plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: all})
	s.alter(3)
	first, second, voter := s.fragileReplica(1), s.fragileReplica(2), s.fragileReplica(3)
	var late *wire.Notice
	mend := s.network.censor(func(to *machine, m wire.Message) bool {
		if !first.State().Comparison.Troubled() {
			return false
		}
		switch m := m.(type) {
		case *wire.Notice:
			if m.Group == first.State().ID && m.Stable == first.State().Applied.Index {
				late = m
				return true
			}
		case *wire.Raft:
			kind := raftpb.MessageType(m.Type)
			return m.Group == first.State().ID && (kind == raftpb.MsgApp || kind == raftpb.MsgPreVote && to == s.byID[2])
		}
		return false
	})
	s.checkPeriodically()
	for late == nil && s.now < time.Minute {
		s.sleep(time.Millisecond)
	}
	s.endChecks()
	s.crash(s.byID[1])
	s.sleep(2 * time.Second)
	s.byID[3].process.onReplica(voter, func() { voter.Receive(1, late) })
	s.sleep(100 * time.Millisecond)
	if second.Leadership() == nil || second.State().Comparison.Troubled() || !voter.State().Diverged {
		t.Fatalf("node %d leads, node 2 has applied %v, and node 3 %v", second.Leader(), second.State().Applied, voter.State().Applied)
	}
	mend()
	s.sleep(5 * time.Second)
	s.expectValue(3, "sound")
	s.put(3, 0, bound)
}

// Only the leader and the damaged replica have a write, so the rebuilding must not cost the latter its log.
func TestARebuiltReplicaKeepsTheEntriesThatItAcknowledged(t *testing.T) {
	t.Parallel()
	all := plan.Nodes{1, 2, 3}
	s := newCheckedScript(t, plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: all, Voters: all})
	s.alter(3)
	// Node 3 does not hear that the comparison is stable, and node 2 gets no entry after it.
	compared := func() bool { return s.fragileReplica(1).State().Comparison.Troubled() }
	unaware := s.network.censor(func(to *machine, m wire.Message) bool {
		raft, isRaft := m.(*wire.Raft)
		appends := isRaft && raftpb.MessageType(raft.Type) == raftpb.MsgApp
		return compared() && (to == s.byID[3] && is[*wire.Notice](m) || to == s.byID[2] && appends)
	})
	s.checkPeriodically()
	for !compared() && s.now < time.Minute {
		s.sleep(time.Millisecond)
	}
	s.endChecks()
	s.do(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(fragile + "2"), Value: []byte("acknowledged")})
	s.crash(s.byID[1])
	if s.fragileReplica(3).State().Diverged || s.fragileReplica(2).Log().Last() == s.fragileReplica(3).Log().Last() {
		t.Fatal("the script has not left the write with node 3 alone")
	}
	// Neither of the two may be elected until node 3 has been rebuilt.
	elections := s.drop(raftMessages)
	unaware()
	s.expect(10*time.Second, func() error {
		if s.byID[3].process.events(reported.Diverged) == 0 || s.fragileReplica(3) == nil ||
			s.fragileReplica(3).State().Diverged {
			return errors.New("node 3 has not been rebuilt")
		}
		return nil
	})
	elections()
	s.sleep(3 * time.Second)
	s.expectValue(3, "sound")
	if got := s.do(2, kv.Op{Span: keys.Point(fragile + "2")}).Records; len(got) != 1 {
		t.Error("an acknowledged write is lost")
	}
}

func TestLearnersOutvoteADamagedSoleVoter(t *testing.T) {
	t.Parallel()
	one, all := plan.Nodes{1}, plan.Nodes{1, 2, 3}
	s := newCheckedScript(t, plan.Layout{Protocol: plan.Owner, Leader: 1, Replicas: all, Voters: one, Readers: one})
	s.alter(1)
	s.diverge(1)()
	s.expectRebuilt(1)
}

func TestWithNoMajorityNoReplicaIsReplaced(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.scenario.logBytes = 1 << 20 // so that node 3 will catch up from the leader's log
	s.crash(s.byID[1])
	s.boot(s.byID[1], false)
	s.expect(10*time.Second, s.settled)
	s.alter(2)
	s.crash(s.byID[3])
	s.checkPeriodically()
	s.sleep(5 * time.Second)
	for _, id := range []plan.NodeID{1, 2} {
		blocker, status := s.fragileReplica(id).Blocker(), s.byID[id].process.status()
		if blocker.Kind != plan.Dispute || !slices.Equal(blocker.Nodes, plan.Nodes{1, 2}) || status.Events.Total(reported.Diverged) > 0 {
			t.Fatalf("node %d waits for %+v, after %d divergences", id, blocker, status.Events.Total(reported.Diverged))
		}
		if files := len(s.byID[id].evidence); files != 1 {
			t.Errorf("node %d has %d files of evidence", id, files)
		}
	}
	s.expectEvidence(2, 1)

	s.boot(s.byID[3], false) // which settles it
	s.expectRebuilt(2)
}

// A new replica agrees with whichever sent its snapshot. Here that is the damaged one.
func TestAReplicaMadeDuringADisputeDoesNotSettleIt(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.alter(1)
	s.crash(s.byID[3])
	for range 10 { // more log than is kept for node 3
		s.put(1, 0, bound)
	}
	s.checkPeriodically()
	s.sleep(3 * time.Second)
	s.boot(s.byID[3], false)
	s.sleep(10 * time.Second)
	if s.byID[3].process.events(reported.SnapshotInstalled) == 0 {
		t.Fatal("the script has not had node 3 catch up by snapshot")
	}
	if found := s.fragileReplica(2).State().Comparison; len(found.Disputed) != 3 || len(found.Outvoted) > 0 {
		t.Fatalf("the checks have found %+v", found)
	}
	for id := range plan.NodeID(3) {
		if !s.fragileReplica(id + 1).State().InDispute(id + 1) {
			t.Errorf("node %d goes on serving", id+1)
		}
	}

	s.endChecks()
	if !s.checkEveryGroup(15*time.Second, 2) {
		t.Fatal(s.failure)
	}
	s.expectValue(2, "sound")
	s.expectRebuilt(1)
	s.expectRebuilt(3)
}

// expectWait fails if the group of fragile serves anything through some nodes.
func (s *script) expectWait(through ...plan.NodeID) {
	s.t.Helper()
	open := 0
	for _, id := range through {
		p, past := s.byID[id].process, &kv.Query{Revision: s.fragileReplica(id).State().LastWrite}
		for i, op := range [...]kv.Op{
			{Span: keys.Prefix(fragile)}, {Span: keys.Prefix(fragile), Query: past}, {Kind: kv.OpPut, Span: keys.Point(fragile + "2")},
		} {
			open++
			p.request(&kv.Txn{Then: []kv.Op{op}}, func(_ kv.Result, err error) {
				if open--; !errors.Is(err, kv.ErrUnavailable) && !errors.Is(err, kv.ErrUnknown) {
					s.t.Errorf("node %d ends request %d with error %v, though the replicas are known to differ", id, i, err)
				}
			})
		}
	}
	s.expect(time.Minute, func() error {
		if open > 0 {
			return fmt.Errorf("%d requests have not ended", open)
		}
		return nil
	})
}

// trust has an operator settle a dispute for a sound node.
func (s *script) trust(id plan.NodeID) {
	s.t.Helper()
	s.endChecks()
	if !s.checkEveryGroup(15*time.Second, id) {
		s.t.Fatal(s.failure)
	}
	for _, m := range s.machines {
		if got := s.do(m.disk.id, kv.Op{Span: keys.Prefix(fragile)}).Records[0].Value; string(got) != "sound" {
			s.t.Errorf("node %d reads %q", m.disk.id, got)
		}
	}
	s.put(id, 0, bound)
}

func TestAGroupInDisputeWaits(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.alter(1)
	s.alter(3)
	s.checkPeriodically()
	s.sleep(3 * time.Second)
	s.expectWait(1, 2, 3)
	s.crash(s.byID[3])
	s.boot(s.byID[3], false)
	s.sleep(3 * time.Second)
	s.expectWait(3)
	if b := s.fragileReplica(2).Blocker(); b.Kind != plan.Dispute || !strings.Contains(b.Kind.Text(), "shapeshift check --trust") {
		t.Errorf("the group waits for %q", b.Kind.Text())
	}
	s.trust(2)
}

// copyToNode3 has node 3 miss so many writes that it catches up by the leader's snapshot.
func (s *script) copyToNode3() {
	s.t.Helper()
	s.crash(s.byID[3])
	for range 10 {
		s.put(1, 0, bound)
	}
	s.sleep(3 * time.Second)
	s.boot(s.byID[3], false)
	s.expect(10*time.Second, s.settled)
	if s.byID[3].process.events(reported.SnapshotInstalled) == 0 {
		s.t.Fatal("the script has not had node 3 catch up by snapshot")
	}
}

func TestADamagedReplicasSnapshotDoesNotOutvoteTheSoundOne(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.alter(1)
	s.copyToNode3()
	s.expectValue(3, "damaged 1")
	s.checkPeriodically()
	s.sleep(5 * time.Second)
	if s.byID[2].process.events(reported.Diverged) > 0 {
		t.Fatal("the one sound replica has been outvoted")
	}
	s.expectWait(1, 3)

	s.crash(s.byID[2]) // the two that are left agree, which proves nothing
	s.sleep(5 * time.Second)
	s.expectWait(1, 3)
	s.boot(s.byID[2], false)
	s.sleep(3 * time.Second)
	s.trust(2)
}

func TestACopyThatHasPassedACheckCountsAgain(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.copyToNode3()
	s.expectRebuilt(3)
	s.alter(2)
	s.diverge(2)()
	s.expectRebuilt(2)
}

func TestNoReplicaIsDroppedDuringADispute(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.alter(1)
	s.alter(3)
	s.checkPeriodically()
	s.sleep(3 * time.Second)
	s.aim(fragile, everyoneReads(1, 1, 3))
	s.sleep(5 * time.Second)
	if s.fragileReplica(2) == nil {
		t.Fatal("the one sound replica has been dropped")
	}
	s.trust(2)
	s.expect(5*time.Second, s.settled)
}

// Node 3 is needed for a majority, but needs a snapshot, which it refuses until an operator has said that another is right.
func TestAnOperatorSettlesADisputeThatHasLeftANeededVoterBehind(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.alter(2)
	s.alter(3)
	s.checkPeriodically()
	s.sleep(3 * time.Second)
	mend := s.sever(3)
	s.sleep(3 * time.Second)
	s.endChecks()
	s.sleep(time.Second)
	leader, p := s.fragileReplica(1), s.byID[1].process
	p.input(func() { leader.Log().Trim(leader.State().Applied.Index) })
	s.sever(2)
	mend()
	s.sleep(3 * time.Second)
	if s.fragileReplica(3).State().Applied == leader.State().Applied {
		t.Fatal("node 3 has caught up")
	}
	s.expect(10*time.Second, func() error {
		if !leader.State().InDispute(1) {
			return nil
		}
		order := wire.CheckOrder{Since: leader.State().Comparison.At + 1, Trusted: 1}
		p.compareReplicas(fragile, order)
		return errors.New("the dispute has not been settled")
	})
}

// dispute damages nodes 2 and 3, each in its own way, and has a check find that.
func (s *script) dispute() {
	s.alter(2)
	s.alter(3)
	s.checkPeriodically()
	s.sleep(3 * time.Second)
}

// Node 2 is rebuilt from node 1, so the two are no majority to clear node 3.
func TestAnOperatorSettlesADisputeWhileOnePartyIsDown(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.dispute()
	s.crash(s.byID[3])
	s.endChecks()
	s.sleep(3 * time.Second)
	s.settleDisputes()
	s.sleep(5 * time.Second)
	s.checkPeriodically()
	s.aim(fragile, everyoneReads(2, 1, 2, 3))
	s.sleep(5 * time.Second)
	if !s.fragileReplica(2).Leads() {
		t.Fatal("the script has not had node 2 lead")
	}
	s.put(2, 0, bound)
	s.expectValue(2, "sound")

	s.boot(s.byID[3], false)
	s.sleep(5 * time.Second)
	s.endChecks()
	s.expectRebuilt(3)
}

// Node 3 lags through the check that settles a dispute, and so is outvoted with the leader. It gets the result first.
func TestADisputeIsSettledThoughTheTrustedReplicaIsTheLastToHear(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.alter(1)
	s.alter(3)
	s.checkPeriodically()
	s.sleep(3 * time.Second)
	s.endChecks()
	s.sleep(2 * time.Second)
	starve := func(id plan.NodeID) (feed func()) {
		return s.drop(logEntries, id)
	}
	feed3 := starve(3)
	p, order := s.byID[1].process, wire.CheckOrder{Since: s.fragileReplica(1).State().Comparison.At + 1, Trusted: 2}
	p.compareReplicas(fragile, order)
	s.sleep(3 * time.Second)
	feed2 := starve(2)
	s.sleep(4 * time.Second)
	feed3()
	s.sleep(3 * time.Second)
	feed2()
	s.sleep(5 * time.Second)
	if found := s.fragileReplica(2).State().Comparison; !slices.Equal(found.Outvoted, plan.Nodes{1, 3}) || found.Compared.Has(3) {
		t.Errorf("the trusted replica has found %+v", found)
	}
	s.expectRebuilt(1)
	s.expectValue(3, "sound")
}

// A group that serves nobody looks idle, and so fit to be merged.
func TestADisputeDoesNotSpreadByAMerge(t *testing.T) {
	t.Parallel()
	for name, disputedOnLeft := range map[string]bool{"on the left": true, "on the right": false} {
		t.Run(name, func(t *testing.T) {
			s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
			cut, sound := keyName(2), 3
			if !disputedOnLeft {
				cut, sound = fragile, 0
			}
			p := s.byID[1].process
			s.order(func(done func(error)) { p.host.Split(cut, done) })
			s.sleep(time.Second)
			s.dispute()
			p.merge(cut, func(error) {})
			s.sleep(10 * time.Second)
			s.put(1, sound, bound)
			s.trust(1)
			p.merge(cut, func(error) {})
			s.sleep(5 * time.Second)
			if !s.fragileReplica(1).State().Span.Contains(keyName(sound)) {
				t.Error("the groups are not merged once the dispute has been settled")
			}
		})
	}
}

func TestARecoveryFromOneSideOfADisputeSaysSo(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.dispute()
	s.endChecks()
	spans := s.recoverFrom(s.byID[1], s.byID[2])
	for _, span := range spans {
		if span.Damaged != span.Keys.Contains(fragile) {
			t.Errorf("the operator is told %+v", span)
		}
	}
	if len(spans) == 0 {
		t.Error("nothing has been recovered")
	}
}

func TestAGroupCanBeRecoveredIfTheTrustedReplicaIsLostAsItsDisputeIsSettled(t *testing.T) {
	t.Parallel()
	t.Run("with no other node", func(t *testing.T) { loseTrustedReplica(t, false) })
	t.Run("and is to be replaced", func(t *testing.T) { loseTrustedReplica(t, true) })
}

func loseTrustedReplica(t *testing.T, replaced bool) {
	quorum := func(nodes ...plan.NodeID) plan.Layout { // with no readers, whose eviction would be the next plan
		return plan.Layout{Protocol: plan.Quorum, Leader: 1, Replicas: nodes, Voters: nodes}
	}
	s := newCheckedScript(t, quorum(1, 2, 3, 4))
	s.aim(fragile, quorum(1, 2, 3))
	s.sleep(time.Second)
	s.expect(5*time.Second, s.settled)
	if !replaced {
		s.recoverFrom(s.byID[4])
	}
	s.alter(1)
	s.alter(3)
	s.checkPeriodically()
	s.sleep(3 * time.Second)
	s.endChecks()
	s.sleep(2 * time.Second)
	feed3 := s.drop(logEntries, 3) // so that the check waits for its sum
	p, order := s.byID[1].process, wire.CheckOrder{Since: s.fragileReplica(1).State().Comparison.At + 1, Trusted: 2}
	p.compareReplicas(fragile, order)
	s.sleep(3 * time.Second)
	s.crash(s.byID[2])
	feed3()
	s.sleep(10 * time.Second)

	if replaced {
		s.aim(fragile, quorum(1, 3, 4))
		s.sleep(3 * time.Second)
	}

	// The first removes node 2, and finds that the group has its majority.
	spans := s.recoverFrom(s.byID[2])
	s.sleep(5 * time.Second)
	spans = append(spans, s.recoverFrom(s.byID[2])...)
	if !slices.ContainsFunc(spans, func(span recovery.Span) bool { return span.Damaged && span.Keys.Contains(fragile) }) {
		t.Fatalf("the operator is told %+v", spans)
	}
	s.put(1, 0, 5*bound)
}
