package backup_test

import (
	"context"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// These tests are of the keys outside the prefix of an unfinished restore.

// besideARestore returns a store whose restore of p/ from dir has loaded its keys and stopped.
// One of those keys shares lease 7 with the key "lock".
func besideARestore(t *testing.T) (s store, dir string) {
	t.Helper()
	s, dir = start(t, "a"), t.TempDir()
	lease := s.grantAs(7, 1000)
	s.does(s.kv.Put(t.Context(), "p/leased", "saved", lease))
	s.does(s.kv.Put(t.Context(), "lock", "", lease))
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	interruptAt(s, new(relay), `"open"`, fromDirectory(dir, "p/", ""))
	return s, dir
}

func TestAnUnfinishedRestoreHoldsNoLockOutsideItsPrefix(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-beside-a-restore.md", `the lock has outlasted its lease`) {
		return
	}
	s, _ := besideARestore(t)
	if s.revokeAmid(7); len(s.records("lock", 0)) > 0 {
		t.Error("the lock has outlasted its lease")
	}
}

func TestAnUnfinishedRestoreHoldsUpNoEventOutsideItsPrefix(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-beside-a-restore.md", `the watch has not reported the put`) {
		return
	}
	s, dir := start(t, "a"), t.TempDir()
	s.put("p/key", "saved")
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	events := s.kv.Watch(ctx, "", clientv3.WithFromKey(), clientv3.WithRev(s.put("first", "")+1))
	interruptAt(s, new(relay), `"open"`, fromDirectory(dir, "p/", ""))
	s.put("q", "live")
	select {
	case batch := <-events:
		if len(batch.Events) != 1 || string(batch.Events[0].Kv.Key) != "q" {
			t.Errorf("the watch got %+v", batch)
		}
	case <-time.After(5 * time.Second):
		t.Error("the watch has not reported the put")
	}
}

func TestAnAbandonedRestoreBreaksNoChainOfBackups(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-beside-a-restore.md", `full backup`) {
		return
	}
	s, dir := besideARestore(t)
	s.succeeds("restore", "--abandon", "--prefix", "p/")
	s.succeeds("backup", "--to", dir, "--incremental")
}
