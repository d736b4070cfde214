package loop

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics measures a process's loops, of which there is one at a time.
type Metrics struct {
	iterations prometheus.Histogram
	load       prometheus.Gauge
	delay      prometheus.Gauge
	threads    prometheus.Gauge
	syncs      prometheus.Histogram
	logBytes   prometheus.Counter
	queues     *prometheus.GaugeVec
}

// NewMetrics registers the metrics.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	with := promauto.With(registerer)
	return &Metrics{
		iterations: with.NewHistogram(prometheus.HistogramOpts{
			Name:    "shapeshift_loop_iteration_seconds",
			Help:    "Length of the event loop's iterations. The rate of the sum is the share of time that it is busy.",
			Buckets: prometheus.ExponentialBuckets(16e-6, 4, 9),
		}),
		load: with.NewGauge(prometheus.GaugeOpts{
			Name: "shapeshift_loop_load",
			Help: "The share of time that the event loop is busy, less what more of its threads would save. It can be near 1 with capacity to spare.",
		}),
		delay: with.NewGauge(prometheus.GaugeOpts{
			Name: "shapeshift_loop_delay_seconds",
			Help: "The mean time that a packet has lately waited for the event loop. A busy loop is saturated from about 2 ms.",
		}),
		threads: with.NewGauge(prometheus.GaugeOpts{
			Name: "shapeshift_loop_threads",
			Help: "Threads that may share a step of the event loop. That is one until it is busy.",
		}),
		syncs: with.NewHistogram(prometheus.HistogramOpts{
			Name:    "shapeshift_log_sync_seconds",
			Help:    "Time to write and sync one batch of the log.",
			Buckets: prometheus.ExponentialBuckets(125e-6, 2, 15),
		}),
		logBytes: with.NewCounter(prometheus.CounterOpts{
			Name: "shapeshift_log_written_bytes_total",
			Help: "Bytes written to the log.",
		}),
		queues: with.NewGaugeVec(prometheus.GaugeOpts{
			Name: "shapeshift_loop_waiting",
			Help: "Items waiting for the event loop or its workers.",
		}, []string{"queue"}),
	}
}

func (m *Metrics) noteIteration(took time.Duration) { m.iterations.Observe(took.Seconds()) }

func (m *Metrics) noteLoad(share float64, waited time.Duration, threads int) {
	m.delay.Set(waited.Seconds())
	m.load.Set(share)
	m.threads.Set(float64(threads))
}

func (m *Metrics) noteSync(took time.Duration, bytes int) {
	m.syncs.Observe(took.Seconds())
	m.logBytes.Add(float64(bytes))
}

func (m *Metrics) noteQueues(l *Loop) {
	packets := 0
	for _, inbox := range l.packets {
		packets += len(inbox)
	}
	m.queues.WithLabelValues("packets").Set(float64(packets))
	m.queues.WithLabelValues("requests").Set(float64(len(l.requests)))
	m.queues.WithLabelValues("jobs").Set(float64(len(l.workers.backlog)))
}
