package transport

import (
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/internal/network/fec"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A lossySocket drops one datagram in thirty.
type lossySocket struct {
	fec.Socket
	count atomic.Int64
}

func (s *lossySocket) WriteToUDPAddrPort(p []byte, to netip.AddrPort) (int, error) {
	if s.count.Add(1)%30 == 0 {
		return len(p), nil
	}
	return s.Socket.WriteToUDPAddrPort(p, to)
}

func TestALossyPathTakesToDatagramsIfItCan(t *testing.T) {
	authority, _, err := certs.OpenAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	files, err := authority.Issue(certs.Request{Role: certs.Node, Name: "node"})
	credentials, loadErr := certs.Load(files)
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	withTLS := func(c *Config) { c.ServerTLS, c.ClientTLS = credentials.PeerListener(), credentials.Dialer() }
	withUDP := func(c *Config) {
		socket, err := ListenDatagrams(c.Listener)
		if err != nil {
			t.Skip("the port is taken for UDP:", err)
		}
		c.Datagrams = &lossySocket{Socket: socket}
	}
	for _, listens := range []bool{true, false} {
		options := []func(*Config){withTLS}
		if listens {
			options = append(options, withUDP)
		}
		a, b := startBlank(t, 1, "", withTLS, withUDP), startBlank(t, 2, "", options...)
		b.member.Site = "there"
		introduce(a, b)
		var polls atomic.Uint32
		a.tcpStats = func(net.Conn) fec.TCPStats {
			n := polls.Add(1)
			return fec.TCPStats{Sent: 100 * n, Retransmitted: 3 * n}
		}

		var number uint64
		eventually(t, "datagrams carry the packets, or probes go unanswered", func() bool {
			number++
			packet := numbered(number, int(number*997%20_000))
			a.Send(2, wire.Log, packet)
			if got := next(t, b.arrivals).packet; string(appendFrame(nil, got)) != string(appendFrame(nil, packet)) {
				t.Fatalf("wanted packet %d, got %d", number, got.SyncCount)
			}
			sent := a.Loss("there").Datagrams
			return sent > 1<<20 || !listens && sent > 100
		})
	}
}

// A deadlineConn remembers its read deadline.
type deadlineConn struct {
	net.Conn
	deadline time.Time
}

func (c *deadlineConn) SetReadDeadline(at time.Time) error {
	c.deadline = at
	return nil
}

func TestConfirmedDatagramsAreNoBlackHole(t *testing.T) {
	a, _ := startPair(t)
	c := new(deadlineConn)
	tx := &transmitter{link: newLink(a.Transport, a.peer(2), wire.Log), conn: &conn{Conn: c}}
	patient := func() bool { return time.Until(c.deadline) > silenceLimit }
	tx.tryAdmit(100)
	if tx.confirm(50); patient() {
		t.Error("bytes that are not confirmed get too long")
	}
	if tx.confirm(100); !patient() {
		t.Error("a late acknowledgement would reset a connection that has delivered everything")
	}
	if tx.tryAdmit(100); patient() {
		t.Error("new bytes get too long")
	}
}

func TestPacketsSayWhatDelayLossExcuses(t *testing.T) {
	a, _ := startPair(t)
	l := newLink(a.Transport, a.peer(2), wire.Log)
	l.running.Store(true) // so that it does not dial
	tcp, err := net.Dial("tcp", a.member.Peer)
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	a.tcpStats = func(net.Conn) fec.TCPStats { return fec.TCPStats{Sent: 200, Retransmitted: 10} }
	l.peer.base.observe(now(), 100*ms)
	tx := &transmitter{link: l, conn: &conn{Conn: scriptedConn{}, tcp: tcp, path: new(fec.Path)}}
	tx.protect()
	tx.conn.Write([]byte("x"))
	tx.acknowledge(0, 0)
	packet := numbered(1, 0)
	if l.send(packet); packet.Hop.Excused != 250 {
		t.Errorf("%d ms are excused", packet.Hop.Excused)
	}
}
