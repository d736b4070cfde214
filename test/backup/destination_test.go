package backup_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func (s store) saveTo(dir string, incremental bool, progress backup.Progress) backup.Stored {
	s.t.Helper()
	options := backup.SaveOptions{To: bucket.Location{Path: dir}, Incremental: incremental, KeepHistory: new(time.Hour)}
	stored, err := backup.SaveTo(s.t.Context(), s.admin, options, progress)
	must(s.t, err)
	return stored
}

func (s store) has(want map[string]string) {
	s.t.Helper()
	if got := s.contents(0); !maps.Equal(got, want) {
		maps.DeleteFunc(got, func(key, value string) bool { wanted, is := want[key]; return is && wanted == value })
		s.t.Fatalf("the store does not have the %d keys wanted; these of its own differ: %.40q", len(want), got)
	}
}

func (s store) clear(prefix string) {
	s.does(s.kv.Delete(s.t.Context(), prefix, clientv3.WithPrefix()))
}

// at calls do once, at the first progress of a stage.
func at(stage string, do func()) backup.Progress {
	do = sync.OnceFunc(do)
	return func(reached string, _, _ backup.Size) {
		if reached == stage {
			do()
		}
	}
}

func TestBackupsInADirectoryOutliveNodesAndGroups(t *testing.T) {
	t.Parallel()
	source, target, dir := start(t, "a b c"), start(t, "a b c"), t.TempDir()
	source.succeeds("policy", "set", "--prefix", "f/", "--protocols", "quorum")
	for _, prefix := range strings.Fields("b/ c/ d/ e/ g/ h/ i/ j/ k/ l/ m/ n/") { // more than are saved at once
		source.fill(prefix, "cargo")
		source.succeeds("split", prefix)
	}
	writing, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	var acknowledged atomic.Int64
	writer.Go(func() { source.count(writing, "a", "z", &acknowledged) })
	labtest.Eventually(t, timeout, "some writes are done", func() bool { return acknowledged.Load() > 10 })
	full := source.saveTo(dir, false, at("saving", func() {
		_, split := source.cli("split", "n/2")
		_, merged := source.cli("merge", "m/")
		if err := errors.Join(split, merged); err != nil {
			t.Error(err)
		}
	}))
	source.fill("n/", "freight")
	source.clear("c/")
	before := fmt.Sprintf("%09d", acknowledged.Load())
	last := source.saveTo(dir, true, at("saving", func() { _ = source.lab.Kill("a") }))
	stop()

	options := backup.RestoreOptions{From: bucket.Location{Path: dir}}
	_, err := backup.Restore(t.Context(), target.admin, options, at("restoring", func() { _ = target.lab.Kill("a") }))
	must(t, err)
	want := source.contents(last.Revision)
	if target.has(want); want["a"] != want["z"] || want["a"] < before || last.Parent != full.ID {
		t.Errorf("the pair is %q and %q, and %q was acknowledged before the backup", want["a"], want["z"], before)
	}
	if got, want := target.policies(), source.policies(); !reflect.DeepEqual(got, want) {
		t.Errorf("the policies are %+v, want %+v", got, want)
	}
}

