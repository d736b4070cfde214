package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() {
	same := []string{"2ms", "2ms", "2ms", "2ms", "2ms"}
	register("pledges", "P104 P3 P24", "writes count on far readers' pledges, through kills, pauses and cuts", func(t *T) { pledged(t, "rowaa", same, pledgeFaults) })
	register("pledges-clocks", "P104 P106", "the same while one site's wall clock is wrong; needs amd64", func(t *T) { pledged(t, "rowaa", same, pledgeClocks) })
	register("pledges-mixed", "P105", "the faults of pledges, where nodes have different bounds and one has none", func(t *T) {
		pledged(t, "subset", []string{"1ms", "5ms", "", "100us", "10ms"}, pledgeFaults)
	})
}

// pledged deploys three near sites and two far ones, each with its bound, and reads every write back at a far one at once.
func pledged(t *T, protocol string, bounds []string, faults func(*Cluster)) {
	c := t.empty()
	c.far = []string{"d", "e"}
	for i, site := range []string{"a", "b", "c", "d", "e"} {
		if n := c.define(site); bounds[i] != "" {
			n.flags = []string{"--clock-error=" + bounds[i]}
		}
	}
	c.found("a,b,c,d,e")
	l := c.load()
	busy := func(p string) string { return keyIn(p+"busy/", rand.IntN(4)) }
	get := func(n *Node, key string) { // not in turn, so that gets await a node that is paused or cut off
		l.wg.Go(func() { n.kv.Range(within(10), &pb.RangeRequest{Key: []byte(key), Serializable: rand.IntN(2) == 0}) })
	}
	for i, p := range prefixes[:2] {
		c.nodes[0].do("pin", "--prefix", p, "--protocol", protocol, "--leader", c.nodes[i].site)
		for _, n := range []*Node{c.nodes[i], c.nodes[i], c.nodes[1-i]} {
			l.at(n, 10*time.Millisecond, func(n *Node) {
				key := busy(p)
				n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut(key, value()), opPut(receipt(p+"busy/"), nil)}})
				get(pick(c.in(c.far...)), key)
				both := &pb.TxnRequest{Success: []*pb.RequestOp{opRange(&pb.RangeRequest{Key: []byte(key)}), opRange(&pb.RangeRequest{Key: []byte(busy(prefixes[1-i]))})}}
				l.wg.Go(func() { pick(c.in(c.far...)).kv.Txn(within(10), both) })
			})
		}
	}
	for i, n := range c.nodes {
		if bounds[i] != "" {
			l.at(n, 15*time.Millisecond, func(n *Node) { get(n, busy(pick(prefixes[:2]))) })
		}
	}
	if !c.isPledged(2 * time.Minute) {
		c.nodes[0].show("explain", "b/busy/")
		t.stop("not tested: the busy keys' group is not pledged")
	}
	c.nodes[0].show("groups")
	faults(c)
	sleep(2)
	l.stop()

	var gets []*Call
	var early *Call
	writes, quick := 0, 0
	for _, call := range c.history.snapshot() {
		switch op := call.req.Success[0]; {
		case call.err != nil:
		case strings.Contains(string(op.GetRequestPut().GetKey()), "/busy/"):
			if writes++; call.end.Sub(call.began) < 2*farTrip {
				quick, early = quick+1, call
			}
		case strings.Contains(string(op.GetRequestRange().GetKey()), "/busy/") && len(op.GetRequestRange().RangeEnd) == 0:
			gets = append(gets, call)
		}
	}
	if t.logf("%d of %d writes to the busy keys took less than a round trip to a far site; %d gets", quick, writes, len(gets)); quick == 0 {
		t.stop("so this shows nothing")
	}
	neverBack(t, gets)
	m := c.verify()
	c.fresh(m)
	stale := &Call{began: early.end.Add(time.Microsecond), rev: early.rev - 1, resp: &pb.TxnResponse{Succeeded: true},
		req: &pb.TxnRequest{Success: []*pb.RequestOp{opRange(&pb.RangeRequest{Key: early.req.Success[0].GetRequestPut().Key})}}}
	t.notices("a get that misses a quick write", func(t *T) { (&Cluster{t: t, history: &History{calls: []*Call{early, stale}}}).fresh(m) })
}

func (c *Cluster) isPledged(limit time.Duration) bool {
	return eventually(limit, func() bool { g := c.nodes[0].groupOf("b/busy/k"); return g.Pledges != nil && !g.Switching })
}

// blips cut off or pause far readers for about as long as their last pledges still count.
func (c *Cluster) blips(count int) {
	for i := range count {
		c.fault(pick(c.in(c.far...)), 2-i%3/2, 0.05+rand.Float64()/4)
		sleep(0.7)
	}
}

func pledgeFaults(c *Cluster) {
	const rounds = 8
	met := 0
	for i := range rounds {
		if c.isPledged(20 * time.Second) {
			met++
		}
		c.blips(4)
		c.fault(c.n([]string{"e-1", "d-1", "e-1", "d-1", "a-1", "b-1", "a-1", "b-1"}[i]), i, pick([]float64{0.1, 1, 3}))
		sleep(2)
	}
	c.t.logf("%d of %d rounds of faults began under a pledged plan", met, rounds)
	c.killAndStartAll(true)
	c.nodes[0].mustServe("P18", "after a power cut", 30*time.Second)
}

// comesTo waits for the metric that the alert PledgesOff reads to give that state, and holds `nodes` to the same.
func (n *Node) comesTo(state string) {
	t, began := n.c.t, time.Now()
	if t.expect(eventually(30*time.Second, func() bool {
		_, why, off := strings.Cut(n.try("nodes").out, "NO PLEDGES: "+n.name)
		return n.metric(fmt.Sprintf("pledges{state=%q}", state)) == 1 && (state == "on" && !off || state != "on" && strings.Contains(why, state))
	}), "P106", "%s does not say that its pledges are %s", n.name, state) {
		t.logf("%s's pledges are %s after %.1f s", n.name, state, time.Since(began).Seconds())
	}
}

func pledgeClocks(c *Cluster) {
	c.skewed = true
	for i, by := range []time.Duration{-40 * time.Millisecond, 200 * time.Millisecond, -3 * time.Second, 40 * time.Millisecond, -200 * time.Millisecond, time.Hour} {
		n := c.n([]string{"e-1", "a-1"}[i%2]) // a reader that is behind, or a leader that is ahead, makes pledges seem older
		c.t.logf("%s's clock steps by %v; pledged: %v", n.name, by, c.isPledged(30*time.Second))
		n.setClock(by)
		sleep(0.07)
		c.fault(c.n("e-1"), 2, 0.25)
		n.comesTo("clock-disagrees")
		c.blips(3)
		if i%3 == 2 {
			c.fault(c.n("d-1"), 0, 1)
		} else {
			c.fault(n, 1+i%3, 2)
		}
		n.mustServe("P104", "with a wrong clock", 20*time.Second)
		n.setClock(0)
		n.comesTo("on")
	}
}
