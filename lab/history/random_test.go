package history

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/anishathalye/porcupine"
)

// A model is a store that runs transactions one at a time, and makes up a history of them.
type model struct {
	*rand.Rand
	keys    int
	spread  int     // how far a call or a return may be from the instant of effect
	staleBy int     // one read in four is of a version up to this many writes old
	deletes bool    // whether any writes are deletes
	unknown float64 // the share of writes whose outcome the client is not told
}

func (m model) history(n int) *History {
	h := new(History)
	versions := make([][]Read, m.keys)
	for k := range versions {
		versions[k] = []Read{{Key: strconv.Itoa(k)}}
	}
	for i := range n {
		now, revision := 1000+10*i, int64(i+1)
		o := op(now-m.IntN(m.spread), now+m.IntN(m.spread))
		o.Revision = revision
		told := m.Float64() >= m.unknown
		happens := told || m.IntN(2) == 0
		first := m.IntN(m.keys)
		for j := range 1 + m.IntN(3) {
			k := (first + j) % m.keys
			last := len(versions[k]) - 1
			read, action := versions[k][last], m.IntN(4)
			if m.IntN(4) == 0 {
				read = versions[k][max(last-m.IntN(m.staleBy+1), 0)]
			}
			if action != 0 && told {
				o.Reads = append(o.Reads, read)
			}
			if action > 1 {
				continue
			}
			written := Read{Key: read.Key, Value: strconv.Itoa(i), Revision: revision}
			if m.deletes && m.IntN(3) == 0 {
				written = Read{Key: read.Key}
			}
			o.Writes = append(o.Writes, Write{written.Key, written.Value})
			if happens {
				versions[k] = append(versions[k], written)
			}
		}
		if !told {
			unknown(&o)
		}
		h.Ops = append(h.Ops, o)
	}
	return h
}

const smallKeys = 3

// search is the definition that the checkers must agree with: a plain search for a serial order.
func search(h *History, counts func(key string) bool, revisionsRise bool) bool {
	type state [smallKeys]Read
	step := func(before, input, _ any) (bool, any) {
		s, o := before.(state), input.(*Op)
		for _, read := range o.Reads {
			if counts(read.Key) && s[read.Key[0]-'0'].Value != read.Value {
				return false, s
			}
		}
		for _, w := range o.Writes {
			if revisionsRise && s[w.Key[0]-'0'].Revision >= o.Revision {
				return false, s
			}
			s[w.Key[0]-'0'] = Read{Value: w.Value, Revision: o.Revision}
		}
		return true, s
	}
	var operations []porcupine.Operation
	for i := range h.Ops {
		o := &h.Ops[i]
		operations = append(operations, porcupine.Operation{Input: o, Call: int64(o.Call), Return: int64(o.Return)})
		if o.Outcome == Unknown {
			operations[i].Return = int64(never)
		}
	}
	return porcupine.CheckOperations(porcupine.Model{Init: func() any { return state{} }, Step: step}, operations)
}

func TestGraphAgreesWithSearch(t *testing.T) {
	verdicts := map[bool]int{}
	for seed := range uint64(5000) {
		m := model{Rand: rand.New(rand.NewPCG(seed, 0)), keys: smallKeys, spread: 40, staleBy: 1}
		m.deletes = seed%2 == 0
		h := m.history(10)
		report := Check(h)
		v := report.Verdicts[Serializability]
		got, want := v.Violations == 0, search(h, func(string) bool { return true }, true)
		verdicts[want]++
		if inexact := v.Note != ""; got != want && (want || !inexact) {
			t.Fatalf("seed %d: the search says %v\n%v", seed, want, report)
		}
	}
	if verdicts[true] < 1000 || verdicts[false] < 1000 {
		t.Errorf("the histories are lopsided: %v", verdicts)
	}
}

func TestPrunedRegistersAgreeWithSearch(t *testing.T) {
	for seed := range uint64(5000) {
		m := model{Rand: rand.New(rand.NewPCG(seed, 0)), keys: smallKeys, spread: 40, staleBy: 1}
		m.deletes, m.unknown = true, 0.1
		h := m.history(10)
		want := 0
		for k := range smallKeys {
			if !search(h, func(key string) bool { return key == strconv.Itoa(k) }, false) {
				want++
			}
		}
		if report := Check(h); report.Verdicts[Linearizability].Violations != want {
			t.Fatalf("seed %d: the search rejects %d keys\n%v", seed, want, report)
		}
	}
}

func TestNoFalseAlarms(t *testing.T) {
	for seed := range uint64(100) {
		m := model{Rand: rand.New(rand.NewPCG(seed, 0)), keys: 20, spread: 200, deletes: true, unknown: 0.01}
		h := m.history(500)
		h.FaultsUnknown = true
		expect(t, h)
	}
}

func TestOneStaleReadAmongMany(t *testing.T) {
	h := model{Rand: rand.New(rand.NewPCG(1, 0)), keys: 1000, spread: 500}.history(50_000)
	expect(t, h)
	i := 40_000 + slices.IndexFunc(h.Ops[40_000:], func(o Op) bool { return len(o.Writes) == 0 })
	h.Ops[i].Reads[0] = Read{Key: h.Ops[i].Reads[0].Key}
	expect(t, h, stale...)
}

func BenchmarkCheckTwoMillion(b *testing.B) {
	m := model{Rand: rand.New(rand.NewPCG(1, 0)), keys: 20_000, spread: 2000, deletes: true, unknown: 0.001}
	h := m.history(2_000_000)
	h.FaultsUnknown = true
	for b.Loop() {
		if got := broken(Check(h)); len(got) > 0 {
			b.Fatal(got)
		}
	}
}
