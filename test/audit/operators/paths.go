package main

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// These scenarios take paths through a node that the usual load does not.
func init() {
	for _, how := range []string{"killed", "paused", "cut"} {
		register("warm-"+how, "P95 P17 P1", "processes crash and restart while another voter is "+how, func(t *T) { stops(t, how, crashes) })
	}
	register("batches", "P100 P2 P33", "guarded transactions of up to 1,000 keys in 13 to 24 groups, through faults and switches", batches)
	register("batches-recover", "P100 P56 P83", "a recovery tears transactions of 13 to 24 groups", batchesRecover)
	register("gets", "P101 P3 P4", "gets of a few busy keys in sites of three nodes, through pauses, cuts, kills and switches", func(t *T) { gets(t, false) })
	register("gets-auth", "P101 P71", "the same, while the right to read is given and taken away", func(t *T) { gets(t, true) })
	register("graceful", "P102 P86", "nodes are stopped with requests in flight, and with open streams and idle connections", graceful)
	register("threads", "P103", "nodes are kept busy enough to use several threads, through faults, switches, splits and merges", threads)
}

var crashes = []round{
	{"in turn", func(s *Stop) {
		s.without()
		for range 4 {
			s.n.kill()
			s.boot()
			s.serves()
			sleep(rand.Float64())
			s.n, s.other = s.other, s.n
		}
	}},
	{"the other is behind", func(s *Stop) { s.behind(); s.n.kill(); s.boot(); s.serves() }},
	{"while it starts", func(s *Stop) {
		s.without()
		for range 8 {
			s.n.kill()
			s.boot()
			sleep(rand.Float64() / 3)
		}
		s.serves()
	}},
	{"both", func(s *Stop) {
		s.without()
		killAll(s.n, s.other)
		s.boot()
		s.other.start().used.Store(true)
		s.serves()
	}},
}

// quickFaults kills, pauses, cuts off and stops nodes by turns.
func (c *Cluster) quickFaults(count int) {
	for i := range count {
		sleep(2)
		c.fault(pick(c.nodes), i, 0.3+rand.Float64()*4)
	}
	sleep(2)
}

func (c *Cluster) killAndStartAll(reboot bool) {
	killAll(c.nodes...)
	for _, n := range c.nodes {
		n.reboots = reboot
		n.start().reboots = false
	}
	c.ready(c.nodes...)
}

// switches keeps changing the protocols and leaders of those prefixes.
func (l *Load) switches(among []string) *Load {
	return l.clients(2, 700*time.Millisecond, func(n *Node) {
		n.try("pin", "--prefix", pick(among), "--protocol", pick([]string{"owner", "quorum", "rowaa"}), "--leader", pick(l.c.nodes).site)
	})
}

// divide gives each prefix that many groups more, and returns their prefixes.
func (c *Cluster) divide(among []string, each int) (parts []string) {
	for _, p := range among {
		for i := range each {
			parts = append(parts, fmt.Sprintf("%sw%d/", p, i))
			c.nodes[0].do("split", parts[len(parts)-1])
		}
	}
	return parts
}

// batch puts a receipt and that many other keys in each of 13 or more parts.
func batch(parts []string, each int) *pb.TxnRequest {
	txn := &pb.TxnRequest{}
	for _, i := range rand.Perm(len(parts))[:13+rand.IntN(len(parts)-12)] {
		txn.Success = append(txn.Success, opPut(receipt(parts[i]), value()))
		for _, k := range rand.Perm(keysPerPrefix)[:each] {
			txn.Success = append(txn.Success, opPut(keyIn(parts[i], k), value()))
		}
	}
	return txn
}

