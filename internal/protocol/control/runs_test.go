package control

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/model"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/monitor"
)

// A group may be enrolled in the very tick in which two runs become one. If it went to the emptied one, the next join
// would leave the members out of key order, and a node would crash when one of them left.
func TestAGroupEnrolledJustAfterAJoinKeepsTheKeyOrder(t *testing.T) {
	node := &shared{view: &monitor.View{Clock: new(clock.Clock)}}
	s := &node.runs
	var groups []*planner
	enrol := func(starts ...string) {
		for _, start := range starts {
			p := &planner{node: node}
			p.span.Start, p.enrolment.profile = start, make(model.Flows, 1)
			s.runFor(runKey{}, start).admit(p)
			groups = append(groups, p)
		}
	}
	joinLast := func() {
		last := s.runFor(runKey{}, "z")
		last.tried = last.tried.Add(-joinInterval)
		s.join(last)
	}
	s.insert(&run{node: node}, 0)
	s.insert(&run{node: node, start: "m"}, 1)
	enrol("a", "m", "x", "y")
	joinLast()
	enrol("n")
	joinLast()

	var starts []string
	whole := s.runFor(runKey{}, "a")
	for _, p := range whole.members {
		starts = append(starts, p.enrolment.start)
	}
	if want := []string{"a", "m", "n", "x", "y"}; !slices.Equal(starts, want) {
		t.Errorf("the run has %v, want %v", starts, want)
	}
	for _, p := range slices.Backward(groups) {
		p.enrolment.leave()
	}
	if len(whole.members) != 0 {
		t.Errorf("%d groups are still in the run", len(whole.members))
	}
}
