package socket

import (
	"bytes"
	"container/list"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// A connection is a stranger until its server calls Trust: once it has shown a certificate or, without TLS, has made a
// request. Anybody who can reach the port can make strangers, as fast as they are closed. So this file bounds their
// files, memory and processor time, and chooses which to close so that those who are in earnest still get through.
const (
	// maxStrangers bounds those of one listener.
	maxStrangers = 1024
	// maxIdle takes its place where real clients are strangers for as long as they have nothing to ask. Each takes 30 KiB, or
	// 90 with half of a request.
	maxIdle = 8192
	// maxStrangerBytes bounds what is read from each. It covers a TLS handshake, of about 3 KiB, and one whole record.
	maxStrangerBytes = 24 << 10
	// grace is time enough for a handshake from the other side of the world. After it, a stranger is the first to go.
	grace = time.Second

	// maxRemembered bounds the sources that are remembered for having been trusted, and those for having failed to be.
	maxRemembered = 16384
	// A source is a crowd when it has so many strangers at once.
	crowdIfUnknown, crowdIfKnown = 2, 256
)

// A rank is how much a stranger's source speaks for it.
type rank uint8

const (
	unknownCrowd rank = iota // no connection from there has been trusted, and it has several strangers already, or one has failed
	unknown
	known
	ranks
)

// tlsHandshake is how a TLS client's first record begins.
const tlsHandshake = "\x16\x03"

var errTalkative = errors.New("the connection has sent too much before its first request")

// Limit returns l with room for so many connections. When that runs out, or the room for strangers does, a new
// connection takes the place of the oldest stranger if that has had its grace, or else of the newest of a lower rank.
// If there is neither it is closed, but one from a known source waits for a stranger's grace to end. A trusted
// connection is never closed for another.
//
// Closing the listener closes its strangers too, so that no server waits for their handshakes.
func Limit(l net.Listener, places int, logger *slog.Logger) net.Listener {
	return limit(l, places, maxStrangers, logger)
}

// LimitIdle is Limit for clients without TLS, thousands of which may connect long before their first requests. They
// would connect again as fast as they were closed. They outlive the listener by a grace. One that has been greeted
// is left for its server to close, since a first request may already be on its way.
func LimitIdle(l net.Listener, places int, logger *slog.Logger) net.Listener {
	limited := limit(l, places, maxIdle, logger).(*limited)
	limited.plaintext, limited.tlsWarnings.Interval = true, time.Minute
	return limited
}

func limit(l net.Listener, places, mostStrangers int, logger *slog.Logger) net.Listener {
	return &limited{
		Listener: l, places: places, mostStrangers: mostStrangers, logger: logger, warnings: rate.Sometimes{Interval: time.Minute},
		turns: make(chan struct{}, max(Processors()/4, 1)), changed: make(chan struct{}, 1),
		bySource: make(map[netip.Addr]int), known: make(sources), failed: make(sources),
	}
}

type limited struct {
	net.Listener
	places, mostStrangers int
	plaintext             bool // it is LimitIdle's

	logger                *slog.Logger
	warnings, tlsWarnings rate.Sometimes
	// turns has a token for each stranger of a crowd whose input is being worked on. Thousands of handshakes at once
	// would keep the node's other goroutines from the processors.
	turns   chan struct{}
	changed chan struct{} // a stranger or a connection has gone, or the listener has closed

	mu        sync.Mutex
	open      int
	strangers [ranks]list.List // of *limitedConn, oldest first
	bySource  map[netip.Addr]int
	known     sources
	failed    sources // a stranger from there has left, or used up its grace
	closed    bool

	turnWait   time.Duration // the longest recent wait for a turn
	turnWaitAt time.Time
}

// sources is a set that forgets one at random when it is full.
type sources map[netip.Addr]bool

func (s sources) add(source netip.Addr) {
	if !s[source] && len(s) >= maxRemembered {
		for some := range s {
			delete(s, some)
			break
		}
	}
	s[source] = true
}

// Accept implements net.Listener, for one goroutine.
func (l *limited) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := &limitedConn{Conn: raw, listener: l, source: sourceOf(raw.RemoteAddr()), closed: make(chan struct{})}
		if l.admit(c) {
			return c, nil
		}
		raw.Close()
	}
}

