package operating_test

import (
	"context"
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// startLedByA returns a lab of the sites a, b and c, whose keys are led by a, and a client of that site's node.
func startLedByA(t *testing.T, rtt time.Duration) (*cluster.Lab, client) {
	lab := labtest.Start(t, cluster.Options{
		Topology: topology.Uniform(rtt, "a", "b", "c"), NodeFlags: []string{"--cache-mib=64", "--no-merging"}, MaxProcs: 2,
	})
	a := lab.Nodes()[0]
	must(t, lab.WaitSettled(t.Context()))
	mustCLI(t, "pin", "--admin", a.Admin, "--prefix", "", "--protocol", "rowaa", "--leader", "a")
	c := dial(t, a.Client, nil)
	c.put("k", "1")
	return lab, c
}

// putWithin tries to put a key until some time has passed.
func (c client) putWithin(limit time.Duration, key string) (err error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), limit)
	defer cancel()
	for ; ; time.Sleep(20 * time.Millisecond) {
		if _, err = c.Put(ctx, key, "2"); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// A follower crashes and restarts while the third voter is down, and the leader keeps its place. If the group then
// cannot serve, the operator must be told: `groups` says DOWN and for whom, and `remove` refuses.
func TestAnOutageIsNotHiddenByALeaderThatKeepsItsPlace(t *testing.T) {
	if labtest.MayFail(t, "bug-hidden-outage.md", `groups shows nothing down|remove went ahead`) {
		return
	}
	lab, c := startLedByA(t, 10*time.Millisecond)
	must(t, lab.Kill("c-1"))
	time.Sleep(3 * time.Second)
	must(t, lab.Kill("b-1"))
	must(t, lab.Start("b-1"))
	if c.putWithin(10*time.Second, "k") == nil {
		return
	}
	a := lab.Nodes()[0].Admin
	if groups, _ := cli(t, "groups", "--admin", a); !regexp.MustCompile(`DOWN.*c-1`).MatchString(groups) {
		t.Errorf("no write is served, and groups shows nothing down:\n%s", groups)
	}
	if _, err := cli(t, "remove", "c-1", "--admin", a); err == nil {
		t.Error("remove went ahead while every group was down")
	}
}

// An operator restarts one node, waits until it is ready, and goes on to the next, which does not stop cleanly.
func TestANodeThatIsReadyCountsAsAVoter(t *testing.T) {
	if labtest.MayFail(t, "bug-hidden-outage.md", `b-1 was ready, and yet`) {
		return
	}
	const groups = 8
	lab, c := startLedByA(t, 140*time.Millisecond)
	for i := range groups {
		mustCLI(t, "split", fmt.Sprint("k", i), "--admin", lab.Nodes()[0].Admin)
	}
	must(t, lab.WaitSettled(t.Context()))
	must(t, lab.Kill("b-1"))
	must(t, lab.Start("b-1"))
	must(t, lab.WaitReady(t.Context(), "b-1"))
	must(t, lab.Kill("c-1"))
	for i := range groups {
		if err := c.putWithin(10*time.Second, fmt.Sprint("k", i)); err != nil {
			t.Fatalf("b-1 was ready, and yet a-1 and b-1 serve no write without c-1: %v", err)
		}
	}
}

// Two of three voters run, with their disks. One has stopped cleanly and started again since the third failed.
func TestACleanRestartWhileAnotherVoterIsDownStopsNoGroup(t *testing.T) {
	if labtest.Fails(t, "bug-restart-outage.md", `two of three voters run, and`) {
		return
	}
	lab, c := startLedByA(t, 10*time.Millisecond)
	must(t, lab.Kill("c-1"))
	c.put("k", "without c")
	must(t, lab.Stop("b-1"))
	must(t, lab.Start("b-1"))
	if err := c.putWithin(15*time.Second, "k"); err != nil {
		t.Errorf("two of three voters run, and no write is served: %v", err)
	}
}
