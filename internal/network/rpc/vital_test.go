package rpc

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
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

func TestAVitalMessagePassesTheCallsThatWereQueuedBeforeIt(t *testing.T) {
	if knownbug.Fails(t, "bug-renewals-shed.md", "it waited for all") {
		return
	}
	const calls = 1000
	var admitted atomic.Int64
	queued := make(chan struct{})
	conn := start(t, func(e *echo) {
		e.config.Vital = []string{"/echo/Chat"}
		e.admitting = func() { <-queued; admitted.Add(1) }
	}).dial(t)
	chat := must(conn.NewStream(t.Context(), &echoService.Streams[0], "/echo/Chat"))
	for range calls {
		must(conn.NewStream(t.Context(), &echoService.Streams[0], "/echo/Now"))
	}
	must(0, chat.SendMsg(new(text)))
	close(queued)
	if must(0, chat.RecvMsg(new(text))); admitted.Load() == calls {
		t.Error("it waited for all the calls before it to be read")
	}
}
