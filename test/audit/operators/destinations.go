package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func init() {
	register("backup-directory", "P120 P121 P122", "full and incremental backups, and restores of moments and of a prefix, each while a node fails", backupDirectory)
}

// interrupt runs a command, and strikes as soon as it has begun its work.
func (n *Node) interrupt(begun func() bool, strike func(*exec.Cmd), args ...string) Output {
	began, done := time.Now(), make(chan Output, 1)
	cmd, wait := n.launch(args...)
	go func() { done <- wait() }()
	for len(done) == 0 && !begun() {
		sleep(0.002)
	}
	running := len(done) == 0
	strike(cmd)
	o := <-done
	n.c.t.logf("$ %s (struck while it ran: %v; %.1f s): %.600v", strings.Join(args, " "), running, time.Since(began).Seconds(), o)
	return o
}

// filesIn lists a destination's files, the largest last.
func filesIn(dir string) (paths []string) {
	sizes := map[string]int64{}
	filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			paths, sizes[path] = append(paths, path), info.Size()
		}
		return nil
	})
	slices.SortFunc(paths, func(a, b string) int { return int(sizes[a] - sizes[b]) })
	return paths
}

// isRestoring says whether a restore has closed that range, or has opened it with keys.
func (n *Node) isRestoring(from, to string) func() bool {
	return func() bool {
		r, err := n.raw.Range(within(5), &pb.RangeRequest{Key: []byte(from), RangeEnd: []byte(to), KeysOnly: true, Limit: 1})
		return len(r.GetKvs()) > 0 || strings.Contains(fmt.Sprint(err), "being restored")
	}
}

