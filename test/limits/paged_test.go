package limits

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

func TestSlowReadersOfSmallValuesHoldUpNoNewClientsRange(t *testing.T) {
	s, _ := startSmall(t)
	s.fill("big", 150_000, 200)
	s.fill("zz", 35_000, 200)
	afresh := func(ctx context.Context, _ pb.KVClient) error {
		conn := s.dial(0)
		defer conn.Close()
		return sendRange(all("zz"))(ctx, pb.NewKVClient(conn))
	}
	s.expectHarmless(8*time.Second, afresh, s.readThinly(100, 1, all("big")))
}

func TestACompactionDoesNotEndARangeThatIsBeingSent(t *testing.T) {
	s, _ := startSmall(t)
	s.fill("big", 20, 1<<20)
	var readers sync.WaitGroup
	for range 20 {
		conn, err := grpc.NewClient(s.nodes[0].Client, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				return thinConn{c}, err
			}))
		s.must(err)
		defer conn.Close()
		readers.Go(func() {
			if err := sendRange(all("big"))(t.Context(), pb.NewKVClient(conn)); err != nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(2 * time.Second)
	put, err := s.Put(t.Context(), &pb.PutRequest{Key: []byte("x")})
	s.must(err)
	_, err = s.Compact(t.Context(), &pb.CompactionRequest{Revision: put.Header.Revision})
	s.must(err)
	readers.Wait()
}
