package unary

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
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

// call is one stream. While it is in Conn.calls or Conn.waiting, Conn.mu guards it.
type call struct {
	method   string
	id       uint32
	deadline time.Time
	readOnly bool
	credit   int  // the stream's window, less Conn.streamWindow
	promised bool // it has waited, and a stream is kept for it
	sending  bool
	ended    bool
	request  []byte
	reply    []byte
	result   chan error // receives once for each send that succeeds
}

// errSendItself wakes a call that has waited for a stream, and may now have to wait for a window.
var errSendItself = errors.New("a stream is free")

var spareCalls = sync.Pool{New: func() any { return &call{result: make(chan error, 1)} }}

// Invoke calls a method, such as "/etcdserverpb.KV/Range". Its error is ErrNotSent or a gRPC status.
func (c *Conn) Invoke(method string, request, reply proto.Message, opts Options) (err error) {
	k := spareCalls.Get().(*call)
	defer spareCalls.Put(k)
	*k = call{
		method: method, deadline: opts.Deadline, readOnly: opts.ReadOnly,
		request: append(k.request[:0], make([]byte, prefixBytes)...), reply: k.reply[:0], result: k.result,
	}
	if k.request, err = (proto.MarshalOptions{}).MarshalAppend(k.request, request); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	binary.BigEndian.PutUint32(k.request[1:], uint32(len(k.request)-prefixBytes))
	for err = errSendItself; err == errSendItself; {
		if err = c.send(k); err == nil {
			err = <-k.result
		}
	}
	if err != nil {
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
func (c *Conn) send(k *call) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if k.promised {
		c.promised--
	}
	switch {
	case c.retiring:
		return ErrNotSent
	case !c.hasStream():
		c.waiting = append(c.waiting, k)
		return nil
	case c.clogged():
		return errClogged
	}
	c.open(k)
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

func (c *Conn) hasStream() bool { return len(c.calls)+c.promised < c.maxInFlight }

func (c *Conn) clogged() bool { return c.unsent.Len() > maxUnsentBytes || c.blocked >= maxBlocked }

// sendWaiting gives the free streams to the calls that wait. It sends the small ones for them: thousands of callers, woken
// to take the lock, would keep the reader from the very answers that free streams.
func (c *Conn) sendWaiting() {
	for len(c.waiting) > 0 && c.hasStream() {
		k := c.waiting[0]
		c.waiting[0], c.waiting = nil, c.waiting[1:]
		if c.clogged() || len(k.request) > min(c.maxFrame, c.window, c.streamWindow) {
			k.promised = true
			c.promised++
			k.result <- errSendItself
			continue
		}
		c.open(k)
		c.wrote(c.framer.WriteData(k.id, true, k.request))
	}
}

func (c *Conn) dropWaiting(hopeless func(*call) bool) {
	c.waiting = slices.DeleteFunc(c.waiting, func(k *call) bool {
		dropped := hopeless(k)
		if dropped {
			k.result <- ErrNotSent
		}
		return dropped
	})
}

func (c *Conn) open(k *call) {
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
		{Name: ":path", Value: k.method},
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
