package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/network/fec"
	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	maxAccepted    = 8192 // connections, by default
	handshakeLimit = 10 * time.Second
	readBuffer     = 64 << 10

	// An acknowledgement is the big-endian count of bytes read since the handshake. It is marked late
	// if it was not sent on reading the last of them, and so says nothing of the round trip. The
	// receiver's monotonic clock follows, in nanoseconds.
	ackSize      = 16
	ackLate      = 1 << 63
	lateAckAfter = 300 * time.Millisecond
)

// ackEvery spaces the prompt acknowledgements, each of which costs about as much as a packet.
var ackEvery = [wire.Lanes]time.Duration{
	wire.Control: 250 * time.Millisecond,
	wire.Client:  250 * time.Millisecond,
	wire.Log:     250 * time.Millisecond,
	wire.Bulk:    0,
	wire.Large:   250 * time.Millisecond,
}

func (t *Transport) listen() {
	for {
		tcp, err := t.config.Listener.Accept()
		if err != nil {
			t.warn("cannot accept a peer connection", "error", err)
			if errors.Is(err, net.ErrClosed) || !sleep(t.ctx, maxBackoff) {
				return
			}
			continue
		}
		t.running.Go(func() { t.serve(tcp) })
	}
}

// serve runs an accepted connection to its end.
func (t *Transport) serve(tcp net.Conn) {
	hangUp := func() { tcp.Close() }
	defer hangUp()
	defer context.AfterFunc(t.ctx, hangUp)()
	address := tcp.RemoteAddr().String()
	c := tcp
	if t.config.ServerTLS != nil {
		c = t.secured(tls.Server(c, t.config.ServerTLS))
	}

	c.SetDeadline(time.Now().Add(handshakeLimit))
	var h hello
	if err := readGreeting(c, &h); err != nil {
		t.dismiss(c, err)
		return
	}
	socket.Trust(tcp.LocalAddr())
	p, v := t.judge(&h)
	if v.Reason != 0 {
		refusal := Refusal{Reason: v.Reason, Inbound: true, Cluster: h.Cluster, Peer: h.From, Expected: h.Expected}
		if v.Reason == WrongVersion {
			refusal.Versions = h.Versions
		}
		t.report(refusal, address)
	}
	if writeGreeting(c, &v) != nil || v.Reason != 0 {
		return
	}
	if h.Call {
		t.answer(c)
		return
	}
	if h.Versions.Floor > v.Versions.Floor {
		if err := t.config.RaiseFloor(h.Versions.Floor); err != nil {
			t.warn("cannot accept a peer's version", "peer", h.From.Name, "address", address, "error", err)
			return
		}
	}
	// From here a dialler that vanishes is found by TCP's keep-alive, which Go's listeners turn on.
	c.SetDeadline(time.Time{})
	defer context.AfterFunc(p.ctx, hangUp)()
	if h.Duplex {
		socket.Clients.Run(tcp, func() { t.config.Duplex(p.id, c) })
		return
	}
	if h.Protected {
		receiver := fec.NewReceiver(c, t.endpoint)
		c, receiver.Offered = receiver, func() { socket.Release(tcp) }
		defer c.Close()
		defer hangUp() // first, or TLS would wait to say goodbye
	}
	var err error
	socket.Peers.Run(tcp, func() { err = t.receive(c, p, h.Lane, func() int { return unreadBytes(tcp) }) })
	if errors.Is(err, codec.ErrMalformed) {
		t.warn("a peer sent a bad packet", "peer", h.From.Name, "address", address, "error", err)
	}
}

func (t *Transport) secured(c *tls.Conn) *tls.Conn {
	if t.config.Secured != nil {
		t.config.Secured(c)
	}
	return c
}

