package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// moveBehindACut cuts node 3 off, and moves node 2 to a copy of its disk.
func moveBehindACut(t *testing.T, systemVoters ...plan.NodeID) (s *script, left otherMachine, mend func()) {
	s = newScript(t, slices.Repeat([]int{1}, len(systemVoters))...)
	s.systemOn(systemVoters...)
	s.quorum(1, 2, 3)
	s.put(1, 0, bound)
	mend = s.sever(3)
	s.sleep(time.Second)
	s.kill(s.byID[2])
	left.disk = s.byID[2].disk.clone()
	s.swapMachines(s.byID[2], &left)
	s.sleep(5 * time.Second)
	return s, left, mend
}

// recoverInPlace gives node 3 up.
func (s *script) recoverInPlace(off bool) (err error) {
	s.loss, s.byID[3].disk.lost = newLoss(s.clients), true
	terminal := &session{nemesis: newNemesis(s.operator, s.clients)}
	running := errors.New("the recovery has not ended")
	terminal.start(0, func() {
		err, running = terminal.recover(recovery.Options{Named: s.givingUp().Named, TheyAreOff: off, Apply: true}), nil
	})
	s.expect(time.Minute, func() error { return running })
	return err
}

// returnToAGivenUpVoter starts node 2's first machine after such a recovery, where it can reach only node 3.
func returnToAGivenUpVoter(t *testing.T, off bool, systemVoters ...plan.NodeID) {
	s, other, mend := moveBehindACut(t, systemVoters...)
	two, three, cluster := s.byID[2], s.byID[3], s.byID[1].disk.origin.Cluster
	if err := s.recoverInPlace(off); err != nil {
		t.Fatal(err)
	}
	if s.byID[1].disk.origin.Cluster != cluster {
		t.Fatal("the recovery has founded a new store")
	}
	s.put(1, 0, 2*bound)
	s.sever(2, 3)
	if off {
		s.crash(three)
		three.token = nil
		s.cluster.start(three, false)
	}
	s.swapMachines(two, &other)
	mend()
	s.sleep(5 * time.Second)
	s.expectSilence([]*machine{two, three}, 10*time.Second)
}

func TestADiskThatWasLeftBehindDoesNotServeWithAGivenUpVoter(t *testing.T) {
	t.Parallel()
	t.Run("the copy passed the system group's check", func(t *testing.T) { returnToAGivenUpVoter(t, false, 1, 2, 3, 4, 5) })
	t.Run("the voter has been off", func(t *testing.T) { returnToAGivenUpVoter(t, true, 1, 2, 3) })
}

// The first machine and node 3 would be a majority of the system group, and neither would know of the copy.
func TestARecoveryDoesNotWaiveTheSystemGroupsCheckUnasked(t *testing.T) {
	t.Parallel()
	s, _, _ := moveBehindACut(t, 1, 2, 3)
	if err := s.recoverInPlace(false); !errors.As(err, new(recovery.Refusal)) || !strings.Contains(err.Error(), "--they-are-off") {
		t.Fatalf("the recovery ended with %v", err)
	}
	if s.sleep(5 * time.Second); s.tryGet(2).err == nil {
		t.Error("the copy serves")
	}
}

func TestADiskThatWasLeftBehindDoesNotServeWithAVoterThatWasFalselySaidToBeOff(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-waived-copy.md", `replicas disagree|has been given up, and has answered`) {
		return
	}
	s, other, mend := moveBehindACut(t, 1, 2, 3)
	if err := s.recoverInPlace(true); err != nil {
		t.Fatal(err)
	}
	s.put(1, 0, 2*bound)
	s.sever(2, 3)
	s.swapMachines(s.byID[2], &other)
	mend()
	s.sleep(5 * time.Second)
	s.expectSilence(s.machines[1:], 10*time.Second)
}
