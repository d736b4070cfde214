package demo

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/overview"
	"github.com/shapeshift-kv/shapeshift/lab/bench"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/report"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

const (
	statusInterval = 20 * time.Second
	gathering      = 2 * time.Second // by when a node has heard of every switch
	margin         = "      "        // as wide as the time that starts a line
)

var phases = map[string]string{
	"day":     "Day. Each region mostly reads its own shipments, and all read the tariffs.",
	closure:   "A port closes. 60% of all traffic lands on a fifth of Singapore's shipments.",
	"night":   "Night. Settlement batches write everywhere, from everywhere.",
	"morning": "Morning. The day's traffic is back.",
}

// A story is what the demo prints. It is safe for concurrent use.
type story struct {
	day *workload.Workload

	mu         sync.Mutex
	out        io.Writer
	dawn       time.Time // when the day began
	lastStatus time.Time
	told       int64           // the time of the newest shift that has been told
	explained  map[string]bool // the protocols that have been
}

func newStory(out io.Writer, day *workload.Workload) *story {
	return &story{out: out, day: day, explained: map[string]bool{}}
}

func (s *story) print(format string, args ...any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintf(s.out, format, args...)
}

// tell prints a paragraph, after the time of day.
func (s *story) tell(text string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.tellLocked(text)
}

func (s *story) tellLocked(lines ...string) {
	seconds := 0
	if !s.dawn.IsZero() {
		seconds = int(time.Since(s.dawn).Seconds())
	}
	fmt.Fprintf(s.out, "%d:%02d  %s\n", seconds/60, seconds%60, strings.Join(lines, "\n"+margin))
}

func (s *story) open(nodesPerSite int) {
	s.print("Starting %d nodes in %s, 20 to 150 ms apart.\n", nodesPerSite*len(s.day.Sites), list(s.day.Sites))
	s.print("Harbourline's day will take %v, at %.3g%% of its traffic and data. Ctrl-C stops everything.\n",
		s.day.Duration().Round(time.Second), 100*s.day.Scale.Rate)
}

func (s *story) printAddresses(dashboard, program string, n cluster.Node) {
	s.print("\n  Dashboard   http://%s/\n", dashboard)
	s.print("  Try         etcdctl --endpoints %s put hello world\n", n.Client)
	s.print("              %s explain --admin %s hello\n\nLoading the shipments.\n", program, n.Admin)
}

func (s *story) beginDay() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dawn, s.lastStatus = time.Now(), time.Now()
}

func (s *story) phase(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintln(s.out)
	s.tellLocked(cmp.Or(phases[name], name))
}

func (s *story) cut(site string) {
	s.tell("You cut off " + site + ". It refuses its clients, and the other sites carry on without it.")
}

func (s *story) healed(site string) {
	s.tell("You healed " + site + ". It catches up before it answers again.")
}

// progress tells of the shifts that are over, and now and then of the latencies.
func (s *story) progress(p bench.Progress, view overview.View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	told := s.told
	for _, shift := range view.Shifts {
		// The switches made while the rows were loading are no part of the day.
		end := time.UnixMilli(shift.Time).Add(overview.ShiftLength)
		if shift.Time > told && end.After(s.dawn) && time.Since(end) > gathering {
			s.tellLocked(s.describeLocked(shift)...)
			s.told = shift.Time
		}
	}
	if time.Since(s.lastStatus) >= statusInterval {
		s.lastStatus = time.Now()
		s.tellLocked(fmt.Sprintf("· %.0f operations a second, mean latency %s ms, p99 %s ms · groups: %s",
			p.Rate, report.Millis(p.Recent.Mean), report.Millis(p.Recent.P99), report.Counts(view.Protocols)))
	}
}

var meanings = map[string]string{
	"rowaa":  "every site reads its own replica, and a write waits for them all",
	"quorum": "reads and writes each ask the nearest majority",
	"owner":  "one site answers the reads, and a write waits only for its nearest follower",
	"subset": "a few sites read their own replicas, and a write waits only for those",
}

