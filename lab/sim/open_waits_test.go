package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Node 3 has missed 20 MiB of overwrites of one key, whose last value is small. It returns behind a link whose limit nobody
// knows, just as node 2 is lost.
func TestWritesDoNotWaitForTheHistoryInAVotersSnapshot(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "whole-voters.md", `though the link was known to be thin`) {
		return
	}
	wait := func(knownThin bool) (took time.Duration, sent int) {
		s := newScript(t, 1, 1, 1)
		s.quorum(1, 2, 3)
		s.put(1, 0, bound)
		s.retainAll()
		heal := s.sever(3)
		s.overwrite(0)
		s.overwrite(0)
		s.put(1, 0, bound)
		s.sleep(5 * time.Second)
		s.network.capacity.limit(2, 1e6, 0)
		if knownThin {
			s.tuning.knobs.AssumeThin = 1 << 3
		}
		s.network.censor(func(_ *machine, m wire.Message) bool {
			if chunk, ok := m.(*wire.Chunk); ok {
				sent += len(chunk.Data)
			}
			return false
		})
		s.crash(s.byID[2])
		heal()
		began := s.now
		for s.now < began+time.Minute {
			put := s.startPuts(1, 1)
			if s.expect(10*bound, s.clients.idle); put.err == nil {
				break
			}
			s.sleep(50 * time.Millisecond)
		}
		return s.now - began, sent
	}
	known, _ := wait(true)
	if unknown, sent := wait(false); known > bound {
		t.Errorf("writes waited %v, though the link was known to be thin", known)
	} else if unknown > bound {
		t.Errorf("writes waited %v for a snapshot of %d bytes, and %v if the link was known to be thin", unknown, sent, known)
	}
}
