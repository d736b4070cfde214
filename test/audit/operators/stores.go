package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func init() {
	register("unmounted", "P77", "every node starts without its volume, and init is run; the volumes then come back", unmounted)
	register("lease-waiting", "P78 P80", "one node of nine is dead, and the sites are apart for 42 s", leaseWaiting)
	for _, how := range []string{"cut", "paused", "restarted"} {
		register("lease-fence-"+how, "P79", "two of five sites, with one group's majority, are given up while "+how+", and run on behind a cut", func(t *T) { leaseFence(t, how) })
	}
	register("new-store", "P81 P82", "one site of three founds a new store while the others run on behind a cut", newStore)
	register("doubt", "P83 P84", "after a recovery that tears transactions, every key is read, before and after a power cut", doubt)
}

func unmounted(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	l := c.load()
	sleep(4)
	killAll(c.nodes...)
	for _, n := range c.nodes {
		t.must(os.Rename(n.data, n.data+".away.data"))
		n.start().used.Store(true)
	}
	sleep(7)
	for i, n := range c.nodes {
		args := append([]string{"init", "--sites", "a,b,c"}, [][]string{nil, {"--force"}, {"--replace", "0123456789abcdef"}}[i]...)
		t.expect(n.show(args...).rc != 0, "P77", "%v founded a second cluster", args)
	}
	sleep(3)
	for _, n := range c.nodes {
		n.wipe()
		t.must(os.Rename(n.data+".away.data", n.data))
	}
	c.startAll()
	sleep(3)
	l.stop()
	c.verify()
}

func leaseWaiting(t *T) {
	outage(t, "a,b,c", 3, func(o *Outage) {
		dead, via := o.n("a-1"), o.n("b-1")
		via.settles("P78", "nine voters in the system group", 2*time.Minute, func(g Group) bool { return g.ID != 1 || len(g.VoterNodes) == 9 })
		o.dropAbandoned.Store(true)
		dead.kill()
		sleep(3)
		o.scatter("a", "b", "c")
		o.refuse(long, o.inUse()...)
		listed := via.show("nodes").out
		for _, n := range o.in("b") {
			t.expect(slices.ContainsFunc(strings.Split(listed, "\n"), func(s string) bool { return strings.Contains(s, n.name+" ") && strings.Contains(s, "waiting") }), "P80", "`nodes` does not show %s as waiting", n.name)
		}
		_, why := via.fetch("/readyz")
		t.expect(strings.Contains(why, "c-1"), "P80", "/readyz does not name the voters that it needs: %s", why)
		o.cut()
		o.without(dead, false)
	})
}

// noneServed holds those nodes to having answered no request that began after then.
func noneServed(t *T, promise string, calls []*Call, nodes []*Node, then time.Time) (asked int) {
	for _, call := range calls {
		if call.began.After(then) && slices.ContainsFunc(nodes, func(n *Node) bool { return n.name == call.node }) {
			asked++
			t.expect(call.err != nil, promise, "a node that was given up served %v", call)
		}
	}
	return asked
}

func leaseFence(t *T, how string) {
	c := t.cluster("a,b,c,d,e", 1)
	via, lost := c.n("e-1"), c.in("a", "b")
	via.do("policy", "set", "--prefix", "t/", "--sites", "a,b,d")
	via.do("pin", "--prefix", "t/", "--protocol", "owner", "--leader", "a")
	via.settles("P66", "t/ on a, b and d", time.Minute, func(g Group) bool { return g.Start != "t/" || len(g.Replicas) == 3 })
	l := c.idle()
	for _, n := range c.nodes {
		l.at(n, 50*time.Millisecond, func(n *Node) {
			n.kv.Put(within(1), &pb.PutRequest{Key: []byte(receipt("t/"))})
			n.kv.Range(within(1), &pb.RangeRequest{Key: []byte("t/k"), Serializable: true})
		})
	}
	sleep(4)
	id := via.clusterID()
	c.cut("a", "b")
	for _, n := range lost {
		n.mayExit.Store(true)
		map[string]func(){"cut": func() {}, "paused": n.pause, "restarted": n.kill}[how]()
	}
	sleep(2)
	said := t.announcement(via.recover("recover", "--lost", "a,b", "--yes", "--json"))
	recovered := time.Now()
	via.acceptDoubt(said)
	via.do("policy", "remove", "--prefix", "t/") // whose sites are lost
	via.put("t/k", []byte("new"))
	t.expect(via.clusterID() == id, "P79", "a recovery that had the system group changed the cluster's ID")
	for _, n := range lost {
		if n.resume(); !n.running() {
			n.start().mayExit.Store(true)
			n.used.Store(true)
		}
	}
	sleep(12)
	c.cut()
	t.expect(eventually(30*time.Second, func() bool { return !lost[0].running() && !lost[1].running() }), "P79", "they do not stop once they reach a survivor")
	l.stop()
	calls := c.history.snapshot()
	t.logf("the lost nodes were asked %d times after the recovery", noneServed(t, "P79", calls, lost, recovered))
	t.notices("answers from before the recovery, as if after it", func(t *T) { noneServed(t, "P79", calls, lost, t.began) })
	t.announced(c, said, via.dump(false).Kvs)
}

