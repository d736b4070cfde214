package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/status"
)

func init() {
	register("history-voter", "P85", "a wiped node behind a thin link is refilled, and the other two are lost as soon as it votes", historyVoter)
	register("ready-wiped", "P94", "a wiped node behind a thin link says that it is ready", readyWiped)
	register("rolling-client", "P86", "etcd's client, with every endpoint, through three clean rolling restarts", rollingClient)
	register("log-reader", "P87", "nobody reads any node's log", logReader)
	register("settings", "P88", "settings that must be refused", settings)
	register("new-addresses", "P89", "every node comes back at a new address", newAddresses)
	register("erase", "P90", "a policy bars two sites from keys that they hold, and one of them is killed meanwhile", erase)
	register("space-back", "P91", "300 MB are written and deleted, and then nothing more is written", spaceBack)
}

// refilling returns a node behind a thin link that has just started with an empty disk, and what it has missed.
func (t *T) refilling() (*Cluster, *Node, *Model) {
	c := t.empty("--retention=20m")
	c.thin = []string{"c"}
	a, _, far := c.define("a"), c.define("b"), c.define("c")
	c.found("a,b,c")
	c.spread()
	far.wipe()
	l := c.load().clients(4, 50*time.Millisecond, func(n *Node) {
		n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut("g/big", noise(24<<10)), opPut(receipt("g/"), nil)}})
	})
	sleep(20)
	l.stop()
	m := c.replay(a.dump(true).Kvs)
	return c, far.start(), m
}

// votesIn counts the groups of which the node is a voter, and all of them.
func (n *Node) votesIn() (count, of int) {
	groups := n.groups()
	return len(slices.DeleteFunc(groups, func(g Group) bool { return !slices.Contains(g.VoterNodes, n.name) || g.Switching })), len(groups)
}

func readyWiped(t *T) {
	c, far, _ := t.refilling()
	c.ready(far)
	began := time.Now()
	count, of := far.votesIn()
	t.expect(count == of, "P94", "it is ready, and votes in %d of %d groups", count, of)
	eventually(2*time.Minute, func() bool { count, of = far.votesIn(); return count == of })
	t.logf("it votes in %d of %d groups %.1f s after it was ready", count, of, time.Since(began).Seconds())
	c.verify()
}

func historyVoter(t *T) {
	c, far, m := t.refilling()
	writes := slices.DeleteFunc(c.history.snapshot(), func(c *Call) bool { return !c.wrote() })
	if !eventually(2*time.Minute, func() bool { count, of := far.votesIn(); return of > 0 && count == of }) {
		t.stop("%s does not become a voter", far.name)
	}
	killAll(c.nodes[:2]...)
	far.giveUp("a,b")
	c.ready(far)
	far.do("doubt", "accept", "--prefix", "")
	for i := range 1000 {
		p := pick(prefixes)
		req := &pb.RangeRequest{Key: []byte(p), RangeEnd: []byte(p + "l"), Revision: pick(writes).rev}
		got, err := far.raw.Range(within(10), req)
		same := func(t *T, got []*KV) {
			d := differ(got, m.span(req.Key, req.RangeEnd, req.Revision), false)
			t.expect(err == nil && d == "", "P85", "%v: %v %s", req, err, d)
		}
		if same(t, got.GetKvs()); i == 0 {
			t.notices("a record that was not there", func(t *T) { same(t, append(got.GetKvs(), &KV{})) })
		}
	}
}

func rollingClient(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	client := c.etcdClient()
	l := c.load().clients(16, 10*time.Millisecond, func(*Node) { // recorded as the application sees them, after the client's own retries
		k, began := receipt(pick(prefixes)+"calm/"), time.Now()
		put, err := client.Put(within(10), k, "")
		if known, ok := err.(rpctypes.EtcdError); ok {
			err = status.Error(known.Code(), known.Error())
		}
		if err != nil {
			c.history.add("clientv3", began, &pb.PutRequest{Key: []byte(k)}, &pb.PutResponse{}, err)
			return
		}
		c.history.add("clientv3", began, &pb.PutRequest{Key: []byte(k)}, (*pb.PutResponse)(put), nil)
		got, err := client.Get(within(10), k)
		t.expect(err == nil && got.Count == 1, "P86", "a get of %s: %v %v", k, got, err)
	})
	sleep(3)
	for i := range 9 {
		c.fault(c.nodes[i%3], 3, 0)
		sleep(2)
	}
	l.stop()
	count, failed, slowest := c.history.window(t.began, time.Now(), func(c *Call) bool { return c.node == "clientv3" })
	t.logf("%d puts, %d failed, slowest %v", count, len(failed), slowest)
	t.expect(len(failed) == 0, "P86", "requests failed: %v", failed)
	c.verify()
}

