package wan

import (
	"context"
	"errors"
	"net"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	established = "HTTP/1.1 200 OK\r\n\r\n"

	// Behind a cap, whatever the kernel buffers is a queue that the sender cannot see. Linux sizes
	// the sender's buffer by the window that we offer it, so ours must be small for both to be.
	leastReceiveBuffer = 8 << 10
	cappedSegment      = 1460
)

// proxy opens tunnels for the processes of one site.
type proxy struct {
	network *Network
	site    string
	addr    string
	server  *http.Server
}

// listen opens a proxy's port. The sender's socket is not ours to configure, but Linux sizes its
// buffer in segments, and loopback's 64 KB segments would make it megabytes. The segment size is
// agreed before the destination is known, so a cap anywhere shrinks it everywhere.
func listen(capped bool) (net.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	if capped {
		config.Control = func(_, _ string, conn syscall.RawConn) error {
			return conn.Control(func(fd uintptr) { shrinkSegments(int(fd)) })
		}
	}
	return config.Listen(context.Background(), "tcp", "127.0.0.1:0")
}

// shrinkSegments is best effort: some systems refuse the option before a connection is made.
func shrinkSegments(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG, cappedSegment)
}

// shrinkBuffer leaves little room in a connection that feeds a path with a cap.
func shrinkBuffer(conn net.Conn, feeds *path) error {
	if len(feeds.links) == 0 {
		return nil
	}
	return conn.(*net.TCPConn).SetReadBuffer(max(leastReceiveBuffer, feeds.quantum()))
}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Method != http.MethodConnect {
		http.Error(w, "this proxy takes only CONNECT", http.StatusMethodNotAllowed)
		return
	}
	n := p.network
	n.mu.Lock()
	to, known := n.targets[r.Host]
	n.mu.Unlock()
	if !known {
		http.Error(w, r.Host+" is in no site of this network", http.StatusForbidden)
		return
	}
	out, back := n.paths[[2]string{p.site, to.site}], n.paths[[2]string{to.site, p.site}]

	// A real listener hears of a connection only after a whole handshake, so nothing is dialled
	// until the request has been there and back.
	if !n.cross(r.Context(), out) || !n.cross(r.Context(), back) {
		panic(http.ErrAbortHandler)
	}
	server, err := dial(r.Context(), to.addr, len(back.links) > 0)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer server.Close()
	client, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer client.Close()
	// Before the answer, or a quick sender would already be filling the large buffer.
	if shrinkBuffer(client, out) != nil || shrinkBuffer(server, back) != nil {
		return
	}
	early, _ := buffered.Peek(buffered.Reader.Buffered())
	if _, err := client.Write([]byte(established)); err != nil {
		return
	}
	// On failure both connections close, which is all that can be said to either end.
	_ = n.tunnel(client, server, out, back, early)
}

// cross waits while a packet travels along a path. It returns false if the client gives up first.
func (n *Network) cross(ctx context.Context, p *path) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(p.delay()):
		}
		n.mu.Lock()
		cut, healed := p.cut.Load(), n.healed
		n.mu.Unlock()
		if !cut {
			return true
		}
		select {
		case <-ctx.Done():
			return false
		case <-healed:
		}
	}
}

func dial(ctx context.Context, addr string, capped bool) (net.Conn, error) {
	var dialer net.Dialer
	if capped {
		dialer.Control = func(_, _ string, conn syscall.RawConn) error {
			return conn.Control(func(fd uintptr) { shrinkSegments(int(fd)) })
		}
	}
	return dialer.DialContext(ctx, "tcp", addr)
}

// tunnel hands two connections to a relay. The caller still closes its own handles on them.
func (n *Network) tunnel(client, server net.Conn, out, back *path, early []byte) error {
	clientFD, err := detach(client)
	if err != nil {
		return err
	}
	serverFD, err := detach(server)
	if err != nil {
		return errors.Join(err, unix.Close(clientFD))
	}
	relay := n.relays[n.tunnels.Add(1)%uint64(len(n.relays))]
	relay.add(newTunnel(clientFD, serverFD, out, back), early)
	return nil
}

// detach returns a non-blocking descriptor for conn that Go's own poller knows nothing of.
func detach(conn net.Conn) (fd int, err error) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) {
		if err = stampArrivals(int(original)); err == nil {
			fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
		}
	})
	return fd, errors.Join(controlErr, err)
}
