package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
)

const maxMessage = 1 << 20

type text = wrapperspb.BytesValue

var errNoRoom = status.Error(codes.ResourceExhausted, "no room")

// An echo serves every kind of call. As a Session it answers Now at once and Later from another goroutine.
type echo struct {
	*Server
	address   string
	room      int
	hanging   chan context.Context // those of the calls of Hang
	kept      chan *Stream         // the calls of Keep
	conns     chan *Conn
	held      atomic.Int64
	admitting func()
}

func unary(name string, handle func(*echo, context.Context, *text) (*text, error)) grpc.MethodDesc {
	return grpc.MethodDesc{MethodName: name, Handler: func(e any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := new(text)
		if err := decode(request); err != nil {
			return nil, err
		}
		return handle(e.(*echo), ctx, request)
	}}
}

func same(_ *echo, _ context.Context, request *text) (*text, error) { return request, nil }

var echoService = &grpc.ServiceDesc{
	ServiceName: "echo", HandlerType: new(any),
	Methods: []grpc.MethodDesc{
		unary("Now", same), unary("Later", same), unary("Keep", same), unary("Handled", same),
		unary("Fail", func(_ *echo, _ context.Context, request *text) (*text, error) {
			return nil, status.Error(codes.NotFound, string(request.Value))
		}),
		unary("Hang", func(e *echo, ctx context.Context, _ *text) (*text, error) {
			e.hanging <- ctx
			<-ctx.Done()
			return nil, ctx.Err()
		}),
	},
	Streams: []grpc.StreamDesc{{StreamName: "Chat", ClientStreams: true, ServerStreams: true, Handler: func(_ any, s grpc.ServerStream) error {
		for {
			message := new(text)
			if err := s.RecvMsg(message); err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			if err := s.SendMsg(message); err != nil {
				return err
			}
		}
	}}},
}

type echoSession struct {
	*echo
	conn *Conn
	last int
}

func (s *echoSession) Admit(string, int) error {
	if s.admitting != nil {
		s.admitting()
	}
	return nil
}

func (s *echoSession) Offer(stream *Stream, request []byte) Verdict {
	if Decode(request, new(text)) != nil {
		return Declined
	}
	message := append(NewMessage(nil), request...)
	switch stream.Method() {
	case "/echo/Now":
		stream.Reply(message)
		return Answered
	case "/echo/Later":
		go func() {
			stream.Reply(message)
			s.conn.Flush()
		}()
	case "/echo/Keep":
		s.kept <- stream
	default:
		return Declined
	}
	return Kept
}

func (s *echoSession) Idle()  {}
func (s *echoSession) Close() {}

func (s *echoSession) Holds(bytes int) bool {
	s.held.Add(int64(bytes - s.last))
	s.last = bytes
	return bytes > s.room
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("it never came about that", what)
		}
	}
}

// expectEmpty waits until no call of a connection is counted, whether or not that is closed.
func expectEmpty(t testing.TB, c *Conn) {
	t.Helper()
	eventually(t, "the connection holds nothing", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.held == 0 && c.reported == 0 && c.waiting == 0 && len(c.streams) == 0 && c.newest == nil
	})
}

func start(t testing.TB, adjust ...func(*echo)) *echo {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	e := &echo{
		address: listener.Addr().String(), room: 1 << 30,
		hanging: make(chan context.Context, maxStreams), kept: make(chan *Stream, maxStreams), conns: make(chan *Conn, 1),
	}
	e.Server = NewServer(Config{MaxMessage: maxMessage, NoRoom: func(string) error { return errNoRoom }, NewSession: func(c *Conn) Session {
		select {
		case e.conns <- c:
		default:
		}
		return &echoSession{echo: e, conn: c}
	}})
	e.RegisterService(echoService, e)
	for _, f := range adjust {
		f(e)
	}
	go e.Serve(socket.Listener(listener))
	t.Cleanup(e.Stop)
	return e
}

