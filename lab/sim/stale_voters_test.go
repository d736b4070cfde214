package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
)

// Node 1 has missed the replacement of node 2, so the voters on its disk have no majority. The present ones do, once it
// stops waiting for node 3. But a node finds out that a disk is old only if it says that it awaits it.
func TestAVoterThatMissedAChangeOfVotersSaysWhomItAwaits(t *testing.T) {
	t.Parallel()
	s := newScript(t, 1, 1, 1, 1, 1)
	s.systemOn(4, 5)
	s.quorum(3, 2, 1)
	s.put(3, 0, bound)
	s.crash(s.byID[1])
	s.sleep(time.Second)
	s.quorum(3, 4, 1)
	s.expectVoters(0, 1, 3, 4)
	s.crash(s.byID[2])
	s.crash(s.byID[3])
	s.bootAll(1)
	for range 10 {
		s.sleep(500 * time.Millisecond)
		s.tellAwaiting(3, (*host.Host).ExcuseOld)
	}
	s.put(4, 0, bound)
	s.expectAnswer(1)
}