func (n *Node) clusterID() uint64 { return n.dump(false).Header.ClusterId }

func newStore(t *T) {
	c := t.cluster("a,b,c", 2)
	c.spread()
	via, survivors, lost := c.n("c-1"), c.in("c"), c.in("a", "b")
	oldID := via.clusterID()
	l := c.idle().clients(8, 20*time.Millisecond, blindWrite)
	for _, n := range survivors { // clients that nobody tells of the new store
		conn, err := grpc.NewClient("passthrough:///"+n.client(), dialOptions...)
		t.must(err)
		defer conn.Close()
		l.clients(1, 20*time.Millisecond, func(*Node) { blindWrite(&Node{kv: pb.NewKVClient(recorded{conn, c.history, "the old port"})}) })
	}
	sleep(5)
	c.cut("c")
	sleep(2)
	via.refuses("recover", "--yes", "--lost", "a,b")
	said := t.announcement(via.recover("recover", "--yes", "--json", "--lost", "a,b", "--they-are-off"))
	sleep(3)
	t.expect(via.show("listen", "--port", oldPort).rc != 0, "P81", "a new store was given the old one's port")
	survivors[1].term() // It comes back with the old port in its settings.
	survivors[1].start()
	sleep(8)
	c.ready(survivors...)
	via.acceptDoubt(said)
	t.expect(via.clusterID() != oldID, "P81", "the new store has the old one's ID")
	sleep(5)
	for _, n := range lost {
		n.mayExit.Store(true)
	}
	c.cut()
	for _, n := range lost {
		t.expect(eventually(30*time.Second, func() bool { return !n.running() }), "P82", "%s runs on in reach of the new store", n.name)
	}
	t.logf("%s says: %s", lost[0].name, lost[0].lastLine())
	killAll(lost...)
	stopped := time.Now()
	c.cut("c")
	for _, n := range lost {
		n.start().mayExit.Store(true)
		l.clients(1, 50*time.Millisecond, func(*Node) { blindWrite(n) })
	}
	sleep(12)
	l.stop()
	now, calls := via.dump(false).Kvs, c.history.snapshot()
	t.logf("the old nodes were asked %d times after they had been stopped", noneServed(t, "P82", calls, lost, stopped))
	apart := func(t *T, now []*KV, oldID uint64) {
		present, counts := keysOf(now), map[bool]int{}
		for _, call := range calls {
			if call.wrote() {
				isNew := call.resp.Header.ClusterId != oldID
				counts[isNew]++
				t.expect(!isNew || call.node != "the old port", "P81", "the new store served %v", call)
				t.expect(!isNew || !slices.ContainsFunc(call.receipts(), func(k string) bool { return !present[k] }), "P1", "the new store lost %v", call)
			}
		}
		t.logf("the old store acknowledged %d writes, and the new one %d", counts[false], counts[true])
	}
	apart(t, now, oldID)
	t.notices("the old store's answers, as if the new one's", func(t *T) { apart(t, now, 0) })
	t.announced(c, said, now)
}

func keysOf(kvs []*KV) map[string]bool {
	present := map[string]bool{}
	for _, kv := range kvs {
		present[string(kv.Key)] = true
	}
	return present
}

// fates reads each receipt by itself, and says whether it is "present", "absent" or "in doubt".
func (c *Cluster) fates() map[string]string {
	var mu sync.Mutex
	var wg sync.WaitGroup
	fates, keys := map[string]string{}, make(chan string)
	for range 64 {
		wg.Go(func() {
			for k := range keys {
				var r *pb.RangeResponse
				var err error
				answered := eventually(20*time.Second, func() bool {
					r, err = pick(c.inUse()).raw.Range(within(10), &pb.RangeRequest{Key: []byte(k)})
					return err == nil || says(err, "in doubt")
				})
				c.t.expect(answered, "P83", "%s is neither served nor in doubt: %v", k, err)
				mu.Lock()
				if fates[k] = "in doubt"; err == nil {
					fates[k] = []string{"absent", "present"}[r.Count]
				}
				mu.Unlock()
			}
		})
	}
	for _, call := range c.history.snapshot() {
		for _, k := range call.receipts() {
			keys <- k
		}
	}
	close(keys)
	wg.Wait()
	return fates
}

