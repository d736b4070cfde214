package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// A reason is why one operation must come before another.
type reason uint8

const (
	realTime reason = iota
	overwrittenBy
	readBy
	missed
)

func (r reason) String() string {
	return [...]string{
		realTime:      "ended before the start of",
		overwrittenBy: "has a lower revision than",
		readBy:        "was read by",
		missed:        "did not see",
	}[r]
}

type edge struct {
	to     int32
	key    int32 // a position in index.chains, unless the reason is realTime
	reason reason
}

// A graph has a vertex for each operation, at its opID, and after those, vertices for instants.
// Passing real time through a line of instants takes O(n) edges instead of O(n²).
type graph [][]edge

func (g graph) add(from, to opID, why reason, key int) {
	if from != nobody && from != to {
		g[from] = append(g[from], edge{to: int32(to), key: int32(key), reason: why})
	}
}

// checkSerializable looks for a cycle among the operations' dependencies (Adya's) and real time.
//
// Revisions give the order of each key's writes, but need not be trusted: with no cycle, any
// topological order is a serial execution that explains every read and respects real time. With
// one, either there is no such execution or revisions do not rise in it, and both are promised.
// The one gap is an absence with several explanations, which gets only the edges that they share.
func (x *index) checkSerializable(v *Verdict) {
	g := make(graph, len(x.Ops), 2*len(x.Ops))
	loose := x.addDependencies(g)
	if loose > 0 {
		v.Note = fmt.Sprintf("%d reads of an absence fit several deletes", loose)
	}

	var all []opID
	byRecorder := map[int][]opID{}
	for i := range x.Ops {
		if op := &x.Ops[i]; op.At == 0 && (op.Outcome == OK || x.revision[i] != 0) {
			all = append(all, opID(i))
			byRecorder[op.Recorder] = append(byRecorder[op.Recorder], opID(i))
		}
	}
	v.Checked = len(all)
	g = x.addRealTime(g, all, 2*Time(x.Uncertainty))
	if x.Uncertainty > 0 {
		for recorder := range len(byRecorder) {
			g = x.addRealTime(g, byRecorder[recorder], 0)
		}
	}

	for _, knot := range slices.Backward(g.knots()) {
		v.Violations++
		if len(v.Examples) < keptExamples {
			v.example("these cannot be put in any order", x.describeCycle(g.shortCycle(knot, len(x.Ops)))...)
		}
	}
}

// addDependencies returns the number of reads that it could not tie to one version.
func (x *index) addDependencies(g graph) (loose int) {
	for k, c := range x.chains {
		for i := 1; i < len(c.versions); i++ {
			g.add(c.versions[i-1].writer, c.versions[i].writer, overwrittenBy, k)
		}
		for _, s := range c.sightings {
			if x.Ops[s.reader].At != 0 {
				continue
			}
			if s.first < 0 || s.first != s.last {
				loose++
			}
			if s.first < 0 {
				continue
			}
			g.add(c.versions[s.first].writer, s.reader, readBy, k)
			if next := int(s.last) + 1; next < len(c.versions) {
				g.add(s.reader, c.versions[next].writer, missed, k)
			}
		}
	}
	return loose
}

// addRealTime orders each of the operations before those that began more than margin after its end.
func (x *index) addRealTime(g graph, ids []opID, margin Time) graph {
	ended := slices.DeleteFunc(slices.Clone(ids), func(id opID) bool { return x.Ops[id].Outcome != OK })
	slices.SortFunc(ended, func(a, b opID) int { return cmp.Compare(x.Ops[a].Return, x.Ops[b].Return) })
	base := opID(len(g))
	g = append(g, make(graph, len(ended))...)
	for i, id := range ended {
		g.add(id, base+opID(i), realTime, 0)
		if i > 0 {
			g.add(base+opID(i-1), base+opID(i), realTime, 0)
		}
	}
	for _, id := range ids {
		call := x.Ops[id].Call - margin
		if n := sort.Search(len(ended), func(i int) bool { return x.Ops[ended[i]].Return >= call }); n > 0 {
			g.add(base+opID(n-1), id, realTime, 0)
		}
	}
	return g
}

