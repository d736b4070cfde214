package etcd

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A watchStream is a Watch stream to either store. It checks what etcd guarantees of every stream, as it reads.
type watchStream struct {
	t         *testing.T
	stream    pb.Watch_WatchClient
	responses chan *pb.WatchResponse
	events    map[int64][]*mvccpb.Event // by watch
	told      map[int64]int64           // the revision up to which each open watch must have had everything
}

func openWatchStream(t *testing.T, address string) *watchStream {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	s := &watchStream{t: t, responses: make(chan *pb.WatchResponse), events: map[int64][]*mvccpb.Event{}, told: map[int64]int64{}}
	if s.stream, err = pb.NewWatchClient(conn).Watch(t.Context(), grpc.MaxCallRecvMsgSize(64<<20)); err != nil {
		t.Fatal(err)
	}
	go func() {
		defer close(s.responses)
		for response, err := s.stream.Recv(); err == nil; response, err = s.stream.Recv() {
			select {
			case s.responses <- response:
			case <-t.Context().Done():
			}
		}
	}()
	return s
}

func (s *watchStream) send(request proto.Message) {
	s.t.Helper()
	message := new(pb.WatchRequest)
	switch r := request.(type) {
	case *pb.WatchCreateRequest:
		message.RequestUnion = &pb.WatchRequest_CreateRequest{CreateRequest: r}
	case *pb.WatchCancelRequest:
		message.RequestUnion = &pb.WatchRequest_CancelRequest{CancelRequest: r}
	case *pb.WatchProgressRequest:
		message.RequestUnion = &pb.WatchRequest_ProgressRequest{ProgressRequest: r}
	}
	if err := s.stream.Send(message); err != nil {
		s.t.Fatal(err)
	}
}

// next returns nil if nothing comes in time.
func (s *watchStream) next(within time.Duration) *pb.WatchResponse {
	s.t.Helper()
	select {
	case r, open := <-s.responses:
		if !open {
			s.t.Fatal("the stream has ended")
		}
		s.check(r)
		return r
	case <-time.After(within):
		return nil
	}
}

func (s *watchStream) check(r *pb.WatchResponse) {
	s.t.Helper()
	switch told, open := s.told[r.WatchId]; {
	case r.Canceled:
		delete(s.told, r.WatchId)
	case r.Created:
		s.told[r.WatchId] = 0
	case len(r.Events) == 0:
		for id, told := range s.told {
			if id != r.WatchId && r.WatchId != -1 {
				continue
			}
			if s.told[id] = r.Header.Revision; r.Header.Revision < told {
				s.t.Fatalf("watch %d had reached %d, and got a notice of %d", id, told, r.Header.Revision)
			}
		}
	default:
		first, last := r.Events[0].Kv.ModRevision, r.Events[len(r.Events)-1].Kv.ModRevision
		sorted := slices.IsSortedFunc(r.Events, func(a, b *mvccpb.Event) int { return cmp.Compare(a.Kv.ModRevision, b.Kv.ModRevision) })
		if !open || first <= told || last > r.Header.Revision || !sorted {
			s.t.Fatalf("watch %d (open: %v) had reached %d, and got %.1000s", r.WatchId, open, told, oneLine(r))
		}
		if s.told[r.WatchId] = last; r.Fragment {
			s.told[r.WatchId]--
		}
		s.events[r.WatchId] = append(s.events[r.WatchId], r.Events...)
	}
}

func (s *watchStream) until(wanted func(*pb.WatchResponse) bool) *pb.WatchResponse {
	s.t.Helper()
	for deadline := time.Now().Add(timeout); ; {
		switch r := s.next(time.Until(deadline)); {
		case r == nil:
			s.t.Fatal("the response did not come")
		case wanted(r):
			return r
		}
	}
}

func isNotice(r *pb.WatchResponse) bool { return len(r.Events) == 0 && !r.Created && !r.Canceled }

func (s *watchStream) create(r *pb.WatchCreateRequest) *pb.WatchResponse {
	s.t.Helper()
	s.send(r)
	return s.until((*pb.WatchResponse).GetCreated)
}

// catchUp reads until every watch has had all its events up to a revision. etcd ignores a request for progress while
// any watch is behind, so it keeps asking.
func (s *watchStream) catchUp(revision int64) {
	s.t.Helper()
	deadline := time.Now().Add(timeout)
	for id := range s.told {
		for told, open := s.told[id]; open && told < revision; told, open = s.told[id] {
			if time.Now().After(deadline) {
				s.t.Fatalf("watch %d is at %d, and does not reach %d", id, told, revision)
			}
			if s.next(50*time.Millisecond) == nil {
				s.send(&pb.WatchProgressRequest{})
			}
		}
	}
}

