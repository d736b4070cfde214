package operating_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

// startLedByA returns a lab of the sites a, b and c, whose keys are led by a, and a client of that site's node.
func startLedByA(t *testing.T, rtt time.Duration) (*cluster.Lab, client) {
	return startLedByAIn(t, topology.Uniform(rtt, "a", "b", "c"))
}

func startLedByAIn(t *testing.T, sites *topology.Topology) (*cluster.Lab, client) {
	lab := labtest.Start(t, cluster.Options{
		Topology: sites, NodeFlags: []string{"--cache-mib=64", "--no-merging"}, MaxProcs: 2,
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
	t.Parallel()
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
	} else if strings.Contains(groups, "far behind") {
		t.Errorf("groups blames a backlog:\n%s", groups)
	}
	if _, err := cli(t, "remove", "c-1", "--admin", a); err == nil {
		t.Error("remove went ahead while every group was down")
	}
	for _, n := range lab.Nodes()[:2] {
		labtest.Eventually(t, 30*time.Second, n.Name+" is unready, and has logged why", func() bool {
			log, _ := os.ReadFile(n.Log)
			return regexp.MustCompile(`every group is down.*c-1`).MatchString(unready(t, n)) &&
				regexp.MustCompile(`waiting for c-1.*disk-check`).Match(log)
		})
	}
	must(t, lab.Start("c-1"))
	must(t, lab.WaitReady(t.Context(), cluster.All))
}

// unready returns why a node is not ready, or "" if it is.
func unready(t *testing.T, n cluster.Node) string {
	t.Helper()
	response, err := http.Get("http://" + n.Admin + "/readyz")
	must(t, err)
	defer response.Body.Close()
	why, err := io.ReadAll(response.Body)
	must(t, err)
	if response.StatusCode == http.StatusOK {
		return ""
	}
	return string(why)
}

// The same outage in one group of a cluster of five sites. Every node can serve the other keys, and a backup saves those.
func TestOneGroupThatWaitsLeavesItsNodesReadyAndABackupPartial(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, cluster.Options{
		Topology:  topology.Uniform(10*time.Millisecond, "a", "b", "c", "d", "e"),
		NodeFlags: []string{"--cache-mib=64", "--no-merging"}, MaxProcs: 2,
	})
	a := lab.Nodes()[0]
	must(t, lab.WaitSettled(t.Context()))
	mustCLI(t, "pin", "--admin", a.Admin, "--prefix", "", "--protocol", "quorum", "--leader", "a")
	mustCLI(t, "policy", "set", "--admin", a.Admin, "--prefix", "few/", "--sites", "a,b,c")
	mustCLI(t, "pin", "--admin", a.Admin, "--prefix", "few/", "--protocol", "rowaa", "--leader", "a")
	dial(t, a.Client, nil).put("k", "1")
	must(t, lab.Kill("c-1"))
	time.Sleep(time.Second)
	must(t, lab.Kill("b-1"))
	must(t, lab.Start("b-1"))
	patience, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	must(t, lab.WaitReady(patience, "b-1"))
	backup := exec.CommandContext(patience, labtest.Binary(t), "backup", filepath.Join(t.TempDir(), "backup"), "--admin", a.Admin)
	output, _ := backup.CombinedOutput()
	if backup.ProcessState.ExitCode() != 3 || !regexp.MustCompile(`MISSING.*few/.*c-1`).Match(output) {
		t.Errorf("the backup ended with %v: %s", backup.ProcessState, output)
	}
	for _, n := range lab.Nodes() {
		if n.Name != "c-1" && unready(t, n) != "" {
			t.Errorf("%s is not ready: %s", n.Name, unready(t, n))
		}
	}
}

// An operator restarts one node, waits until it is ready, and goes on to the next, which does not stop cleanly.
func TestANodeThatIsReadyCountsAsAVoter(t *testing.T) {
	t.Parallel()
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

// Two of three voters run, but one has crashed since the third failed. Its machine has stayed up.
func TestACrashWhileAnotherVoterIsDownStopsNoGroup(t *testing.T) {
	t.Parallel()
	lab, c := startLedByA(t, 10*time.Millisecond)
	lab.SetColdRestarts(false)
	must(t, lab.Kill("c-1"))
	c.put("k", "without c")
	must(t, lab.Kill("b-1"))
	must(t, lab.Start("b-1"))
	if err := c.putWithin(15*time.Second, "k"); err != nil {
		t.Errorf("two of three voters run, and no write is served: %v", err)
	}
}

// Two of three voters run, with their disks. One has stopped cleanly and started again since the third failed.
func TestACleanRestartWhileAnotherVoterIsDownStopsNoGroup(t *testing.T) {
	t.Parallel()
	lab, c := startLedByA(t, 10*time.Millisecond)
	lab.SetColdRestarts(false)
	must(t, lab.Kill("c-1"))
	c.put("k", "without c")
	must(t, lab.Stop("b-1"))
	must(t, lab.Start("b-1"))
	if err := c.putWithin(15*time.Second, "k"); err != nil {
		t.Errorf("two of three voters run, and no write is served: %v", err)
	}
}
