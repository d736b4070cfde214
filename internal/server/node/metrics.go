package node

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/server/hot"
	"github.com/shapeshift-kv/shapeshift/internal/server/logging"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/overview"
	"github.com/shapeshift-kv/shapeshift/internal/server/threads"
)

// An operation is a kind of request, as a label.
type operation int

const (
	opRange operation = iota
	opPut
	opDelete
	opTxn
	opCompact
	opBatch // any of that class, which is slow or refused by design
)

var operationNames = [...]string{"range", "put", "delete", "txn", "compact", "batch"}

func operationOf(t *kv.Txn) operation {
	if t.Batch {
		return opBatch
	}
	if t.DraftOnly {
		return opRange
	}
	if len(t.If) > 0 || len(t.Else) > 0 || len(t.Then) != 1 {
		return opTxn
	}
	switch t.Then[0].Kind {
	case kv.OpRange:
		return opRange
	case kv.OpPut:
		return opPut
	case kv.OpDelete:
		return opDelete
	default:
		return opTxn
	}
}

// An outcome is how a request ended, as a label.
type outcome int

const (
	succeeded outcome = iota
	rejected          // the request's own fault
	overloaded
	unavailable
	unknown
	noSpace
)

var outcomeNames = [...]string{"ok", "rejected", "overloaded", "unavailable", "unknown", "no-space"}

func outcomeOf(err error) outcome {
	switch {
	case err == nil:
		return succeeded
	case errors.Is(err, kv.ErrNoSpace):
		return noSpace
	case errors.Is(err, kv.ErrOverloaded):
		return overloaded
	case errors.Is(err, kv.ErrUnavailable), errors.Is(err, kv.ErrLocked), errors.Is(err, kv.ErrInDoubt), errors.Is(err, kv.ErrCordoned):
		return unavailable
	case errors.Is(err, kv.ErrUnknown), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return unknown
	default:
		return rejected
	}
}

// metrics is all that a process exports. No label's values grow with the keys, groups or nodes.
type metrics struct {
	registry *prometheus.Registry
	loop     *loop.Metrics
	meter    overview.Meter // finer than the histograms, for the dashboard
	hot      hot.Sampler
	// Looked up once, to keep the labels' hashing off each request.
	requests  [len(operationNames)][len(outcomeNames)]prometheus.Counter
	latencies latencies
}

func newMetrics(current func() *incarnation) *metrics {
	requests := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "shapeshift_requests_total",
		Help: "Clients' requests to this node, by how they ended.",
	}, []string{"op", "outcome"})

	m := &metrics{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(requests, &m.latencies, gauges(current),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.registry.MustRegister(threads.Metrics()...)
	m.loop = loop.NewMetrics(m.registry)
	for op, opName := range operationNames {
		for ending, endingName := range outcomeNames {
			m.requests[op][ending] = requests.WithLabelValues(opName, endingName)
		}
	}
	return m
}

func (m *metrics) countDropped(log *logging.Log) {
	m.registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "shapeshift_log_lines_dropped_total",
		Help: "Lines that were left out of standard error, because its reader did not take them.",
	}, func() float64 { return float64(log.Dropped()) }))
}

func (m *metrics) noteRequest(op operation, err error, took time.Duration) {
	ending := outcomeOf(err)
	m.requests[op][ending].Inc()
	m.latencies.observe(op, 1, took)
	switch {
	case op == opBatch:
	case ending == succeeded, ending == rejected:
		m.meter.Answered(1, took)
	default:
		m.meter.Failed()
	}
}

// noteGets is noteRequest for some gets that have succeeded together.
func (m *metrics) noteGets(gets int, took time.Duration) {
	m.requests[opRange][succeeded].Add(float64(gets))
	m.latencies.observe(opRange, gets, took)
	m.meter.Answered(gets, took)
}
