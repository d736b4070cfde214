package recovery

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host/hosttest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
)

type idleReplica struct{ *hosttest.Replica }

func (idleReplica) Established() bool           { return false }
func (idleReplica) Unapplied() []*replica.Entry { return nil }

// The transport takes no answer of over 16 MiB, so a node that sent one could never be recovered from.
func TestAReportOfGroupsWithLongBoundsFitsInAnAnswer(t *testing.T) {
	h, prefix := hosttest.New(t, 1), keys.User(strings.Repeat("p", keys.MaxBytes-4))
	var report Report
	size := 0
	for i := range 1200 {
		span := keys.Span{Start: fmt.Sprint(prefix, 1000+i), End: fmt.Sprint(prefix, 1001+i)}
		if !report.Describe(idleReplica{h.Open(group.New(plan.FirstGroup+plan.GroupID(i), span, plan.Quorum, 1))}) {
			break
		}
		size += len(codec.Marshal(&report.Replicas[i]))
	}
	if size > 4<<20 || report.Next == "" {
		t.Errorf("a report has %d replicas in %d bytes", len(report.Replicas), size)
	}
}

// The transaction's other records may be lost, so that only this entry shows it to have committed.
func TestAReportHasTheCommitsThatUnappliedEntriesCarry(t *testing.T) {
	id := group.RequestID{Node: 2, Boot: 1, Seq: 7}
	var r Replica
	r.addEntry(&replica.Entry{
		Position: group.Position{Term: 1, Index: 5},
		Entry:    group.Entry{Stamp: 30, Command: &group.Advance{}, Carried: []group.Resolve{{Request: id, Revision: 20}}},
	})
	known := r.PrepareRecords
	if len(known) != 1 || known[0].Request != id || known[0].Status != group.Done || known[0].Revision != 20 {
		t.Errorf("it has the records %+v", known)
	}
}