func batches(t *T) {
	const limit = 1000
	c := t.cluster("a,b,c", 1, fmt.Sprint("--max-txn-ops=", limit), "--no-merging")
	c.spread()
	parts := c.divide(prefixes, 6)
	ops := batch(parts, 100).Success
	_, err := c.nodes[0].kv.Txn(within(10), &pb.TxnRequest{Success: ops[:limit]})
	t.expect(err == nil, "P100", "a transaction at the limit: %v", err)
	_, err = c.nodes[0].kv.Txn(within(10), &pb.TxnRequest{Success: batch(parts, 100).Success[:limit+1]})
	t.expect(says(err, "too many operations"), "P100", "a transaction over the limit: %v", err)
	var held, failed atomic.Int64
	l := c.load().switches(parts)
	l.clients(3, 100*time.Millisecond, func(n *Node) {
		txn, read := batch(parts, pick([]int{0, 1, 1, 3, 40})), &pb.TxnRequest{}
		for _, op := range txn.Success {
			read.Success = append(read.Success, opRange(&pb.RangeRequest{Key: op.GetRequestPut().Key}))
		}
		got, err := n.kv.Txn(within(10), read)
		if err != nil {
			return
		}
		for _, op := range txn.Success {
			txn.Compare = append(txn.Compare, &pb.Compare{Key: op.GetRequestPut().Key, Result: pb.Compare_LESS,
				Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: got.Header.Revision + 1}})
		}
		if got, err = n.kv.Txn(within(10), txn); err == nil {
			map[bool]*atomic.Int64{true: &held, false: &failed}[got.Succeeded].Add(1)
		}
	}).clients(3, 10*time.Millisecond, func(n *Node) {
		n.kv.Range(within(10), &pb.RangeRequest{Key: []byte(keyIn(pick(parts), rand.IntN(keysPerPrefix)))})
	}).clients(4, 50*time.Millisecond, func(n *Node) { n.kv.Txn(within(10), batch(parts, 0)) })
	c.quickFaults(4)
	for range 6 {
		c.fault(pick(c.nodes), 0, rand.Float64()*2)
		sleep(1.5)
	}
	c.killAndStartAll(true)
	sleep(3)
	l.stop()
	t.logf("the guards of %d batches held, and those of %d failed", held.Load(), failed.Load())
	t.expect(held.Load() > 0, "P100", "no guarded batch was applied")
	c.verify()
}

func batchesRecover(t *T) {
	c := t.cluster("a,b,c,d,e", 1, "--no-merging")
	via := c.n("e-1")
	c.spread()
	via.do("policy", "set", "--prefix", "t/", "--sites", "a,b,d")
	via.settles("P66", "t/ on a, b and d", time.Minute, func(g Group) bool { return g.Start != "t/" || len(g.Replicas) == 3 })
	parts := c.divide(prefixes, 6)
	l := c.idle().clients(6, 60*time.Millisecond, func(n *Node) { n.kv.Txn(within(4), batch(parts, 0)) }).clients(4, 30*time.Millisecond, blindWrite)
	sleep(4)
	c.n("d-1").used.Store(false)
	c.cut("d")
	sleep(3)
	killAll(c.in("a", "b")...)
	c.cut()
	l.stop()
	said := t.announcement(via.recover("recover", "--lost", "a,b", "--yes", "--json"))
	c.ready(c.in("c", "d", "e")...)
	fates, counts := c.fates(), map[string]int{}
	for k, fate := range fates {
		counts[fate]++
		t.expect(said.holds(k) == (fate == "in doubt"), "P84", "%s is %s, and recover listed otherwise", k, fate)
	}
	t.logf("keys: %v", counts)
	c.noneInPart(t, fates)
	via.acceptDoubt(said)
	t.announced(c, said, via.dump(false).Kvs)
	accepted := c.fates()
	t.notices("the keys in doubt, as they are served once accepted", func(t *T) { c.noneInPart(t, accepted) })
}

