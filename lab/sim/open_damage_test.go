package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// These scripts show the kinds of damage that the store does not yet survive.

func TestARowThatIsMissingFromOneReplicaIsNotReadAsAbsent(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-unsummed-damage.md", `node 2 reads \[\], and not "sound"`) {
		return
	}
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.expectEverywhere(fragile, "sound")
	if err := s.byID[2].process.store.Save(mvcc.Change{Clear: []keys.Span{keys.Point(fragile)}}); err != nil {
		t.Fatal(err)
	}
	s.expectEverywhere(fragile, "sound")
}

// expectOtherKeysServed writes a key of the damaged row's group that depends on nothing.
func (s *script) expectOtherKeysServed() {
	s.t.Helper()
	if _, err := s.attempt(1, then(putAt(fragile+"-apart", "written"))); err != nil {
		s.t.Errorf("the group has stopped: %v", err)
	}
}

// The row is damaged after a write has compared it, and before a crash has that write replayed.
func TestAReplayThatMeetsADamagedRowStopsNoOtherKey(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-replay-loses-write.md", `the group has stopped`) {
		return
	}
	s := newCheckedScript(t, everyoneReads(1, 1))
	row := s.do(1, kv.Op{Span: keys.Point(fragile)}).Records[0]
	s.rewrite(1, func(*kv.Record) {}) // so that the replay begins after its put
	s.succeed(1, ifSound(putAt(fragile+"-balance", "90")))
	s.sleep(time.Second)
	s.scenario.damaging, row.Value = true, []byte("round")
	if err := s.byID[1].process.store.Put(row); err != nil {
		t.Fatal(err)
	}
	s.byID[1].process.flushStore()
	s.crash(s.byID[1])
	s.boot(s.byID[1], false)
	s.sleep(10 * time.Second)
	s.expectOtherKeysServed()
}

// Node 1 logs the comparison before it has met the damage, and then commits it with node 3, which it has sent the damaged row.
// Node 2 has the sound row, and lacks the entry.
func TestAWriteThatIsLoggedBeforeItsLeaderMeetsDamageStopsNoGroup(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-majority-with-one-damage.md", `the group has stopped`) {
		return
	}
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.kill(s.byID[3])
	s.sleep(time.Second)
	s.succeed(1, then(putAt(fragile, "sound"))) // so that node 3 has no copy of its own
	s.damageHead(1)
	for range 10 {
		s.put(1, 0, bound)
	}
	s.sleep(3 * time.Second)
	mend := s.sever(2)
	modified := kv.Compare{Span: keys.Point(fragile), Target: kv.TargetModified, Relation: kv.Greater}
	s.byID[1].process.submit(&kv.Txn{If: []kv.Compare{modified}, Then: []kv.Op{putAt(fragile, "written")}}, 0, func() {}, func(kv.Result, error) {})
	s.sleep(5 * time.Millisecond)
	s.boot(s.byID[3], false)
	s.sleep(5 * time.Second)
	mend()
	s.sleep(30 * time.Second)
	s.expectOtherKeysServed()
}
