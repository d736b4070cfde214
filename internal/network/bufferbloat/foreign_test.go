package bufferbloat

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A limited connection's path becomes ten times as wide, and gains a delay that holding back does not shorten.
func TestDelayThatIsNoQueueDoesNotThrottle(t *testing.T) {
	for _, c := range []struct{ longer, back, jitter time.Duration }{
		{120 * ms, 120 * ms, 0}, {250 * ms, 250 * ms, 0}, {250 * ms, 0, 0}, {600 * ms, 600 * ms, 0}, {0, 0, 400 * ms},
	} {
		l, random := floodedLink(1, 1e6, 60*ms), rand.New(rand.NewPCG(1, 1))
		l.rate, l.rtt = 10e6, l.rtt+c.back
		var used float64
		for i := range 150 {
			l.longer = c.longer + time.Duration(random.Float64()*float64(c.jitter))
			if u, _ := l.run(100 * ms); i >= 100 {
				used += u / 50
			}
		}
		if used < 0.8 {
			t.Errorf("%+v: from 10 to 15 s it uses %.3f of its path", c, used)
		}
	}
}

func TestAQueueOfManyFlowsStaysShort(t *testing.T) {
	for _, flows := range []int{3, 10, 30} {
		if _, queue := floodedLink(flows, 1e6, 40*ms).run(time.Minute); queue > deep {
			t.Errorf("%d flows keep a queue of %v", flows, queue)
		}
	}
}
