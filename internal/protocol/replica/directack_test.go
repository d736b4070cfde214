package replica

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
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
