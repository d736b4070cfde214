package rpc

import (
	"bytes"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A floodedSocket always has more to read.
type floodedSocket struct{ net.Conn }

func (floodedSocket) Read(p []byte) (int, error) { return len(p), nil }

// readsPerTurn returns how many reads some flooded connections make on one processor, for each turn of another goroutine.
func readsPerTurn(connections, vital int) int {
	const reads = 2000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var reading sync.WaitGroup
	var done atomic.Int64
	server, turns := NewServer(Config{}), 0
	for range connections {
		c := &Conn{server: server, socket: floodedSocket{}, session: &echoSession{}, vital: vital}
		reading.Go(func() {
			r := &reader{Conn: c, buffer: make([]byte, mostRead)}
			for range reads {
				r.rest = nil
				must(r.Read(nil))
			}
			done.Add(1)
		})
	}
	for ; done.Load() < int64(connections); turns++ {
		runtime.Gosched()
	}
	reading.Wait()
	return connections * reads / max(turns, 1)
}

func TestAFloodAheadOfAVitalCallIsReadInLongerTurns(t *testing.T) {
	if plain, vital := readsPerTurn(1, 0), readsPerTurn(1, 1); vital < 8*max(plain, 1) {
		t.Errorf("it had %d reads in each turn, and %d with no vital call", vital, plain)
	}
	if all := readsPerTurn(vitalReads, 1); all > 4*vitalReads {
		t.Errorf("%d connections had %d reads in each turn", vitalReads, all)
	}
}

func TestAVitalCallsAnswerPassesThoseThatWait(t *testing.T) {
	c := &Conn{output: output{initialWindow: defaultWindow}}
	for _, vital := range []bool{false, false, true} {
		(&Stream{conn: c, vital: vital}).keep([]byte("answer"), nil)
	}
	if !c.ready[0].vital {
		t.Error("another call has the first turn")
	}
}

// The session takes none of the calls, beyond those that begin the flood, until the vital message has been answered.
func TestAVitalMessagePassesTheCallsThatWereQueuedBeforeIt(t *testing.T) {
	const calls, callBytes = 500, 4 << 10
	var sent bytes.Buffer
	sent.WriteString(http2.ClientPreface)
	frames := http2.NewFramer(&sent, nil)
	must(0, frames.WriteSettings())
	open := func(id uint32, path string) {
		var block bytes.Buffer
		for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", path}, {"content-type", "application/grpc"}} {
			must(0, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: f[0], Value: f[1]}))
		}
		must(0, frames.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true}))
	}
	message := must(Encode(nil, &text{Value: make([]byte, callBytes)})).sealed()
	open(1, "/echo/Chat")
	for i := range uint32(calls) {
		open(3+2*i, "/echo/Keep")
		must(0, frames.WriteData(3+2*i, true, message))
	}
	must(0, frames.WriteData(1, false, message))

	e := start(t, func(e *echo) {
		e.config.Vital, e.kept = []string{"/echo/Chat"}, make(chan *Stream, 2*floodBytes/callBytes)
	})
	client, socket := net.Pipe()
	defer client.Close()
	go e.serve(socket)
	go client.Write(sent.Bytes())
	must(0, client.SetReadDeadline(time.Now().Add(20*time.Second)))
	for answers := http2.NewFramer(nil, client); ; {
		frame, err := answers.ReadFrame()
		if err != nil {
			t.Error("it waits for the calls before it:", err)
		}
		if err != nil || frame.Header().Type == http2.FrameData {
			break
		}
	}
	for i := range uint32(calls) {
		if s := <-e.kept; s.id != 3+2*i {
			t.Errorf("call %d was offered in the turn of %d", s.id, 3+2*i)
		} else {
			s.End(nil)
		}
	}
}
