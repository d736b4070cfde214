package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() {
	register("waiting", "P17 P61 P64 P65", "what an operator is told, and can do, when a follower restarts while another is down", waiting)
	register("waiting-backup", "P58 P64", "a backup while one group of five sites waits in that way", waitingBackup)
	register("twin-name", "P1 P35 P60", "a new machine is started with the name of a node that is running", func(t *T) { twin(t, false) })
	register("twin-disk", "P1 P3 P10", "a copy of a node's disk is started elsewhere while the node runs", func(t *T) { twin(t, true) })
	register("mixups", "P10 P62", "a node with another's disk, without join, at a new address, and among another cluster's nodes", mixups)
	register("shrink", "P1 P60 P61", "from three sites to one node, to three nodes in one site, and to three sites again", shrink)
	register("absent-sites", "P13 P62", "sites that were added but have no node yet", absentSites)
	register("backup-replaced", "P58", "every node is replaced during a backup that outlasts the retention", backupReplaced)
	register("no-space", "P53", "another program fills a node's file system; needs the right to mount", noSpace)
}

func waiting(t *T) {
	c := t.cluster("a,b,c", 1)
	a, b, gone := c.nodes[0], c.nodes[1], c.nodes[2]
	a.do("pin", "--prefix", "", "--protocol", "rowaa", "--leader", "a")
	l := c.load()
	sleep(3)
	gone.kill()
	sleep(3)
	b.term()
	b.start()
	if eventually(15*time.Second, a.serves) {
		l.stop()
		c.ready(b, gone.start()) // `check` needs every replica
		c.verify()
		return
	}
	t.broke("P17", "two of three nodes run with their disks, and no write is served")
	for _, n := range []*Node{a, b} {
		_, put := n.kv.Put(within(12), &pb.PutRequest{Key: []byte(receipt("b/"))})
		_, read := n.kv.Range(within(12), &pb.RangeRequest{Key: []byte("b/k")})
		t.logf("at %s: a put gets %v; a read gets %v", n.name, put, read)
		t.expect(strings.Contains(n.show("groups").out, gone.name), "P64", "`groups` at %s does not say that any group waits, or for whom", n.name)
		t.expect(put == nil || read == nil || n.get("/readyz") != 200, "P65", "/readyz is 200 at %s, which can serve no key", n.name)
	}
	if t.expect(a.show("remove", gone.name).rc != 0, "P61", "`remove` went ahead while every group was down") {
		// "If its machine is gone for good, use recover."
		t.expect(a.show("recover", "--lost", gone.name, offInPlace, "--yes").rc == 0, "P56", "recover failed")
	}
	a.mustServe("P56", "recovered", 30*time.Second)
	c.ready(b)
	l.stop()
	c.verify()
}

func twin(t *T, withDisk bool) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	l := c.load()
	l.watchVoters(three)
	sleep(3)
	var twins []*Node
	for _, original := range c.nodes[:2] {
		n := c.define(original.site, "--name", original.name)
		if withDisk {
			original.pause()
			t.copyDir(original.data, n.data)
			original.resume()
		}
		original.mayExit.Store(true)
		n.start().mayExit.Store(true)
		n.used.Store(true)
		twins = append(twins, n)
		sleep(15)
		t.logf("the original (running %v, /readyz %d): %.300s", original.running(), original.get("/readyz"), original.lastLine())
		t.logf("the twin (running %v, /readyz %d): %.300s", n.running(), n.get("/readyz"), n.lastLine())
		c.n("c-1").show("nodes")
		c.n("c-1").mustServe("P35", "with a twin", 20*time.Second)
	}
	killAll(twins...)
	for _, n := range c.nodes[:2] {
		if !n.running() {
			n.start().mayExit.Store(true)
			sleep(3)
		}
		if !n.running() {
			t.logf("restarted, the original says: %s", n.lastLine())
			n.wipe()
			n.start()
		}
	}
	c.n("c-1").mustServe("P35", "with the twins stopped", time.Minute)
	c.ready(c.nodes[:3]...)
	l.stop()
	c.verify()
}

