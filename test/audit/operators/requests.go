package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

func init() {
	register("barred-names", "P2 P31 P66", "transactions across prefixes with different --sites, under faults and splits; no key's name reaches a barred site's files", barredNames)
	for how, about := range map[string]string{
		"wiped":   "is wiped, once the link has had time to carry the history",
		"down":    "is down until it has been replaced, and comes back",
		"drained": "is drained, by a policy that leaves its site out",
		"hasty":   "is wiped at once",
		"gone":    "is lost for good at once",
		"far":     "stays, and one of those behind the link is wiped at once",
	} {
		register("outrun-"+how, "P27 P28", "two replicas behind a thin link are outrun, and two others are drained; the last with the history "+about, func(t *T) { outrun(t, how) })
	}
	register("branches", "P23 P30 P50", "large branches that are not taken, and writes that return many records, racing with other writers", branches)
	register("empty-deletes", "P22", "range deletes with prev_kv, across groups, that race and often find nothing", emptyDeletes)
	register("thousand-groups", "P13", "the node that leads a thousand groups is killed, paused and cut off", thousandGroups)
	for name, f := range map[string]func(*Flood){"streams": (*Flood).streams, "puts": (*Flood).puts, "compact": (*Flood).compact, "comparisons": (*Flood).comparisons} {
		register("flood-"+name, "P51 P40", "one client's flood of "+name+" beside a recorded bystander, with memory measured; needs idle cores", func(t *T) { flood(t, f) })
	}
}

func barredNames(t *T) {
	c := t.cluster("a,b,c,d,e", 1, "--no-merging")
	via := c.n("c-1")
	allowed := map[string][]string{"b/": {"a", "b", "c"}, "g/": {"a", "d", "e"}, "m/": {"c", "d", "e"}, "t/": {"a", "b", "c", "d", "e"}}
	secret := map[string]string{} // ends every key and value of a prefix, and is in no group's bounds
	for _, p := range prefixes {
		secret[p] = fmt.Sprintf("%x", noise(8))
		if p != "t/" {
			via.do("policy", "set", "--prefix", p, "--sites", strings.Join(allowed[p], ","))
		}
	}
	if !eventually(time.Minute, func() bool {
		return !slices.ContainsFunc(prefixes, func(p string) bool {
			g := via.groupOf(p + "k")
			return g.Switching || !slices.Equal(g.Replicas, allowed[p]) || len(g.Nodes) > len(allowed[p])
		})
	}) {
		t.stop("the groups do not move")
	}
	sleep(3)
	key := func(p string, i int) string { return keyIn(p, i) + secret[p] }
	l := c.idle().clients(10, 20*time.Millisecond, func(n *Node) {
		txn := &pb.TxnRequest{}
		for _, j := range rand.Perm(len(prefixes))[:2+rand.IntN(3)] {
			p, i := prefixes[j], rand.IntN(keysPerPrefix)
			if rand.IntN(3) == 0 {
				compare := comparison(p)
				compare.Key, compare.RangeEnd = []byte(key(p, i)), []byte(pick([]string{"", key(p, i+3)}))
				txn.Compare = append(txn.Compare, compare)
			}
			op := func() *pb.RequestOp {
				switch rand.IntN(6) {
				case 0:
					return opDelete(key(p, i), pick([]string{"", key(p, i+3)}))
				case 1:
					return opRange(&pb.RangeRequest{Key: []byte(key(p, i)), RangeEnd: []byte(key(p, i+pick([]int{2, 50})))})
				}
				return opPut(key(p, i), append(value(), secret[p]...))
			}
			r := opPut(receipt(p)+secret[p], nil)
			txn.Success, txn.Failure = append(txn.Success, op(), r), append(txn.Failure, op(), r)
		}
		n.kv.Txn(within(pick([]float64{10, 10, 10, 0.03})), txn)
	}).clients(3, 30*time.Millisecond, func(n *Node) {
		txn := &pb.TxnRequest{}
		for _, p := range prefixes {
			i := rand.IntN(keysPerPrefix)
			txn.Success = append(txn.Success, opRange(&pb.RangeRequest{Key: []byte(key(p, i)), RangeEnd: []byte(key(p, i+20))}))
		}
		n.kv.Txn(within(10), txn)
	})
	splits, merges := l.reshape()
	seen := map[string]bool{}
	search := func() {
		for _, n := range c.all() {
			files := []string{n.logPath()}
			for _, f := range filesOf(n.data) {
				files = append(files, filepath.Join(n.data, f))
			}
			for _, f := range files {
				data, _ := os.ReadFile(f)
				for _, p := range prefixes {
					if at := bytes.Index(data, []byte(secret[p])); at >= 0 && !seen[p+n.site] {
						seen[p+n.site] = true
						t.expect(slices.Contains(allowed[p], n.site), "P66", "%s is confined to %v, and %s has %q", p, allowed[p], f, data[max(0, at-24):min(len(data), at+24)])
					}
				}
			}
		}
	}
	for i, kind := range []int{0, 0, 1, 0, 2, 0, 0} {
		sleep(3)
		search()
		c.fault(c.nodes[i%5], kind, 3)
	}
	killAll(c.nodes...)
	search()
	for _, n := range c.nodes {
		n.start()
	}
	c.ready(c.nodes...)
	sleep(4)
	l.stop()
	t.logf("%d splits and %d merges", splits.Load(), merges.Load())
	c.verify()
	search()
	for p, sites := range allowed {
		if slices.ContainsFunc(sites, func(s string) bool { return !seen[p+s] }) {
			t.stop("the search does not find %s where it should be, so it shows nothing", p)
		}
	}
}

