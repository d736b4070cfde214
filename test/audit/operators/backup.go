package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() {
	register("backup", "P58 P59", "backups under load, faults, splits and merges, each restored and compared with the history", backupUnderFaults)
	register("backup-long", "P58", "a backup that outlasts the retention, with restarts, merges and a new node; one that is compacted; one that is killed", backupLong)
	register("backup-partial", "P58 P59 P64", "backups while two of five sites are down", backupPartial)
	register("restore", "P59", "damaged files, clusters with keys, interruptions and faults", restoreBadly)
}

type Backup struct {
	file    string
	began   time.Time
	rev     int64
	out     Output
	missing [][2]string
}

var (
	revisionIn = regexp.MustCompile(`at revision (\d+)`)
	quoted     = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)
)

// backup starts one, and returns its process and a function that waits for it.
func (n *Node) backup(name string) (*os.Process, func() Backup) {
	b := Backup{file: n.c.t.path(name + ".backup"), began: time.Now()}
	cmd, wait := n.launch("backup", b.file)
	return cmd.Process, func() Backup {
		b.out = wait()
		if m := revisionIn.FindStringSubmatch(b.out.out + b.out.err); m != nil {
			b.rev, _ = strconv.ParseInt(m[1], 10, 64)
		}
		n.c.t.logf("backup %s through %s, %.1f s: %.900v", name, n.name, time.Since(b.began).Seconds(), b.out)
		return b
	}
}

func exists(path string) bool { _, err := os.Stat(path); return err == nil }

// awkward writes keys and values at the limits, and megabytes of ballast that make a backup take time.
func (n *Node) awkward(megabytes int) {
	for _, k := range []string{"\x00", "\x00\x00", "\xff", "\xff\xff\xff", "x\x00y", "x\n\"\\", "x\xc3\x28", "x" + strings.Repeat("\xff", 8191), strings.Repeat("\xff", 8192)} {
		n.put(k, noise(20))
	}
	n.put("x/empty", nil)
	n.put("x/zero", []byte{0})
	for i := range 3 {
		n.put(fmt.Sprint("x/large", i), noise(1536<<10-64))
	}
	for size := 1536 << 10; ; size-- { // the very largest
		if _, err := n.kv.Put(within(30), &pb.PutRequest{Key: []byte("x/largest"), Value: noise(size)}); !says(err, "too large") {
			break
		}
	}
	for i := range megabytes * 4 {
		n.put(fmt.Sprintf("%s/ballast%04d", pick([]string{"a", "h", "y"}), i), noise(256<<10))
	}
}

// compare checks a restored cluster against the model, outside the ranges that the backup says it lacks.
func (t *T) compare(b Backup, m *Model, old *Cluster, restored *Node) {
	t.expect(b.rev >= old.history.lastAcked(b.began), "P58", "%s is at %d, below a write acknowledged before it began", b.file, b.rev)
	lacks := func(kv *KV) bool {
		return slices.ContainsFunc(b.missing, func(r [2]string) bool { return string(kv.Key) >= r[0] && (r[1] == "" || string(kv.Key) < r[1]) })
	}
	got := restored.dump(false).Kvs
	highest := old.history.lastAcked(time.Now())
	for _, kv := range got {
		t.expect(kv.ModRevision > highest && kv.Version == 1, "P59", "restored as %s, and the old cluster reached %d", describe(kv), highest)
		w := m.at(string(kv.Key), b.rev)
		t.expect(w != nil && bytes.Equal(w.Value, kv.Value), "P58", "%s has %s, want %s", b.file, describe(kv), describe(w))
	}
	want := slices.DeleteFunc(m.span([]byte{0}, []byte{0}, b.rev), lacks)
	for _, w := range want {
		_, found := slices.BinarySearchFunc(got, w, func(a, b *KV) int { return bytes.Compare(a.Key, b.Key) })
		t.expect(found, "P58", "%s lacks %s", b.file, describe(w))
	}
	_, err := restored.raw.Range(within(10), &pb.RangeRequest{Key: []byte("x/empty"), Revision: b.rev})
	t.expect(says(err, "compacted"), "P59", "a read at the old cluster's revision gets %v", err)
	_, err = restored.raw.Range(within(10), &pb.RangeRequest{Key: []byte("x/empty"), Revision: highest})
	t.expect(says(err, "compacted"), "P59", "a read at the old cluster's last revision gets %v", err)
	t.logf("%s: compared %d restored keys with %d of the model", filepath.Base(b.file), len(got), len(want))
}