func mixups(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	l := c.load()
	sleep(2)
	a, b := c.nodes[0], c.nodes[1]
	refuses := func(n *Node, what string) {
		n.start().mayExit.Store(true)
		n.used.Store(true)
		sleep(4)
		t.logf("%s: running %v, /readyz %d: %.400s", what, n.running(), n.get("/readyz"), n.lastLine())
		n.kill()
	}
	a.term()
	a.alone = true
	refuses(a, "without join")
	a.alone, a.flags = false, []string{"--site", "b"}
	refuses(a, "with another site")
	a.flags = []string{"--name", "b-1"}
	refuses(a, "with another name")
	a.flags = nil
	c.ready(a.start())
	// Each node moves to a new address, with its disk.
	for _, old := range c.nodes[:3] {
		old.term()
		n := c.define(old.site, "--name", old.name)
		n.data = old.data
		c.ready(n.start())
		n.mustServe("P35", "at a new address", 30*time.Second)
	}
	l.stop()
	c.verify()
	c.discard()

	// A new cluster takes two of an old one's machines, and then the third comes back.
	c = t.cluster("a,b,c", 1)
	a, b = c.nodes[0], c.nodes[1]
	third := c.nodes[2]
	a.put("old", nil)
	killAll(c.nodes...)
	a.wipe()
	b.wipe()
	os.RemoveAll(a.data + ".state")
	os.RemoveAll(b.data + ".state")
	c.history.calls = nil
	a.start()
	b.start()
	sleep(2)
	a.do("init", "--force", "--wait", "2s", "--sites", "a,b,c")
	c.ready(a, b)
	l = c.load()
	before := size(third.data)
	refuses(third, "among another cluster's nodes")
	t.expect(size(third.data) >= before && !exists(filepath.Join(third.data, "previous")), "P62", "its data was touched")
	l.stop()
	c.verify()
}

func shrink(t *T) {
	c := t.cluster("a,b,c", 1)
	via := c.n("c-1")
	via.do("split", "g/")
	via.do("split", "m/")
	l := c.load()
	sleep(2)
	c.retire(c.n("a-1"), via, true)
	via.show("groups", "--system")
	c.retire(c.n("b-1"), via, true)
	via.show("groups", "--system")
	via.restartAlone("after the others were drained and removed")
	c.ready(c.define("c").start(), c.define("c").start())
	via.settles("P60", "three voters in one site", time.Minute, func(g Group) bool { return len(g.VoterNodes) == 3 })
	c.fault(via, 0, 3)
	for _, site := range []string{"a", "b"} {
		via.try("site", "add", site)
		c.ready(c.define(site).start())
		sleep(5)
		via.show("groups", "--system")
	}
	via.settles("P21", "voters in three sites", time.Minute, func(g Group) bool { return len(g.Voters) == 3 })
	l.stop()
	c.verify()
	c.lose(c.load(), "c")
}

func absentSites(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	l := c.load()
	for _, site := range []string{"d", "e", "f"} {
		c.nodes[0].do("site", "add", site)
	}
	sleep(2)
	c.n("a-1").kill()
	c.n("b-1").mustServe("P13", "with one of the three real sites down", 15*time.Second)
	c.ready(c.n("a-1").start())
	// A new site's only node dies just as it has joined, and then one of the old.
	d := c.define("d").start()
	for range 2000 {
		if strings.Contains(d.log(), "msg=started") {
			break
		}
		sleep(0.005)
	}
	d.kill()
	sleep(3)
	c.n("b-1").mustServe("P13", "with the new site down", 15*time.Second)
	t.expect(c.n("b-1").show("remove", "d-1").rc == 0, "P61", "the new site's node cannot be removed")
	c.n("b-1").settles("P60", "three voters", time.Minute, func(g Group) bool { return len(g.VoterNodes) == 3 })
	l.stop()
	c.verify()
	c.lose(c.load(), "a")
}

func backupReplaced(t *T) {
	c := t.cluster("a,b,c", 1, "--retention=5s")
	c.spread()
	a := c.nodes[0]
	a.awkward(60)
	l := c.load()
	sleep(3)
	p, wait := a.held("replaced")
	sleep(8)
	for _, n := range c.nodes {
		n.wipe()
		c.ready(n.start())
		if !eventually(40*time.Second, func() bool {
			ms := n.members()
			return len(ms) == 3 && !slices.ContainsFunc(ms, func(m Member) bool { return m.Replicas == nil })
		}) {
			t.stop("%s is not refilled", n.name)
		}
	}
	sleep(15)
	p.Signal(syscall.SIGCONT)
	b := wait()
	l.stop()
	m := c.verify()
	c.discard()
	if t.expect(b.out.rc == 0, "P58", "%v", b.out) {
		t.restoreAlone(b, m, c)
	}
}

