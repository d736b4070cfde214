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

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A thinConn reads about 1.6 MB a second, as over a link of 13 Mbit/s.
type thinConn struct{ net.Conn }

func (c thinConn) Read(p []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return c.Conn.Read(p[:min(len(p), 32<<10)])
}

// readThinly has some connections each send a request so many times at once, and read the answers without a pause.
func (s *store) readThinly(connections, n int, r *pb.RangeRequest) func(context.Context) int64 {
	return func(ctx context.Context) int64 {
		var readers sync.WaitGroup
		for range connections {
			conn, err := grpc.NewClient(s.nodes[0].Client, grpc.WithTransportCredentials(insecure.NewCredentials()),
				grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
				grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
					c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
					return thinConn{c}, err
				}))
			s.must(err)
			defer conn.Close()
			for range n {
				readers.Go(func() { _ = sendRange(r)(ctx, pb.NewKVClient(conn)) })
			}
		}
		readers.Wait()
		return 0
	}
}

// Readers that are slow but steady are not "stuck" for 20 s, so they must not get all the memory for answers.
func TestSlowReadersHoldUpNoOtherClientsGet(t *testing.T) {
	labtest.UnderLoad(t)
	s, _ := startSmall(t)
	s.fill("big", 1, 400<<10)
	s.fill("zz", 1, 400<<10)
	s.expectHarmless(8*time.Second, sendRange(&pb.RangeRequest{Key: key("zz", 0)}),
		s.readThinly(4, 500, &pb.RangeRequest{Key: key("big", 0)}))
}

// Nor may a hundred of them keep it from a large range, of a client that has been seen to read promptly.
func TestSlowReadersOfLargeRangesHoldUpNoOtherClientsRange(t *testing.T) {
	labtest.Alone(t)
	s, _ := startSmall(t)
	s.fill("big", 40, 1<<20)
	s.fill("zz", 10, 1<<20)
	s.expectHarmless(8*time.Second, sendRange(all("zz")), s.readThinly(100, 1, all("big")))
}

// A new connection's smaller range passes theirs.
func TestSlowReadersOfLargeRangesHoldUpNoNewClientsRange(t *testing.T) {
	labtest.Alone(t)
	rangeAfreshBesideSlowReaders(t, "zz")
}

// One that asks for as much cannot be told from one more of them.
func TestSlowReadersHoldUpNoNewClientsRangeOfTheSameSize(t *testing.T) {
	if labtest.MayFailUnderLoad(t, "bug-one-client-stalls.md", `the bystander waited`) {
		return
	}
	rangeAfreshBesideSlowReaders(t, "big")
}

func rangeAfreshBesideSlowReaders(t *testing.T, prefix string) {
	s, _ := startSmall(t)
	s.fill("big", 40, 1<<20)
	s.fill("zz", 10, 1<<20)
	afresh := func(ctx context.Context, _ pb.KVClient) error {
		conn := s.dial(0)
		defer conn.Close()
		return sendRange(all(prefix))(ctx, pb.NewKVClient(conn))
	}
	s.expectHarmless(4*time.Second, afresh, s.readThinly(100, 1, all("big")))
}