func (c *Cluster) noneInPart(t *T, fates map[string]string) {
	for _, call := range c.history.snapshot() {
		seen := map[string]bool{}
		for _, k := range call.receipts() {
			seen[fates[k]] = true
		}
		t.expect(!seen["present"] || !seen["absent"], "P83", "served in part: %v", call)
		t.expect(!seen["present"] || !notApplied(call.err), "P30", "refused, and applied: %v", call)
	}
}

func doubt(t *T) {
	c := t.cluster("a,b,c,d,e", 1)
	via, survivors := c.n("e-1"), c.in("c", "d", "e")
	c.spread()
	via.do("policy", "set", "--prefix", "t/", "--sites", "a,b,d")
	via.settles("P66", "t/ on a, b and d", time.Minute, func(g Group) bool { return g.Start != "t/" || len(g.Replicas) == 3 })
	first := via.put(receipt("t/"), nil)
	l := c.idle().clients(24, 10*time.Millisecond, blindWrite)
	l.reshape()
	sleep(5)
	c.n("d-1").used.Store(false)
	c.cut("d")
	sleep(4)
	killAll(c.in("a", "b")...)
	c.cut()
	l.stop()
	said := t.announcement(via.recover("recover", "--lost", "a,b", "--yes", "--json"))
	c.ready(survivors...)
	fates, counts, held := c.fates(), map[string]int{}, []string{}
	for k, fate := range fates {
		counts[fate]++
		t.expect(said.holds(k) == (fate == "in doubt"), "P84", "%s is %s, and recover listed otherwise", k, fate)
		if fate == "in doubt" {
			held = append(held, k)
		}
	}
	t.logf("keys: %v", counts)
	c.noneInPart(t, fates)
	if len(held) == 0 {
		t.stop("no key is in doubt, so this shows nothing")
	}
	for range 20 {
		k, n := pick(held), pick(survivors)
		for _, txn := range []*pb.TxnRequest{
			{Success: []*pb.RequestOp{opPut(k, nil)}}, {Success: []*pb.RequestOp{opDelete(k, "")}}, {Success: []*pb.RequestOp{opPut("a", nil), opPut(k, nil)}},
			{Compare: []*pb.Compare{{Key: []byte(k), TargetUnion: &pb.Compare_Version{}}}},
			{Success: []*pb.RequestOp{opRange(&pb.RangeRequest{Key: []byte(k[:2]), RangeEnd: []byte("z"), CountOnly: true})}},
		} {
			_, err := n.raw.Txn(within(10), txn)
			t.expect(says(err, "in doubt"), "P84", "%v gets %v", txn, err)
		}
		err := n.watchOnce(within(10), &pb.WatchCreateRequest{Key: []byte(k)}, func(*pb.WatchResponse) bool { return true })
		t.expect(says(err, "in doubt"), "P84", "a watch of %s ends with %v", k, err)
	}
	_, wait := via.backup("in-doubt")
	t.expect(wait().out.rc == 3, "P84", "a backup with keys in doubt is not partial")
	killAll(survivors...)
	for _, n := range survivors {
		n.start()
	}
	c.ready(survivors...)
	for k, fate := range c.fates() {
		t.expect(fate == fates[k], "P84", "%s was %s, and after a restart is %s", k, fates[k], fate)
	}
	t.expect(strings.Contains(via.do("doubt", "export").out, "in-doubt"), "P84", "the export lists no range")
	via.acceptDoubt(said)
	now := via.dump(false).Kvs
	t.announced(c, said, now)
	accepted := c.fates()
	t.notices("the keys in doubt, as they are served once accepted", func(t *T) { c.noneInPart(t, accepted) })
	err := via.watchOnce(within(15), &pb.WatchCreateRequest{Key: []byte("t/"), RangeEnd: []byte("t0"), StartRevision: first}, func(*pb.WatchResponse) bool { return true })
	t.expect(strings.HasPrefix(fmt.Sprint(err), "cancelled") && !says(err, "at 0:"), "P69", "a watch over lost writes ends with %v", err)
}
