package unary

import (
	"encoding/binary"
	"math"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// A gRPC message follows a byte that says whether it is compressed, and four of length.
const prefixBytes = 5

// Options govern one call.
type Options struct {
	Deadline time.Time // noticed up to 50 ms late
	ReadOnly bool      // see AbandonReads
}

// call is one stream. While it is in Conn.calls, Conn.mu guards it.
type call struct {
	id       uint32
	deadline time.Time
	readOnly bool
	credit   int // the stream's window, less Conn.streamWindow
	sending  bool
	ended    bool
	request  []byte
	reply    []byte
	result   chan error // receives exactly once
}

var spareCalls = sync.Pool{New: func() any { return &call{result: make(chan error, 1)} }}

// Invoke calls a method, such as "/etcdserverpb.KV/Range". Its error is ErrNotSent or a gRPC status.
func (c *Conn) Invoke(method string, request, reply proto.Message, opts Options) (err error) {
	k := spareCalls.Get().(*call)
	defer spareCalls.Put(k)
	*k = call{
		deadline: opts.Deadline, readOnly: opts.ReadOnly,
		request: append(k.request[:0], make([]byte, prefixBytes)...), reply: k.reply[:0], result: k.result,
	}
	if k.request, err = (proto.MarshalOptions{}).MarshalAppend(k.request, request); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	binary.BigEndian.PutUint32(k.request[1:], uint32(len(k.request)-prefixBytes))
	if err := c.send(method, k); err != nil {
		return err
	}
	if err := <-k.result; err != nil {
		return err
	}
	size := len(k.reply) - prefixBytes
	if size < 0 || k.reply[0] != 0 || binary.BigEndian.Uint32(k.reply[1:]) != uint32(size) {
		return status.Error(codes.Internal, "the answer is not one uncompressed message")
	}
	if err := proto.Unmarshal(k.reply[prefixBytes:], reply); err != nil {
		return status.Error(codes.Internal, err.Error())
	}
	return nil
}

// send opens a stream and queues the request, as fast as the server's windows allow.
func (c *Conn) send(method string, k *call) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.calls) >= c.maxInFlight && !c.retiring {
		if time.Now().After(k.deadline) {
			return ErrNotSent
		}
		c.streamFreed.Wait()
	}
	if c.retiring {
		return ErrNotSent
	}
	if c.unsent.Len() > maxUnsentBytes || c.blocked >= maxBlocked {
		return errClogged
	}
	c.open(method, k)
	k.sending = true
	for rest := k.request; len(rest) > 0 && !k.ended; {
		n := min(len(rest), c.maxFrame, c.window, c.streamWindow+k.credit)
		if n <= 0 {
			c.blocked++
			c.windowGrew.Wait()
			c.blocked--
			continue
		}
		c.window, k.credit = c.window-n, k.credit-n
		c.wrote(c.framer.WriteData(k.id, n == len(rest), rest[:n]))
		rest = rest[n:]
	}
	k.sending = false
	return nil
}

func (c *Conn) open(method string, k *call) {
	k.id = c.nextID
	c.calls[k.id] = k
	c.sweepBy(k.deadline)
	c.nextID += 2
	if c.nextID >= math.MaxInt32 {
		c.retire()
	}
	c.headers.Reset()
	for _, field := range [...]hpack.HeaderField{
		{Name: ":method", Value: "POST"},
		{Name: ":scheme", Value: "http"},
		{Name: ":path", Value: method},
		{Name: ":authority", Value: c.address},
		{Name: "content-type", Value: "application/grpc"},
		{Name: "te", Value: "trailers"},
	} {
		_ = c.encoder.WriteField(field) // to memory
	}
	c.wrote(c.framer.WriteHeaders(http2.HeadersFrameParam{
		StreamID: k.id, BlockFragment: c.headers.Bytes(), EndHeaders: true,
	}))
}
