package replica

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/election"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// As in Raft, a majority proves nothing of an entry from an earlier term, and neither do acknowledgements from one.
func TestDirectAcksCountOnlyWithinOneTerm(t *testing.T) {
	const old, current = election.FirstTerm, election.FirstTerm + 1
	for _, c := range []struct {
		entryTerm, ackTerm uint64
		stable             bool
	}{{current, current, true}, {old, current, false}, {current, old, false}} {
		l := newLone(t)
		r := l.open()
		m := appendAtBirth(&group.Advance{})
		m.Term, m.Entries[0].Term = current, &c.entryTerm
		m.Entries[0].Data = codec.Marshal(&group.Entry{Direct: 1, Command: &group.Advance{}})
		l.receive(r, 3, m)
		r.Receive(3, &wire.DirectAck{Term: c.ackTerm, Index: 2})
		l.flush(r)
		if stable := r.stable() == 2; stable != c.stable {
			t.Errorf("in term %d, an entry of term %d with an ack of term %d is stable: %v",
				current, c.entryTerm, c.ackTerm, stable)
		}
	}
}

// farApart has node 3 far from nodes 1 and 2.
type farApart struct{ *lone }

func (farApart) Distance(a, b plan.NodeID) time.Duration {
	switch {
	case a == b:
		return 0
	case a == 3 || b == 3:
		return 150 * time.Millisecond
	}
	return 20 * time.Millisecond
}

func TestASyncIsUrgentOnlyIfAWriteWouldWaitForIt(t *testing.T) {
	for name, c := range map[string]struct {
		leader, direct  plan.NodeID
		voters, readers plan.Nodes
		urgent          bool
	}{
		"the nearest voter":               {2, 0, plan.Nodes{1, 2, 3}, plan.Nodes{2}, true},
		"a reader nearer than another":    {2, 0, plan.Nodes{1, 2, 3}, plan.Nodes{1, 2, 3}, false},
		"that reader, for the other site": {2, 3, plan.Nodes{1, 2, 3}, plan.Nodes{1, 2, 3}, true},
		"the farthest reader":             {3, 0, plan.Nodes{1, 2, 3}, plan.Nodes{1, 2, 3}, true},
		"a learner":                       {2, 3, plan.Nodes{2}, plan.Nodes{2}, false},
		"a learner, for its own site":     {2, 1, plan.Nodes{2}, plan.Nodes{2}, true},
		"a learner with quorum reads":     {2, 0, plan.Nodes{2}, nil, true},
	} {
		l := newLone(t)
		l.View.Links = farApart{l}
		l.View.Peers = envtest.NewNode().Peers
		state := group.New(loneGroup, keys.Users, plan.Subset, 1)
		state.Plan.Replicas, state.Plan.Voters = plan.Nodes{1, 2, 3}, c.voters
		for _, id := range c.readers {
			state.Plan.Readers = append(state.Plan.Readers, plan.Reader{Node: id, Session: 1, Since: 1})
		}
		r, err := l.openState(state, 0)
		if err != nil {
			t.Fatal(err)
		}
		first := appendAtBirth(&group.Advance{})
		l.receive(r, c.leader, first)
		r.Learn(r.Log().Last())
		l.flush(r)
		m := appendAtBirth(&group.Advance{}, &group.Advance{})
		m.Entries[1].Data = codec.Marshal(&group.Entry{Direct: c.direct, Command: writeOf(kv.Op{Kind: kv.OpPut, Span: keys.Point(keys.User("a"))})})
		r.Receive(c.leader, m)
		r.SendEarly()
		if out := r.Output(); out.Sync == 0 || out.Urgent != c.urgent {
			t.Errorf("%s: it asks for sync %d, urgent: %v", name, out.Sync, out.Urgent)
		}
	}
}