func TestAPrefixIsRestoredIntoALiveClusterAsOfAnyMoment(t *testing.T) {
	t.Parallel()
	s, dir, ctx := start(t, "a"), t.TempDir(), t.Context()
	s.does(s.kv.RoleAdd(ctx, "tracking"))
	s.does(s.kv.RoleGrantPermission(ctx, "tracking", "ship/", "ship0", clientv3.PermissionType(clientv3.PermRead)))
	s.fill("ship/", "old")
	past := s.put("other", "old")
	moments := []int64{s.saveTo(dir, false, quiet).Revision, s.put("ship/0/1", "new")}
	brief, err := s.kv.Grant(ctx, 1000)
	must(t, err)
	s.does(s.kv.Put(ctx, "ship/brief", "", clientv3.WithLease(brief.ID)))
	for i := range 20 { // more than one piece holds
		if revision := s.put("ship/hot", fmt.Sprint(i, strings.Repeat("v", 1<<20))); i == 7 {
			s.does(s.kv.Put(ctx, "ship/brief", "again", clientv3.WithLease(brief.ID)))
		} else if i == 18 {
			s.does(s.kv.Revoke(ctx, brief.ID))
		} else if i == 19 {
			moments = append(moments, revision)
		}
	}
	s.saveTo(dir, true, quiet)
	s.clear("ship/2")
	lasting, err := s.kv.Grant(ctx, 2000)
	must(t, err)
	s.does(s.kv.Put(ctx, "ship/2/2", "back", clientv3.WithLease(lasting.ID)))
	last := s.put("other", "new")
	time.Sleep(time.Second)
	when := time.Now().In(time.FixedZone("", 7200)).Format(time.RFC3339Nano)
	time.Sleep(time.Second)
	s.clear("ship/")
	s.succeeds("backup", "--to", dir, "--incremental")
	s.does(s.kv.Revoke(ctx, lasting.ID))
	s.does(s.kv.RoleDelete(ctx, "tracking"))
	watch := s.kv.Watch(ctx, "ship/0/1", clientv3.WithRev(s.put("other", "live")))

	restores := func(moment string, revision int64) {
		s.clear("ship/")
		s.succeeds("restore", "--from", dir, "--prefix", "ship/", "--as-of", moment)
		want := s.contents(revision)
		want["other"] = "live"
		s.has(want)
		first, err := s.kv.Txn(ctx).If(clientv3.Compare(clientv3.Version("ship/").WithPrefix(), "=", 1)).Commit()
		if must(t, err); !first.Succeeded {
			t.Errorf("as of %s, some key's version is not 1", moment)
		}
	}
	for _, revision := range moments {
		restores(fmt.Sprint(revision), revision)
	}
	restores(when, last)
	s.refuses("not empty", "restore", "--from", dir, "--prefix", "ship/")
	s.refuses("covers that moment", "restore", "--from", dir, "--prefix", "none/", "--as-of", fmt.Sprint(past-1))
	s.refuses("with its zone", "restore", "--from", dir, "--as-of", "2027-01-31 14:05:00")

	if got := <-watch; len(got.Events) == 0 || string(got.Events[0].Kv.Value) != "old" || s.contents(past)["other"] != "old" {
		t.Errorf("a watcher got %v and %v, or the history has changed", got.Events, got.Err())
	}
	leases, err := s.kv.Leases(ctx)
	must(t, err)
	lease, err := s.kv.TimeToLive(ctx, clientv3.LeaseID(s.records("ship/2/2", 0)["ship/2/2"].Lease), clientv3.WithAttachedKeys())
	if must(t, err); len(leases.Leases) != 1 || lease.ID == lasting.ID || lease.GrantedTTL != 2000 || len(lease.Keys) != 1 {
		t.Errorf("the leases are %v, and the lasting one is %+v", leases.Leases, lease)
	}
	s.does(s.kv.RoleGet(ctx, "tracking"))
}

func TestAnInterruptedRestoreResumes(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	through, dir := network.relayAdmin(s), t.TempDir()
	s.succeeds("split", "key/3")
	s.fill("key/", "first")
	full := s.saveTo(dir, false, quiet)
	s.fill("key/", "second")
	s.clear("key/1")
	s.saveTo(dir, true, quiet)
	want := s.contents(0)
	interrupt := func(after int64) { // so many of its two pages
		s.clear("key/")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var mu sync.Mutex
		network.setMeddle(func(_ string, request []byte, send func() error) error {
			mu.Lock()
			defer mu.Unlock()
			if !strings.Contains(string(request), `"ingest"`) {
				return send()
			}
			if after--; after <= 0 {
				defer cancel()
			}
			if after < 0 {
				return context.Canceled
			}
			return send()
		})
		if _, err := backup.Restore(ctx, through, fromDirectory(dir, "key/", ""), quiet); !errors.Is(err, context.Canceled) {
			t.Fatal(err)
		}
	}
	for after := range int64(3) {
		interrupt(after)
		s.refuses("is unfinished", "restore", "--from", dir, "--prefix", "key/", "--as-of", full.ID)
		s.succeeds("restore", "--from", dir, "--prefix", "key/")
		s.has(want)
	}
}