func (g *generator) watch() *pb.WatchCreateRequest {
	r := &pb.WatchCreateRequest{PrevKv: g.oneIn(2), Fragment: g.oneIn(4), ProgressNotify: g.oneIn(4)}
	r.Key, r.RangeEnd = g.span()
	if g.oneIn(4) {
		r.WatchId = g.Int64N(60)
	}
	for g.oneIn(4) {
		r.Filters = append(r.Filters, pb.WatchCreateRequest_FilterType(g.enum(2)))
	}
	if r.StartRevision = g.sometimes(2); r.StartRevision == future {
		r.StartRevision = 1
	}
	return r
}

func (p *pair) expectSameMessage(what string, got, want proto.Message) {
	p.t.Helper()
	p.revisions.translateBack(got)
	anonymise(got)
	if anonymise(want); !proto.Equal(got, want) {
		p.t.Fatalf("seed %d: %s:\ngot:  %.4000s\nwant: %.4000s", *seed, what, oneLine(got), oneLine(want))
	}
}

// Random watches, from the present and the past, see random writes to keys whose groups have different leaders.
func TestWatchesAreTheSameAsEtcds(t *testing.T) {
	t.Parallel()
	s := startStore(t, 2, "genoa", "newark", "rotterdam")
	p := newPair(t, s.Nodes()[0].Client)
	g, ours, etcds := &p.generator, openWatchStream(t, s.Nodes()[0].Client), openWatchStream(t, p.etcdAddress)
	p.revisions.ours[0] -= int64(clock.Revisions(time.Second)) // that was a read's header, and the store was as empty before it
	all := &pb.WatchCreateRequest{RangeEnd: []byte{0}}
	p.expectSameMessage("watching all", ours.create(all), etcds.create(all))
	filters := make(map[int64][]pb.WatchCreateRequest_FilterType)
	for range 3 {
		g.chooseKeys()
		for i := range requestsPerRound {
			g.newest = p.revisions.newest()
			switch request := g.request(); {
			case i%10 == 0:
				want := g.watch()
				got := proto.CloneOf(want)
				got.StartRevision = p.revisions.toOurs(want.StartRevision)
				created := etcds.create(want)
				p.expectSameMessage(oneLine(want), ours.create(got), created)
				filters[created.WatchId] = want.Filters
			case request.ProtoReflect().Descriptor().Name() != "CompactionRequest": // which would race with the watches
				g.spareEtcd(request)
				p.expectSame(request, false)
			}
		}
		s.splitFurther(g)
		for _, prefix := range []string{"a", "b"} {
			s.pin(prefix, pick(g, protocols...), pick(g, s.Sites()...))
		}
		ours.catchUp(p.revisions.highest)
		etcds.catchUp(p.revisions.newest())
	}
	compared, net := 0, netEffects(etcds.events[0])
	for id := range etcds.told {
		got, want := ours.events[id], netEffects(etcds.events[id])
		if len(filters[id]) > 0 { // which may have left an operation that a later one of its transaction undid
			want = slices.DeleteFunc(want, func(e *mvccpb.Event) bool {
				i, found := slices.BinarySearchFunc(net, e, compareEvents)
				return !found || net[i].Type != e.Type
			})
		}
		if len(got) != len(want) {
			t.Errorf("watch %d had %d events, and etcd's had %d", id, len(got), len(want))
		}
		for i := range min(len(got), len(want)) {
			p.expectSameMessage(fmt.Sprint("event ", i, " of watch ", id), got[i], want[i])
		}
		compared += len(want)
		for _, stream := range []*watchStream{ours, etcds} {
			stream.send(&pb.WatchCancelRequest{WatchId: 1000}) // ignored
			stream.send(&pb.WatchCancelRequest{WatchId: id})
		}
		canceled := (*pb.WatchResponse).GetCanceled
		p.expectSameMessage("cancelling", ours.until(canceled), etcds.until(canceled))
	}
	if t.Logf("%d events", compared); compared < 1000 {
		t.Error("too few to tell")
	}
}

// Random requests seldom delete a key and put it again, since etcd allows that only after a delete to the end of the keys.
func TestKeysThatAreDeletedAndPutAtOnceAreTheSameAsEtcds(t *testing.T) {
	t.Parallel()
	s := startStore(t, 2, "genoa")
	p := newPair(t, s.Nodes()[0].Client)
	g, ours, etcds := &p.generator, openWatchStream(t, s.Nodes()[0].Client), openWatchStream(t, p.etcdAddress)
	all := &pb.WatchCreateRequest{RangeEnd: []byte{0}, PrevKv: true}
	p.expectSameMessage("watching the present", ours.create(all), etcds.create(all))
	g.chooseKeys()
	s.splitFurther(g)
	for range 100 {
		p.expectSame(&pb.PutRequest{Key: []byte(pick(g, g.keys...)), Value: g.value()}, false)
		p.expectSame(g.recreation(), false)
	}
	for stream, first := range map[*watchStream]int64{ours: p.revisions.ours[1], etcds: 2} {
		stream.create(&pb.WatchCreateRequest{RangeEnd: []byte{0}, PrevKv: true, StartRevision: first})
	}
	ours.catchUp(p.revisions.highest)
	etcds.catchUp(p.revisions.newest())
	for id := range int64(2) {
		got, want := ours.events[id], netEffects(etcds.events[id])
		if len(got) != len(want) || len(want) < 200 {
			t.Fatalf("watch %d had %d events, and etcd's had %d", id, len(got), len(want))
		}
		for i := range want {
			p.expectSameMessage(fmt.Sprint("event ", i, " of watch ", id), got[i], want[i])
		}
	}
}

