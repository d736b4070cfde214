package wan

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// Tests here assert only lower bounds on time, which a slow machine cannot break.
const (
	rtt = 40 * time.Millisecond
	// quiet is how long nothing must happen before a test believes that nothing will.
	quiet = 5 * rtt
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t testing.TB, topo *topology.Topology) *Network {
	network, err := Start(topo)
	check(t, err)
	t.Cleanup(network.Close)
	return network
}

func attach(t testing.TB, network *Network, site string) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	network.Attach(site, listener.Addr().String())
	return listener
}

func connect(ctx context.Context, proxy, addr string) (net.Conn, error) {
	conn, err := net.Dial("tcp", proxy)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	fmt.Fprintf(conn, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", addr)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err == nil && response.StatusCode != http.StatusOK {
		err = errors.New(response.Status)
	}
	if err != nil {
		conn.Close()
		return nil, errors.Join(ctx.Err(), err)
	}
	return conn, nil
}

// pair returns the two ends of a new connection between two sites.
func pair(t testing.TB, network *Network, from, to string) (client, server net.Conn) {
	listener := attach(t, network, to)
	client, err := connect(t.Context(), network.Proxy(from), listener.Addr().String())
	check(t, err)
	server, err = listener.Accept()
	check(t, err)
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func random(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

// transfer sends data and a close, and checks that exactly those arrive.
func transfer(t *testing.T, from, to net.Conn, data []byte) {
	go func() {
		from.Write(data)
		from.(*net.TCPConn).CloseWrite()
	}()
	got, err := io.ReadAll(to)
	if err != nil || !bytes.Equal(got, data) {
		t.Errorf("sent %d bytes, got %d others; error %v", len(data), len(got), err)
	}
}

func atLeast(t *testing.T, what string, least time.Duration, action func()) {
	t.Helper()
	began := time.Now()
	action()
	if took := time.Since(began); took < least {
		t.Errorf("%s took %v, want at least %v", what, took, least)
	}
}

func wantSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(quiet))
	defer conn.SetReadDeadline(time.Time{})
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("want silence, got %d bytes and error %v", n, err)
	}
}

// fill writes until the connection stops taking more, and returns how much it took.
func fill(t *testing.T, conn net.Conn) (total int) {
	for block := make([]byte, 64<<10); total < 16*window; {
		conn.SetWriteDeadline(time.Now().Add(quiet))
		n, err := conn.Write(block)
		total += n
		if err != nil {
			return total
		}
	}
	t.Fatal("the sender never felt back-pressure")
	return total
}

func TestDelaysAndCounts(t *testing.T) {
	network := start(t, topology.Uniform(rtt, "a", "b"))
	var client, server net.Conn
	atLeast(t, "connecting", rtt, func() { client, server = pair(t, network, "a", "b") })
	atLeast(t, "the way out", rtt/2, func() { transfer(t, client, server, random(3*window)) })
	atLeast(t, "the way back", rtt/2, func() { transfer(t, server, client, random(5)) })
	if got := network.Bytes(); got["a"]["b"] != 3*window || got["b"]["a"] != 5 {
		t.Errorf("counted %v", got)
	}
}