func (n *Node) counter(name string) float64 { return n.metric(name + "_total") }

func (n *Node) metric(name string) (sum float64) {
	_, metrics := n.fetch("/metrics")
	for line := range strings.Lines(metrics) {
		if fields := strings.Fields(line); strings.HasPrefix(line, "shapeshift_"+name) {
			var v float64
			fmt.Sscan(fields[len(fields)-1], &v)
			sum += v
		}
	}
	return sum
}

func outrun(t *T, how string) {
	c := t.empty("--retention=20m", "--no-merging")
	c.thin = []string{"d", "e"}
	a, b, last, far := c.define("a"), c.define("b"), c.define("c"), c.define("d")
	c.define("e")
	c.found("a,b,c,d,e")
	a.do("pin", "--prefix", "", "--protocol", "quorum", "--leader", "a")
	l := c.load()
	l.age = 10 * time.Minute
	var mu sync.Mutex
	var revisions []int64
	overwrite := func(*Node) {
		if r, err := a.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut(fmt.Sprint("g/big", rand.IntN(40)), noise(12<<10)), opPut(receipt("g/"), nil)}}); err == nil {
			mu.Lock()
			defer mu.Unlock()
			revisions = append(revisions, r.Header.Revision)
		}
	}
	written := func() int { mu.Lock(); defer mu.Unlock(); return len(revisions) * 12 >> 10 }
	old := func(n *Node) error {
		mu.Lock()
		rev := pick(revisions)
		mu.Unlock()
		_, err := n.kv.Range(within(10), &pb.RangeRequest{Key: []byte(fmt.Sprint("g/big", rand.IntN(40))), Revision: rev})
		return err
	}
	// The link is first seen to be full. A cut then makes sure that the replica is outrun, even if writes are slowed for it.
	writers := c.idle().clients(24, 0, overwrite)
	eventually(5*time.Second, func() bool { return written() > 20 })
	c.cut(c.thin...)
	eventually(30*time.Second, func() bool { return written() > 40 })
	c.cut()
	writers.stop()
	l.clients(2, 100*time.Millisecond, func(n *Node) { old(n) })
	far.mustServe("P39", "after the flood", time.Minute)
	sleep(4)
	state := func(when string) {
		t.logf("%s: %s has installed %v snapshots", when, far.name, far.counter("snapshots_installed"))
	}
	state(fmt.Sprintf("after %d MiB", written()))
	far.show("unpin", "--prefix", "")
	c.retire(a, last, false)
	c.retire(b, last, false)
	c.join = []string{far.peer(), c.n("e-1").peer()} // the others are retired, or soon away
	state("with three sites")
	switch how {
	case "wiped", "hasty":
		if how == "wiped" { // twice what the link needs for two copies
			sleep(float64(written()<<20) * 4 / thinRate)
		}
		state("at the wipe")
		last.wipe()
		c.ready(last.start())
		t.expect(eventually(2*time.Minute, func() bool {
			ms := far.members()
			return len(ms) == 3 && !slices.ContainsFunc(ms, func(m Member) bool { return m.Replicas == nil || *m.Replicas == 0 || m.Standing == "removed" })
		}), "P10", "%s is not refilled", last.name)
	case "far":
		c.join = append(c.join, last.peer())
		far.wipe()
		c.ready(far.start())
		sleep(20)
	case "gone":
		last.wipe()
		sleep(20)
	case "down":
		last.kill()
		c.ready(c.define("c").start())
		sleep(35)
		c.ready(last.start())
		sleep(10)
	case "drained":
		far.do("site", "add", "f")
		last.pause() // so that the new site is filled from the others
		c.ready(c.define("f").start())
		sleep(8)
		last.resume()
		far.do("policy", "set", "--prefix", "", "--sites", "d,e,f")
		far.settles("P66", "no keys on "+last.name, 3*time.Minute, func(g Group) bool { return g.ID == 1 || !slices.Contains(g.Nodes, last.name) })
	}
	state("at the end")
	for _, n := range c.inUse() {
		var err error
		t.expect(eventually(30*time.Second, func() bool { err = old(n); return err == nil || says(err, "compacted") }) && err == nil, "P27", "%s cannot read a retained revision: %v", n.name, err)
	}
	sleep(3)
	if how == "gone" { // `check` needs every replica
		c.join = append(c.join, last.peer())
		c.ready(last.start())
	}
	l.stop()
	c.verify()
}

