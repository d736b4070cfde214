//go:build linux

package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	lockpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// requests returns the rows of gRPC, or of the JSON gateway.
func requests(through string) (rows []row) {
	add := func(name string, do func(*client)) { rows = append(rows, row{name: through + " " + name, do: do}) }
	add("get, 700 B", get(many, false))
	add("get, 400 kB", get(blobs, false))
	add("get, of the past", get(many, true))
	for _, t := range []table{few, many} {
		of := " of " + strconv.Itoa(t.keys)
		add("range, all"+of, scan(t, &pb.RangeRequest{}))
		add("range, keys only"+of, scan(t, &pb.RangeRequest{KeysOnly: true}))
		add("range, count"+of, scan(t, &pb.RangeRequest{CountOnly: true}))
		add("range, first 20"+of, scan(t, &pb.RangeRequest{Limit: 20}))
		add("range, last 20"+of, scan(t, &pb.RangeRequest{Limit: 20, SortOrder: pb.RangeRequest_DESCEND}))
		add("range, oldest 20"+of, scan(t, &pb.RangeRequest{Limit: 20, SortOrder: pb.RangeRequest_ASCEND, SortTarget: pb.RangeRequest_CREATE}))
		add("watch, replay all"+of, replay(t))
	}
	add("txn, 3 gets", gets(3, false))
	add("txn, 120 gets", gets(120, false))
	add("txn, 120 gets of the past", gets(120, true))
	add("put, 90 B", put(90))
	add("put, 400 kB", put(400_000))
	add("put, with a lease", putLeased)
	add("put, with prev_kv", replace)
	add("delete, 1 key", remove(1))
	add("delete, 2000 keys", remove(2000))
	add("txn, swap 1 key", swap(1))
	add("txn, swap 120 keys", swap(120))
	add("add, to one key", increment)
	add("watch, create", func(c *client) { c.briefly(func() { c.watch(c.own, 0, 1) }) })
	add("watch, put to 1 watcher", notify(1))
	if through == "grpc" { // etcd's gateway stops reading a body once it has answered
		add("watch, put to 200 watchers", notify(200))
	}
	add("lease, grant", func(c *client) { expect(c.grant() != 0, "an ID") })
	add("lease, renew", renew)
	add("lease, list 1 key", list(1))
	add("lease, list 2000 keys", list(2000))
	add("lease, revoke 1 key", revoke(1))
	add("lease, revoke 2000 keys", revoke(2000))
	add("lock, one each", lock(false))
	add("lock, one for all", lock(true))
	if *secure {
		add("login", func(c *client) {
			r := must(pb.NewAuthClient(c.conn).Authenticate(c.ctx, &pb.AuthenticateRequest{Name: user, Password: password}))
			expect(r.Token != "", "a token")
		})
	}
	return rows
}

// popular returns a number below n. The low ones are far more likely.
func popular(n int) int { return rand.N(1 + rand.N(1+rand.N(n))) }

func get(t table, past bool) func(*client) {
	return func(c *client) {
		i := popular(t.keys)
		request := &pb.RangeRequest{Key: []byte(t.key(i))}
		if past {
			request.Revision = c.past
		}
		r := must(c.kv.Range(c.ctx, request))
		expect(len(r.Kvs) == 1 && t.holds(i, r.Kvs[0]), "the key's value")
	}
}

func scan(t table, options *pb.RangeRequest) func(*client) {
	request := proto.CloneOf(options)
	request.Key, request.RangeEnd = []byte(t.prefix), prefixEnd(t.prefix)
	want := t.keys
	if request.Limit > 0 || request.CountOnly {
		want = int(request.Limit)
	}
	return func(c *client) {
		r := must(c.kv.Range(c.ctx, request))
		c.stop()
		expect(r.Count == int64(t.keys) && len(r.Kvs) == want, "every key counted, and those asked for")
		for i, kv := range r.Kvs {
			switch {
			case request.KeysOnly:
				expect(string(kv.Key) == t.key(i) && len(kv.Value) == 0, "the keys alone")
			case request.SortOrder == pb.RangeRequest_DESCEND:
				expect(t.holds(t.keys-1-i, kv), "the last records")
			case request.SortTarget == pb.RangeRequest_CREATE:
				n := must(strconv.Atoi(string(kv.Key[len(t.prefix):])))
				expect(n < 100 && t.holds(n, kv), "records of the first transaction")
			default:
				expect(t.holds(i, kv), "the first records")
			}
		}
	}
}