func (s *story) describeLocked(shift overview.Shift) []string {
	start, _ := admin.Key(shift.Start).Bytes() // a node quoted them, so they are well formed
	end, _ := admin.Key(shift.End).Bytes()
	subject := contents(s.day, start, end)
	if shift.Switches > 1 {
		subject += fmt.Sprintf(" (%d groups)", shift.Switches)
	}
	leaders := fmt.Sprintf("%d sites", len(shift.Leaders))
	if len(shift.Leaders) <= 2 {
		leaders = list(shift.Leaders)
	}
	var line string
	switch {
	case len(shift.From) > 1 || shift.From[0] != shift.Protocol:
		line = fmt.Sprintf("%s switch to %s, led from %s", subject, shift.Protocol, leaders)
	case shift.Protocol == "subset":
		line = fmt.Sprintf("%s get another subset, led from %s", subject, leaders)
	default:
		line = fmt.Sprintf("%s keep %s, now led from %s", subject, shift.Protocol, leaders)
	}
	if before, after := math.Round(shift.PredictedBefore), math.Round(shift.PredictedAfter); after < before {
		line += fmt.Sprintf(", to cut latency from %.0f to %.0f ms", before, after)
	}
	lines := []string{strings.ToUpper(line[:1]) + line[1:] + "."}
	if meaning := meanings[shift.Protocol]; meaning != "" && !s.explained[shift.Protocol] {
		s.explained[shift.Protocol] = true
		lines = append(lines, fmt.Sprintf("(Under %s, %s.)", shift.Protocol, meaning))
	}
	return lines
}

var nouns = map[string]string{"acct": "accounts", "doc": "documents", "ship": "shipments", "tariff": "tariffs"}

// contents says what Harbourline keeps in a span of keys. A cut is seldom exact, so it ignores the
// rows at either end of a site's share.
func contents(day *workload.Workload, start, end string) string {
	var tables, sites []string
	for _, t := range day.Tables {
		found := len(sites)
		for site, name := range day.Sites {
			key := func(n int) string { return string(t.AppendKey(nil, t.Row(site, n))) }
			edge := t.RowsPerSite / 20
			if start <= key(t.RowsPerSite-1-edge) && (end == "" || key(edge) < end) {
				sites = append(sites, name)
			}
		}
		if len(sites) > found {
			tables = append(tables, nouns[t.Name])
		}
	}
	switch {
	case len(sites) == 1:
		return sites[0] + "'s " + tables[0]
	case len(tables) == 0:
		return "some keys"
	default:
		return list(tables)
	}
}

func list[T ~string](names []T) string {
	var text strings.Builder
	for i, name := range names {
		switch {
		case i == 0:
		case i == len(names)-1:
			text.WriteString(" and ")
		default:
			text.WriteString(", ")
		}
		text.WriteString(string(name))
	}
	return text.String()
}

// endDay prints the latencies by phase.
func (s *story) endDay(run *report.Run) {
	s.mu.Lock()
	defer s.mu.Unlock()
	summary := run.Summarize()
	if summary.Count == 0 {
		return
	}
	fmt.Fprint(s.out, "\nThe clients' latency, in ms, the time taken to adapt included:\n\n")
	table := tabwriter.NewWriter(s.out, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "phase\toperations\tfailed\tmean\tp50\tp99\t")
	row := func(name string, stats report.Stats) {
		if stats.Count > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\t\n", name, stats.Count, stats.Failures,
				report.Millis(stats.Mean), report.Millis(stats.P50), report.Millis(stats.P99))
		}
	}
	for _, phase := range summary.Phases {
		row(phase.Name, phase.Stats)
	}
	row("all", summary.Stats)
	_ = table.Flush() // nobody is listening
	fmt.Fprintf(s.out, "\nEvery answer was checked, and %d were wrong.\n", summary.Wrong)
	if summary.Failures > 0 {
		fmt.Fprintf(s.out, "An operation that failed, as in a site that is cut off, counts as %v.\n", report.FailedLatency)
	}
}

// compare prints the day's measured latency beside the predictions for the fixed protocols.
func (s *story) compare(day cost) {
	if day.requests == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprint(s.out, "\nThe mean latency of a request at the nodes (an operation can make several):\n\n")
	row := func(name string, total float64, source string) {
		fmt.Fprintf(s.out, "   %-13s %7.1f ms   %s\n", name, total/day.requests, source)
	}
	row("switching", day.measured, "measured")
	for i, protocol := range fixedProtocols {
		row("always "+protocol, day.predicted[i], "predicted by the controller's model")
	}
	best, side := day.best(), "below"
	saving := 1 - day.measured/day.predicted[best]
	if saving < 0 {
		side = "above"
	}
	fmt.Fprintf(s.out, "\nWith switching, latency was %.0f%% %s the prediction for %s, the best fixed protocol.\n",
		100*math.Abs(saving), side, fixedProtocols[best])
}
