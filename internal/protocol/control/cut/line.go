package cut

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
)

const (
	// A difference counts as one if its chance is about e to minus this. Every group is tested
	// again and again, and a wrong cut lasts; but an edge that has passed needs less to be confirmed.
	discovery, confirmation = 12, 3
	// shortest is the fewest distinct keys on each side of an edge.
	shortest = 5

	sizeLabels = 9 // of values, by powers of four
)

// A line is some samples in key order.
type line struct {
	samples  []observe.Sample
	points   []point
	surprise float64
	labels   int   // the points' labels are below this
	found    []int // edges, once they have been looked for
}

// A point is one distinct key. It counts once however hot it is: a popular key differs from its
// neighbours, but says nothing about the range around it.
type point struct {
	key    string
	first  int    // the index of its first sample
	depth  int    // the length of the prefix that it shares with the point before
	labels [2]int // of its newest sample: the size of the value, and who did what
}

func newLine(samples []observe.Sample, surprise float64) *line {
	order := make([]int, len(samples))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(strings.Compare(samples[a].Key, samples[b].Key), b-a)
	})
	l := &line{samples: make([]observe.Sample, len(samples)), points: make([]point, 0, len(samples))}
	l.surprise = surprise
	var sites []plan.Site
	before := ""
	for i, index := range order {
		sample := samples[index]
		l.samples[i] = sample
		if i > 0 && sample.Key == before {
			continue
		}
		site := slices.Index(sites, sample.Site)
		if site < 0 {
			site, sites = len(sites), append(sites, sample.Site)
		}
		who := sizeLabels + 2*site
		if sample.Write {
			who++
		}
		size := min(bits.Len32(sample.Bytes/16)/2, sizeLabels-1)
		l.points = append(l.points, point{sample.Key, i, sharedPrefix(before, sample.Key), [2]int{size, who}})
		before = sample.Key
	}
	l.labels = sizeLabels + 2*len(sites)
	return l
}

// between returns the samples of a run of points.
func (l *line) between(from, to int) []observe.Sample {
	if to == len(l.points) {
		return l.samples[l.points[from].first:]
	}
	return l.samples[l.points[from].first:l.points[to].first]
}

// edges returns the points at which runs of like traffic start, and then the number of points.
func (l *line) edges() []int {
	if l.found != nil {
		return l.found
	}
	edges := append(l.search([]int{0}, 0, len(l.points)), len(l.points))
	// An edge was placed while other edges still blurred its sides, so place it again between them.
	for i := 1; i < len(edges)-1; {
		if at, ok := l.bestGap(edges[i-1], edges[i+1]); ok {
			edges[i] = at
			i++
		} else {
			edges = slices.Delete(edges, i, i+1)
		}
	}
	l.found = edges
	return edges
}

// search appends the edges among a run of points, in order.
func (l *line) search(edges []int, from, to int) []int {
	if at, ok := l.bestGap(from, to); ok {
		return l.search(append(l.search(edges, from, at), at), at, to)
	}
	// A pattern that repeats, or a narrow slice, leaves both sides of every gap much alike.
	// It shows in a shorter run.
	if middle := (from + to) / 2; to-from >= 128 {
		return l.search(l.search(edges, from, middle), middle, to)
	}
	return edges
}

// bestGap returns the point of a run before which its labels most probably change, and whether
// that is beyond chance. The evidence for a gap is the log of a likelihood ratio, less the cost of
// naming the gap, which is least for those with the shortest shared prefixes.
func (l *line) bestGap(from, to int) (int, bool) {
	run := l.points[from:to]
	if len(run) < 2*shortest {
		return 0, false
	}
	left, right := make([]int, l.labels), make([]int, l.labels)
	for _, p := range run {
		right[p.labels[0]]++
		right[p.labels[1]]++
	}
	freedom := -2.0
	for _, count := range right {
		freedom += float64(min(count, 1))
	}
	naming := namingCosts(run[1:])

	best, most, top, moved := 0, 0.0, math.Inf(-1), 0.0
	for i, p := range run[:len(run)-shortest] {
		for _, label := range p.labels {
			moved += nLogN[left[label]+1] - nLogN[left[label]] + nLogN[right[label]-1] - nLogN[right[label]]
			left[label]++
			right[label]--
		}
		at := i + 1
		evidence := moved - 2*(nLogN[at]+nLogN[len(run)-at]-nLogN[len(run)]) - naming[run[at].depth]
		// Of gaps that are near rivals, a stray sample or two must not outweigh the plainer one.
		if score := evidence - naming[run[at].depth]; at >= shortest && score > top {
			best, most, top = at, evidence, score
		}
	}
	// Laurent and Massart's bound on the tail of a chi-squared variable, halved.
	return from + best, most > freedom/2+math.Sqrt(freedom*l.surprise)+l.surprise
}

// namingCosts returns, for each depth, the log of the number of gaps that are no deeper.
func namingCosts(gaps []point) []float64 {
	deepest := 0
	for _, p := range gaps {
		deepest = max(deepest, p.depth)
	}
	costs := make([]float64, deepest+1)
	for _, p := range gaps {
		costs[p.depth]++
	}
	count := 0.0
	for depth := range costs {
		count += costs[depth]
		costs[depth] = math.Log(max(count, 1))
	}
	return costs
}

var nLogN = func() (table [observe.MaxSamples + 1]float64) {
	for n := 1; n < len(table); n++ {
		table[n] = float64(n) * math.Log(float64(n))
	}
	return table
}()
