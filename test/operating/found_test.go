package operating_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A fleet is some nodes, which have the same --join, and keep their flags for life.
type fleet struct {
	t     *testing.T
	dir   string
	peers map[string]string
}

func newFleet(t *testing.T, names ...string) fleet {
	f := fleet{t, t.TempDir(), map[string]string{}}
	for _, name := range names {
		f.peers[name] = labtest.Address(t)
	}
	return f
}

// start names a by another address than its own, as DNS names do.
func (f fleet) start(name string) *process {
	join := strings.Join([]string{strings.Replace(f.peers["a"], "127.0.0.1", "localhost", 1), f.peers["b"], f.peers["c"]}, ",")
	return startNode(f.t, f.dir, name, "--listen-peer", f.peers[name], "--join", join)
}

// loseNote deletes a node's state directory, so that only init's other checks can find its cluster.
func (f fleet) loseNote(name string) {
	must(f.t, os.RemoveAll(stateDir(filepath.Join(f.dir, name))))
}

func TestAFounderWithAnEmptyDiskFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a", "b", "c")
	a, b := f.start("a").waiting(), f.start("b").waiting()
	refusedCLI(t, "no answer from "+f.peers["c"], "init", "--sites", "a,b,c", "--admin", a.admin, "--wait", "0")
	c := f.start("c")
	mustCLI(t, "init", "--sites", "a,b,c", "--admin", a.admin)
	dial(t, b.serving().client, nil).put("key", "saved")
	refusedCLI(t, "a cluster already", "init", "--sites", "a,b,c", "--admin", a.admin)
	refusedCLI(t, "a cluster already", "init", "--sites", "a,b,c", "--admin", b.admin, "--force")

	// After a power cut it is the first to come up, with an empty disk.
	for _, p := range []*process{a, b, c} {
		p.end(syscall.SIGKILL)
	}
	must(t, os.RemoveAll(filepath.Join(f.dir, "a")))
	f.loseNote("a")
	a = f.start("a").waiting()
	refusedCLI(t, "no answer from", "init", "--sites", "a,b,c", "--admin", a.admin, "--wait", "2s")
	b = f.start("b")
	b.logs("msg=started")
	refusedCLI(t, "a cluster already: b", "init", "--sites", "a,b,c", "--admin", a.admin, "--force")
	if strings.Contains(a.log(), "founding") {
		t.Fatal("it founded a cluster")
	}

	// The others cannot tell its lost disk from one that is not mounted, so they wait to be told.
	f.start("c")
	a.logs("`shapeshift recover --lost a --they-are-off`")
	refusedCLI(t, "a cluster already", "init", "--sites", "a,b,c", "--admin", a.admin, "--force")
	if strings.Contains(b.log(), "msg=serving") {
		t.Error("b says that it serves, while every group is down")
	}
	mustCLI(t, "recover", "--admin", regexp.MustCompile(`msg=started .* admin=(\S+)`).FindStringSubmatch(b.log())[1], "--lost", "a", "--they-are-off", "--yes")
	b.serving()
	dial(t, a.serving().client, nil).expect("key", "saved")
}

func TestANodeThatOthersCouldJoinNeedsJoin(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startNode(t, dir, "a").fails("--listen-peer needs --join")

	// A store of one node grows into a cluster by being given --join, and no init.
	a := start(t, filepath.Join(dir, "a"), "--name", "a", "--site", "a").serving()
	dial(t, a.client, nil).put("key", "value")
	refusedCLI(t, "a cluster already", "init", "--sites", "a,b,c", "--admin", a.admin)
	a.end(syscall.SIGTERM)
	startNode(t, dir, "a").fails("--listen-peer needs --join")
	a = startMember(t, dir, "a", "--join", "127.0.0.1:0")
	dial(t, startMember(t, dir, "b", "--site", "a", "--join", a.peer).client, nil).expect("key", "value")
}

func TestOfSeveralInitsAtOnceOneSucceeds(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a", "b", "c")
	nodes := []*process{f.start("a").waiting(), f.start("b").waiting(), f.start("c").waiting()}
	var inits sync.WaitGroup
	var founded atomic.Int32
	for _, p := range append(nodes, nodes[0]) {
		inits.Go(func() {
			if _, err := cli(t, "init", "--sites", "a,b,c", "--admin", p.admin); err == nil {
				founded.Add(1)
			}
		})
	}
	inits.Wait()
	if founded.Load() != 1 {
		t.Fatalf("%d inits succeeded", founded.Load())
	}
	settled(t, nodes[0].admin, "a", "b", "c")
}

func TestANewSiteWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a := startNode(t, dir, "genoa", "--join", "127.0.0.1:0").waiting()
	refusedCLI(t, `"genoa", which --sites leaves out`, "init", "--admin", a.admin, "--sites", "genao,newark")
	refusedCLI(t, `no answer from the sites ["newark"]`, "init", "--admin", a.admin, "--sites", "genoa,newark", "--wait", "0")
	mustCLI(t, "init", "--admin", a.admin, "--sites", "genoa,newark", "--force")
	startMember(t, dir, "newark", "--join", a.peer) // it is late, but was listed

	stray := startNode(t, dir, "genao", "--join", a.peer).waiting()
	stray.logs(`the cluster has no site \"genao\", only [\"genoa\" \"newark\"]`)
	refusedCLI(t, "shapeshift site add genao", "status", "--admin", stray.admin)
	if nodes := read[[]admin.Node](t, a.admin, "/api/nodes"); len(nodes) != 2 {
		t.Fatalf("the members are %+v", nodes)
	}
	mustCLI(t, "site", "add", "genao", "--admin", a.admin)
	stray.serving().logs("the first in its site")
}

func TestNoSignalEndsANodeWithoutAWord(t *testing.T) {
	t.Parallel()
	p := start(t, t.TempDir()).serving()
	must(t, p.command.Process.Signal(syscall.SIGHUP))
	p.logs("ignoring SIGHUP")
	dial(t, p.client, nil).put("key", "value")
	if code := p.end(syscall.SIGQUIT); code != 0 || !strings.Contains(p.log(), `because="quit signal received"`) {
		t.Errorf("exit code %d after SIGQUIT", code)
	}

	// This node's log goes to a reader that ends at its line "serving", so its next line raises SIGPIPE.
	script := `{ "$0" node --data "$1" --listen-client 127.0.0.1:0 --listen-admin 127.0.0.1:0 2>&1 & pid=$!
		until [ -e "$1/gone" ]; do sleep 0.05; done; kill $pid; wait $pid; echo "exit code $?" >&3
		} | { sed /msg=serving/q; exec <&-; touch "$1/gone"; }`
	p = startCommand(t, exec.Command("sh", "-c", "exec 3>&1; "+script, labtest.Binary(t), t.TempDir()))
	if p.wait(); !strings.Contains(p.log(), "exit code 0") {
		t.Error("a node did not outlive the reader of its log")
	}
}
