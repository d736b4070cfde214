package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

func init() {
	register("overload", "P30 P40 P51", "batches overload one node, and then all while one is killed; every refusal is checked; needs idle cores", overload)
	register("bulk-load", "P1 P2 P30 P36", "600 MB of rows in order, with no splitting first, while a leader and then a follower are killed; every row is checked", bulkLoad)
}

// Rows records batches that are too many for the history. Each has keys of its own under z/, and each key determines its value.
type Rows struct {
	each, size int
	part       func(batch, row int) int
	mu         sync.Mutex
	fates      map[int]Fate
}

// A Fate is what the attempts to write one batch were told.
type Fate struct {
	acked, refused, unknown int64
	rev                     int64
}

func (r *Rows) value(key []byte) []byte {
	v := make([]byte, r.size)
	rand.NewChaCha8(sha256.Sum256(key)).Read(v)
	return v
}

func (r *Rows) write(kv pb.KVClient, batch int) error {
	txn := &pb.TxnRequest{}
	for row := range r.each {
		key := fmt.Sprintf("z/%d/%08d%03d", r.part(batch, row), batch, row)
		txn.Success = append(txn.Success, opPut(key, r.value([]byte(key))))
	}
	resp, err := kv.Txn(within(20), txn)
	r.mu.Lock()
	defer r.mu.Unlock()
	f := r.fates[batch]
	switch {
	case err == nil:
		f.acked, f.rev = f.acked+1, resp.Header.Revision
	case notApplied(err):
		f.refused++
	default:
		f.unknown++
	}
	r.fates[batch] = f
	return err
}

func (r *Rows) sum() (all Fate) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, f := range r.fates {
		all = Fate{acked: all.acked + f.acked, refused: all.refused + f.refused, unknown: all.unknown + f.unknown}
	}
	return all
}

func (f Fate) String() string {
	return fmt.Sprintf("%d acknowledged, %d refused, %d of unknown outcome", f.acked, f.refused, f.unknown)
}

func batchOf(kv *KV) int { batch, _ := strconv.Atoi(string(kv.Key[4:12])); return batch }

// check holds the rows to their batches' fates. A row's version counts the attempts that were applied.
func (r *Rows) check(t *T, kvs []*KV) {
	found := map[int][]*KV{}
	for _, kv := range kvs {
		found[batchOf(kv)] = append(found[batchOf(kv)], kv)
	}
	for batch, f := range r.fates {
		t.expect(f.acked == 0 || len(found[batch]) > 0, "P1", "batch %d is lost: %v", batch, f)
	}
	for batch, rows := range found {
		f, first := r.fates[batch], rows[0]
		t.expect(len(rows) == r.each, "P2", "batch %d has %d of its %d rows", batch, len(rows), r.each)
		t.expect(first.Version <= f.acked+f.unknown, "P30", "batch %d was applied %d times: %v", batch, first.Version, f)
		t.expect(first.ModRevision == f.rev || f.unknown > 0 && first.ModRevision > f.rev, "P23", "batch %d is at %d, and was told %d", batch, first.ModRevision, f.rev)
		for _, kv := range rows {
			if kv.ModRevision != first.ModRevision || kv.Version != first.Version || !bytes.Equal(kv.Value, r.value(kv.Key)) {
				t.broke("P23", "a wrong row: %s", describe(kv))
			}
		}
	}
}

// verify reads every row through that node, replays the history of the other keys, and compares the replicas.
func (r *Rows) verify(n *Node) {
	t := n.c.t
	read := func(from, to string) (kvs []*KV) {
		if !eventually(time.Minute, func() bool {
			got, err := n.stream(&pb.RangeRequest{Key: []byte(from), RangeEnd: []byte(to)}, false, nil)
			kvs = got.Kvs
			return err == nil
		}) {
			t.stop("%s cannot read the keys from %q", n.name, from)
		}
		return kvs
	}
	kvs := read("z/", "z0")
	t.logf("batches: %v; %d rows are there, in a store of %d groups", r.sum(), len(kvs), len(n.groups()))
	r.check(t, kvs)
	n.c.replay(read("\x00", "z/"))
	var o Output
	t.expect(eventually(45*time.Second, func() bool { o = n.try("check"); return o.rc == 0 }), "P36", "check: %v", o)

	batch := batchOf(kvs[0])
	rows := slices.DeleteFunc(kvs, func(kv *KV) bool { return batchOf(kv) != batch })
	planted := func(what string, f Fate, rows []*KV) {
		t.notices(what, func(t *T) { (&Rows{each: r.each, size: r.size, fates: map[int]Fate{batch: f}}).check(t, rows) })
	}
	wrong := proto.Clone(rows[0]).(*KV)
	wrong.Value[0]++
	planted("a lost batch", Fate{acked: 1}, nil)
	planted("a lost row", r.fates[batch], rows[1:])
	planted("a wrong value", r.fates[batch], append([]*KV{wrong}, rows[1:]...))
	planted("a refused batch that was applied", Fate{refused: 1, rev: wrong.ModRevision}, rows)
}

// bystanders adds a light client at each node.
func (l *Load) bystanders() *Load {
	for _, n := range l.c.nodes {
		l.at(n, 20*time.Millisecond, calm)
	}
	return l
}

func (c *Cluster) fared(when string, from, to time.Time, at ...*Node) (failed []*Call, slowest time.Duration) {
	count, failed, slowest := c.history.window(from, to, calmAt(at...))
	if c.t.logf("bystanders %s: %d requests, %d failed, slowest %v", when, count, len(failed), slowest); count == 0 {
		c.t.broke("P51", "no bystander could begin a request %s", when)
	}
	return failed, slowest
}

