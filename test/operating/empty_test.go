package operating_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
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
	mustCLI(t, "init", "--admin", nodes["e"].admin)
	mustCLI(t, "policy", "set", "--admin", nodes["e"].admin, "--prefix", "", "--protocols", "quorum")
	settled(t, nodes["e"].admin, names...)
	dial(t, nodes["c"].serving().client, nil).put("key", "saved")

	for _, name := range names[:2] {
		nodes[name].end(syscall.SIGKILL)
		must(t, os.RemoveAll(filepath.Join(f.dir, name)))
	}
	a, b := start("a"), start("b")
	refusedCLI(t, "a cluster already", "init", "--admin", a.waiting().admin)
	dial(t, a.serving().client, nil).expect("key", "saved")
	dial(t, b.serving().client, nil).expect("key", "saved")
}
