package sim

import (
	"os"
	"slices"
	"testing"
	"time"
)

// restarting stops each node gracefully, as soon as the one before serves again.
func restarting(rate int) func(*crowd) *Failure {
	return func(c *crowd) *Failure {
		if *traceFlag {
			c.trace = os.Stdout
		}
		var restart func(next []*machine)
		restart = func(next []*machine) {
			switch {
			case len(next) == 0:
			case c.allServe() != nil:
				c.after(100*time.Millisecond, func() { restart(next) })
			default:
				m := next[0]
				c.note("leave", "n%d", m.disk.id)
				c.excuse(next[:1], time.Second)
				m.process.leave(func() {
					c.after(50*time.Millisecond, func() {
						c.boot(m, false)
						c.after(100*time.Millisecond, func() { restart(next[1:]) })
					})
				})
			}
		}
		c.after(2*time.Second, func() { restart(shuffled(c.world, c.machines)) })
		return c.play(rate, 14*time.Second, func(m *machine) {
			if m.process != nil && !m.process.leaving {
				c.mixed(m)
			}
		})
	}
}

func TestARollingRestartDelaysNobodyBySoMuchAsASecond(t *testing.T) {
	total := crowds(t, max(*seedsFlag, 1), restarting(60))
	if testing.Verbose() {
		total.print("rolling restart")
	}
	for kind, waits := range total.waits {
		median, _ := late(waits)
		if delay := slices.Max(waits) - median; delay > time.Second || total.failed[kind] > 0 {
			t.Errorf("%s: the longest delay was %v, and %d failed", kind, delay, total.failed[kind])
		}
	}
}