func (e *echo) dial(t testing.TB, options ...grpc.DialOption) *grpc.ClientConn {
	conn := must(grpc.NewClient(e.address, append([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}, options...)...))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// testTLS returns the settings of a server, and of a client that trusts it.
var testTLS = sync.OnceValues(func() (*tls.Config, *tls.Config) {
	s := httptest.NewUnstartedServer(nil)
	s.EnableHTTP2 = true
	s.StartTLS()
	defer s.Close()
	return s.TLS, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2"}}
})

func secured(e *echo) {
	e.config.Prepare = func(raw net.Conn) net.Conn {
		config, _ := testTLS()
		c := tls.Server(raw, config)
		_ = c.Handshake() // its error comes back from the first read
		return c
	}
}

// blocking hides the socket, as on a system that has no backlog.
func blocking(e *echo) {
	e.config.Prepare = func(raw net.Conn) net.Conn { return struct{ net.Conn }{raw} }
}

func TestEveryCallGetsItsOwnAnswer(t *testing.T) {
	_, clientTLS := testTLS()
	for name, way := range map[string]struct {
		adjust func(*echo)
		dial   grpc.DialOption
	}{
		"small windows": {func(*echo) {}, grpc.WithStaticConnWindowSize(defaultWindow)},
		"gzip":          {func(*echo) {}, grpc.WithDefaultCallOptions(grpc.UseCompressor(gzip.Name))},
		"blocking":      {blocking, grpc.EmptyDialOption{}},
		"TLS":           {secured, grpc.WithTransportCredentials(credentials.NewTLS(clientTLS))},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := start(t, way.adjust)
			conn := e.dial(t, way.dial)
			var callers errgroup.Group
			for caller := range 16 {
				callers.Go(func() error {
					noise := rand.NewChaCha8([32]byte{byte(caller)})
					rng, chat := rand.New(noise), must(conn.NewStream(t.Context(), &echoService.Streams[0], "/echo/Chat"))
					for range 40 {
						sizes := []int{10, 10, 10, 10, 1000, 1000, frameBytes, MaxOffered, streamWindow, 3 * streamWindow}
						request, response := &text{Value: make([]byte, sizes[rng.IntN(len(sizes))]-rng.IntN(11))}, new(text)
						_, _ = noise.Read(request.Value)
						var err error
						method := []string{"/echo/Now", "/echo/Later", "/echo/Handled"}[rng.IntN(3)]
						switch rng.IntN(5) {
						case 0:
							err = errors.Join(chat.SendMsg(request), chat.RecvMsg(response))
						case 1: // one that is given up at any moment disturbs no other
							ctx, cancel := context.WithTimeout(t.Context(), time.Duration(rng.IntN(2e6)))
							_ = conn.Invoke(ctx, method, request, new(text))
							cancel()
							continue
						default:
							err = conn.Invoke(t.Context(), method, request, response)
						}
						if err != nil || !bytes.Equal(request.Value, response.Value) {
							return errors.Join(err, errors.New("the answer is not the request"))
						}
					}
					if err := errors.Join(chat.CloseSend(), chat.RecvMsg(new(text))); !errors.Is(err, io.EOF) {
						return errors.Join(err, errors.New("the stream did not end"))
					}
					return nil
				})
			}
			if err := callers.Wait(); err != nil {
				t.Fatal(err)
			}
			expectEmpty(t, <-e.conns)
		})
	}
}

func TestAHandlersContextDescribesItsCallAndEndsWithIt(t *testing.T) {
	t.Parallel()
	_, clientTLS := testTLS()
	e := start(t, secured)
	conn := e.dial(t, grpc.WithTransportCredentials(credentials.NewTLS(clientTLS)))
	for _, token := range []string{"one", "other", "one"} {
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "token", token, "x-bin", "\x00\xff"), time.Hour)
		go conn.Invoke(ctx, "/echo/Hang", new(text), new(text))
		theirs := <-e.hanging
		md, _ := metadata.FromIncomingContext(theirs)
		method, _ := grpc.Method(theirs)
		client, _ := peer.FromContext(theirs)
		deadline, _ := theirs.Deadline()
		if md["token"][0] != token || md["x-bin"][0] != "\x00\xff" || method != "/echo/Hang" ||
			!client.AuthInfo.(credentials.TLSInfo).State.HandshakeComplete || time.Until(deadline).Round(10*time.Minute) != time.Hour {
			t.Errorf("the handler has %v of %s from %v until %v", md, method, client, deadline)
		}
		cancel()
		<-theirs.Done()
	}
	expectEmpty(t, <-e.conns)
}

func TestAnErrorKeepsItsText(t *testing.T) {
	t.Parallel()
	conn := start(t).dial(t)
	long := string(bytes.Repeat([]byte("€"), 50_000))
	for sent, want := range map[string]string{" 100%\r\nx: é ": " 100%\r\nx: é ", "a\xffb": "a\uFFFDb", long: long[:2046] + "\uFFFD"} {
		got := status.Convert(conn.Invoke(t.Context(), "/echo/Fail", &text{Value: []byte(sent)}, new(text)))
		if got.Code() != codes.NotFound || got.Message() != want {
			t.Errorf("%.20q came back as %v, %.20q", sent, got.Code(), got.Message())
		}
	}
}

func TestAGracefulStopAnswersWhatItHasTaken(t *testing.T) {
	t.Parallel()
	e := start(t)
	conn, answered, stopped := e.dial(t), make(chan error), make(chan struct{})
	go func() { answered <- conn.Invoke(t.Context(), "/echo/Keep", new(text), new(text)) }()
	call, c := <-e.kept, <-e.conns
	go func() {
		e.GracefulStop()
		close(stopped)
	}()
	eventually(t, "new calls are turned away", func() bool {
		return status.Code(conn.Invoke(t.Context(), "/echo/Now", new(text), new(text))) == codes.Unavailable
	})
	select {
	case <-stopped:
		t.Fatal("it did not wait")
	case <-time.After(closeDelay + 200*time.Millisecond):
	}
	call.Reply(NewMessage(nil))
	if c.Flush(); <-answered != nil {
		t.Error("the answer was lost")
	}
	<-stopped
}

func TestH2spec(t *testing.T) {
	t.Parallel()
	for flags, e := range map[string]*echo{"-Sk": start(t), "-Skt": start(t, secured)} {
		host, port, _ := net.SplitHostPort(e.address)
		output, err := exec.Command("go", "tool", "h2spec", flags, "--timeout", "20", "-h", host, "-p", port).CombinedOutput()
		if _, failures, _ := bytes.Cut(output, []byte("Failures:")); err != nil {
			t.Errorf("%s: %v%s", flags, err, failures)
		}
		t.Logf("%s", output[max(bytes.LastIndex(output, []byte("Finished")), 0):])
	}
}
