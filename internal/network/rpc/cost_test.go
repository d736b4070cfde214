package rpc

import (
	"bytes"
	"io"
	"testing"

	"golang.org/x/net/http2"
)

// A constantSession gives every call the same answer, at once.
type constantSession struct {
	Session
	answer Message
}

func (s constantSession) Offer(stream *Stream, _ []byte) Verdict {
	stream.Reply(s.answer)
	return Answered
}

// The Framer allocates each frame of headers, of which this client sends two. Nothing else should.
func TestACallThatIsAnsweredAtOnceMakesFewAllocations(t *testing.T) {
	const calls, rounds = 50, 20
	answer := messageOf(make([]byte, 1000))
	e := start(t, func(e *echo) {
		usual := e.config.NewSession
		e.config.NewSession = func(c *Conn) Session { return constantSession{usual(c), answer} }
	})
	client := dialRaw(t, e.address, nil, defaultWindow)
	id := client.open("Now") // fills both of HPACK's tables
	_ = client.WriteData(id, true, messageOf(nil))
	client.expect(t, id, "0")

	var requests bytes.Buffer
	client.Framer = http2.NewFramer(&requests, nil)
	for range calls * (rounds + 1) {
		_ = client.WriteData(client.open("Now"), true, messageOf([]byte("key")))
	}
	const indexedFields = 3
	each, answers := requests.Len()/(rounds+1), make([]byte, calls*(3*frameHeaderBytes+indexedFields+len(answer)))
	allocations := testing.AllocsPerRun(rounds, func() {
		must(client.socket.Write(requests.Next(each)))
		must(io.ReadFull(client.socket, answers))
	})
	if allocations/calls >= 3 {
		t.Errorf("a call makes %.1f allocations", allocations/calls)
	}
}
