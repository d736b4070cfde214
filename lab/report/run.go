// Package report holds the result of a benchmark, and presents it as text, JSON and HTML.
//
// A Run keeps histograms, never averages, so the runs of several load processes merge exactly.
// Every figure shown comes from Run.Summarize. An operation belongs to the moment at which it was due.
package report

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"
)

const formatVersion = 1

// Run is all that was measured in one run. Times are seconds from its start.
type Run struct {
	Label       string    `json:"label"` // what was measured, such as "adaptive" or "etcd"
	Workload    string    `json:"workload"`
	Seed        uint64    `json:"seed"`
	RateScale   float64   `json:"rate_scale"`
	TimeScale   float64   `json:"time_scale"`
	RowsScale   float64   `json:"rows_scale"`
	Started     time.Time `json:"started"`
	LoadSeconds float64   `json:"load_s"`
	Interrupted bool      `json:"interrupted,omitempty"`
	Sites       []string  `json:"sites"`
	Phases      []Phase   `json:"phases"`
	Faults      []Fault   `json:"faults,omitempty"`
	Shares      []Share   `json:"shares"`
	Checks      Checks    `json:"checks"`
	Generator   Generator `json:"generator"`
	Cluster     Cluster   `json:"cluster"`
	Cells       []Cell    `json:"cells"`
	Seconds     []Second  `json:"seconds"`
}

// Phase is one entry in the timetable.
type Phase struct {
	Name  string  `json:"name"`
	Start float64 `json:"start_s"`
	End   float64 `json:"end_s"`
	Ramp  float64 `json:"ramp_s"`
	// Repeats is the number, from 1, of the first phase with the same streams, if that is an earlier one.
	Repeats int `json:"repeats,omitempty"`
}

// Fault is something that was done to the cluster.
type Fault struct {
	At    float64 `json:"at_s"`
	Label string  `json:"label"`
	Error string  `json:"error,omitempty"` // why it could not be done
}

// Share is a part of a site's traffic that the run includes.
type Share struct {
	Site   string `json:"site"`
	Shard  int    `json:"shard"` // from 1
	Shards int    `json:"shards"`
}

// Checks is the verdict on the answers.
type Checks struct {
	Wrong    map[string]int64 `json:"wrong"`              // by kind
	Examples []string         `json:"examples,omitempty"` // the first few
	Errors   map[string]int64 `json:"errors,omitempty"`   // why operations failed
	Audited  []string         `json:"audited,omitempty"`  // tables read in full at the end
	Skipped  []string         `json:"skipped,omitempty"`  // tables that should have been, and why not
	Partial  bool             `json:"partial"`            // other processes wrote too: see docs/bench.md
}

// WrongAnswers counts the wrong answers of all kinds. A run with any has no score.
func (c Checks) WrongAnswers() int64 {
	var total int64
	for _, n := range c.Wrong {
		total += n
	}
	return total
}

// Generator is the load generator's account of itself.
type Generator struct {
	CPUSeconds float64   `json:"cpu_s"`
	PeakBytes  int64     `json:"peak_bytes"` // of the largest process
	Lateness   Histogram `json:"lateness"`   // from due to sent; it is part of every wait
	Retries    int64     `json:"retries"`    // after errors
	Conflicts  int64     `json:"conflicts"`  // updates and transfers that had to start again
}

// Cluster is what the nodes' admin addresses told. It is empty for a store that has none.
type Cluster struct {
	Nodes     []Node     `json:"nodes,omitempty"`
	Switches  []Switch   `json:"switches,omitempty"`
	Census    []Census   `json:"census,omitempty"`
	Intervals []Interval `json:"intervals,omitempty"`
}

// Node is what one node used while the phases ran.
type Node struct {
	Name           string  `json:"name"`
	CPUSeconds     float64 `json:"cpu_s"`
	PeakBytes      int64   `json:"peak_bytes"`
	CrossSiteBytes float64 `json:"cross_site_bytes"`
}

// Switch is one change of a group's plan, as /api/switches gives it.
type Switch struct {
	At              float64   `json:"at_s"`
	Time            time.Time `json:"time"`
	Group           uint64    `json:"group"`
	Start           string    `json:"start"`
	End             string    `json:"end"`
	From            string    `json:"from"`
	To              string    `json:"to"`
	Reason          string    `json:"reason"`
	Took            float64   `json:"took_ms"`
	Delay           float64   `json:"delay_ms"`
	PredictedBefore float64   `json:"predicted_before_ms"`
	PredictedAfter  float64   `json:"predicted_after_ms"`
	MeasuredBefore  float64   `json:"measured_before_ms"`
	MeasuredAfter   float64   `json:"measured_after_ms"`
	PredictedAlike  float64   `json:"predicted_alike_ms"` // for the mix that was measured
}

// Census describes the groups at one moment.
type Census struct {
	At        float64        `json:"at_s"`
	Protocols map[string]int `json:"protocols"`
	Model     ModelError     `json:"model,omitzero"`
}

// Cell holds the latencies of one stream, from one site, in one half of a phase.
type Cell struct {
	Phase     int       `json:"phase"`
	Half      int       `json:"half"` // 1 or 2
	Site      string    `json:"site"`
	Op        string    `json:"op"`
	Stream    string    `json:"stream"`
	Latencies Histogram `json:"waits"`
}

