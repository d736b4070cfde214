package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

func init() {
	register("watch", "P68 P69 P70", "watches move from node to node through kills, pauses, cuts, switches, splits, merges and a power cut", func(t *T) {
		watched(t.cluster("a,b,c", 1), func(c *Cluster, _ *Load) {
			c.faults(12)
			killAll(c.nodes...)
			c.startAll()
		})
	})
	register("watch-refill", "P68 P69 P70 P85", "the same in sites of two nodes, of which every one is wiped or drained in turn", func(t *T) {
		watched(t.cluster("a,b,c", 2, "--retention=20m"), func(c *Cluster, l *Load) {
			l.age = 10 * time.Minute
			c.faults(4)
			for _, n := range c.nodes[:4] {
				n.wipe()
				c.ready(n.start())
				n.settles("P10", "refilled", 2*time.Minute, func(g Group) bool { return len(g.Voters) >= 3 && !g.Switching })
				eventually(time.Minute, func() bool { return n.try("check").rc == 0 })
			}
			c.retire(c.nodes[4], c.nodes[0], false)
			c.retire(c.nodes[5], c.nodes[0], false)
		})
	})
	register("watch-compact", "P68 P69 P70", "the same in five sites, with a retention of 8 s and a Compact every 3 s", func(t *T) {
		watched(t.cluster("a,b,c,d,e", 1, "--retention=8s"), func(c *Cluster, l *Load) {
			c.nodes[0].do("policy", "set", "--prefix", "t/", "--sites", "a,b,d")
			l.clients(1, 3*time.Second, func(n *Node) {
				n.kv.Compact(within(10), &pb.CompactionRequest{Revision: c.history.lastAcked(time.Now().Add(-time.Second))})
			})
			c.faults(12)
		})
	})
	register("watch-clocks", "P68 P69 P70 P42", "the same while every wall clock jumps; needs amd64", func(t *T) {
		watched(t.cluster("a,b,c", 1), func(c *Cluster, _ *Load) {
			c.skewed = true
			for i := range 8 {
				for _, n := range c.nodes {
					n.setClock(time.Duration(rand.IntN(6000)-3000) * time.Millisecond)
				}
				sleep(3)
				c.fault(pick(c.nodes), i, 3)
				c.nodes[0].mustServe("P35", "after a fault", time.Minute)
			}
		})
	})
}

func (c *Cluster) startAll() {
	for _, n := range c.nodes {
		n.start()
	}
	c.ready(c.nodes...)
}

// faults applies that many, one at a time.
func (c *Cluster) faults(count int) {
	for i := range count {
		n := pick(c.inUse())
		c.fault(n, i, 0.3+rand.Float64()*5)
		n.mustServe("P35", "after a fault", time.Minute)
		sleep(2)
	}
}

func watched(c *Cluster, faults func(*Cluster, *Load)) {
	c.spread()
	first := c.nodes[0].put(receipt("b/"), nil)
	w := c.watchers()
	l := c.load()
	l.reshape()
	l.clients(1, 700*time.Millisecond, func(n *Node) {
		n.try("pin", "--prefix", pick(prefixes[:3]), "--protocol", pick([]string{"owner", "rowaa", "quorum"}), "--leader", pick(c.nodes).site)
	})
	sleep(3)
	faults(c, l)
	sleep(3)
	l.stop()
	w.replayFrom(first)
	w.stop()
	m := c.verify()
	w.check(m)
	w.plant(m)
}

// A Session is one watch on one stream, and all that it was sent.
type Session struct {
	node      string
	req       *pb.WatchCreateRequest
	created   time.Time
	start     int64 // the first revision that it is owed
	responses []*pb.WatchResponse
	cancelled *pb.WatchResponse
	end       time.Time
}

func (s *Session) String() string {
	return fmt.Sprintf("[watch at %s from %d: %v]", s.node, s.start, s.req)
}

