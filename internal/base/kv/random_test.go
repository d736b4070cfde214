package kv_test

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// Some of these keys are neighbours, so that cutting a range can leave a span of one key.
var universe = []string{
	"\x02a", "\x02a\x00", "\x02a\x00\x00", "\x02b", "\x02c", "\x02c\x00", "\x02d", "\x02e", "\x02f", "\x02\xff",
}

// A generator makes transactions that break etcd's rule against writing a key twice, too.
type generator struct {
	*rand.Rand
	now kv.Revision
}

func (g generator) oneIn(n int) bool { return g.IntN(n) == 0 }
func (g generator) key() string      { return universe[g.IntN(len(universe))] }
func (g generator) value() []byte    { return [][]byte{nil, {1}, {2}, {2, 1}}[g.IntN(4)] }

func (g generator) span() keys.Span {
	if g.oneIn(2) {
		return keys.Point(g.key())
	}
	return keys.Span{Start: min(g.key(), g.key()), End: max(g.key(), g.key())}
}

func (g generator) revision() kv.Revision {
	if !g.oneIn(5) {
		return 0
	}
	return g.now - kv.Revision(g.IntN(10))
}

func (g generator) txn(depth int) *kv.Txn {
	t := &kv.Txn{Then: g.ops(depth), Else: g.ops(depth)}
	for range g.IntN(3) {
		c := kv.Compare{Span: g.span(), Target: kv.Target(1 + g.IntN(5)), Relation: kv.Relation(g.IntN(4))}
		if c.Target == kv.TargetValue {
			c.Value = g.value()
		} else {
			c.Number = max(int64(g.revision()), g.Int64N(3))
		}
		t.If = append(t.If, c)
	}
	return t
}

func (g generator) ops(depth int) (ops []kv.Op) {
	for range g.IntN(5) {
		switch n := g.IntN(10); {
		case n < 4:
			ops = append(ops, kv.Op{
				Kind: kv.OpPut, Span: keys.Point(g.key()), Value: g.value(),
				Previous: g.oneIn(4), IgnoreValue: g.oneIn(15), MustExist: g.oneIn(30),
			})
		case n < 5:
			ops = append(ops, kv.Op{Kind: kv.OpDelete, Span: g.span(), Previous: g.oneIn(4)})
		case n < 7 && depth > 0:
			ops = append(ops, kv.Op{Kind: kv.OpTxn, Txn: g.txn(depth - 1)})
		default:
			ops = append(ops, kv.Op{Kind: kv.OpRange, Span: g.span(), Query: g.query()})
		}
	}
	return ops
}

func (g generator) query() *kv.Query {
	if g.oneIn(4) {
		return nil
	}
	return &kv.Query{
		Limit: g.Int64N(4), SortBy: kv.Target(g.IntN(5)), Descending: g.oneIn(2),
		KeysOnly: g.oneIn(4), CountOnly: g.oneIn(8),
		MinModified: g.revision(), MaxModified: g.revision(), MinCreated: g.revision(), MaxCreated: g.revision(),
	}
}

const firstRevision = 10

// forEachTxn shows the transactions of many short histories, each on a pair of new stores.
func forEachTxn(t *testing.T, test func(g generator, txn *kv.Txn, a, b *kvtest.Memory)) {
	for seed := range uint64(25) {
		g := generator{Rand: rand.New(rand.NewPCG(seed, 0))}
		var a, b kvtest.Memory
		for g.now = firstRevision; g.now < 110; g.now++ {
			test(g, g.txn(2), &a, &b)
			if t.Failed() {
				t.Fatalf("seed %d, revision %d", seed, g.now)
			}
		}
	}
}

var uncut = []keys.Span{keys.Users}

func TestCuttingChangesNothing(t *testing.T) {
	forEachTxn(t, func(g generator, txn *kv.Txn, whole, cut *kvtest.Memory) {
		before := codec.Marshal(txn)
		want, wantDecision, wantErr := kvtest.Run(whole, txn, uncut, g.now)
		got, decision, err := kvtest.Run(cut, txn, kvtest.Cut(g.Rand, universe), g.now)
		if err != wantErr || !reflect.DeepEqual(kvtest.Send(&got), kvtest.Send(&want)) {
			t.Errorf("got %+v, %v; want %+v, %v", got, err, want, wantErr)
		}
		if decision.Writes != wantDecision.Writes {
			t.Errorf("decided %+v, want %+v", decision, wantDecision)
		}
		expectSame(t, cut, whole, g.now)
		if !bytes.Equal(before, codec.Marshal(txn)) {
			t.Error("the transaction was modified")
		}
	})
}

