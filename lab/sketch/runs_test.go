package sketch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

const thinGroups = 500

// thinlySplit returns five nodes with thinGroups groups under rowaa.
func thinlySplit(t *testing.T) *sketch {
	t.Parallel()
	s := newSketch(t, fiveRegions(t), 1)
	s.cutInto(thinGroups)
	return s
}

// trickle gives each group about so many operations a second. draw says where one comes from, and how likely it is to write.
func (s *sketch) trickle(d time.Duration, rate float64, draw func(group int) (site int, writes float64)) {
	s.run(d, func() {
		for range int(rate * thinGroups * sketchTick.Seconds()) {
			group := s.random.IntN(thinGroups)
			site, writes := draw(group)
			s.request(site, s.random.Float64() < writes, 100, keys.User(fmt.Sprintf("%06d/%d", group, s.random.IntN(1000))))
		}
	})
}

// under counts the groups in a range whose plans' descriptions start with a prefix.
func (s *sketch) under(from, to int, prefix string) (count int) {
	for i := from; i < to; i++ {
		if strings.HasPrefix(s.describe(s.groupOf(keys.User(fmt.Sprintf("%06d/", i)))), prefix) {
			count++
		}
	}
	return count
}

// Each group has had about eight operations by the end, which is half of what it would need by itself.
func TestThinGroupsSwitchTogetherAndUnlikeOnesStay(t *testing.T) {
	s := thinlySplit(t)
	s.trickle(10*time.Second, 1.5, func(int) (int, float64) { return s.random.IntN(5), 0.03 })
	night := func(group int) (int, float64) {
		if group >= 200 && group < 300 {
			return s.random.IntN(5), 0.03
		}
		return s.random.IntN(5), 0.83
	}
	// No group that is mostly read may go along, even for a second. The edges are placed when each has had an operation or two.
	play := func(seconds int) {
		for range seconds {
			s.trickle(time.Second, 1.5, night)
			if stayed := s.under(203, 297, "rowaa"); stayed < 94 {
				t.Fatalf("%d groups that are mostly read went along", 94-stayed)
			}
		}
	}
	play(6)
	if left := s.under(0, 200, "rowaa") + s.under(300, 500, "rowaa"); left > 10 {
		t.Errorf("%d of the 400 groups that are mostly written are still under rowaa", left)
	}
	play(19)
	if back := s.under(200, 300, "rowaa"); back < 100 {
		t.Errorf("%d groups at the edges have not come back", 100-back)
	}
}

func TestThinGroupsThatDifferFromTheirNeighboursGetTheirOwnPlans(t *testing.T) {
	s := thinlySplit(t)
	s.trickle(40*time.Second, 3, func(group int) (int, float64) { return group % 5, 0.5 })
	for i, g := range s.groups {
		// No plan can beat a local read, and a write that waits for the nearest other site.
		client, nextDoor := s.nodes[i%5].id, time.Hour
		for _, n := range s.nodes {
			if n.id != client {
				nextDoor = min(nextDoor, s.rtt(client, n.id))
			}
		}
		if s.latency(g, client, false) > 0 || s.latency(g, client, true) > nextDoor {
			t.Errorf("a group that only %s uses is under %s", s.topology.Sites[i%5], s.describe(g))
		}
	}
}

func TestThinGroupsSitOutSwings(t *testing.T) {
	s := thinlySplit(t)
	mix := func(d time.Duration, writes float64) {
		s.trickle(d, 4, func(int) (int, float64) { return s.random.IntN(5), writes })
	}
	mix(30*time.Second, 0.35)
	s.switched = 0
	for range 8 {
		mix(4*time.Second, 0.28)
		mix(4*time.Second, 0.42)
	}
	if s.switched > thinGroups/10 {
		t.Errorf("%d switches during the swings", s.switched)
	}
}

// busyNight has each site lead a fifth of the groups under rowaa, as by day. It then returns a function that plays the
// night, with the loops as busy as load says.
func busyNight(s *sketch, load func(*sketchNode) float64) (play func(time.Duration)) {
	s.trickle(20*time.Second, 6, func(group int) (int, float64) {
		if s.random.IntN(3) == 0 {
			return s.random.IntN(5), 0
		}
		return group * 5 / thinGroups, 0.1
	})
	return func(d time.Duration) {
		for range d / (100 * time.Millisecond) { // a loop reports ten times a second
			s.trickle(100*time.Millisecond, 3, func(int) (int, float64) { return s.random.IntN(5), 0.83 })
			for _, n := range s.nodes {
				n.Meter().Worked(load(n))
			}
		}
	}
}

func TestThinGroupsDropTheirReadersWhenNoNodeHasRoomForTheirLeaders(t *testing.T) {
	s := thinlySplit(t)
	play := busyNight(s, func(*sketchNode) float64 { return 1 })
	if day := s.under(0, thinGroups, "rowaa"); day < thinGroups*3/4 {
		t.Fatalf("only %d groups were under rowaa by day", day)
	}
	play(5 * time.Second)
	if left := s.under(0, thinGroups, "rowaa"); left > thinGroups/20 {
		t.Errorf("%d groups are still under rowaa", left)
	}
}

func TestThinGroupsDoNotSpillAmongNodesThatAreAllBusy(t *testing.T) {
	s := thinlySplit(t)
	play := busyNight(s, func(n *sketchNode) float64 {
		if int(s.clock.Since(1)/(4*time.Second))%5 == n.site {
			return 0.85
		}
		return 1
	})
	play(20 * time.Second)
	spilled := 0
	for _, n := range s.nodes {
		for _, done := range n.Switches() {
			if strings.Contains(done.Reason, "saturated") {
				spilled++
			}
		}
	}
	if spilled > thinGroups/20 {
		t.Errorf("%d groups have spilled", spilled)
	}
}