func (t *T) restoreAlone(b Backup, m *Model, old *Cluster) {
	n := t.single()
	defer n.c.discard()
	o := n.try("restore", b.file, "--no-policies")
	if t.expect(o.rc == b.out.rc, "P59", "restore of %s: %v", b.file, o) {
		t.compare(b, m, old, n)
	}
}

func backupUnderFaults(t *T) {
	c := t.cluster("a,b,c", 1)
	c.spread()
	c.nodes[0].do("policy", "set", "--prefix", `x\x00\xff`, "--survive", "site", "--protocols", "quorum,rowaa")
	c.nodes[0].awkward(20)
	l := c.load()
	splits, merges := l.reshape()
	sleep(3)
	var backups []Backup
	for i := range 10 {
		via := c.nodes[i%3]
		_, wait := via.backup(fmt.Sprint(i))
		if i > 1 { // the node that it was given, and then another
			sleep(0.1 + rand.Float64()*0.2)
			c.fault(c.nodes[(i+i/6)%3], i, 3)
		}
		b := wait()
		if t.expect(b.out.rc == 0, "P58", "a backup with every group up: %v", b.out) {
			backups = append(backups, b)
		} else {
			t.expect(b.out.rc == 3 || !exists(b.file), "P58", "a failed backup left its file")
		}
		via.mustServe("P35", "after the fault", time.Minute)
		sleep(1.5)
	}
	l.stop()
	t.logf("%d splits, %d merges", splits.Load(), merges.Load())
	m := c.verify()
	policies := c.nodes[0].do("policy", "list", "--json").out
	c.discard()
	for _, b := range backups[1:] {
		t.restoreAlone(b, m, c)
	}
	fresh := t.cluster("a,b,c", 1)
	if o := fresh.nodes[1].show("restore", backups[0].file); t.expect(o.rc == 0, "P59", "%v", o) {
		t.compare(backups[0], m, c, fresh.nodes[2])
		got := fresh.nodes[0].do("policy", "list", "--json").out
		t.expect(got == policies, "P59", "policies %s, want %s", got, policies)
	}
}

// held starts a backup and stops its process once it has written something.
func (n *Node) held(name string) (*os.Process, func() Backup) {
	p, wait := n.backup(name)
	for range 10000 {
		files, _ := filepath.Glob(n.c.t.path("*" + name + ".backup*"))
		if len(files) > 0 {
			if s, err := os.Stat(files[0]); err == nil && s.Size() > 1<<20 {
				break
			}
		}
		time.Sleep(time.Millisecond)
	}
	p.Signal(syscall.SIGSTOP)
	if exists(n.c.t.path(name + ".backup")) {
		n.c.t.logf("note: %s ended before it could be held", name)
	}
	return p, wait
}

func backupLong(t *T) {
	c := t.cluster("a,b,c", 1, "--retention=5s")
	c.spread()
	a := c.nodes[0]
	a.awkward(60)
	l := c.load()
	l.reshape()
	sleep(3)
	var backups []Backup
	slow := func(name string, meanwhile func()) {
		p, wait := a.held(name)
		meanwhile()
		p.Signal(syscall.SIGCONT)
		if b := wait(); t.expect(b.out.rc == 0, "P58", "a backup that outlasts the retention, %s: %v", name, b.out) {
			backups = append(backups, b)
		}
	}
	slow("calm", func() { sleep(25) })
	slow("restarts", func() {
		sleep(6)
		for _, n := range c.nodes {
			c.fault(n, 0, 1)
			n.mustServe("P35", "restarted", time.Minute)
		}
		sleep(20)
	})
	p, wait := a.held("killed")
	p.Kill()
	t.expect(!exists(wait().file), "P58", "a killed backup left its file")
	p, wait = a.held("compacted")
	sleep(1)
	_, err := a.kv.Compact(within(20), &pb.CompactionRequest{Revision: a.put(receipt("b/"), nil)})
	t.must(err)
	sleep(3)
	p.Signal(syscall.SIGCONT)
	if b := wait(); b.out.rc == 0 {
		backups = append(backups, b)
	} else {
		t.expect(b.out.rc != 3 && !exists(b.file), "P58", "a compacted backup: %v", b.out)
	}
	l.stop()
	m := c.verify()
	c.discard()
	for _, b := range backups {
		t.restoreAlone(b, m, c)
	}
}