func backupDirectory(t *T) {
	c, dir := t.cluster("a,b,c", 2), t.path("directory.backup")
	c.spread()
	a := c.nodes[0]
	a.awkward(30)
	l := c.load()
	splits, merges := l.reshape()
	churn := c.idle().clients(2, 50*time.Millisecond, func(n *Node) { // no other load reads y/, which is restored alone
		i := rand.IntN(keysPerPrefix)
		n.kv.Txn(within(10), &pb.TxnRequest{Success: []*pb.RequestOp{opPut(keyIn("y/", i), noise(32<<10)), opDelete(keyIn("y/", i+1), keyIn("y/", i+3)), opPut(receipt("t/"), nil)}})
	})
	var starts []time.Time
	for i, victim := range []string{"", "", "a-1", "b-1", "c-1"} {
		sleep(4)
		if victim == "" {
			victim = pick(a.groupOf("y/k").VoterNodes)
		}
		had := len(filesIn(dir))
		starts = append(starts, time.Now())
		o := a.interrupt(func() bool { return len(filesIn(dir)) > had+1 }, func(*exec.Cmd) { c.fault(c.n(victim), max(0, i-2), 3) },
			"backup", "--to", dir, fmt.Sprint("--incremental=", i > 0))
		if !t.expect(o.rc == 0, "P120", "a backup while %s fails: %v", victim, o) {
			t.stop("there is no chain to restore")
		}
	}
	var listed []struct{ Revision int64 }
	t.must(json.Unmarshal([]byte(command("backups", dir, "--json").out), &listed))
	if t.logf("%v", command("backups", dir)); len(listed) != len(starts) {
		t.stop("%d backups are listed, of %d", len(listed), len(starts))
	}
	// The moments are each backup's own, and between each two a write's revision and the one before it.
	var moments []Backup
	for i, b := range listed {
		if i > 0 {
			w := pick(slices.DeleteFunc(c.history.snapshot(), func(w *Call) bool { return !w.wrote() || w.rev <= listed[i-1].Revision || w.rev > b.Revision }))
			moments = append(moments, Backup{file: dir, rev: w.rev - 1}, Backup{file: dir, rev: w.rev})
		}
		moments = append(moments, Backup{file: dir, rev: b.Revision, began: starts[i]})
	}
	restore := func(b Backup, more ...string) []string {
		return append([]string{"restore", "--from", dir, "--as-of", fmt.Sprint(b.rev)}, more...)
	}

	// The replay notices if restoring a prefix changes any other key, or the past of its own.
	churn.stop()
	moment, y := moments[8], &pb.RangeRequest{Key: []byte("y/"), RangeEnd: []byte("y0")}
	t.expect(a.show(restore(moment, "--prefix", "y/")...).rc == 1, "P122", "a prefix was restored over its keys")
	deleted, err := a.kv.Txn(within(20), &pb.TxnRequest{Success: []*pb.RequestOp{opDelete("y/", "y0"), opPut(receipt("t/"), nil)}})
	t.must(err)
	leader := c.n(a.groupOf("y/k").LeaderNode)
	o := a.interrupt(a.isRestoring("y/", "y0"), func(*exec.Cmd) { c.fault(leader, 0, 3) }, restore(moment, "--prefix", "y/")...)
	t.expect(o.rc == 0, "P122", "restoring a prefix: %v", o)
	prefix, err := a.stream(y, false, nil)
	t.must(err)
	for _, y.Revision = range []int64{moment.rev, deleted.Header.Revision - 1, deleted.Header.Revision} {
		_, err := a.stream(y, true, nil)
		t.expect(err == nil, "P122", "a read of the prefix's past: %v", err)
	}
	a.forget("y/", "y0")
	l.stop()
	t.logf("%d splits, %d merges", splits.Load(), merges.Load())
	m := c.verify()
	t.expect(slices.EqualFunc(prefix.Kvs, m.span(y.Key, y.RangeEnd, moment.rev), func(got, want *KV) bool {
		return bytes.Equal(got.Key, want.Key) && bytes.Equal(got.Value, want.Value) && got.ModRevision > deleted.Header.Revision
	}), "P122", "the prefix is not as it was at %d", moment.rev)
	t.logf("compared %d keys of the prefix", len(prefix.Kvs))
	_, err = a.kv.Compact(within(20), &pb.CompactionRequest{Revision: a.put(receipt("b/"), nil)})
	t.must(err)
	t.expect(a.show("backup", "--to", dir, "--incremental").rc == 1, "P121", "an incremental backup whose history has gone did not fail")
	c.discard()

	target, file := t.single(), filesIn(dir)[len(filesIn(dir))-1]
	good, err := os.ReadFile(file)
	t.must(err)
	flipped := slices.Clone(good)
	flipped[rand.IntN(len(good))] ^= 1
	for _, bad := range [][]byte{flipped, good[:len(good)-1], nil} {
		if t.must(os.Remove(file)); bad != nil {
			t.must(os.WriteFile(file, bad, 0o600))
		}
		o := target.show("restore", "--from", dir, "--no-policies")
		t.expect(o.rc == 1 && strings.Contains(o.err, filepath.Base(file)) && len(target.dump(false).Kvs) == 0, "P120", "with a bad %s: %v", file, o)
	}
	t.must(os.WriteFile(file, good, 0o600))
	target.c.discard()

	for i, b := range moments {
		var n *Node
		if i%6 > 0 {
			n = t.single()
			o = n.try(restore(b, "--no-policies")...)
		} else if n = t.cluster("a,b,c", 1).nodes[0]; i > 0 { // another node is killed, and then the one that it was given
			o = n.interrupt(n.isRestoring("\x00", "\x00"), func(*exec.Cmd) { n.c.fault(n.c.nodes[i/6%2], 0, 3) }, restore(b)...)
		} else if o = n.interrupt(n.isRestoring("\x00", "\x00"), func(cmd *exec.Cmd) { cmd.Process.Kill() }, restore(b)...); o.rc != 0 {
			o = n.show(restore(b)...)
		}
		if t.expect(o.rc == 0, "P121", "restoring as of %d: %v", b.rev, o) {
			t.compare(b, m, c, n)
		}
		if i == 1 {
			t.notices("a restore that lacks the last write", func(t *T) { t.compare(moments[2], m, c, n) })
		}
		n.c.discard()
	}
}
