package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/health/grpc_health_v1"
)

func init() {
	register("drain", "P60 P61", "replace every node of a cluster by add, drain and remove; drains and removals that must be refused", drain)
	register("join-retired", "P10", "a node loses its disk after the other nodes of `join` have been replaced", joinRetired)
	register("drain-faults", "P60 P61 P21", "drains and removals that meet kills and cuts", drainFaults)
	register("sites", "P60 P62 P66 P21", "add two sites, retire one by drain, and one that is dead", sites)
	register("policy", "P60 P64 P66 P21 P41", "policies that are set, and changed, during outages", policy)
	register("policy-sites", "P66", "values under --sites reach no other site's disk, through transactions, faults or `merge`", policySites)
	register("grow", "P1 P21 P62", "from a store of one node to three sites, and then lose the first node", grow)
	register("restarts", "P1 P17 P18 P38 P64 P65", "a rolling restart, a restart while another node is down, and kill -9 of everything", restarts)
	register("rolling", "P38 P65", "a rolling restart of 300 groups across 140 ms links, each node down for 6 s, going on as soon as /readyz allows", func(t *T) { rolling(t, syscall.SIGTERM, false) })
	register("rolling-kills", "P13 P65", "the same, but each node is killed", func(t *T) { rolling(t, syscall.SIGKILL, false) })
	register("rolling-followers", "P38 P65", "the same, by SIGTERM, of two nodes that lead nothing and so have nothing to hand over", func(t *T) { rolling(t, syscall.SIGTERM, true) })
	register("init", "P62", "init twice, at once, on a wiped node, and with a silent address", initTwice)
}

// watchVoters polls `groups`, and complains if a group ever has voters in fewer sites than it should.
func (l *Load) watchVoters(least func(Group) int) {
	l.clients(1, 300*time.Millisecond, func(n *Node) {
		for _, g := range n.groups() {
			l.c.t.expect(len(g.VoterNodes) == 0 || len(g.Voters) >= least(g), "P60", "%s shows %+v", n.name, g)
		}
	})
}

func three(Group) int { return 3 }

// retire follows "Retiring a node", and reports the requests that failed during the drain.
func (c *Cluster) retire(n, via *Node, calm bool) {
	t, began := c.t, time.Now()
	via.do("drain", n.name)
	if !t.expect(via.emptied(n.name, 2*time.Minute), "P61", "%s is not empty two minutes after its drain", n.name) {
		via.show("groups", "--system")
		via.show("nodes")
		t.stop("the drain is stuck")
	}
	emptied := time.Now()
	n.used.Store(false)
	sleep(1.5)
	n.mayExit.Store(true)
	var o Output
	if !t.expect(eventually(30*time.Second, func() bool { o = via.try("remove", n.name); return o.rc == 0 }), "P61", "remove %s: %v", n.name, o) {
		t.stop("cannot remove")
	}
	t.expect(eventually(30*time.Second, func() bool { return !n.running() }) && n.cmd.ProcessState.ExitCode() == 0, "P61", "%s has not exited with 0: %s", n.name, n.lastLine())
	count, failed, slowest := c.history.window(began, emptied, nil)
	t.logf("drained %s in %.1f s: %d requests, %d failed, slowest %v", n.name, emptied.Sub(began).Seconds(), count, len(failed), slowest)
	t.expect(!calm || len(failed) == 0, "P61", "requests failed during a drain: %v", failed)
}

// lose takes a site's disks away for good, just as the load stops, and verifies the rest.
func (c *Cluster) lose(l *Load, sites ...string) {
	killAll(c.in(sites...)...)
	sleep(4)
	l.stop()
	c.replay(c.inUse()[0].dump(true).Kvs)
}

func (c *Cluster) inUse() []*Node {
	return slices.DeleteFunc(c.all(), func(n *Node) bool { return !n.used.Load() })
}

