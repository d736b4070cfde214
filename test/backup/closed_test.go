package backup_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

// These tests are of what clients and operators see while a restore keeps keys closed.

func TestNoClientUsesTheKeysOfAnUnfinishedRestore(t *testing.T) {
	t.Parallel()
	s, dir, ctx := start(t, "a b c"), t.TempDir(), t.Context()
	s.succeeds("split", "p/m")
	lease := s.grantAs(7, 1000)
	s.does(s.kv.Put(ctx, "p/leased", "saved", lease))
	s.put("p/plain", "saved")
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	interruptAt(s, new(relay), `"prolong"`, fromDirectory(dir, "p/", ""))
	s.interrupt(fromDirectory(dir, "p/", ""))
	for i, op := range []clientv3.Op{
		clientv3.OpGet("p/plain"), clientv3.OpGet("", clientv3.WithFromKey(), clientv3.WithCountOnly()),
		clientv3.OpPut("p/plain", "new"), clientv3.OpPut("p/new", "new"), clientv3.OpPut("p/leased", "new", lease),
		clientv3.OpDelete("p/leased"), clientv3.OpDelete("p/", clientv3.WithPrefix()),
		clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpDelete("p/leased", clientv3.WithFromKey()), clientv3.OpPut("p/leased", "new")}, nil),
		clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(clientv3.Version("p/plain"), ">", -1)}, []clientv3.Op{clientv3.OpPut("a", "")}, nil),
	} {
		if _, err := s.kv.Do(ctx, op); err == nil || !strings.Contains(err.Error(), "shapeshift restores") {
			t.Errorf("request %d gave %v", i, err)
		}
	}
	s.says(`"p/"`, "restores")
	s.refuses("shapeshift restores", "restore", "--from", dir, "--prefix", "p/pl")
	s.revokeAmid(7)
	s.compact()
	s.succeeds("restore", "--from", dir, "--prefix", "p/")
	s.settles(1, map[string]string{"compacted": "", "p/leased": "saved", "p/plain": "saved"})
}

func TestAnOperatorSeesAndAbandonsAnUnfinishedRestore(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a b c"), t.TempDir()
	s.succeeds("split", "p/\\xff/3")
	s.fill("p/\xff/", "saved")
	saved := s.saveTo(dir, false, quiet)
	s.clear("")
	s.put("q", "live")
	s.says("no restore is unfinished", "restores")
	s.interrupt(fromDirectory(dir, "p/\xff", ""))
	s.says(`"p/\xff"`, "restores")
	s.says(fmt.Sprint(saved.Cluster, "  ", saved.Revision), "restores")
	s.refuses("no restore of exactly the prefix", "restore", "--abandon")
	s.refuses("takes no backup", "restore", "--abandon", "--from", dir)
	s.says("has been abandoned", "restore", "--abandon", "--prefix", `p/\xff`)
	s.put("p/\xff/own", "live")
	s.has(map[string]string{"p/\xff/own": "live", "q": "live"})
	labtest.Eventually(t, timeout, "it is no longer listed", func() bool {
		all, err := backup.Unfinished(t.Context(), s.admin)
		return err == nil && len(all) == 0
	})

	s.clear("p/")
	interruptAt(s, new(relay), `:null,"unfinished `, fromDirectory(dir, "p/", "")) // which drops the claim
	s.says("has been finished", "restore", "--abandon", "--prefix", "p/")
	if got := len(s.contents(0)); got != 501 {
		t.Errorf("a restore that had opened its keys has left %d", got)
	}
}

// A lease's index still names a key that a client has deleted.
func TestAnUnfinishedRestoreDelaysNoLeaseThatOnceHadItsKeys(t *testing.T) {
	t.Parallel()
	s, dir, ctx := start(t, "a"), t.TempDir(), t.Context()
	lease := s.grantAs(7, 1000)
	s.does(s.kv.Put(ctx, "p/leased", "saved", lease))
	s.does(s.kv.Put(ctx, "lock", "", lease))
	s.put("p/plain", "saved")
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	s.interrupt(fromDirectory(dir, "p/", ""))
	soon, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	if s.does(s.kv.Revoke(soon, 7)); len(s.records("lock", 0)) > 0 {
		t.Error("the lock has outlasted its lease")
	}
	s.succeeds("restore", "--from", dir, "--prefix", "p/")
	s.has(map[string]string{"p/leased": "saved", "p/plain": "saved"})
}

