package sim

import (
	"fmt"
	"slices"
)

// An order is constraints on which operations come before which.
//
// Its graph has a vertex for each moment at which an operation started or ended, and one for each
// operation. The moments form a chain, and each operation hangs between its two.
type order struct {
	moments    int
	operations []*operation // operation i is vertex moments+i
	vertex     map[*operation]int
	next       [][]int
}

func newOrder(history []*operation) *order {
	o := &order{moments: 2*len(history) + 1, operations: history, vertex: make(map[*operation]int)}
	o.next = make([][]int, o.moments+len(history))
	for moment := 1; moment < o.moments; moment++ {
		o.next[moment-1] = []int{moment}
	}
	for i, op := range history {
		v := o.moments + i
		o.vertex[op] = v
		start := op.start - op.slack
		o.next[start] = append(o.next[start], v)
		if op.end != never {
			o.next[v] = append(o.next[v], op.end)
		}
	}
	return o
}

func (o *order) require(earlier, later *operation) {
	v := o.vertex[earlier]
	o.next[v] = append(o.next[v], o.vertex[later])
}

// cycle describes the operations on a cycle, or returns "" if there is none.
func (o *order) cycle() string {
	done := make([]bool, len(o.next))
	onPath := make([]bool, len(o.next))
	var path, found []int
	var visit func(v int)
	visit = func(v int) {
		if onPath[v] && found == nil {
			found = slices.Clone(path[slices.Index(path, v):])
		}
		if done[v] || found != nil {
			return
		}
		path, onPath[v] = append(path, v), true
		for _, w := range o.next[v] {
			visit(w)
		}
		path, onPath[v], done[v] = path[:len(path)-1], false, true
	}
	visit(0)
	text := ""
	for _, v := range found {
		if v >= o.moments {
			text += fmt.Sprintf("\n\t%v", o.operations[v-o.moments])
		}
	}
	return text
}
