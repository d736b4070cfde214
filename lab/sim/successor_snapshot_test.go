package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The first snapshot is acknowledged only to the leader that has ordered it, and its successor goes on offering another.
func TestALeaderChangeDuringASnapshotCostsNoSecondOne(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	s.retainAll()
	s.crash(s.byID[3])
	for key := range 6 {
		s.write(1, 1+key%3, 1<<20)
		s.expect(bound, s.clients.idle)
	}
	s.keepArchives()
	writing := true
	var keepWriting func()
	keepWriting = func() {
		if writing {
			s.write(1, 0, 100)
			s.after(50*time.Millisecond, keepWriting)
		}
	}
	keepWriting()
	begun := 0
	s.tally(&begun, func(m wire.Message) bool {
		chunk, ok := m.(*wire.Chunk)
		return ok && chunk.Seq == 1
	})
	s.byID[3].capped = 300 * time.Millisecond // so the leader changes before the snapshot is installed
	s.boot(s.byID[3], false)
	s.expect(10*time.Second, func() error {
		if begun == 0 {
			return errors.New("no snapshot has begun")
		}
		return nil
	})
	s.aimAtQuorum(2, 1, 3)
	s.sleep(5 * time.Second)
	writing = false
	s.expect(10*time.Second, s.caughtUp(3))
	if s.sleep(5 * time.Second); begun != 1 {
		t.Errorf("node 3 was sent %d snapshots", begun)
	}
}
