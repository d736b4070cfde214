package limits

import (
	"context"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// In the store as it is before a write, a limit or a filter can choose other records than it will
// once the transaction's own writes have been made. Nothing else is running, so the write must be answered or refused.
func TestAWriteThatChangesWhatItReadsIsAnsweredOrRefused(t *testing.T) {
	expect := func(t *testing.T, err error, applied bool) {
		t.Helper()
		if refused := status.Code(err) == codes.ResourceExhausted; err != nil && !refused || applied == refused {
			t.Errorf("the client got %v; the write was applied: %v", err, applied)
		}
	}

	t.Run("a delete uncovers larger records", func(t *testing.T) {
		s := startAlone(t)
		s.fill("queue/a", 60, 8)
		s.fill("queue/b", 60, 1<<20)
		done, next := all("queue/a"), all("queue")
		next.Limit = 60
		drop := remove(done.Key)
		drop.GetRequestDeleteRange().RangeEnd = done.RangeEnd
		_, err := s.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{drop, get(next)}})
		expect(t, err, s.count(done) == 0)
	})

	t.Run("puts that keep their values pass a filter", func(t *testing.T) {
		s := startAlone(t)
		s.fill("big", 30, 1<<20)
		now, err := s.Range(t.Context(), &pb.RangeRequest{Key: key("own", 0)})
		s.must(err)
		touched := all("big")
		touched.MinModRevision = now.Header.Revision + 1
		request := &pb.TxnRequest{Success: []*pb.RequestOp{put(key("own", 0), nil)}}
		for i := range 30 {
			touch := put(key("big", i), nil)
			touch.GetRequestPut().IgnoreValue = true
			request.Success = append(request.Success, touch)
		}
		request.Success = append(request.Success, get(touched), get(touched))
		_, err = s.Txn(t.Context(), request)
		expect(t, err, s.count(all("own")) == 1)
	})
}

// Its rehearsal is a read, and reads share revisions.
func TestADeleteThatFindsNothingHasARevisionOfItsOwn(t *testing.T) {
	s := startAlone(t)
	nothing, revisions := all("none"), make([]int64, 2048)
	var clients sync.WaitGroup
	for first := range 32 {
		clients.Go(func() {
			for i := first; i < len(revisions); i += 32 {
				deleted, err := s.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: nothing.Key, RangeEnd: nothing.RangeEnd, PrevKv: true})
				if err != nil {
					t.Error(err)
					return
				}
				revisions[i] = deleted.Header.Revision
			}
		})
	}
	clients.Wait()
	if distinct := len(slices.Compact(slices.Sorted(slices.Values(revisions)))); distinct != len(revisions) {
		t.Errorf("%d deletes have %d revisions", len(revisions), distinct)
	}
}

// Both branches write, and one would return too much. Another client keeps changing which is taken.
func TestAWriteThatIsSentDownAnotherBranchIsAnsweredOrRefused(t *testing.T) {
	s := startAlone(t)
	s.fill("big", 60, 1<<20)
	flag := key("flag", 0)
	flipping, stop := context.WithCancel(t.Context())
	var flipper sync.WaitGroup
	defer flipper.Wait()
	defer stop()
	flipper.Go(func() {
		for i := 0; flipping.Err() == nil; i++ {
			_, _ = s.Put(flipping, &pb.PutRequest{Key: flag, Value: []byte{byte(i % 2)}})
		}
	})
	answered := 0
	for i := range 100 {
		own := key("own", i)
		_, err := s.Txn(t.Context(), &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: flag, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte{1}}}},
			Success: []*pb.RequestOp{put(own, nil), get(all("big"))},
			Failure: []*pb.RequestOp{put(own, nil)},
		})
		applied := s.count(&pb.RangeRequest{Key: own}) == 1
		if refused := status.Code(err) == codes.ResourceExhausted; err != nil && !refused || applied == refused {
			t.Fatalf("the client got %v; the write was applied: %v", err, applied)
		}
		if err == nil {
			answered++
		}
	}
	if answered == 0 {
		t.Error("the small branch was never answered")
	}
}
