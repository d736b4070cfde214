package history

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// A Promise is one thing that a history is checked for.
type Promise int

// The promises. Their numbers in docs/promises.md are in their descriptions.
const (
	Durability Promise = iota
	Linearizability
	Serializability
	Totals
	NoGoingBack
	Minorities
	SwitchDelay
	Recovery
	Errors
	Revisions
	Snapshots
	Headers
	Changes
	Watches
	Leases
	Locks
	Restores
	Adds
	promiseCount
)

func (p Promise) String() string {
	return [promiseCount]string{
		Durability:      "1 no acknowledged write is lost",
		Linearizability: "2 each key is linearizable",
		Serializability: "2 all is strictly serializable",
		Totals:          "2 transfers keep their total",
		NoGoingBack:     "3 no read goes back",
		Minorities:      "4 a minority refuses within 2 s",
		SwitchDelay:     "5 a switch delays at most 2 s",
		Recovery:        "5 served within 2 s of a fault",
		Errors:          "  \"not applied\" is never seen",
		Revisions:       "  one rising revision a write",
		Snapshots:       "  a revision is a snapshot",
		Headers:         "  headers are an exact order",
		Changes:         "  a change is carried out",
		Watches:         "  a watch has each change once",
		Leases:          "  a lease ends, and not early",
		Locks:           "  a lock has one holder",
		Restores:        "  a restore is all or nothing",
		Adds:            "  adds sell out exactly",
	}[p]
}

// keptExamples bounds the evidence for one promise.
const keptExamples = 5

// A Verdict is the result of checking one promise.
type Verdict struct {
	Checked    int // operations, or for promises about single keys, reads and writes of keys
	Violations int
	Undecided  int      // what should have been checked and could not be; this too fails the history
	Skipped    bool     // the run should have tested it, and did not, which also fails
	Examples   []string // evidence for the first few violations
	Note       string
}

func (v *Verdict) violate(summary string, evidence ...string) {
	v.Violations++
	v.example(summary, evidence...)
}

func (v *Verdict) example(summary string, evidence ...string) {
	if len(v.Examples) < keptExamples {
		v.Examples = append(v.Examples, strings.Join(append([]string{summary}, evidence...), "\n      "))
	}
}

func (v *Verdict) note(format string, args ...any) {
	if v.Note != "" {
		v.Note += "; "
	}
	v.Note += fmt.Sprintf(format, args...)
}

func (v *Verdict) result() string {
	switch {
	case v.Violations > 0:
		return fmt.Sprintf("BROKEN %d times", v.Violations)
	case v.Skipped:
		return "NOT TESTED"
	case v.Undecided > 0:
		return fmt.Sprintf("UNDECIDED %d times", v.Undecided)
	case v.Checked == 0:
		return "not tested"
	}
	return "kept"
}

// A Report is the result of checking a history.
type Report struct {
	Verdicts [promiseCount]Verdict
	Outcomes map[Outcome]int
	Faults   map[string]int // by name
	Changes  map[string]int // by name, except for those that failed
	Unused   []string       // the kinds of fault that were asked for, and never applied
	Stalls   string
}

// Check checks a history against every promise.
func Check(h *History) *Report {
	r := &Report{Outcomes: map[Outcome]int{}, Faults: map[string]int{}, Changes: map[string]int{}}
	for i := range h.Ops {
		r.Outcomes[h.Ops[i].Outcome]++
	}
	for _, fault := range h.Faults {
		r.Faults[fault.Name]++
	}
	for _, change := range h.Changes {
		if change.Error == "" {
			r.Changes[change.Name]++
		} else {
			r.Changes["that failed"]++
		}
	}
	r.Stalls = h.stallsDuring(0, never)

	remade := h.checkApplied(&r.Verdicts[Durability])
	r.checkAnswersAcrossLosses(remade)
	h.checkRejections(&r.Verdicts[Errors])
	h.checkMinorities(&r.Verdicts[Minorities])
	h.checkDelays(&r.Verdicts[SwitchDelay], &r.Verdicts[Recovery])
	h.checkChanges(&r.Verdicts[Changes])
	remade.checkWatches(&r.Verdicts[Watches])
	h.checkLeases(&r.Verdicts[Leases], &r.Verdicts[Locks])
	h.checkRestores(&r.Verdicts[Restores])
	h.checkSailings(&r.Verdicts[Adds])
	r.checkCoverage(h)
	return r
}

// checkAnswers makes the checks that are about what was read, and not about how long it took.
func (r *Report) checkAnswers(h *History) {
	x := newIndex(h, r)
	x.checkRevisions(&r.Verdicts[Revisions])
	x.checkFreshness(&r.Verdicts[NoGoingBack], &r.Verdicts[Durability])
	x.checkFinalReads(&r.Verdicts[Durability])
	x.checkSnapshots(&r.Verdicts[Snapshots])
	x.checkHeaders(&r.Verdicts[Headers])
	x.checkSerializable(&r.Verdicts[Serializability])
	x.checkLinearizable(&r.Verdicts[Linearizability])
	h.checkConditions(&r.Verdicts[Serializability])
	h.checkTotals(&r.Verdicts[Totals])
}

// Failed returns the promises that were broken, could not be decided, or should have been tested.
func (r *Report) Failed() []Promise {
	var failed []Promise
	for p, v := range r.Verdicts {
		if v.Violations+v.Undecided > 0 || v.Skipped {
			failed = append(failed, Promise(p))
		}
	}
	return failed
}

// String gives a table of the promises, and then the evidence against any of them.
func (r *Report) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Operations: %s\nFaults:     %s\n", tally(r.Outcomes), tally(r.Faults))
	if r.Unused != nil {
		fmt.Fprintf(&b, "Not used:   %s\n", strings.Join(r.Unused, ", "))
	}
	fmt.Fprintf(&b, "Changes:    %s\nRecorder:   %s\n\n", tally(r.Changes), r.Stalls)
	var all []Promise
	for p := range promiseCount {
		all = append(all, p)
	}
	return b.String() + r.Of(all...)
}

// Of gives the table and the evidence for some of the promises.
func (r *Report) Of(promises ...Promise) string {
	var b strings.Builder
	r.writeTable(&b, promises)
	for _, p := range r.Failed() {
		if !slices.Contains(promises, p) {
			continue
		}
		fmt.Fprintf(&b, "\n%s:\n", strings.TrimSpace(p.String()))
		for _, example := range r.Verdicts[p].Examples {
			fmt.Fprintf(&b, "  - %s\n", example)
		}
	}
	return b.String()
}

func (r *Report) writeTable(w io.Writer, promises []Promise) {
	faults := 0
	for _, n := range r.Faults {
		faults += n
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "promise\tfaults\tchecked\tresult\t")
	for _, p := range promises {
		v := &r.Verdicts[p]
		fmt.Fprintf(table, "%v\t%d\t%d\t%s\t%s\n", p, faults, v.Checked, v.result(), v.Note)
	}
	table.Flush()
}

func tally[K ~string](counts map[K]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	if parts == nil {
		return "none"
	}
	return strings.Join(parts, ", ")
}