func overload(t *T) {
	c := t.empty("--no-merging")
	c.procs = 1
	a, _, victim := c.define("a"), c.define("b"), c.define("c")
	c.found("a,b,c")
	c.spread()
	for i := range 6 {
		a.do("pin", "--prefix", fmt.Sprintf("z/%d/", i), "--protocol", []string{"owner", "quorum", "rowaa"}[i/2], "--leader", c.nodes[i%3].site)
	}
	// Every other batch is across three groups.
	r := &Rows{each: 30, size: 16, fates: map[int]Fate{}, part: func(batch, row int) int { return (batch/2 + batch%2*row%3) % 6 }}
	l, flood := c.idle().bystanders(), c.idle()
	var next atomic.Int64
	pour := func(n *Node, connections int) {
		for range connections {
			conn, err := grpc.NewClient("passthrough:///"+n.client(), dialOptions...)
			t.must(err)
			t.cleanups = append(t.cleanups, func() { conn.Close() })
			for range 2000 {
				flood.wg.Go(func() {
					for sleep(2 * rand.Float64()); !flood.done.Load(); {
						if r.write(pb.NewKVClient(conn), int(next.Add(1))) != nil {
							sleep(1 + rand.Float64())
						}
					}
				})
			}
		}
	}
	quiet := time.Now()
	sleep(4)
	one := time.Now()
	pour(a, 8)
	sleep(15)
	t.logf("at one node: %v", r.sum())
	if r.sum().refused == 0 {
		t.stop("not tested: nothing was refused")
	}
	all := time.Now()
	pour(c.nodes[1], 2)
	pour(victim, 2)
	sleep(8)
	killed := time.Now()
	c.fault(victim, 0, 5)
	t.logf("%s is ready %.0f s after its start", victim.name, time.Since(killed).Seconds()-5)
	sleep(3)
	flood.stop()
	ended := time.Now()
	sleep(10)
	l.stop()

	_, usual := c.fared("before", quiet, one.Add(-time.Second), c.nodes...)
	failed, slowest := c.fared("beside a flood at one node", one, all, c.nodes...)
	t.expect(len(failed) == 0 && slowest < usual+time.Second, "P51", "beside a flood at one node, the slowest took %v: %v", slowest, failed)
	failed, slowest = c.fared("beside a flood at all", all, killed.Add(-2*time.Second), c.nodes...)
	t.expect(len(failed) == 0 && slowest < usual+time.Second, "P51", "beside a flood at all, the slowest took %v: %v", slowest, failed)
	failed, slowest = c.fared("through the kill", killed.Add(-2*time.Second), ended, c.nodes[:2]...)
	t.expect(len(failed) == 0 && slowest < usual+3*time.Second, "P13", "through a kill in a flood, the slowest took %v: %v", slowest, failed) // 2 s, and P51's 1 s
	failed, slowest = c.fared("from 5 s after", ended.Add(5*time.Second), time.Now(), c.nodes...)
	t.expect(len(failed) == 0 && slowest < usual+time.Second, "P40", "after the flood, the slowest took %v: %v", slowest, failed)
	for _, n := range c.nodes {
		t.logf("%s's peak memory: %d MiB", n.name, n.peakMiB())
		t.expect(n.peakMiB() <= 1600, "P51", "%s took %d MiB, over its --memory-mib of 1,600", n.name, n.peakMiB())
	}
	r.verify(victim)
}

func bulkLoad(t *T) {
	const batches = 6000
	c := t.cluster("a,b,c", 2)
	c.spread()
	r := &Rows{each: 100, size: 1000, fates: map[int]Fate{}, part: func(batch, _ int) int { return batch % 2 }}
	l, began := c.load().bystanders(), time.Now()
	var next atomic.Int64
	loading := c.idle()
	loading.clients(24, time.Millisecond, func(n *Node) {
		batch := int(next.Add(1))
		for ; batch <= batches && !loading.done.Load() && r.write(n.raw, batch) != nil; n = pick(c.nodes) {
			sleep(0.2)
		}
	})
	reach := func(count int64) {
		if !eventually(3*time.Minute, func() bool { return r.sum().acked >= count }) {
			t.broke("P35", "the load has stalled")
			t.stop("%v", r.sum())
		}
	}
	spared := c.all()
	for i := range int64(2) {
		reach((i + 1) * batches / 3)
		g := c.nodes[0].groupOf(fmt.Sprintf("z/%d/%08d", i, next.Load()))
		n := c.n(g.LeaderNode)
		if i == 1 {
			n = c.n(pick(slices.DeleteFunc(g.VoterNodes, func(name string) bool { return name == n.name })))
		}
		t.logf("killing %s, where %s leads the load: %v", n.name, g.LeaderNode, r.sum())
		spared = slices.DeleteFunc(spared, func(other *Node) bool { return other == n })
		c.fault(n, 0, 3)
	}
	reach(batches)
	loading.stop()
	t.logf("loaded in %.0f s", time.Since(began).Seconds())
	l.stop()
	failed, slowest := c.fared("at the other nodes", began, time.Now(), spared...)
	t.expect(len(failed) == 0 && slowest < 5*time.Second, "P13", "the slowest took %v: %v", slowest, failed) // as in Outage.serve
	r.verify(pick(c.nodes))
}
