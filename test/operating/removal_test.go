package operating_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

const removalGroups = 4

// startFarApart returns three sites with several groups. It takes a and b longer to log that c is gone than it takes c
// to join them.
func startFarApart(t *testing.T) (*cluster.Lab, client) {
	sites := topology.Uniform(20*time.Millisecond, "a", "b", "c")
	sites.RTTMillis[0][1], sites.RTTMillis[1][0] = 200, 200
	lab, c := startLedByAIn(t, sites)
	for i := range removalGroups {
		mustCLI(t, "split", fmt.Sprint("k", i), "--admin", lab.Nodes()[0].Admin)
	}
	must(t, lab.WaitSettled(t.Context()))
	return lab, c
}

func (c client) writesEveryGroup() {
	c.t.Helper()
	for i := range removalGroups {
		if err := c.putWithin(20*time.Second, fmt.Sprint("k", i)); err != nil {
			c.t.Fatalf("a group waits for the voter that was removed: %v", err)
		}
	}
}

func TestAVoterMayRestartAsSoonAsAnotherHasBeenRemoved(t *testing.T) {
	t.Parallel()
	lab, c := startFarApart(t)
	must(t, lab.Kill("c-1"))
	c.writesEveryGroup()
	mustCLI(t, "remove", "c-1", "--admin", lab.Nodes()[1].Admin)
	must(t, lab.Kill("b-1"))
	must(t, lab.Start("b-1"))
	c.writesEveryGroup()
}

func TestAVoterMayRestartAsSoonAsAnothersReplacementIsReady(t *testing.T) {
	t.Parallel()
	lab, c := startFarApart(t)
	must(t, lab.Wipe("c-1"))
	must(t, lab.Start("c-1"))
	must(t, lab.WaitReady(t.Context(), "c-1"))
	must(t, lab.Kill("b-1"))
	must(t, lab.Start("b-1"))
	c.writesEveryGroup()
}

// The new node is near all the others, so it has little else to wait for. But a is far from d, and the group of a, c and
// d takes longer to log that the old node is gone.
func TestAReplacementIsNotReadyUntilAFarGroupDoesWithoutItsOldID(t *testing.T) {
	t.Parallel()
	sites := topology.Uniform(2*time.Millisecond, "a", "b", "c", "d", "e")
	sites.RTTMillis[0][3], sites.RTTMillis[3][0] = 600, 600
	lab, c := startLedByAIn(t, sites)
	a := lab.Nodes()[0]
	mustCLI(t, "policy", "set", "--prefix", "k", "--sites", "a,c,d", "--admin", a.Admin)
	labtest.Eventually(t, time.Minute, "a, c and d alone have the keys", func() bool {
		return slices.ContainsFunc(read[[]admin.Group](t, a.Admin, "/api/groups"), func(g admin.Group) bool {
			return g.Start == "k" && !g.Switching && len(g.Replicas) == 3 && len(g.Voters) == 3 && g.Leader == "a"
		})
	})
	must(t, lab.Wipe("c-1"))
	must(t, lab.Start("c-1"))
	must(t, lab.WaitReady(t.Context(), "c-1"))
	must(t, lab.Kill("d-1"))
	must(t, lab.Start("d-1"))
	if err := c.putWithin(time.Minute, "k"); err != nil {
		t.Fatalf("the group waits for the voter that was replaced: %v", err)
	}
}

// Nobody waits for a disk that has been found old. That must still be so just after its node has been given a new ID.
func TestAVoterMayRestartWhileAnothersOldDiskIsBeingReplaced(t *testing.T) {
	t.Parallel()
	lab, c := startFarApart(t)
	must(t, lab.SaveDisk("c-1"))
	c.writesEveryGroup()
	time.Sleep(time.Second) // for its peers to hear of those syncs
	must(t, lab.Rollback("c-1"))
	must(t, lab.Start("c-1"))
	labtest.Eventually(t, time.Minute, "c-1 has a new ID", func() bool {
		log, _ := os.ReadFile(lab.Nodes()[2].Log)
		return bytes.Contains(log, []byte("set the old data aside"))
	})
	must(t, lab.Kill("b-1"))
	must(t, lab.Start("b-1"))
	c.writesEveryGroup()
}