func branches(t *T) {
	c := t.cluster("a,b,c", 1, "--no-merging")
	c.spread()
	a := c.nodes[0]
	for i := range 64 {
		a.put(fmt.Sprintf("m/big%02d", i), noise(1<<20))
	}
	a.put("g/fixed", []byte("small"))
	span := func(p string) *pb.RequestOp {
		return opRange(&pb.RangeRequest{Key: []byte(p), RangeEnd: []byte(p + "~")})
	}
	small := func(key string) []*pb.Compare {
		return []*pb.Compare{{Key: []byte(key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte("small")}}}
	}
	type ops = []*pb.RequestOp
	var mu sync.Mutex
	outcomes := map[string]int{}
	var unanswered []*pb.TxnRequest
	send := func(n *Node, kind string, fits bool, txn *pb.TxnRequest) {
		_, err := n.kv.Txn(within(20), txn)
		t.expect(!fits || !says(err, "too large"), "P49", "%s: an answer that fits is refused: %v", kind, err)
		mu.Lock()
		defer mu.Unlock()
		outcomes[fmt.Sprintf("%s: %.90v", kind, err)]++
		if err != nil && !fits {
			unanswered = append(unanswered, txn)
		}
	}
	l := c.load()
	l.clients(1, 40*time.Millisecond, func(n *Node) {
		n.kv.Txn(within(10), &pb.TxnRequest{Success: ops{opPut("g/flag", []byte(pick([]string{"small", "small", "large"}))), opPut(receipt("g/"), nil)}})
	}).clients(2, 50*time.Millisecond, func(n *Node) {
		txn := &pb.TxnRequest{Success: ops{opPut(receipt("t/"), nil)}}
		for _, i := range rand.Perm(200)[:40] {
			txn.Success = append(txn.Success, opPut(fmt.Sprint([]string{"b/", "t/"}[i%2], "many", i), value()))
		}
		n.kv.Txn(within(10), txn)
	}).clients(1, 200*time.Millisecond, func(n *Node) {
		d := opDelete("b/many", "b/many~")
		d.GetRequestDeleteRange().PrevKv = true
		send(n, "many records", true, &pb.TxnRequest{Success: ops{span("b/many"), d, span("b/many"), span("t/many"), opPut(receipt("t/"), nil)}})
	}).clients(2, 300*time.Millisecond, func(n *Node) {
		r := opPut(receipt("t/"), nil)
		switch rand.IntN(5) {
		case 0:
			send(n, "a read's untaken branch", true, &pb.TxnRequest{Compare: small("g/fixed"), Success: ops{span("b/many")}, Failure: ops{span("m/big")}})
		case 1:
			send(n, "a write's untaken branch", true, &pb.TxnRequest{Compare: small("g/fixed"), Success: ops{span("b/many"), r}, Failure: ops{span("m/big"), r}})
		case 2:
			inner := &pb.TxnRequest{Compare: small("g/fixed"), Success: ops{span("b/many")}, Failure: ops{span("m/big")}}
			send(n, "a nested untaken branch", true, &pb.TxnRequest{Success: ops{opTxn(inner), r}})
		default:
			send(n, "a branch that races", false, &pb.TxnRequest{Compare: small("g/flag"), Success: ops{span("b/many"), r}, Failure: ops{span("m/big"), r}})
		}
	}).clients(1, 3*time.Second, func(n *Node) {
		k := fmt.Sprint("g/echo", serial.Add(1))
		echo := slices.Repeat(ops{opRange(&pb.RangeRequest{Key: []byte(k)})}, 120)
		send(n, "a write that reads itself 120 times", false, &pb.TxnRequest{Success: slices.Concat(ops{opPut(k, noise(1<<19))}, echo, ops{opPut(receipt("t/"), nil)})})
	})
	sleep(45)
	l.stop()
	for outcome, count := range outcomes {
		t.logf("%4d  %s", count, outcome)
	}
	m := c.verify()
	// There was no fault. A write that was applied without an answer had one that passed a limit, if it took that branch.
	for _, txn := range unanswered {
		vs := m.versions[string(txn.Success[len(txn.Success)-1].GetRequestPut().Key)]
		if len(vs) == 0 {
			continue
		}
		if len(txn.Compare) == 0 {
			t.broke("P50", "a write that reads itself, with an answer of 60 MiB, was applied at %d and not answered", vs[0].ModRevision)
		} else if !m.holds(txn.Compare[0], vs[0].ModRevision-1) {
			t.broke("P50", "a write that another sent down a branch with an answer of 64 MiB was applied at %d and not answered", vs[0].ModRevision)
		}
	}
}