func drain(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	c.nodes[0].do("policy", "set", "--prefix", "", "--survive", "site")
	c.nodes[0].awkward(5)
	l := c.load()
	l.watchVoters(three)
	l.reshape()
	t.expect(c.n("a-1").show("drain", "b-1").rc != 0, "P61", "drained the last node of a site that the policy needs")
	t.expect(c.n("a-1").show("remove", "b-1").rc != 0, "P61", "removed the last node of a site that the policy needs")
	// All three of the addresses in `join` go, the last of them after a newcomer has joined through it.
	for _, site := range []string{"a", "b", "c"} {
		c.ready(c.define(site).start())
		sleep(2)
	}
	c.n("b-1").do("drain", "a-1")
	sleep(0.5)
	c.n("b-1").do("undrain", "a-1")
	// Draining both nodes of a site at once would leave two sites.
	var wg sync.WaitGroup
	var results [2]Output
	for i := range 2 {
		wg.Go(func() { results[i] = c.nodes[i].show("drain", fmt.Sprint("c-", i+1)) })
	}
	wg.Wait()
	t.expect(results[0].rc != 0 || results[1].rc != 0, "P61", "both nodes of a site were drained at once")
	c.n("a-1").try("undrain", "c-1")
	c.n("a-1").try("undrain", "c-2")
	for _, site := range []string{"a", "b", "c"} {
		c.retire(c.n(site+"-1"), c.n(site+"-2"), true)
	}
	// "No node's settings need ever change."
	killAll(c.all()...)
	for _, n := range c.nodes[3:] {
		n.start()
	}
	c.ready(c.nodes[3:]...)
	c.n("a-2").mustServe("P18", "with every node of `join` retired, after a power cut", time.Minute)
	// The service of a removed node is started again by mistake.
	c.n("a-1").start().mayExit.Store(true)
	sleep(5)
	t.expect(c.n("a-1").get("/readyz") != 200, "P61", "a removed node serves")
	t.logf("a removed node that is started says: %s", c.n("a-1").lastLine())
	c.n("a-1").kill()
	l.stop()
	c.verify()
	c.lose(c.load(), "b")
}

func drainFaults(t *T) {
	c := t.cluster("a,b,c", 2)
	c.spread()
	c.nodes[0].do("policy", "set", "--prefix", "", "--survive", "site")
	c.nodes[0].awkward(20)
	l := c.load()
	l.watchVoters(three)
	l.reshape()
	via := c.n("c-1")
	for i := range 8 {
		from, to := c.in("a")[i%2], c.in("a")[1-i%2]
		via.do("drain", from.name)
		sleep(0.3 + float64(i%3)*0.4)
		c.fault([]*Node{from, to, c.n("b-1"), to, to, from, to, c.n("b-2")}[i], i, 3)
		if !t.expect(via.emptied(from.name, 2*time.Minute), "P61", "round %d: %s is not empty after two minutes", i, from.name) {
			via.show("groups", "--system")
			via.show("nodes")
		}
		via.do("undrain", from.name)
		t.logf("round %d: %s was emptied", i, from.name)
	}
	// With a site down, a node that holds replicas is needed for a majority.
	needed := via.groupOf("g/").VoterNodes
	killAll(c.in("b")...)
	sleep(2)
	for _, name := range needed {
		if name[0] == 'a' {
			t.expect(via.show("remove", name).rc != 0, "P61", "removed %s, which a majority needs", name)
		}
	}
	c.ready(c.n("b-1").start(), c.n("b-2").start())
	via.mustServe("P35", "with the site back", time.Minute)
	// "If it is gone for good: remove."
	c.n("b-1").wipe()
	sleep(2)
	t.expect(eventually(time.Minute, func() bool { return via.show("remove", "b-1").rc == 0 }), "P61", "a dead node cannot be removed")
	t.expect(eventually(time.Minute, func() bool {
		return !slices.ContainsFunc(via.members(), func(m Member) bool { return m.Name == "b-1" })
	}), "P61", "a removed node is still listed")
	l.stop()
	c.verify()
	c.lose(c.load(), "a")
}

func (n *Node) settles(promise, what string, limit time.Duration, good func(Group) bool) {
	began := time.Now()
	if !eventually(limit, func() bool {
		gs := n.groups()
		return len(gs) > 0 && !slices.ContainsFunc(gs, func(g Group) bool { return g.Down || g.Switching || !good(g) })
	}) {
		n.c.t.broke(promise, "%s: not after %v", what, limit)
		n.show("groups", "--system")
		n.show("nodes")
		return
	}
	n.c.t.logf("%s: after %.1f s", what, time.Since(began).Seconds())
}

