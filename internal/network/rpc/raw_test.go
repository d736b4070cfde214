package rpc

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
)

// A rawClient speaks HTTP/2 itself, so that it can do what gRPC's client would not. It ignores the errors of writes,
// since a server may hang up on it.
type rawClient struct {
	*http2.Framer
	socket  net.Conn
	block   bytes.Buffer
	encoder *hpack.Encoder
	calls   uint32
}

func dialRaw(t testing.TB, address string, config *tls.Config, window uint32) *rawClient {
	c := &rawClient{socket: must(net.Dial("tcp", address))}
	_ = c.socket.(*net.TCPConn).SetLinger(0) // or a fuzzer would run out of ports
	raw := c.socket
	t.Cleanup(func() { raw.Close() })
	if config != nil {
		c.socket = tls.Client(c.socket, config)
	}
	_ = c.socket.SetDeadline(time.Now().Add(time.Minute))
	_, _ = io.WriteString(c.socket, http2.ClientPreface)
	c.Framer, c.encoder = http2.NewFramer(c.socket, c.socket), hpack.NewEncoder(&c.block)
	c.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: window})
	_ = c.WriteWindowUpdate(0, 1<<30)
	return c
}

// open sends a call's headers, in two frames.
func (c *rawClient) open(method string, more ...string) (id uint32) {
	c.block.Reset()
	usual := []string{":method", "POST", ":scheme", "http", ":path", "/echo/" + method, ":authority", "a", "content-type", "application/grpc"}
	for pair := range slices.Chunk(append(usual, more...), 2) {
		_ = c.encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]})
	}
	id = 2*c.calls + 1
	c.calls++
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: c.block.Next(c.block.Len() / 2)})
	_ = c.WriteContinuation(id, true, c.block.Bytes())
	return id
}

// next reads until some call ends, and returns its status, or what ended it or the connection instead.
func (c *rawClient) next(onData func(*http2.DataFrame)) (id uint32, outcome string) {
	for {
		frame, err := c.ReadFrame()
		switch f := frame.(type) {
		case nil:
			return 0, err.Error()
		case *http2.DataFrame:
			onData(f)
		case *http2.MetaHeadersFrame:
			for _, field := range f.Fields {
				if field.Name == "grpc-status" && f.StreamEnded() {
					return f.StreamID, field.Value
				}
			}
		case *http2.RSTStreamFrame:
			if f.ErrCode != http2.ErrCodeNo && f.ErrCode != http2.ErrCodeStreamClosed { // these follow a status
				return f.StreamID, f.ErrCode.String()
			}
		case *http2.GoAwayFrame:
			return 0, f.ErrCode.String() + " " + string(f.DebugData())
		}
	}
}

func (c *rawClient) expect(t *testing.T, id uint32, outcome string) {
	t.Helper()
	if gotID, got := c.next(func(*http2.DataFrame) {}); gotID != id || got != outcome {
		t.Fatalf("stream %d ended with %q; want %d, with %q", gotID, got, id, outcome)
	}
}

func messageOf(value []byte) []byte { return must(Encode(nil, &text{Value: value})).sealed() }

func compressed(message []byte) []byte {
	out := bytes.NewBuffer(NewMessage(nil))
	w := gzip.NewWriter(out)
	_, _ = w.Write(message[prefixBytes:])
	_ = w.Close()
	out.Bytes()[0] = 1
	return Message(out.Bytes()).sealed()
}

// The test's own goroutine stands for an event loop. It would hang if it waited for the client, which is itself.
func TestAnsweringNeverWaitsForAClient(t *testing.T) {
	t.Parallel()
	const calls, size = 2000, 10_000 // more than the kernel's buffers take
	_, clientTLS := testTLS()
	for config, e := range map[*tls.Config]*echo{nil: start(t), clientTLS: start(t, secured)} {
		client := dialRaw(t, e.address, config, defaultWindow)
		for range calls {
			_ = client.WriteData(client.open("Keep"), true, messageOf(nil))
		}
		answerTo := func(id uint32) []byte { return messageOf(bytes.Repeat([]byte{byte(id)}, size)) }
		c := <-e.conns
		for range calls {
			call := <-e.kept
			call.Reply(answerTo(call.id))
			c.Flush()
		}
		if waiting, _ := c.Progress(); !waiting || e.held.Load() < calls*size/4 {
			t.Errorf("answers are waiting: %v; they count for %d bytes", waiting, e.held.Load())
		}
		got := make(map[uint32][]byte)
		for range calls {
			id, outcome := client.next(func(f *http2.DataFrame) { got[f.StreamID] = append(got[f.StreamID], f.Data()...) })
			if outcome != "0" || !bytes.Equal(got[id], answerTo(id)) {
				t.Fatalf("call %d ended with %q, after %d bytes", id, outcome, len(got[id]))
			}
		}
		expectEmpty(t, c)
	}
}

func TestAClientThatProvokesFramesAndReadsNoneIsNoLongerRead(t *testing.T) {
	t.Parallel()
	e := start(t)
	ours, theirs := net.Pipe()
	go e.serve(theirs)
	_, _ = io.WriteString(ours, http2.ClientPreface)
	frames := http2.NewFramer(ours, nil)
	for sent := 0; ours.SetDeadline(time.Now().Add(200*time.Millisecond)) == nil && frames.WriteSettings() == nil; sent++ {
		if sent*frameHeaderBytes > 3*mostUnmetered {
			t.Fatalf("the server owes %d acknowledgements", sent)
		}
	}
}