// take records a response, and returns the revision from which the watch would be resumed, or 0 for the present.
func (s *Session) take(r *pb.WatchResponse) int64 {
	switch {
	case r.Canceled:
		s.cancelled = r
		return r.CompactRevision
	case r.Created:
		s.created, s.start = time.Now(), cmp.Or(s.start, r.Header.Revision+1)
	default:
		s.responses = append(s.responses, r)
	}
	return s.next()
}

func (s *Session) next() int64 {
	if len(s.responses) == 0 {
		return s.start
	}
	return max(s.start, s.responses[len(s.responses)-1].Header.Revision+1)
}

// Watchers each follow a range through a series of sessions, and resume where the last one ended.
type Watchers struct {
	c        *Cluster
	ctx      context.Context
	cancel   func()
	wg       sync.WaitGroup
	mu       sync.Mutex
	sessions []*Session
	next     map[string]*atomic.Int64
}

func (c *Cluster) watchers() *Watchers {
	w := &Watchers{c: c, next: map[string]*atomic.Int64{}}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	c.t.cleanups = append(c.t.cleanups, w.cancel)
	for i, span := range [][2]string{{"\x00", "\x00"}, {"\x00", "\x00"}, {"b/", "b0"}, {"g/", "g0"}, {"m/", "m0"}, {"g/k100", "t/k200"}, {"t/k007", ""}, {"b/k", "m/l"}} {
		for _, stay := range []time.Duration{2 * time.Second, time.Hour} {
			req := &pb.WatchCreateRequest{Key: []byte(span[0]), RangeEnd: []byte(span[1]), PrevKv: i%2 == 0, ProgressNotify: true}
			if i == 7 {
				req.Filters = []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}
			}
			w.follow(req, stay, nil)
		}
	}
	w.followByClient()
	return w
}

func (w *Watchers) position(name string) *atomic.Int64 {
	next := new(atomic.Int64)
	w.next[fmt.Sprint(len(w.next), " ", name)] = next
	return next
}

func (w *Watchers) keep(s *Session) {
	s.end = time.Now()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sessions = append(w.sessions, s)
}

// follow stays with a node for up to that long. Some that move on start afresh at the present.
func (w *Watchers) follow(req *pb.WatchCreateRequest, stay time.Duration, only *Node) {
	next := w.position(fmt.Sprint(req))
	next.Store(req.StartRevision)
	w.wg.Go(func() {
		for ; w.ctx.Err() == nil; sleep(0.05) {
			nodes := w.c.inUse()
			if len(nodes) == 0 {
				continue
			}
			n := cmp.Or(only, pick(nodes))
			s := &Session{node: n.name, req: proto.CloneOf(req)}
			if stay == time.Hour || rand.IntN(3) > 0 {
				s.start, s.req.StartRevision = next.Load(), next.Load()
			}
			ctx, cancel := context.WithTimeout(w.ctx, stay/2+rand.N(stay/2))
			stream, err := pb.NewWatchClient(n.conn).Watch(ctx)
			if err == nil {
				stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: s.req}})
				go func() {
					for sleep(0.5); stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}}) == nil; {
						sleep(0.7)
					}
				}()
				for s.cancelled == nil {
					r, err := stream.Recv()
					if err != nil {
						break
					}
					next.Store(s.take(r))
				}
				w.keep(s)
			}
			cancel()
		}
	})
}

// etcdClient is etcd's own, with every node as an endpoint.
func (c *Cluster) etcdClient(options ...grpc.DialOption) *clientv3.Client {
	config := clientv3.Config{Logger: zap.NewNop(), DialOptions: append(options, grpc.WithNoProxy())}
	for _, n := range c.all() {
		config.Endpoints = append(config.Endpoints, n.client())
	}
	client, err := clientv3.New(config)
	c.t.must(err)
	c.t.cleanups = append(c.t.cleanups, func() { client.Close() })
	return client
}