// netEffects turns etcd's events, one for each operation, into one for each key that a transaction has changed, in order of key.
func netEffects(events []*mvccpb.Event) []*mvccpb.Event {
	events = slices.Clone(events)
	slices.Reverse(events)
	slices.SortStableFunc(events, compareEvents)
	return slices.CompactFunc(events, func(a, b *mvccpb.Event) bool { return compareEvents(a, b) == 0 })
}

func compareEvents(a, b *mvccpb.Event) int {
	return cmp.Or(cmp.Compare(a.Kv.ModRevision, b.Kv.ModRevision), bytes.Compare(a.Kv.Key, b.Kv.Key))
}

// A writer writes to either store, and returns the revisions.
type writer struct {
	t  *testing.T
	kv pb.KVClient
}

func (w writer) do(request proto.Message) int64 {
	w.t.Helper()
	response, err := send(w.t.Context(), w.kv, request, false)
	if err != nil {
		w.t.Fatal(err)
	}
	return response.GetHeader().Revision
}

func (w writer) put(size int, keys ...string) int64 {
	w.t.Helper()
	txn := new(pb.TxnRequest)
	for _, key := range keys {
		put := &pb.PutRequest{Key: []byte(key), Value: make([]byte, size)}
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	return w.do(txn)
}

// under returns a watch of the keys that start with a prefix, which ends in a slash.
func under(prefix string, start int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte(prefix), RangeEnd: []byte(strings.TrimSuffix(prefix, "/") + "0"), StartRevision: start}
}

// These are faults that etcd itself has had, so each is tried on both stores. Here every prefix is in two groups with
// different leaders, and the watches are on another node than the writes.
func TestWatchCorners(t *testing.T) {
	t.Parallel()
	corners := []struct {
		prefix string
		try    func(*testing.T, writer, func() *watchStream)
	}{
		{"notice/", noticeFollowsEvents},
		{"quiet/", quietWatchReportsProgress},
		{"future/", futureStart},
		{"cancel/", cancelBeforeCreated},
		{"large/", largeRevisions},
		{"slow/", slowWatcher},
		{"compacted/", watchFromCompacted},
	}
	s, etcd := startStore(t, 1, "genoa", "newark", "rotterdam"), runEtcd(t)
	for _, corner := range corners {
		s.split(corner.prefix + "b")
		s.pin(corner.prefix+"b", "owner", "rotterdam")
		for name, nodes := range map[string][2]string{"etcd": {etcd, etcd}, "ours": {s.Nodes()[0].Client, s.Nodes()[1].Client}} {
			if corner.prefix+name == "notice/etcd" {
				continue // etcd can confirm a watch ahead of an earlier notice, which then seems to cover it
			}
			if corner.prefix+name == "large/etcd" && labtest.Race() {
				continue // etcd measures a fragment again for each event, which race-built can take all the time allowed
			}
			t.Run(corner.prefix+name, func(t *testing.T) {
				corner.try(t, writer{t, dial(t, nodes[0])}, func() *watchStream { return openWatchStream(t, nodes[1]) })
			})
		}
	}
}

// etcd's issue 15220. The stream fails the test if an event follows a notice that covers it.
func noticeFollowsEvents(t *testing.T, w writer, open func() *watchStream) {
	first, last, s := w.put(1, "notice/a", "notice/b"), int64(0), open()
	for i := range 200 {
		if last = w.put(1, "notice/a", "notice/b"); i%50 == 25 {
			s.create(under("notice/", first))
		}
		s.send(&pb.WatchProgressRequest{})
	}
	s.catchUp(last)
	for id := range int64(4) {
		if len(s.events[id]) != 2*201 {
			t.Errorf("watch %d has reached the last write with %d events", id, len(s.events[id]))
		}
	}
}

// etcd's issue 17507.
func quietWatchReportsProgress(t *testing.T, w writer, open func() *watchStream) {
	s := open()
	s.create(under("quiet/", 0))
	written := w.put(1, "elsewhere")
	s.send(&pb.WatchProgressRequest{})
	if notice := s.until(isNotice); notice.WatchId != -1 || notice.Header.Revision < written {
		t.Errorf("after a write at %d, the notice is %s", written, oneLine(notice))
	}
}

