package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/lab/cluster"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
	"github.com/shapeshift-kv/shapeshift/lab/topology"
)

func TestMain(m *testing.M) { labtest.Main(m) }

const timeout = 2 * time.Minute

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func quiet(string, backup.Size, backup.Size) {}

// A store is a lab. Backups go through its first node, and the test's own requests through its last.
type store struct {
	t     *testing.T
	lab   *cluster.Lab
	admin admin.Client
	kv    *clientv3.Client
}

func start(t *testing.T, sites string, flags ...string) store {
	lab := labtest.Start(t, cluster.Options{
		Topology:  topology.Uniform(10*time.Millisecond, strings.Fields(sites)...),
		NodeFlags: append(flags, "--no-merging"),
		MaxProcs:  4,
	})
	must(t, lab.WaitSettled(t.Context()))
	nodes := lab.Nodes()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{nodes[len(nodes)-1].Client}, Logger: zap.NewNop()})
	must(t, err)
	t.Cleanup(func() { client.Close() })
	return store{t, lab, admin.Client{Addr: nodes[0].Admin}, client}
}

func (s store) put(key, value string) (revision int64) {
	s.t.Helper()
	response, err := s.kv.Put(s.t.Context(), key, value)
	must(s.t, err)
	return response.Header.Revision
}

// fill writes enough keys for several pages.
func (s store) fill(prefix, value string) {
	s.t.Helper()
	for batch := range 5 {
		var puts []clientv3.Op
		for i := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(prefix, batch, "/", i), value))
		}
		_, err := s.kv.Txn(s.t.Context()).Then(puts...).Commit()
		must(s.t, err)
	}
}

// contents returns all the keys at a revision, or with zero the latest.
func (s store) contents(revision int64) map[string]string {
	s.t.Helper()
	response, err := s.kv.Get(s.t.Context(), "", clientv3.WithFromKey(), clientv3.WithRev(revision))
	must(s.t, err)
	all := map[string]string{}
	for _, found := range response.Kvs {
		all[string(found.Key)] = string(found.Value)
	}
	return all
}

func (s store) policies() (all []admin.Policy) {
	s.t.Helper()
	nodes := s.lab.Nodes()
	must(s.t, admin.Client{Addr: nodes[len(nodes)-1].Admin}.Get(s.t.Context(), "/api/policies", &all))
	return all
}

func (s store) cli(args ...string) (string, error) {
	output, err := exec.Command(labtest.Binary(s.t), append(args, "--admin", s.admin.Addr)...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", args, err, output)
	}
	return string(output), err
}

func (s store) succeeds(args ...string) {
	s.t.Helper()
	_, err := s.cli(args...)
	must(s.t, err)
}

func (s store) refuses(text string, args ...string) {
	s.t.Helper()
	if output, err := s.cli(args...); err == nil || !strings.Contains(output, text) {
		s.t.Fatalf("%v printed %q, want a failure with %q", args, output, text)
	}
}

// count writes 1, 2, 3... to two keys at once, and notes the last that was acknowledged.
func (s store) count(ctx context.Context, left, right string, acknowledged *atomic.Int64) {
	for n := int64(1); ctx.Err() == nil; n++ {
		value := fmt.Sprintf("%09d", n)
		both := s.kv.Txn(ctx).Then(clientv3.OpPut(left, value), clientv3.OpPut(right, value))
		if _, err := both.Commit(); err == nil {
			acknowledged.Store(n)
		}
	}
}