func gets(t *T, auth bool) {
	c := t.cluster("a,b,c", 3)
	c.dropAbandoned.Store(true)
	c.spread()
	among, r, token := prefixes[:3], newRights(), ""
	l := c.idle()
	if auth {
		among = []string{"u/app/b/", "u/app/g/"}
		c.addUser("app", authpb.Permission_READWRITE)
		c.enableAuth(newRights(), func() {})
		token = c.login("app", "app")
		l.toggle(r, "app")
	}
	l.switches(among).clients(4, 40*time.Millisecond, func(n *Node) {
		p := pick(among)
		txn := &pb.TxnRequest{Success: []*pb.RequestOp{opPut(keyIn(p, rand.IntN(3)), value()), opPut(receipt(p), nil)}}
		if rand.IntN(3) == 0 {
			txn.Success = append(txn.Success, opPut(keyIn(pick(among), 3), value()))
		}
		n.kv.Txn(within(1), txn)
	})
	for _, n := range c.nodes {
		l.at(n, 6*time.Millisecond, func(n *Node) { // not in turn, so that gets await a node that is paused
			l.wg.Go(func() {
				began := time.Now()
				_, err := n.kv.Range(as(token, 10), &pb.RangeRequest{Key: []byte(keyIn(pick(among), rand.IntN(4))), Serializable: rand.IntN(2) == 0})
				r.note("app", "get", n, began, err)
			})
		})
	}
	for i := range 12 {
		sleep(1.5)
		n := pick(c.nodes)
		if holders := n.groupOf(keyIn(pick(among), 0)).Nodes; len(holders) > 0 && i%3 > 0 {
			n = c.n(pick(holders))
		}
		if i%4 == 3 { // it wakes behind a cut, where the other nodes of its site still ask it
			n.pause()
			c.cut(n.site)
			sleep(4)
			n.resume()
			sleep(1)
			c.cut()
		} else {
			c.fault(n, pick([]int{0, 1, 1, 1, 2}), pick([]float64{0.3, 0.6, 1.5, 4}))
		}
	}
	sleep(2)
	l.stop()
	fast := 0.0
	for _, n := range c.nodes {
		fast += n.metric(`fast_gets_total{outcome="ok"}`)
	}
	if t.logf("%.0f gets passed through no loop since their nodes last started", fast); fast == 0 {
		t.stop("so this shows nothing")
	}
	if auth {
		r.check(t)
	}
	calls := slices.DeleteFunc(c.history.snapshot(), func(c *Call) bool { return c.err != nil || c.wrote() })
	neverBack(t, calls)
	stale := *calls[0]
	stale.began, stale.end = time.Now(), time.Now()
	t.notices("a get that goes back", func(t *T) { neverBack(t, append(calls, &stale)) })
	c.verify()
}

// neverBack checks that no get returns an older version than one that had ended before it began.
func neverBack(t *T, gets []*Call) {
	type seen struct {
		by  time.Time
		rev int64
	}
	slices.SortFunc(gets, func(a, b *Call) int { return a.end.Compare(b.end) })
	newest := map[string][]seen{}
	for _, g := range gets {
		key, rev := string(g.req.Success[0].GetRequestRange().Key), int64(0)
		for _, kv := range g.resp.Responses[0].GetResponseRange().Kvs {
			rev = kv.ModRevision
		}
		s := newest[key]
		if i := slices.IndexFunc(s, func(s seen) bool { return s.rev > rev }); i >= 0 {
			t.expect(!s[i].by.Before(g.began), "P3", "it has revision %d, and %d had been read: %v", rev, s[i].rev, g)
		} else if len(s) == 0 || s[len(s)-1].rev < rev {
			newest[key] = append(s, seen{g.end, rev})
		}
	}
}