func sites(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	c.nodes[0].awkward(5)
	l := c.load()
	l.watchVoters(three)
	l.reshape()
	via := c.n("c-1")
	d, e := c.define("d").start(), c.define("e").start()
	sleep(5)
	t.expect(d.get("/readyz") != 200 && len(via.members()) == 3, "P62", "an unknown site has joined")
	d.show("status")
	t.expect(via.show("policy", "set", "--prefix", "t/", "--survive", "two-sites").rc != 0, "P66", "two-sites was accepted with three")
	t.expect(via.show("policy", "set", "--prefix", "t/", "--sites", "a,b,d").rc != 0, "P66", "a site that is not there was accepted")
	began := time.Now()
	via.do("site", "add", "d")
	via.do("site", "add", "e")
	c.ready(d, e)
	via.settles("P66", "a replica in each of five sites", time.Minute, func(g Group) bool { return len(g.Replicas) == 5 })
	count, failed, slowest := c.history.window(began, time.Now().Add(-time.Second), nil)
	t.logf("while two sites were added: %d requests, %d failed, slowest %v", count, len(failed), slowest)
	via.do("policy", "set", "--prefix", "t/", "--survive", "two-sites")
	t.expect(via.show("drain", "a-1").rc != 0, "P61", "a drain that ends two-sites was accepted")
	via.do("policy", "set", "--prefix", "t/", "--survive", "site")
	via.show("drain", "a-1")
	via.do("unpin", "--prefix", "b/")
	c.retire(c.n("a-1"), via, true)
	c.n("b-1").wipe()
	sleep(3)
	via.show("remove", "b-1")
	via.do("unpin", "--prefix", "g/")
	if slices.ContainsFunc(via.members(), func(m Member) bool { return m.Name == "b-1" && m.Standing != "removed" }) {
		t.expect(eventually(30*time.Second, func() bool { return via.show("remove", "b-1").rc == 0 }), "P61", "a dead site's node cannot be removed")
	}
	via.settles("P66", "voters in c, d and e", time.Minute, func(g Group) bool { return slices.Equal(g.Voters, []string{"c", "d", "e"}) })
	l.stop()
	c.verify()
	c.lose(c.load(), "c")
}

func policy(t *T) {
	c := t.cluster("a,b,c,d,e", 1)
	c.nodes[0].awkward(2)
	l := c.load()
	l.watchVoters(three)
	via := c.n("c-1")
	set := func(args ...string) Output { return via.try(append([]string{"policy", "set", "--prefix"}, args...)...) }
	on := func(prefix string, sites ...string) func(Group) bool {
		return func(g Group) bool {
			return !strings.HasPrefix(g.Start, prefix) || slices.Equal(g.Replicas, sites) && len(g.Voters) >= 3
		}
	}
	for _, bad := range [][]string{{"--sites", "a,b", "--survive", "site"}, {"--sites", "a,b,c,d", "--survive", "two-sites"}, {"--sites", "nowhere"}, {"--protocols", "paxos"}} {
		t.expect(set(append([]string{"z/"}, bad...)...).rc != 0, "P66", "accepted %v", bad)
	}
	via.do("policy", "set", "--prefix", "b/", "--sites", "a,b,c", "--survive", "site")
	via.do("policy", "set", "--prefix", "g/", "--survive", "two-sites", "--protocols", "owner")
	via.do("policy", "set", "--prefix", "m/", "--sites", "c,d,e", "--protocols", "quorum")
	t.expect(set("b/x", "--survive", "two-sites").rc != 0, "P66", "two-sites was accepted under a prefix with three sites")
	t.expect(set("", "--survive", "two-sites").rc != 0, "P66", "two-sites was accepted above a prefix with three sites")
	sleep(2)
	via.settles("P66", "the first policies", time.Minute, func(g Group) bool {
		return on("b/", "a", "b", "c")(g) && on("m/", "c", "d", "e")(g) && (g.Start != "g/" || len(g.Voters) == 5 && g.Protocol == "owner") && (g.Start != "m/" || g.Protocol == "quorum")
	})
	t.expect(via.show("merge", "g/").rc != 0, "P60", "merged into a group that survives less")
	// Move b/ to sites that are cut off, and lose the one that is in both.
	c.cut("d", "e")
	sleep(2)
	t.logf("during the cut: %v", set("b/", "--sites", "a,d,e").rc)
	sleep(8)
	via.show("groups", "--system")
	t.expect(len(via.groupOf("b/").Waiting) > 0, "P64", "a group that cannot move does not say so")
	_, err := via.kv.Put(within(5), &pb.PutRequest{Key: []byte(receipt("b/"))})
	t.expect(err == nil, "P60", "a group that waits to move does not serve: %v", err)
	_, err = via.kv.Put(within(5), &pb.PutRequest{Key: []byte(receipt("g/"))})
	t.expect(err == nil, "P41", "two-sites does not serve with two sites out: %v", err)
	c.n("a-1").wipe()
	c.cut()
	c.ready(c.n("a-1").start())
	via.settles("P66", "b/ on a, d and e", 2*time.Minute, on("b/", "a", "d", "e"))
	// Back and forth, with a fault in each move.
	for i := range 8 {
		to := [][]string{{"a", "b", "c"}, {"c", "d", "e"}, {"a", "b", "e"}, {"b", "c", "d"}}[i%4]
		for _, p := range []string{"b/", "m/"} {
			eventually(20*time.Second, func() bool { return set(p, "--sites", strings.Join(to, ",")).rc == 0 })
		}
		sleep(0.2 * float64(i))
		c.fault(pick(c.nodes), i, 3)
		via.settles("P66", fmt.Sprint("on ", to), 2*time.Minute, func(g Group) bool { return on("b/", to...)(g) && on("m/", to...)(g) })
	}
	l.stop()
	c.verify()
	c.lose(c.load(), "c")
}