// missingIn reads the lines "MISSING", which show a range, a range with one open end, or a single key.
func missingIn(o Output) (ranges [][2]string) {
	for line := range strings.Lines(o.out + o.err) {
		if !strings.Contains(line, "MISSING") {
			continue
		}
		var keys []string
		for _, q := range quoted.FindAllString(line, 2) {
			k, _ := strconv.Unquote(q)
			keys = append(keys, k)
		}
		switch {
		case len(keys) == 2:
			ranges = append(ranges, [2]string{keys[0], keys[1]})
		case len(keys) == 1 && strings.Contains(line, "the keys from "):
			ranges = append(ranges, [2]string{keys[0], ""})
		case len(keys) == 1:
			ranges = append(ranges, [2]string{keys[0], keys[0] + "\x00"})
		}
	}
	return ranges
}

func backupPartial(t *T) {
	c := t.cluster("a,b,c,d,e", 1)
	c.spread()
	c.nodes[0].awkward(1)
	l := c.load()
	sleep(3)
	var backups []Backup
	for round := range 2 {
		g := c.nodes[0].groupOf("b/")
		lost := []*Node{c.n(g.VoterNodes[round]), c.n(g.VoterNodes[round+1])}
		via := c.nodes[slices.IndexFunc(c.nodes, func(n *Node) bool { return !slices.Contains(lost, n) })]
		name := fmt.Sprint(round)
		_, wait := via.backup(name)
		whole := wait()
		before, _ := os.ReadFile(whole.file)
		killAll(lost...)
		sleep(float64(round) * 6)
		_, wait = via.backup(name)
		b := wait()
		t.expect(via.show("groups").rc == 0 && via.try("nodes").rc == 0 && via.try("status").rc == 0, "P64", "no answer while a group is down")
		t.expect(via.groupOf("b/").Down && len(via.groupOf("b/").Waiting) > 0, "P64", "the group is not listed as down and waiting")
		after, _ := os.ReadFile(whole.file)
		t.expect(bytes.Equal(before, after), "P58", "a partial backup replaced a whole one")
		b.file, b.missing = b.file+".partial", missingIn(b.out)
		if t.expect(b.out.rc == 3 && exists(b.file) && len(b.missing) > 0, "P58", "want a partial backup: %v", b.out) {
			backups = append(backups, b)
			o := command("restore", "--check", b.file)
			t.expect(o.rc == 3 && slices.Equal(missingIn(o), b.missing), "P58", "restore --check: %v", o)
		}
		for _, n := range lost {
			n.start()
		}
		c.ready(lost...)
		via.mustServe("P18", "with the sites back", time.Minute)
		sleep(5)
	}
	l.stop()
	m := c.verify()
	c.discard()
	for _, b := range backups {
		t.restoreAlone(b, m, c)
	}
}

