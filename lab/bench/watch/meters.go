package watch

import (
	"io"
	"slices"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/shapeshift-kv/shapeshift/lab/report"
)

// counters names the metrics whose growth is each meter. A histogram is read as its sum, or with "_count" as its count.
var counters = map[report.Meter][]string{
	report.CPU:       {"process_cpu_seconds_total"},
	report.Kernel:    {"shapeshift_cpu_kernel_seconds_total"},
	report.Queued:    {"shapeshift_cpu_queued_seconds_total"},
	report.Stolen:    {"shapeshift_cpu_stolen_seconds_total"},
	report.LoopBusy:  {"shapeshift_loop_iteration_seconds"},
	report.Syncing:   {"shapeshift_log_sync_seconds"},
	report.Syncs:     {"shapeshift_log_sync_seconds_count"},
	report.Stalled:   {"shapeshift_store_stalled_seconds_total"},
	report.Written:   {"shapeshift_log_written_bytes_total", "shapeshift_store_written_bytes_total"},
	report.Sent:      {"shapeshift_peer_sent_bytes_total"},
	report.Answering: {"shapeshift_request_seconds"},
	report.Answers:   {"shapeshift_request_seconds_count"},
}

// levels names the gauges that are meters. Each is taken to have held since the poll before.
var levels = map[report.Meter]string{
	report.LoopDelay: "shapeshift_loop_delay_seconds",
	report.Leading:   "shapeshift_groups",
}

type families map[string]*dto.MetricFamily

func parseMetrics(body io.Reader) (families, error) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(body)
}

// sums adds up each metric's series, leaving out those that are labelled with the given site.
func (all families) sums(site string) map[string]float64 {
	local := func(l *dto.LabelPair) bool { return l.GetName() == "site" && l.GetValue() == site }
	sums := map[string]float64{}
	for name, family := range all {
		for _, m := range family.GetMetric() {
			if slices.ContainsFunc(m.GetLabel(), local) {
				continue
			}
			sums[name] += m.GetCounter().GetValue() + m.GetGauge().GetValue() + m.GetUntyped().GetValue()
			if histogram := m.GetHistogram(); histogram != nil {
				sums[name] += histogram.GetSampleSum()
				sums[name+"_count"] += float64(histogram.GetSampleCount())
			}
		}
	}
	return sums
}

// A reading is a node's metrics at one poll.
type reading struct {
	at     float64 // seconds into the run
	counts map[string]float64
}

func (w *Watcher) readMetrics(n *node, body io.Reader) error {
	all, err := parseMetrics(body)
	if err != nil {
		return err
	}
	counts := all.sums(n.Site)
	w.mu.Lock()
	defer w.mu.Unlock()
	now := reading{time.Since(w.start).Seconds(), counts}
	if n.last.counts != nil {
		n.intervals = append(n.intervals, report.Interval{Node: n.Name, From: n.last.at, To: now.at, Used: now.since(n.last)})
	}
	n.last, n.peakBytes = now, max(n.peakBytes, int64(counts["process_resident_memory_bytes"]))
	return nil
}

// since returns the meters that the node has. A counter starts again with its process, or with its store.
func (r reading) since(before reading) map[report.Meter]float64 {
	const started = "process_start_time_seconds"
	restarted := r.counts[started] > before.counts[started]+1
	used := map[report.Meter]float64{}
	for meter, names := range counters {
		for _, name := range names {
			count, reported := r.counts[name]
			ownCount := meter != report.Stolen // which is the machine's
			if count >= before.counts[name] && !(restarted && ownCount) {
				count -= before.counts[name]
			}
			if reported {
				used[meter] += count
			}
		}
	}
	for meter, name := range levels {
		if level, reported := r.counts[name]; reported {
			used[meter] = level * (r.at - before.at)
		}
	}
	return used
}

func (n *node) total() report.Node {
	total := report.Node{Name: n.Name, PeakBytes: n.peakBytes}
	for _, in := range n.intervals {
		total.CPUSeconds += in.Used[report.CPU]
		total.CrossSiteBytes += in.Used[report.Sent]
	}
	return total
}