func futureStart(t *testing.T, w writer, open func() *watchStream) {
	s := open()
	far, near := s.create(under("future/", 1<<53)), s.create(under("future/", w.put(1, "future/a")+1))
	if err := s.stream.CloseSend(); err != nil { // which ends no watch
		t.Fatal(err)
	}
	written := w.put(1, "future/b")
	s.until(func(r *pb.WatchResponse) bool { return r.WatchId == near.WatchId })
	if got := s.events[near.WatchId]; len(got) != 1 || got[0].Kv.ModRevision != written || len(s.events[far.WatchId]) > 0 {
		t.Errorf("after a write at %d, the events are %v", written, s.events)
	}
}

// A client that chooses its IDs need not wait for a watch to be created before it cancels it.
func cancelBeforeCreated(t *testing.T, _ writer, open func() *watchStream) {
	request, s := under("cancel/", 0), open()
	for request.WatchId = 1; request.WatchId <= 20; request.WatchId++ {
		s.send(request)
		s.send(&pb.WatchCancelRequest{WatchId: request.WatchId})
		if r := s.next(timeout); !r.GetCreated() || r.Canceled || r.WatchId != request.WatchId {
			t.Fatalf("the first response for watch %d is %v", request.WatchId, r)
		}
		if r := s.next(timeout); !r.GetCanceled() || r.Created || r.WatchId != request.WatchId {
			t.Fatalf("the second response for watch %d is %v", request.WatchId, r)
		}
	}
}

// etcd's issues 9294 and 19441. The delete is too large for tombstones, and for one message of the usual size.
func largeRevisions(t *testing.T, w writer, open func() *watchStream) {
	const puts, each = 40, 100
	for i := range puts {
		var keys []string
		for j := range each {
			keys = append(keys, fmt.Sprintf("large/%c%d-%d", 'a'+j%2, i, j))
		}
		w.put(2<<10, keys...)
	}
	request, s := under("large/", w.put(1, "elsewhere")), open()
	request.PrevKv = true
	whole := s.create(request).WatchId
	deleted := w.do(&pb.DeleteRangeRequest{Key: request.Key, RangeEnd: request.RangeEnd})
	if r := s.until(func(r *pb.WatchResponse) bool { return r.WatchId == whole }); len(r.Events) != puts*each || r.Fragment {
		t.Errorf("a watch that takes no fragments got %d events of the revision", len(r.Events))
	}
	request.Fragment, request.StartRevision = true, deleted
	parts := s.create(request).WatchId
	s.until(func(r *pb.WatchResponse) bool {
		if proto.Size(r) > 2<<20 {
			t.Errorf("a fragment has %d bytes", proto.Size(r))
		}
		return !r.Fragment
	})
	same := func(a, b *mvccpb.Event) bool { return proto.Equal(a, b) && len(a.PrevKv.GetValue()) == 2<<10 }
	if !slices.EqualFunc(s.events[parts], s.events[whole], same) {
		t.Errorf("the fragments have %d events, or other ones than the whole", len(s.events[parts]))
	}
}

// One stream reads nothing until far more has been written than a node keeps for it.
func slowWatcher(t *testing.T, w writer, open func() *watchStream) {
	const writes = 40
	slow, quick, last := open(), open(), w.put(1, "elsewhere")
	slow.create(under("slow/", last))
	quick.create(under("slow/", last))
	for range writes {
		last = w.put(400<<10, "slow/a", "slow/b")
		quick.until(func(r *pb.WatchResponse) bool { return r.Header.Revision == last })
	}
	if slow.catchUp(last); len(slow.events[0]) != 2*writes {
		t.Errorf("the slow watcher had %d events", len(slow.events[0]))
	}
}

// etcd's issue 18089.
func watchFromCompacted(t *testing.T, w writer, open func() *watchStream) {
	request, s := under("compacted/", w.put(1, "compacted/a", "compacted/b")), open()
	deleted := w.do(&pb.DeleteRangeRequest{Key: request.Key, RangeEnd: request.RangeEnd})
	w.do(&pb.CompactionRequest{Revision: deleted, Physical: true})
	below := s.create(request)
	if r := s.until((*pb.WatchResponse).GetCanceled); below.Canceled || r.WatchId != below.WatchId || r.CompactRevision != deleted {
		t.Errorf("a watch from below %d got %s, and then %s", deleted, oneLine(below), oneLine(r))
	}
	at := s.create(under("compacted/", deleted)).WatchId
	if s.catchUp(deleted); len(s.events[at]) != 2 || len(s.events[below.WatchId]) > 0 {
		t.Errorf("the events are %v", s.events)
	}
}