func grow(t *T) {
	first := t.single()
	c := first.c
	first.awkward(10)
	first.do("split", "g/")
	first.do("split", "m/")
	l := c.load()
	sleep(3)
	b, d := c.define("b"), c.define("c")
	c.join = []string{first.peer(), b.peer(), d.peer()}
	first.term()
	first.alone = false
	first.start()
	b.start()
	sleep(4)
	t.logf("with one of the two new nodes started: /readyz %d, %s", first.get("/readyz"), first.lastLine())
	d.start()
	c.ready(first)
	first.do("site", "add", "b")
	first.do("site", "add", "c")
	c.ready(b, d)
	first.settles("P21", "voters in three sites", 2*time.Minute, func(g Group) bool { return len(g.Voters) == 3 })
	first.wipe()
	b.mustServe("P21", "without the first node", 30*time.Second)
	c.ready(first.start())
	first.settles("P10", "refilled", 2*time.Minute, func(g Group) bool { return len(g.VoterNodes) == 3 })
	l.stop()
	c.verify()
}

func (n *Node) healthy() bool {
	r, err := grpc_health_v1.NewHealthClient(n.conn).Check(within(3), &grpc_health_v1.HealthCheckRequest{})
	return err == nil && r.Status == grpc_health_v1.HealthCheckResponse_SERVING
}

func restarts(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	l := c.load()
	sleep(3)
	for _, n := range c.nodes {
		n.signal(syscall.SIGHUP)
	}
	// "Restart one node at a time, and wait for its /readyz."
	for round := range 4 {
		for _, n := range c.nodes {
			began := time.Now()
			n.term()
			t.expect(n.cmd.ProcessState.ExitCode() == 0, "P38", "SIGTERM gave %v", n.cmd.ProcessState)
			sleep(float64(round%2) * 2)
			n.start()
			for end := time.Now().Add(time.Minute); n.get("/readyz") != 200 && time.Now().Before(end); {
				sleep(0.005)
			}
			c.ready(n)
			ended := time.Now()
			defer func() {
				count, failed, slowest := c.history.window(began, ended, func(call *Call) bool { return !strings.HasPrefix(call.node, n.name) })
				failed = slices.DeleteFunc(failed, func(call *Call) bool { return call.end.After(ended) && !says(call.err, "etcdserver") })
				t.logf("rolling restart of %s, %.1f s: %d requests at the others, %d failed, slowest %v", n.name, ended.Sub(began).Seconds(), count, len(failed), slowest)
				t.expect(len(failed) == 0, "P38", "%v", failed)
			}()
		}
	}
	sleep(3)
	a, b, d := c.nodes[0], c.nodes[1], c.nodes[2]
	c.cut("a")
	sleep(4)
	t.expect(a.get("/readyz") != 200 && a.get("/healthz") == 200 && !a.healthy() && b.healthy() && a.try("status").rc == 0, "P65", "health is wrong in a cut")
	c.cut()
	a.mustServe("P39", "healed", time.Minute)
	// A restart while another node is down.
	d.kill()
	sleep(3)
	b.term()
	b.start()
	if !eventually(25*time.Second, a.serves) {
		t.broke("P17", "two of three nodes run with their disks, and nothing is served 25 s after one of them restarted")
		a.show("groups", "--system")
		_, metrics := b.fetch("/metrics")
		t.expect(strings.Contains(b.log(), "waiting") && strings.Contains(b.log(), d.name) && strings.Contains(metrics, "shapeshift_waiting_replicas"), "P64", "it does not say for whom")
		t.logf("meanwhile /readyz is %d at %s and %d at %s", a.get("/readyz"), a.name, b.get("/readyz"), b.name)
		t.expect(a.get("/readyz") != 200 && b.get("/readyz") != 200, "P65", "/readyz is 200 at a node that can serve no key")
	}
	c.ready(d.start(), b)
	a.mustServe("P18", "with the third back", 30*time.Second)
	for i := range 8 {
		sleep(0.3 * float64(i))
		killAll(c.nodes...)
		for _, n := range c.nodes {
			n.start()
			sleep(float64(i%3) * 0.5)
		}
		if i%2 == 1 { // and again while they start
			sleep(0.1 * float64(i))
			killAll(c.nodes...)
			for _, n := range c.nodes {
				n.start()
			}
		}
		c.ready(c.nodes...)
		a.mustServe("P18", "after a kill of every node", 30*time.Second)
	}
	l.stop()
	c.verify()
}

