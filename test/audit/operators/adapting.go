package main

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() {
	register("adapts", "P48 P46", "an unpinned group's traffic changes three times, beside faults, and then its share of writes swings every 4 s", adapts)
}

func adapts(t *T) {
	c := t.empty()
	c.far = []string{"d", "e"}
	for _, site := range []string{"a", "b", "c", "d", "e"} {
		c.define(site)
	}
	c.found("a,b,c,d,e")
	type mix struct {
		site   string // or all
		writes float64
	}
	var now atomic.Pointer[mix]
	now.Store(&mix{})
	a, l := c.nodes[0], c.idle()
	for _, n := range c.nodes {
		l.at(n, 10*time.Millisecond, func(n *Node) { // an open loop, so that the mix does not follow the plan
			switch m := now.Load(); {
			case m.site != "" && m.site != n.site:
			case rand.Float64() < m.writes:
				l.wg.Go(func() {
					n.kv.Put(within(10), &pb.PutRequest{Key: []byte(receipt(keyIn("b/", rand.IntN(keysPerPrefix)) + "/"))})
				})
			default:
				l.wg.Go(func() { n.kv.Range(within(10), &pb.RangeRequest{Key: []byte(keyIn("b/", rand.IntN(keysPerPrefix)))}) })
			}
		})
	}
	const key = "b/k150"
	// With one busy site, the best plans let it read alone, and make no write wait for a far site.
	near := func(g Group) bool {
		return slices.Contains(g.Readers, now.Load().site) && !slices.ContainsFunc(append(g.Readers, g.Leader), func(s string) bool { return slices.Contains(c.far, s) })
	}
	everywhere := func(g Group) bool { return len(g.Readers) == len(c.nodes) }
	for i, phase := range []struct {
		mix
		best func(Group) bool
	}{{mix{"b", 0.5}, near}, {mix{"", 0.02}, everywhere}, {mix{"c", 0.5}, near}} {
		now.Store(&phase.mix)
		began := time.Now()
		c.fault(c.n("e-1"), i, 2)
		var g Group
		t.expect(eventually(time.Minute, func() bool { g = a.groupOf(key); return phase.best(g) && !g.Switching }), "P48", "under %+v the plan is still %+v", phase.mix, g)
		t.logf("%+v: %s, led from %s and read in %v, after %.1f s", phase.mix, g.Protocol, g.Leader, g.Readers, time.Since(began).Seconds())
		sleep(5)
	}
	// Far readers save two fifths of the reads 120 ms, and cost three fifths of the writes 100 ms. So they pay below some 44% of writes.
	before := 0
	for i := range 20 {
		if i == 5 {
			before = a.groupOf(key).Switches
		}
		now.Store(&mix{"", []float64{0.36, 0.52}[i%2]})
		sleep(4)
	}
	switches := a.groupOf(key).Switches - before
	t.logf("%d switches in the last 15 swings, and %d before", switches, before)
	t.expect(before > 0 && switches <= 3, "P46", "it follows the swings")
	l.stop()
	c.verify()
}