func TestARunningRestoreStopsOnceItIsAbandoned(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	s.fill("p/", "saved")
	s.saveTo(dir, false, quiet)
	s.clear("")
	_, err := backup.Restore(t.Context(), s.admin, fromDirectory(dir, "p/", ""), at("restoring", func() {
		if _, err := backup.Abandon(t.Context(), s.admin, "p/"); err != nil {
			t.Error(err)
		}
	}))
	if s.has(nil); err == nil || !strings.Contains(err.Error(), "abandoned") {
		t.Errorf("the restore ended with %v", err)
	}
}

func TestAResumedRestoreLoadsOnlyWhatIsLeft(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	dir := t.TempDir()
	s.put("p/plain", "saved")
	s.does(s.kv.Put(t.Context(), "p/leased", "saved", s.grantAs(7, 1000)))
	s.saveTo(dir, false, quiet)
	want, o := s.contents(0), fromDirectory(dir, "p/", "")
	s.clear("")
	interruptAt(s, network, `"prolong"`, o)
	var again atomic.Int64
	network.setMeddle(func(_ string, request []byte, send func() error) error {
		if isLoad(request) && !isLeasedLoad(request) {
			again.Add(1)
		}
		return send()
	})
	s.does(backup.Restore(t.Context(), network.relayAdmin(s), o, quiet))
	if s.has(want); again.Load() > 0 {
		t.Errorf("%d pages were loaded again", again.Load())
	}
}

// The restore waits for longer than the leases' TTL, and than the nodes take to start the leases of one that was given up.
func TestALockKeepsItsHolderAndItsWaitersThroughALongRestore(t *testing.T) {
	t.Parallel()
	source, target, dir, ctx := start(t, "a"), start(t, "a"), t.TempDir(), t.Context()
	const seconds = 10
	var sessions []*concurrency.Session
	for _, id := range []int64{9, 7, 8} {
		source.does(source.kv.Put(ctx, fmt.Sprint("lock/", id), "", source.grantAs(id, seconds)))
		source.does(source.kv.KeepAlive(ctx, clientv3.LeaseID(id)))
	}
	source.saveTo(dir, false, quiet)
	target.interrupt(fromDirectory(dir, "", ""))
	time.Sleep(2 * seconds * time.Second)
	target.succeeds("restore", "--from", dir)
	for _, id := range []clientv3.LeaseID{9, 7, 8} {
		session, err := concurrency.NewSession(target.kv, concurrency.WithLease(id), concurrency.WithContext(ctx))
		must(t, err)
		sessions = append(sessions, session)
	}
	if queue, _ := target.queue("lock/"); fmt.Sprint(queue) != "[lock/9 lock/7 lock/8]" {
		t.Fatalf("the queue is %v", queue)
	}
	if err := concurrency.NewMutex(sessions[2], "lock").TryLock(ctx); !errors.Is(err, concurrency.ErrLocked) {
		t.Errorf("a waiter got %v", err)
	}
	for _, session := range sessions[:2] {
		soon, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		mutex := concurrency.NewMutex(session, "lock")
		must(t, mutex.TryLock(soon))
		must(t, mutex.Unlock(soon))
	}
}

func TestAnIncrementalBackupHasTheKeysThatARestoreLoaded(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	for i := range 40 { // more than one piece holds
		s.put(fmt.Sprint("p/", i), strings.Repeat("v", 1<<20))
	}
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	s.succeeds("restore", "--from", dir, "--prefix", "p/")
	s.clear("p/7")
	s.saveTo(dir, true, quiet)
	want := s.contents(0)
	s.clear("")
	s.succeeds("restore", "--from", dir)
	s.has(want)
}

func TestAMomentAmidARestoreHasNoneOfItsKeys(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	s.succeeds("split", "p/b")
	for _, key := range []string{"p/a", "p/b", "p/c", "q"} {
		s.put(key, "saved")
	}
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	s.succeeds("restore", "--from", dir, "--prefix", "p/")
	amid, after := fmt.Sprint(s.records("p/b", 0)["p/b"].ModRevision), fmt.Sprint(s.put("q", "later"))
	s.saveTo(dir, true, quiet)

	s.clear("")
	s.refuses("were being restored then", "restore", "--from", dir, "--as-of", amid)
	s.has(map[string]string{"q": "saved"})
	s.clear("")
	s.succeeds("restore", "--from", dir, "--as-of", amid, "--prefix", "q")
	s.succeeds("restore", "--from", dir, "--as-of", after, "--prefix", "p/")
	s.has(map[string]string{"p/a": "saved", "p/b": "saved", "p/c": "saved", "q": "saved"})
}
