//go:build unix

package transport

import (
	"bytes"
	"io"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/internal/codec"
	"github.com/shapeshift-kv/shapeshift/internal/plan"
	"github.com/shapeshift-kv/shapeshift/internal/wire"
)

// BenchmarkSendDirect writes from the caller, to the same receivers. It is that design's best case:
// the socket is always free, and nothing is accounted.
func BenchmarkSendDirect(b *testing.B) {
	measureCost(b, func(b *testing.B, p *probe) func(int, *wire.Packet) {
		from := startFan(b, p)
		var conns []*conn
		for id := range plan.NodeID(fanOut) {
			c, err := from.peer(2 + id).links[wire.Client].dial(b.Context(), patience)
			if err != nil {
				b.Fatal(err)
			}
			b.Cleanup(c.abort)
			go io.Copy(io.Discard, c)
			conns = append(conns, c)
		}
		var buf []byte
		return func(i int, packet *wire.Packet) {
			buf = appendFrame(buf[:0], packet)
			conns[i%fanOut].Write(buf)
		}
	})
}

type packetCodec struct{}

func (packetCodec) Name() string { return "packet" }
func (packetCodec) Marshal(v any) ([]byte, error) {
	return codec.Append(make([]byte, 0, 576), v.(*wire.Packet)), nil
}
func (packetCodec) Unmarshal(data []byte, v any) error {
	return codec.Unmarshal(bytes.Clone(data), v.(*wire.Packet))
}

// BenchmarkSendGRPC uses one stream for each peer. SendMsg may block, so real use would add a queue.
func BenchmarkSendGRPC(b *testing.B) {
	measureCost(b, func(b *testing.B, p *probe) func(int, *wire.Packet) {
		var config Config
		p.attach(&config)
		receive := func(_ any, stream grpc.ServerStream) error {
			for {
				packet := new(wire.Packet)
				if err := stream.RecvMsg(packet); err != nil {
					return err
				}
				config.Deliver(1, wire.Client, []*wire.Packet{packet})
			}
		}
		var streams []grpc.ClientStream
		for range fanOut {
			listener, _ := net.Listen("tcp", "127.0.0.1:0")
			server := grpc.NewServer(grpc.ForceServerCodec(packetCodec{}), grpc.UnknownServiceHandler(receive),
				grpc.InitialWindowSize(16<<20), grpc.InitialConnWindowSize(16<<20))
			go server.Serve(listener)
			b.Cleanup(server.Stop)
			client, _ := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
			b.Cleanup(func() { client.Close() })
			stream, err := client.NewStream(b.Context(), &grpc.StreamDesc{ClientStreams: true}, "/peer/Send",
				grpc.ForceCodec(packetCodec{}))
			if err != nil {
				b.Fatal(err)
			}
			streams = append(streams, stream)
		}
		return func(i int, packet *wire.Packet) { streams[i%fanOut].SendMsg(packet) }
	})
}
