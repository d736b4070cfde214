package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() {
	register("leases", "P96 P97 P98", "leases, a lock and an election through faults, switches, a kill of every node and a power cut", func(t *T) { leases(t, "a,b,c", nil) })
	register("leases-five", "P96 P97 P98", "the same in five sites", func(t *T) { leases(t, "a,b,c,d,e", nil) })
	register("leases-clocks", "P96 P97 P98 P42", "the same while wall clocks jump; needs amd64", func(t *T) { leases(t, "a,b,c", jumps) })
}

// leased are the prefixes of keys that have leases. The usual load does not reach them, and they are empty before its last read.
var leased = []string{"x0/", "x1/", "x2/", "x3/"}

// A Lease is what its client saw of one.
type Lease struct {
	id, ttl   int64
	keys      []string
	due       time.Time // its TTL after the sending of the last grant or renewal that succeeded
	revoking  time.Time // when a revocation was sent, if one was
	seenEnded time.Time // when the first answer came that showed it to have ended
	skewed    bool      // wall clocks jump, so a revision tells no time
	deleted   []int64   // the revision at which each key went
}

// A Hold is a time in which a client was sure that it had a lock, or led an election.
type Hold struct {
	lease    int64
	from, to time.Time
}

func grant(n *Node, ttl int64) *Lease {
	sent := time.Now()
	r, err := pb.NewLeaseClient(n.conn).LeaseGrant(within(3), &pb.LeaseGrantRequest{TTL: ttl})
	if err != nil {
		return nil
	}
	return &Lease{id: r.ID, ttl: r.TTL, skewed: n.c.skewed, due: sent.Add(time.Duration(r.TTL) * time.Second)}
}

// safe is the time until which the lease must have lasted.
func (e *Lease) safe() time.Time {
	if !e.revoking.IsZero() && e.revoking.Before(e.due) {
		return e.revoking
	}
	return e.due
}

func (e *Lease) ended() {
	if e.seenEnded.IsZero() {
		e.seenEnded = time.Now()
	}
}

func (e *Lease) renew(n *Node) {
	ctx, cancel := context.WithCancel(within(1.5))
	defer cancel()
	sent := time.Now()
	s, err := pb.NewLeaseClient(n.conn).LeaseKeepAlive(ctx)
	if err != nil {
		return
	}
	s.Send(&pb.LeaseKeepAliveRequest{ID: e.id})
	if r, err := s.Recv(); err == nil && r.TTL > 0 {
		e.due = sent.Add(time.Duration(r.TTL) * time.Second)
	} else if err == nil {
		e.ended()
	}
}

func (e *Lease) revoke(n *Node) bool {
	e.revoking = time.Now()
	_, err := pb.NewLeaseClient(n.conn).LeaseRevoke(within(3), &pb.LeaseRevokeRequest{ID: e.id})
	return err == nil
}

// live gives the lease keys in several groups, renews it, often at the last moment, and reads the keys until they have gone.
func (e *Lease) live(c *Cluster) bool {
	put, get := &pb.TxnRequest{}, &pb.TxnRequest{}
	for _, i := range rand.Perm(len(leased))[:2+rand.IntN(3)] {
		k := receipt(leased[i])
		op := opPut(k, nil)
		op.GetRequestPut().Lease = e.id
		e.keys, put.Success, get.Success = append(e.keys, k), append(put.Success, op), append(get.Success, opRange(&pb.RangeRequest{Key: []byte(k)}))
	}
	if _, err := pick(c.nodes).raw.Txn(within(3), put); err != nil {
		return false
	}
	for range rand.IntN(3) {
		time.Sleep(time.Duration(float64(time.Until(e.due)) * pick([]float64{rand.Float64(), 0.95 + rand.Float64()/5})))
		e.renew(pick(c.nodes))
	}
	revoked := rand.IntN(4) == 0 && e.revoke(pick(c.nodes))
	return c.t.expect(eventually(time.Minute, func() bool {
		r, err := pick(c.nodes).raw.Txn(within(1), get)
		if err != nil {
			return false
		}
		left := 0
		for _, one := range r.Responses {
			left += len(one.GetResponseRange().Kvs)
		}
		c.t.expect(left == 0 || left == len(e.keys) && !revoked, "P97", "%d keys are left at %d of %+v; revoked: %v", left, r.Header.Revision, e, revoked)
		if left == 0 {
			e.ended()
		}
		return left == 0
	}), "P97", "a lease has not ended after a minute: %+v", e)
}

func (e Lease) check(t *T) {
	t.expect(e.seenEnded.After(e.safe()), "P96", "it was seen to have ended %v early: %+v", e.safe().Sub(e.seenEnded), e)
	if t.expect(e.deleted[0] > 0 && slices.Min(e.deleted) == slices.Max(e.deleted), "P97", "its keys did not go at one revision: %+v", e) && !e.skewed {
		early := e.safe().Sub(timeOf(e.deleted[0]))
		t.expect(early < 5*time.Millisecond, "P96", "its keys were deleted %v early: %+v", early, e)
	}
}

