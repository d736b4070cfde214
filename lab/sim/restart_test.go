package sim

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

// restartInTurn stops each node of five regions gracefully, as soon as the one before serves again.
// It begins with the founder, while the controller is still moving new groups off it. It returns
// the slowest get or put at any other node.
func restartInTurn(t *testing.T, seed uint64) (slowest *operation) {
	var trace io.Writer
	if *traceFlag {
		trace = os.Stdout
	}
	scene := &scenario{sites: []int{2, 2, 2, 2, 2}, keys: 6, controlled: true, segmentBytes: 48 << 10}
	for _, row := range fiveRegions {
		row = slices.Clone(row)
		for i := range row {
			row[i] = max(row[i], 1) * time.Millisecond
		}
		scene.rtt = append(scene.rtt, row)
	}
	c := newCluster(newWorld(seed, trace), scene)
	defer c.close()
	s := &script{&operator{c}, t, newClients(c)}
	for _, m := range c.machines {
		c.boot(m, m.index == 0)
	}
	s.expect(recoverWithin, s.settled)
	s.publish(func(next *membership.View) {
		for key, protocol := range []plan.Protocol{plan.Owner, plan.Rowaa, plan.Quorum} {
			pin := policy.Policy{Prefix: keys.Bare(keyName(2 * key)), Pin: protocol, PinLeader: "A"}
			next.Policies = next.Policies.With(pin)
		}
	})
	var ask func()
	ask = func() {
		s.after(s.between(0, 30*time.Millisecond), ask)
		if p := pick(s.world, s.machines...).process; p != nil && !p.leaving && p.serving() {
			o, load := s.clients.workload.blank(), s.clients.workload
			o.then = []step{pick(s.world, load.get(load.key()), load.put(o, load.key()))}
			s.clients.send(p, o, func() {
				switch {
				case p.leaving:
				case o.err != nil:
					t.Errorf("seed %d: %v", seed, o)
				case slowest == nil || o.endedAt-o.sentAt > slowest.endedAt-slowest.sentAt:
					slowest = o
				}
			})
		}
	}
	ask()
	s.sleep(s.between(time.Second, 8*time.Second))
	slowest = nil
	for _, m := range s.machines {
		s.note("leave", "n%d", m.disk.id)
		stopped := false
		m.process.leave(func() { s.after(50*time.Millisecond, func() { stopped = true; s.boot(m, false) }) })
		for !stopped && s.failure == nil {
			s.sleep(100 * time.Millisecond)
		}
		s.expect(recoverWithin, s.allServe)
	}
	return slowest
}

func TestARollingRestartDelaysNobodyByASecond(t *testing.T) {
	t.Parallel()
	const usual = 150 * time.Millisecond
	for seed := *firstFlag; seed < *firstFlag+max(*seedsFlag, share()/200, 1); seed++ {
		o := restartInTurn(t, seed)
		t.Logf("seed %d: %v", seed, o.endedAt-o.sentAt)
		if o.endedAt-o.sentAt > usual+time.Second {
			t.Errorf("seed %d: %v", seed, o)
		}
	}
}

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

func TestARollingRestartDelaysNoneOfACrowdByASecond(t *testing.T) {
	t.Parallel()
	total := crowds(t, max(*seedsFlag, 1), restarting(60))
	if testing.Verbose() {
		total.print("rolling restart")
	}
	for kind, latencies := range total.latencies {
		median, _ := late(latencies)
		if delay := slices.Max(latencies) - median; delay > time.Second || total.failed[kind] > 0 {
			t.Errorf("%s: the longest delay was %v, and %d failed", kind, delay, total.failed[kind])
		}
	}
}