func TestADamagedMissingOrForeignFileIsNamed(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	s.fill("key/", "first")
	full := s.saveTo(dir, false, quiet)
	s.put("key/", "second")
	next := s.saveTo(dir, true, quiet)
	s.clear("key/")
	for own, other := range map[string]string{
		full.ID + "/" + full.Pieces[0].Name: next.ID + "/" + next.Pieces[0].Name, full.ID + ".manifest": next.ID + ".manifest",
	} {
		path := filepath.Join(dir, own)
		good, err := os.ReadFile(path)
		foreign, foreignErr := os.ReadFile(filepath.Join(dir, other))
		must(t, errors.Join(err, foreignErr, os.Remove(path)))
		s.refuses(own, "restore", "--from", dir)
		for _, bad := range [][]byte{good[:len(good)-1], []byte(strings.Replace(string(good), "e", "f", 9)), foreign} {
			must(t, os.WriteFile(path, bad, 0o600))
			s.refuses(own, "restore", "--from", dir)
			s.refuses(own, "restore", "--from", dir, "--check")
		}
		must(t, os.WriteFile(path, good, 0o600))
	}
	s.has(nil)
	s.succeeds("restore", "--from", dir, "--check")

	s.releaseHolds()
	s.does(s.kv.Compact(t.Context(), s.put("later", "")))
	s.refuses("make a full backup", "backup", "--to", dir, "--incremental")
	s.refuses("make one first", "backup", "--to", t.TempDir(), "--incremental")
	listed, err := backup.List(t.Context(), bucket.Location{Path: dir})
	if must(t, err); len(listed) != 2 || listed[1].From != full.Revision || listed[1].Revision != next.Revision {
		t.Errorf("the backups are %+v", listed)
	}
}

func TestANodeWritesOnlyWhereABackupHasBegun(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	task := map[string]any{
		"at": bucket.Location{Path: dir}, "backup": "20270101T000000Z-AAAAAAAA", "export": map[string]any{"Revision": s.put("key", "secret")},
		"piece": map[string]any{"name": strings.Repeat("A", 26)},
	}
	var answer struct{ Refusal string }
	must(t, s.admin.Exchange(t.Context(), "/api/backup-task", task, &answer))
	if files, _ := os.ReadDir(dir); len(files) > 0 || !strings.Contains(answer.Refusal, "mount that directory") {
		t.Errorf("the node wrote %v, and answered %q", files, answer.Refusal)
	}
	s.protect("password")
	if err := s.admin.Post(t.Context(), "/api/backup-task", task); err == nil || !strings.Contains(err.Error(), "give --user") {
		t.Errorf("with Auth on, a stranger got %v", err)
	}
	s.succeeds("backup", "--to", dir, "--user", "root:password")
	start(t, "a").refuses("enable Auth", "restore", "--from", dir, "--prefix", "k")
}

func TestHistoryThatIsKeptForManyDestinationsBlocksNoBackup(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), ""
	for range 20 {
		dir = t.TempDir()
		s.saveTo(dir, false, quiet)
	}
	if s.put("key", "value"); s.saveTo(dir, true, quiet).Keys != 1 {
		t.Error("the incremental backup lacks its change")
	}
}

func TestHistoryIsKeptForTheNextIncrementalBackup(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a", "--retention", "1s"), t.TempDir()
	s.succeeds("backup", "--to", t.TempDir()) // which must keep none
	earlier := s.put("marker", "1")
	s.put("marker", "2")
	s.succeeds("backup", "--to", dir, "--keep-history", "1h")
	s.succeeds("backup", "--to", dir, "--incremental") // which keeps as much
	collected := func() bool {
		s.fill("key/", "garbage")
		time.Sleep(200 * time.Millisecond)
		_, err := s.kv.Get(t.Context(), "marker", clientv3.WithRev(earlier))
		return err != nil
	}
	labtest.Eventually(t, timeout, "the revision before the backup's is collected", collected)
	for until := time.Now().Add(6 * time.Second); time.Now().Before(until); { // as in TestABackupOutlastsTheRetention
		collected()
	}
	s.succeeds("backup", "--to", dir, "--incremental")
}
