package main

import (
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// long is well over the half minute after which a node's membership lease ends.
const long = 42

func init() {
	add := func(name, promises, about, sites string, perSite int, f func(*Outage)) {
		register("long-"+name, "P9 "+promises, about, func(t *T) { outage(t, sites, perSite, f) })
	}
	add("majority-paused", "P18 P35", "two of three sites are paused for 42 s", "a,b,c", 1, func(o *Outage) {
		o.pause(long, o.in("a", "b")...)
		o.returns("P18", o.all()...)
	})
	add("all-paused", "P18 P35", "every node of three sites of two is paused for 42 s", "a,b,c", 2, func(o *Outage) {
		o.pause(long, o.all()...)
		o.returns("P18", o.all()...)
	})
	add("all-killed", "P1 P18", "every node is down for 42 s", "a,b,c", 1, func(o *Outage) {
		killAll(o.all()...)
		sleep(long)
		for _, n := range o.all() {
			n.start()
		}
		o.ready(o.all()...)
		o.returns("P18", o.all()...)
	})
	add("scattered", "P5 P18 P19", "five sites are all cut off from each other for 42 s", "a,b,c,d,e", 1, func(o *Outage) {
		o.scatter("a", "b", "c", "d", "e")
		o.refuse(long, o.all()...)
		o.cut()
		o.returns("P18", o.all()...)
	})
	add("minority-paused", "P13 P39", "one of three sites is paused for 42 s", "a,b,c", 1, func(o *Outage) {
		o.serve(o.in("b", "c"), func() { o.pause(long, o.n("a-1")) })
		o.returns("P39", o.all()...)
	})
	add("minority-cut", "P5 P13 P19 P39", "one of three sites is cut off for 42 s", "a,b,c", 1, func(o *Outage) {
		o.serve(o.in("b", "c"), func() { o.cut("a"); o.refuse(long, o.n("a-1")) })
		o.cut()
		o.returns("P39", o.all()...)
	})
	add("two-of-five", "P39 P41", "of five sites, one is down and a second is paused for 42 s", "a,b,c,d,e", 1, func(o *Outage) {
		o.n("c-1").do("policy", "set", "--prefix", "", "--survive", "two-sites")
		o.n("c-1").settles("P66", "five voters", time.Minute, func(g Group) bool { return len(g.Voters) == 5 })
		o.serve(o.in("c", "d", "e"), func() { o.n("a-1").kill(); sleep(3); o.pause(long, o.n("b-1")) })
		o.returns("P39", o.in("b", "c", "d", "e")...)
		o.ready(o.n("a-1").start())
	})
	add("relay", "P17 P35", "one of three sites is paused for 42 s, and a second dies 5 s before it wakes", "a,b,c", 1, func(o *Outage) {
		o.n("a-1").pause()
		sleep(long - 5)
		o.n("b-1").kill()
		sleep(5)
		o.n("a-1").resume()
		o.without(o.n("b-1"), false)
	})
	add("down-and-blip", "P17 P35", "one of three sites is down for 42 s, and then a second is paused for 15 s, twice", "a,b,c", 1, func(o *Outage) {
		o.n("a-1").kill()
		sleep(long)
		o.pause(15, o.n("b-1"))
		o.returns("P17", o.in("b", "c")...)
		o.pause(15, o.n("c-1"))
		o.without(o.n("a-1"), false)
	})
	add("down-and-paused", "P17 P18 P35 P64 P65", "one of three sites is down, and a second is paused for 42 s", "a,b,c", 1, func(o *Outage) {
		o.n("a-1").kill()
		sleep(3)
		o.pause(long, o.n("b-1"))
		o.without(o.n("a-1"), false)
	})
	add("down-and-cut", "P17 P35 P56 P64 P65", "one of three sites is lost for good, and a second is cut off for 42 s", "a,b,c", 1, func(o *Outage) {
		o.n("a-1").kill()
		sleep(3)
		o.cut("b")
		o.refuse(long, o.in("b", "c")...)
		o.cut()
		o.without(o.n("a-1"), true)
	})
	add("one-node-down", "P17 P35 P64 P65", "one node of six is down and has been replaced as a voter; the sites are then apart for 42 s", "a,b,c", 2, func(o *Outage) {
		o.n("a-2").kill()
		o.n("b-1").settles("P35", "no group has a-2", 90*time.Second, func(g Group) bool { return !slices.Contains(g.VoterNodes, "a-2") })
		o.scatter("a", "b", "c")
		o.refuse(long, o.inUse()...)
		o.cut()
		o.without(o.n("a-2"), false)
	})
	add("one-down-site-cut", "P13 P39", "one node of six is down, and another site is cut off for 42 s", "a,b,c", 2, func(o *Outage) {
		o.n("a-2").kill()
		o.n("b-1").settles("P35", "no group has a-2", 90*time.Second, func(g Group) bool { return !slices.Contains(g.VoterNodes, "a-2") })
		o.serve(append(o.in("c"), o.n("a-1")), func() { o.cut("b"); o.refuse(long, o.in("b")...) })
		o.cut()
		o.without(o.n("a-2"), false)
	})
	add("then-kill", "P13 P35", "every node is paused for 42 s, and one dies as soon as another serves", "a,b,c", 1, func(o *Outage) {
		o.pause(long, o.all()...)
		o.returns("P18", o.n("b-1"))
		o.n("a-1").kill()
		o.without(o.n("a-1"), false)
	})
	add("absent-site", "P18 P35", "a site has been added and has no node; every node is paused for 42 s", "a,b,c", 1, func(o *Outage) {
		o.n("a-1").do("site", "add", "d")
		o.pause(long, o.all()...)
		o.returns("P18", o.all()...)
	})
	add("one-site", "P17 P35", "of three nodes in one site, one is down and a second is paused for 42 s", "a", 3, func(o *Outage) {
		o.n("a-3").kill()
		sleep(3)
		o.pause(long, o.n("a-2"))
		o.without(o.n("a-3"), false)
	})
	add("recovered", "P18 P35 P56", "one of three sites is given up by `recover`; the others are then paused for 42 s", "a,b,c", 1, func(o *Outage) {
		o.n("a-1").kill()
		sleep(3)
		o.n("b-1").do("recover", "--lost", "a-1", offInPlace, "--yes")
		o.pause(long, o.inUse()...)
		o.returns("P18", o.inUse()...)
	})
	add("removed", "P18 P35", "one node of six is dead and removed; the others are then paused for 42 s", "a,b,c", 2, func(o *Outage) {
		o.n("a-2").kill()
		if !eventually(time.Minute, func() bool { return o.n("b-1").try("remove", "a-2").rc == 0 }) {
			o.t.stop("cannot remove a-2")
		}
		o.pause(long, o.inUse()...)
		o.returns("P18", o.inUse()...)
	})
}

// at starts a loop that keeps to one node, so that it goes on while other clients wait for a node that is paused.
func (l *Load) at(n *Node, rest time.Duration, f func(*Node)) {
	l.wg.Go(func() {
		for ; !l.done.Load(); time.Sleep(rest) {
			if n.used.Load() {
				f(n)
			}
		}
	})
}

// calm writes a key that nobody else uses, and reads it.
func calm(n *Node) {
	k := []byte(receipt(pick(prefixes) + "calm/"))
	n.kv.Put(within(10), &pb.PutRequest{Key: k, Value: value()})
	n.kv.Range(within(10), &pb.RangeRequest{Key: k})
}

// calmAt selects the calls that calm made at those nodes.
func calmAt(nodes ...*Node) func(*Call) bool {
	return func(c *Call) bool {
		if len(c.req.Success) != 1 || !slices.ContainsFunc(nodes, func(n *Node) bool { return n.name == c.node }) {
			return false
		}
		op := c.req.Success[0]
		return strings.Contains(string(op.GetRequestPut().GetKey())+string(op.GetRequestRange().GetKey()), "/calm/")
	}
}

// An Outage is a cluster under load, and what is to be judged once every request has ended.
type Outage struct {
	*Cluster
	judge []func()
}

func outage(t *T, sites string, perSite int, f func(*Outage)) {
	o := &Outage{Cluster: t.cluster(sites, perSite)}
	o.spread()
	l := o.load()
	for _, n := range o.all() {
		l.at(n, 100*time.Millisecond, calm)
		l.at(n, 100*time.Millisecond, l.read)
	}
	sleep(4)
	f(o)
	sleep(3)
	l.stop()
	for _, f := range o.judge {
		f()
	}
	o.verify()
}

func (o *Outage) pause(seconds float64, nodes ...*Node) {
	for _, n := range nodes {
		n.pause()
	}
	sleep(seconds)
	for _, n := range nodes {
		n.resume()
	}
}

// serve holds those nodes to answering throughout f. Five seconds, and not two, so that a busy machine cannot be the cause.
func (o *Outage) serve(nodes []*Node, f func()) {
	began := time.Now()
	f()
	ended := time.Now()
	o.judge = append(o.judge, func() {
		count, failed, slowest := o.history.window(began, ended, calmAt(nodes...))
		o.t.logf("at the majority: %d requests, %d failed, slowest %v", count, len(failed), slowest)
		o.t.expect(count > 50 && len(failed) == 0 && slowest < 5*time.Second, "P13", "the majority did not serve throughout: %v", failed)
	})
}

// refuse waits, and holds those nodes to acknowledging nothing, and to being unready, from 2 s on.
func (o *Outage) refuse(seconds float64, nodes ...*Node) {
	began := time.Now()
	sleep(seconds)
	for _, n := range nodes {
		o.t.expect(n.get("/readyz") != 200, "P65", "%s is ready with no majority", n.name)
	}
	ended := time.Now()
	o.judge = append(o.judge, func() {
		count, failed, slowest := o.history.window(began.Add(2*time.Second), ended, func(c *Call) bool { return calmAt(nodes...)(c) && c.end.Before(ended) })
		slow := 0
		for _, c := range failed {
			o.t.expect(says(c.err, "no leader"), "P19", "%v", c)
			if c.end.Sub(c.began) > 1500*time.Millisecond { // 0.5 s, and a second for a busy machine
				slow++
			}
		}
		o.t.logf("with no majority: %d requests, %d refused, %d of them after over 1.5 s, slowest %v", count, len(failed), slow, slowest)
		o.t.expect(len(failed) == count, "P5", "%d requests were served with no majority", count-len(failed))
		o.t.expect(slow == 0, "P19", "%d of %d refusals took over 1.5 s, up to %v", slow, count, slowest)
	})
}

// returns holds those nodes to serving again with no operator.
func (o *Outage) returns(promise string, nodes ...*Node) {
	began := time.Now()
	for _, n := range nodes {
		if !n.mustServe(promise, "after the outage", 30*time.Second) {
			o.t.broke("P35", "%s: %s", n.name, n.lastLine())
			o.t.stop("the outage does not end")
		}
	}
	o.t.expect(time.Since(began) < 10*time.Second, promise, "all serve only after %v", time.Since(began))
}

// without holds the nodes that run, a majority with their disks, to serving. If they do not, it ends the wait as the documents say.
func (o *Outage) without(away *Node, forGood bool) {
	t, rest := o.t, o.inUse()
	began := time.Now()
	if eventually(25*time.Second, rest[0].serves) {
		t.logf("without %s, %s serves after %.1f s", away.name, rest[0].name, time.Since(began).Seconds())
		o.returns("P17", rest...)
		o.ready(away.start())
		return
	}
	t.broke("P17", "all but %s have run, with their disks and in touch, for 25 s, and serve nothing: %s", away.name, rest[0].lastLine())
	t.broke("P35", "the cluster does not recover by itself while %s is away", away.name)
	for _, n := range rest {
		code, why := n.fetch("/readyz")
		t.logf("%s: /readyz %d %.400s", n.name, code, why)
		t.expect(code != 200, "P65", "/readyz is 200 at %s, which can serve no key", n.name)
		t.expect(slices.ContainsFunc(strings.Split(n.log(), "\n"), func(s string) bool { return strings.Contains(s, "recover --lost "+away.name) }), "P64", "%s's log does not say how to end the wait", n.name)
	}
	groups := rest[0].show("groups", "--system")
	t.expect(groups.rc == 0 && strings.Contains(groups.out, away.name), "P64", "`groups` does not say for whom it waits")
	if forGood {
		t.expect(rest[0].show("recover", "--lost", away.name, offInPlace, "--yes").rc == 0, "P56", "the command that the log gives fails")
		o.returns("P56", rest...)
		return
	}
	o.ready(away.start())
	o.returns("P18", append(rest, away)...)
}
