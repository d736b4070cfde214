package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
)

// onlyPledges is readers that have acknowledged nothing, and pledged everything.
type onlyPledges struct{}

func (onlyPledges) Acknowledged(plan.NodeID) uint64      { return 0 }
func (onlyPledges) Excused(plan.Reader, *plan.Plan) bool { return false }
func (onlyPledges) Covers(plan.Reader) kv.Revision       { return clock.MaxReading }

// A reader may be the leader of an earlier term, which passes no gate.
func TestNoPledgeReachesAcrossTheStartOfATerm(t *testing.T) {
	l := newLone(t)
	r := l.open()
	l.receive(r, 2, appendAtBirth(nil, &group.Advance{})) // entries 2 and 3
	p := r.State().Plan
	p.Readers, p.Goal.Timing.Pledged = []plan.Reader{{Node: 3}}, true
	if stable := r.stableByPledges(1, 3, onlyPledges{}, 0); stable != 1 {
		t.Errorf("the reader lacks the term's first entry, and entry %d is stable", stable)
	}
	if stable := r.stableByPledges(2, 3, onlyPledges{}, 0); stable != 3 {
		t.Error("the reader has the term's first entry, and its pledge does not cover the next")
	}
	l.receive(r, 3, raftMessage(raftpb.MsgApp, election.FirstTerm+1))
	if stable := r.stableByPledges(2, 3, onlyPledges{}, 0); stable != 2 {
		t.Errorf("in term %d, a pledge covers an entry of term %d", r.Term(), election.FirstTerm)
	}
}