func expectSame(t *testing.T, a, b *kvtest.Memory, at kv.Revision) {
	t.Helper()
	if got, want := a.Records(keys.Users, at), b.Records(keys.Users, at); !reflect.DeepEqual(got, want) {
		t.Errorf("at %d the store holds %+v, want %+v", at, got, want)
	}
}

func TestGroupsAgree(t *testing.T) {
	forEachTxn(t, func(g generator, txn *kv.Txn, store, _ *kvtest.Memory) {
		groups := kvtest.Cut(g.Rand, universe)
		var forwards, backwards kv.Verdicts
		refuted := false
		for _, span := range groups {
			v, _ := kv.Check(store, txn.Clip(span), g.now-1)
			forwards, backwards = forwards.Combine(v), v.Combine(backwards).Combine(v)
			refuted = refuted || v.Refutes(txn)
		}
		if !bytes.Equal(forwards, backwards) {
			t.Errorf("verdicts combine to %v or to %v", forwards, backwards)
		}
		want := kv.Decide(txn, forwards)
		if refuted && want.Succeeded {
			t.Error("a transaction was refuted, and succeeded")
		}
		for _, span := range groups {
			if got := kv.Decide(txn.Clip(span), forwards); got != want {
				t.Errorf("the group of %v decides %+v, want %+v", span, got, want)
			}
		}
		if err := kv.Apply(store, txn, forwards, g.now); err != nil {
			t.Error(err)
		}
	})
}

func TestPartsAgreeWithTheWhole(t *testing.T) {
	forEachTxn(t, func(g generator, txn *kv.Txn, store, _ *kvtest.Memory) {
		cutter := txn.Cutter()
		var parts []*kv.Txn
		var verdicts kv.Verdicts
		whole, _ := kv.Check(store, txn, g.now-1)
		want := kv.Decide(txn, whole)
		for _, span := range kvtest.Cut(g.Rand, universe) {
			part := kvtest.Send(cutter.Part(span))
			if got, want := part.Footprint().All, txn.Footprint().All.Within(span); !slices.Equal(got, want) {
				t.Errorf("the part for %v touches %v, want %v", span, got, want)
			}
			v, _ := kv.Check(store, part, g.now-1)
			if v.Refutes(part) && want.Succeeded {
				t.Error("a transaction was refuted, and succeeded")
			}
			parts, verdicts = append(parts, part, part.Clip(g.span())), verdicts.Combine(v) // a split clips a lock's part
		}
		for _, part := range parts {
			got := kv.Decide(part, verdicts)
			if got.Succeeded != want.Succeeded || got.Failure != want.Failure || part.ElseOnlyReads() != txn.ElseOnlyReads() {
				t.Errorf("%+v decides %+v, want %+v", part, got, want)
			}
		}
		if err := kv.Apply(store, txn, whole, g.now); err != nil {
			t.Error(err)
		}
	})
}

// A read after a transaction must see what a read at its end sees.
func TestOperationsSeeEarlierWrites(t *testing.T) {
	forEachTxn(t, func(g generator, txn *kv.Txn, store, _ *kvtest.Memory) {
		read := kv.Op{Kind: kv.OpRange, Span: g.span(), Query: g.query()}
		both := &kv.Txn{Then: []kv.Op{{Kind: kv.OpTxn, Txn: txn}, read}}
		got, _, err := kvtest.Run(store, both, kvtest.Cut(g.Rand, universe), g.now)
		if err != nil {
			return
		}
		want, _, _ := kvtest.Run(store, &kv.Txn{Then: []kv.Op{read}}, uncut, g.now+1)
		if !reflect.DeepEqual(kvtest.Send(&got.Ops[1]), kvtest.Send(&want.Ops[0])) {
			t.Errorf("read %+v inside, and %+v afterwards", got.Ops[1], want.Ops[0])
		}
	})
}

func TestReplayChangesNothing(t *testing.T) {
	var log []*kv.Txn
	forEachTxn(t, func(g generator, txn *kv.Txn, once, twice *kvtest.Memory) {
		log = append(log[:g.now-10], txn)
		kvtest.Run(once, txn, uncut, g.now)
		from := g.now - kv.Revision(g.IntN(min(len(log), 4)))
		for rev := from; rev <= g.now; rev++ {
			kvtest.Run(twice, log[rev-10], uncut, rev)
		}
		for rev := from; rev <= g.now; rev++ {
			expectSame(t, twice, once, rev)
		}
	})
}

