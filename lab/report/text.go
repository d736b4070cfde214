package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const statsHeader = "ops\tfailed\tmean\tp50\tp99\tp99.9\tmax"

// WriteText prints the run for people. Its last line is the whole result, for scripts.
func (r *Run) WriteText(out io.Writer) error {
	s := r.Summarize()
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\n%s. Latencies are in ms.\n", r.Title())
	writeStreams(w, s)
	writeBreakdown(w, s)
	writeAdaptation(w, s)
	WriteRecoveries(w, r.Phases, s.Recovery)
	writeSwitching(w, r, s)
	writeSpreads(w, s)
	writeFaults(w, s)
	fmt.Fprintf(w, "\nPHASE\t%s\n", statsHeader)
	for _, p := range s.phasesAndSwings() {
		fmt.Fprintf(w, "%s\t%s\n", p.Name, p.columns())
	}
	fmt.Fprintf(w, "whole run\t%s\n\n", s.columns())
	for _, note := range r.notes(s) {
		fmt.Fprintln(w, note)
	}
	fmt.Fprintln(w, r.lastLine(s))
	return w.Flush()
}

func (s *Summary) phasesAndSwings() []PhaseSummary {
	if s.Swings == nil {
		return s.Phases
	}
	return append(slices.Clone(s.Phases), *s.Swings)
}

// Title says what was run.
func (r *Run) Title() string {
	return fmt.Sprintf("%s on %s: rate x%g, time x%g, rows x%g, seed %d",
		r.Workload, r.Label, r.RateScale, r.TimeScale, r.RowsScale, r.Seed)
}

func (s Stats) columns() string {
	return fmt.Sprintf("%d\t%d\t%s\t%s\t%s\t%s\t%s",
		s.Count, s.Failures, Millis(s.Mean), Millis(s.P50), Millis(s.P99), Millis(s.P999), Millis(s.Max))
}

// Millis formats a latency with the digits that matter.
func Millis(ms float64) string {
	switch {
	case ms < 10:
		return fmt.Sprintf("%.2f", ms)
	case ms < 1000:
		return fmt.Sprintf("%.1f", ms)
	}
	return fmt.Sprintf("%.0f", ms)
}

// Counts formats counts by name, such as "owner 12, rowaa 3".
func Counts[N int | int64](counts map[string]N) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}

func writeStreams(w io.Writer, s *Summary) {
	fmt.Fprintf(w, "\nPHASE\tSTREAM\t%s\tmean by half\tworst site, 2nd half\n", statsHeader)
	for _, p := range s.Phases {
		for _, stream := range p.Streams {
			second, worst := "-", Row{Name: "-"}
			for _, site := range stream.Halves[1].Sites {
				second = Millis(stream.Halves[1].Mean)
				if site.Mean >= worst.Mean {
					worst = Row{site.Name + " " + Millis(site.Mean), site.Stats}
				}
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s / %s\t%s\n", p.Name, stream.Name, stream.columns(),
				Millis(stream.Halves[0].Mean), second, worst.Name)
		}
	}
}

func writeBreakdown(w io.Writer, s *Summary) {
	table := func(title string, whole []Row, ofPhase func(PhaseSummary) []Row) {
		fmt.Fprintf(w, "\nPHASE\t%s\t%s\n", title, statsHeader)
		for _, p := range s.Phases {
			for _, row := range ofPhase(p) {
				fmt.Fprintf(w, "%s\t%s\t%s\n", p.Name, row.Name, row.columns())
			}
		}
		for _, row := range whole {
			fmt.Fprintf(w, "whole run\t%s\t%s\n", row.Name, row.columns())
		}
	}
	table("OPERATION", s.Ops, func(p PhaseSummary) []Row { return p.Ops })
	table("SITE", s.Sites, func(p PhaseSummary) []Row { return p.Sites })
}

func writeAdaptation(w io.Writer, s *Summary) {
	if len(s.Adaptation) > 0 {
		fmt.Fprint(w, "\nADAPTING TO\tat\tramp\tsteady-state mean\tfirst within 20%\tstays within 20%\n")
	}
	for _, a := range s.Adaptation {
		fmt.Fprintf(w, "%s\t%.0f s\t%.0f s\t%s\t%.0f s\t%.0f s\n",
			a.Name, a.Start, a.Ramp, Millis(a.Settled), a.First, a.Adapt)
	}
}

// WriteRecoveries prints a table whose columns are divided by tabs.
func WriteRecoveries(w io.Writer, phases []Phase, recoveries []Recovery) {
	if len(recoveries) > 0 {
		fmt.Fprint(w, "\nRECOVERY IN\tat\treference\tfrom 2nd half of\twithin 1.2x or 2 ms after\tslowest site\n")
	}
	for _, r := range recoveries {
		source, after, site := "itself", "NEVER", "-"
		if r.Repeats > 0 {
			source = phases[r.Repeats-1].Name
		}
		if r.Recovered {
			after = fmt.Sprintf("%.0f s", r.Seconds)
		}
		if r.SlowestSite != "" {
			site = fmt.Sprintf("%s %.0f s", r.SlowestSite, r.SlowestSiteSeconds)
		}
		fmt.Fprintf(w, "%s\t%.0f s\t%s\t%s\t%s\t%s\n", r.Name, r.Start, Millis(r.Reference), source, after, site)
	}
}

