package main

import (
	"maps"
	"os"
	"strings"
	"syscall"
	"time"
)

func init() {
	register("upgrade-patch", "P76 P95", "from the build of the same version that $EARLIER names, one node at a time, back and forth, with faults while both run", upgradePatch)
	register("upgrade", "P74 P75", "from the 376ec710 that $OLD names, under load, as the changelog says; first one node alone, and back", func(t *T) { upgrade(t, syscall.SIGTERM) })
	register("upgrade-killed", "P74 P75", "the same, but the old nodes are killed with transactions in flight", func(t *T) { upgrade(t, syscall.SIGKILL) })
	register("upgrade-rolling", "P76", "to the build with one more version that $NEXT names, one node at a time, back, forth and finalized", upgradeRolling)
	register("upgrade-mixed", "P76 P106", "from the release that $PREVIOUS names, one node of six at a time, with faults while both run, and finalized", upgradeMixed)
}

func (t *T) otherBinary(variable string) string {
	if os.Getenv(variable) == "" {
		t.stop("not tested: $%s names no binary", variable)
	}
	return os.Getenv(variable)
}

// refusesDisk starts another binary on a stopped node's directory. It must exit, and change nothing.
func (n *Node) refusesDisk(t *T, promise, other string) {
	was, before := n.binary, hashes(n.data)
	n.binary = other
	n.start().mayExit.Store(true)
	t.expect(eventually(10*time.Second, func() bool { return !n.running() }), promise, "an earlier release runs on %s's directory", n.name)
	t.logf("%s says: %s", n.name, n.lastLine())
	n.term()
	t.expect(maps.Equal(before, hashes(n.data)), promise, "an earlier release changed %s's directory", n.name)
	n.binary = was
}

func upgrade(t *T, signal syscall.Signal) {
	old, c := t.otherBinary("OLD"), t.empty()
	for _, site := range []string{"a", "b", "c"} {
		c.define(site).binary = old
	}
	c.found("a,b,c")
	c.spread()
	early := c.nodes[2]
	first := early.put(receipt("b/"), nil)
	early.awkward(2)
	l := c.load().clients(12, 10*time.Millisecond, blindWrite)
	l.age = 4 * time.Minute
	reshaping := c.idle()
	reshaping.reshape()
	sleep(8)
	reshaping.stop()
	_, wait := early.backup("old")
	b := wait()

	early.term()
	early.binary = ""
	early.start()
	sleep(8)
	code, why := early.fetch("/readyz")
	t.logf("upgraded alone: /readyz %d %s", code, why)
	t.expect(code != 200 && strings.Contains(why, "upgrad"), "P75", "a node that is upgraded alone says %d %s", code, why)
	c.nodes[0].mustServe("P75", "beside an upgraded node", 20*time.Second)
	early.term()
	early.binary = old
	c.ready(early.start())
	early.mustServe("P75", "with its old binary back", 20*time.Second)

	reshaping = c.idle()
	reshaping.reshape()
	sleep(5)
	reshaping.done.Store(true)
	for _, n := range c.nodes {
		n.mayExit.Store(true)
		n.signal(signal)
	}
	reshaping.stop()
	for _, n := range c.nodes {
		<-n.exited
		n.binary = ""
	}
	c.startAll()
	w := c.watchers()
	early.show("nodes")
	sleep(3)
	early.term()
	early.refusesDisk(t, "P75", old)
	t.notices("a binary that opens the directory", func(t *T) { early.refusesDisk(t, "P75", binary) })
	c.ready(early.start())
	c.faults(4)
	l.stop()
	w.replayFrom(first)
	w.stop()
	m := c.verify()
	w.check(m)
	t.restoreAlone(b, m, c)
}

