package operating_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// Nodes a and b are all that any --join names. When both lose their disks, only the calls of the others
// can tell them of the cluster.
func TestNodesThatNameOnlyEachOtherFindTheirCluster(t *testing.T) {
	t.Parallel()
	names := []string{"a", "b", "c", "d", "e"}
	f, nodes := newFleet(t, names...), map[string]*process{}
	start := func(name string) *process {
		return startNode(t, f.dir, name, "--listen-peer", f.peers[name], "--join", f.peers["a"]+","+f.peers["b"])
	}
	for _, name := range names {
		nodes[name] = start(name).waiting()
	}
	mustCLI(t, "init", "--sites", "a,b,c,d,e", "--admin", nodes["e"].admin)
	mustCLI(t, "policy", "set", "--admin", nodes["e"].admin, "--prefix", "", "--protocols", "quorum")
	settled(t, nodes["e"].admin, names...)
	dial(t, nodes["c"].serving().client, nil).put("key", "saved")

	for _, name := range names[:2] {
		nodes[name].end(syscall.SIGKILL)
		must(t, os.RemoveAll(filepath.Join(f.dir, name)))
		f.loseNote(name)
	}
	a, b := start("a"), start("b")
	refusedCLI(t, "a cluster already", "init", "--sites", "a,b,c,d,e", "--admin", a.waiting().admin)
	dial(t, a.serving().client, nil).expect("key", "saved")
	dial(t, b.serving().client, nil).expect("key", "saved")
}

// retire drains a node, and removes it.
func retire(t *testing.T, via *process, name string, rest ...string) {
	mustCLI(t, "drain", name, "--admin", via.admin)
	settled(t, via.admin, rest...)
	mustCLI(t, "remove", name, "--admin", via.admin)
}

func TestAWipedNodeRejoinsOnceItsJoinNodesAreRetired(t *testing.T) {
	t.Parallel()
	f, a, b, c := foundFleet(t)
	startMember(t, f.dir, "d", "--site", "a", "--join", c.peer)
	retire(t, c, "a", "b", "c", "d")
	startMember(t, f.dir, "e", "--site", "b", "--join", c.peer)
	retire(t, c, "b", "c", "d", "e")
	a.wait()
	b.wait()

	c.end(syscall.SIGKILL)
	must(t, os.RemoveAll(filepath.Join(f.dir, "c")))
	join := f.peers["a"] + "," + f.peers["b"] + "," + f.peers["c"]
	dial(t, startMember(t, f.dir, "c", "--listen-peer", f.peers["c"], "--join", join).client, nil).expect("key", "0")
}

// Its --join has a host name for a retired node, which advertised an IP address.
func TestAWipedNodeRejoinsThoughItsJoinSpellsARetiredAddressOtherwise(t *testing.T) {
	t.Parallel()
	f, a, _, c := foundFleet(t)
	startMember(t, f.dir, "d", "--site", "a", "--join", c.peer)
	retire(t, c, "a", "b", "c", "d")
	a.wait()

	c.end(syscall.SIGKILL)
	must(t, os.RemoveAll(filepath.Join(f.dir, "c")))
	join := strings.Replace(f.peers["a"], "127.0.0.1", "localhost", 1) + "," + f.peers["c"]
	dial(t, startMember(t, f.dir, "c", "--listen-peer", f.peers["c"], "--join", join).client, nil).expect("key", "0")
}

// Its --join names the nodes that were removed. Its disk could as well be an old one, from before the cluster grew again.
func TestAClustersOnlyMemberSaysHowToEndItsWaitAfterARestart(t *testing.T) {
	t.Parallel()
	f, a, b, c := foundFleet(t)
	retire(t, c, "a", "b", "c")
	retire(t, c, "b", "c")
	a.wait()
	b.wait()

	c.end(syscall.SIGTERM)
	address := newFleet(t, "admin").peers["admin"]
	c = startNode(t, f.dir, "c", "--listen-admin", address,
		"--listen-peer", f.peers["c"], "--join", f.peers["a"]+","+f.peers["b"])
	c.logs("waiting to hear whether this disk is old")
	eventually(t, func() error {
		if said, _ := cli(t, "status", "--admin", address); !strings.Contains(said, "shapeshift recover --yes") {
			return fmt.Errorf("status says %q", said)
		}
		return nil
	})
	refusedCLI(t, "shapeshift recover --yes", "recover", "--admin", address)
	if strings.Contains(c.log(), "msg=started") {
		t.Fatal("it has started on nobody's word")
	}
	mustCLI(t, "recover", "--admin", address, "--yes")
	dial(t, c.serving().client, nil).expect("key", "0")
}

func TestAClustersOnlyMemberServesUnaidedAfterAReboot(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "bug-join-nodes-gone.md", `the only member waits for an operator`) {
		return
	}
	restartOnlyMember(t, labtest.RunDir(t), labtest.RunDir(t))
}

// leaveOnlyMember retires all of a cluster but c, whose --join names the others.
func leaveOnlyMember(t *testing.T, runDir string) (fleet, *process) {
	f, a, b, c := foundFleet(t)
	c.end(syscall.SIGTERM)
	c = startMember(t, f.dir, "c", "--listen-peer", f.peers["c"], "--join", f.peers["a"]+","+f.peers["b"], "--run-dir", runDir)
	retire(t, c, "a", "b", "c")
	retire(t, c, "b", "c")
	a.wait()
	b.wait()
	return f, c
}

// restartOnlyMember is given the node's --run-dir before the restart, and after it.
func restartOnlyMember(t *testing.T, before, after string) {
	_, c := leaveOnlyMember(t, before)
	c.end(syscall.SIGTERM)
	c = c.again("--run-dir", after)
	eventually(t, func() error {
		if log := c.log(); strings.Contains(log, "waiting to hear whether this disk is old") {
			t.Fatal("the only member waits for an operator")
		} else if !strings.Contains(log, "msg=started") {
			return errors.New("it neither waits nor runs")
		}
		return nil
	})
	dial(t, c.serving().client, nil).expect("key", "0")
}
