// Package unary is a gRPC client cut down to what a load generator needs: unary calls over one
// HTTP/2 connection. The standard client costs several times the CPU, which a benchmark
// would take from the nodes that it measures; see journal/benchmark.md.
//
// Callers append frames to a buffer, which one goroutine writes, so calls made together share a system
// call. Another reads, and tells each call's owner of its end, so a call needs no goroutine. Deadlines are kept by a sweep, not by a timer for each call.
package unary

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
)

const (
	receiveWindow  = 1 << 30 // so large that answers never wait for us
	maxUnsentBytes = 64 << 20
	// Calls that wait for the server's window are all visited when it grows, so there must not be thousands.
	maxBlocked    = 256
	sweepInterval = 50 * time.Millisecond

	// HTTP/2's defaults.
	initialWindow    = 65535
	initialFrameSize = 16384
	headerTableSize  = 4096
)

// ErrNotSent means that the server did not and will not see the call.
var ErrNotSent = errors.New("the request was not sent")

var (
	errDeadline  = status.Error(codes.DeadlineExceeded, "no answer before the deadline")
	errClogged   = status.Error(codes.ResourceExhausted, "not sent: the node is behind with its reading")
	errAbandoned = status.Error(codes.Unavailable, "the node fell silent")
)

// Conn is one connection. It does not reconnect. It is safe for concurrent use.
type Conn struct {
	socket  net.Conn
	address string
	flush   chan struct{} // wakes the writer
	greeted chan struct{} // closed at the server's first settings
	retired chan struct{} // closed once no new call will be sent
	closed  chan struct{}
	running sync.WaitGroup

	mu        sync.Mutex
	waiting   []*Call // for a stream, oldest first
	blocked   []*Call // that have a stream, and wait for the server's window
	ended     *Call   // the first of those whose Done is called by unlock
	unsent    bytes.Buffer
	framer    *http2.Framer // writes to unsent
	headers   bytes.Buffer
	encoder   *hpack.Encoder    // writes to headers
	blocks    map[string][]byte // by method: see headersFor
	calls     map[uint32]*Call
	nextID    uint32
	nextSweep time.Time // no call's deadline is earlier
	retiring  bool
	answers   uint64

	// What the server allows.
	window, streamWindow  int
	maxFrame, maxInFlight int
}

// Dial connects, and waits for the server to say something.
func Dial(ctx context.Context, address string) (*Conn, error) { return DialTLS(ctx, address, nil) }

// DialTLS is Dial with TLS, unless config is nil. That must offer the protocol h2.
func DialTLS(ctx context.Context, address string, config *tls.Config) (*Conn, error) {
	tcp, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &Conn{
		socket: socket.Quiet(tcp), address: address, calls: map[uint32]*Call{}, blocks: map[string][]byte{}, nextID: 1,
		flush: make(chan struct{}, 1), greeted: make(chan struct{}),
		retired: make(chan struct{}), closed: make(chan struct{}),
		window: initialWindow, streamWindow: initialWindow, maxFrame: initialFrameSize, maxInFlight: math.MaxInt32,
	}
	if config != nil {
		c.socket = tls.Client(c.socket, config)
	}
	c.framer, c.encoder = http2.NewFramer(&c.unsent, nil), hpack.NewEncoder(&c.headers)
	c.unsent.WriteString(http2.ClientPreface)
	c.wrote(c.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow}))
	c.wrote(c.framer.WriteWindowUpdate(0, receiveWindow))
	c.running.Go(func() { c.fail(c.writeLoop()) })
	c.running.Go(func() { c.fail(newReader(c, bufio.NewReaderSize(c.socket, 256<<10)).loop()) })
	c.running.Go(c.sweepLoop)
	select {
	case <-c.greeted:
		return c, nil
	case <-c.closed:
		err = errors.New("the server closed the connection")
	case <-ctx.Done():
		err = ctx.Err()
	}
	c.Close()
	return nil, err
}

