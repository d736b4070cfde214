package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"os"
	"slices"
	"strings"
)

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("page").Funcs(template.FuncMap{
	"ms":     Millis,
	"counts": Counts[int],
	"mib":    func(bytes int64) int64 { return bytes >> 20 },
}).Parse(pageText))

// These can be told apart with the common kinds of colour blindness.
var palette = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#666666"}

type page struct {
	Title  string
	Runs   []pageRun
	Phases []phaseRow
	Charts []chart
}

type pageRun struct {
	*Run
	Summary *Summary
	Colour  string
	Bar     float64 // its mean, as a percentage of the longest
	Notes   []string
}

// phaseRow compares the runs in one phase.
type phaseRow struct {
	Name  string
	Cells []phaseCell
}

type phaseCell struct {
	Stats
	Best bool
}

// SaveHTML writes WriteHTML's page to a file.
func SaveHTML(path string, runs []*Run) error {
	var out bytes.Buffer
	if err := WriteHTML(&out, runs); err != nil {
		return err
	}
	return os.WriteFile(path, out.Bytes(), 0o644)
}

// WriteHTML writes one page that compares one or more runs. It has no scripts, and fetches nothing.
func WriteHTML(out io.Writer, runs []*Run) error {
	var (
		p                 page
		workloads, phases []string
		longest           = 0.001
	)
	for i, r := range runs {
		s := r.Summarize()
		p.Runs = append(p.Runs, pageRun{Run: r, Summary: s, Colour: palette[i%len(palette)], Notes: r.notes(s)})
		longest = max(longest, s.Mean)
		workloads = appendNew(workloads, r.Workload)
		for _, phase := range s.Phases {
			phases = appendNew(phases, phase.Name)
		}
	}
	for i := range p.Runs {
		p.Runs[i].Bar = math.Round(1000*p.Runs[i].Summary.Mean/longest) / 10
	}
	for _, name := range phases {
		p.Phases = append(p.Phases, comparePhase(name, p.Runs))
	}
	p.Title = strings.Join(workloads, ", ")
	p.Charts = []chart{
		plot("Mean latency", p.Runs, func(s Stats) float64 { return s.Mean }),
		plot("99th percentile", p.Runs, func(s Stats) float64 { return s.P99 }),
	}
	return pageTemplate.Execute(out, p)
}

func appendNew(list []string, name string) []string {
	if slices.Contains(list, name) {
		return list
	}
	return append(list, name)
}

func comparePhase(name string, runs []pageRun) phaseRow {
	row, best := phaseRow{Name: name, Cells: make([]phaseCell, len(runs))}, -1
	for i, r := range runs {
		for _, phase := range r.Summary.Phases {
			if phase.Name != name {
				continue
			}
			row.Cells[i].Stats = phase.Stats
			if r.Summary.Wrong == 0 && (best < 0 || phase.Mean < row.Cells[best].Mean) {
				best = i
			}
		}
	}
	if best >= 0 && len(runs) > 1 {
		row.Cells[best].Best = true
	}
	return row
}

// The plotting area, in the units of the page's SVG.
const (
	plotWidth  = 900
	plotHeight = 240
)

// chart draws latencies against time, on a logarithmic scale.
type chart struct {
	Title  string
	Lines  []line
	Levels []mark // of wait
	Times  []mark
	Phases []mark // of the first run
	Faults []mark
}

type line struct {
	Label, Colour string
	Points        string
	Switches      []float64 // positions along the time axis
}

type mark struct {
	At    float64
	Label string
}

func plot(title string, runs []pageRun, value func(Stats) float64) chart {
	low, high, end := math.Inf(1), 1.0, 1.0
	for _, r := range runs {
		end = max(end, r.Phases[len(r.Phases)-1].End)
		for _, point := range r.Summary.Series {
			if v := value(point.Stats); v > 0 {
				low, high = min(low, v), max(high, v)
			}
		}
	}
	top := math.Ceil(math.Log10(high))
	bottom := min(math.Floor(math.Log10(low)), top-1)
	x := func(seconds float64) float64 { return math.Round(plotWidth * seconds / end) }
	y := func(ms float64) float64 { return math.Round(10*plotHeight*(top-math.Log10(ms))/(top-bottom)) / 10 }

	c := chart{Title: title, Phases: phaseMarks(runs[0].Run, x)}
	for power := bottom; power <= top; power++ {
		ms := math.Pow(10, power)
		c.Levels = append(c.Levels, mark{y(ms), fmt.Sprintf("%g ms", ms)})
	}
	for at, step := 0.0, timeStep(end); at <= end; at += step {
		c.Times = append(c.Times, mark{x(at), fmt.Sprintf("%g s", at)})
	}
	for _, r := range runs {
		l := line{Label: r.Label, Colour: r.Colour}
		var points strings.Builder
		for _, point := range r.Summary.Series {
			if v := value(point.Stats); v > 0 {
				fmt.Fprintf(&points, "%g,%g ", x(min(float64(point.Second)+0.5, end)), y(v))
			}
		}
		for _, s := range r.Cluster.Switches {
			l.Switches = append(l.Switches, x(min(s.At, end)))
		}
		for _, f := range r.Faults {
			c.Faults = append(c.Faults, mark{x(f.At), f.Label})
		}
		slices.Sort(l.Switches)
		l.Points, l.Switches = points.String(), slices.Compact(l.Switches)
		c.Lines = append(c.Lines, l)
	}
	return c
}

// phaseMarks leaves a phase unnamed if the name would not fit.
func phaseMarks(r *Run, x func(float64) float64) (marks []mark) {
	const letterWidth = 6
	for _, p := range r.Phases {
		m := mark{At: x(p.Start)}
		if x(p.End)-m.At > float64(letterWidth*(len(p.Name)+1)) {
			m.Label = p.Name
		}
		marks = append(marks, m)
	}
	return marks
}

func timeStep(end float64) float64 {
	for scale := 1.0; ; scale *= 10 {
		for _, step := range []float64{scale, 2 * scale, 5 * scale} {
			if end/step <= 12 {
				return step
			}
		}
	}
}
