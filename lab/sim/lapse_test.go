package sim

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
)

// The survivor's machine comes up before its volume is mounted. That has the only copy of what was written since.
func TestLostNodesDoNotServeBesideASurvivorWhoseDiskIsNotMounted(t *testing.T) {
	t.Parallel()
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
	if s.tellAwaiting(3, (*host.Host).ExcuseEmpty) == 0 {
		t.Fatal("nobody has looked for node 3's disk")
	}
	s.expectSilence(lost, 10*time.Second)
}