func logReader(t *T) {
	c := t.empty()
	for _, site := range []string{"a", "b", "c"} {
		r, w, err := os.Pipe()
		t.must(err)
		defer r.Close()
		defer w.Close()
		c.define(site).logTo = w
	}
	c.found("a,b,c")
	for _, n := range c.nodes { // fills the pipe, and stays blocked until it is closed
		go unix.Write(int(n.logTo.Fd()), make([]byte, 1<<20))
	}
	sleep(1)
	l := c.load()
	for i := range 6 {
		n := c.nodes[i%3]
		c.fault(n, 1+i%2, 2)
		if !n.mustServe("P87", "with its log unread", 20*time.Second) {
			return
		}
	}
	c.spread()
	l.stop()
	c.verify()
}

func settings(t *T) {
	n := t.empty().define("a")
	data := "data: " + n.data + "\n"
	for i, text := range []string{"data: null\n", "data: ${DIR}\n", data + "name: <no value>\n", "", data + "---\n" + data, data + "advertise-client: 0.0.0.0:7379\n"} {
		dir := t.path(fmt.Sprint(i))
		t.must(os.Mkdir(dir, 0o755))
		t.must(os.WriteFile(dir+".yaml", []byte(text), 0o644))
		_, wait := launchOf("timeout", "", "5", "env", "-C", dir, binary, "node", "--config", dir+".yaml", "--listen-client", n.client(), "--listen-admin", n.admin())
		o := wait()
		t.logf("%q: %.300v", text, o)
		made, _ := os.ReadDir(dir)
		t.expect(o.rc != 0 && o.rc != 124 && len(made) == 0 && !exists(n.data), "P88", "%q: %.300v", text, o)
		os.RemoveAll(n.data)
	}
}

func newAddresses(t *T) {
	c := t.cluster("a,b,c", 2)
	c.spread()
	l := c.load()
	sleep(4)
	killAll(c.nodes...)
	l.stop()
	for i, n := range c.nodes {
		n.ip = fmt.Sprint(c.net, 101+i)
	}
	c.join = []string{c.nodes[4].peer()}
	l = c.load()
	c.startAll()
	for _, n := range c.nodes {
		n.mustServe("P89", "at a new address", 30*time.Second)
	}
	c.faults(2)
	l.stop()
	c.verify()
}

func erase(t *T) {
	c := t.cluster("a,b,c,d,e", 1)
	c.spread()
	l := c.load()
	var secrets []string
	for i := range 20 { // half are overwritten, and so are only history
		secrets = append(secrets, string(noise(32)))
		c.nodes[i%5].put(fmt.Sprint("customs/", i%10), slices.Concat(noise(16), []byte(secrets[i]), noise(16+i%2*100_000)))
		if i == 12 {
			c.fault(c.nodes[0], 3, 0)
		}
	}
	sleep(3)
	gone := func(t *T) {
		for i, s := range secrets {
			holders := c.holders(s)
			t.expect(!slices.Contains(holders, "a-1") && !slices.Contains(holders, "b-1"), "P90", "value %d is on the disks of %v", i, holders)
		}
	}
	t.notices("the disks as they are before the policy", gone)
	c.n("c-1").do("policy", "set", "--prefix", "customs/", "--sites", "c,d,e")
	sleep(10)
	c.fault(c.n("b-1"), 0, 2)
	for _, n := range c.in("a", "b") {
		erased := func() bool { // before the kill, or after it
			log, _ := os.ReadFile(n.logPath())
			return strings.Contains(string(log), "erased the barred keys")
		}
		t.expect(eventually(2*time.Minute, erased), "P90", "%s has not erased them after two minutes", n.name)
	}
	gone(t)
	l.stop()
	c.verify()
}

func spaceBack(t *T) {
	c := t.cluster("a,b,c", 1, "--retention=10s")
	a := c.nodes[0]
	for i := range 600 {
		_, err := a.raw.Put(within(30), &pb.PutRequest{Key: fmt.Append(nil, "big/", i), Value: noise(500_000)})
		t.must(err)
	}
	large := func(n *Node) bool { return size(n.data) > 150e6 }
	shrunk := func(t *T) {
		for _, n := range c.nodes {
			t.logf("%s takes %d MB", n.name, size(n.data)/1e6)
			t.expect(!large(n), "P91", "%s takes over half of what was deleted", n.name)
		}
	}
	t.notices("the disks as they are before the delete", shrunk)
	_, err := a.raw.DeleteRange(within(30), &pb.DeleteRangeRequest{Key: []byte("big/"), RangeEnd: []byte("big0")})
	t.must(err)
	c.fault(c.nodes[1], 0, 2)
	eventually(3*time.Minute, func() bool { return !slices.ContainsFunc(c.nodes, large) })
	shrunk(t)
	c.verify()
}
