package sim

import (
	"testing"
	"time"
)

// The step in delay makes every peer fail. All later answers are as slow as those that a cut has held back.
func TestAClusterServesAgainOnceItsRoundTripsHaveGrownToSeconds(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.put(1, 0, bound)
	for from := range 3 {
		for _, to := range []int{(from + 1) % 3, (from + 2) % 3} {
			s.network.links[from][to].delay += 1100 * time.Millisecond
		}
	}
	s.sleep(time.Minute)
	s.put(1, 0, 15*time.Second)
	s.checkAnswers()
}
