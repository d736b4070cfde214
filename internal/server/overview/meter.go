package overview

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// Each doubling of a latency, in microseconds, has eight buckets: a percentile is within about 6%.
const (
	stepBits = 3
	buckets  = 24 << stepBits // up to a minute
)

// A Meter counts the latencies of one node's clients. The zero value is ready, and safe for concurrent use.
type Meter struct {
	counts         [buckets]atomic.Uint64
	micros, failed atomic.Uint64
}

// Answered notes some requests that got their answers.
func (m *Meter) Answered(requests int, latency time.Duration) {
	micros := uint64(max(latency.Microseconds(), 0))
	m.counts[bucketOf(micros)].Add(uint64(requests))
	m.micros.Add(uint64(requests) * micros)
}

// Failed notes a request that was refused, or whose outcome is unknown.
func (m *Meter) Failed() { m.failed.Add(1) }

// Read returns the totals so far.
func (m *Meter) Read() Totals {
	t := Totals{Micros: m.micros.Load(), Failed: m.failed.Load()}
	for i := range m.counts {
		t.Counts[i] = m.counts[i].Load()
	}
	return t
}

func bucketOf(micros uint64) int {
	shift := max(bits.Len64(micros)-stepBits-1, 0)
	return min(shift<<stepBits+int(micros>>shift), buckets-1)
}

// lowerBoundOf returns the lowest latency in a bucket, in milliseconds.
func lowerBoundOf(bucket int) float64 {
	shift := max(bucket>>stepBits-1, 0)
	return float64(uint64(bucket-shift<<stepBits)<<shift) / 1000
}

// Totals is a reading of a Meter. Each number only rises, until the node restarts.
type Totals struct {
	Counts         [buckets]uint64
	Micros, Failed uint64
}

// Code implements codec.Value.
func (t *Totals) Code(c *codec.Coder) {
	var counts []uint64
	if !c.Decoding() {
		counts = t.Counts[:]
	}
	if codec.Uints(c, 1, &counts); c.Decoding() {
		copy(t.Counts[:], counts)
	}
	codec.Uint(c, 2, &t.Micros)
	codec.Uint(c, 3, &t.Failed)
}

// A flow is the growth of Totals in a second. Unlike percentiles, the flows of several nodes add up.
type flow struct {
	counts         [buckets]float64
	micros, failed float64
}

// since returns the flow between two readings, or none if the meter started again between them.
func (t *Totals) since(earlier *Totals, elapsed time.Duration) flow {
	restarted := elapsed <= 0
	rate := func(now, before uint64) float64 {
		restarted = restarted || now < before
		return float64(now-before) / elapsed.Seconds()
	}
	f := flow{micros: rate(t.Micros, earlier.Micros), failed: rate(t.Failed, earlier.Failed)}
	for i := range f.counts {
		f.counts[i] = rate(t.Counts[i], earlier.Counts[i])
	}
	if restarted {
		return flow{}
	}
	return f
}

func (f *flow) add(other *flow) {
	for i, count := range other.counts {
		f.counts[i] += count
	}
	f.micros += other.micros
	f.failed += other.failed
}

func (f *flow) latencies() Latencies {
	var rate float64
	for _, count := range f.counts {
		rate += count
	}
	w := Latencies{Rate: round(rate), Failed: round(f.failed)}
	if rate == 0 {
		return w
	}
	w.Mean = round(f.micros / 1000 / rate)
	for i, slowest := buckets-1, rate/100; i >= 0; i-- {
		if f.counts[i] >= slowest {
			w.P99 = round(lowerBoundOf(i+1) - (lowerBoundOf(i+1)-lowerBoundOf(i))*slowest/f.counts[i])
			break
		}
		slowest -= f.counts[i]
	}
	return w
}

// round drops the digits that would only lengthen the JSON, and the values that it cannot hold.
func round(x float64) float64 {
	x = math.Round(x*1000) / 1000
	if math.IsNaN(x) || math.IsInf(x, 0) {
		return 0
	}
	return x
}
