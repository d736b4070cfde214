package node

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const firstBucket, latencyBuckets = 125 * time.Microsecond, 17

var latenciesDesc = prometheus.NewDesc("shapeshift_request_seconds",
	"Time from a client's request reaching this node to its answer.", []string{"op"}, nil)

// latencies is a histogram for each operation. Unlike the library's, it can count many requests at once.
type latencies [len(operationNames)]struct {
	counts [latencyBuckets + 1]atomic.Uint64 // each bound is twice the last, and the last bucket has none
	micros atomic.Uint64
}

func (l *latencies) observe(op operation, requests int, took time.Duration) {
	bucket := min(bits.Len64(uint64(max(took-1, 0)/firstBucket)), latencyBuckets)
	l[op].counts[bucket].Add(uint64(requests))
	l[op].micros.Add(uint64((time.Duration(requests) * took).Microseconds()))
}

// Describe implements prometheus.Collector.
func (*latencies) Describe(to chan<- *prometheus.Desc) { to <- latenciesDesc }

// Collect implements prometheus.Collector.
func (l *latencies) Collect(to chan<- prometheus.Metric) {
	for op, name := range operationNames {
		total, below := uint64(0), make(map[float64]uint64, latencyBuckets)
		for i := range l[op].counts {
			total += l[op].counts[i].Load()
			if i < latencyBuckets {
				below[(firstBucket << i).Seconds()] = total
			}
		}
		to <- prometheus.MustNewConstHistogram(latenciesDesc, total, float64(l[op].micros.Load())/1e6, below, name)
	}
}
