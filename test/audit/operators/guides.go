package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
)

func init() {
	register("markers", "P127 P128", "writes with marker keys are abandoned and retried, beside reads at revisions from the client's clock, through faults", markers)
	register("fencing", "P129", "holders of etcd's Mutex lose their leases, and go on writing, through faults", fencing)
	register("mirror", "P130", "a prefix is mirrored from etcd and back, under writes and faults; needs $ETCD and etcdctl", mirror)
	register("tokens", "P132 P71", "passwords are set and users deleted while a node is away, and their tokens are tried on every node", tokens)
}

func markers(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	l := c.load().switches(prefixes[:3])
	var done, repeats atomic.Int64
	l.clients(12, 20*time.Millisecond, func(*Node) {
		marker := receipt("x/")
		// The versions of the parts count how often writes were applied.
		txn := &pb.TxnRequest{Compare: []*pb.Compare{{Key: []byte(marker), TargetUnion: &pb.Compare_Version{}}},
			Success: []*pb.RequestOp{opPut(marker, nil), opPut(keyIn("y/", rand.IntN(100)), nil)}}
		t.expect(eventually(2*time.Minute, func() bool {
			r, err := pick(c.nodes).raw.Txn(within(pick([]float64{0.015, 0.03, 3})), txn)
			if err == nil && !r.Succeeded {
				repeats.Add(1)
			}
			return err == nil
		}), "P35", "a write fails for two minutes")
		done.Add(1)
	})
	recent := func(n *Node) error {
		p := pick(prefixes)
		_, err := n.kv.Range(within(10), &pb.RangeRequest{Key: []byte(p), RangeEnd: []byte(keyIn(p, 60)), Revision: int64(time.Since(epoch)-time.Second) / 128})
		return err
	}
	c.nodes[0].do("split", "y/")
	l.clients(4, 20*time.Millisecond, func(n *Node) { recent(n) })
	c.quickFaults(8)
	c.killAndStartAll(true)
	c.cut("c")
	sleep(3)
	t.expect(recent(c.n("c-1")) != nil, "P128", "a site that is cut off serves a read of a second ago")
	c.cut()
	l.stop()
	c.ready(c.nodes...)
	parts, err := c.nodes[0].raw.Range(within(20), &pb.RangeRequest{Key: []byte("y/"), RangeEnd: []byte("y0")})
	t.must(err)
	var applied int64
	for _, kv := range parts.Kvs {
		applied += kv.Version
	}
	t.logf("%d writes were applied %d times; %d retries found their marker", done.Load(), applied, repeats.Load())
	if t.expect(applied == done.Load(), "P127", "some were not applied exactly once"); repeats.Load() == 0 {
		t.stop("so this shows nothing")
	}
	c.nodes[0].forget("x/", "y0")
	c.verify()
}

func fencing(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	c.nodes[0].do("split", "y/")
	type write struct{ rev, holder int64 } // a holder is known by the revision at which it got the lock
	var mu sync.Mutex
	var writes []write
	var fenced atomic.Int64
	client := c.etcdClient()
	l := c.load().switches([]string{"x/", "y/"})
	l.clients(5, 20*time.Millisecond, func(*Node) {
		session, err := concurrency.NewSession(client, concurrency.WithTTL(2), concurrency.WithContext(within(20)))
		if err != nil {
			return
		}
		defer session.Close()
		mutex := concurrency.NewMutex(session, "x/lock")
		if mutex.Lock(within(15)) != nil {
			return
		}
		session.Orphan() // its lease is no longer renewed, but it writes until it is stopped
		for !l.done.Load() {
			r, err := client.Txn(within(2)).If(mutex.IsOwner()).Then(clientv3.OpPut("y/guarded", "")).Commit()
			if err != nil {
				sleep(0.05)
				continue
			}
			if !r.Succeeded {
				fenced.Add(1)
				return
			}
			mu.Lock()
			writes = append(writes, write{r.Header.Revision, mutex.Header().Revision})
			mu.Unlock()
		}
	})
	c.quickFaults(12)
	l.stop()
	slices.SortFunc(writes, func(a, b write) int { return int(a.rev - b.rev) })
	inTurn := func(t *T, writes []write) {
		for i := 1; i < len(writes); i++ {
			t.expect(writes[i].holder >= writes[i-1].holder, "P129", "%+v came after its successor's %+v", writes[i], writes[i-1])
		}
	}
	if t.logf("%d guarded writes; %d holders were stopped", len(writes), fenced.Load()); fenced.Load() < 2 {
		t.stop("so this shows nothing")
	}
	inTurn(t, writes)
	t.notices("a write by a former holder", func(t *T) { inTurn(t, append(writes, writes[0])) })
	c.nodes[0].forget("x/", "y0")
	c.verify()
}

