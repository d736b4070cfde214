package group

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

var (
	key   = keys.Point(keys.User("k"))
	onKey = keys.Set{key}
	put   = []kv.Op{{Kind: kv.OpPut, Span: key, Value: []byte("v")}}
	get   = []kv.Op{{Kind: kv.OpRange, Span: key}}
)

type fixture struct {
	*State
	t     *testing.T
	store *kvtest.Memory
}

// newFixture returns a group whose key was written at revision 10.
func newFixture(t *testing.T) fixture {
	f := fixture{New(2, keys.Users, plan.Rowaa, 1), t, new(kvtest.Memory)}
	f.apply(10, &Write{Ticket: ticket(0), Txn: &kv.Txn{Then: put}})
	return f
}

func ticket(seq uint64) Ticket { return Ticket{RequestID: RequestID{Node: 1, Boot: 1, Seq: seq}} }

func prepare(seq uint64, txn *kv.Txn) *Prepare {
	return &Prepare{Ticket: ticket(seq), Txn: txn, Everywhere: onKey}
}

func swap(modified int64, orElse []kv.Op) *kv.Txn {
	return &kv.Txn{If: []kv.Compare{{Span: key, Target: kv.TargetModified, Number: modified}}, Then: put, Else: orElse}
}

// apply returns the request's status, or zero if it has none.
func (f fixture) apply(stamp kv.Revision, request Request) Status {
	if err := f.Apply(f.store, Entry{Stamp: stamp, Command: request}, request.Footprint()); err != nil {
		f.t.Fatal(err)
	}
	if outcome, decided := f.Outcome(request, onKey); decided {
		return outcome.Status
	}
	return 0
}

func TestLocks(t *testing.T) {
	reads, writes := &kv.Txn{Then: get}, &kv.Txn{Then: put}
	compares := &kv.Txn{If: []kv.Compare{{Span: key, Target: kv.TargetModified, Relation: kv.Less, Number: 100}}}
	for name, test := range map[string]struct {
		first, second *kv.Txn
		want          Status
	}{
		"reads share a key":              {reads, reads, Prepared},
		"so do comparisons":              {compares, compares, Prepared},
		"a write passes a read":          {reads, writes, Prepared},
		"a write waits for a comparison": {compares, writes, 0},
		"a read waits for a write":       {writes, reads, 0},
		"a write waits for any other":    {writes, writes, 0},
	} {
		f := newFixture(t)
		f.apply(20, prepare(1, test.first))
		if got := f.apply(30, prepare(2, test.second)); got != test.want {
			t.Errorf("%s: got status %d, want %d", name, got, test.want)
		}
	}
}

func TestAPrepareRecordIsFinal(t *testing.T) {
	f := newFixture(t)
	first, second := prepare(1, &kv.Txn{Then: get}), prepare(2, &kv.Txn{Then: get})
	f.apply(20, first)
	f.apply(21, &Refuse{Request: second.ID(), Keys: onKey})
	if got := f.apply(22, &Refuse{Request: first.ID(), Keys: onKey}); got != Prepared {
		t.Errorf("a refusal turned a lock into status %d", got)
	}
	if got := f.apply(23, second); got != Refused {
		t.Errorf("a late prepare turned a refusal into status %d", got)
	}
}

func TestALoserTakesNoLockUnlessItsElseWrites(t *testing.T) {
	for _, test := range []struct {
		orElse []kv.Op
		want   Status
	}{{nil, Refuted}, {get, Refuted}, {put, Prepared}} {
		f := newFixture(t)
		loser := prepare(1, swap(5, test.orElse))
		if doomed := f.Doomed(f.store, loser); doomed != (test.want == Refuted) {
			t.Errorf("with Else %v, Doomed is %v", test.orElse, doomed)
		}
		if got := f.apply(20, loser); got != test.want {
			t.Errorf("with Else %v: got status %d, want %d", test.orElse, got, test.want)
		}
	}
}

func TestOnlyAComparisonThatStaysFalseDooms(t *testing.T) {
	f := newFixture(t)
	// The key may be deleted, is at 10, and may be put at 20 by a transaction that its client has heard of.
	for _, modified := range []int64{0, 10, 20} {
		if f.Doomed(f.store, prepare(1, swap(modified, nil))) {
			t.Errorf("a comparison with revision %d is doomed", modified)
		}
	}
}

func TestQueryStatusNeverTakesAForgottenRecordForARefusal(t *testing.T) {
	f := newFixture(t)
	p := prepare(1, &kv.Txn{Then: put})
	expect := func(when string, want Status, wantKnown bool) {
		if record, known := f.QueryStatus(p.ID(), onKey); known != wantKnown || (known && record.Status != want) {
			t.Errorf("%s: got status %d, known %v", when, record.Status, known)
		}
	}
	expect("before the prepare", 0, true)
	f.apply(20, p)
	expect("while locked", Prepared, true)
	f.apply(21, &Resolve{Request: p.ID(), Keys: onKey, Revision: 25})
	expect("once resolved", Done, true)
	later := ticket(2)
	later.LowWater = 2
	f.apply(30, &Write{Ticket: later, Txn: &kv.Txn{Then: put}})
	expect("once forgotten", 0, false)
}

func TestWritesAfterACommitTakeHigherRevisions(t *testing.T) {
	f := newFixture(t)
	p, w := prepare(1, &kv.Txn{Then: put}), &Write{Ticket: ticket(2), Txn: &kv.Txn{Then: put}}
	f.apply(20, p)
	f.apply(21, &Resolve{Request: p.ID(), Keys: onKey, Revision: 90})
	f.apply(22, w)
	if outcome, _ := f.Outcome(w, onKey); outcome.Revision <= 90 {
		t.Errorf("the write took revision %d", outcome.Revision)
	}
}