func emptyDeletes(t *T) {
	c := t.empty("--no-merging")
	c.oneWay = 40 * time.Millisecond
	for _, site := range []string{"a", "b", "c"} {
		c.define(site)
	}
	c.found("a,b,c")
	for i, protocol := range []string{"owner", "quorum", "rowaa"} {
		c.nodes[0].do("pin", "--prefix", fmt.Sprint("x", i), "--protocol", protocol, "--leader", c.nodes[i].site)
	}
	l := c.idle().clients(2, 200*time.Millisecond, func(n *Node) {
		n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut(fmt.Sprint("x", rand.IntN(3)), value()), opPut(receipt("t/"), nil)}})
	}).clients(6, 20*time.Millisecond, func(n *Node) { // with no receipt, which would be a change; there is no fault to leave one in doubt
		d := opDelete(fmt.Sprint("x", rand.IntN(2)), fmt.Sprint("x", 2+rand.IntN(2)))
		d.GetRequestDeleteRange().PrevKv = rand.IntN(3) > 0
		n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{d}})
	})
	sleep(20)
	l.stop()
	c.verify()
}

func thousandGroups(t *T) {
	const groups = 1000
	c := t.cluster("a,b,c", 1, "--no-merging")
	a := c.nodes[0]
	start := func(i int) string { return fmt.Sprintf("n/%04d", i) }
	var split func(from, to int)
	split = func(from, to int) {
		if to-from < 2 {
			return
		}
		middle := (from + to) / 2
		eventually(20*time.Second, func() bool { return a.try("split", start(middle)).rc == 0 })
		var wg sync.WaitGroup
		if wg.Go(func() { split(from, middle) }); to-from < groups/12 {
			wg.Wait()
		}
		split(middle, to)
		wg.Wait()
	}
	split(0, groups)
	if got := len(a.groups()); got < groups {
		t.stop("only %d groups", got)
	}
	l := c.idle().clients(10, 20*time.Millisecond, func(n *Node) {
		n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut(receipt(start(rand.IntN(groups))+"/load/"), nil), opPut(receipt(start(rand.IntN(groups))+"/load/"), nil)}})
		i := rand.IntN(groups)
		n.kv.Range(within(10), &pb.RangeRequest{Key: []byte(start(i)), RangeEnd: []byte(start(i + 3))})
	})
	// everyGroup puts a key in each group at once, through those nodes.
	everyGroup := func(when string, nodes []*Node) (failed int, slowest time.Duration) {
		began := time.Now()
		var wg sync.WaitGroup
		for i := range groups {
			wg.Go(func() { pick(nodes).kv.Put(within(20), &pb.PutRequest{Key: []byte(receipt(start(i) + "/each/"))}) })
		}
		wg.Wait()
		count, errs, slowest := c.history.window(began, time.Now(), func(call *Call) bool {
			return strings.Contains(string(call.req.Success[0].GetRequestPut().GetKey()), "/each/")
		})
		t.logf("%s: %d puts, %d failed, slowest %v %.300s", when, count, len(errs), slowest, fmt.Sprint(errs[:min(1, len(errs))]))
		return len(errs), slowest
	}
	for i, fault := range []string{"killed", "paused", "cut off"} {
		n := c.nodes[i]
		n.try("pin", "--prefix", "", "--protocol", "quorum", "--leader", n.site)
		n.settles("P16", "all led from "+n.site, time.Minute, func(g Group) bool { return g.ID == 1 || g.Leader == n.site })
		others := slices.DeleteFunc(c.all(), func(o *Node) bool { return o == n })
		sleep(2)
		everyGroup("with no fault", others)
		n.used.Store(false)
		[]func(){n.kill, n.pause, func() { c.cut(n.site) }}[i]()
		failed, slowest := everyGroup(n.name+" is "+fault, others)
		t.expect(failed == 0 && slowest < 2*time.Second, "P13", "%s was %s: %d of %d groups failed a put, and the slowest took %v", n.name, fault, failed, groups, slowest)
		sleep(2)
		[]func(){func() { n.start() }, n.resume, func() { c.cut() }}[i]()
		c.ready(n)
		sleep(3)
	}
	l.stop()
	c.replay(a.dump(true).Kvs)
}