// sourceOf returns an IPv4 address, or the network of an IPv6 one, of which one machine may have the whole.
func sourceOf(remote net.Addr) netip.Addr {
	tcp, ok := remote.(*net.TCPAddr)
	if !ok {
		return netip.Addr{}
	}
	ip := tcp.AddrPort().Addr().Unmap()
	if network, err := ip.Prefix(64); ip.Is6() && err == nil {
		return network.Addr()
	}
	return ip
}

func (l *limited) admit(c *limitedConn) bool {
	for {
		l.mu.Lock()
		if l.closed {
			l.mu.Unlock()
			return false
		}
		if l.open < l.places && l.strangerCount() < l.mostStrangers {
			l.open++
			l.enlist(c)
			l.mu.Unlock()
			return true
		}
		victim, wait := l.makeWay(l.rankOf(c.source))
		open, strangers := l.open, l.strangerCount()
		if victim != nil {
			l.forget(victim, wait <= 0) // now, or it might be trusted before it is closed
		}
		l.mu.Unlock()
		l.warnings.Do(func() {
			l.logger.Warn("too many connections, so some are being closed; check who can reach this address, and the "+
				"limit on open files", "address", l.Addr(), "open", open, "unidentified", strangers, "from", c.source)
		})
		switch {
		case victim != nil:
			victim.Close()
		case wait == 0:
			return false
		default:
			select {
			case <-l.changed:
			case <-time.After(wait):
			}
		}
	}
}

// makeWay returns the stranger to close for a new connection, or how long that should wait, or neither. With a
// stranger, wait is positive unless that has had its grace.
func (l *limited) makeWay(newcomer rank) (victim *limitedConn, wait time.Duration) {
	var oldest *limitedConn
	for r := range ranks {
		if e := l.strangers[r].Front(); e != nil && (oldest == nil || e.Value.(*limitedConn).since.Before(oldest.since)) {
			oldest = e.Value.(*limitedConn)
		}
	}
	if oldest == nil {
		return nil, 0
	}
	if wait = l.grace() - time.Since(oldest.since); wait <= 0 {
		return oldest, 0
	}
	for r := range newcomer {
		if e := l.strangers[r].Back(); e != nil {
			return e.Value.(*limitedConn), wait
		}
	}
	if newcomer != known {
		return nil, 0 // while it waited, so would all that are behind it in the kernel's backlog
	}
	return nil, wait
}

// grace allows for the two turns that a handshake needs, or a long queue for those would let none finish.
func (l *limited) grace() time.Duration {
	if time.Since(l.turnWaitAt) > 2*grace {
		return grace
	}
	return grace + 2*l.turnWait
}

func (l *limited) noteTurn(waited time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if waited >= l.turnWait || time.Since(l.turnWaitAt) > grace {
		l.turnWait, l.turnWaitAt = waited, time.Now()
	}
}

func (l *limited) rankOf(source netip.Addr) rank {
	switch {
	case l.known[source]:
		return known
	case l.bySource[source] < crowdIfUnknown && !l.failed[source]:
		return unknown
	}
	return unknownCrowd
}

func (l *limited) strangerCount() (n int) {
	for r := range ranks {
		n += l.strangers[r].Len()
	}
	return n
}

// enlist makes a connection a stranger.
func (l *limited) enlist(c *limitedConn) {
	c.rank, c.since = l.rankOf(c.source), time.Now()
	c.element = l.strangers[c.rank].PushBack(c)
	c.crowded.Store(c.rank == unknownCrowd || l.bySource[c.source] >= crowdIfKnown)
	c.allowance.Store(maxStrangerBytes)
	c.trusted.Store(false)
	l.bySource[c.source]++
}

// delist makes a connection no stranger.
func (l *limited) delist(c *limitedConn) {
	if c.element != nil {
		l.strangers[c.rank].Remove(c.element)
		if c.element, l.bySource[c.source] = nil, l.bySource[c.source]-1; l.bySource[c.source] == 0 {
			delete(l.bySource, c.source)
		}
	}
	l.signal()
}

// forget frees a connection's place.
func (l *limited) forget(c *limitedConn, hadItsChance bool) {
	if !c.forgotten {
		if hadItsChance && !l.known[c.source] {
			l.failed.add(c.source)
		}
		c.forgotten = true
		l.open--
		l.delist(c)
	}
}