func writeSwitching(w io.Writer, r *Run, s *Summary) {
	if len(r.Cluster.Census) == 0 {
		return
	}
	fmt.Fprint(w, "\nPHASE\tswitches\tmost for a group\tlongest delay\t"+
		"model at switches\tfor the mix that came\tmodel at the end\tgroups at the end\n")
	line := func(name string, sw Switching, census Census) {
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%s\t%s\t%s\t%s\n", name, sw.Count, sw.MostForOneGroup,
			Millis(sw.LongestDelay), sw.Model, sw.Alike, census.Model, Counts(census.Protocols))
	}
	for _, p := range s.phasesAndSwings() {
		line(p.Name, p.Switching, p.Census)
	}
	line("whole run", s.Switching, r.Cluster.Census[len(r.Cluster.Census)-1])
}

// String gives the median error, and how many predictions were within 15% or 2 ms.
func (m ModelError) String() string {
	if m.Count == 0 {
		return "-"
	}
	return fmt.Sprintf("off %.0f%%, %s ms (%d/%d close)", m.MedianPercent, Millis(m.MedianMs), m.Within, m.Count)
}

func writeSpreads(w io.Writer, s *Summary) {
	fmt.Fprint(w, "\nPHASE\tWHERE THE TIME GOES\tmedian\t90%\tmost\tmost at\n")
	for _, p := range s.Phases {
		for _, row := range p.Spreads {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n",
				p.Name, row.Name, Millis(row.Median), Millis(row.P90), Millis(row.Most), row.MostAt)
		}
	}
}

func writeFaults(w io.Writer, s *Summary) {
	if len(s.Faults) > 0 {
		fmt.Fprintf(w, "\nFAULT\tSITE\t%s\tstall\n", statsHeader)
	}
	for _, f := range s.Faults {
		for _, site := range f.Sites {
			fmt.Fprintf(w, "%s, %.0f to %.0f s\t%s\t%s\t%s\n",
				f.Label, f.At, f.Until, site.Name, site.columns(), Millis(site.Stall))
		}
	}
}

// notes are the findings that fit no table.
func (r *Run) notes(s *Summary) []string {
	var notes []string
	note := func(when bool, format string, args ...any) {
		if when {
			notes = append(notes, fmt.Sprintf(format, args...))
		}
	}
	c := s.Cost
	note(c.NodeCPUPerOp > 0, "Nodes: %.0f us of CPU an operation; cores: median %.2f, busiest %.2f; "+
		"peak memory %d MiB; %.0f bytes between sites an operation.",
		c.NodeCPUPerOp, c.MedianNodeCores, c.BusiestNodeCores, c.NodePeakBytes>>20, c.CrossSiteBytesPerOp)
	note(true, "Generator: %.0f us of CPU an operation; peak memory %d MiB; late by mean %s, p99 %s, max %s ms.",
		c.GeneratorCPUPerOp, c.GeneratorPeakBytes>>20,
		Millis(s.Lateness.Mean), Millis(s.Lateness.P99), Millis(s.Lateness.Max))
	note(true, "Loaded in %.1f s. %d requests were retried after errors, and %d operations after conflicts.",
		r.LoadSeconds, r.Generator.Retries, r.Generator.Conflicts)
	for _, cause := range slices.Sorted(maps.Keys(r.Checks.Errors)) {
		note(true, "Failed %d times: %s", r.Checks.Errors[cause], cause)
	}
	for _, f := range r.Faults {
		note(f.Error != "", "The fault %q was NOT injected: %s", f.Label, f.Error)
	}
	note(len(r.Checks.Audited) > 0, "Read in full at the end: %s.", strings.Join(r.Checks.Audited, ", "))
	for _, skipped := range r.Checks.Skipped {
		note(true, "NOT checked at the end: %s", skipped)
	}
	note(r.Checks.Partial, "Answers were checked only against what the same load process had seen.")
	note(s.Coverage < 1, "This is %.0f%% of the sites' traffic; join the parts with bench merge.", 100*s.Coverage)
	note(r.Interrupted, "The run was interrupted.")
	note(s.Wrong > 0, "WRONG ANSWERS, so the run has no score: %s.", Counts(r.Checks.Wrong))
	for _, example := range r.Checks.Examples {
		note(true, "  %s", example)
	}
	return notes
}

func (r *Run) lastLine(s *Summary) string {
	line := fmt.Sprintf("%s %s: ops=%d rate=%.0f mean=%.3f p50=%.3f p99=%.3f max=%.0f failed=%d wrong=%d",
		r.Workload, r.Label, s.Count, s.Rate, s.Mean, s.P50, s.P99, s.Max, s.Failures, s.Wrong)
	if len(r.Cluster.Census) > 0 {
		line += fmt.Sprintf(" switches=%d", s.Switching.Count)
	}
	return line + fmt.Sprintf(" (rate x%g, time x%g, rows x%g)", r.RateScale, r.TimeScale, r.RowsScale)
}
