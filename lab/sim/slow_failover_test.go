package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// Every disk is slow, though not so slow that a write breaks the bound. One that is sent as the leader crashes waits for
// some five syncs more.
func TestAFailoverKeepsTheBoundWhileEveryDiskIsSlow(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-slow-disk-elections.md", `after the leader's crash, with syncs of`) {
		return
	}
	firstWrite := func(sync time.Duration, crash bool) time.Duration {
		s := newScript(t, 1, 1, 1)
		s.quorum(1, 2, 3)
		for _, m := range s.machines {
			m.capped = sync
		}
		s.slowest(3*time.Second, 1)
		if crash {
			s.crash(s.byID[1])
		}
		put := s.startPuts(2, 0)
		s.expect(time.Minute, s.clients.idle)
		return put.endedAt - put.sentAt
	}
	if took := firstWrite(0, true); took > bound {
		t.Fatalf("a failover took %v on quick disks", took)
	}
	for _, sync := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond} {
		if usual, took := firstWrite(sync, false), firstWrite(sync, true); usual > bound {
			t.Errorf("a write took %v with no crash", usual)
		} else if took > bound {
			t.Errorf("a write took %v after the leader's crash, with syncs of %v, and %v with no crash", took, sync, usual)
		}
	}
}