func gets(n int, past bool) func(*client) {
	return func(c *client) {
		request, asked := &pb.TxnRequest{}, make([]int, n)
		for i := range asked {
			asked[i] = popular(many.keys)
			request.Success = append(request.Success, getOp(many.key(asked[i])))
			if past {
				request.Success[i].GetRequestRange().Revision = c.past
			}
		}
		r := must(c.kv.Txn(c.ctx, request))
		expect(len(r.Responses) == n, "an answer to each get")
		for i, answer := range r.Responses {
			kvs := answer.GetResponseRange().Kvs
			expect(len(kvs) == 1 && many.holds(asked[i], kvs[0]), "each key's value")
		}
	}
}

func someValue(size int) []byte { return noise[rand.N(len(noise)-size):][:size] }

// put reads back one put in sixteen.
func put(size int) func(*client) {
	return func(c *client) {
		key, value := c.own+strconv.Itoa(popular(1000)), someValue(size)
		revision := c.put(key, value)
		c.stop()
		if c.round%16 == 0 {
			kvs := c.get(key).Kvs
			expect(len(kvs) == 1 && bytes.Equal(kvs[0].Value, value) && kvs[0].ModRevision == revision, "what was put")
		}
	}
}

// ownLease grants the client a lease with some keys, the first time. It then starts the clock.
func (c *client) ownLease(keys int) int64 {
	if c.lease == 0 {
		c.lease = c.grant()
		c.fill(table{c.own, keys, 90}, c.lease)
	}
	c.start()
	return c.lease
}

func putLeased(c *client) {
	key := c.own + strconv.Itoa(popular(1000))
	must(c.kv.Put(c.ctx, &pb.PutRequest{Key: []byte(key), Value: someValue(90), Lease: c.ownLease(0)}))
	c.stop()
	expect(c.round%16 > 0 || c.get(key).Kvs[0].Lease == c.lease, "the lease on the key")
}

func replace(c *client) {
	r := must(c.kv.Put(c.ctx, &pb.PutRequest{Key: []byte(c.own), Value: someValue(90), PrevKv: true}))
	expect(r.PrevKv.GetModRevision() == c.revision, "the last put's record")
	c.revision = r.Header.Revision
}

func remove(keys int) func(*client) {
	return func(c *client) {
		t := table{c.fresh(), keys, 90}
		c.fill(t, 0)
		request := &pb.DeleteRangeRequest{Key: []byte(t.key(0))}
		if keys > 1 {
			request.RangeEnd = prefixEnd(t.prefix)
		}
		c.start()
		expect(must(c.kv.DeleteRange(c.ctx, request)).Deleted == int64(keys), "every key deleted")
	}
}

func unchanged(key []byte, revision int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

func swap(keys int) func(*client) {
	return func(c *client) {
		request := &pb.TxnRequest{}
		for i := range keys {
			key := []byte(c.own + strconv.Itoa(i))
			request.Compare = append(request.Compare, unchanged(key, c.revision))
			request.Success = append(request.Success, putOp(&pb.PutRequest{Key: key, Value: someValue(90)}))
		}
		r := must(c.kv.Txn(c.ctx, request))
		expect(r.Succeeded, "the comparisons to hold")
		c.revision = r.Header.Revision
	}
}

// increment adds one to a key that all the clients share. etcd has no add, so there it compares and swaps.
func increment(c *client) {
	key := []byte(c.prefix)
	c.once.Do(func() {
		c.put(c.prefix, []byte("0"))
		c.check = func() {
			expect(string(c.get(c.prefix).Kvs[0].Value) == strconv.FormatInt(c.count.Load(), 10), "every add counted once")
		}
	})
	c.count.Add(1)
	c.start()
	if !c.IsEtcd() {
		must(c.kv.Put(c.ctx, &pb.PutRequest{Key: key, Value: []byte("add 1 min 0"), IgnoreValue: true}))
		return
	}
	for read := c.get(c.prefix); ; {
		next := strconv.Itoa(must(strconv.Atoi(string(read.Kvs[0].Value))) + 1)
		r := must(c.kv.Txn(c.ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{unchanged(key, read.Kvs[0].ModRevision)},
			Success: []*pb.RequestOp{putOp(&pb.PutRequest{Key: key, Value: []byte(next)})},
			Failure: []*pb.RequestOp{getOp(c.prefix)},
		}))
		if r.Succeeded {
			return
		}
		read = r.Responses[0].GetResponseRange()
	}
}