// A Flood is one client, whose requests are not recorded, and whose keys are under z/.
type Flood struct {
	*Cluster
	target   *Node
	ctx      context.Context
	wg       sync.WaitGroup
	ok, errs atomic.Int64
}

func flood(t *T, f func(*Flood)) {
	c := t.cluster("a,b,c", 1, "--no-merging")
	c.spread()
	a := c.nodes[0]
	for i := range 60 {
		a.do("split", fmt.Sprintf("y/%02d", i))
	}
	for i := range 40 {
		_, err := a.raw.Put(within(20), &pb.PutRequest{Key: fmt.Appendf(nil, "z/big%02d", i), Value: noise(1 << 20)})
		t.must(err)
	}
	l := c.idle()
	for _, n := range c.nodes {
		l.at(n, 20*time.Millisecond, calm)
		l.at(n, 20*time.Millisecond, calm)
	}
	judge := func(when string, from, to time.Time) (failed []*Call, slowest time.Duration) {
		count, failed, slowest := c.history.window(from, to, calmAt(c.nodes...))
		t.logf("bystanders %s: %d requests, %d failed, slowest %v", when, count, len(failed), slowest)
		return failed, slowest
	}
	quiet := time.Now()
	sleep(4)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	fl := &Flood{Cluster: c, target: a, ctx: ctx}
	began := time.Now()
	f(fl)
	eventually(15*time.Second, func() bool { return !a.running() || a.peakMiB() > 6000 }) // to spare the machine
	cancel()
	fl.wg.Wait()
	ended := time.Now()
	sleep(9)
	l.stop()
	if ok, errs := fl.ok.Load(), fl.errs.Load(); ok+errs > 0 {
		t.logf("the flood: %d answered, %d failed", ok, errs)
	}
	_, usual := judge("before", quiet, began.Add(-time.Second))
	failed, slowest := judge("during the flood", began, ended)
	t.expect(len(failed) == 0 && slowest < usual+time.Second, "P51", "bystanders were held up for %v, and %d failed: %v", slowest, len(failed), failed[:min(2, len(failed))])
	failed, _ = judge("from 5 s after", ended.Add(5*time.Second), time.Now())
	t.expect(len(failed) == 0, "P40", "after the flood: %v", failed)
	for _, n := range c.nodes {
		if !n.running() {
			t.stop("%s has stopped", n.name)
		}
		t.logf("%s's peak memory: %d MiB", n.name, n.peakMiB())
		t.expect(n.peakMiB() <= 1600, "P51", "%s took %d MiB, over its --memory-mib of 1,600", n.name, n.peakMiB())
	}
	if !eventually(time.Minute, func() bool {
		_, err := a.raw.DeleteRange(within(20), &pb.DeleteRangeRequest{Key: []byte("z/"), RangeEnd: []byte("z0")})
		return err == nil
	}) {
		t.stop("cannot delete the flood's keys")
	}
	c.replay(a.dump(true).Kvs)
}

