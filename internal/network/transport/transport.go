// Package transport carries packets between nodes, over TCP or mutual TLS.
//
// Each peer and lane has a link: a bounded queue, and a connection that is dialled when there is
// something to send and closed when long idle; but to a partner, Client and Log stay open for as
// long as Control does. Packets flow one way on a connection. The other way come acknowledgements,
// which are never used to resend. They show that the path is alive, measure its delay, and drive the
// window by which the Bulk lane yields to the others.
//
// A direct connection to another site goes through package fec, which takes to UDP while the way there loses packets.
//
// A packet arrives whole and at most once, and only at the node that it was meant for. It may be
// lost. A lane keeps its packets in order, except across a change of connection.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/network/errand"
	"github.com/shapeshift-kv/shapeshift/internal/network/fec"
	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// MaxPacket is the largest encoding of a packet. Send drops a larger one.
const MaxPacket = 128 << 20

// Config is what a Transport needs. Its callbacks are called from many goroutines at once.
type Config struct {
	Listener net.Listener // plain TCP; closed by Close
	// MaxAccepted bounds the listener's connections, as socket.Limit does. Zero gives the default.
	MaxAccepted int
	// Datagrams is a UDP socket with the listener's address and port; closed by Close. It may be nil.
	Datagrams fec.Socket
	Proxy     string // an HTTP CONNECT proxy for other sites and for Call; "" dials directly

	ServerTLS, ClientTLS *tls.Config // both or neither
	// Secured, if not nil, is given each connection that uses those, before its handshake.
	Secured func(*tls.Conn)

	// Deliver is given packets in the order sent, usually on the thread of socket.Peers. It owns them and the slice, and decoded bytes
	// keep no more than their own packet alive. It may block, which slows the sender, but must
	// return once Close has been called. It is not called before SetIdentity.
	Deliver func(from plan.NodeID, lane wire.Lane, packets []*wire.Packet)
	// Answer serves another node's Call, from the start. It may be nil.
	Answer func(ctx context.Context, request []byte) ([]byte, error)
	// Duplex serves the connection of another node's Duplex, which is closed when it returns.
	Duplex func(from plan.NodeID, c net.Conn)
	// Refused is told of every handshake that either side refused. It must not block, and may be nil.
	Refused func(Refusal)
	// RaiseFloor is told of a member whose floor is above this node's, before any of its packets are delivered. Those
	// may use that version, so it must first make the floor durable. This node's disk may be an old copy.
	RaiseFloor func(version.Version) error

	Errands *errand.List // runs the small writes; may be nil
	Logger  *slog.Logger // may be nil
}

// A Transport is one node's end of all its connections. It is safe for concurrent use.
type Transport struct {
	config         Config
	logLimits      sync.Map // message -> *rate.Limiter
	ctx            context.Context
	cancel         context.CancelFunc
	idleAfter      time.Duration
	endpoint       *fec.Endpoint // nil without Datagrams
	paths          sync.Map      // plan.Site -> *fec.Path
	tcpStats       func(net.Conn) fec.TCPStats
	retransmitting func(net.Conn) bool
	flusher        *flusher
	hedges         *hedges

	adviseBuffers sync.Once

	versions atomic.Pointer[version.Range] // replaced under mu
	identity atomic.Pointer[identity]
	peers    atomic.Pointer[map[plan.NodeID]*peer] // replaced under mu, never modified

	mu      sync.Mutex
	members *membership.View
	closed  bool
	running sync.WaitGroup
}

type identity struct {
	cluster uint64
	self    membership.Member
}