// briefly ends the streams that do opens.
func (c *client) briefly(do func()) {
	outer := c.ctx
	ctx, cancel := context.WithCancel(outer)
	defer cancel()
	c.ctx = ctx
	do()
	c.ctx = outer
}

// watch creates some watches of a prefix, on one stream.
func (c *client) watch(prefix string, from int64, watchers int) pb.Watch_WatchClient {
	stream := must(c.watches.Watch(c.ctx, grpc.MaxCallRecvMsgSize(1<<30)))
	create := &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: prefixEnd(prefix), StartRevision: from}
	for range watchers {
		check(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	}
	for range watchers {
		r := must(stream.Recv())
		expect(r.Created && !r.Canceled, "a new watch, not "+r.CancelReason)
	}
	return stream
}

func replay(t table) func(*client) {
	return func(c *client) {
		c.briefly(func() {
			stream := c.watch(t.prefix, c.loaded[t]+1, 1)
			for i := 0; i < t.keys; {
				r := must(stream.Recv())
				expect(!r.Canceled, "the watch to last, not "+r.CancelReason)
				for _, event := range r.Events {
					expect(t.holds(i, event.Kv), "every put, in order")
					i++
				}
			}
		})
	}
}

func notify(watchers int) func(*client) {
	return func(c *client) {
		if c.watching == nil {
			c.watching = c.watch(c.own, 0, watchers)
		}
		c.start()
		revision := c.put(c.own, someValue(90))
		for seen := 0; seen < watchers; {
			for _, event := range must(c.watching.Recv()).Events {
				expect(event.Kv.ModRevision == revision, "the put's event")
				seen++
			}
		}
	}
}

// renew renews a lease of ten seconds, on a stream of its own, as KeepAliveOnce does.
func renew(c *client) {
	if c.lease == 0 {
		c.lease = must(c.leases.LeaseGrant(c.ctx, &pb.LeaseGrantRequest{TTL: 10})).ID
	}
	c.start()
	c.briefly(func() {
		stream := must(c.leases.LeaseKeepAlive(c.ctx))
		check(stream.Send(&pb.LeaseKeepAliveRequest{ID: c.lease}))
		expect(must(stream.Recv()).TTL == 10, "the whole time to live")
	})
}

func list(keys int) func(*client) {
	return func(c *client) {
		r := must(c.leases.LeaseTimeToLive(c.ctx, &pb.LeaseTimeToLiveRequest{ID: c.ownLease(keys), Keys: true}))
		expect(r.TTL > 0 && len(r.Keys) == keys, "the lease's keys")
	}
}

func revoke(keys int) func(*client) {
	return func(c *client) {
		t, lease := table{c.fresh(), keys, 90}, c.grant()
		c.fill(t, lease)
		c.start()
		must(c.leases.LeaseRevoke(c.ctx, &pb.LeaseRevokeRequest{ID: lease}))
		c.stop()
		left := must(c.kv.Range(c.ctx, &pb.RangeRequest{Key: []byte(t.prefix), RangeEnd: prefixEnd(t.prefix), CountOnly: true}))
		expect(left.Count == 0, "the lease's keys deleted")
	}
}

func lock(shared bool) func(*client) {
	return func(c *client) {
		name := c.own
		if shared {
			name = c.prefix
		}
		r := must(c.locks.Lock(c.ctx, &lockpb.LockRequest{Name: []byte(name + "lock"), Lease: c.ownLease(0)}))
		if shared {
			expect(c.count.Swap(r.Header.Revision) < r.Header.Revision, "each holder after the one before")
		}
		must(c.locks.Unlock(c.ctx, &lockpb.UnlockRequest{Key: r.Key}))
	}
}
