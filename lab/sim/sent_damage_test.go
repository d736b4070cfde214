package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	reported "github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// leaveBehindWithDamage has node 3 miss more than the log keeps, while a row of node 1, which leads, is damaged.
func leaveBehindWithDamage(t *testing.T) *script {
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.damage(1)
	s.kill(s.byID[3])
	for range 10 {
		s.put(1, 0, bound)
	}
	s.sleep(3 * time.Second)
	return s
}

func TestADamagedRowIsNotSentHoweverLongItsCheckTakes(t *testing.T) {
	t.Parallel()
	s := leaveBehindWithDamage(t)
	mend := s.drop(func(m wire.Message) bool { _, is := m.(*wire.Checksum); return is }, 1)
	id := s.fragileReplica(1).State().ID
	s.boot(s.byID[3], false)
	s.sleep(90 * time.Second)
	if s.byID[1].process.events(reported.DamageMet) == 0 {
		t.Fatal("the script has not had a snapshot meet the damage")
	}
	if s.fragileReplica(3).State().Sources.Has(1) {
		t.Fatalf("node 3 has been sent group %d by node 1, though node 2 has a sound copy", id)
	}
	mend()
	s.sleep(10 * time.Second) // the check under way ends in silence, and the next is ordered
	s.expectMended(1)
	s.expectEverywhere(fragile, "sound")
}

func TestAVoterThatIsNeededIsSentADamagedReplicaAtOnce(t *testing.T) {
	t.Parallel()
	s := leaveBehindWithDamage(t)
	s.crash(s.byID[2])
	s.boot(s.byID[3], false)
	s.sleep(5 * time.Second)
	s.succeed(1, then(putAt(fragile+"2", "written")))
	s.expectValue(3, "sound")
}

// No check can run until node 3 has its snapshot. A copy on node 4 would not help with that.
func TestALearnerIsNotSentADamagedReplicaWhileNoCheckCanRun(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3, 4))
	s.aim(fragile, everyoneReads(1, 1, 2, 3))
	s.sleep(time.Second)
	s.expect(5*time.Second, s.settled)
	s.kill(s.byID[3])
	for range 10 {
		s.put(1, 0, bound)
	}
	s.sleep(3 * time.Second)
	offer := func(m wire.Message) bool { _, is := m.(*wire.Offer); return is }
	s.drop(offer, 3)
	mend := s.drop(offer, 4)
	s.boot(s.byID[3], false)
	s.aim(fragile, everyoneReads(1, 1, 2, 3, 4))
	s.sleep(time.Second)
	s.crash(s.byID[2])
	s.damage(1)
	s.sleep(20 * time.Second)
	mend()
	s.sleep(20 * time.Second)
	if s.fragileReplica(4) != nil {
		t.Error("node 4 has been sent the damaged replica")
	} else if s.byID[1].process.events(reported.DamageMet) == 0 {
		t.Error("the script has not had a snapshot meet the damage")
	}
}

// Nodes 1 and 3 could commit it, but both have the damage. They would stop, or spoil the row, and node 2 would lack the entry.
func TestNoWriteBuildsOnDamageThatASnapshotHasCopiedToAMajority(t *testing.T) {
	t.Parallel()
	comparison := &kv.Txn{If: []kv.Compare{{Span: keys.Point(fragile), Target: kv.TargetModified, Relation: kv.Greater}}, Then: []kv.Op{putAt(fragile, "written")}}
	for name, c := range map[string]struct {
		write *kv.Txn
		early bool // a read has met the damage, and the snapshot has yet to be sent
	}{
		"put":              {write: then(putAt(fragile, "written"))},
		"comparison":       {write: comparison},
		"early put":        {write: then(putAt(fragile, "written")), early: true},
		"early comparison": {write: comparison, early: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
			s.kill(s.byID[3])
			s.sleep(time.Second)
			s.succeed(1, then(putAt(fragile, "sound"))) // so that node 3 has no copy of its own
			s.damageHead(1)
			for range 10 {
				s.put(1, 0, bound)
			}
			s.sleep(3 * time.Second)
			s.crash(s.byID[2])
			if c.early {
				s.byID[1].process.submit(then(kv.Op{Span: keys.Point(fragile)}), 0, func() {}, func(kv.Result, error) {})
				s.sleep(5 * time.Millisecond)
			}
			s.boot(s.byID[3], false)
			if !c.early {
				s.sleep(5 * time.Second)
			}
			if result, err := s.attempt(1, c.write); !errors.Is(err, kv.ErrDamaged) {
				t.Errorf("the write gives %+v, %v", result, err)
			}
			s.succeed(1, then(putAt(fragile+"3", "written")))
			s.boot(s.byID[2], false)
			s.sleep(20 * time.Second)
			s.expectEverywhere(fragile, "sound")
		})
	}
}

// The remedy that the manual gives for damaged revisions with no sound copy.
func TestAKeyWhoseRevisionsAreDamagedCanBePutOnceItHasBeenDeleted(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1))
	before := fragile[:len(fragile)-1]
	s.succeed(1, then(putAt(before, "sound")))
	s.damageHead(1)
	for _, op := range []kv.Op{{Span: keys.Point(fragile)}, putAt(fragile, "again")} {
		if result, err := s.attempt(1, then(op)); !errors.Is(err, kv.ErrDamaged) {
			t.Errorf("a request gives %+v, %v", result, err)
		}
	}
	_, _ = s.attempt(1, then(kv.Op{Kind: kv.OpDelete, Span: keys.Span{Start: before, End: keys.Point(fragile).End}})) // it cannot count the keys
	s.succeed(1, then(putAt(fragile, "again")))
	s.expectValue(1, "again")
}