// followByClient leaves resuming to etcd's client, so that one session spans every fault.
func (w *Watchers) followByClient() {
	client, next := w.c.etcdClient(), w.position("clientv3")
	next.Store(w.c.history.lastAcked(time.Now()))
	w.wg.Go(func() {
		for ; w.ctx.Err() == nil; sleep(0.05) {
			s := &Session{node: "clientv3", start: next.Load(), req: &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: next.Load()}}
			for r := range client.Watch(w.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(s.start), clientv3.WithProgressNotify()) {
				if w.ctx.Err() == nil {
					next.Store(s.take(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: r.Header.Revision}, Events: r.Events, Canceled: r.Canceled, CompactRevision: r.CompactRevision, CancelReason: fmt.Sprint(r.Err())}))
				}
			}
			w.keep(s)
		}
	})
}

// replayFrom watches every key from that revision, at each node.
func (w *Watchers) replayFrom(rev int64) {
	for _, n := range w.c.inUse() {
		w.follow(&pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, PrevKv: true, StartRevision: rev}, time.Hour, n)
	}
}

// stop waits until every watcher has been told of the last acknowledged write.
func (w *Watchers) stop() {
	last, end := w.c.history.lastAcked(time.Now()), time.Now().Add(30*time.Second)
	for name, next := range w.next {
		reached := eventually(time.Until(end), func() bool { return next.Load() > last })
		w.c.t.expect(reached, "P70", "30 s after the last write, at %d, watcher %s is at %d", last, name, next.Load())
	}
	w.cancel()
	w.wg.Wait()
}

// changes lists the model's events in order of revision, and then of key.
func (m *Model) changes() (events []*mvccpb.Event) {
	for key, versions := range m.versions {
		for _, v := range versions {
			e := &mvccpb.Event{Kv: v, PrevKv: m.at(key, v.ModRevision-1)}
			if v.Version == 0 {
				e.Type, e.Kv = mvccpb.Event_DELETE, &KV{Key: []byte(key), ModRevision: v.ModRevision}
			}
			events = append(events, e)
		}
	}
	slices.SortFunc(events, func(a, b *mvccpb.Event) int {
		return cmp.Or(cmp.Compare(a.Kv.ModRevision, b.Kv.ModRevision), bytes.Compare(a.Kv.Key, b.Kv.Key))
	})
	return events
}

func (w *Watchers) check(m *Model) {
	changes, events, notices, cancelled := m.changes(), 0, 0, 0
	for _, s := range w.sessions {
		w.c.checkSession(w.c.t, s, changes)
		for _, r := range s.responses {
			events += len(r.Events)
			notices += 1 - min(1, len(r.Events))
		}
		if s.cancelled != nil {
			cancelled++
		}
	}
	w.c.t.logf("checked %d watches: %d events, %d notices of progress, %d cancelled", len(w.sessions), events, notices, cancelled)
}

func (s *Session) wants(e *mvccpb.Event) bool {
	k, from, to := string(e.Kv.Key), string(s.req.Key), string(s.req.RangeEnd)
	return (k == from || k > from && (to == "\x00" || k < to)) && (len(s.req.Filters) == 0 || e.Type == mvccpb.Event_DELETE)
}

// mayBeGone says whether a Compact at or above rev had been sent by then, or the retention had passed.
func (c *Cluster) mayBeGone(rev int64, then time.Time) bool {
	return then.Sub(timeOf(rev)) > c.retention-50*time.Millisecond ||
		slices.ContainsFunc(c.history.compacts, func(k *Call) bool { return k.began.Before(then) && k.rev >= rev })
}