// hold waits for a lock or an election. It then gives it up, revokes its lease, or lets that run out.
func (e *Lease) hold(g Gateway, service string) (h Hold, ok bool) {
	verbs := map[string][2]string{"lock": {"lock", "unlock"}, "election": {"campaign", "resign"}}[service]
	body, _ := json.Marshal(map[string]any{"name": []byte(leased[0] + service), "lease": fmt.Sprint(e.id)})
	body, err := g.post(within(6), "/v3/"+service+"/"+verbs[0], body)
	if err != nil {
		e.revoke(g.n)
		return h, false
	}
	h = Hold{e.id, time.Now(), e.due}
	sleep(0.05 + rand.Float64()/10)
	if now := time.Now(); now.Before(h.to) && (e.ttl > 2 || rand.IntN(3) > 0) {
		if h.to = now; rand.IntN(2) == 0 {
			var won map[string]json.RawMessage
			json.Unmarshal(body, &won)
			delete(won, "header")
			body, _ = json.Marshal(won)
			g.post(within(3), "/v3/"+service+"/"+verbs[1], body)
		}
		e.revoke(g.n)
	}
	return h, h.from.Before(h.to)
}

func oneHolder(t *T, holds []Hold) {
	slices.SortFunc(holds, func(a, b Hold) int { return a.from.Compare(b.from) })
	for i := 1; i < len(holds); i++ {
		t.expect(holds[i].from.After(holds[i-1].to), "P98", "two holders: %+v and %+v", holds[i-1], holds[i])
	}
}

func jumps(c *Cluster) {
	for i := range 8 {
		sleep(3)
		by := pick([]time.Duration{3 * time.Second, -3 * time.Second, time.Minute})
		for _, j := range rand.Perm(3)[:1+i%3] {
			if c.nodes[j].setClock(by); (c.nodes[j].clock() - by).Abs() > 2*time.Second {
				c.t.stop("%s's clock did not jump", c.nodes[j].name)
			}
		}
	}
}

func leases(t *T, sites string, skew func(*Cluster)) {
	c := t.cluster(sites, 1)
	c.skewed = skew != nil
	c.spread()
	gateways := map[*Node]Gateway{}
	for _, n := range c.nodes {
		gateways[n] = n.gateway(nil)
	}
	for _, p := range leased {
		c.nodes[0].do("split", p)
	}
	first := c.nodes[0].put(receipt("x/"), nil)
	var mu sync.Mutex
	var all []*Lease
	holds := map[string][]Hold{}
	l := c.load().switches(leased).clients(80, 100*time.Millisecond, func(n *Node) {
		if e := grant(n, 2+rand.Int64N(3)); e != nil && e.live(c) {
			mu.Lock()
			defer mu.Unlock()
			all = append(all, e)
		}
	})
	services := []string{"lock", "election"}
	for _, service := range services {
		l.clients(4, 50*time.Millisecond, func(n *Node) {
			if e := grant(n, pick([]int64{2, 5})); e != nil {
				if h, ok := e.hold(gateways[n], service); ok {
					mu.Lock()
					defer mu.Unlock()
					holds[service] = append(holds[service], h)
				}
			}
		})
	}
	if c.skewed {
		skew(c)
	}
	c.quickFaults(8)
	c.killAndStartAll(false)
	sleep(5)
	c.killAndStartAll(true)
	sleep(5)
	l.stop()

	via, span := c.nodes[0], &pb.RangeRequest{Key: []byte(leased[0]), RangeEnd: []byte("y")}
	t.expect(eventually(30*time.Second, func() bool {
		keys, err := via.raw.Range(within(5), span)
		list, err2 := pb.NewLeaseClient(via.conn).LeaseLeases(within(5), &pb.LeaseLeasesRequest{})
		return err == nil && err2 == nil && keys.Count == 0 && len(list.Leases) == 0
	}), "P97", "leases or their keys are left 30 s after the last renewal")
	last, deleted := via.put(receipt("x/"), nil), map[string]int64{}
	t.must(via.watchOnce(within(30), &pb.WatchCreateRequest{Key: []byte("x"), RangeEnd: span.RangeEnd, StartRevision: first}, func(w *pb.WatchResponse) bool {
		for _, e := range w.Events {
			if e.Kv.Version == 0 {
				deleted[string(e.Kv.Key)] = e.Kv.ModRevision
			}
		}
		return len(w.Events) == 0 || w.Events[len(w.Events)-1].Kv.ModRevision < last
	}))
	var late []time.Duration
	for _, e := range all {
		for _, k := range e.keys {
			e.deleted = append(e.deleted, deleted[k])
		}
		if e.check(t); e.revoking.IsZero() {
			late = append(late, e.seenEnded.Sub(e.due))
		}
	}
	if len(late) == 0 || len(holds) < len(services) {
		t.stop("no lease expired, or nobody won, so this shows nothing")
	}
	slices.Sort(late)
	t.logf("%d leases, of which %d were seen to expire, from %v to %v after their TTL, with a median of %v", len(all), len(late), late[0], late[len(late)-1], late[len(late)/2])
	for service, hs := range holds {
		t.logf("%d holders of the %s", len(hs), service)
		oneHolder(t, hs)
		t.notices("a second holder", func(t *T) { oneHolder(t, append(hs, hs[0])) })
	}
	early, torn := *all[0], *all[0]
	early.due, early.revoking = early.seenEnded.Add(time.Second), time.Time{}
	torn.deleted = append(slices.Clone(torn.deleted), torn.deleted[0]+1)
	t.notices("an early end", early.check)
	t.notices("keys that go at two revisions", torn.check)
	c.verify()
}