// knots returns the strongly connected components of more than one vertex, the latest first. It is
// Tarjan's algorithm, with its own stack because paths are millions of vertices long.
func (g graph) knots() [][]int32 {
	const finished = 1<<31 - 1
	type frame struct{ vertex, nextEdge int32 }
	var (
		knots   [][]int32
		path    []frame
		open    []int32
		visited int32
	)
	order, low := make([]int32, len(g)), make([]int32, len(g))
	enter := func(v int32) {
		visited++
		order[v], low[v] = visited, visited
		path, open = append(path, frame{vertex: v}), append(open, v)
	}
	for root := range g {
		if order[root] == 0 {
			enter(int32(root))
		}
		for len(path) > 0 {
			top := &path[len(path)-1]
			v := top.vertex
			if int(top.nextEdge) < len(g[v]) {
				if w := g[v][top.nextEdge].to; order[w] == 0 {
					enter(w) // and come back to this edge
				} else {
					low[v] = min(low[v], low[w])
					top.nextEdge++
				}
				continue
			}
			path = path[:len(path)-1]
			if low[v] != order[v] {
				continue
			}
			from := len(open) - 1
			for open[from] != v {
				from--
			}
			if len(open)-from > 1 {
				knots = append(knots, slices.Clone(open[from:]))
			}
			for _, w := range open[from:] {
				low[w] = finished
			}
			open = open[:from]
		}
	}
	return knots
}

// A step is an operation in a cycle, and the edge by which the cycle leaves it.
type step struct {
	from int32
	edge
}

// shortCycle returns a cycle of few operations in a knot. Every operation in a knot is on a cycle,
// but often only as a bystander, so it tries again from each member of the best cycle so far.
func (g graph) shortCycle(knot []int32, ops int) []step {
	inside := make(map[int32]bool, len(knot))
	for _, v := range knot {
		inside[v] = true
	}
	best := g.cycleThrough(slices.Min(knot), inside, ops)
	for i := 0; i < min(len(best), 16); i++ {
		if cycle := g.cycleThrough(best[i].from, inside, ops); len(cycle) < len(best) {
			best, i = cycle, -1
		}
	}
	return best
}

// cycleThrough searches breadth first, counting operations and passing through instants for free.
func (g graph) cycleThrough(start int32, inside map[int32]bool, ops int) []step {
	reachedBy := map[int32]step{}
	for level := []int32{start}; len(level) > 0; {
		var next []int32
		for i := 0; i < len(level); i++ {
			for _, e := range g[level[i]] {
				if _, seen := reachedBy[e.to]; seen || !inside[e.to] {
					continue
				}
				reachedBy[e.to] = step{from: level[i], edge: e}
				if int(e.to) < ops {
					next = append(next, e.to)
				} else {
					level = append(level, e.to)
				}
			}
		}
		if _, closed := reachedBy[start]; closed {
			break
		}
		level = next
	}
	var cycle []step
	for s := reachedBy[start]; ; s = reachedBy[s.from] {
		if int(s.from) < ops {
			cycle = append(cycle, s)
		}
		if s.from == start {
			slices.Reverse(cycle)
			return cycle
		}
	}
}

func (x *index) describeCycle(cycle []step) []string {
	var keys, lines []string
	for _, s := range cycle {
		if s.reason != realTime {
			keys = append(keys, x.chains[s.key].key)
		}
	}
	for _, s := range cycle {
		link := "  which " + s.reason.String()
		if s.reason != realTime {
			link = "  which, for " + x.chains[s.key].key + ", " + s.reason.String()
		}
		lines = append(lines, x.describe(opID(s.from), keys...), link)
	}
	return append(lines, "the first")
}
