package sim

import (
	"testing"
	"time"
)

// Node 3 boots from an old disk while the only node that could tell is away, and runs until its count of syncs has passed the
// one that is remembered. So its next boot is accepted, by the very leader to which it acknowledged what it has forgotten.
func TestAnOldDiskCatchesUpUnderTheLeaderThatItAcknowledged(t *testing.T) {
	t.Parallel()
	withAndWithoutFreeLeases(t, func(t *testing.T, newScript starter) {
		s := newScript(t, 1, 1, 1)
		s.quorum(1, 2, 3)
		two, three := s.byID[2], s.byID[3]
		s.crash(two)
		old := three.disk.clone()
		s.put(1, 0, bound)
		s.crash(three)
		three.disk, old.unseen = old, true
		mend := s.sever(1)
		s.sleep(100 * time.Millisecond) // or node 2 could still get a packet from before the crash
		s.boot(two, false)
		s.boot(three, false)
		s.sleep(6 * time.Second)
		s.crash(three)
		s.sleep(100 * time.Millisecond)
		mend()
		s.boot(three, false)
		s.expect(10*time.Second, s.settled)

		s.sleep(time.Second)
		s.crash(s.byID[1])
		s.get(3, 0, bound)
		s.put(3, 0, bound)
	})
}
