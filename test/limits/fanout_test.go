package limits

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// These tests are of small requests that each become many parts.

func (s *store) now() int64 {
	response, err := s.Put(s.tb.Context(), &pb.PutRequest{Key: []byte("a")})
	s.must(err)
	return response.Header.Revision
}

func TestAFloodOfCompactionsHoldsUpNobody(t *testing.T) {
	labtest.UnderLoad(t)
	s, _ := startSmall(t)
	s.splitInto(300)
	var revision atomic.Int64
	revision.Store(s.now())
	s.expectHarmless(20*time.Second, smallRequests, s.flood(1, 2000, func(ctx context.Context, c pb.KVClient) error {
		_, err := c.Compact(ctx, &pb.CompactionRequest{Revision: revision.Add(1)})
		return err
	}))
}

func TestAFloodOfRequestsThatAreNotQuiteWideHoldsUpNobody(t *testing.T) {
	labtest.Alone(t)
	const parts, n = 60, 8000
	t.Run("deletes", func(t *testing.T) {
		s, _ := startSmall(t)
		s.splitInto(parts)
		s.expectHarmless(20*time.Second, smallRequests, s.flood(1, n, func(ctx context.Context, c pb.KVClient) error {
			_, err := c.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: all("g").Key, RangeEnd: all("g").RangeEnd})
			return err
		}))
	})
	t.Run("gets", func(t *testing.T) {
		s, _ := startSmall(t)
		s.splitInto(parts)
		request := new(pb.TxnRequest)
		for i := range parts {
			request.Success = append(request.Success, get(&pb.RangeRequest{Key: key("g", i)}))
		}
		s.expectHarmless(20*time.Second, smallRequests, s.flood(1, n, sendTxn(request)))
	})
	t.Run("gets-at-a-revision", func(t *testing.T) { // in one group, but each is a job of its own
		s, _ := startSmall(t)
		request, revision := new(pb.TxnRequest), s.now()
		for i := range parts {
			request.Success = append(request.Success, get(&pb.RangeRequest{Key: key("a", i), Revision: revision}))
		}
		s.expectHarmless(20*time.Second, smallRequests, s.flood(1, n, sendTxn(request)))
	})
}

// The bystander's requests have several parts too.
func TestAFloodOfBroadRequestsHoldsUpNoOtherClientsBroadOne(t *testing.T) {
	labtest.Alone(t)
	s, _ := startSmall(t)
	revision := s.now()
	gets := func(prefix string, n int, more ...*pb.RequestOp) sender {
		request := &pb.TxnRequest{Success: more}
		for i := range n {
			request.Success = append(request.Success, get(&pb.RangeRequest{Key: key(prefix, i), Revision: revision}))
		}
		return sendTxn(request)
	}
	read, write := gets("z", 5), gets("z", 5, put([]byte("z"), nil))
	both := func(ctx context.Context, c pb.KVClient) error { return errors.Join(read(ctx, c), write(ctx, c)) }
	s.expectHarmless(5*time.Second, both, s.flood(1, 8000, gets("a", 60)))
}