func (l *limited) signal() {
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

// Close implements net.Listener.
func (l *limited) Close() error {
	err := l.Listener.Close()
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.signal()
	if l.plaintext {
		time.AfterFunc(grace, l.closeStrangers)
	} else {
		l.closeStrangers()
	}
	return err
}

func (l *limited) closeStrangers() {
	var strangers []*limitedConn
	l.mu.Lock()
	for r := range ranks {
		for e := l.strangers[r].Front(); e != nil; e = e.Next() {
			if c := e.Value.(*limitedConn); !l.plaintext || !c.greeted.Load() {
				strangers = append(strangers, c)
			}
		}
	}
	for _, c := range strangers {
		l.forget(c, false)
	}
	l.mu.Unlock()
	for _, c := range strangers {
		c.Close()
	}
}

type limitedConn struct {
	net.Conn
	listener *limited
	source   netip.Addr

	trusted, crowded, hasTurn atomic.Bool
	greeted                   atomic.Bool  // it has been written to as a stranger
	allowance                 atomic.Int64 // the bytes that may yet be read from it as a stranger
	closing                   sync.Once
	closed                    chan struct{}

	// Guarded by the listener's lock.
	element   *list.Element // nil unless it is a stranger
	rank      rank
	since     time.Time
	forgotten bool
}

// A localAddr leads back to its connection, through whatever a server has wrapped that in.
type localAddr struct {
	net.Addr
	conn *limitedConn
}

// LocalAddr implements net.Conn.
func (c *limitedConn) LocalAddr() net.Addr { return localAddr{c.Conn.LocalAddr(), c} }

// NetConn returns the connection that c wraps.
func (c *limitedConn) NetConn() net.Conn { return c.Conn }

// Trust ends a connection's time as a stranger, given its LocalAddr. Under TLS that must follow the whole handshake:
// when the certificate is verified, the other side has yet to prove that it holds the key.
func Trust(local net.Addr) {
	a, ok := local.(localAddr)
	if !ok || a.conn.trusted.Load() {
		return
	}
	c, l := a.conn, a.conn.listener
	defer c.endTurn()
	l.mu.Lock()
	defer l.mu.Unlock()
	if c.forgotten {
		return
	}
	l.delist(c)
	c.trusted.Store(true)
	l.known.add(c.source)
}

// Distrust makes a connection a stranger again, given its LocalAddr. It is for one that is idle between requests, and so
// needs no grace.
func Distrust(local net.Addr) {
	if a, ok := local.(localAddr); ok {
		c, l := a.conn, a.conn.listener
		l.mu.Lock()
		defer l.mu.Unlock()
		if !c.forgotten && c.element == nil {
			l.enlist(c)
			l.strangers[c.rank].MoveToFront(c.element)
			c.since = time.Time{}
			l.signal()
		}
	}
}

// Read implements net.Conn. A stranger of a crowd has the turn from when it returns until the connection is next used.
func (c *limitedConn) Read(p []byte) (int, error) {
	c.endTurn()
	if c.trusted.Load() {
		return c.Conn.Read(p)
	}
	left := c.allowance.Load()
	if left <= 0 {
		c.Close()
		return 0, errTalkative
	}
	n, err := c.Conn.Read(p[:min(int64(len(p)), left)])
	c.allowance.Add(-int64(n))
	if l := c.listener; l.plaintext && left == maxStrangerBytes && bytes.HasPrefix(p[:n], []byte(tlsHandshake)) {
		l.tlsWarnings.Do(func() {
			l.logger.Warn("a client uses TLS, but this node has no --certs", "address", l.Addr(), "from", c.RemoteAddr())
		})
	}
	if n == 0 || !c.crowded.Load() {
		return n, err
	}
	began := time.Now()
	select {
	case c.listener.turns <- struct{}{}:
		c.hasTurn.Store(true)
		c.listener.noteTurn(time.Since(began))
	case <-c.closed:
	}
	select {
	case <-c.closed: // Close may have been too early to end the turn
		c.endTurn()
		return 0, net.ErrClosed
	default:
		return n, err
	}
}

func (c *limitedConn) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		<-c.listener.turns
	}
}

// Write implements net.Conn.
func (c *limitedConn) Write(p []byte) (int, error) {
	if c.endTurn(); !c.trusted.Load() {
		c.greeted.Store(true)
	}
	return c.Conn.Write(p)
}

// Close implements net.Conn.
func (c *limitedConn) Close() error {
	err := c.Conn.Close()
	c.closing.Do(func() {
		close(c.closed)
		c.listener.mu.Lock()
		defer c.listener.mu.Unlock()
		c.listener.forget(c, true)
	})
	c.endTurn()
	return err
}