func TestBytesSentWithTheRequestArrive(t *testing.T) {
	network := start(t, topology.Uniform(rtt, "a", "b"))
	listener := attach(t, network, "b")
	network.Attach("b", listener.Addr().String(), "b.invalid:1")
	client, err := net.Dial("tcp", network.Proxy("a"))
	check(t, err)
	defer client.Close()
	fmt.Fprint(client, "CONNECT b.invalid:1 HTTP/1.1\r\nHost: b.invalid:1\r\n\r\nearly")
	server, err := listener.Accept()
	check(t, err)
	defer server.Close()
	got := make([]byte, 5)
	if _, err := io.ReadFull(server, got); err != nil || string(got) != "early" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestRefusals(t *testing.T) {
	network := start(t, topology.Uniform(rtt, "a", "b"))
	elsewhere := network.Proxy("b")
	if _, err := connect(t.Context(), network.Proxy("a"), elsewhere); err == nil {
		t.Error("reached an address that is in no site")
	}
	network.Attach("b", "127.0.0.1:1")
	atLeast(t, "a refusal", rtt, func() {
		if _, err := connect(t.Context(), network.Proxy("a"), "127.0.0.1:1"); err == nil {
			t.Error("reached a closed port")
		}
	})
}

func TestWriterLearnsThatTheReaderHasGone(t *testing.T) {
	network := start(t, topology.Uniform(rtt, "a", "b"))
	client, server := pair(t, network, "a", "b")
	atLeast(t, "the news", rtt/2, func() {
		server.Close()
		for err := error(nil); err == nil; {
			_, err = client.Write([]byte("anyone?"))
		}
	})
}

func TestCutIsSilentAndHealLosesNothing(t *testing.T) {
	network := start(t, topology.Uniform(rtt, "a", "b", "c"))
	client, server := pair(t, network, "a", "b")
	network.Cut([]string{"a"}, []string{"b"})

	fmt.Fprint(client, "held")
	check(t, client.(*net.TCPConn).CloseWrite())
	wantSilence(t, server)
	transfer(t, server, client, random(1000))
	other, otherServer := pair(t, network, "a", "c")
	transfer(t, other, otherServer, random(1000))
	for _, sites := range [][2]string{{"a", "b"}, {"b", "a"}} {
		ctx, cancel := context.WithTimeout(t.Context(), quiet)
		_, err := connect(ctx, network.Proxy(sites[0]), attach(t, network, sites[1]).Addr().String())
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("connecting %v should hang, but gave %v", sites, err)
		}
	}

	atLeast(t, "delivery after the heal", rtt/2, func() {
		network.Heal()
		if got, err := io.ReadAll(server); string(got) != "held" {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestSeverLosesWhatACutHeldBack(t *testing.T) {
	network := start(t, topology.Uniform(rtt, "a", "b", "c"))
	client, server := pair(t, network, "a", "b")
	other, otherServer := pair(t, network, "a", "c")
	network.Cut([]string{"a"}, []string{"b"})
	fmt.Fprint(client, "held")
	network.Sever()
	network.Heal()
	if got, _ := io.ReadAll(server); len(got) > 0 {
		t.Errorf("got %q", got)
	}
	transfer(t, other, otherServer, random(1000))
}

func TestStreamsSurviveFlapping(t *testing.T) {
	topo := topology.Uniform(2*time.Millisecond, "a", "b", "c")
	topo.Mbit = map[string]float64{"c": 400}
	network := start(t, topo)
	var transfers, flapper sync.WaitGroup
	for _, to := range []string{"b", "b", "c", "c"} {
		client, server := pair(t, network, "a", to)
		transfers.Go(func() { transfer(t, client, server, random(4<<20)) })
		transfers.Go(func() { transfer(t, server, client, random(4<<20)) })
	}
	ctx, stop := context.WithCancel(t.Context())
	flapper.Go(func() {
		for ctx.Err() == nil {
			network.Cut(topo.Sites, topo.Sites)
			time.Sleep(time.Millisecond)
			network.Heal()
			time.Sleep(5 * time.Millisecond)
		}
	})
	transfers.Wait()
	stop()
	flapper.Wait()
}

func TestCapIsSharedByAllOtherSites(t *testing.T) {
	topo := topology.Uniform(rtt, "a", "b", "thin")
	topo.Mbit = map[string]float64{"thin": 16} // 2 MB/s
	network := start(t, topo)
	a, fromA := pair(t, network, "a", "thin")
	b, fromB := pair(t, network, "b", "thin")
	both := func(senders, receivers [2]net.Conn) func() {
		return func() {
			var transfers sync.WaitGroup
			for i := range senders {
				transfers.Go(func() { transfer(t, senders[i], receivers[i], random(250_000)) })
			}
			transfers.Wait()
		}
	}
	atLeast(t, "receiving", 250*time.Millisecond, both([2]net.Conn{a, b}, [2]net.Conn{fromA, fromB}))
	atLeast(t, "sending", 250*time.Millisecond, both([2]net.Conn{fromA, fromB}, [2]net.Conn{a, b}))
}

func TestBackPressure(t *testing.T) {
	topo := topology.Uniform(rtt, "a", "b", "thin")
	topo.Mbit = map[string]float64{"thin": 0.1}
	network := start(t, topo)
	deaf, _ := pair(t, network, "a", "b")
	fill(t, deaf)
	capped, _ := pair(t, network, "a", "thin")
	if runtime.GOOS != "linux" {
		fill(t, capped)
		return
	}
	// Linux sizes the sender's own buffer in segments, but how many depends on what it remembers of earlier
	// connections, and it may overrun it by a packet. So the segments are checked, and that buffer is left out.
	segment := func(fd int) (int, error) { return unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG) }
	if size := askSocket(t, capped, segment); size > 1460 {
		t.Errorf("segments of %d bytes behind a cap", size)
	}
	check(t, capped.(*net.TCPConn).SetWriteBuffer(128<<10))
	written := fill(t, capped)
	unsent := askSocket(t, capped, func(fd int) (int, error) { return unix.IoctlGetInt(fd, unix.TIOCOUTQ) })
	if hidden := written - unsent; hidden > 30<<10 {
		t.Errorf("the proxy hides %d bytes of queue behind a cap", hidden)
	}
}

func askSocket(t *testing.T, conn net.Conn, ask func(fd int) (int, error)) (answer int) {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) { answer, err = ask(int(fd)) }))
	check(t, err)
	return answer
}

func TestBusyStreamsShareALinkEqually(t *testing.T) {
	const rate = 10e6
	shared := &path{half: rtt / 2, links: []*link{newLink(rate * 8 / 1e6)}}
	streams := []*stream{{path: shared}, {path: shared}, {path: shared}, {path: shared}}
	got := make([]float64, len(streams))
	for at := instant(0); at < shared.delay()+time.Second; at += 100 * time.Microsecond {
		for i, s := range streams {
			if room := s.room(at); room > 0 {
				s.send(at, make([]byte, room))
			}
			data, _ := s.arrived(at)
			got[i] += float64(len(data))
			s.delivered(len(data))
		}
	}
	for _, share := range got {
		if fair := rate / float64(len(streams)); share < 0.98*fair || share > 1.02*fair {
			t.Fatalf("shares of a second are %v, want %v each", got, fair)
		}
	}
}

// A relay counts each delay from the kernel's stamp. A read of many writes has only one, which must be the last's.
func TestNoWriteArrivesEarlyThoughTheRelayReadsLate(t *testing.T) {
	const writes = 2000
	network := start(t, topology.Uniform(rtt, "a", "b"))
	client, server := pair(t, network, "a", "b")
	go func() {
		for range writes / 50 {
			for _, r := range network.relays {
				r.mu.Lock()
			}
			for range 50 {
				binary.Write(client, binary.BigEndian, now())
				nap(100 * time.Microsecond)
			}
			for _, r := range network.relays {
				r.mu.Unlock()
			}
			time.Sleep(time.Millisecond)
		}
	}()
	quickest := never
	for range writes {
		var sent instant
		check(t, binary.Read(server, binary.BigEndian, &sent))
		quickest = min(quickest, now()-sent)
	}
	t.Logf("the quickest took %v", quickest)
	if quickest < rtt/2 {
		t.Errorf("that is less than %v", rtt/2)
	}
}
