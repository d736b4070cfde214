package unary

import (
	"bytes"
	"encoding/binary"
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

// A Call is a request and its answer. From a Start that succeeds until Done is called, it belongs to the connection.
// Its owner may then start it again, with the same request or another.
type Call struct {
	Options
	// Done is given nil, ErrNotSent or a gRPC status. It runs on one of the connection's goroutines, so it must not
	// block. It may start calls.
	Done func(error)

	method  string
	request []byte

	// Conn.mu guards the rest.
	id     uint32
	credit int    // the stream's window, less Conn.streamWindow
	unsent []byte // the end of request, which waits for the server's window
	answer []byte
	err    error // for Done
	next   *Call // in Conn.ended
}

// SetRequest encodes a request for a method, such as "/etcdserverpb.KV/Range". The message is not kept.
func (k *Call) SetRequest(method string, request proto.Message) error {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(append(k.request[:0], make([]byte, prefixBytes)...), request)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	binary.BigEndian.PutUint32(encoded[1:], uint32(len(encoded)-prefixBytes))
	k.method, k.request = method, encoded
	return nil
}

// Decode gives the answer of a call that has succeeded to a function. The bytes last until the call is started again.
// Its error is a gRPC status.
func (k *Call) Decode(decode func(message []byte) error) error {
	size := len(k.answer) - prefixBytes
	if size < 0 || k.answer[0] != 0 || binary.BigEndian.Uint32(k.answer[1:]) != uint32(size) {
		return status.Error(codes.Internal, "the answer is not one uncompressed message")
	}
	if err := decode(k.answer[prefixBytes:]); err != nil {
		return status.Error(codes.Internal, err.Error())
	}
	return nil
}

// An invocation is a call for which a goroutine waits.
type invocation struct {
	Call
	result chan error
}

var spareInvocations = sync.Pool{New: func() any {
	k := &invocation{result: make(chan error, 1)}
	k.Done = func(err error) { k.result <- err }
	return k
}}

// Invoke makes a call, and waits for its end. Its error is ErrNotSent or a gRPC status.
func (c *Conn) Invoke(method string, request, reply proto.Message, opts Options) error {
	k := spareInvocations.Get().(*invocation)
	defer spareInvocations.Put(k)
	k.Options = opts
	if err := k.SetRequest(method, request); err != nil {
		return err
	}
	if err := c.Start(&k.Call); err != nil {
		return err
	}
	if err := <-k.result; err != nil {
		return err
	}
	return k.Decode(func(message []byte) error { return proto.Unmarshal(message, reply) })
}

// Start sends a call as soon as the server allows, and never waits. If it returns an error, Done is not called.
func (c *Conn) Start(k *Call) error {
	c.mu.Lock()
	defer c.unlock()
	switch {
	case c.retiring:
		return ErrNotSent
	case !c.hasStream():
		c.waiting = append(c.waiting, k)
	case c.clogged():
		return errClogged
	default:
		c.open(k)
	}
	return nil
}

// The methods from here on need c.mu.

func (c *Conn) hasStream() bool { return len(c.calls) < c.maxInFlight }

func (c *Conn) clogged() bool { return c.unsent.Len() > maxUnsentBytes || len(c.blocked) >= maxBlocked }

// sendWaiting gives the free streams to the calls that wait.
func (c *Conn) sendWaiting() {
	for len(c.waiting) > 0 && c.hasStream() {
		k := c.waiting[0]
		c.waiting[0], c.waiting = nil, c.waiting[1:]
		if c.clogged() {
			c.end(k, errClogged)
		} else {
			c.open(k)
		}
	}
}

func (c *Conn) dropWaiting(hopeless func(*Call) bool) {
	c.waiting = slices.DeleteFunc(c.waiting, func(k *Call) bool {
		dropped := hopeless(k)
		if dropped {
			c.end(k, ErrNotSent)
		}
		return dropped
	})
}

// open gives a call a stream, and sends as much of it as the server's windows allow.
func (c *Conn) open(k *Call) {
	k.id, k.credit, k.unsent, k.answer = c.nextID, 0, k.request, k.answer[:0]
	c.calls[k.id] = k
	c.sweepBy(k.Deadline)
	c.nextID += 2
	if c.nextID >= math.MaxInt32 {
		c.retire()
	}
	c.wrote(c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: k.id, BlockFragment: c.headersFor(k.method), EndHeaders: true}))
	if !c.sendData(k) {
		c.blocked = append(c.blocked, k)
	}
}

// sendData reports whether it has sent the last of a request.
func (c *Conn) sendData(k *Call) bool {
	for len(k.unsent) > 0 {
		n := min(len(k.unsent), c.maxFrame, c.window, c.streamWindow+k.credit)
		if n <= 0 {
			return false
		}
		c.window, k.credit = c.window-n, k.credit-n
		c.wrote(c.framer.WriteData(k.id, n == len(k.unsent), k.unsent[:n]))
		k.unsent = k.unsent[n:]
	}
	return true
}

// sendBlocked follows the growth of a window.
func (c *Conn) sendBlocked() { c.blocked = slices.DeleteFunc(c.blocked, c.sendData) }

// headersFor returns the encoded headers of a call. Once the server's table has all the fields, each takes one byte,
// and the block stays the same until that table changes.
func (c *Conn) headersFor(method string) []byte {
	if block := c.blocks[method]; block != nil {
		return block
	}
	fields := [...]hpack.HeaderField{
		{Name: ":method", Value: "POST"},
		{Name: ":scheme", Value: "http"},
		{Name: ":path", Value: method},
		{Name: ":authority", Value: c.address},
		{Name: "content-type", Value: "application/grpc"},
		{Name: "te", Value: "trailers"},
	}
	c.headers.Reset()
	for _, field := range fields {
		_ = c.encoder.WriteField(field) // to memory
	}
	if c.headers.Len() == len(fields) {
		c.blocks[method] = bytes.Clone(c.headers.Bytes())
	} else {
		clear(c.blocks)
	}
	return c.headers.Bytes()
}
