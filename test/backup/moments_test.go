package backup_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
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
	s, network := startBehindRelay(t)
	dir := t.TempDir()
	s.does(s.kv.Put(t.Context(), "key", "saved", s.grantAs(7, 1000)))
	s.saveTo(dir, false, quiet)
	s.clear("key")
	var task atomic.Pointer[[]byte]
	network.setMeddle(func(_ string, request []byte, send func() error) error {
		if isLoad(request) {
			task.Store(&request)
		}
		return send()
	})
	s.does(backup.Restore(t.Context(), network.relayAdmin(s), fromDirectory(dir, "key", ""), quiet))
	s.has(map[string]string{"key": "saved"})
	s.clear("")
	leases := []byte(`"Leases":{`)
	for id := int64(1 << 62); id < 1<<62+1<<18 && !labtest.Race(); id++ { // which takes 15 s to read them
		leases = fmt.Appendf(leases, `"%d":[%d,%d],`, id, id, id)
	}
	var answer struct{ Refusal string }
	late := json.RawMessage(bytes.Replace(*task.Load(), []byte(`"Leases":{`), leases, 1))
	if must(t, s.admin.Exchange(t.Context(), "/api/backup-task", late, &answer)); !strings.Contains(answer.Refusal, "has ended") {
		t.Errorf("the task was answered with %q", answer.Refusal)
	}
	s.has(nil)
}

// replayed returns a function that sends again, in order, every request that has passed through a relay since this call.
func (r *relay) replayed(t *testing.T) func(afterEach func()) {
	var mu sync.Mutex
	var sent []func() error
	r.setMeddle(func(_ string, _ []byte, send func() error) error {
		mu.Lock()
		sent = append(sent, send)
		mu.Unlock()
		return send()
	})
	return func(afterEach func()) {
		mu.Lock()
		defer mu.Unlock()
		if len(sent) < 5 {
			t.Fatalf("only %d requests were sent", len(sent))
		}
		for _, again := range sent {
			_ = again() // it may well be refused
			afterEach()
		}
	}
}

func TestNoLateRequestClosesOrLoadsKeysAfterItsRestore(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	s.put("saved", "")
	file := s.save()
	s.clear("")
	replay := network.replayed(t)
	s.does(backup.Restore(t.Context(), network.relayAdmin(s), backup.RestoreOptions{File: file}, quiet))
	s.clear("")
	replay(func() { s.has(nil) })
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
