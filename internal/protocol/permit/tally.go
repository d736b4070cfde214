package permit

import (
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

// A tally counts the gets that a permit has allowed, for the controller. The count is exact, and the keys are an even sample.
type tally struct {
	_     [64]byte      // every get writes here, and reads the fields before it
	total atomic.Uint64 // the gets, above byteBits, and the sizes of their records

	mu      sync.Mutex
	samples []sample
}

type sample struct {
	key   []byte
	bytes int
}

// The loop takes the total at each tick, and no get is allowed once it is late, so neither part can overflow.
const byteBits = 40

func (p *Permit) count(r kv.Record, found bool, seed uint64) {
	t, add := &p.tally, uint64(1<<byteBits)
	if found {
		add += uint64(kv.Answers{{Records: []kv.Record{r}}}.Size())
	}
	n := t.total.Add(add) >> byteBits
	if n == 1 {
		p.table.using.Lock()
		p.table.used = append(p.table.used, p)
		p.table.using.Unlock()
	}
	slot := n - 1
	if slot >= observe.SamplesPerKind {
		if slot, _ = bits.Mul64(rand.NewPCG(seed, n).Uint64(), n); slot >= observe.SamplesPerKind {
			return
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.samples) <= int(slot) {
		t.samples = append(t.samples, sample{})
	}
	s := &t.samples[slot]
	s.key, s.bytes = append(s.key[:0], r.Key[:min(len(r.Key), observe.MaxSampledKey)]...), len(r.Value)
}

// TakeGets passes on the gets that each permit has allowed since the last call, if there are any.
func (t *Table) TakeGets(count func(plan.GroupID, observe.Gets)) {
	t.using.Lock()
	t.used, t.spare = t.spare[:0], t.used
	t.using.Unlock()
	for _, p := range t.spare {
		p.takeGets(count)
	}
	clear(t.spare)
}

func (p *Permit) takeGets(count func(plan.GroupID, observe.Gets)) {
	t := &p.tally
	t.mu.Lock()
	defer t.mu.Unlock()
	total := t.total.Swap(0)
	gets := int(total >> byteBits)
	sampled := 0
	for sampled < min(gets, len(t.samples)) && len(t.samples[sampled].key) > 0 { // a get may be between its two steps
		sampled++
	}
	count(p.group, observe.Gets{Count: gets, Bytes: int(total % (1 << byteBits)), Sampled: sampled, Samples: t})
}

// Sample implements observe.Sampler.
func (t *tally) Sample(i int) (key string, bytes int) {
	return string(t.samples[i].key), t.samples[i].bytes
}