// run has each of some connections keep some requests open, until the flood ends.
func (f *Flood) run(connections, each int, request func(*grpc.ClientConn) error) {
	for range connections {
		conn, err := grpc.NewClient("passthrough:///"+f.target.client(), dialOptions...)
		f.t.must(err)
		context.AfterFunc(f.ctx, func() { conn.Close() })
		for range each {
			f.wg.Go(func() {
				for f.ctx.Err() == nil {
					if request(conn) == nil {
						f.ok.Add(1)
						continue
					}
					f.errs.Add(1)
					select {
					case <-f.ctx.Done():
					case <-time.After(time.Second + rand.N(time.Second)):
					}
				}
			})
		}
	}
}

// streams opens them with large requests, and reads none.
func (f *Flood) streams() {
	request := &pb.RangeRequest{Key: []byte("z/big"), RangeEnd: append([]byte("z/bih"), make([]byte, 1<<20)...)}
	f.run(2, 1200, func(conn *grpc.ClientConn) error {
		_, err := pb.NewKVClient(conn).RangeStream(f.ctx, request)
		if err == nil {
			<-f.ctx.Done()
		}
		return err
	})
}

// puts has a process of its own, since 40,000 goroutines would hold up the proxy and the bystanders in this one.
func (f *Flood) puts() {
	self, err := os.Executable()
	f.t.must(err)
	cmd := exec.CommandContext(f.ctx, self, "-flood", f.target.ip)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	f.t.must(cmd.Start())
	f.wg.Go(func() { cmd.Wait() })
}

func floodOfPuts(ip string) {
	f := &Flood{Cluster: &Cluster{t: &T{}}, target: &Node{ip: ip}, ctx: context.Background()}
	v := noise(60 << 10)
	f.run(5, 8000, func(conn *grpc.ClientConn) error {
		_, err := pb.NewKVClient(conn).Put(f.ctx, &pb.PutRequest{Key: fmt.Append(nil, "z/", rand.IntN(500)), Value: v})
		return err
	})
	f.wg.Wait()
}

func (f *Flood) compact() {
	f.run(1, 4000, func(conn *grpc.ClientConn) error {
		_, err := pb.NewKVClient(recorded{conn, f.history, "flood"}).Compact(f.ctx, &pb.CompactionRequest{Revision: int64(time.Since(epoch)-2*time.Second) / 128})
		return err
	})
}

// comparisons sends Txns of 900,000 empty comparisons, of two bytes each.
func (f *Flood) comparisons() {
	request := bytes.Repeat([]byte{0x0a, 0}, 900_000)
	f.run(4, 50, func(conn *grpc.ClientConn) error {
		return conn.Invoke(f.ctx, "/etcdserverpb.KV/Txn", request, nil, grpc.ForceCodec(verbatim{}))
	})
}

// verbatim is a codec for requests that are already encoded.
type verbatim struct{ discarding }

func (verbatim) Marshal(v any) ([]byte, error) { return v.([]byte), nil }
