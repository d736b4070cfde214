package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// returnToAGivenUpVoter cuts node 3 off, moves node 2 to a copy of its disk, and gives node 3 up in place. Then node 2's
// first machine starts again, where it can reach only node 3.
func returnToAGivenUpVoter(t *testing.T, rebooted bool, systemVoters ...plan.NodeID) {
	s := newScript(t, slices.Repeat([]int{1}, len(systemVoters))...)
	s.systemOn(systemVoters...)
	s.quorum(1, 2, 3)
	s.put(1, 0, bound)
	two, three, cluster := s.byID[2], s.byID[3], s.byID[1].disk.origin.Cluster
	mend := s.sever(3)
	s.sleep(time.Second)
	s.kill(two)
	other := otherMachine{disk: two.disk.clone()}
	s.swapMachines(two, &other)
	s.sleep(5 * time.Second)
	s.recoverWithout(recovery.Options{}, three)
	if s.byID[1].disk.origin.Cluster != cluster {
		t.Fatal("the recovery has founded a new store")
	}
	s.put(1, 0, 2*bound)
	s.sever(2, 3)
	if rebooted {
		other.token = nil
	}
	s.swapMachines(two, &other)
	mend()
	s.sleep(5 * time.Second)
	s.expectSilence([]*machine{two, three}, 10*time.Second)
}

func TestADiskThatWasLeftBehindDoesNotServeWithAGivenUpVoter(t *testing.T) {
	t.Parallel()
	t.Run("the copy passed the system group's check", func(t *testing.T) { returnToAGivenUpVoter(t, false, 1, 2, 3, 4, 5) })
	t.Run("its machine has rebooted", func(t *testing.T) { returnToAGivenUpVoter(t, true, 1, 2, 3) })
}

func TestADiskThatWasLeftBehindDoesNotServeOnceItsCopysCheckIsWaived(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-waived-copy.md", `replicas disagree|has been given up, and has answered`) {
		return
	}
	returnToAGivenUpVoter(t, false, 1, 2, 3)
}