func upgradeRolling(t *T) {
	next := t.otherBinary("NEXT")
	outage(t, "a,b,c", 1, func(o *Outage) {
		a, last := o.nodes[0], o.nodes[2]
		swap := func(to string, nodes ...*Node) {
			for _, n := range nodes {
				n.used.Store(false)
				o.serve(o.inUse(), func() { n.term(); n.binary = to; o.ready(n.start()); sleep(4) })
			}
		}
		swap(next, o.nodes[:2]...)
		t.expect(a.show("finalize").rc != 0, "P76", "finalize went ahead beside the old release")
		swap(next, last)
		last.term()
		sleep(3)
		t.expect(a.show("finalize").rc != 0, "P76", "finalize went ahead with a node down")
		o.ready(last.start())
		swap("", o.nodes...)
		swap(next, o.nodes...)
		t.expect(a.show("finalize").rc == 0, "P76", "finalize fails")
		a.show("nodes")
		last.term()
		last.refusesDisk(t, "P76", binary)
		o.ready(last.start())
		o.faults(4)
	})
}

func upgradeMixed(t *T) {
	previous, c := t.otherBinary("PREVIOUS"), t.empty()
	for _, site := range []string{"a", "b", "c", "c", "b", "a"} {
		c.define(site).binary = previous
	}
	c.found("a,b,c")
	c.spread()
	a, parts := c.nodes[0], c.divide(prefixes, 4)
	first, w, o := a.put(receipt("b/"), nil), c.watchers(), &Outage{Cluster: c}
	l := c.load().switches(prefixes[:3]).clients(6, 20*time.Millisecond, blindWrite)
	l.clients(1, 300*time.Millisecond, func(n *Node) { n.kv.Txn(within(10), batch(parts, 2)) }).reshape()
	for _, n := range c.nodes {
		l.at(n, 100*time.Millisecond, calm)
	}
	for i, n := range c.nodes {
		n.used.Store(false)
		o.serve(c.inUse(), func() {
			n.term()
			n.binary, n.flags = "", []string{"--clock-error=2ms"}
			c.ready(n.start())
			sleep(4)
		})
		sleep(1) // so that no fault meets a request that is judged
		if i == 1 || i == 3 {
			c.faults(4)
		}
		if i == 2 { // each release is refilled by the other
			for _, n := range []*Node{c.nodes[1], c.nodes[5]} {
				n.wipe()
				c.ready(n.start())
				a.settles("P10", n.name+" is refilled", time.Minute, func(g Group) bool { return len(g.Voters) == 3 })
			}
		}
	}
	early, dir := t.path("unfinalized.backup"), t.path("upgraded.backup")
	t.expect(a.show("backup", "--to", early).rc == 0, "P120", "no backup before finalize")
	refusal := a.show("restore", "--from", early, "--prefix", "none/")
	t.expect(refusal.rc != 0 && strings.Contains(refusal.err, "finalize"), "P76", "a restore does not wait for finalize")
	o.serve(c.inUse(), func() { t.expect(a.show("finalize").rc == 0, "P76", "finalize fails"); sleep(4) })
	a.comesTo("on")
	t.expect(a.show("backup", "--to", dir).rc == 0, "P120", "no backup after finalize")
	sleep(1)
	a.term()
	a.flags = nil // or it would refuse for those
	a.refusesDisk(t, "P76", previous)
	c.ready(a.start())
	c.faults(4)
	c.killAndStartAll(true)
	a.mustServe("P18", "after a power cut", 30*time.Second)
	l.stop()
	w.replayFrom(first)
	w.stop()
	for _, f := range o.judge {
		f()
	}
	w.check(c.verify())
}

func upgradePatch(t *T) {
	earlier := t.otherBinary("EARLIER")
	outage(t, "a,b,c", 1, func(o *Outage) {
		for _, to := range []string{earlier, ""} {
			for i, n := range o.nodes {
				n.used.Store(false)
				o.serve(o.inUse(), func() { n.term(); n.binary = to; o.ready(n.start()); sleep(4) })
				if sleep(1); i < 2 { // after that pause, no fault meets a request that is judged
					o.faults(2 + i)
				}
			}
		}
		// The restart token that one build left must do for the other.
		a, b := o.nodes[0], o.nodes[1]
		o.nodes[2].kill()
		for _, b.binary = range []string{earlier, ""} {
			b.kill()
			b.start()
			a.mustServe("P95", "after a restart as the other build, beside a dead voter", 20*time.Second)
		}
		o.ready(b, o.nodes[2].start())
	})
}