// Retired is closed when the connection takes no more calls. Those in flight may yet be answered,
// and after the last of them it closes itself.
func (c *Conn) Retired() <-chan struct{} { return c.retired }

// Answers counts the calls that the server has answered, with a result or an error.
func (c *Conn) Answers() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.answers
}

// Close fails every call in flight.
func (c *Conn) Close() {
	c.fail(net.ErrClosed)
	c.running.Wait()
}

// AbandonReads fails the calls in flight that are marked ReadOnly.
func (c *Conn) AbandonReads() {
	c.mu.Lock()
	defer c.unlock()
	for _, call := range c.calls {
		if call.ReadOnly {
			c.cancel(call, errAbandoned)
		}
	}
}

func (c *Conn) fail(cause error) {
	c.mu.Lock()
	defer c.unlock()
	select {
	case <-c.closed:
		return
	default:
	}
	close(c.closed)
	c.socket.Close()
	c.retire()
	err := status.Errorf(codes.Unavailable, "the connection to %s was lost: %v", c.address, cause)
	for _, call := range c.calls {
		c.finish(call, err)
	}
}

// The methods from here to wrote need c.mu.

func (c *Conn) sweepBy(deadline time.Time) {
	if deadline.Before(c.nextSweep) {
		c.nextSweep = deadline
	}
}

func (c *Conn) cancel(call *Call, err error) {
	c.wrote(c.framer.WriteRSTStream(call.id, http2.ErrCodeCancel))
	c.finish(call, err)
}

func (c *Conn) retire() {
	if !c.retiring {
		c.retiring = true
		close(c.retired)
		c.dropWaiting(func(*Call) bool { return true })
	}
}

func (c *Conn) finish(call *Call, err error) {
	delete(c.calls, call.id)
	if len(call.unsent) > 0 {
		c.blocked = slices.DeleteFunc(c.blocked, func(k *Call) bool { return k == call })
	}
	c.end(call, err)
	c.sendWaiting()
}

func (c *Conn) end(call *Call, err error) {
	call.err, call.next = err, c.ended
	c.ended = call
}

// unlock releases c.mu, and then tells the owners of the calls that have ended under it.
func (c *Conn) unlock() {
	next := c.ended
	c.ended = nil
	c.mu.Unlock()
	for next != nil {
		call := next
		next, call.next = call.next, nil
		call.Done(call.err)
	}
}

// wrote takes the result of writing a frame to memory, which fails only if the frame is malformed.
func (c *Conn) wrote(err error) {
	if err != nil {
		panic(err)
	}
	select {
	case c.flush <- struct{}{}:
	default:
	}
}

func (c *Conn) writeLoop() error {
	var batch bytes.Buffer
	for {
		select {
		case <-c.flush:
		case <-c.closed:
			return nil
		}
		runtime.Gosched() // let callers that are already runnable join the batch
		c.mu.Lock()
		batch, c.unsent = c.unsent, batch
		c.mu.Unlock()
		if _, err := batch.WriteTo(c.socket); err != nil {
			return err
		}
	}
}

func (c *Conn) sweepLoop() {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			if drained := c.sweep(now); drained {
				c.fail(net.ErrClosed)
			}
		case <-c.closed:
			return
		}
	}
}

func (c *Conn) sweep(now time.Time) (drained bool) {
	c.mu.Lock()
	defer c.unlock()
	if now.After(c.nextSweep) {
		c.nextSweep = now.Add(time.Hour)
		for _, call := range c.calls {
			if now.After(call.Deadline) {
				c.cancel(call, errDeadline)
			} else {
				c.sweepBy(call.Deadline)
			}
		}
	}
	c.dropWaiting(func(k *Call) bool { return now.After(k.Deadline) })
	c.sendWaiting() // the server may have allowed more
	return c.retiring && len(c.calls) == 0
}
