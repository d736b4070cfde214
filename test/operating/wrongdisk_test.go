package operating_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// acknowledges reports whether one attempt at a write was acknowledged.
func acknowledges(t *testing.T, address, key, value string) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := dial(t, address, nil).Put(ctx, key, value)
	return err == nil
}

var clientAddress = regexp.MustCompile(`msg=started .*? client=(\S+)`)

// started returns once the node has an ID and takes connections, though it may not serve.
func (p *process) started() *process {
	p.t.Helper()
	p.logs("msg=started")
	p.client = clientAddress.FindStringSubmatch(p.log())[1]
	return p
}

// All three nodes are up, init has returned, and the founder acknowledges a write. Then its site is lost for good.
func TestANewClustersFirstWriteSurvivesTheLossOfOneSite(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a", "b", "c")
	a, b, c := f.start("a").waiting(), f.start("b").waiting(), f.start("c").waiting()
	mustCLI(t, "init", "--admin", a.admin, "--sites", "a,b,c")
	for _, g := range read[[]admin.Group](t, a.admin, "/api/groups?system=true") {
		if len(g.Voters) != 3 {
			t.Errorf("init has returned, and the voters of group %d are %v", g.ID, g.Voters)
		}
	}
	client := dial(t, a.serving().client, nil)
	b.serving()
	c.serving()
	client.put("key", "saved")
	a.end(syscall.SIGKILL)
	dial(t, b.client, nil).expect("key", "saved")
}

// The cluster is to have three sites, of which two are late.
func TestAFounderAcknowledgesNoWriteAloneInAClusterOfThreeSites(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a := startNode(t, dir, "a", "--join", "127.0.0.1:0", "--survive", "site").waiting()
	said := mustCLI(t, "init", "--admin", a.admin, "--sites", "a,b,c", "--force")
	if acknowledges(t, a.started().client, "key", "on one disk") {
		t.Fatal("a write was acknowledged on one disk, under --survive site")
	}
	if !strings.Contains(said, "does not serve yet") {
		t.Errorf("init said %q", said)
	}
	a.logs("waiting for site b, site c")
	startNode(t, dir, "b", "--join", a.peer)
	startNode(t, dir, "c", "--join", a.peer)
	dial(t, a.serving().client, nil).put("key", "saved")
}

var fiveSites = []string{"a", "b", "c", "d", "e"}

// Whether the nodes of unmountedPair still have their state directories.
const notesKept, notesLost = true, false

// unmountedPair founds some sites, and saves a key. Nodes a and b are all that any --join names. After a power cut
// they come up first, before their volumes are mounted. It also returns the way to start any node.
func unmountedPair(t *testing.T, notes bool, names ...string) (f fleet, a, b *process, start func(name string) *process) {
	f, nodes := newFleet(t, names...), map[string]*process{}
	start = func(name string) *process {
		return startNode(t, f.dir, name, "--listen-peer", f.peers[name], "--join", f.peers["a"]+","+f.peers["b"])
	}
	for _, name := range names {
		nodes[name] = start(name).waiting()
	}
	mustCLI(t, "init", "--admin", nodes["a"].admin, "--sites", strings.Join(names, ","))
	dial(t, nodes["c"].serving().client, nil).put("key", "saved")
	for _, p := range nodes {
		p.end(syscall.SIGKILL)
	}
	for _, name := range names[:2] {
		must(t, os.Rename(filepath.Join(f.dir, name), filepath.Join(f.dir, name+".volume")))
		if notes == notesLost {
			f.loseNote(name)
		}
	}
	return f, start("a").waiting(), start("b").waiting(), start
}

// expectNotAbsent allows a node any answer but that the saved key is not there.
func expectNotAbsent(t *testing.T, p *process) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if got, err := dial(t, p.started().client, nil).Get(ctx, "key"); err == nil && len(got.Kvs) == 0 {
		t.Errorf("two sites of five say that the key is absent; a write there is acknowledged: %v",
			acknowledges(t, p.client, "key", "other"))
	}
}

func TestInitFoundsNoSecondClusterWhileMostSitesAreSilent(t *testing.T) {
	t.Parallel()
	_, a, _, _ := unmountedPair(t, notesLost, fiveSites...)
	refusedCLI(t, `no answer from the sites ["c" "d" "e"]`, "init", "--admin", a.admin, "--sites", "a,b,c,d,e", "--wait", "3s")
	refusedCLI(t, "check that the disks are mounted", "status", "--admin", a.admin)

	// Even if it is forced, a minority answers nobody.
	mustCLI(t, "init", "--admin", a.admin, "--sites", "a,b,c,d,e", "--force")
	expectNotAbsent(t, a)
}

func TestInitWithoutSitesFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	_, a, _, _ := unmountedPair(t, notesLost, fiveSites...)
	if _, err := cli(t, "init", "--admin", a.admin, "--wait", "3s"); err == nil {
		expectNotAbsent(t, a.serving())
	}
}

// Two sites of three boot before their volumes are mounted, and the third is down.
func TestInitFoundsNoSecondClusterWhileMostSitesAreUnmounted(t *testing.T) {
	t.Parallel()
	f, a, b, start := unmountedPair(t, notesLost, "a", "b", "c")
	var refusal error
	eventually(t, func() error { // until it has heard from b
		if _, refusal = cli(t, "init", "--admin", a.admin, "--sites", "a,b,c", "--wait", "1s"); refusal == nil {
			expectNoDenial(t, a, "two sites of three")
			t.Fatal("init has founded a second cluster")
		}
		if !strings.Contains(refusal.Error(), `no answer from the sites ["c"]`) {
			return refusal
		}
		return nil
	})
	if said := refusal.Error(); !strings.Contains(said, "disks are mounted") || strings.Contains(said, "--force") {
		t.Errorf("init advises: %s", said)
	}

	// The operator does as it says.
	for name, p := range map[string]*process{"a": a, "b": b} {
		p.end(syscall.SIGKILL)
		must(t, os.RemoveAll(filepath.Join(f.dir, name)))
		must(t, os.Rename(filepath.Join(f.dir, name+".volume"), filepath.Join(f.dir, name)))
	}
	a = start("a")
	start("b")
	start("c")
	dial(t, a.serving().client, nil).expect("key", "saved")
}

// expectNoDenial waits for a node to answer, and allows any answer but that the saved key is not there.
func expectNoDenial(t *testing.T, p *process, who string) {
	c := dial(t, p.serving().client, nil)
	eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		got, err := c.Get(ctx, "key")
		if err == nil && len(got.Kvs) == 0 {
			t.Error(who, "say that the key is absent")
		}
		return err
	})
}

// Every site boots before its volume is mounted. Only the notes tell that from a new cluster.
func TestInitFoundsNoSecondClusterWhileEverySiteIsUnmounted(t *testing.T) {
	t.Parallel()
	f, a, _, start := unmountedPair(t, notesKept, "a", "b", "c")
	must(t, os.Rename(filepath.Join(f.dir, "c"), filepath.Join(f.dir, "c.volume")))
	start("c").waiting()
	if _, err := cli(t, "init", "--admin", a.admin, "--sites", "a,b,c"); err != nil {
		t.Log(err)
		return
	}
	expectNoDenial(t, a, "all three sites")
}

// The node that gives a new cluster its last site is late, and no --join names it.
func TestInitWaitsForTheLastSite(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a", "b", "c")
	start := func(name string) *process {
		return startNode(t, f.dir, name, "--listen-peer", f.peers[name], "--join", f.peers["a"]).waiting()
	}
	a := start("a")
	start("b")
	refusedCLI(t, "no answer from the sites", "init", "--admin", a.admin, "--sites", "a,b,c", "--wait", "2s")
	start("c")
	mustCLI(t, "init", "--admin", a.admin, "--sites", "a,b,c")
	settled(t, a.admin, "a", "b", "c")
}

// Nothing could tell init of the first cluster. But then its other nodes come back.
func TestASecondClusterAnswersNobodyOnceTheFirstIsBack(t *testing.T) {
	t.Parallel()
	f, a, b, start := unmountedPair(t, notesLost, fiveSites...)
	mustCLI(t, "init", "--admin", a.admin, "--sites", "a,b")
	start("c")
	start("d")
	time.Sleep(3 * time.Second)
	dial(t, a.serving().client, nil).put("other", "two nodes of five may be only leftovers")
	start("e")
	for _, p := range []*process{a, b} {
		p.logs("may be in a second cluster")
		expectNotAbsent(t, p)
		if acknowledges(t, p.client, "key", "other") {
			t.Error("the second cluster has acknowledged a write")
		}
	}

	// The operator does as the log says.
	for name, p := range map[string]*process{"a": a, "b": b} {
		p.end(syscall.SIGTERM)
		must(t, os.RemoveAll(filepath.Join(f.dir, name)))
		must(t, os.Rename(filepath.Join(f.dir, name+".volume"), filepath.Join(f.dir, name)))
	}
	start("a")
	dial(t, start("b").serving().client, nil).expect("key", "saved")
}

