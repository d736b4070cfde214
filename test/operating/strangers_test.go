package operating_test

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/shapeshift-kv/shapeshift/internal/network/certs"
	"github.com/shapeshift-kv/shapeshift/internal/network/transport"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// gRPC's Stop waits for the connections that are still in their handshake, for up to two minutes.
func TestASilentConnectionDoesNotHoldUpAStop(t *testing.T) {
	t.Parallel()
	p := start(t, t.TempDir(), "--cache-mib", "64").serving()
	silent, err := net.Dial("tcp", p.client)
	must(t, err)
	defer silent.Close()
	time.Sleep(200 * time.Millisecond)
	began := time.Now()
	if code := p.end(syscall.SIGTERM); code != 0 || time.Since(began) > 8*time.Second {
		t.Errorf("the node exited with %d after %v", code, time.Since(began))
	}
}

// A besieged is a node with few files, and the means to call it as those who may.
type besieged struct {
	*process
	tls *tls.Config // nil without certificates
}

func startBesieged(t *testing.T, files int, secure bool) besieged {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has many addresses for loopback")
	}
	var limit syscall.Rlimit
	if must(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)); int(min(limit.Cur, 1<<30)) < max(files, 16384) {
		t.Skipf("this system allows only %d open files", limit.Cur)
	}
	dir := t.TempDir()
	args := []string{
		"-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, files), "sh", labtest.Binary(t), "node", "--name", "n1",
		"--data", filepath.Join(dir, "data"), "--cache-mib", "64", "--max-disk-mib", "1024",
		"--listen-client", "127.0.0.1:0", "--listen-peer", "127.0.0.1:0", "--listen-admin", "127.0.0.1:0",
		"--join", "127.0.0.1:0", "--state-dir", filepath.Join(dir, "state"),
	}
	var b besieged
	var access []string
	if secure {
		mustCLI(t, "certs", "--dir", dir, "--node", "n1", "--admin", "admin")
		own, err := certs.Load(certs.In(dir, "n1"))
		must(t, err)
		access, b.tls = []string{"--certs", dir}, own.Dialer()
	}
	b.process = startCommand(t, exec.Command("sh", append(args, access...)...)).waiting()
	mustCLI(t, append([]string{"init", "--sites", "local", "--admin", b.admin}, access...)...)
	b.serving()
	return b
}

func (b besieged) ports() []string { return []string{b.client, b.peer, b.admin} }

// dialAsStranger connects from one of 250 addresses that no client uses.
func dialAsStranger(ctx context.Context, i int, address string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i%250))}}
	c, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		_ = c.(*net.TCPConn).SetLinger(0) // so that it leaves no port in use
	}
	return c, err
}

// besiege keeps n connections to an address, which send some bytes and nothing more. Each that is closed is made again
// after a pause. It returns once all have been tried.
func (b besieged) besiege(address string, n int, sends []byte, pause time.Duration) {
	ctx := b.t.Context()
	var tried, strangers sync.WaitGroup
	b.t.Cleanup(strangers.Wait)
	for i := range n {
		tried.Add(1)
		once := sync.OnceFunc(tried.Done)
		strangers.Go(func() {
			defer once()
			for ctx.Err() == nil {
				brief, cancel := context.WithTimeout(ctx, 5*time.Second)
				c, err := dialAsStranger(brief, i, address)
				if cancel(); err == nil {
					stop := context.AfterFunc(ctx, func() { c.Close() })
					_, _ = c.Write(sends)
					once()
					_, _ = io.Copy(io.Discard, c)
					stop()
					c.Close()
				}
				once()
				select {
				case <-ctx.Done():
				case <-time.After(pause):
				}
			}
		})
	}
	tried.Wait()
}

// A farConn takes 150 ms over each round trip.
type farConn struct {
	net.Conn
	answers atomic.Bool // its next write follows a read
}

func (c *farConn) Read(p []byte) (int, error) {
	defer c.answers.Store(true)
	return c.Conn.Read(p)
}

func (c *farConn) Write(p []byte) (int, error) {
	if c.answers.Swap(false) {
		time.Sleep(150 * time.Millisecond)
	}
	return c.Conn.Write(p)
}

func dialFar(ctx context.Context, address string) (net.Conn, error) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	far := &farConn{Conn: c}
	far.answers.Store(true)
	return far, err
}

func (b besieged) dialClient() *grpc.ClientConn {
	security := insecure.NewCredentials()
	if b.tls != nil {
		security = credentials.NewTLS(b.tls)
	}
	conn, err := grpc.NewClient("passthrough:///"+b.client, grpc.WithTransportCredentials(security), grpc.WithContextDialer(dialFar))
	must(b.t, err)
	b.t.Cleanup(func() { conn.Close() })
	return conn
}

