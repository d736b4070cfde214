package limits

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

const scatteredRounds = 3

// writeScattered writes some rows scatteredRounds times, and returns a revision from before that.
func (s *store) writeScattered(rows, valueBytes int) int64 {
	before, err := s.Put(s.tb.Context(), &pb.PutRequest{Key: []byte("a")})
	s.must(err)
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for range scatteredRounds {
		s.each(rows, 128, func(i int) *pb.RequestOp {
			return put(key("row", i*61_803%rows), noise[rand.IntN(len(noise)-valueBytes):][:valueBytes])
		})
	}
	return before.Header.Revision
}

// watchHistory reads so many of their events.
func (s *store) watchHistory(from int64, events int, previous bool) {
	ctx, cancel := context.WithCancel(s.tb.Context())
	defer cancel()
	stream, err := pb.NewWatchClient(s.dial(0)).Watch(ctx)
	s.must(err)
	create := &pb.WatchCreateRequest{Key: all("row").Key, RangeEnd: all("row").RangeEnd, StartRevision: from, PrevKv: previous}
	s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	for events > 0 {
		response, err := stream.Recv()
		if s.must(err); response.Canceled {
			s.tb.Fatal("it was cancelled:", response)
		}
		events -= len(response.Events)
	}
}

// A watch that takes longer to read some changes than they took to write would never catch up.
func TestAWatchReadsHistoryAsFastAsItWasWritten(t *testing.T) {
	if labtest.MayFailUnderLoad(t, "catching-up-a-watch.md", `to watch`) {
		return
	}
	const rows = 100_000
	s, _ := startSmall(t)
	began := time.Now()
	from := s.writeScattered(rows, 200)
	writing := time.Since(began)
	s.watchHistory(from, rows*scatteredRounds, true)
	watching := time.Since(began) - writing
	if t.Log(writing, watching); watching > writing {
		t.Errorf("%d changes took %v to write, and %v to watch", rows*scatteredRounds, writing, watching)
	}
}