// A member of the first cluster has been up for a moment.
func TestInitRemembersAMembersCall(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a", "b", "c")
	start := func(name, join string) *process {
		return startNode(t, f.dir, name, "--listen-peer", f.peers[name], "--join", f.peers[join])
	}
	a, b := start("a", "a").waiting(), start("b", "a").waiting()
	mustCLI(t, "init", "--admin", a.admin, "--sites", "a,b")
	b.serving().end(syscall.SIGKILL)
	must(t, os.RemoveAll(filepath.Join(f.dir, "b")))
	f.loseNote("b")
	b = start("b", "c").waiting() // it does not follow the call, since c is silent
	b.logs("a cluster expects a member here")
	a.end(syscall.SIGKILL)
	time.Sleep(3 * time.Second) // until the call is no longer recent
	c := start("c", "b").waiting()
	refusedCLI(t, "has called as a member of one", "init", "--admin", c.admin, "--sites", "b,c")
}

func TestInitWaitsForANodeThatOnlyACallerKnowsOf(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a", "b", "c")
	a := startNode(t, f.dir, "a", "--listen-peer", f.peers["a"], "--join", f.peers["a"]).waiting()
	f.start("b").logs("cannot join yet")
	refusedCLI(t, "no answer from "+f.peers["c"], "init", "--admin", a.admin, "--sites", "a,b", "--wait", "0")
	f.start("c").waiting()
	mustCLI(t, "init", "--admin", a.admin, "--sites", "a,b,c")
	settled(t, a.admin, "a", "b", "c")
}

func TestNoClusterIsFoundedThatCannotSurviveWhatItIsTo(t *testing.T) {
	t.Parallel()
	start(t, t.TempDir(), "--survive", "node").fails("a store of one node survives no loss")
	a := startNode(t, t.TempDir(), "a", "--join", "127.0.0.1:0", "--survive", "site").waiting()
	for _, sites := range []string{"a", "a,b"} {
		refusedCLI(t, "too few nodes for --survive site", "init", "--admin", a.admin, "--sites", sites, "--force", "--wait", "0")
	}
}

func TestAMistypedSiteGetsNoVoteAfterInit(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	genoa := startFounder(t, dir, "genoa")
	stray := startNode(t, dir, "genao", "--join", genoa.peer)
	eventually(t, func() error {
		if log := stray.log(); !strings.Contains(log, "msg=started") && !strings.Contains(log, "has no site") {
			return os.ErrDeadlineExceeded
		}
		return nil
	})
	if strings.Contains(stray.log(), "msg=started") {
		t.Error("a site that nobody listed has joined")
	}
}

// Both nodes are in Genoa. To init that is just like a cluster of two sites.
func TestAMistypedSiteThatIsUpAtInitWithoutSitesGetsNoVote(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	genoa := startNode(t, dir, "genoa", "--join", "127.0.0.1:0").waiting()
	stray := startNode(t, dir, "genao", "--join", genoa.peer)
	stray.logs("cannot join yet")
	if said, err := cli(t, "init", "--admin", genoa.admin); err == nil {
		t.Fatalf("plain init has founded a cluster: %s", said)
	}
	mustCLI(t, "init", "--admin", genoa.admin, "--sites", "genoa")
	if stray.logs("has no site"); strings.Contains(stray.log(), "msg=started") {
		t.Error("a site that nobody listed has joined")
	}
}

// A new machine in site b is given c's name by mistake, while c is restarting.
func TestANodeOfAnotherSiteTakesOverNoName(t *testing.T) {
	t.Parallel()
	f, a, _, c := foundFleet(t)
	mustCLI(t, "policy", "set", "--admin", a.admin, "--prefix", "", "--survive", "site")
	id := read[admin.Status](t, c.admin, "/api/status").ID
	c.end(syscall.SIGKILL)
	start(t, t.TempDir(), "--name", "c", "--site", "b", "--listen-peer", f.peers["twin"], "--join", f.peers["a"]).
		fails("c is a node of site c, not b")
	if now := read[admin.Status](t, f.start("c").serving().admin, "/api/status").ID; now != id {
		t.Errorf("c had the ID %d, and has %d", id, now)
	}
}

// startMounted is start, with the node's volume mounted on its data directory in a namespace of its own.
func (f fleet) startMounted(name string) *process {
	data, volume := filepath.Join(f.dir, name), filepath.Join(f.dir, name+".volume")
	must(f.t, os.MkdirAll(data, 0o700))
	must(f.t, os.MkdirAll(volume, 0o700))
	if output, err := exec.Command("unshare", "-rm", "mount", "--bind", volume, data).CombinedOutput(); err != nil {
		f.t.Skipf("this system lets no user mount: %v: %s", err, output)
	}
	return startCommand(f.t, exec.Command("unshare", "-rm", "sh", "-c", `mount --bind "$0" "$1" && shift && exec "$@"`,
		volume, data, labtest.Binary(f.t), "node", "--data", data, "--state-dir", stateDir(data), "--name", name, "--site", name,
		"--listen-client", "127.0.0.1:0", "--listen-admin", "127.0.0.1:0", "--listen-peer", f.peers[name],
		"--join", f.peers["a"]+","+f.peers["b"]+","+f.peers["c"]))
}

