package limits

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// These tests are of what a node holds for requests before they run, or beside that.

// A stream keeps its request for as long as it lasts.
func TestOpenStreamsStayWithinMemory(t *testing.T) {
	t.Parallel()
	const n, size = 1200, 1900 << 10
	t.Run("RangeStream", func(t *testing.T) {
		labtest.UnderLoad(t)
		s, _ := startSmall(t)
		s.fill("big", 4, 1<<20)
		request := &pb.RangeRequest{Key: all("big").Key, RangeEnd: append(all("big").RangeEnd, make([]byte, size)...)}
		s.expectHarmless(30*time.Second, smallRequests, func(ctx context.Context) (failed int64) {
			c := pb.NewKVClient(s.dial(0))
			for i := 0; i < n && ctx.Err() == nil; i++ {
				if _, err := c.RangeStream(ctx, request); err != nil {
					failed++
				}
				time.Sleep(5 * time.Millisecond)
			}
			return failed
		})
	})
	t.Run("health", func(t *testing.T) {
		labtest.UnderLoad(t)
		s, _ := startSmall(t)
		request := &healthpb.HealthCheckRequest{Service: strings.Repeat("x", size)}
		s.expectHarmless(30*time.Second, smallRequests, func(ctx context.Context) (failed int64) {
			c := healthpb.NewHealthClient(s.dial(0))
			for i := 0; i < n && ctx.Err() == nil; i++ {
				stream, err := c.Watch(ctx, request)
				if err == nil {
					_, err = stream.Recv()
				}
				if err != nil {
					failed++
				}
			}
			return failed
		})
	})
}

// An empty comparison is two bytes on the wire and some hundred in memory.
func TestATxnOfTooManyOperationsIsRefusedCheaply(t *testing.T) {
	labtest.UnderLoad(t)
	s, _ := startSmall(t)
	request := new(pb.TxnRequest)
	request.ProtoReflect().SetUnknown(bytes.Repeat([]byte{0x0a, 0}, 1_000_000)) // field 1, Compare, as it is encoded
	s.expectHarmless(20*time.Second, smallRequests, s.flood(1, 32, sendTxn(request)))
}

// Each connection may have 8,192 streams with 64 KiB of each received.
func TestPutsOnFiveConnectionsStayWithinMemory(t *testing.T) {
	labtest.Alone(t)
	s, _ := startSmall(t)
	request := &pb.PutRequest{Key: []byte("a"), Value: make([]byte, 60<<10)}
	encoded, err := proto.Marshal(request)
	s.must(err)
	shared := grpc.ForceCodecV2(sharedRequest{encoding.GetCodecV2("proto"), encoded})
	s.expectHarmless(20*time.Second, smallRequests, s.flood(5, 40_000, func(ctx context.Context, c pb.KVClient) error {
		_, err := c.Put(ctx, request, shared)
		return err
	}))
}

// A sharedRequest encodes every request as the same bytes, or the client would take more memory than the node.
type sharedRequest struct {
	encoding.CodecV2
	encoded mem.SliceBuffer
}

func (r sharedRequest) Marshal(any) (mem.BufferSlice, error) { return mem.BufferSlice{r.encoded}, nil }
