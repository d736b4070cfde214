package operating_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// grow adds nodes to a store of one, named a, and keeps a copy of that one's directory from before.
// Each has a --join of the first two.
func grow(t *testing.T, names ...string) (f fleet, nodes map[string]*process, restart func(string) *process) {
	f, nodes = newFleet(t, names...), map[string]*process{}
	data := filepath.Join(f.dir, "a")
	lone := start(t, data, "--name", "a", "--site", "a").serving()
	dial(t, lone.client, nil).put("key", "old")
	lone.end(syscall.SIGTERM)
	must(t, os.CopyFS(data+".copy", os.DirFS(data)))

	restart = func(name string) *process {
		return startNode(t, f.dir, name, "--listen-peer", f.peers[name], "--join", f.peers["a"]+","+f.peers["b"])
	}
	for _, name := range names {
		nodes[name] = restart(name)
	}
	nodes["a"].serving()
	for _, name := range names[1:] {
		mustCLI(t, "site", "add", name, "--admin", nodes["a"].admin)
	}
	for _, p := range nodes {
		p.serving()
	}
	dial(t, nodes["a"].client, nil).put("key", "new")
	return f, nodes, restart
}

// unmount kills some nodes, and takes their volumes away. The first node finds the copy in its place.
func (f fleet) unmount(t *testing.T, nodes map[string]*process, names ...string) {
	for _, name := range names {
		nodes[name].end(syscall.SIGKILL)
		must(t, os.Rename(filepath.Join(f.dir, name), filepath.Join(f.dir, name+".volume")))
	}
	must(t, os.Rename(filepath.Join(f.dir, "a.copy"), filepath.Join(f.dir, "a")))
}

// Either node's note is enough.
func TestADiskFromBeforeItsClusterGrewServesNothingBesideEmptyOnes(t *testing.T) {
	t.Parallel()
	for _, forgetful := range []string{"a", "b"} {
		t.Run("without the note of "+forgetful, func(t *testing.T) {
			t.Parallel()
			f, nodes, restart := grow(t, "a", "b")
			f.unmount(t, nodes, "a", "b")
			must(t, os.RemoveAll(stateDir(filepath.Join(f.dir, forgetful))))
			restart("b").waiting()
			a := restart("a")
			eventually(t, func() error {
				if log := a.log(); strings.Contains(log, "msg=started") {
					t.Fatal("the old disk serves")
				} else if !strings.Contains(log, "waiting to hear whether this disk is old") {
					return errors.New("it neither waits nor serves")
				}
				return nil
			})
		})
	}
}

func TestADiskFromBeforeItsClusterGrewRejoinsThoughItsJoinNodeIsEmpty(t *testing.T) {
	t.Parallel()
	f, nodes, restart := grow(t, "a", "b", "c", "d", "e")
	mustCLI(t, "policy", "set", "--prefix", "", "--survive", "two-sites", "--admin", nodes["c"].admin)
	settled(t, nodes["c"].admin, "a", "b", "c", "d", "e")
	f.unmount(t, nodes, "a", "b")
	b, a := restart("b").waiting(), restart("a")
	a.logs("set the old data aside")
	dial(t, b.serving().client, nil).expect("key", "new")
}
