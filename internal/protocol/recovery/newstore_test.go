package recovery

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

const oldStore = 10

var vouching = Options{Named: []string{"n3", "n4", "n5"}, TheyAreOff: true, Apply: true}

// withSystem returns two survivors of five, whose system group has a plan.
func withSystem(p plan.Plan) (*stillCluster, *membership.View) {
	c, known := newStillCluster()
	system := surviving(1, plan.SystemGroup, "-", 1, under(p), func(r *Replica) { r.Span, r.Leads = keys.System, true })
	c.reports[0].Replicas = []Replica{system, surviving(1, 2, "-", 1, under(mostLost))}
	c.reports[0].Origin.Cluster, c.reports[1].Origin.Cluster = oldStore, oldStore
	c.reports[0].Ready, c.reports[0].Leased = true, true
	return c, known
}

func TestOnlyTheLossOfTheSystemGroupFoundsANewStoreAndOnlyOnTheOperatorsWord(t *testing.T) {
	for i, test := range []struct {
		system          plan.Plan
		options         Options
		refused, leaves bool
	}{
		{system: mostLost, options: Options{}},
		{system: mostLost, options: Options{Apply: true}, refused: true},
		{system: mostLost, options: Options{Apply: true, Named: vouching.Named}, refused: true},
		{system: mostLost, options: Options{Apply: true, TheyAreOff: true}, refused: true},
		{system: mostLost, options: vouching, leaves: true},
		{system: mostLeft, options: Options{Apply: true}},
		{system: mostLeft, options: vouching},
	} {
		c, known := withSystem(test.system)
		_, err := Run(c, known, test.options)
		refused := errors.As(err, new(Refusal)) && strings.Contains(err.Error(), "--lost n3,n4,n5 --they-are-off")
		left := c.reports[0].Origin.Cluster != oldStore
		if refused != test.refused || left != test.leaves || (c.changes > 0) != (test.options.Apply && !refused) {
			t.Errorf("case %d made %d changes, left=%v, and ended with %v", i, c.changes, left, err)
		}
	}
}

func TestANewStoreRefusesEveryClientPortOfTheOld(t *testing.T) {
	c, known := withSystem(mostLost)
	known.Members[4].Client, c.reports[1].Ports = "[::1]:443", []uint16{2379, 2380}
	want := []uint16{443, 2379, 2380}
	if planned, err := Run(c, known, Options{}); err != nil || !planned.NewStore || !slices.Equal(planned.Origin.OldPorts, want) {
		t.Errorf("the plan is %+v, %v", planned, err)
	}
	result, _ := Run(c, known, vouching) // these survivors rebuild nothing
	if !slices.Equal(c.reports[0].Origin.OldPorts, want) || !slices.Equal(result.NeedPorts, plan.Nodes{2}) {
		t.Errorf("the first survivor has %+v, and the result is %+v", c.reports[0].Origin, result)
	}
}

func TestARunThatResumesAnotherDrawsItsOwnIDAndTakesInNoOldDisk(t *testing.T) {
	const earlier = 20
	stayed := membership.Origin{Cluster: oldStore}
	moved := membership.Origin{Cluster: earlier, Founders: plan.Nodes{1, 2}, Leaving: []uint64{oldStore}}
	closed := membership.Origin{Cluster: earlier, Founders: plan.Nodes{1, 2}, Left: []uint64{oldStore}}
	for _, disks := range [][2]membership.Origin{{moved, stayed}, {stayed, moved}, {moved, moved}, {closed, moved}, {closed, closed}} {
		c, known := withSystem(mostLost)
		c.reports[0].Origin, c.reports[1].Origin = disks[0], disks[1]
		_, err := Run(c, known, vouching)
		for _, report := range c.reports {
			o := report.Origin
			if o.Cluster != c.reports[0].Origin.Cluster || o.Unfinished() || !o.Supersedes(stayed) || !o.Supersedes(closed) {
				t.Errorf("from %+v, node %d has come to %+v (%v)", disks, report.Node, o, err)
			}
		}
	}
	for _, disks := range [][2]membership.Origin{{closed, stayed}, {stayed, closed}} {
		c, known := withSystem(mostLost)
		c.reports[0].Origin, c.reports[1].Origin = disks[0], disks[1]
		if _, err := Run(c, known, vouching); !errors.As(err, new(Refusal)) || c.changes > 0 {
			t.Errorf("from %+v, it made %d changes and ended with %v", disks, c.changes, err)
		}
	}
}
