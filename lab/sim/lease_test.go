package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// Seeds seldom find this: a reader must be evicted while its lease is still being renewed, and not hear of it.
func TestAWriteWaitsOutTheLeaseOfAnEvictedReader(t *testing.T) { withAndWithoutLag(t, evictReader) }

func evictReader(t *testing.T, newScript starter) {
	for deafAfter := time.Duration(0); deafAfter < 1500*time.Millisecond; deafAfter += 50 * time.Millisecond {
		s := newScript(t, 1, 1, 1)
		s.move(0, 1, 2, 3)
		s.put(1, 0, bound)
		s.sleep(time.Second)

		// Node 3 gets no entries, and after a while no heartbeats either.
		deafAt := s.now + deafAfter
		s.network.censor(func(to *machine, m wire.Message) bool {
			return to.disk.id == 3 && (!is[*wire.Heartbeat](m) || s.now > deafAt)
		})
		s.put(1, 0, bound)
		newest := s.clients.history[1].then[0].value

		read := s.clients.workload.blank()
		read.then = []step{s.clients.workload.get(0)}
		s.clients.send(s.byID[3].process, read, func() {})
		s.expect(10*time.Second, s.clients.idle)
		if read.err == nil && !bytes.Equal(read.result.Ops[0].Records[0].Value, newest) {
			t.Fatalf("deaf after %v, the reader missed an acknowledged write", deafAfter)
		}
	}
}
