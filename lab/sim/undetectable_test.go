package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Nodes 1 and 2 acknowledge a write while node 3 is cut off. Then no disk has it, or any sign of it.
func TestOldDisksOnAMajorityLoseNoWrite(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-undetectable-faults.md", `replicas disagree`) {
		return
	}
	s := newScript(t, 1, 1, 1)
	s.ownedBy(1, 2, 3)
	s.loseWrite([]plan.NodeID{1, 2}, 1, 2)
	s.bootAll(1, 2)
	s.expectAnswer(3)
}

func TestACheckFindsDamageToAnOldVersion(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	then := &kv.Query{Revision: s.do(2, kv.Op{Span: keys.Prefix(fragile)}).Records[0].Modified}
	s.alter(2)
	s.do(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(fragile), Value: []byte("newer")})
	if !s.checkEveryGroup(10*time.Second, 0) {
		t.Fatal(s.failure)
	}
	if past := s.do(2, kv.Op{Span: keys.Prefix(fragile), Query: then}).Records[0]; string(past.Value) != "sound" {
		t.Errorf("after a check, node 2 reads %q", past.Value)
	}
}

// Node 3 has less history than the leader, so the first check that is proposed cannot be made.
func TestACheckComparesTheHistoryThatEveryReplicaHas(t *testing.T) {
	t.Parallel()
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	put := func(value string) { s.do(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(fragile), Value: []byte(value)}) }
	put("sound")
	s.expect(5*time.Second, s.settled)
	state := s.fragileReplica(3).State()
	state.GCThreshold, state.Collected = state.LastWrite, state.LastWrite
	if _, err := s.byID[3].process.store.Collect(state.Span, state.GCThreshold); err != nil {
		t.Fatal(err)
	}
	s.alter(2)
	put("newer")
	if s.gcThresholdOf(3) <= s.gcThresholdOf(1) {
		t.Fatal("node 3 has all the history")
	}
	s.checkPeriodically()
	s.expect(5*time.Second, func() error {
		found := s.fragileReplica(1).State().Comparison
		if len(found.Compared) < 3 || !slices.Equal(found.Outvoted, plan.Nodes{2}) {
			return fmt.Errorf("the last check found %+v", found)
		}
		return nil
	})
}
