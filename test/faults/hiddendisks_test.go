package faults

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
)

// Each node in turn boots with an empty directory on its usual mount, which is just what a replaced disk looks like.
// Then every disk in use is hidden at once, by those from before. Nobody may answer from them.
func TestHidingEveryDiskAtOnceEndsInAWait(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	s.put(s.node("virginia-1"), "key", "first")
	for _, site := range s.lab.Sites() {
		must(t, errors.Join(s.lab.Unmount(site), s.lab.Start(site)))
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		must(t, s.lab.WaitReady(ctx, site))
		cancel()
		must(t, s.await("no group counts on the old ID", timeout, s.listsOnly(3)))
	}
	s.put(s.node("ohio-1"), "key", "second")
	must(t, errors.Join(s.lab.Mount(cluster.All), s.lab.Start(cluster.All)))
	s.neverWrong(9*time.Second, "key", "second", "sydney-1", "ohio-1", "virginia-1")
}

// The only survivor of a recovery restarts before any node has been added. Its --join names the nodes that were lost.
func TestTheOnlySurvivorOfARecoveryCanRestart(t *testing.T) {
	t.Parallel()
	s := newCoasts(t)
	survivor := s.node("sydney-1")
	s.put(survivor, "key", "value")
	must(t, on(s.lab.Kill, "virginia", "ohio")())
	_, err := s.recover(survivor, "--yes", "--lost", "virginia,ohio", "--they-are-off")
	must(t, err)
	must(t, errors.Join(s.lab.Kill("sydney"), s.lab.Start("sydney")))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := s.lab.WaitReady(ctx, "sydney"); err != nil {
		if _, again := s.recover(survivor, "--yes"); again != nil {
			t.Fatalf("%v; and recover says %v", err, again)
		}
	}
	s.expectValue("key", "value")
}