// Second holds the latencies of one site in one second.
type Second struct {
	Second    int       `json:"second"`
	Site      string    `json:"site"`
	Stall     float64   `json:"stall_ms"` // the longest time, starting now, with work due and no answer at all
	Latencies Histogram `json:"waits"`
}

// Err says why the run's figures must not be used, if there is a reason. Failed operations are not one.
func (r *Run) Err() error {
	switch {
	case r.Checks.WrongAnswers() > 0:
		return fmt.Errorf("the store gave wrong answers: %s", Counts(r.Checks.Wrong))
	case r.Interrupted:
		return errors.New("the run was interrupted")
	case len(r.Checks.Skipped) > 0:
		return fmt.Errorf("the final check could not read %s", r.Checks.Skipped[0])
	}
	for _, f := range r.Faults {
		if f.Error != "" {
			return fmt.Errorf("the fault %q was not injected: %s", f.Label, f.Error)
		}
	}
	return nil
}

// file is the JSON format. The summary is for readers; only the run is read back.
type file struct {
	Version int      `json:"version"`
	Summary *Summary `json:"summary,omitempty"`
	*Run
}

// Save writes the run, with its summary, as JSON.
func (r *Run) Save(path string) error {
	data, err := json.Marshal(file{formatVersion, r.Summarize(), r})
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o644)
}

// Open reads a file that Save wrote.
func Open(path string) (*Run, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	f := file{Run: &Run{}}
	if err := json.Unmarshal(data, &f); err != nil {
		return nil, fmt.Errorf("%s: %w; give a file written by bench --json", path, err)
	}
	strayCell := func(c Cell) bool { return c.Phase < 0 || c.Phase >= len(f.Phases) }
	if f.Version != formatVersion || len(f.Phases) == 0 || slices.ContainsFunc(f.Cells, strayCell) {
		return nil, fmt.Errorf("%s: give a file written by this version of bench --json", path)
	}
	return f.Run, nil
}

// Merge joins the runs of load processes that drove one cluster at the same time.
func Merge(runs []*Run) (*Run, error) {
	if len(runs) == 0 {
		return nil, errors.New("give at least one run to merge")
	}
	all := *runs[0]
	all.Faults, all.Shares, all.Cells, all.Seconds = nil, nil, nil, nil
	all.Checks = Checks{Wrong: map[string]int64{}, Errors: map[string]int64{}}
	all.Generator, all.Cluster = Generator{}, Cluster{}
	for i, r := range runs {
		if err := all.accepts(r); err != nil {
			return nil, fmt.Errorf("run %d: %w", i+1, err)
		}
		all.absorb(r)
	}
	return &all, nil
}

func (r *Run) accepts(other *Run) error {
	sameScale := r.RateScale == other.RateScale && r.RowsScale == other.RowsScale
	if r.Workload != other.Workload || r.Seed != other.Seed || !sameScale || !slices.Equal(r.Phases, other.Phases) {
		return errors.New("merge only runs with the same workload, scales and --seed")
	}
	if r.Started.Sub(other.Started).Abs() > time.Second {
		return errors.New("it started at another time; give every load process the same --start-at")
	}
	for _, a := range r.Shares {
		for _, b := range other.Shares {
			if a.Site == b.Site && (a.Shard == b.Shard || a.Shards != b.Shards) {
				return fmt.Errorf("its traffic from %s is counted twice; check --sites and --shard", a.Site)
			}
		}
	}
	return nil
}

// absorb leaves cells and seconds side by side, since Summarize merges those with the same name.
func (r *Run) absorb(other *Run) {
	r.LoadSeconds = max(r.LoadSeconds, other.LoadSeconds)
	r.Interrupted = r.Interrupted || other.Interrupted
	r.Faults = append(r.Faults, other.Faults...)
	r.Shares = append(r.Shares, other.Shares...)
	r.Cells = append(r.Cells, other.Cells...)
	r.Seconds = append(r.Seconds, other.Seconds...)

	for kind, n := range other.Checks.Wrong {
		r.Checks.Wrong[kind] += n
	}
	for cause, n := range other.Checks.Errors {
		r.Checks.Errors[cause] += n
	}
	r.Checks.Examples = append(r.Checks.Examples, other.Checks.Examples...)
	r.Checks.Audited = append(r.Checks.Audited, other.Checks.Audited...)
	r.Checks.Skipped = append(r.Checks.Skipped, other.Checks.Skipped...)
	r.Checks.Partial = r.Checks.Partial || other.Checks.Partial

	r.Generator.CPUSeconds += other.Generator.CPUSeconds
	r.Generator.PeakBytes = max(r.Generator.PeakBytes, other.Generator.PeakBytes)
	r.Generator.Lateness.Merge(&other.Generator.Lateness)
	r.Generator.Retries += other.Generator.Retries
	r.Generator.Conflicts += other.Generator.Conflicts

	// Only a site's first shard watches its nodes, so nothing is counted twice.
	r.Cluster.Nodes = append(r.Cluster.Nodes, other.Cluster.Nodes...)
	r.Cluster.Intervals = append(r.Cluster.Intervals, other.Cluster.Intervals...)
	r.Cluster.Switches = append(r.Cluster.Switches, other.Cluster.Switches...)
	if len(r.Cluster.Census) == 0 {
		r.Cluster.Census = other.Cluster.Census
	}
}
