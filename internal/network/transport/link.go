package transport

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// The packet that reopens a link waits two round trips, or three with TLS. That is nothing inside a
	// site, and the links to a node that shares a group stand by for as long as it does.
	idleAfter = 20 * time.Second
	// In a large site each node forwards to each other seldom, but for ever. Those links wait so many times longer.
	forwardingTimeout = 6

	// How long a packet may wait for a connection, and for its turn on one. By then its sender
	// has given up on it or sent it again.
	staleUnconnected = time.Second
	staleConnected   = 3 * time.Second
)

// A link sends one lane's packets to one peer. Its goroutine starts with the first packet, or
// when it is to stand by, and ends when the link has been idle for long.
type link struct {
	transport *Transport
	peer      *peer
	lane      wire.Lane
	queue     queue
	wake      chan struct{} // the queue is no longer empty, or it is worth dialling ahead of need
	running   atomic.Bool
	connected atomic.Bool
	sent      atomic.Int64
	excused   atomic.Uint32 // milliseconds, for wire.Hop

	transmitter  atomic.Pointer[transmitter] // of the current connection, or nil
	lingersUntil atomic.Int64                // it gathers packets until this instant

	// Guarded by peer.mu.
	flight flight // of the current connection
	meter  meter
	window *window // nil except on Bulk
}

func newLink(t *Transport, p *peer, lane wire.Lane) *link {
	l := &link{transport: t, peer: p, lane: lane, wake: make(chan struct{}, 1)}
	l.queue.bound = queueBounds[lane]
	return l
}

func (l *link) send(packet *wire.Packet) {
	if l.peer.ctx.Err() != nil {
		l.queue.dropped.Add(1)
		return
	}
	packet.Hop.Excused = l.excused.Load()
	switch at := now(); {
	case !l.queue.push(packet, at):
	case l.connected.Load() && l.lane != wire.Bulk:
		l.transport.flusher.add(l, at)
	default:
		l.rouse()
	}
}

func (l *link) rouse() {
	signal(l.wake)
	if !l.running.Load() && l.running.CompareAndSwap(false, true) {
		l.transport.spawn(l.run)
	}
}

// standsBy reports whether the link should be connected although it has nothing to send. Nodes that
// share a group may need these lanes at any moment, and most of all straight after an election.
func (l *link) standsBy() bool {
	needed := l.peer.partner.Load() && (l.lane == wire.Client || l.lane == wire.Log)
	return needed && l.peer.links[wire.Control].connected.Load()
}

// idleAfter returns how long the link may go unused before it closes.
func (l *link) idleAfter() time.Duration {
	id := l.transport.identity.Load()
	if l.lane == wire.Client && id != nil && id.self.Site == l.peer.member.Load().Site {
		return forwardingTimeout * l.transport.idleAfter
	}
	return l.transport.idleAfter
}

func (l *link) run() {
	ctx := l.peer.ctx
	for ctx.Err() == nil {
		l.serve(ctx)
		// A send that saw the link still running has left its packet where this check finds it.
		l.running.Store(false)
		if l.queue.bytes.Load() == 0 || !l.running.CompareAndSwap(false, true) {
			return
		}
	}
	l.queue.expire(math.MaxInt64)
}

// serve connects and sends, again and again, until the link is idle or ctx ends.
func (l *link) serve(ctx context.Context) {
	for troubled := false; ctx.Err() == nil; troubled = true {
		if l.queue.bytes.Load() == 0 && !l.await(ctx) {
			return
		}
		conn := l.connect(ctx, troubled)
		if conn == nil {
			continue
		}
		began := now()
		err := l.transmit(ctx, conn)
		if err == nil || ctx.Err() != nil {
			return
		}
		l.transport.config.Logger.Debug("lost a peer connection",
			"peer", l.peer.member.Load().Name, "lane", l.lane, "error", err)
		sleep(ctx, began+maxBackoff-now()) // a peer that hangs up at once must not make us spin
	}
}

// await reports whether the link was woken before it had been idle for too long.
func (l *link) await(ctx context.Context) bool {
	idle := time.NewTimer(l.idleAfter())
	defer idle.Stop()
	select {
	case <-l.wake:
		return true
	case <-idle.C:
	case <-ctx.Done():
	}
	return false
}

// rouseSiblings has the lanes that stand by, or that lost their connections, dial now that the peer
// answers, so that their next packets need not wait for a handshake.
func (l *link) rouseSiblings() {
	for _, sibling := range l.peer.links {
		if sibling != l && (sibling.running.Load() || sibling.standsBy()) {
			sibling.rouse()
		}
	}
}
