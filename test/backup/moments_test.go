package backup_test

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// A mistaken deletion of a large prefix is the very thing that an operator must get behind. No feed gives so large a revision.
func TestAnIncrementalBackupHasATransactionOfAnySize(t *testing.T) {
	if labtest.Race() {
		t.Skip("it takes 40 s with the race detector, and has no goroutine that other tests lack")
	}
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	s.fill("ship/", "old")
	s.saveTo(dir, false, quiet)
	for i := range 50 {
		s.put(fmt.Sprint("ship/2/large", i), strings.Repeat("v", 1<<20))
	}
	before := s.put("ship/2/2", "last")
	mistake, err := s.kv.Txn(t.Context()).Then(
		clientv3.OpPut("ship/0/0", "changed"), clientv3.OpDelete("ship/2", clientv3.WithPrefix()), clientv3.OpPut("ship/new", "added"),
	).Commit()
	must(t, err)
	after := s.put("ship/2/2", "again")
	s.saveTo(dir, true, quiet)
	for prefix, revision := range map[string]int64{"ship/2/2": before, "ship/": mistake.Header.Revision, "ship": after} {
		then, err := s.kv.Get(t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
		must(t, err)
		want := map[string]string{}
		for _, found := range then.Kvs {
			want[string(found.Key)] = string(found.Value)
		}
		s.clear("ship/")
		s.succeeds("restore", "--from", dir, "--prefix", prefix, "--as-of", fmt.Sprint(revision))
		s.has(want)
	}
}

// A node that was paused may take up its task after the restore has ended. The task is as large as any: a piece of the
// smallest changes names a lease for each.
func TestALateTaskOfARestoreUndoesNothing(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	s.put("key", "saved")
	full := s.saveTo(dir, false, quiet)
	s.clear("key")
	leases := make(map[int64][2]int64)
	for id := int64(1 << 62); len(leases) < 1<<18 && !labtest.Race(); id++ { // which takes 15 s to read them
		leases[id] = [2]int64{id, full.Revision}
	}
	ingest := func(guard int64) error {
		return s.admin.Post(t.Context(), "/api/backup-task", map[string]any{"at": bucket.Location{Path: dir}, "restore": map[string]any{
			"backup": full.ID, "piece": full.Pieces[0],
			"ingest": map[string]any{"Guard": map[string]any{"Key": []byte("guard"), "Revision": guard}, "AsOf": 1, "Leases": leases},
		}})
	}
	earlier, later := s.put("guard", ""), s.put("guard", "")
	if err := ingest(earlier); err == nil || !strings.Contains(err.Error(), "a later attempt") {
		t.Errorf("an attempt whose guard was put anew ended with %v", err)
	}
	s.has(map[string]string{"guard": ""})
	must(t, ingest(later))
	s.has(map[string]string{"guard": "", fmt.Sprint("guard", later, "-0"): "0 1 1", "key": "saved"})
	s.clear("")
	_ = ingest(later)
	s.has(nil)
}

func TestNoGuardIsRaisedAfterItsRestore(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	s.put("saved", "")
	file := s.save()
	s.clear("")
	_, err := backup.Restore(t.Context(), s.admin, backup.RestoreOptions{File: file}, quiet)
	must(t, err)
	s.clear("")
	network.mu.Lock()
	defer network.mu.Unlock()
	for _, again := range network.writes {
		must(t, again())
		s.has(nil) // after each, since the last deletes any guard
	}
	if len(network.writes) < 2 {
		t.Error("the guard and the batch were not both sent again")
	}
}

// The backups do not say when, between them, keys came to be protected.
func TestAMomentBetweenBackupsIsProtectedAsInEither(t *testing.T) {
	t.Parallel()
	source, target, dir := start(t, "a b c"), start(t, "d"), t.TempDir()
	source.saveTo(dir, false, quiet)
	source.succeeds("policy", "set", "--prefix", "customs/", "--sites", "a,b,c")
	moment := fmt.Sprint(source.put("customs/1", "must-not-leave"))
	source.protect("password")
	source.succeeds("backup", "--to", dir, "--incremental", "--user", "root:password")
	target.refuses("--no-policies", "restore", "--from", dir, "--as-of", moment)
	target.refuses("has Auth on", "restore", "--from", dir, "--as-of", moment, "--no-policies")
}

// Revisions tell the time only while they keep pace with it.
func TestATimeBeforeAJumpOfTheClockRestoresNoLaterWrite(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	s.saveTo(dir, false, quiet)
	s.put("key", "right")
	when := time.Now().Format(time.RFC3339Nano)
	s.put("key", "too late")
	time.Sleep(200 * time.Millisecond)
	stored := s.saveTo(dir, true, quiet)
	s.clear("key")

	// As if the cluster's clock had jumped just before that backup.
	stored.Revision += int64(clock.Revisions(time.Hour))
	body, err := json.Marshal(stored)
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, stored.ID+".manifest"), fmt.Appendf(nil, "shapeshift manifest 1 %x\n%s", sha256.Sum256(body), body), 0o600))
	s.refuses("give a revision", "restore", "--from", dir, "--prefix", "key", "--as-of", when)
}