func foundMounted(t *testing.T) (fleet, map[string]*process) {
	f, nodes := newFleet(t, "a", "b", "c"), map[string]*process{}
	for name := range f.peers {
		nodes[name] = f.startMounted(name).waiting()
	}
	mustCLI(t, "init", "--admin", nodes["a"].admin, "--sites", "a,b,c")
	dial(t, nodes["a"].serving().client, nil).put("key", "first")
	return f, nodes
}

// Each node in turn boots without its volume, and then the volumes are all mounted. No disk was ever lost or put back.
func TestWrongMountsInTurnLoseNoWrite(t *testing.T) {
	t.Parallel()
	f, nodes := foundMounted(t)
	names, acknowledged := []string{"a", "b", "c"}, "first"
	for i, name := range names {
		nodes[name].end(syscall.SIGKILL)
		p := f.start(name).waiting()
		nodes[name] = p
		for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			if strings.Contains(p.log(), "msg=started") { // it has taken over its name, so let it be filled, as the guide asks
				settled(t, p.admin, names...)
				break
			}
		}
		if i == 0 && !strings.Contains(p.log(), "msg=started") {
			dial(t, nodes["b"].serving().client, nil).put("key", "second")
			acknowledged = "second"
		}
	}
	if b := nodes["b"]; strings.Contains(b.log(), "msg=started") && acknowledges(t, b.started().client, "key", "third") {
		acknowledged = "third"
	}
	for _, name := range names {
		nodes[name].end(syscall.SIGKILL)
	}
	for _, name := range names {
		nodes[name] = f.startMounted(name)
	}
	dial(t, nodes["c"].serving().client, nil).expect("key", acknowledged)
}

func TestAnEmptyDiskOnAnotherMountWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	f, nodes := foundMounted(t)

	// A new volume in the usual place needs nobody.
	nodes["b"].end(syscall.SIGKILL)
	must(t, os.RemoveAll(filepath.Join(f.dir, "b.volume")))
	dial(t, f.startMounted("b").serving().client, nil).expect("key", "first")
	settled(t, nodes["a"].admin, "a", "b", "c")

	nodes["c"].end(syscall.SIGKILL)
	c := f.start("c").waiting()
	c.logs("`shapeshift replace c`")
	refusedCLI(t, "mount its volume", "status", "--admin", c.admin)
	mustCLI(t, "replace", "c", "--admin", nodes["a"].admin)
	dial(t, c.serving().client, nil).expect("key", "first")
}

// The data was copied to a new volume, and the original left under the mount point. One day the volume is not mounted.
func TestAnOldCopyUnderTheMountPointTakesOverNoName(t *testing.T) {
	t.Parallel()
	f, nodes := foundMounted(t)
	id := read[admin.Status](t, nodes["c"].serving().admin, "/api/status").ID
	nodes["c"].end(syscall.SIGTERM)
	must(t, os.CopyFS(filepath.Join(f.dir, "c"), os.DirFS(filepath.Join(f.dir, "c.volume"))))
	c := f.startMounted("c").serving()
	dial(t, c.client, nil).put("key", "second")
	c.end(syscall.SIGTERM)

	c = f.start("c")
	c.logs("`shapeshift replace c`")
	c.end(syscall.SIGKILL)
	c = f.startMounted("c").serving()
	dial(t, c.client, nil).expect("key", "second")
	if now := read[admin.Status](t, c.admin, "/api/status").ID; now != id {
		t.Errorf("c had the ID %d, and has %d", id, now)
	}
}

// Every node is to --join the first, and the others have yet to start. And --sites leaves them out.
func TestInitWithTooFewSitesAcknowledgesNoWriteOnOneDisk(t *testing.T) {
	t.Parallel()
	f := newFleet(t, "a")
	a := startNode(t, f.dir, "a", "--listen-peer", f.peers["a"], "--join", f.peers["a"], "--survive", "site").waiting()
	if _, err := cli(t, "init", "--admin", a.admin, "--sites", "a"); err != nil {
		t.Log(err) // a refusal is safe
		return
	}
	a.started()
	for range 5 { // the machine may be slow
		if acknowledges(t, a.client, "key", "on one disk") {
			t.Fatal("a write was acknowledged on one disk, under --survive site")
		}
	}
}
