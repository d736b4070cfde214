package operating_test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// flag returns the value that a node was started with.
func (p *process) flag(name string) string {
	return p.command.Args[slices.Index(p.command.Args, name)+1]
}

// again kills a node if it is running, and starts it with the same flags and some more.
func (p *process) again(flags ...string) *process {
	p.end(syscall.SIGKILL)
	return startCommand(p.t, exec.Command(p.command.Path, slices.Concat(p.command.Args[1:], flags)...))
}

func portOf(address string) string { return address[strings.LastIndex(address, ":")+1:] }

// giveNewPort has a node of a new store take clients, and returns where.
func giveNewPort(t *testing.T, adminAddress string) string {
	t.Helper()
	address := labtest.Address(t)
	mustCLI(t, "listen", "--admin", adminAddress, "--port", portOf(address))
	return address
}

func expectClosed(t *testing.T, address string) {
	t.Helper()
	if c, err := net.Dial("tcp", address); err == nil {
		c.Close()
		t.Errorf("%s, a client address of the old store, takes connections", address)
	}
}

// twoSurvivors founds five sites, saves a key, and kills c, d and e. It returns the command that gives those up.
func twoSurvivors(t *testing.T) (f fleet, nodes map[string]*process, giveUp []string) {
	f, nodes = newFleet(t, fiveSites...), map[string]*process{}
	for _, name := range fiveSites {
		nodes[name] = f.start(name).waiting()
	}
	mustCLI(t, "init", "--admin", nodes["a"].admin, "--sites", strings.Join(fiveSites, ","))
	settled(t, nodes["a"].admin, fiveSites...)
	for _, p := range nodes {
		p.serving()
	}
	dial(t, nodes["a"].client, nil).put("key", "before")
	eventually(t, func() error { // until every replica has that
		_, err := cli(t, "check", "--admin", nodes["a"].admin)
		return err
	})
	for _, name := range fiveSites[2:] {
		nodes[name].end(syscall.SIGKILL)
	}
	return f, nodes, []string{"recover", "--admin", nodes["a"].admin, "--lost", "c,d,e", "--they-are-off"}
}

func TestANewStoreTakesClientsOnlyOnNewPorts(t *testing.T) {
	t.Parallel()
	f, nodes, giveUp := twoSurvivors(t)
	a, b, c := nodes["a"], nodes["b"], nodes["c"]
	old := read[admin.Status](t, a.admin, "/api/status").Cluster
	plan := mustCLI(t, giveUp...)
	for _, text := range []string{"NEW STORE", "new cluster ID", portOf(c.client), "SERVES ITS CLIENTS AGAIN", "stops any node"} {
		if !strings.Contains(plan, text) {
			t.Errorf("the plan does not say %q:\n%s", text, plan)
		}
	}
	if done := mustCLI(t, append(giveUp, "--yes")...); !strings.Contains(done, "shapeshift listen") || !strings.Contains(done, b.admin) {
		t.Errorf("recover does not say what is left to do:\n%s", done)
	}
	for _, p := range []*process{a, b} {
		expectClosed(t, p.client)
		if s := read[admin.Status](t, p.admin, "/api/status"); s.Cluster == old || !strings.Contains(s.Problem, "shapeshift listen") {
			t.Errorf("the old cluster was %s, and the status is %+v", old, s)
		}
	}

	t.Log("one is told its port, and keeps it")
	for _, port := range []string{"0", portOf(a.client), portOf(c.client)} {
		refusedCLI(t, "that the old store did not use", "listen", "--admin", a.admin, "--port", port)
	}
	address := giveNewPort(t, a.admin)
	dial(t, address, nil).expect("key", "before")
	dial(t, address, nil).put("key", "after")
	refusedCLI(t, "already takes clients", "listen", "--admin", a.admin, "--port", portOf(labtest.Address(t)))
	a.again().serving()
	dial(t, address, nil).expect("key", "after")
	expectClosed(t, a.client)

	t.Log("the other is restarted, and it is not enough to advertise another address")
	address = labtest.Address(t)
	misled := b.again("--advertise-client", address)
	misled.logs("taking no clients")
	expectClosed(t, b.client)
	dial(t, misled.again("--listen-client", address).serving().client, nil).expect("key", "after")

	t.Log("a lost machine is emptied, and joins with the flags that it had")
	must(t, os.RemoveAll(filepath.Join(f.dir, "c")))
	c.again().logs("msg=started")
	expectClosed(t, c.client)
	dial(t, giveNewPort(t, c.admin), nil).expect("key", "after")
}

// Node a runs the recovery, and is the first to leave. It is killed just then, and both restart, each in its own store.
// Afterwards b boots from a copy of its disk from before the recovery.
func TestAnInterruptedFoundingResumesAndTakesInNoOldDisk(t *testing.T) {
	t.Parallel()
	f, nodes, giveUp := twoSurvivors(t)
	a, b, data := nodes["a"], nodes["b"], filepath.Join(f.dir, "b")
	b.end(syscall.SIGKILL)
	must(t, os.CopyFS(data+".old", os.DirFS(data)))
	b = b.again()
	read[admin.Status](t, nodes["b"].admin, "/api/status")
	giveUp = append(giveUp, "--yes")
	startCommand(t, exec.Command(labtest.Binary(t), giveUp...))
	a.logs("leaving the cluster")
	a.end(syscall.SIGKILL)
	b.end(syscall.SIGKILL)
	caught := !strings.Contains(b.log(), "leaving the cluster") // as it is, unless this test was held up
	a.again()
	b = b.again()
	b.logs("msg=started")
	if s := read[admin.Status](t, nodes["a"].admin, "/api/status"); caught && !strings.Contains(s.Problem, "if it was interrupted") {
		t.Errorf("the status is %+v", s)
	}
	read[admin.Status](t, nodes["b"].admin, "/api/status")
	mustCLI(t, giveUp...)
	client := dial(t, giveNewPort(t, nodes["a"].admin), nil)
	client.expect("key", "before")
	client.put("key", "after")

	b.end(syscall.SIGKILL)
	must(t, os.Rename(data, data+".new"))
	must(t, os.Rename(data+".old", data))
	b.again().fails("is an old copy")
	f.loseNote("b")
	b = b.again()
	b.logs("removed from its cluster by a recovery")
	b.wait()

	must(t, os.RemoveAll(data))
	must(t, os.Rename(data+".new", data))
	b.again()
	client.expect("key", "after")
}
