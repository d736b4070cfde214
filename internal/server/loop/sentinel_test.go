package loop

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
)

func TestASentinelReportsEachPeriodByItself(t *testing.T) {
	const ms = time.Millisecond
	var s sentinel
	s.woke(70 * ms)
	s.woke(10 * ms)
	for i, c := range []struct {
		wakes []time.Duration
		used  time.Duration
		want  liveness.Run
	}{
		{nil, 30 * ms, liveness.Run{Lasted: 100 * ms, Used: 30 * ms, Late: 40 * ms}},
		{nil, 50 * ms, liveness.Run{Lasted: 100 * ms, Used: 20 * ms, Late: 40 * ms}}, // it is still waiting
		{[]time.Duration{ms}, 150 * ms, liveness.Run{Lasted: 100 * ms, Used: 100 * ms, Late: ms}},
	} {
		for _, late := range c.wakes {
			s.woke(late)
		}
		if got := s.take(100*ms, c.used); got != c.want {
			t.Errorf("report %d is %+v, want %+v", i, got, c.want)
		}
	}
}