func mirror(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	a, l := c.nodes[0], c.load().switches([]string{"y/"})
	a.do("split", keyIn("y/", 100))
	address, real := c.etcd()
	write := func(kv pb.KVClient) {
		i := rand.IntN(200)
		kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut(keyIn("y/", i), noise(100)), opDelete(keyIn("y/", (i+100)%200), "")}})
	}
	list := func(kv pb.KVClient) ([]*KV, error) {
		r, err := kv.Range(within(10), &pb.RangeRequest{Key: []byte("y/"), RangeEnd: []byte("y0")})
		return r.GetKvs(), err
	}
	var count int
	var odd []string
	same := func() bool {
		theirs, err := list(real)
		ours, err2 := list(a.raw)
		count, odd = len(ours), nil
		for name, both := range map[string][2][]*KV{"etcd": {theirs, ours}, "the store": {ours, theirs}} {
			for _, kv := range both[0] {
				if !slices.ContainsFunc(both[1], func(other *KV) bool { return bytes.Equal(kv.Key, other.Key) && bytes.Equal(kv.Value, other.Value) }) {
					odd = append(odd, fmt.Sprintf("%s in %s", kv.Key, name))
				}
			}
		}
		return errors.Join(err, err2) == nil && odd == nil
	}
	for range 200 {
		write(real)
	}
	t.expect(!same(), "the checker", "the stores agree before any copy")
	for _, way := range []struct {
		source, target pb.KVClient
		from, to       string
	}{{real, a.raw, address, a.client()}, {a.raw, real, a.client(), address}} {
		before, err := list(way.target)
		t.must(err)
		cmd, wait := launchOf("etcdctl", "", "--endpoints", way.from, "make-mirror", "--prefix", "y/", way.to)
		// The guide waits for the copy to begin, since a mirror misses the deletions before its snapshot.
		eventually(time.Minute, func() bool { now, err := list(way.target); return err == nil && differ(now, before, false) != "" })
		application := c.idle().clients(1, 200*time.Millisecond, func(*Node) { write(way.source) })
		for i := range 4 { // at other nodes, since the mirror has one address and exits at an error
			sleep(2)
			c.fault(c.nodes[1+i%2], i, 3)
		}
		application.stop()
		agree := eventually(time.Minute, same)
		cmd.Process.Kill()
		t.expect(agree, "P130", "the mirror from %s leaves %q unmatched: %v", way.from, odd, wait())
		t.logf("compared %d keys", count)
	}
	l.stop()
	a.forget("y/", "y0")
	c.verify()
}

func tokens(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	c.enableAuth(newRights(), func() {})
	r, l := newRights(), c.load()
	for i := range 6 {
		user := fmt.Sprint("user", i)
		c.addUser(user, authpb.Permission_READWRITE)
		token, users := c.login(user, user), c.idle()
		key, end := home(user)
		r.set(user, true, func() {})
		for _, n := range c.nodes {
			users.at(n, 50*time.Millisecond, func(n *Node) { users.wg.Go(func() { r.use(n, user, token, key, end, true) }) })
		}
		sleep(1)
		var away sync.WaitGroup
		away.Go(func() { c.fault(c.nodes[i%3], i/2, 5) })
		sleep(0.2)
		r.set(user, false, func() {
			auth := pb.NewAuthClient(c.nodes[(i+1)%3].conn)
			t.expect(eventually(time.Minute, func() bool {
				if i%2 == 0 {
					_, err := auth.UserChangePassword(within(20), &pb.AuthUserChangePasswordRequest{Name: user, Password: "another"})
					return err == nil
				}
				_, err := auth.UserDelete(within(20), &pb.AuthUserDeleteRequest{Name: user})
				return err == nil || says(err, "not found")
			}), "P35", "a change of %s fails for a minute", user)
		})
		away.Wait()
		if sleep(1); i%2 == 1 { // a namesake must not revive the token
			c.addUser(user, authpb.Permission_READWRITE)
		}
		sleep(1)
		users.stop()
	}
	l.stop()
	r.check(t)
	c.verify()
}