func initTwice(t *T) {
	for round := range 4 {
		c := t.empty()
		for _, s := range []string{"a", "b", "c"} {
			c.join = append(c.join, c.define(s).peer())
		}
		c.nodes[0].start()
		c.nodes[1].start()
		sleep(1.5)
		if round == 0 {
			t.expect(c.nodes[0].show("init", "--sites", "a,b,c", "--wait", "3s").rc != 0, "P62", "init went ahead with a silent address")
		}
		c.nodes[2].start()
		eventually(20*time.Second, func() bool { return c.nodes[2].get("/healthz") == 200 })
		t.expect(c.nodes[0].get("/readyz") != 200, "P62", "a cluster was founded without init")
		var waits []func() Output
		for _, n := range c.nodes {
			_, wait := n.launch("init", "--sites", "a,b,c", "--wait", "10s")
			waits = append(waits, wait)
		}
		founded := 0
		for _, wait := range waits {
			if wait().rc == 0 {
				founded++
			}
		}
		t.logf("three inits at once: %d succeeded", founded)
		if founded == 0 {
			c.nodes[0].show("init", "--sites", "a,b,c")
		}
		c.ready(c.nodes...)
		c.nodes[0].settles("P62", "one cluster", time.Minute, func(g Group) bool { return len(g.Voters) == 3 })
		c.nodes[0].put("k", []byte("saved"))
		t.expect(founded <= 1 && c.nodes[1].try("init", "--sites", "a,b,c").rc != 0, "P62", "init succeeded twice")
		if round == 0 {
			killAll(c.nodes...)
			os.RemoveAll(c.nodes[0].data)
			c.nodes[0].start()
			sleep(2)
			t.expect(c.nodes[0].show("init", "--sites", "a,b,c", "--wait", "3s").rc != 0, "P62", "init on a wiped node while the others are down")
			c.nodes[1].start()
			c.nodes[2].start()
			t.expect(c.nodes[0].show("init", "--sites", "a,b,c").rc != 0, "P62", "init on a wiped node while the others start")
			if !eventually(90*time.Second, func() bool { return c.nodes[0].get("/readyz") == 200 }) {
				t.broke("P10", "after a power cut that cost a disk, it does not rejoin without an operator: %s", c.nodes[0].lastLine())
				t.expect(strings.Contains(c.nodes[1].log(), "recover --lost a-1"), "P64", "no log names the command that ends the wait")
				c.nodes[1].do("recover", "--lost", "a-1", offInPlace, "--yes")
			}
			c.ready(c.nodes...)
		}
		c.verify()
		c.discard()
	}
}

// holders names the nodes that have the text in any file.
func (c *Cluster) holders(text string) (names []string) {
	for _, n := range c.all() {
		if slices.ContainsFunc(filesOf(n.data), func(f string) bool {
			data, _ := os.ReadFile(n.data + "/" + f)
			return strings.Contains(string(data), text)
		}) {
			names = append(names, n.name)
		}
	}
	return names
}