func graceful(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	big := receipt("a/")
	c.nodes[0].put(big, noise(1<<20))
	client, l := c.etcdClient(), c.idle()
	var asked atomic.Int64
	l.clients(48, 20*time.Millisecond, func(n *Node) { // each is sent once, to one node
		n.kv.Put(within(10), &pb.PutRequest{Key: []byte(receipt(pick(prefixes)))})
	}).clients(16, 30*time.Millisecond, func(*Node) {
		k := keyIn("z/", rand.IntN(keysPerPrefix))
		_, err := client.Put(within(10), k, strings.Repeat("v", pick([]int{1, 1, 1, 100 << 10})))
		t.expect(err == nil, "P86", "a put of a client with every endpoint: %v", err)
		_, err = client.Get(within(10), pick([]string{k, k, k, big}))
		t.expect(err == nil, "P86", "a get of a client with every endpoint: %v", err)
		asked.Add(2)
	})
	var longest time.Duration
	for i := range 6 {
		n := c.nodes[i%3]
		go n.watchOnce(within(60), &pb.WatchCreateRequest{Key: []byte(big)}, func(*pb.WatchResponse) bool { return true })
		pb.NewLeaseClient(n.conn).LeaseKeepAlive(within(60))
		if i >= 3 {
			idle, err := net.Dial("tcp", n.client())
			t.must(err)
			defer idle.Close()
			fmt.Fprint(idle, []string{"", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", "POST /v3/kv/put HTTP/1.1\r\n"}[i%3])
		}
		sleep(2)
		began := time.Now()
		n.term()
		longest = max(longest, time.Since(began))
		t.expect(n.cmd.ProcessState.Success() && time.Since(began) < 30*time.Second, "P102", "%s stopped after %v with %v", n.name, time.Since(began), n.cmd.ProcessState)
		c.ready(n.start())
	}
	l.stop()
	present := keysOf(c.nodes[0].dump(false).Kvs)
	for _, call := range c.history.snapshot() {
		t.expect(call.err == nil || !present[call.receipts()[0]], "P102", "applied, and not answered: %v", call)
	}
	t.logf("%d requests by etcd's client; the longest stop took %v", asked.Load(), longest)
	c.nodes[0].forget("z/", "z0")
	c.verify()
}

// forget deletes keys whose writes were not recorded.
func (n *Node) forget(key, end string) {
	if !eventually(time.Minute, func() bool {
		_, err := n.raw.DeleteRange(within(20), opDelete(key, end).GetRequestDeleteRange())
		return err == nil
	}) {
		n.c.t.stop("%s cannot be deleted", key)
	}
}

func threads(t *T) {
	c := t.empty()
	c.procs = 5
	for _, site := range []string{"a", "b", "c"} {
		c.define(site).direct = true
	}
	c.found("a,b,c")
	c.spread()
	parts := c.divide([]string{"z/", "z/x"}, 8)
	l := c.load().switches(slices.Concat(prefixes, parts))
	l.reshape()
	// The flood is too large to record. Each client has keys of its own, and checks their last values itself.
	var flooded atomic.Int64
	for i := range 240 {
		var keys []string
		last := ""
		l.at(c.nodes[i%3], time.Millisecond, func(n *Node) {
			for p := pick(parts); len(keys) < 16; {
				if keys = append(keys, receipt(p)); i%2 == 0 && len(keys)%4 == 0 {
					p = pick(parts)
				}
			}
			txn, next := &pb.TxnRequest{}, value()
			for _, k := range keys {
				op := opPut(k, next)
				op.GetRequestPut().PrevKv = true
				txn.Success = append(txn.Success, op)
			}
			r, err := n.raw.Txn(within(10), txn)
			if err != nil {
				if sleep(0.2); !notApplied(err) {
					keys, last = nil, ""
				}
				return
			}
			for j, one := range r.Responses {
				if got := one.GetResponsePut().GetPrevKv(); string(got.GetValue()) != last {
					t.broke("P103", "%s was %s, want %q", keys[j], describe(got), last)
				}
			}
			last = string(next)
			flooded.Add(1)
		})
	}
	var samples, several atomic.Int64
	l.clients(1, 300*time.Millisecond, func(n *Node) {
		if samples.Add(1); n.metric("loop_threads") > 1 {
			several.Add(1)
		}
	})
	for _, kind := range []int{1, 0, 3, 1, 0} {
		sleep(4)
		c.fault(pick(c.nodes), kind, 0.3+rand.Float64()*2)
	}
	sleep(3)
	c.killAndStartAll(false)
	sleep(3)
	l.stop()
	t.logf("%d transactions of the flood were checked; a node used several threads in %d of %d samples", flooded.Load(), several.Load(), samples.Load())
	c.nodes[0].forget("z/", "z0")
	c.verify()
	if several.Load() == 0 {
		t.stop("no node used several threads, so this shows nothing")
	}
}
