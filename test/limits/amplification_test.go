package limits

import (
	"math"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// These tests are of small requests with small answers, whose cost a node multiplies.

func get(r *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
}

// Only the values in an answer are counted, so no others may be fetched.
func TestValuesThatAreNotReturnedTakeNoMemory(t *testing.T) {
	big := key("big", 0)
	keep := put(big, nil)
	keep.GetRequestPut().IgnoreValue = true
	counts := widest(func(int) *pb.RequestOp { return get(&pb.RangeRequest{Key: big, CountOnly: true}) })
	counts.Success = append([]*pb.RequestOp{keep}, counts.Success...)
	for name, request := range map[string]*pb.TxnRequest{
		"filtered out": widest(func(int) *pb.RequestOp {
			return get(&pb.RangeRequest{Key: big, MinModRevision: math.MaxInt64})
		}),
		"kept by a put": counts,
	} {
		t.Run(name, func(t *testing.T) {
			s := startAlone(t)
			s.fill("big", 1, 1400<<10)
			// What is resident says little here: at any moment the node may touch all of its empty cache, for huge pages.
			allocated := func() float64 { return s.metric(0, "go_memstats_alloc_bytes_total") / (1 << 20) }
			before := allocated()
			_, err := s.Txn(t.Context(), request)
			if took, peak := allocated()-before, s.peakMiB(); err != nil || took > defaultMemoryMiB/8 || peak > defaultMemoryMiB {
				t.Errorf("the node allocated %.0f MiB, took %.0f in all, and answered %v", took, peak, err)
			}
		})
	}
}

// The lab fails a test whose node does not stop gracefully at its end.
func TestAnEndlessReadDoesNotHoldUpAShutdown(t *testing.T) {
	s := startAlone(t)
	s.fill("many", 200_000, 8)
	count := all("many")
	count.CountOnly = true
	before := s.metric(0, "process_cpu_seconds_total")
	go func() { _, _ = s.Txn(t.Context(), widest(func(int) *pb.RequestOp { return get(count) })) }()
	labtest.Eventually(t, time.Minute, "the scans are under way", func() bool {
		return s.metric(0, "process_cpu_seconds_total") > before+0.3
	})
}

// Each group of a write logs the whole tree, and the values that its ranges are compared with.
func TestAWriteThatWouldBeCopiedTooOftenIsRefused(t *testing.T) {
	s := startAlone(t)
	for i := range 50 {
		s.split(key("k", i))
	}
	compared := &pb.TxnRequest{Failure: []*pb.RequestOp{put(key("k", 0), nil)}, Compare: []*pb.Compare{{
		Key: all("k").Key, RangeEnd: all("k").RangeEnd,
		Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: make([]byte, 1400<<10)},
	}}}
	_, err := s.Txn(t.Context(), compared)
	expectRefusal(t, err, codes.InvalidArgument, "groups")
}

func TestARepeatedPageIsCountedAgain(t *testing.T) {
	const n = 12_000
	s := startAlone(t)
	s.fill("many", n, 8)
	head := &pb.RangeRequest{Key: key("many", 0), RangeEnd: all("many").RangeEnd, Limit: 1}
	for added := range 3 {
		response, err := s.Range(t.Context(), head)
		s.must(err)
		if response.Count != int64(n+added) {
			t.Errorf("the count is %d, want %d", response.Count, n+added)
		}
		_, err = s.Put(t.Context(), &pb.PutRequest{Key: key("many", n+added)})
		s.must(err)
	}
}
