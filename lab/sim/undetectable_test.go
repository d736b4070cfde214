package sim

import (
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

func TestADamagedReplicaAnswersNothingWrongBeforeItIsChecked(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-undetectable-faults.md", `node 2 reads "damaged 2"`) {
		return
	}
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	s.damage(2)
	s.expectValue(2, "sound")
}

func TestACheckFindsDamageToAnOldVersion(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-undetectable-faults.md", `after a check, node 2 reads "damaged 2"`) {
		return
	}
	s := newCheckedScript(t, everyoneReads(1, 1, 2, 3))
	then := &kv.Query{Revision: s.do(2, kv.Op{Span: keys.Prefix(fragile)}).Records[0].Modified}
	s.damage(2)
	s.do(1, kv.Op{Kind: kv.OpPut, Span: keys.Point(fragile), Value: []byte("newer")})
	if !s.checkEveryGroup(10*time.Second, 0) {
		t.Fatal(s.failure)
	}
	if past := s.do(2, kv.Op{Span: keys.Prefix(fragile), Query: then}).Records[0]; string(past.Value) != "sound" {
		t.Errorf("after a check, node 2 reads %q", past.Value)
	}
}
