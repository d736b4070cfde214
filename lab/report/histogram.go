package report

import (
	"encoding/json"
	"errors"
	"math"
	"math/bits"
	"time"
)

// FailedLatency is how long an operation may go unanswered, and what a failed one counts as.
const FailedLatency = 10 * time.Second

// Latencies are kept in microseconds, in 64 buckets for each power of two, so a quantile is within 0.8%.
const (
	subBits    = 6
	maxBuckets = (64 - subBits) << subBits
)

// Histogram is a distribution of latencies. Its mean and maximum are exact, and merging loses nothing.
// The zero value is empty. It is not safe for concurrent use.
type Histogram struct {
	count, failures int64
	sum, max        int64 // microseconds
	buckets         []uint32
}

func bucketOf(micros int64) int {
	shift := max(bits.Len64(uint64(micros))-subBits-1, 0)
	return shift<<subBits + int(micros>>shift)
}

func middleOf(bucket int) float64 {
	shift := max(bucket>>subBits-1, 0)
	width := int64(1) << shift
	return float64(int64(bucket-shift<<subBits)*width) + float64(width-1)/2
}

// Add records one wait.
func (h *Histogram) Add(latency time.Duration) {
	micros := max(latency+time.Microsecond/2, 0).Microseconds()
	bucket := bucketOf(micros)
	h.grow(bucket + 1)
	h.buckets[bucket]++
	h.count++
	h.sum += micros
	h.max = max(h.max, micros)
}

// AddFailure records an operation that got no answer.
func (h *Histogram) AddFailure() {
	h.Add(FailedLatency)
	h.failures++
}

// Merge adds all of other's latencies.
func (h *Histogram) Merge(other *Histogram) {
	h.grow(len(other.buckets))
	for bucket, n := range other.buckets {
		h.buckets[bucket] += n
	}
	h.count += other.count
	h.failures += other.failures
	h.sum += other.sum
	h.max = max(h.max, other.max)
}

func (h *Histogram) grow(buckets int) {
	if missing := buckets - len(h.buckets); missing > 0 {
		h.buckets = append(h.buckets, make([]uint32, missing)...)
	}
}

// Stats describes a distribution. Failures are part of Count, and of every figure.
type Stats struct {
	Count    int64   `json:"count"`
	Failures int64   `json:"failures"`
	Mean     float64 `json:"mean_ms"`
	P50      float64 `json:"p50_ms"`
	P99      float64 `json:"p99_ms"`
	P999     float64 `json:"p999_ms"`
	Max      float64 `json:"max_ms"`
}

// Stats summarises the histogram.
func (h *Histogram) Stats() Stats {
	if h.count == 0 {
		return Stats{}
	}
	return Stats{
		Count: h.count, Failures: h.failures,
		Mean: millis(float64(h.sum) / float64(h.count)), Max: millis(float64(h.max)),
		P50: h.quantile(0.5), P99: h.quantile(0.99), P999: h.quantile(0.999),
	}
}

func (h *Histogram) quantile(q float64) float64 {
	rank := int64(math.Ceil(q * float64(h.count)))
	for bucket, n := range h.buckets {
		rank -= int64(n)
		if rank <= 0 && bucket != bucketOf(h.max) {
			return millis(middleOf(bucket))
		}
	}
	return millis(float64(h.max))
}

func millis(micros float64) float64 { return math.Round(micros) / 1000 }

type histogramJSON struct {
	Failures int64    `json:"failures,omitempty"`
	Sum      int64    `json:"sum_us"`
	Max      int64    `json:"max_us"`
	Buckets  []uint32 `json:"buckets"` // pairs: the step from the last bucket listed, and a count
}

// MarshalJSON writes only the buckets in use.
func (h Histogram) MarshalJSON() ([]byte, error) {
	out := histogramJSON{Failures: h.failures, Sum: h.sum, Max: h.max}
	last := 0
	for bucket, n := range h.buckets {
		if n > 0 {
			out.Buckets = append(out.Buckets, uint32(bucket-last), n)
			last = bucket
		}
	}
	return json.Marshal(out)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var in histogramJSON
	if err := json.Unmarshal(data, &in); err != nil {
		return err
	}
	*h = Histogram{failures: in.Failures, sum: in.Sum, max: in.Max}
	bucket := 0
	for pairs := in.Buckets; len(pairs) > 0; pairs = pairs[2:] {
		bucket += int(pairs[0])
		if bucket >= maxBuckets || len(pairs) < 2 {
			return errors.New("a histogram is corrupt")
		}
		h.grow(bucket + 1)
		h.buckets[bucket] += pairs[1]
		h.count += int64(pairs[1])
	}
	return nil
}