func policySites(t *T) {
	c := t.cluster("a,b,c,d,e", 1)
	a, via := c.n("a-1"), c.n("c-1")
	via.do("policy", "set", "--prefix", "customs/", "--sites", "c,d,e")
	via.settles("P66", "customs/ on c, d and e", time.Minute, func(g Group) bool { return g.Start != "customs/" || len(g.Replicas) == 3 })
	sleep(3)
	secret := func() string { return fmt.Sprintf("%x", noise(16)) }
	confined := func(what, text string) {
		sleep(3)
		holders := c.holders(text)
		t.logf("%s: on the disks of %v", what, holders)
		t.expect(!slices.Contains(holders, "a-1") && !slices.Contains(holders, "b-1"), "P66", "%s: a value under --sites c,d,e is on the disks of %v", what, holders)
	}
	first := secret()
	a.put("customs/1", []byte(first))
	confined("a put through another site", first)
	text := secret()
	_, err := a.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut("customs/2", []byte(text)), opPut("other", nil)}})
	t.must(err)
	confined("a transaction with another group", text)
	via.show("merge", "customs/")
	sleep(3)
	via.show("groups")
	a.term() // so that what it has is in its files
	c.ready(a.start())
	confined("after merge", first)
	c.verify()
}

func rolling(t *T, signal syscall.Signal, followers bool) {
	c := t.empty("--no-merging")
	c.oneWay = 70 * time.Millisecond
	for _, site := range []string{"a", "b", "c"} {
		c.define(site)
	}
	c.found("a,b,c")
	order := slices.Repeat(c.nodes, 3)
	if followers {
		c.nodes[0].do("pin", "--prefix", "", "--protocol", "quorum", "--leader", "a")
		order = slices.Repeat(c.nodes[1:], 4)
	} else {
		c.spread()
	}
	var wg sync.WaitGroup
	for _, p := range prefixes {
		for part := range 3 {
			wg.Go(func() {
				for i := range 25 {
					c.nodes[part].try("split", keyIn(p, part*100+i*4))
				}
			})
		}
	}
	wg.Wait()
	t.logf("%d groups", len(c.nodes[0].groups()))
	l := c.idle().clients(12, 50*time.Millisecond, func(n *Node) {
		k := keyIn(pick(prefixes), int(serial.Add(7))%keysPerPrefix)
		n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut(k+receipt("/"), nil)}})
		n.kv.Range(within(10), &pb.RangeRequest{Key: []byte(k)})
	})
	sleep(5)
	var judge []func() // once the requests have ended
	for _, n := range order {
		began := time.Now()
		n.used.Store(false)
		n.end(signal)
		sleep(6)
		down := time.Now()
		n.start()
		for end := time.Now().Add(time.Minute); n.get("/readyz") != 200 && time.Now().Before(end); {
			sleep(0.02)
		}
		c.ready(n)
		up := time.Now()
		judge = append(judge, func() {
			count, failed, slowest := c.history.window(began.Add(-time.Second), down, func(call *Call) bool { return call.node != n.name && call.end.After(began) })
			failed = slices.DeleteFunc(failed, func(call *Call) bool { return !says(call.err, "etcdserver") })
			t.logf("%s was down, and ready %.1f s after its start: %d requests at the others, %d failed, slowest %v", n.name, up.Sub(down).Seconds(), count, len(failed), slowest)
			// Five seconds, and not two, so that a busy machine cannot be the cause.
			t.expect(count > 50 && len(failed) == 0 && slowest < 5*time.Second, map[bool]string{true: "P38", false: "P13"}[signal == syscall.SIGTERM], "the others did not serve while %s was down", n.name)
		})
	}
	l.stop()
	for _, f := range judge {
		f()
	}
	c.verify()
}

func joinRetired(t *T) {
	c := t.cluster("a,b,c", 1)
	c.ready(c.define("a").start(), c.define("b").start())
	n := c.n("c-1")
	c.retire(c.n("a-1"), n, true)
	c.retire(c.n("b-1"), n, true)
	n.wipe()
	n.start()
	t.expect(eventually(40*time.Second, func() bool { return n.get("/readyz") == 200 }), "P10", "it has not rejoined after 40 s: %s", n.lastLine())
}
