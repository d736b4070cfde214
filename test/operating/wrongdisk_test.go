package operating_test

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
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

// unmountedMinority founds five sites, and saves a key. Nodes a and b are all that any --join names. After a power
// cut they come up first, before their volumes are mounted. It returns a.
func unmountedMinority(t *testing.T) *process {
	names := []string{"a", "b", "c", "d", "e"}
	f, nodes := newFleet(t, names...), map[string]*process{}
	start := func(name string) *process {
		return startNode(t, f.dir, name, "--listen-peer", f.peers[name], "--join", f.peers["a"]+","+f.peers["b"])
	}
	for _, name := range names {
		nodes[name] = start(name).waiting()
	}
	mustCLI(t, "init", "--admin", nodes["a"].admin, "--sites", "a,b,c,d,e")
	dial(t, nodes["c"].serving().client, nil).put("key", "saved")
	for _, p := range nodes {
		p.end(syscall.SIGKILL)
	}
	for _, name := range names[:2] {
		must(t, os.Rename(filepath.Join(f.dir, name), filepath.Join(f.dir, name+".volume")))
	}
	a, _ := start("a").waiting(), start("b").waiting()
	return a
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
	a := unmountedMinority(t)
	refusedCLI(t, `no answer from the sites ["c" "d" "e"]`, "init", "--admin", a.admin, "--sites", "a,b,c,d,e", "--wait", "3s")
	refusedCLI(t, "check that the disks are mounted", "status", "--admin", a.admin)

	// Even if it is forced, a minority answers nobody.
	mustCLI(t, "init", "--admin", a.admin, "--sites", "a,b,c,d,e", "--force")
	expectNotAbsent(t, a)
}

func TestInitWithoutSitesFoundsNoSecondCluster(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-init-founds-a-second-cluster.md", `two sites of five say that the key is absent`) {
		return
	}
	a := unmountedMinority(t)
	if _, err := cli(t, "init", "--admin", a.admin, "--wait", "3s"); err == nil {
		expectNotAbsent(t, a.serving())
	}
}

func TestAMistypedSiteGetsNoVoteAfterInitWithoutSites(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-init-founds-a-second-cluster.md", `a site that nobody listed has joined`) {
		return
	}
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