func TestABackupUnderWritesOutlivesItsNode(t *testing.T) {
	t.Parallel()
	source, target := start(t, "a b c"), start(t, "a b c")
	source.succeeds("pin", "--prefix", "left/", "--protocol", "owner", "--leader", "b")
	source.succeeds("pin", "--prefix", "right/", "--protocol", "quorum")
	source.succeeds("policy", "set", "--prefix", `\xff`, "--survive", "site", "--protocols", "rowaa")
	source.fill("left/", "cargo")
	source.fill("right/", "freight")
	source.put("\x00", "")
	source.put("\xff\xff", "\x00\xff")
	source.put("large", strings.Repeat("v", 1536<<10-len("large")-6)) // the very most that a put may hold

	writing, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	var acknowledged atomic.Int64
	writer.Go(func() { source.count(writing, "left/", "right/z", &acknowledged) })
	labtest.Eventually(t, timeout, "some writes are done", func() bool { return acknowledged.Load() > 10 })

	before := fmt.Sprintf("%09d", acknowledged.Load())
	var file bytes.Buffer
	var killed error
	summary, err := backup.Save(t.Context(), source.admin, &file, func(string, backup.Size, backup.Size) {
		killed = errors.Join(killed, source.lab.Kill("a"))
	})
	must(t, errors.Join(err, killed))
	stop()
	_, err = backup.Restore(t.Context(), target.admin, backup.RestoreOptions{File: bytes.NewReader(file.Bytes())}, quiet)
	must(t, err)

	got := target.contents(0)
	if left, right := got["left/"], got["right/z"]; left != right || left < before {
		t.Errorf("the pair is %q and %q, and %q was acknowledged before the backup", left, right, before)
	}
	if want := source.contents(summary.Revision); !maps.Equal(got, want) || summary.Keys != 1005 {
		t.Errorf("the %d keys restored of %d saved differ from the source's %d", len(got), summary.Keys, len(want))
	}
	if got, want := target.policies(), source.policies(); !reflect.DeepEqual(got, want) {
		t.Errorf("the policies are %+v, want %+v", got, want)
	}
}

func TestABackupOutlastsTheRetention(t *testing.T) {
	t.Parallel()
	s := start(t, "a", "--retention", "1s")
	s.fill("key/", "old")
	earlier := s.put("marker", "1")
	later := s.put("marker", "2")
	labtest.Eventually(t, timeout, "the node's status, from which a hold starts, is up to date", func() bool {
		var status admin.Status
		must(t, s.admin.Get(t.Context(), "/api/status", &status))
		return int64(status.Revision) >= later
	})
	readable := func(revision int64) bool {
		s.fill("key/", "new") // garbage, so that collecting is worth the node's while
		_, err := s.kv.Get(t.Context(), "marker", clientv3.WithRev(revision))
		if !errors.Is(err, rpctypes.ErrCompacted) {
			must(t, err)
		}
		return err == nil
	}

	var file bytes.Buffer
	var summary backup.Summary
	stalled, resume, saved := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	stall := sync.OnceFunc(func() {
		close(stalled)
		<-resume
	})
	go func() {
		var err error
		summary, err = backup.Save(t.Context(), s.admin, &file, func(string, backup.Size, backup.Size) { stall() })
		saved <- err
	}()
	select {
	case <-stalled:
	case err := <-saved:
		t.Fatal("the backup ended at once: ", err)
	}
	// Without a GC pin, the garbage collection that takes this revision would soon be followed by one
	// that takes the backup's: a node keeps 16 s at least, and collects at most every 4 s.
	labtest.Eventually(t, timeout, "the revision before the backup's is collected", func() bool {
		return !readable(earlier)
	})
	for until := time.Now().Add(6 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		readable(earlier)
	}
	close(resume)
	must(t, <-saved)
	if summary.Keys != 501 || bytes.Contains(file.Bytes(), []byte("new")) {
		t.Errorf("saved %d keys, or some later values", summary.Keys)
	}
	labtest.Eventually(t, timeout, "the hold is released", func() bool { return !readable(summary.Revision) })
}

