package operating_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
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
// It calls any functions just before the kills.
func twoSurvivors(t *testing.T, before ...func(a *process)) (f fleet, nodes map[string]*process, giveUp []string) {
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
	for _, do := range before {
		do(nodes["a"])
	}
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
	syncing := dial(t, address, nil)
	eventually(t, func() error {
		list, err := syncing.MemberList(t.Context())
		must(t, err)
		var urls []string
		for _, m := range list.Members {
			urls = append(urls, m.ClientURLs...)
		}
		if len(urls) == 0 {
			return fmt.Errorf("no member has a client URL: %v", list.Members)
		}
		if !slices.Equal(urls, []string{"http://" + address}) {
			t.Errorf("only %s takes clients, and the members' URLs are %v", address, urls)
		}
		return nil
	})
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

// interruptFounding kills both survivors when only the first, which has the lower ID and runs the recovery, has left the old
// store. Beforehand it copies the second's data directory to one that ends in ".old". If it is held up for so long that
// both leave, it starts again with a new cluster.
func interruptFounding(t *testing.T) (f fleet, first, second *process, giveUp []string) {
	for range 5 {
		f, nodes, giveUp := twoSurvivors(t)
		first, second := nodes["a"], nodes["b"]
		if read[admin.Status](t, first.admin, "/api/status").ID > read[admin.Status](t, second.admin, "/api/status").ID {
			first, second = second, first
		}
		giveUp[slices.Index(giveUp, "--admin")+1] = first.admin
		giveUp = append(giveUp, "--yes")
		data := second.flag("--data")
		second.end(syscall.SIGKILL)
		must(t, os.CopyFS(data+".old", os.DirFS(data)))
		restarted := second.again()
		read[admin.Status](t, second.admin, "/api/status")
		startCommand(t, exec.Command(labtest.Binary(t), giveUp...))
		first.logs("leaving the cluster")
		first.end(syscall.SIGKILL)
		restarted.end(syscall.SIGKILL)
		if datadir.PeekOrigin(first.flag("--data")).Cluster != datadir.PeekOrigin(data).Cluster {
			t.Logf("only %s has left", first.flag("--name"))
			return f, first, second, giveUp
		}
		t.Log("both had left before they were killed")
	}
	t.Fatal("the founding was never caught half-way")
	return
}

// Both survivors restart, each in its own store. Afterwards the second boots from a copy of its disk from before the recovery.
func TestAnInterruptedFoundingResumesAndTakesInNoOldDisk(t *testing.T) {
	t.Parallel()
	f, first, second, giveUp := interruptFounding(t)
	data := second.flag("--data")
	first.again()
	second = second.again()
	second.logs("msg=started")
	if s := read[admin.Status](t, first.admin, "/api/status"); !strings.Contains(s.Problem, "if it was interrupted") {
		t.Errorf("the status is %+v", s)
	}
	read[admin.Status](t, second.flag("--listen-admin"), "/api/status")
	mustCLI(t, giveUp...)
	client := dial(t, giveNewPort(t, first.admin), nil)
	client.expect("key", "before")
	client.put("key", "after")

	second.end(syscall.SIGKILL)
	must(t, os.Rename(data, data+".new"))
	must(t, os.Rename(data+".old", data))
	second.again().fails("is an old copy")
	f.loseNote(second.flag("--name"))
	second = second.again()
	second.logs("removed from its cluster by a recovery")
	second.wait()

	must(t, os.RemoveAll(data))
	must(t, os.Rename(data+".new", data))
	second.again()
	client.expect("key", "after")
}
