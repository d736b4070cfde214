package bench

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/bench/oracle"
	"github.com/shapeshift-kv/shapeshift/lab/report"
	"github.com/shapeshift-kv/shapeshift/lab/workload"
)

// outcome is how one operation went. Its times count from the start of the run.
type outcome struct {
	workload.Arrival
	sent, ended time.Duration
	failed      bool
	conflicts   int
}

// recorder holds one site's latencies.
type recorder struct {
	site   string
	phases []workload.Phase

	mu         sync.Mutex
	cells      map[cellKey]*report.Histogram
	seconds    []report.Second
	recent     report.Histogram // since the last progress report
	lateness   report.Histogram
	conflicts  int64
	lastAnswer time.Duration
}

type cellKey struct {
	phase, half int
	stream      *workload.Stream
}

func newRecorder(site string, phases []workload.Phase) *recorder {
	return &recorder{site: site, phases: phases, cells: map[cellKey]*report.Histogram{}}
}

func (r *recorder) record(o outcome) {
	key := cellKey{o.Phase, 1, o.Flow.Stream}
	if p := &r.phases[o.Phase]; o.Due >= p.Start+p.Duration/2 {
		key.half = 2
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	cell := r.cells[key]
	if cell == nil {
		cell = &report.Histogram{}
		r.cells[key] = cell
	}
	for _, h := range [...]*report.Histogram{cell, &r.second(o.Due).Latencies, &r.recent} {
		if o.failed {
			h.AddFailure()
		} else {
			h.Add(o.ended - o.Due)
		}
	}
	r.lateness.Add(o.sent - o.Due)
	r.conflicts += int64(o.conflicts)

	// Since this moment the operation was due, and the site had no answer to anything.
	since := max(r.lastAnswer, o.Due)
	second := r.second(since)
	second.Stall = max(second.Stall, float64((o.ended-since).Microseconds())/1000)
	if !o.failed {
		r.lastAnswer = max(r.lastAnswer, o.ended)
	}
}

func (r *recorder) second(at time.Duration) *report.Second {
	index := int(at / time.Second)
	for len(r.seconds) <= index {
		r.seconds = append(r.seconds, report.Second{Second: len(r.seconds), Site: r.site})
	}
	return &r.seconds[index]
}

func (r *recorder) takeRecent() report.Histogram {
	r.mu.Lock()
	defer r.mu.Unlock()
	recent := r.recent
	r.recent = report.Histogram{}
	return recent
}

// addTo may be called only when no operation is in flight.
func (r *recorder) addTo(run *report.Run) {
	var cells []report.Cell
	for key, latencies := range r.cells {
		cells = append(cells, report.Cell{
			Phase: key.phase, Half: key.half, Site: r.site,
			Op: string(key.stream.Op), Stream: key.stream.Label, Latencies: *latencies,
		})
	}
	slices.SortFunc(cells, func(a, b report.Cell) int {
		return cmp.Or(a.Phase-b.Phase, a.Half-b.Half, cmp.Compare(a.Stream, b.Stream))
	})
	run.Cells = append(run.Cells, cells...)
	end := r.phases[len(r.phases)-1].End()
	for _, second := range r.seconds {
		if time.Duration(second.Second)*time.Second < end {
			run.Seconds = append(run.Seconds, second)
		}
	}
	run.Generator.Lateness.Merge(&r.lateness)
	run.Generator.Conflicts += r.conflicts
}

const (
	maxExamples = 10
	maxCauses   = 20
)

// verdict collects the wrong answers, and the causes of failures.
type verdict struct {
	mu     sync.Mutex
	checks report.Checks
}

func newVerdict(partial bool) *verdict {
	return &verdict{checks: report.Checks{Wrong: map[string]int64{}, Errors: map[string]int64{}, Partial: partial}}
}

func asWrong(err error) *oracle.Wrong {
	wrong, _ := errors.AsType[*oracle.Wrong](err)
	return wrong
}

// note records a wrong answer, or the error that made an operation fail.
func (v *verdict) note(err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if wrong := asWrong(err); wrong != nil {
		v.checks.Wrong[string(wrong.Kind)]++
		if len(v.checks.Examples) < maxExamples {
			v.checks.Examples = append(v.checks.Examples, time.Now().Format("15:04:05.000 ")+wrong.Error())
		}
		return
	}
	cause := err.Error()
	if _, seen := v.checks.Errors[cause]; !seen && len(v.checks.Errors) >= maxCauses {
		cause = "other errors"
	}
	v.checks.Errors[cause]++
}

// audited records how the final read of a table went.
func (v *verdict) audited(table string, err error) {
	wrong := asWrong(err) != nil
	if wrong {
		v.note(err)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err == nil {
		v.checks.Audited = append(v.checks.Audited, table)
	} else if !wrong {
		v.checks.Skipped = append(v.checks.Skipped, table+": "+err.Error())
	}
}

func (v *verdict) wrongAnswers() int64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.checks.WrongAnswers()
}
