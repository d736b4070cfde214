package faults

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

// Virginia and Ohio have the write. Ohio's disk is put back, and Virginia boots before its volume is mounted.
// Virginia and Sydney are a majority whose disks are sound.
func TestAnOldDiskBesideAnUnmountedOneLosesNoWrite(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	s.put(s.node("virginia-1"), "key", "old")
	must(t, s.lab.Kill("sydney"))
	time.Sleep(time.Second)
	must(t, s.lab.SaveDisk("ohio"))
	s.put(s.node("virginia-1"), "key", "new")
	must(t, errors.Join(s.lab.Kill(cluster.All), s.lab.Rollback("ohio"), s.lab.Unmount("virginia")))
	must(t, s.lab.Start(cluster.All))
	s.neverWrong(12*time.Second, "key", "new", "sydney-1")

	must(t, errors.Join(s.lab.Mount("virginia"), s.lab.Start("virginia")))
	s.expectValue("key", "new")
}

// Virginia's disk is really gone, Ohio's is old, and Sydney, which has the write, comes back last.
func TestAnOldDiskBesideAWipedOneWaitsForTheThird(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	s.put(s.node("virginia-1"), "key", "old")
	must(t, s.lab.SaveDisk("ohio"))
	s.put(s.node("virginia-1"), "key", "new")
	time.Sleep(time.Second)
	must(t, errors.Join(s.lab.Kill(cluster.All), s.lab.Rollback("ohio"), s.lab.Wipe("virginia")))
	must(t, on(s.lab.Start, "virginia", "ohio")())
	s.neverWrong(6*time.Second, "key", "new", "ohio-1")
	must(t, s.lab.Start("sydney"))
	s.neverWrong(6*time.Second, "key", "new", "sydney-1")
	done, err := s.recover(s.node("sydney-1"), "--yes", "--lost", "virginia,ohio", "--they-are-off")
	t.Logf("recover: %+v, %v", done, err)
	must(t, s.awaitStopped([]string{"ohio"}))
	s.expectValue("key", "new")
}

// While sydney-1 is down, its replicas are rebuilt on sydney-2. Then virginia-1 is drained into virginia-2 and removed, and
// its machine is emptied for reuse. After a power cut, one of the three voters has an old disk, and two are merely late.
func TestOneOldDiskLosesNoWriteAfterAnotherVoterWasRetired(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	s.put(s.node("virginia-1"), "key", "old")
	time.Sleep(time.Second)
	must(t, s.lab.Kill("sydney"))
	time.Sleep(time.Second)
	must(t, s.lab.SaveDisk("ohio"))
	_, err := s.lab.AddNode(t.Context(), "sydney")
	must(t, err)
	added, err := s.lab.AddNode(t.Context(), "virginia")
	must(t, err)
	must(t, admin(added).Post(t.Context(), "nodes/drain", map[string]string{"name": "virginia-1"}))
	must(t, s.await("virginia-1 has no replicas", timeout, func() error {
		var nodes []struct {
			Name     string
			Replicas *int
		}
		err := admin(added).Get(t.Context(), "nodes", &nodes)
		for _, n := range nodes {
			if n.Name == "virginia-1" && n.Replicas != nil && *n.Replicas == 0 {
				return nil
			}
		}
		return fmt.Errorf("not yet (%v)", err)
	}))
	must(t, s.lab.Wipe("virginia-1"))
	must(t, s.remove("virginia-1"))
	s.put(added, "key", "new")

	must(t, errors.Join(s.lab.Kill(cluster.All), s.lab.Rollback("ohio")))
	must(t, on(s.lab.Start, "virginia-1", "ohio-1", "sydney-1")())
	s.neverWrong(12*time.Second, "key", "new", "sydney-1")

	must(t, s.lab.Start(cluster.All))
	s.expectValue("key", "new")
}

// The wait for a voter that is down costs time, and no write.
func TestARestartWhileAnotherVoterIsDownLosesNothing(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	must(t, s.lab.Kill("sydney"))
	s.put(s.node("virginia-1"), "key", "saved")
	must(t, errors.Join(s.lab.Stop("ohio"), s.lab.Start("ohio")))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err := dial(t, s.node("virginia-1")).Get(ctx, "key")
	t.Logf("with two of three voters up: %v", err)
	done, err := s.recover(s.node("virginia-1"), "--yes", "--lost", "sydney", "--they-are-off")
	t.Logf("recover: %+v, %v", done, err)
	s.expectValue("key", "saved")
}

// A disk that has been found old is known to be lost, as an empty directory is not.
func TestAPowerCutAndOneOldDiskNeedNoOperator(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	must(t, s.lab.SaveDisk("ohio"))
	s.put(s.node("virginia-1"), "key", "saved")
	time.Sleep(time.Second)
	must(t, errors.Join(s.lab.Kill(cluster.All), s.lab.Rollback("ohio"), s.lab.Start(cluster.All)))
	s.expectValue("key", "saved")
}

// The machines stay up throughout. Two of the three serve after a kill of all, but not if one's disk has been put back.
func TestAnOldDiskDoesNotRestartWarm(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	s.lab.SetColdRestarts(false)
	s.put(s.node("virginia-1"), "key", "old")
	must(t, errors.Join(s.lab.Kill(cluster.All), on(s.lab.Start, "virginia", "ohio")()))
	s.expectValue("key", "old")
	must(t, s.lab.SaveDisk("ohio"))
	s.put(s.node("virginia-1"), "key", "new")
	must(t, errors.Join(s.lab.Kill(cluster.All), s.lab.Rollback("ohio"), on(s.lab.Start, "ohio", "sydney")()))
	s.neverWrong(5*time.Second, "key", "new", "sydney-1")
	must(t, s.lab.Start("virginia"))
	s.expectValue("key", "new")
}
