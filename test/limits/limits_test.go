package limits

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// defaultMemoryMiB is the limit of a test's node that is given none.
const defaultMemoryMiB = 2048

func expectRefusal(t *testing.T, err error, code codes.Code, text string) {
	t.Helper()
	if status.Code(err) != code || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want %v: %s", err, code, text)
	}
}

func TestACostlyTransactionIsRefusedInEveryGroup(t *testing.T) {
	s := startAlone(t)
	s.split([]byte("z"))
	s.fill("many", 40_000, 8)
	s.fill("some", 5_000, 8)
	s.fill("big", 40, 1<<20)
	keepValues := new(pb.TxnRequest)
	for i := range 40 {
		op := put(key("big", i), nil)
		op.GetRequestPut().IgnoreValue = true
		keepValues.Success = append(keepValues.Success, op)
	}
	keepValues.Success = append(keepValues.Success, put(key("z", 0), nil))
	for _, request := range []*pb.TxnRequest{
		compareAll("many", 128, key("own", 0)), compareAll("many", 128, key("z", 0)), keepValues,
	} {
		_, err := s.Txn(t.Context(), request)
		expectRefusal(t, err, codes.ResourceExhausted, "too many keys or values")
	}
	if written := s.count(all("own")) + s.count(all("z")); written > 0 {
		t.Errorf("%d keys were written", written)
	}

	onlyReads := compareAll("many", 128, nil)
	onlyReads.Success = nil
	for _, request := range []*pb.TxnRequest{
		compareAll("some", 128, key("own", 0)), compareAll("many", 1, key("z", 0)), onlyReads,
	} {
		if response, err := s.Txn(t.Context(), request); !response.GetSucceeded() {
			t.Errorf("a transaction within the budget gave %v, %v", response, err)
		}
	}
}

func TestAWriteWhoseAnswerIsTooLargeChangesNothing(t *testing.T) {
	s := startAlone(t)
	s.fill("big", 60, 1<<20)
	big := all("big")
	_, err := s.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: big.Key, RangeEnd: big.RangeEnd, PrevKv: true})
	expectRefusal(t, err, codes.ResourceExhausted, "too large")
	if left := s.count(big); left != 60 {
		t.Fatalf("%d of 60 keys are left", left)
	}

	nested := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: big}}}}
	_, err = s.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{put(key("own", 0), nil), nest(nested)}})
	expectRefusal(t, err, codes.ResourceExhausted, "too large")
	if s.count(all("own")) > 0 {
		t.Error("the put beside the range was applied")
	}

	half, err := s.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: big.Key, RangeEnd: key("big", 30), PrevKv: true})
	if len(half.GetPrevKvs()) != 30 {
		t.Errorf("deleting half gave %d records, and %v", len(half.GetPrevKvs()), err)
	}
}

func TestKeysHaveALimit(t *testing.T) {
	s := startAlone(t)
	longest := bytes.Repeat([]byte("k"), 8<<10)
	_, err := s.Put(t.Context(), &pb.PutRequest{Key: longest})
	s.must(err)
	tooLong := bytes.Repeat([]byte("k"), 700<<10)
	_, err = s.Put(t.Context(), &pb.PutRequest{Key: tooLong})
	expectRefusal(t, err, codes.InvalidArgument, "at most 8192 bytes")
	below := s.count(&pb.RangeRequest{Key: longest, RangeEnd: tooLong})
	above := s.count(&pb.RangeRequest{Key: tooLong, RangeEnd: []byte("l")})
	if below != 1 || above != 0 {
		t.Errorf("a long bound has %d keys below it and %d above, want 1 and 0", below, above)
	}
}

func TestUnreadAnswersStayWithinMemory(t *testing.T) {
	s := startAlone(t)
	s.fill("big", 40, 1<<20)
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	for range 4 {
		s.ignore(ctx, 0, all("big"), 20)
		s.ignore(ctx, 0, &pb.RangeRequest{Key: key("big", 0)}, 200)
	}
	// Other clients are still served, whatever their answers' size.
	var readers errgroup.Group
	for range 4 {
		readers.Go(func() error {
			_, err := s.Range(t.Context(), &pb.RangeRequest{Key: key("big", 1)})
			if err == nil {
				_, err = s.Range(t.Context(), all("big"))
			}
			return err
		})
	}
	s.must(readers.Wait())
	if peak := s.peakMiB(); peak > defaultMemoryMiB {
		t.Fatalf("the node took %.0f MiB", peak)
	}
	leave()
	labtest.Eventually(t, time.Minute, "all the memory is given back", func() bool {
		return s.metric(0, "shapeshift_answer_memory_bytes") == 0
	})
}

func TestScansEndWhenTheirClientLeaves(t *testing.T) {
	const scans = 1000
	s := startAlone(t)
	s.fill("many", 200_000, 8)
	newest := all("many") // a count would be remembered, but this must pass every key each time
	newest.SortTarget, newest.SortOrder, newest.Limit = pb.RangeRequest_MOD, pb.RangeRequest_DESCEND, 1
	scan := func() {
		_, err := s.Range(t.Context(), newest)
		s.must(err)
	}
	each := s.cpu(func() {
		for range 10 {
			scan()
		}
	}) / 10

	ctx, leave := context.WithCancel(t.Context())
	s.ignore(ctx, 0, newest, scans)
	labtest.Eventually(t, time.Minute, "the scans are queued", func() bool {
		return s.metric(0, "shapeshift_requests_in_flight") >= scans/2
	})
	leave()
	// Scans are served in order, so this one ends after all those that were left.
	if after := s.cpu(scan); after > each*scans/8 {
		t.Errorf("the node made about %.0f more scans", after/each)
	}
}