// dismiss explains, to both sides if it can, why a hello could not be read.
func (t *Transport) dismiss(c net.Conn, err error) {
	address := c.RemoteAddr().String()
	switch other, differs := errors.AsType[versionError](err); {
	case differs:
		refusal := other.refusal()
		refusal.Inbound = true
		t.report(refusal, address)
	case errors.Is(err, io.EOF), errors.Is(err, syscall.ECONNRESET):
		return // a port check, or a dial that lost its race
	case errors.Is(err, net.ErrClosed):
		return // the listener has made room for another, and says so itself
	default:
		t.warn("refused a connection", "address", address, "reason", err)
	}
	if writeGreeting(c, &helloReply{Reason: WrongVersion, Versions: t.Versions()}) == nil {
		// Closing with input unread would reset the connection, and might lose the reply.
		io.CopyN(io.Discard, c, maxGreeting)
	}
}

// receive delivers packets until the connection fails.
func (t *Transport) receive(c net.Conn, p *peer, lane wire.Lane, unread func() int) error {
	backlog := unreadWatch{unread: unread}
	acks := newAcker(c, ackEvery[lane], &p.received[lane])
	defer acks.stop()
	r := bufio.NewReaderSize(acks, readBuffer)
	for {
		var packets []*wire.Packet
		for len(packets) == 0 || holdsFrame(r) {
			packet, err := readPacket(r)
			if err != nil {
				return err
			}
			packet.Hop.Excused += uint32(backlog.waited(packet.Hop.Size, now).Milliseconds())
			packets = append(packets, packet)
		}
		t.config.Deliver(p.id, lane, packets)
	}
}

func readPacket(r *bufio.Reader) (*wire.Packet, error) {
	header, err := r.Peek(headerSize)
	if err != nil {
		return nil, err
	}
	packet := &wire.Packet{Hop: wire.Hop{Size: headerSize + int(binary.BigEndian.Uint32(header))}}
	return packet, readFrame(r, MaxPacket, packet)
}

// holdsFrame reports whether a whole frame can be read without waiting.
func holdsFrame(r *bufio.Reader) bool {
	if r.Buffered() < headerSize {
		return false
	}
	header, _ := r.Peek(headerSize)
	return int64(binary.BigEndian.Uint32(header)) <= int64(r.Buffered()-headerSize)
}

// An acker reads from a connection, and acknowledges what it reads: promptly now and then, and
// otherwise from a timer.
type acker struct {
	conn  net.Conn
	every time.Duration
	total *atomic.Int64
	busy  atomic.Bool // between reads; however long that lasts, the sender must not take it for a cut

	mu          sync.Mutex
	read, acked uint64
	promptAfter time.Duration
	timer       *time.Timer
	armed       bool // always, while acked < read or the reader is busy
	buf         [ackSize]byte
}

func newAcker(c net.Conn, every time.Duration, total *atomic.Int64) *acker {
	a := &acker{conn: c, every: every, total: total, armed: true}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.timer = time.AfterFunc(lateAckAfter, a.tick)
	return a
}

func (a *acker) Read(p []byte) (int, error) {
	a.busy.Store(false)
	n, err := a.conn.Read(p)
	if n == 0 {
		return 0, err
	}
	a.total.Add(int64(n))
	a.mu.Lock()
	defer a.mu.Unlock()
	a.read += uint64(n)
	a.busy.Store(true)
	if at := now(); at >= a.promptAfter {
		a.promptAfter = at + a.every
		a.send(0)
	}
	if !a.armed {
		a.armed = true
		a.timer.Reset(lateAckAfter)
	}
	return n, err
}

func (a *acker) tick() {
	a.mu.Lock()
	defer a.mu.Unlock()
	busy := a.busy.Load()
	if busy || a.acked < a.read {
		a.send(ackLate)
	}
	a.armed = busy
	if busy {
		a.timer.Reset(lateAckAfter)
	}
}

// send leaves a failure for the next read to find.
func (a *acker) send(flags uint64) {
	a.acked = a.read
	binary.BigEndian.PutUint64(a.buf[:], a.read|flags)
	binary.BigEndian.PutUint64(a.buf[8:], uint64(now()))
	a.conn.Write(a.buf[:])
}

func (a *acker) stop() {
	a.busy.Store(false)
	a.timer.Stop()
}
