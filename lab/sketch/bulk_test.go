package sketch

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

const largeGroup = 100 << 20

// spreadOut returns five rows of ten nodes, each with about 35 empty groups that never switch.
func spreadOut(t *testing.T) *sketch {
	t.Parallel()
	s := newSketch(t, fiveRegions(t), 10, policy.Policy{Pin: plan.Rowaa, PinLeader: "genoa"})
	s.cutInto(350)
	s.run(30*time.Second, nil)
	s.snapshot = 0
	return s
}

func (n *sketchNode) bytes() (sum int64) {
	for _, h := range n.held {
		sum += h.Usage().TotalBytes
	}
	return sum
}

// replicasHeld returns the least and the most that any node has.
func (s *sketch) replicasHeld() (least, most int) {
	var counts []int
	for _, n := range s.nodes {
		counts = append(counts, len(n.held))
	}
	return slices.Min(counts), slices.Max(counts)
}

func TestStarvedNodesDoNotChurnLargeGroups(t *testing.T) {
	s := spreadOut(t)
	for _, g := range s.groups {
		g.bytes = largeGroup
	}
	s.run(100*time.Second, func() {
		for _, g := range s.groups {
			g.applied += 3
		}
		for i, n := range s.nodes {
			busy := 0.55
			if starved := i%7 == int(s.clock.Now().Sub(0)/(40*time.Second)); starved {
				busy = 0.98 // whatever it holds
			}
			n.Meter().Worked(busy)
		}
	})
	least, most := s.replicasHeld()
	t.Logf("%d to %d replicas, after %d snapshots", least, most, s.snapshot)
	if least < 22 || s.snapshot > 50 {
		t.Error("a night has moved too much")
	}
}

func TestWorkThatHasLastedMovesEvenLargeGroups(t *testing.T) {
	s := spreadOut(t)
	slow := s.node(s.members.In("newark")[0])
	before := len(slow.held)
	for _, g := range s.groups {
		g.bytes = largeGroup
	}
	s.run(7*time.Minute, func() {
		for _, g := range s.groups {
			g.applied += 3
		}
		slow.Meter().Worked(0.9 * float64(len(slow.held)) / float64(before))
	})
	if len(slow.held) > before-3 {
		t.Errorf("a slow machine still has %d of its %d replicas", len(slow.held), before)
	}
}

func TestABulkLoadGivesNoNodeMuchMoreThanTheMean(t *testing.T) {
	s := spreadOut(t)
	const loaders, each, perTick = 25, 14, largeGroup / 320 // each fills its groups in order
	tick := 0
	s.run(each*320*sketchTick, func() {
		loading := make(map[plan.NodeID]float64)
		for loader := range loaders {
			g := s.groups[loader*each+tick/320]
			g.bytes, g.applied = g.bytes+perTick, g.applied+40
			for _, id := range g.plan.Replicas {
				loading[id]++
			}
		}
		for _, n := range s.nodes {
			n.Meter().Worked(min(loading[n.id]/4, 1))
		}
		tick++
	})
	var heaviest int64
	for _, n := range s.nodes {
		heaviest = max(heaviest, n.bytes()/largeGroup)
	}
	least, most := s.replicasHeld()
	t.Logf("%d to %d replicas, after %d snapshots", least, most, s.snapshot)
	if heaviest > 44 {
		t.Errorf("a node has the bytes of %d groups, and the mean is 35", heaviest)
	}
}

func TestBytesAreEvenedOutAndThenNothingMoves(t *testing.T) {
	s := spreadOut(t)
	heavy := s.node(s.members.In("newark")[0])
	for _, g := range s.groups {
		g.bytes = largeGroup / 5
		if g.plan.Replicas.Has(heavy.id) {
			g.bytes = largeGroup
		}
	}
	s.run(time.Minute, nil)
	var all int64
	for _, g := range s.groups {
		all += g.bytes
	}
	for _, n := range s.nodes {
		if mean := all / 10; n.bytes() > 2*mean {
			t.Errorf("node %d has %d MiB, and the mean is %d", n.id, n.bytes()>>20, mean>>20)
		}
	}
	s.snapshot = 0
	s.run(30*time.Second, nil)
	if s.snapshot > 0 {
		t.Errorf("%d more replicas were made", s.snapshot)
	}
}

func TestASmallDiskIsNotFilled(t *testing.T) {
	s := spreadOut(t)
	const disk = 30 * largeGroup
	small := s.node(s.members.In("newark")[0])
	for _, g := range s.groups {
		g.bytes = largeGroup * 3 / 4
	}
	s.run(time.Minute, func() { small.SetFreeDisk(disk - small.bytes()) })
	if held := small.bytes(); held > disk*4/5 || held < disk/2 {
		t.Errorf("it has %d MiB on a disk of %d", held>>20, disk>>20)
	}
	s.snapshot = 0
	s.run(30*time.Second, func() { small.SetFreeDisk(disk - small.bytes()) })
	if s.snapshot > 0 {
		t.Errorf("%d more replicas were made", s.snapshot)
	}
}