func TestPagingIsLinear(t *testing.T) {
	const n, limit = 200_000, 500
	s := startAlone(t)
	for i := n / 2; i < n; i += n / 40 { // one large group, and twenty small ones
		s.split(key("many", i))
	}
	s.fill("many", n, 8)
	first, err := s.Range(t.Context(), &pb.RangeRequest{Key: key("many", n-1)})
	s.must(err)
	pass := s.cpu(func() { s.page("many", n, n, 0, s) })

	other := pb.NewKVClient(s.dial(0))
	for name, page := range map[string]func(){
		"at a revision":      func() { s.page("many", n, limit, first.Header.Revision, s) },
		"at the latest":      func() { s.page("many", n, limit, 0, s) },
		"on two connections": func() { s.page("many", n, limit, 0, s, other) },
	} {
		// Counting the rest for each page would take about a hundred passes.
		if took := s.cpu(page); took > 20*pass {
			t.Errorf("paging %s cost as much as reading it all %.0f times", name, took/pass)
		} else {
			t.Logf("paging %s cost %.1f passes", name, took/pass)
		}
	}
}

func TestEveryPageCountsTheWritesBeforeIt(t *testing.T) {
	const n, limit = 60_000, 250
	s, rng := startAlone(t), rand.New(rand.NewPCG(3, 4))
	s.split(key("many", n/2))
	s.fill("many", n, 8)
	present := slices.Repeat([]bool{true}, n)
	for from := 0; from < n/2; from += limit {
		// A key in each group is put or deleted by one transaction, and sometimes a range goes too.
		write := new(pb.TxnRequest)
		for _, i := range []int{rng.IntN(n / 2), n/2 + rng.IntN(n/2)} {
			op := remove(key("many", i))
			if present[i] = rng.IntN(2) == 0; present[i] {
				op = put(key("many", i), nil)
			}
			write.Success = append(write.Success, op)
		}
		_, err := s.Txn(t.Context(), write)
		s.must(err)
		if i := rng.IntN(4 * n); i+100 < n {
			_, err = s.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: key("many", i), RangeEnd: key("many", i+100)})
			s.must(err)
			clear(present[i : i+100])
		}
		got, err := s.Range(t.Context(), &pb.RangeRequest{Key: key("many", from), RangeEnd: all("many").RangeEnd, Limit: limit})
		s.must(err)
		want := len(slices.DeleteFunc(slices.Clone(present[from:]), func(is bool) bool { return !is }))
		if got.Count != int64(want) || len(got.Kvs) != limit || !got.More {
			t.Fatalf("from key %d: got %d of %d, want %d of %d", from, len(got.Kvs), got.Count, limit, want)
		}
	}
}

// A page is first read from only some of its groups. Here they are of all sizes, and many are empty.
func TestPagesAgreeWithTheWholeRange(t *testing.T) {
	s, rng := start(t, time.Millisecond, []string{"genoa"}), rand.New(rand.NewPCG(1, 2))
	const groups, apart = 40, 1000
	for g := range groups {
		s.split(key("k", g*apart))
		size := []int{0, 0, 1, 30, 600}[rng.IntN(5)]
		s.each(size, 128, func(i int) *pb.RequestOp { return put(key("k", g*apart+i), nil) })
	}
	whole, err := s.Range(t.Context(), all("k"))
	s.must(err)
	for range 200 {
		from := rng.IntN(len(whole.Kvs))
		request := &pb.RangeRequest{Key: whole.Kvs[from].Key, RangeEnd: all("k").RangeEnd}
		request.Limit = []int64{1, 300, 600, 601, 2000}[rng.IntN(5)]
		request.Revision = int64(rng.IntN(2)) * whole.Header.Revision
		request.MinModRevision = int64(rng.IntN(3)/2) * whole.Kvs[rng.IntN(len(whole.Kvs))].ModRevision
		want := &pb.RangeResponse{Count: int64(len(whole.Kvs) - from)}
		for _, record := range whole.Kvs[from:] {
			if record.ModRevision >= request.MinModRevision {
				want.Kvs = append(want.Kvs, record)
			}
		}
		if want.More = len(want.Kvs) > int(request.Limit); want.More {
			want.Kvs = want.Kvs[:request.Limit]
		}
		got, err := s.Range(t.Context(), request)
		s.must(err)
		if want.Header = got.Header; !proto.Equal(got, want) {
			t.Fatalf("%v: got %d of %d, more = %v; want %d of %d, more = %v",
				request, len(got.Kvs), got.Count, got.More, len(want.Kvs), want.Count, want.More)
		}
	}
}

// A few records need no rehearsal, so their size is found out only after the write.
func TestAWriteGetsAFewLargeRecords(t *testing.T) {
	s := startAlone(t)
	s.fill("big", 8, 1<<20)
	request := new(pb.TxnRequest)
	for i := range 8 {
		request.Success = append(request.Success, remove(key("big", i)))
		request.Success[i].GetRequestDeleteRange().PrevKv = true
	}
	response, err := s.Txn(t.Context(), request)
	if size := proto.Size(response); err != nil || size < 8<<20 {
		t.Errorf("got %d bytes, and %v", size, err)
	}
}

func TestAFloodOfLargeWritesWaitsInItsClient(t *testing.T) {
	s := startAlone(t)
	request := &pb.PutRequest{Key: []byte("k"), Value: make([]byte, 1<<20), Lease: 1} // fails, and so fills no disk
	var writers errgroup.Group
	for range 500 {
		writers.Go(func() error {
			if _, err := s.Put(t.Context(), request); status.Code(err) != codes.NotFound {
				return err
			}
			return nil
		})
	}
	s.must(writers.Wait()) // none overran the bounds that all clients share
}