func TestADeadlineEndsACallInAnyState(t *testing.T) {
	t.Parallel()
	e := start(t)
	client := dialRaw(t, e.address, nil, 0)
	patient := client.open("Now", "grpc-timeout", "99999999H")
	client.expect(t, client.open("Now", "grpc-timeout", "20m"), "4")
	for method, outcome := range map[string]string{"Keep": "4", "Hang": "4", "Now": "CANCEL"} {
		id := client.open(method, "grpc-timeout", "1S")
		_ = client.WriteData(id, true, messageOf(nil))
		client.expect(t, id, outcome)
	}
	if call := <-e.kept; call.Err() == nil {
		t.Error("the session was not told")
	} else {
		call.Reply(NewMessage(nil))
	}
	_ = client.WriteWindowUpdate(patient, 100)
	_ = client.WriteData(patient, true, messageOf(nil))
	client.expect(t, patient, "0")
	expectEmpty(t, <-e.conns)
}

func TestOnlyIdlePingsAreHeldAgainstAClient(t *testing.T) {
	t.Parallel()
	client := dialRaw(t, start(t).address, nil, defaultWindow)
	for range 10 {
		_ = client.WritePing(false, [8]byte{})
		id := client.open("Now")
		_ = client.WriteData(id, true, messageOf(nil))
		client.expect(t, id, "0")
	}
	for range pingStrikes + 2 {
		_ = client.WritePing(false, [8]byte{})
	}
	client.expect(t, 0, "ENHANCE_YOUR_CALM too_many_pings")
}

func TestASilentClientIsPingedAndThenDropped(t *testing.T) {
	t.Parallel()
	e := start(t)
	client := dialRaw(t, e.address, nil, defaultWindow)
	c := <-e.conns
	for range 3 {
		client.expect(t, client.open("Unknown"), "12")
		c.checkAlive()
		c.checkAlive()
		for must(client.ReadFrame()).Header().Type != http2.FramePing {
		}
	}
	c.checkAlive()
	client.expect(t, 0, "EOF")
}

func TestOnlyCallsThatHaveChangedNothingAreShed(t *testing.T) {
	t.Parallel()
	e := start(t, func(e *echo) { e.room = maxMessage / 2 })
	client := dialRaw(t, e.address, nil, defaultWindow)
	large := client.open("Handled")
	_ = client.WriteData(large, false, messageOf(make([]byte, e.room))[:100])
	client.expect(t, large, "8")

	idle, begun, kept := client.open("Chat"), client.open("Now"), client.open("Keep")
	_ = client.WriteData(begun, false, []byte{0})
	_ = client.WriteData(kept, true, messageOf(nil))
	call, c := <-e.kept, <-e.conns
	c.Shed(true, func(int) bool { return true })
	client.expect(t, begun, "8")
	c.Shed(false, func(int) bool { return true })
	client.expect(t, idle, "8")
	call.Reply(NewMessage(nil))
	c.Flush()
	client.expect(t, kept, "0")
	expectEmpty(t, c)
}

func TestOnlyAFewRequestsAreInflatedAtOnce(t *testing.T) {
	t.Parallel()
	e := start(t)
	client := dialRaw(t, e.address, nil, defaultWindow)
	send := func(message []byte) uint32 {
		id := client.open("Handled", "grpc-encoding", "gzip")
		_ = client.WriteData(id, true, message)
		return id
	}
	bomb := compressed(messageOf(make([]byte, 4*maxMessage)))
	for range cap(e.inflating) + 1 { // none of these may keep a turn
		client.expect(t, send(append([]byte{1}, messageOf([]byte("plain text"))[1:]...)), "13")
		client.expect(t, send(bomb), "8")
	}
	for range max(runtime.GOMAXPROCS(0)/2, 1) {
		e.inflating <- struct{}{}
	}
	waiting := send(compressed(messageOf(nil)))
	time.Sleep(100 * time.Millisecond)
	client.expect(t, send(messageOf(nil)), "0")
	<-e.inflating
	client.expect(t, waiting, "0")
}

// The node's loops wait for every goroutine that is ready to run. A connection's reader can ready thousands in one go,
// as it starts calls, and as it ends them for want of memory.
func TestAFloodLeavesFewGoroutinesReadyToRun(t *testing.T) {
	const calls = 8000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var ready, most atomic.Int64
	var started, ended sync.WaitGroup
	wake := func() { most.Store(max(most.Load(), ready.Add(1))) }
	check := func(what string, all *sync.WaitGroup) {
		if all.Wait(); most.Load() == 0 || most.Load() > 500 {
			t.Errorf("as calls were %s, %d goroutines were ready at once", what, most.Load())
		}
		most.Store(0)
	}
	started.Add(calls)
	ended.Add(calls)
	e := start(t, func(e *echo) {
		e.admitting = wake
		e.methods["/echo/Chat"].Handler = func(_ any, s grpc.ServerStream) error {
			ready.Add(-1)
			started.Done()
			<-s.Context().Done()
			ready.Add(-1)
			ended.Done()
			return nil
		}
	})
	var flood bytes.Buffer
	client := dialRaw(t, e.address, nil, 0)
	client.Framer = http2.NewFramer(&flood, nil)
	for range calls {
		client.open("Chat")
	}
	_, _ = flood.WriteTo(client.socket)
	check("started", &started)
	(<-e.conns).Shed(false, func(int) bool {
		wake()
		return true
	})
	check("ended", &ended)
}

func TestTooManyCallsOrHeadersAreRefused(t *testing.T) {
	t.Parallel()
	client := dialRaw(t, start(t).address, nil, defaultWindow)
	var many []string
	for i := range maxHeaderBytes / 32 {
		many = append(many, "h", strconv.Itoa(i))
	}
	client.expect(t, client.open("Now", many...), "FRAME_SIZE_ERROR")
	for range maxStreams {
		client.open("Now")
	}
	client.expect(t, client.open("Now"), "REFUSED_STREAM")
}
