package limits

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// gRPC drops, without freeing it, an answer whose stream is reset just as it is queued. It is a race, so this tries often.
func TestCancelledReadsGiveBackTheirMemory(t *testing.T) {
	labtest.UnderLoad(t)
	s, _ := startSmall(t)
	s.fill("big", 2, 1<<20)
	var readers sync.WaitGroup
	for range 16 {
		c := pb.NewKVClient(s.dial(0))
		readers.Go(func() {
			for began := time.Now(); time.Since(began) < 15*time.Second; {
				ctx, cancel := context.WithTimeout(t.Context(), rand.N(20*time.Millisecond))
				request := all("big")
				request.Limit = 1 + rand.Int64N(2)
				for stream, err := c.RangeStream(ctx, request); err == nil; {
					_, err = stream.Recv()
				}
				cancel()
			}
		})
	}
	readers.Wait()
	time.Sleep(3 * time.Second)
	if held := s.metric(0, "shapeshift_answer_memory_bytes"); held != 0 {
		t.Errorf("no request is open, and %.0f MiB are still held for answers", held/(1<<20))
	}
}