func TestRevisionsDoNotGoBackAcrossARestore(t *testing.T) {
	t.Parallel()
	source, target := start(t, "a"), start(t, "a b c")
	// As if a node of the old cluster had once had a clock that was a year fast.
	ahead := admin.AdvanceRequest{Revision: clock.FromTime(time.Now().AddDate(1, 0, 0))}
	must(t, source.admin.Post(t.Context(), "/api/advance", ahead))
	saved := source.put("key", "saved")
	var file bytes.Buffer
	_, err := backup.Save(t.Context(), source.admin, &file, quiet)
	must(t, err)
	lost := source.put("key", "lost")

	target.succeeds("split", "m")
	_, err = backup.Restore(t.Context(), target.admin, backup.RestoreOptions{File: bytes.NewReader(file.Bytes())}, quiet)
	must(t, err)
	must(t, errors.Join(target.lab.Kill(cluster.All), target.lab.Start(cluster.All)))
	must(t, target.lab.WaitSettled(t.Context()))

	got, err := target.kv.Get(t.Context(), "key")
	must(t, err)
	if found := got.Kvs[0]; string(found.Value) != "saved" || min(found.ModRevision, got.Header.Revision) <= lost {
		t.Errorf("got %v, and the old cluster reached revision %d", got, lost)
	}
	if rev := target.put("untouched", ""); rev <= lost {
		t.Errorf("a group with no restored key wrote at %d, and the old cluster reached %d", rev, lost)
	}
	for _, old := range []int64{saved, lost, got.Kvs[0].ModRevision - 1} {
		if _, err := target.kv.Get(t.Context(), "key", clientv3.WithRev(old)); !errors.Is(err, rpctypes.ErrCompacted) {
			t.Errorf("a read at revision %d got %v, want it compacted", old, err)
		}
	}
}

// releaseHolds ends every hold on history, as an operator can.
func (s store) releaseHolds() {
	var holds []admin.Hold
	err := s.admin.Get(s.t.Context(), "/api/holds", &holds)
	for _, h := range holds {
		err = errors.Join(err, s.admin.Post(s.t.Context(), "/api/holds/release", h))
	}
	if err != nil {
		s.t.Error(err)
	}
}

func TestABackupOutlastsACompaction(t *testing.T) {
	t.Parallel()
	s := start(t, "a")
	s.fill("key/", "value")
	_, err := backup.Save(t.Context(), s.admin, new(bytes.Buffer), func(string, backup.Size, backup.Size) {
		if response, err := s.kv.Put(t.Context(), "later", ""); err == nil {
			s.kv.Compact(t.Context(), response.Header.Revision)
		}
	})
	must(t, err)
}

func TestCompactionFailsABackupWhoseHoldIsReleased(t *testing.T) {
	t.Parallel()
	s := start(t, "a")
	s.fill("key/", "value")
	_, err := backup.Save(t.Context(), s.admin, new(bytes.Buffer), func(string, backup.Size, backup.Size) {
		s.releaseHolds()
		if response, err := s.kv.Put(t.Context(), "later", ""); err == nil {
			s.kv.Compact(t.Context(), response.Header.Revision)
		}
	})
	if err == nil || !strings.Contains(err.Error(), "while no client calls Compact") {
		t.Errorf("got %v", err)
	}
}

func TestRefusedRestoresChangeNothing(t *testing.T) {
	t.Parallel()
	source, target := start(t, "a"), start(t, "b")
	source.fill("key/", "value")
	source.succeeds("pin", "--prefix", "key/", "--protocol", "owner", "--leader", "a")
	good, bad := filepath.Join(t.TempDir(), "good"), filepath.Join(t.TempDir(), "bad")
	source.succeeds("backup", good)
	source.succeeds("restore", "--check", good)

	file, err := os.ReadFile(good)
	must(t, err)
	must(t, os.WriteFile(bad, file[:len(file)-1], 0o600))
	target.refuses("ends too soon", "restore", bad)
	file[len(file)-20]++
	must(t, os.WriteFile(bad, file, 0o600))
	target.refuses("checksum is wrong", "restore", bad)
	target.refuses("--no-policies", "restore", good)
	if len(target.contents(0))+len(target.policies()) > 0 {
		t.Fatal("a refused restore changed the cluster")
	}

	target.succeeds("restore", "--no-policies", good)
	if !maps.Equal(target.contents(0), source.contents(0)) {
		t.Error("the clusters differ")
	}
	target.refuses("not empty", "restore", "--no-policies", good)
}
