package sketch

import (
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// swing plays a minute in which the writes go between 34% and 60% every 3 s, and returns the switches.
func (s *sketch) swing(groups int) int {
	const rate = 2000
	before, began := s.switched, s.clock.Now()
	s.run(time.Minute, func() {
		share := []float64{0.34, 0.6}[s.clock.Since(began)/(3*time.Second)%2]
		for range rate / int(time.Second/sketchTick) {
			key := keys.User(fmt.Sprintf("%06d/%d", s.random.IntN(groups), s.random.IntN(1e6)))
			s.request(s.random.IntN(len(s.topology.Sites)), s.random.Float64() < share, 1000, key)
		}
	})
	return s.switched - before
}

// With a hundred requests a second for each group, chance makes some swings look larger than the rest.
func TestSwitchesThatFailToPayBecomeRarer(t *testing.T) {
	t.Parallel()
	const groups = 20
	s := newSketch(t, fiveRegions(t), 3)
	s.cutInto(groups)
	var switches []int
	for range 4 {
		switches = append(switches, s.swing(groups))
	}
	t.Logf("switches in each minute: %v", switches)
	if last := switches[2] + switches[3]; last > groups {
		t.Errorf("%d groups still made %d switches in two minutes", groups, last)
	}
}