func noSpace(t *T) {
	if os.Getenv("PRIVATE_MOUNTS") == "" {
		t.logf("not tested: no mount namespace")
		return
	}
	for _, alone := range []bool{true, false} {
		c := t.empty()
		n := c.define("a")
		volume := filepath.Join(c.dir, "volume")
		t.must(os.Mkdir(volume, 0o700))
		t.must(syscall.Mount("tmpfs", volume, "tmpfs", 0, "size=400m"))
		t.cleanups = append(t.cleanups, func() { syscall.Unmount(volume, syscall.MNT_DETACH) })
		n.data, n.alone = filepath.Join(volume, "data"), alone
		if alone {
			c.ready(n.start())
		} else {
			c.define("b")
			c.define("c")
			c.found("a,b,c")
			c.spread()
		}
		l := c.load()
		l.clients(1, 100*time.Millisecond, func(n *Node) {
			n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut("z/bulk", bulk[:128<<10]), opPut(receipt("z/"), nil)}})
		})
		for round := range 4 {
			sleep(2)
			n.mayExit.Store(true)
			f, err := os.Create(filepath.Join(volume, "other"))
			t.must(err)
			var fs syscall.Statfs_t
			syscall.Statfs(volume, &fs)
			syscall.Fallocate(int(f.Fd()), 0, 0, int64(fs.Bavail)*fs.Bsize-1<<20)
			f.Seek(0, 2)
			for end := time.Now().Add(8 * time.Second); time.Now().Before(end) && n.running(); {
				if _, err := f.Write(bulk[:4096]); err != nil {
					sleep(0.001)
				}
			}
			t.logf("full: running %v: %.300s", n.running(), n.lastLine())
			if round%2 == 1 { // it is started again while there is still no room
				n.kill()
				n.start().mayExit.Store(true)
				sleep(3)
				t.logf("started while full: running %v: %.300s", n.running(), n.lastLine())
			}
			t.expect(n.running() || strings.Contains(n.lastLine(), "check its disk and free space"), "P53", "its last line is %s", n.lastLine())
			f.Close()
			os.Remove(f.Name())
			if !n.running() {
				n.start()
			}
			c.ready(n)
			n.mustServe("P53", fmt.Sprint("with room again, round ", round), time.Minute)
		}
		l.stop()
		c.verify()
		c.close()
	}
}

// restartAlone restarts a cluster's only member, with its usual settings.
func (n *Node) restartAlone(when string) {
	n.term()
	n.start()
	if !eventually(30*time.Second, func() bool { return n.get("/readyz") == 200 }) {
		n.c.t.broke("P18", "%s, the only member does not serve 30 s after a restart: %s", when, n.lastLine())
		n.c.t.expect(strings.Contains(n.log(), "recover"), "P64", "it does not name the command that ends the wait")
		n.do("recover", "--yes")
	}
	n.c.ready(n)
	n.mustServe("P18", when, 30*time.Second)
}

func waitingBackup(t *T) {
	c := t.cluster("a,b,c,d,e", 1)
	a := c.nodes[0]
	a.do("policy", "set", "--prefix", "b/", "--sites", "a,b,c")
	a.do("pin", "--prefix", "b/", "--protocol", "quorum", "--leader", "a")
	a.mustServe("P16", "pinned", 30*time.Second)
	sleep(3)
	c.n("c-1").kill()
	sleep(3)
	c.fault(c.n("b-1"), 3, 0)
	sleep(5)
	_, err := a.kv.Put(within(10), &pb.PutRequest{Key: []byte(receipt("b/"))})
	t.logf("a put to b/ gets %v", err)
	t.expect(err == nil || c.n("d-1").groupOf("b/").Down, "P64", "b/ is not listed as down")
	_, wait := c.n("d-1").backup("waiting")
	b := wait()
	t.expect(b.out.rc == 0 || b.out.rc == 3, "P58", "no backup, not even a partial one: %v", b.out)
}
