package transport

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Each packet is small, so it is the flusher that fills the socket, and leaves the rest to the link's goroutine.
func TestAPeerThatReadsNothingHoldsUpNoOtherAndLosesNothing(t *testing.T) {
	t.Parallel()
	from, deaf, other := startBlank(t, 1, ""), startBlank(t, 2, ""), startBlank(t, 3, "")
	introduce(from, deaf, other)
	sent := uint64(0)
	send := func(to *testNode) { from.Send(to.member.ID, wire.Log, numbered(sent, smallWrite/2)) }
	send(deaf)
	next(t, deaf.arrivals)
	for ; from.Queued(deaf.member.ID, wire.Log) < 1<<20; sent++ {
		send(deaf)
		send(other)
		next(t, other.arrivals)
	}
	for want := range sent {
		if got := next(t, deaf.arrivals).packet.SyncCount; got != want {
			t.Fatalf("packet %d came in place of %d", got, want)
		}
	}
}
