package txn_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv/kvtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route/routetest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/txn"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A past is a coordinator whose three groups have had writes at the revisions 1 to 20.
type past struct {
	*routetest.Rig
	*rand.Rand
	coordinator *txn.Coordinator
	store       kvtest.Memory
	compacted   map[string]kv.Revision // by key, since a compaction reaches one group after another
	sent        int
	waiting     []int
}

var pastKeys = []string{"b", "c", "h", "i", "n", "x"}

func newPast(t *testing.T, seed uint64) *past {
	p := &past{Rig: routetest.New(), Rand: rand.New(rand.NewPCG(seed, 0)), compacted: map[string]kv.Revision{}}
	p.coordinator = txn.New(p.Router, p.Rand)
	p.coordinator.Begin(1)
	for rev := kv.Revision(1); rev <= 20; rev++ {
		key := keys.User(pastKeys[p.IntN(len(pastKeys))])
		_ = p.store.Put(kv.Record{Key: key, Value: make([]byte, 100+rev), Created: 1, Modified: rev, Version: int64(rev)})
	}
	p.Router.Clock.Start(100)
	p.Describe, p.Serve, p.Tick = describe, p.serve, p.coordinator.Tick
	p.Settle = func() {
		p.coordinator.Release()
		for _, answer := range p.coordinator.TakeAnswers(nil) {
			answer.Done(answer.Result, answer.Err)
		}
	}
	p.do(t, "groups a=2 h=3 m=2")
	return p
}

func (p *past) do(t *testing.T, line string) {
	d := new(datadriven.TestData)
	d.Cmd, d.CmdArgs, _ = datadriven.ParseLine(line)
	for range strings.Count(p.Run(t, d, false), " to node ") {
		p.sent++
		p.waiting = append(p.waiting, p.sent)
	}
}

func (p *past) serve(_ *testing.T, _ *datadriven.TestData, body wire.Body) (reply wire.Reply) {
	var err error
	switch b := body.(type) {
	case *wire.Read:
		for key, below := range p.compacted {
			if b.At < below && b.Footprint().All.Touches(keys.Point(keys.User(key))) {
				return wire.Reply{Failure: kv.Compacted}
			}
		}
		reply.Outcome = group.Outcome{Status: group.Done, Revision: b.At}
		reply.Outcome.Verdicts, _ = kv.Check(&p.store, b.Txn, b.At)
		reply.Answers, err = kv.EvaluateAll(&p.store, b.Txn, b.At)
	case *wire.Replay:
		reply.Answers, err = kv.Evaluate(&p.store, b.Txn, b.Outcome.Verdicts, b.Outcome.Revision-1, b.Outcome.Revision)
	}
	if err != nil {
		return wire.Reply{Failure: kv.TooLarge}
	}
	return reply
}

// run answers a transaction's requests, each time the one that next picks of those that are waiting.
func (p *past) run(t *testing.T, x *kv.Txn, next func(waiting int) int) (result kv.Result, err error) {
	ended := false
	p.coordinator.Submit(nil, x, func(r kv.Result, e error) { ended, result, err = true, r, e })
	for p.do(t, "advance 1ms"); !ended; {
		if len(p.waiting) == 0 {
			p.do(t, "advance 25ms")
			continue
		}
		i := next(len(p.waiting))
		n := p.waiting[i]
		p.waiting = append(p.waiting[:i], p.waiting[i+1:]...)
		p.do(t, fmt.Sprint("reply ", n))
	}
	return result, err
}

func (p *past) span() keys.Span {
	i := p.IntN(len(pastKeys))
	if j := p.IntN(len(pastKeys)); j > i {
		return keys.Span{Start: keys.User(pastKeys[i]), End: keys.User(pastKeys[j] + "z")}
	}
	return keys.Point(keys.User(pastKeys[i]))
}

func (p *past) draw(depth int) *kv.Txn {
	x := new(kv.Txn)
	for range p.IntN(3) {
		x.If = append(x.If, kv.Compare{Span: p.span(), Target: kv.TargetModified, Relation: kv.Greater, Number: p.Int64N(16)})
	}
	for _, branch := range []*[]kv.Op{&x.Then, &x.Else} {
		for range p.IntN(4) {
			op := kv.Op{Span: p.span(), Query: &kv.Query{Revision: max(kv.Revision(p.IntN(26)-5), 0)}}
			if depth > 0 && p.IntN(3) == 0 {
				op = kv.Op{Kind: kv.OpTxn, Txn: p.draw(depth - 1)}
			}
			*branch = append(*branch, op)
		}
	}
	return x
}

