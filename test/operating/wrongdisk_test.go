package operating_test

import (
	"context"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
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