// Start begins to serve the listener. Until SetIdentity, only calls are served and made.
func Start(config Config) *Transport {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	config.Listener = socket.Limit(socket.Listener(config.Listener), cmp.Or(config.MaxAccepted, maxAccepted), config.Logger)
	t := &Transport{
		config:         config,
		idleAfter:      idleAfter,
		tcpStats:       readTCPStats,
		retransmitting: isRetransmitting,
		flusher:        newFlusher(config.Errands),
		hedges:         newHedges(),
		members:        &membership.View{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.versions.Store(new(version.From(version.Oldest)))
	t.peers.Store(&map[plan.NodeID]*peer{})
	if config.Datagrams != nil {
		t.endpoint = fec.NewEndpoint(config.Datagrams)
		t.spawn(t.endpoint.Serve)
	}
	t.spawn(t.listen)
	return t
}

// SetIdentity says who this node is. It may be called again as the member's details change, but
// another cluster or ID needs another Transport.
func (t *Transport) SetIdentity(cluster uint64, self membership.Member) {
	t.identity.Store(&identity{cluster: cluster, self: self})
}

// SetMembership updates the peers' addresses, and cuts off the members that have been removed.
func (t *Transport) SetMembership(r *membership.View) {
	t.mu.Lock()
	defer t.mu.Unlock()
	peers := maps.Clone(*t.peers.Load())
	for _, member := range r.Members {
		before, listed := t.members.Member(member.ID)
		switch p := peers[member.ID]; {
		case p == nil:
			peers[member.ID] = newPeer(t, member)
		case !listed || before.Peer != member.Peer:
			// Otherwise the address in the peer's own handshake is at least as fresh.
			p.locate(member)
		}
		if member.Standing == membership.Removed {
			peers[member.ID].remove()
		}
	}
	t.members = r
	t.peers.Store(&peers)
}

// SetPartners says which nodes share groups with this one.
func (t *Transport) SetPartners(partners plan.Nodes) {
	for id, p := range *t.peers.Load() {
		if is := partners.Has(id); p.partner.Swap(is) != is && is {
			p.links[wire.Control].rouseSiblings()
		}
	}
}

// Send encodes a packet into its lane's queue, and never blocks. It drops the packet if the peer is
// unknown or removed, or if the queue already holds its bound: 4 MiB for Control, 128 MiB for
// Client and Large, and 32 MiB each for Log and Bulk. A queued packet is dropped later if it waits a second
// for a connection or, except on Bulk, three seconds for its turn.
func (t *Transport) Send(to plan.NodeID, lane wire.Lane, packet *wire.Packet) {
	if p := t.peer(to); p != nil {
		p.links[lane].send(packet)
	}
}

// Queued returns the bytes that Send has accepted and that are neither written nor dropped yet.
func (t *Transport) Queued(to plan.NodeID, lane wire.Lane) int {
	if p := t.peer(to); p != nil {
		return int(p.links[lane].queue.bytes.Load())
	}
	return 0
}

// Pace limits the bytes a second that are written to a peer on the Bulk lane. Zero lifts the limit.
func (t *Transport) Pace(to plan.NodeID, bytesPerSecond float64) {
	if p := t.peer(to); p != nil {
		p.pace.Store(int64(bytesPerSecond))
	}
}

// Close closes the listener and every connection, and waits for the callbacks to return.
func (t *Transport) Close() {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.cancel()
	t.config.Listener.Close()
	if t.config.Datagrams != nil {
		t.config.Datagrams.Close()
	}
	t.running.Wait()
}

func (t *Transport) peer(id plan.NodeID) *peer { return (*t.peers.Load())[id] }

// spawn runs f in a goroutine that Close waits for, unless Close has been called.
func (t *Transport) spawn(f func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed {
		t.running.Go(f)
	}
	return !t.closed
}

// warn logs each constant message at a limited rate, since a misconfigured peer redials ten times a second.
func (t *Transport) warn(message string, args ...any) {
	limit, _ := t.logLimits.LoadOrStore(message, rate.NewLimiter(rate.Every(10*time.Second), 4))
	if t.ctx.Err() == nil && limit.(*rate.Limiter).Allow() {
		t.config.Logger.Warn(message, args...)
	}
}

var processStart = time.Now()

// now reads only the monotonic clock, at half the cost of time.Now. Instants in this package are
// durations since the process started.
func now() time.Duration { return time.Since(processStart) }

// sleep reports whether it slept for all of d.
func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

// signal wakes whoever waits on a channel of capacity one, now or next.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