// expect lists the records that x should return, and reports whether it comes to a revision that is compacted.
func (p *past) expect(x *kv.Txn) (records []kv.Record, compacted bool) {
	branch := x.Then
	for _, c := range x.If {
		found := p.store.Records(c.Span, 20)
		holds := len(found) > 0
		for _, r := range found {
			holds = holds && int64(r.Modified) > c.Number
		}
		if !holds {
			branch = x.Else
		}
	}
	for _, op := range branch {
		if op.Kind == kv.OpTxn {
			more, gone := p.expect(op.Txn)
			records, compacted = append(records, more...), compacted || gone
			continue
		}
		at := op.Query.Revision
		if at == 0 {
			at = 20
		}
		records = append(records, p.store.Records(op.Span, at)...)
		for key, below := range p.compacted {
			compacted = compacted || at < below && op.Span.Contains(keys.User(key))
		}
	}
	return records, compacted
}

func flatten(result *kv.Result) (records []kv.Record) {
	for _, op := range result.Ops {
		if records = append(records, op.Records...); op.Txn != nil {
			records = append(records, flatten(op.Txn)...)
		}
	}
	return records
}

// Nested reads of the past get little room, their replies come in any order, and compactions come in between.
func TestAReadOfThePastGivesTheBranchesTakenOrAReason(t *testing.T) {
	for seed := range uint64(2000) {
		p := newPast(t, seed)
		x := p.draw(2)
		x.Room = 200 + p.IntN(1500)
		want, _ := p.expect(x)
		asked := x.Copy()
		result, err := p.run(t, x, func(waiting int) int {
			if seed%2 == 0 && p.IntN(20) == 0 {
				key := pastKeys[p.IntN(len(pastKeys))]
				p.compacted[key] = max(p.compacted[key], kv.Revision(p.IntN(20)))
			}
			if seed%4 == 0 {
				return 0
			}
			return p.IntN(waiting)
		})
		_, compacted := p.expect(asked)
		size := kv.Answers{{Records: want}}.Size()
		switch {
		case err == nil && reflect.DeepEqual(flatten(&result), want):
		case errors.Is(err, kv.ErrCompacted) && compacted:
		case errors.Is(err, kv.ErrTooLarge) && size > asked.Room:
		default:
			t.Errorf("seed %d: %d records and %v; want %d, of %d bytes in a room of %d (compacted: %t)",
				seed, len(flatten(&result)), err, len(want), size, asked.Room, compacted)
		}
	}
}

// crowded returns a read whose branch that is not taken leaves no room for the first part of the one that is.
func crowded(p *past) *kv.Txn {
	for _, key := range []string{"b", "x"} {
		_ = p.store.Put(kv.Record{Key: keys.User(key), Value: make([]byte, 600), Created: 1, Modified: 21, Version: 1})
	}
	at, span := &kv.Query{Revision: 21}, keys.Span{Start: keys.User("b"), End: keys.User("i")}
	return &kv.Txn{
		If:   []kv.Compare{{Span: keys.Point(keys.User("a")), Target: kv.TargetVersion, Relation: kv.Greater}},
		Then: []kv.Op{{Span: keys.Point(keys.User("x")), Query: at}}, Else: []kv.Op{{Span: span, Query: at}}, Room: 1200,
	}
}

func inOrder(int) int { return 0 }

// Only a narrow read gets as far as the second group. It must not go on starting over, to find that out each time.
func TestANarrowReadKeepsWhatItLearnsOfACompaction(t *testing.T) {
	p := newPast(t, 1)
	p.compacted["h"] = 22
	if _, err := p.run(t, crowded(p), inOrder); !errors.Is(err, kv.ErrCompacted) {
		t.Errorf("after %d requests: %v", p.sent, err)
	}
}

// The caller holds on to its transaction until the end, so answers that are left in that would take memory uncounted.
func TestANarrowReadLetsGoOfTheAnswersThatItDrops(t *testing.T) {
	p := newPast(t, 1)
	x := crowded(p)
	if _, err := p.run(t, x, inOrder); err != nil {
		t.Fatal(err)
	}
	if given := x.Then[0].Given; given != nil && len(given.Records) > 0 {
		t.Error("the branch that is not taken still has its answer")
	}
}
