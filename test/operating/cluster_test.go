package operating_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

var threeNodes = []string{"a-1", "b-1", "c-1"}

// threeSites returns a lab whose groups have spread, and its nodes in order.
func threeSites(t *testing.T) (*cluster.Lab, []cluster.Node) {
	sites := topology.Uniform(10*time.Millisecond, "a", "b", "c")
	lab := labtest.Start(t, cluster.Options{Topology: sites, MaxProcs: 4})
	return lab, lab.Nodes()
}

// threeByHand is threeSites without a lab, for tests that choose the nodes' flags.
func threeByHand(t *testing.T, dir string) (a, b, c *process) {
	return growFrom(t, dir, startFounder(t, dir, "a"))
}

func growFrom(t *testing.T, dir string, founder *process) (a, b, c *process) {
	a = founder
	b = startMember(t, dir, "b", "--join", a.peer)
	c = startMember(t, dir, "c", "--join", b.peer)
	settled(t, a.admin, "a", "b", "c")
	return a, b, c
}

func TestLostAndOldDisksRejoin(t *testing.T) {
	t.Parallel()
	lab, nodes := threeSites(t)
	for i, spoil := range []func(cluster.Node) error{
		func(n cluster.Node) error { return lab.Wipe(n.Name) },
		func(n cluster.Node) error { return lab.Rollback(n.Name) },
		func(n cluster.Node) error {
			must(t, lab.Kill(n.Name))
			return os.RemoveAll(filepath.Join(n.Data, "current", "store"))
		},
	} {
		victim, witness := nodes[i], nodes[(i+1)%len(nodes)]
		before := read[admin.Status](t, victim.Admin, "/api/status")
		must(t, lab.SaveDisk(victim.Name))
		value := fmt.Sprint("after the copy of ", victim.Name)
		dial(t, victim.Client, nil).put("key", value)

		must(t, spoil(victim))
		must(t, lab.Start(victim.Name))
		dial(t, victim.Client, nil).expect("key", value)
		if after := read[admin.Status](t, victim.Admin, "/api/status"); after.ID == before.ID {
			t.Fatalf("%s kept its ID", victim.Name)
		}
		if _, err := os.Stat(filepath.Join(victim.Data, "previous", "log")); i > 0 && err != nil {
			t.Errorf("the old data was not kept: %v", err)
		}
		settled(t, witness.Admin, threeNodes...)
	}
}

func TestAFounderThatNamesOnlyItselfFindsItsCluster(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	data, early := filepath.Join(dir, "a"), filepath.Join(dir, "early")
	a := startFounder(t, dir, "a")
	dial(t, a.client, nil).put("key", "old")
	a.end(syscall.SIGTERM)
	must(t, os.CopyFS(early, os.DirFS(data)))
	a, b, _ := growFrom(t, dir, startMember(t, dir, "a", "--join", "127.0.0.1:0"))

	// The second disk is from when the founder was alone, and needed nobody's word to serve.
	for _, disk := range []string{t.TempDir(), early} {
		dial(t, b.client, nil).put("key", disk)
		a.end(syscall.SIGKILL)
		must(t, os.RemoveAll(data))
		must(t, os.Rename(disk, data))
		a = startMember(t, dir, "a", "--listen-peer", a.peer, "--join", a.peer)
		dial(t, a.client, nil).expect("key", disk)
		settled(t, b.admin, "a", "b", "c")
	}
}

func TestNamesAndAddresses(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a, b, _ := threeByHand(t, dir)
	mustCLI(t, "site", "add", "local", "--admin", a.admin)
	start(t, t.TempDir(), "--name", "b", "--listen-peer", "127.0.0.1:0", "--join", a.peer).fails("another --name")

	id := read[admin.Status](t, b.admin, "/api/status").ID
	b.end(syscall.SIGKILL)
	b = startMember(t, dir, "b") // on new ports
	eventually(t, func() error {
		n := read[[]admin.Node](t, a.admin, "/api/nodes")[1]
		if n.ID != id || n.Peer != b.peer || n.Client != b.client {
			return fmt.Errorf("b is listed as %+v", n)
		}
		return nil
	})
}

func TestDrainAndRemove(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a, _, c := threeByHand(t, dir)
	dial(t, c.client, nil).put("key", "value")
	refusedCLI(t, "drain it", "remove", "c", "--admin", a.admin)
	refusedCLI(t, "no node is named", "drain", "z", "--admin", a.admin)

	d := startMember(t, dir, "d", "--site", "c", "--join", a.peer)
	mustCLI(t, "drain", "c", "--admin", a.admin)
	settled(t, a.admin, "a", "b", "d")
	mustCLI(t, "remove", "c", "--admin", a.admin)
	if code := c.wait(); code != 0 || !strings.Contains(c.log(), "has been removed") {
		t.Fatalf("exit code %d", code)
	}
	start(t, filepath.Join(dir, "c"), "--listen-peer", c.peer).fails("has been removed")
	dial(t, d.client, nil).expect("key", "value")

	// A node that is removed while it is down hears of it when it comes back.
	e := startMember(t, dir, "e", "--site", "c", "--join", a.peer)
	mustCLI(t, "drain", "d", "--admin", a.admin)
	mustCLI(t, "undrain", "d", "--admin", a.admin)
	d.end(syscall.SIGKILL)
	eventually(t, func() error {
		_, err := cli(t, "remove", "d", "--admin", a.admin)
		return err
	})
	settled(t, a.admin, "a", "b", "e")
	dial(t, e.client, nil).expect("key", "value")
	d = start(t, filepath.Join(dir, "d"), "--listen-peer", d.peer)
	d.wait()
	if !strings.Contains(d.log(), "has been removed") {
		t.Fatal("it did not say why it stopped")
	}
}