func TestTheRealStoreGivesTheSameResults(t *testing.T) {
	store, err := mvcc.Open("store", mvcc.Options{FS: vfs.NewMem(), Small: true})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	g, memory := generator{Rand: rand.New(rand.NewPCG(1, 0))}, new(kvtest.Memory)
	for g.now = 10; g.now < 500; g.now++ {
		txn := g.txn(2)
		want, _, wantErr := kvtest.Run(memory, txn, uncut, g.now)
		// The second time is a replay, and the groups have changed.
		for range 2 {
			got, _, err := kvtest.Run(store, txn, kvtest.Cut(g.Rand, universe), g.now)
			if err != wantErr || !reflect.DeepEqual(kvtest.Send(&got), kvtest.Send(&want)) {
				t.Fatalf("revision %d: got %+v, %v; want %+v, %v", g.now, got, err, want, wantErr)
			}
		}
	}
}

// fenced fails a test that touches keys outside a footprint.
type fenced struct {
	*kvtest.Memory
	kv.Footprint
	t *testing.T
}

func (f fenced) allow(set keys.Set, span keys.Span) {
	if len(keys.NewSet(span).Without(set)) > 0 {
		f.t.Errorf("%v is not in %v", span, set)
	}
}

func (f fenced) Get(key string, at kv.Revision) (kv.Record, bool, error) {
	f.allow(f.All, keys.Point(key))
	return f.Memory.Get(key, at)
}

func (f fenced) Head(key string, at kv.Revision) (kv.Record, bool, error) {
	f.allow(f.All, keys.Point(key))
	return f.Memory.Head(key, at)
}

func (f fenced) Scan(span keys.Span, at kv.Revision, visit func(kv.Record, func() ([]byte, error)) bool) error {
	f.allow(f.All, span)
	return f.Memory.Scan(span, at, visit)
}

func (f fenced) Update(r kv.Record) (kv.Record, error) { return kvtest.Update(f, r) }

func (f fenced) Put(r kv.Record) error {
	f.allow(f.Writes, keys.Point(r.Key))
	return f.Memory.Put(r)
}

func (f fenced) Delete(span keys.Span, rev kv.Revision) error {
	f.allow(f.Writes, span)
	return f.Memory.Delete(span, rev)
}

func TestFootprintCoversEverythingTouched(t *testing.T) {
	forEachTxn(t, func(g generator, txn *kv.Txn, store, _ *kvtest.Memory) {
		footprint := txn.Footprint()
		if len(footprint.Writes.Without(footprint.All)) > 0 {
			t.Errorf("%v is not within %v", footprint.Writes, footprint.All)
		}
		span := g.span()
		if got, want := txn.Clip(span).Footprint().All, footprint.All.Within(span); !slices.Equal(got, want) {
			t.Errorf("the clip to %v touches %v, want %v", span, got, want)
		}
		if txn.Clip(footprint.All.Bounds()) != txn {
			t.Error("a clip that cuts nothing made a copy")
		}
		kvtest.Run(fenced{store, footprint, t}, txn, kvtest.Cut(g.Rand, universe), g.now)
	})
}

func FuzzDecodedTxn(f *testing.F) {
	g := generator{Rand: rand.New(rand.NewPCG(1, 0)), now: 10}
	for i := range 50 {
		f.Add(codec.Marshal(g.txn(2)), bytes.Repeat([]byte{byte(i)}, i%8))
	}
	f.Fuzz(func(t *testing.T, data, verdicts []byte) {
		txn := new(kv.Txn)
		if codec.Unmarshal(data, txn) != nil {
			return
		}
		if again := kvtest.Send(txn); !reflect.DeepEqual(again, txn) {
			t.Fatalf("%+v is coded as %+v", txn, again)
		}
		store := filled(universe...)
		kvtest.Run(store, txn, uncut, 10)

		// Nor may verdicts and answers that belong to another transaction cause a panic.
		kv.Verdicts(verdicts).Refutes(txn)
		answers, _ := kv.Evaluate(store, txn, verdicts, 10, 11)
		kv.Apply(store, txn, verdicts, 11)
		kv.Assemble(txn, verdicts, []kv.Answers{answers[:len(answers)/2]}, 11)
		kv.Assemble(txn, verdicts, []kv.Answers{nil, answers}, 11)
	})
}
