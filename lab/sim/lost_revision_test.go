package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A backup reads all its pages at one revision. Those after a recovery must not come from another history.
func TestARevisionThatARecoveryHasLostIsNotAnsweredOtherwise(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.put(1, 0, bound)
	s.retainAll()
	kept := s.lastOperation().result.Revision
	s.sleep(time.Second)
	mend := s.sever(3)
	s.put(1, 0, bound)
	lost := s.lastOperation().result.Revision
	s.destroy(1, 2)
	mend()
	resumed := s.runRecovery(nil).Spans[1].Resumed // the first is the system group's
	s.sleep(5 * time.Second)

	read := func(at kv.Revision) kv.Op { return kv.Op{Span: keys.Point(keyName(0)), Query: &kv.Query{Revision: at}} }
	for _, at := range []kv.Revision{kept, resumed} {
		if records := s.do(3, read(at)).Records; len(records) != 1 || records[0].Modified != kept {
			t.Errorf("at revision %d the key is %v", at, records)
		}
	}
	outcome, p := errors.New("there is no answer"), s.byID[3].process
	p.input(func() {
		p.host.Submit(nil, &kv.Txn{Then: []kv.Op{read(lost)}}, func(_ kv.Result, err error) { outcome = err })
	})
	if s.sleep(bound); !errors.Is(outcome, kv.ErrCompacted) {
		t.Errorf("a read at the lost write's revision got the error %v", outcome)
	}
}

// untold keeps from a recovery the outcomes that survivors know only in memory, as if they had learnt them too late.
type untold struct{ recovery.Cluster }

func (u untold) Call(calls []*recovery.Call) {
	u.Cluster.Call(calls)
	for _, call := range calls {
		for i := 0; call.Report != nil && i < len(call.Report.Replicas); i++ {
			r := &call.Report.Replicas[i]
			r.PrepareRecords = slices.DeleteFunc(r.PrepareRecords, func(v recovery.PrepareRecord) bool {
				return len(v.Keys) == 0 && len(v.Everywhere) > 0
			})
		}
	}
}

// The right group keeps its majority, and has shown the transaction from its prepare record. The left one loses its own
// record, so the transaction is in doubt after the recovery, and is given up when the operator accepts the key.
func TestARevisionThatARecoveryHasRolledBackInAHealthyGroupIsNotAnsweredOtherwise(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.retainAll()
	s.quorum(1, 2, 3)
	s.cutAt(2)
	healthy := plan.Nodes{1, 4, 5}
	s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 4, Replicas: healthy, Voters: healthy})
	s.sleep(5 * time.Second)
	s.put(1, 3, bound)
	kept := s.lastOperation().result.Revision
	s.sleep(time.Second)
	mend := s.sever(3)
	release := s.network.censor(func(_ *machine, m wire.Message) bool {
		request, ok := m.(*wire.Request)
		return ok && (proposes[*group.Resolve](request.Body) || proposes[*group.Refuse](request.Body) || is[*wire.Await](request.Body))
	})
	transfer := s.startPuts(1, 0, 3)
	s.expect(bound, s.clients.idle)
	shown := transfer.result.Revision
	s.expectVersion(s.startReadAt(5, 3, shown)) // a leader that had shown it would resolve it
	s.destroy(1, 2)
	mend()
	result := s.runThrough(s.givingUp(), nil, func(c recovery.Cluster) recovery.Cluster { return untold{c} })
	if len(result.Transactions) != 1 || result.Transactions[0].Fate != recovery.InDoubt || warnsOf(result, 3, shown) {
		t.Fatalf("the recovery said %+v", *result)
	}
	s.sleep(3 * time.Second)
	early := s.start(4, func(*operation) []step { return []step{s.clients.workload.get(3)} }) // the lock is still there
	s.sleep(200 * time.Millisecond)
	release()
	if s.expect(10*time.Second, s.clients.idle); early.err == nil && early.result.Ops[0].Records[0].Modified != shown {
		t.Errorf("while %v was in doubt: %v", transfer, early)
	}
	s.expect(10*time.Second, s.doubtSettled)
	s.expectInDoubt(4, 3)
	s.accept(4, 3)
	s.sleep(time.Second)
	accepted := s.byID[4].process.host.Reading()

	check := func() {
		t.Helper()
		s.sleep(5 * time.Second)
		for _, through := range []plan.NodeID{3, 4, 5} {
			s.expectVersion(s.startReadAt(through, 3, kept))
			read := s.startReadAt(through, 3, shown)
			if s.expect(bound, s.clients.idle); !errors.Is(read.err, kv.ErrCompacted) {
				t.Fatalf("after %v was rolled back: %v", transfer, read)
			}
			later := kv.Op{Span: keys.Point(keyName(3)), Query: &kv.Query{Revision: accepted}}
			if records := s.do(through, later).Records; len(records) != 1 || records[0].Modified != kept {
				t.Errorf("after the recovery the key is %v", records)
			}
		}
	}
	check()
	for _, id := range []plan.NodeID{3, 4, 5} {
		s.crash(s.byID[id])
	}
	s.bootAll(3, 4, 5)
	check()
	only := plan.Nodes{3}
	s.aim(keyName(2), plan.Layout{Protocol: plan.Quorum, Leader: 3, Replicas: only, Voters: only})
	s.sleep(5 * time.Second)
	if holders := s.holders(3); !slices.Equal(holders, plan.Nodes{3}) {
		t.Fatalf("the key is on %v", holders)
	}
	check() // on a replica that was made from a snapshot
}

// A rebuilt group resumes ahead of the clock, and refuses the revisions below that. A header is a reading of the clock.
func TestARecoveryEndsOnlyOnceTheRevisionsThatItRefusesHavePassed(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.move(0, 1, 2, 3)
	s.put(1, 0, bound)
	s.destroy(2, 3)
	result := s.runRecovery(nil)
	if len(result.Spans) == 0 {
		t.Fatal("nothing was rebuilt")
	}
	for _, span := range result.Spans {
		if reading := s.byID[1].process.reading(); reading < span.Resumed {
			t.Errorf("the clock is at %d, and %v is refused up to %d", reading, span.Keys, span.Resumed)
		}
	}
}
