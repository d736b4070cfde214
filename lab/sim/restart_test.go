package sim

import (
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/plan"
	"github.com/shapeshift-kv/shapeshift/internal/policy"
	"github.com/shapeshift-kv/shapeshift/internal/roster"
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
	s.publish(func(next *roster.Roster) {
		for key, protocol := range []plan.Protocol{plan.Owner, plan.Rowaa, plan.Quorum} {
			pin := policy.Policy{Prefix: keys.Bare(keyName(2 * key)), Pin: protocol, PinLeader: "A"}
			next.Policies = next.Policies.With(pin)
		}
	})
	var ask func()
	ask = func() {
		s.after(s.between(0, 30*time.Millisecond), ask)
		if p := pick(s.world, s.machines...).process; p != nil && !p.leaving && p.host.Serving() {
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
	const usual = 150 * time.Millisecond
	for seed := *firstFlag; seed < *firstFlag+max(*seedsFlag, share()/200, 1); seed++ {
		o := restartInTurn(t, seed)
		if t.Logf("seed %d: %v", seed, o.endedAt-o.sentAt); o.endedAt-o.sentAt > usual+time.Second {
			t.Errorf("seed %d: %v", seed, o)
		}
	}
}