func restoreBadly(t *T) {
	old := t.single()
	old.awkward(30)
	l := old.c.load()
	sleep(3)
	l.stop()
	_, wait := old.backup("whole")
	b := wait()
	m := old.c.verify()
	t.expect(old.show("restore", b.file).rc != 0, "P59", "restored into a cluster with keys")
	old.c.verify()
	old.c.discard()

	// Every byte of a small backup is flipped in turn, and it is cut at every length.
	small := t.single()
	small.put("k1", []byte("one"))
	small.put("k2", nil)
	small.do("policy", "set", "--prefix", "k", "--protocols", "quorum")
	_, wait = small.backup("small")
	good, _ := os.ReadFile(wait().file)
	target, bad, tried := t.single(), t.path("bad.backup"), 0
	refused := func(what string, data []byte, args ...string) {
		t.must(os.WriteFile(bad, data, 0o600))
		o := target.try(append(args, "restore", bad)...)
		t.expect(o.rc == 1, "P59", "%s: %v", what, o)
		tried++
	}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1 << rand.IntN(8)
		refused(fmt.Sprint("byte ", i, " flipped"), flipped)
		refused(fmt.Sprint("cut at ", i), good[:i])
	}
	refused("twice over", slices.Concat(good, good))
	big, _ := os.ReadFile(b.file)
	refused("cut near the end", big[:len(big)-1])
	big[len(big)-1000] ^= 1
	refused("flipped near the end", big)
	t.expect(len(target.dump(false).Kvs) == 0 && !strings.Contains(target.do("policy", "list", "--json").out, "quorum"), "P59", "a refused restore changed the cluster")
	t.logf("%d damaged files", tried)
	for _, k := range []string{"\x00", strings.Repeat("\xff", 8192)} {
		target.put(k, nil)
		t.expect(target.try("restore", b.file).rc == 1, "P59", "restored into a cluster with the key %.9q", k)
		target.raw.DeleteRange(within(5), &pb.DeleteRangeRequest{Key: []byte(k)})
	}
	small.c.discard()
	target.c.discard()

	begun := func(n *Node) {
		for range 2000 {
			if n.isRestoring("\x00", "\x00")() {
				return
			}
			sleep(0.005)
		}
	}
	// A restore that says it has succeeded must be whole, whatever happens meanwhile.
	for kind := range 5 {
		c := t.cluster("a,b,c", 1)
		cmd, wait := c.nodes[0].launch("restore", b.file)
		begun(c.nodes[2])
		if kind == 4 {
			cmd.Process.Kill()
			wait()
			if t.expect(c.nodes[0].show("restore", b.file).rc == 0, "P59", "an interrupted restore did not resume") {
				t.compare(b, m, old.c, c.nodes[2])
			}
		} else {
			c.fault(c.nodes[kind/3], kind%3, 3)
			o := wait()
			t.logf("restore during fault %d: %v", kind, o)
			if o.rc == 0 {
				t.compare(b, m, old.c, c.nodes[2])
			}
		}
		c.discard()
	}
}

func init() {
	register("restore-ahead", "P59 P22 P25", "the old cluster's clock was an hour ahead; the new one is then killed, wiped, grown and recovered", restoreAhead)
}

func restoreAhead(t *T) {
	old := t.single()
	// This is the call with which `restore` itself moves a cluster's clock.
	r, err := web.Post("http://"+old.admin()+"/api/advance", "application/json", strings.NewReader(fmt.Sprintf(`{"revision":%d}`, (time.Since(epoch)+time.Hour)/128)))
	t.must(err)
	r.Body.Close()
	if ahead := time.Until(timeOf(old.put("x/empty", nil))); ahead < 50*time.Minute {
		t.stop("the clock is only %v ahead: %s", ahead, r.Status)
	}
	l := old.c.load()
	sleep(2)
	_, wait := old.backup("ahead")
	b := wait()
	sleep(5)
	l.stop()
	m := old.c.verify()
	old.c.discard()
	for _, alone := range []bool{true, false} {
		var c *Cluster
		if alone {
			c = t.single().c
		} else {
			c = t.cluster("a,b,c", 1)
			c.spread()
		}
		a := c.nodes[0]
		a.do("restore", b.file)
		killAll(c.nodes...)
		for _, n := range c.nodes {
			n.start()
		}
		c.ready(c.nodes...)
		t.compare(b, m, old.c, c.nodes[len(c.nodes)-1])
		t.expect(a.put("x/new", nil) > old.c.history.lastAcked(time.Now()), "P59", "after a power cut, a revision is given again")
		_, err := a.raw.DeleteRange(within(20), &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
		t.must(err)
		c.history.calls = nil
		l := c.load()
		for i := range 4 {
			sleep(2)
			c.fault(pick(c.nodes), i, 1)
			sleep(1)
			killAll(c.nodes...)
			sleep(float64(i))
			for _, n := range c.nodes {
				n.start()
			}
			c.ready(c.nodes...)
			a.mustServe("P18", "after a power cut", 30*time.Second)
		}
		if !alone {
			a.wipe()
			c.ready(a.start(), c.define("b").start())
			sleep(8)
		}
		l.stop()
		c.verify()
		if !alone {
			killAll(c.in("b", "c")...)
			a.giveUp("b,c")
			c.ready(a)
			t.expect(a.put("x/new", nil) > c.history.lastAcked(time.Now().Add(-5*time.Second)), "P56", "after a recovery, a revision is given again")
		}
		c.discard()
	}
}