func TestNodesWaitsForADrain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	a, _, c := threeByHand(t, dir)
	dial(t, c.client, nil).put("key", "value")
	startMember(t, dir, "d", "--site", "c", "--join", a.peer)
	mustCLI(t, "drain", "c", "--admin", a.admin)
	mustCLI(t, "nodes", "--wait", "--admin", a.admin)
	var nodes []admin.Node
	must(t, json.Unmarshal([]byte(mustCLI(t, "nodes", "--json", "--admin", a.admin)), &nodes))
	drained := nodes[slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Name == "c" })]
	if drained.Replicas == nil || *drained.Replicas > 0 {
		t.Errorf("after the wait: %+v", drained)
	}
}

func TestPinsAndPolicies(t *testing.T) {
	t.Parallel()
	_, nodes := threeSites(t)
	at := "--admin=" + nodes[1].Admin
	groupAt := func(start admin.Key) (g admin.Group, found bool) {
		var groups []admin.Group
		must(t, json.Unmarshal([]byte(mustCLI(t, "groups", at, "--json")), &groups))
		if i := slices.IndexFunc(groups, func(g admin.Group) bool { return g.Start == start }); i >= 0 {
			return groups[i], true
		}
		return g, false
	}
	dial(t, nodes[0].Client, nil).put("ship\xff1", "value")
	for protocol, readers := range map[string]int{"owner": 1, "quorum": 0, "rowaa": 3} {
		mustCLI(t, "pin", at, "--prefix", `ship\xff`, "--protocol", protocol, "--leader", "c")
		g, _ := groupAt(`ship\xff`)
		if g.End != "shiq" || g.Protocol != protocol || g.Leader != "c" ||
			len(g.Readers) != readers || g.Switching {
			t.Fatalf("after a pin to %s: %+v", protocol, g)
		}
		dial(t, nodes[0].Client, nil).expect("ship\xff1", "value")
	}
	mustCLI(t, "split", at, `ship\xff5`)
	if _, found := groupAt(`ship\xff5`); !found {
		t.Error("no split")
	}
	mustCLI(t, "merge", at, `ship\xff5`)
	if _, found := groupAt(`ship\xff5`); found {
		t.Error("no merge")
	}

	refusedCLI(t, `no node is in "z"`, "pin", at, "--prefix", "x", "--protocol", "owner", "--leader", "z")
	refusedCLI(t, "needs 5 sites", "policy", "set", at, "--prefix", "x", "--survive", "two-sites")
	mustCLI(t, "policy", "set", at, "--prefix", "x", "--survive", "site")
	mustCLI(t, "policy", "set", at, "--prefix", "x", "--protocols", "owner")
	mustCLI(t, "unpin", at, "--prefix", `ship\xff`)
	policies := read[[]admin.Policy](t, nodes[2].Admin, "/api/policies")
	if len(policies) != 1 || policies[0].Survive != "site" || len(policies[0].Protocols) != 1 {
		t.Errorf("got %+v", policies)
	}
	mustCLI(t, "policy", "remove", at, "--prefix", "x")
	for command, want := range map[string]string{
		"policy list": "No policies", "status": "is serving", "nodes": "c-1", "groups": "PROTOCOL",
	} {
		if got := mustCLI(t, append(strings.Fields(command), at)...); !strings.Contains(got, want) {
			t.Errorf("%s printed %s", command, got)
		}
	}
}

func TestRollingRestartFailsNoRequestElsewhere(t *testing.T) {
	t.Parallel()
	lab, nodes := threeSites(t)
	for i, restarted := range nodes {
		mustCLI(t, "pin", "--admin", restarted.Admin,
			"--prefix", "", "--protocol", "rowaa", "--leader", restarted.Site)
		ctx, stop := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		for _, other := range slices.Delete(slices.Clone(nodes), i, i+1) {
			c := dial(t, other.Client, nil)
			c.put(other.Name, "")
			clients.Go(func() { writeAndReadBack(ctx, c, other.Name) })
		}
		err := lab.Stop(restarted.Name)
		if err == nil {
			err = lab.Start(restarted.Name)
		}
		if err == nil {
			err = lab.WaitReady(t.Context(), restarted.Name)
		}
		stop()
		clients.Wait()
		must(t, err)
	}
}

func writeAndReadBack(until context.Context, c client, key string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), timeout)
	defer cancel()
	var longest time.Duration
	for i := 0; until.Err() == nil; i++ {
		began := time.Now()
		if _, err := c.Put(ctx, key, fmt.Sprint(i)); err != nil {
			c.t.Errorf("put at %s: %v", key, err)
			return
		}
		if got, err := c.Get(ctx, key); err != nil || string(got.Kvs[0].Value) != fmt.Sprint(i) {
			c.t.Errorf("get at %s: %v, %v; want %d", key, got, err, i)
			return
		}
		longest = max(longest, time.Since(began))
	}
	c.t.Logf("the longest put and get at %s took %v", key, longest)
}
