package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A readCluster is a large cluster of three sites, all of whose nodes keep reading one key. Most are in the first site.
type readCluster struct {
	*largeCluster
	replicas []*machine      // of the key, by site
	longest  []time.Duration // by machine: of the reads that have ended since the last look
	failed   int
}

func newReadCluster(t *testing.T) *readCluster {
	scene := &scenario{sites: []int{*largeFlag, 3, 3}, sturdy: true, fullSize: true, cpuCost: 1}
	for site := range scene.sites {
		scene.rtt = append(scene.rtt, slices.Repeat([]time.Duration{60 * time.Millisecond}, 3))
		scene.rtt[site][site] = time.Millisecond
	}
	c := &readCluster{largeCluster: &largeCluster{cluster: newCluster(newWorld(1, nil), scene), t: t}}
	closeAfter(t, c.cluster)
	for _, m := range c.machines {
		c.boot(m, m.index == 0)
	}
	s := &script{&operator{c.cluster}, t, nil}
	s.expect(10*time.Second, s.settled)
	s.systemOn(s.usualSystemVoters()...)
	last := plan.NodeID(len(c.machines))
	s.move(0, last, last-3, last/2)
	c.replicas, c.longest = []*machine{c.byID[last/2], c.byID[last-3], c.byID[last]}, make([]time.Duration, last)
	for _, m := range c.machines {
		if !slices.Contains(c.replicas, m) {
			c.after(c.between(0, time.Second), func() { c.keepReading(m) })
		}
	}
	c.sleep(12 * time.Second) // until the heartbeats of the move have ended
	c.network.tap = c.count
	c.measure("well", time.Second)
	c.look()
	return c
}

func (c *readCluster) keepReading(m *machine) {
	began, read := c.now, &kv.Txn{Then: []kv.Op{{Kind: kv.OpRange, Span: keys.Point(keyName(0))}}}
	m.process.enqueue(read, 0, func() {}, func(_ kv.Result, err error) {
		if c.longest[m.index] = max(c.longest[m.index], c.now-began); err != nil {
			c.failed++
		}
	})
	c.after(c.between(100*time.Millisecond, 300*time.Millisecond), func() { c.keepReading(m) })
}

// look returns how long the slowest read since the last look took, and how many failed.
func (c *readCluster) look() (longest time.Duration, failed int) {
	longest, failed, c.failed = slices.Max(c.longest), c.failed, 0
	clear(c.longest)
	c.t.Logf("\tthe slowest read took %v, and %d failed", longest, failed)
	return longest, failed
}

// None of the limits depends on the number of nodes. See journal/bug-everybody-watches.md.
func TestALateNodeIsNotWatchedByEverybody(t *testing.T) {
	t.Parallel()
	c := newReadCluster(t)
	late := c.replicas[0]

	// It can do its usual work, but no more than that. Then it stops for a moment.
	late.slowdown = 250
	c.measure("slow", 2*time.Second)
	c.look()
	late.process.pause.until = c.now + time.Second
	for _, name := range []string{"stopped", "behind", "still behind"} {
		s := c.measure(name, 3*time.Second)
		c.look()
		c.atMost(name+": its peers", len(c.beating[late.index]), 30)
		c.atMost(name+": the probes that it gets in a second", s.rates["HealthProbe"].most, 320)
	}
	c.measure("later", 2*time.Second)
	if longest, failed := c.look(); longest > time.Second || failed > 0 {
		t.Error("it has not caught up")
	}
}

func TestALargeClusterSoonAvoidsADeadNode(t *testing.T) {
	t.Parallel()
	c := newReadCluster(t)
	c.crash(c.replicas[0])
	c.measure("crashed", 2*time.Second)
	if longest, failed := c.look(); longest > 900*time.Millisecond || failed > 0 {
		t.Error("a read waited for longer than it takes to find the node down")
	}
	c.measure("down", 5*time.Second)
	if longest, failed := c.look(); longest > 300*time.Millisecond || failed > 0 {
		t.Error("reads are still sent to it")
	}
}

func TestStrangersWhoseLinkIsCutFindADetour(t *testing.T) {
	t.Parallel()
	c := newReadCluster(t)
	cutOff := c.machines[len(c.machines)/4]
	ends := func(a, b int) bool { return a == cutOff.index && slices.Contains(c.replicas, c.machines[b]) }
	c.network.disturb(&linkFault{lanes: allLanes, loss: 1}, func(from, to int) bool { return ends(from, to) || ends(to, from) })
	c.measure("cut", 4*time.Second)
	if longest, failed := c.look(); longest > bound || failed > 0 {
		t.Error("a read was held for too long")
	}
	c.measure("detoured", 12*time.Second)
	if longest, failed := c.look(); longest > 300*time.Millisecond || failed > 0 {
		t.Error("the detour does not last")
	}
}