// expectOpen checks that some hundreds of distant clients at once, an operator and a peer can all connect and be
// answered. Each tries again as the real ones do.
func (b besieged) expectOpen(clients int) {
	ctx, cancel := context.WithTimeout(b.t.Context(), 30*time.Second)
	defer cancel()
	var callers errgroup.Group
	persist := func(who string, call func() error) {
		callers.Go(func() error {
			err := call()
			for ; err != nil && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				err = call()
			}
			if err != nil {
				return fmt.Errorf("%s: %w", who, err)
			}
			return nil
		})
	}
	began := time.Now()
	for range clients {
		client := pb.NewKVClient(b.dialClient())
		persist("a client", func() error {
			_, err := client.Put(ctx, &pb.PutRequest{Key: []byte("k")})
			return err
		})
	}
	persist("an operator", func() error {
		scheme := map[bool]string{false: "http://", true: "https://"}[b.tls != nil]
		web := http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{
			TLSClientConfig: b.tls, DisableKeepAlives: true,
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dialFar(ctx, address) },
		}}
		response, err := web.Get(scheme + b.admin + "/healthz")
		if err == nil {
			response.Body.Close()
		}
		return err
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b.t, err)
	peer := transport.Start(transport.Config{Listener: listener, ServerTLS: b.tls, ClientTLS: b.tls})
	defer peer.Close()
	persist("a peer", func() error {
		if _, err := peer.Call(ctx, b.peer, nil); err != nil && strings.HasPrefix(err.Error(), "calling") {
			return err // any other is the node's own answer
		}
		return nil
	})
	must(b.t, callers.Wait())
	b.t.Logf("all were answered in %v", time.Since(began))
}

func (b besieged) expectGracefulStop() {
	if code := b.end(syscall.SIGTERM); code != 0 {
		b.t.Errorf("the node exited with %d", code)
	}
}

// The strangers come back as soon as they are closed, and have more connections than the node may have files.
func TestStrangersNeitherStopANodeNorKeepOthersOut(t *testing.T) {
	const preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"
	for name, secure := range map[string]bool{"with TLS": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			b := startBesieged(t, 2048, secure)
			writer := pb.NewKVClient(b.dialClient())
			put := func(bytes int) {
				value := make([]byte, bytes)
				rand.Read(value)
				eventually(t, func() error {
					_, err := writer.Put(t.Context(), &pb.PutRequest{Key: []byte("k"), Value: value})
					return err
				})
			}
			put(1)
			sends := map[string]string{}
			if !secure { // all that can be done short of asking for anything much
				sends[b.client], sends[b.admin] = preface, "GET /healthz HTTP/1.1\r\nHost: n1\r\n\r\n"
			}
			for _, address := range b.ports() {
				b.besiege(address, 800, []byte(sends[address]), 200*time.Millisecond)
			}
			var puts sync.WaitGroup
			for range 20 { // more than a segment of the log, so the node needs new files
				puts.Go(func() { put(1 << 20) })
			}
			puts.Wait()
			b.expectOpen(300)
			b.expectGracefulStop()
		})
	}
}

func TestStrangersDoNotTakeANodePastItsMemory(t *testing.T) {
	if labtest.Race() {
		t.Skip("the race detector multiplies the memory that this test counts")
	}
	b := startBesieged(t, 16384, true)
	var hello []byte // all but the last byte of the longest that there can be
	for piece := range slices.Chunk(append([]byte{1, 0, 0xff, 0xff}, make([]byte, 0xfffe)...), 16<<10) {
		hello = append(binary.BigEndian.AppendUint16(append(hello, 0x16, 3, 3), uint16(len(piece))), piece...)
	}
	for _, address := range b.ports() {
		b.besiege(address, 4000, hello, time.Hour)
	}
	b.expectOpen(1)
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", b.command.Process.Pid))
	must(t, err)
	peak, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)[1]))
	if t.Logf("the node took %d MiB", peak>>10); peak>>10 > 1200 {
		t.Error("that leaves next to nothing of its 1,600 for its work")
	}
	b.expectGracefulStop()
}

// etcd's client connects before it has anything to ask, and again whenever it is closed. A request that crosses the
// closing fails.
func TestIdleClientsWithoutTLSAreNotClosedWhileThereIsRoom(t *testing.T) {
	const preface, ping = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x00\x08\x06\x00\x00\x00\x00\x0012345678"
	b := startBesieged(t, 16384, false)
	var clients []net.Conn
	expect := func(c net.Conn, send, answer string) {
		must(t, c.SetDeadline(time.Now().Add(30*time.Second)))
		_, err := io.WriteString(c, send)
		for got, piece := "", make([]byte, 256); err == nil && !strings.Contains(got, answer); {
			var n int
			n, err = c.Read(piece)
			got += string(piece[:n])
		}
		if err != nil {
			t.Fatalf("with %d clients: %v", len(clients), err)
		}
	}
	for range 1500 {
		c, err := net.Dial("tcp", b.client)
		must(t, err)
		defer c.Close()
		clients = append(clients, c)
		expect(c, preface, "\x00\x00\x00\x04\x01") // the acknowledgement of its settings
	}
	for _, c := range clients {
		expect(c, ping, "12345678")
	}
}
