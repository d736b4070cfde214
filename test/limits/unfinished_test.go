package limits

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/proto"

	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A rawClient speaks HTTP/2 itself, so that it can stop where gRPC's client would not. It never lets an answer come.
type rawClient struct {
	connections, streams int // the latter of each
	method               string
	headers              int // more of them
	message              []byte
	sent                 int // how much of that is sent, if not all
}

// open makes one connection's requests, and leaves it open.
func (r rawClient) open(s *store) {
	conn, err := net.Dial("tcp", s.nodes[0].Client)
	if err != nil {
		return
	}
	s.tb.Cleanup(func() { conn.Close() })
	go io.Copy(io.Discard, conn)
	// An error is that the node has closed the connection, which it may.
	_, _ = io.WriteString(conn, http2.ClientPreface)
	framer := http2.NewFramer(conn, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	headers := [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", r.method}, {":authority", "node"}, {"content-type", "application/grpc"},
	}
	for i := range r.headers {
		headers = append(headers, [2]string{fmt.Sprint("h", i), string(bytes.Repeat([]byte("v"), 1000))})
	}
	for i := range r.streams {
		block.Reset()
		for _, h := range headers {
			_ = encoder.WriteField(hpack.HeaderField{Name: h[0], Value: h[1]})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*i + 1), BlockFragment: block.Bytes(), EndHeaders: true})
	}
	prefix := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(r.message)))
	for i := range r.streams {
		_ = framer.WriteData(uint32(2*i+1), r.sent == 0 && len(r.message) == 0, prefix)
	}
	if r.sent > 0 {
		time.Sleep(time.Second) // for the node to ask for the rest
	}
	for i := range r.streams {
		for rest := r.message[:cmp.Or(r.sent, len(r.message))]; len(rest) > 0; {
			n := min(len(rest), 16<<10)
			if framer.WriteData(uint32(2*i+1), r.sent == 0 && n == len(rest), rest[:n]) != nil {
				return
			}
			rest = rest[n:]
		}
	}
}

func TestRequestsThatNeverEndStayWithinMemory(t *testing.T) {
	t.Parallel()
	large := make([]byte, 1900<<10)
	get, _ := proto.Marshal(&pb.RangeRequest{Key: key("a", 0)})
	for name, client := range map[string]rawClient{
		"half-sent-puts":    {connections: 300, streams: 4, method: pb.KV_Put_FullMethodName, message: large, sent: len(large) - 1},
		"barely-begun-puts": {connections: 5, streams: 8000, method: pb.KV_Put_FullMethodName, message: large, sent: 60 << 10},
		"half-sent-status":  {connections: 1, streams: 1200, method: pb.Maintenance_Status_FullMethodName, message: large, sent: len(large) - 1},
		"half-sent-reflection": {
			connections: 1, streams: 1200, method: reflectionpb.ServerReflection_ServerReflectionInfo_FullMethodName,
			message: large, sent: len(large) - 1,
		},
		"long-headers":   {connections: 12, streams: 8000, method: pb.KV_Put_FullMethodName, headers: 14, message: get, sent: 1},
		"watches":        {connections: 30, streams: 8000, method: healthpb.Health_Watch_FullMethodName},
		"unread-answers": {connections: 60, streams: 8000, method: pb.KV_Range_FullMethodName, message: get},
	} {
		t.Run(name, func(t *testing.T) {
			labtest.UnderLoad(t)
			s, _ := startSmall(t)
			s.fill("a", 1, 3500)
			s.expectWithinMemory(func(ctx context.Context) int64 {
				var clients sync.WaitGroup
				for i := 0; i < client.connections && ctx.Err() == nil; i++ {
					if clients.Go(func() { client.open(s) }); client.sent == 0 {
						clients.Wait() // no faster than they are served
						time.Sleep(100 * time.Millisecond)
					}
				}
				clients.Wait()
				return 0
			})
		})
	}
}
