package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// This is TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsNotMounted, but the survivor's machine has an old copy of its
// disk, from before the recovery, and says so.
func TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsOld(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-given-up-nodes-serve.md", "has been given up, and has answered") {
		return
	}
	s := newScript(t, 1, 1, 1)
	s.quorum(1, 2, 3)
	lost := s.machines[:2]
	s.sever(3)
	wake := []func(){s.suspend(lost[0]), s.suspend(lost[1])}
	s.recoverWithout(recovery.Options{}, lost...)
	s.put(3, 0, 2*bound)
	s.crash(s.byID[3])
	for _, f := range wake {
		f()
	}
	s.sleep(3 * time.Second)
	if s.tellAwaiting(3, (*host.Host).ExcuseOld) == 0 {
		t.Fatal("nobody has looked for node 3's disk")
	}
	s.expectSilence(lost, 10*time.Second)
}
