package watch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	dto "github.com/prometheus/client_model/go"
	"golang.org/x/sync/errgroup"
)

// A measure is a row of a survey: the sum of a metric's series, or for a counter its growth each second.
type measure struct {
	title, metric string
	label         string // if set, only the series that have a label with this value
	scale         float64
}

var measures = []measure{
	{"CPU, % of a core", "process_cpu_seconds_total", "", 100},
	{"loop busy, %", "shapeshift_loop_iteration_seconds", "", 100},
	{"loop load, %", "shapeshift_loop_load", "", 100},
	{"memory, MB", "process_resident_memory_bytes", "", 1e-6},
	{"disk, MB", "shapeshift_store_disk_bytes", "", 1e-6},
	{"compaction debt, MB", "shapeshift_store_compaction_debt_bytes", "", 1e-6},
	{"requests a second", "shapeshift_requests_total", "", 1},
	{"replicas", "shapeshift_replicas", "", 1},
	{"leaders", "shapeshift_groups", "", 1},
	{"leaders under rowaa", "shapeshift_groups", "rowaa", 1},
	{"leaderless replicas", "shapeshift_leaderless_replicas", "", 1},
	{"peers up", "shapeshift_peers", "up", 1},
	{"peers down", "shapeshift_peers", "down", 1},
	{"connections dialled", "shapeshift_peer_connections", "", 1},
	{"heartbeats a second", "shapeshift_upkeep_sent_total", "heartbeat", 1},
	{"descriptors a second", "shapeshift_upkeep_sent_total", "descriptor", 1},
	{"snapshots a second", "shapeshift_snapshots_installed_total", "", 1},
	{"sent to peers, kB/s", "shapeshift_peer_sent_bytes_total", "", 1e-3},
}

// read also reports whether the metric only ever grows.
func (m measure) read(all families) (total float64, grows bool) {
	wanted := func(l *dto.LabelPair) bool { return l.GetValue() == m.label }
	for _, series := range all[m.metric].GetMetric() {
		if m.label == "" || slices.ContainsFunc(series.GetLabel(), wanted) {
			total += series.GetCounter().GetValue() + series.GetGauge().GetValue() + series.GetHistogram().GetSampleSum()
		}
	}
	return total * m.scale, all[m.metric].GetType() != dto.MetricType_GAUGE
}

type scrape struct {
	families // nil if the node did not answer
	at       time.Time
}

func (o *Watcher) scrapeAll(ctx context.Context) []scrape {
	scrapes := make([]scrape, len(o.nodes))
	var polls errgroup.Group
	polls.SetLimit(4 * maxConcurrent)
	for i, n := range o.nodes {
		polls.Go(func() error {
			return o.get(ctx, n, "/metrics", func(_ *node, body io.Reader) error {
				parsed, err := parseMetrics(body)
				if err == nil {
					scrapes[i] = scrape{parsed, time.Now()}
				}
				return err
			})
		})
	}
	_ = polls.Wait() // the survey says how many answered
	return scrapes
}

// Survey watches the nodes for a while, and writes a table of what each costs and carries.
func Survey(ctx context.Context, targets []Target, over time.Duration, out io.Writer) error {
	o := New(targets, time.Now())
	defer o.Close()
	o.http.Timeout *= 4 // nothing else waits for these answers
	before := o.scrapeAll(ctx)
	select {
	case <-time.After(over):
	case <-ctx.Done():
		return ctx.Err()
	}
	after := o.scrapeAll(ctx)

	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for row, m := range measures {
		var values []float64
		var sum float64
		var greatest string
		for i, now := range after {
			if now.families == nil || before[i].families == nil {
				continue
			}
			value, grows := m.read(now.families)
			if earlier, _ := m.read(before[i].families); grows {
				value = max(value-earlier, 0) / now.at.Sub(before[i].at).Seconds()
			}
			if len(values) == 0 || value > slices.Max(values) {
				greatest = targets[i].Name
			}
			values, sum = append(values, value), sum+value
		}
		if len(values) == 0 {
			return errors.New("no node answers; check the admin addresses in the cluster file")
		}
		if row == 0 {
			fmt.Fprintf(table, "%d of %d nodes\tleast\tmedian\tmost\tall\tmost on\n", len(values), len(targets))
		}
		slices.Sort(values)
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.0f\t%s\n",
			m.title, values[0], values[len(values)/2], values[len(values)-1], sum, greatest)
	}
	return table.Flush()
}
