package limits

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A watch that takes longer to read some changes than they took to write would never catch up.
func TestAWatchReadsHistoryAsFastAsItWasWritten(t *testing.T) {
	if labtest.MayFailUnderLoad(t, "watch.md", `to watch`) {
		return
	}
	const rows, rounds = 100_000, 3
	s, _ := startSmall(t)
	before, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("a")})
	s.must(err)
	began := time.Now()
	for range rounds {
		s.each(rows, 128, func(i int) *pb.RequestOp { return put(key("row", i*61_803%rows), make([]byte, 200)) }) // scattered
	}
	writing := time.Since(began)
	stream, err := pb.NewWatchClient(s.dial(0)).Watch(t.Context())
	s.must(err)
	create := &pb.WatchCreateRequest{Key: all("row").Key, RangeEnd: all("row").RangeEnd, StartRevision: before.Header.Revision, PrevKv: true}
	s.must(stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	for events := 0; events < rows*rounds; {
		response, err := stream.Recv()
		if s.must(err); response.Canceled {
			t.Fatal("it was cancelled:", response)
		}
		events += len(response.Events)
	}
	watching := time.Since(began) - writing
	if t.Log(writing, watching); watching > writing {
		t.Errorf("%d changes took %v to write, and %v to watch", rows*rounds, writing, watching)
	}
}
