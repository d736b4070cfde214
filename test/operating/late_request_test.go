package operating_test

import (
	"bytes"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/shapeshift-kv/shapeshift/internal/network/rpc"
)

// A client has been greeted, and its first put and all that follows are held up on the way, as by lost packets. It must
// get an answer, or be told that the put was not taken.
func TestAStoppingNodeTellsAGreetedClientWhatBecameOfItsPut(t *testing.T) {
	t.Parallel()
	for name, delay := range map[string]time.Duration{"late": 1500 * time.Millisecond, "lost": timeout} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := start(t, t.TempDir(), "--cache-mib", "64").serving()
			conn, err := net.Dial("tcp", p.client)
			must(t, err)
			defer conn.Close()
			must(t, conn.SetDeadline(time.Now().Add(timeout)))
			frames := http2.NewFramer(conn, conn)
			_, err = io.WriteString(conn, http2.ClientPreface)
			must(t, err)
			must(t, frames.WriteSettings())
			_, err = frames.ReadFrame()
			must(t, err)

			put := framedPut(t)
			defer time.AfterFunc(delay, func() { _, _ = conn.Write(put) }).Stop()
			must(t, p.command.Process.Signal(syscall.SIGTERM))
			for {
				frame, err := frames.ReadFrame()
				if err != nil {
					t.Fatalf("the put's outcome is unknown: %v", err)
				}
				goAway, _ := frame.(*http2.GoAwayFrame)
				if frame.Header().Type == http2.FrameHeaders || goAway != nil && goAway.LastStreamID == 0 {
					return
				}
			}
		})
	}
}

// framedPut returns the frames of a connection's first call.
func framedPut(t *testing.T) []byte {
	var block, frames bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "http"}, {":path", pb.KV_Put_FullMethodName}, {"content-type", "application/grpc"},
	} {
		must(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
	}
	message, err := rpc.Encode(nil, &pb.PutRequest{Key: []byte("k")})
	must(t, err)
	message[4] = byte(len(message) - 5) // the last byte of its length
	framer := http2.NewFramer(&frames, nil)
	must(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	must(t, framer.WriteData(1, true, message))
	return frames.Bytes()
}