// checkSession holds each response to having exactly the changes above the previous response's header, up to its own.
func (c *Cluster) checkSession(t *T, s *Session, changes []*mvccpb.Event) {
	if r := s.cancelled; r != nil {
		t.expect(s.next() > 0 && r.CompactRevision > s.next() && c.mayBeGone(r.CompactRevision-1, s.end), "P69", "%v is cancelled at %d: %v", s, s.next(), r)
	}
	if s.req.StartRevision == 0 && s.start > 0 {
		for _, call := range c.history.calls {
			if call.rev < s.start && call.began.After(s.created) && call.wrote() && slices.ContainsFunc(changes, func(e *mvccpb.Event) bool { return e.Kv.ModRevision == call.rev && s.wants(e) }) {
				t.broke("P68", "%v starts above a write that began after its creation: %v", s, call)
			}
		}
	}
	next := s.start
	for _, r := range s.responses {
		var want []*mvccpb.Event
		for i := sort.Search(len(changes), func(i int) bool { return changes[i].Kv.ModRevision >= next }); i < len(changes) && changes[i].Kv.ModRevision <= r.Header.Revision; i++ {
			if s.wants(changes[i]) {
				want = append(want, changes[i])
			}
		}
		if !t.expect(len(r.Events) == len(want), "P68", "%v has %d events from %d to %d, want %d: got %.400s, want %.400s", s, len(r.Events), next, r.Header.Revision, len(want), lazy{r.Events}, lazy{want}) {
			return
		}
		for i, e := range r.Events {
			w := &mvccpb.Event{Type: want[i].Type, Kv: want[i].Kv}
			if s.req.PrevKv && (e.PrevKv != nil || !c.mayBeGone(w.Kv.ModRevision, s.end)) {
				w.PrevKv = want[i].PrevKv
			}
			t.expect(proto.Equal(e, w), "P68", "%v has %v, want %v", s, e, w)
		}
		// etcd's client resumes after the last header, so one that goes back would have it repeat events.
		t.expect(r.Header.Revision+1 >= next, "P68", "%v is told %d, having reached %d", s, r.Header.Revision, next-1)
		next = max(next, r.Header.Revision+1)
	}
}

// lazy is formatted only if it is printed.
type lazy struct{ v any }

func (l lazy) String() string { return fmt.Sprint(l.v) }

func (w *Watchers) plant(m *Model) {
	rich := func(r *pb.WatchResponse) bool {
		return len(r.Events) > 1 && r.Events[0].PrevKv != nil && r.Events[0].Kv.ModRevision == r.Events[1].Kv.ModRevision
	}
	found := slices.IndexFunc(w.sessions, func(s *Session) bool { return s.req.StartRevision == 0 && slices.ContainsFunc(s.responses, rich) })
	if found < 0 {
		w.c.t.stop("no watch got a transaction's events")
	}
	good, changes := w.sessions[found], m.changes()
	for name, plant := range map[string]func(*Session, *pb.WatchResponse){
		"a missing event":     func(_ *Session, r *pb.WatchResponse) { r.Events = r.Events[1:] },
		"a repeated response": func(s *Session, r *pb.WatchResponse) { s.responses = append(s.responses, r) },
		"events out of order": func(_ *Session, r *pb.WatchResponse) { slices.Reverse(r.Events) },
		"a wrong value":       func(_ *Session, r *pb.WatchResponse) { r.Events[0].Kv.Value = []byte("wrong") },
		"a wrong prev_kv":     func(_ *Session, r *pb.WatchResponse) { r.Events[0].PrevKv.Version++ },
		"a revision in two responses": func(s *Session, r *pb.WatchResponse) {
			s.responses, r.Events = append(s.responses, &pb.WatchResponse{Header: r.Header, Events: r.Events[1:]}), r.Events[:1]
		},
		"an early notice of progress": func(s *Session, r *pb.WatchResponse) {
			s.responses, r.Events = append(s.responses, proto.CloneOf(r)), nil
		},
		"a notice that goes back": func(s *Session, r *pb.WatchResponse) {
			s.responses = append(s.responses, &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: r.Header.Revision - 1}})
		},
		"a late start": func(s *Session, _ *pb.WatchResponse) { s.responses, s.start = nil, 1<<52 },
		"a needless cancellation": func(s *Session, _ *pb.WatchResponse) {
			s.cancelled = &pb.WatchResponse{Canceled: true, CompactRevision: 1 << 52}
		},
	} {
		s, i := *good, slices.IndexFunc(good.responses, rich)
		s.responses, s.cancelled = append(slices.Clone(s.responses[:i]), proto.CloneOf(s.responses[i])), nil
		plant(&s, s.responses[i])
		w.c.t.notices(name, func(t *T) { w.c.checkSession(t, &s, changes) })
	}
}
