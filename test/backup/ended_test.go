package backup_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
)

// These tests are of leases that end during a restore, or between two.

func (s store) compact() {
	s.t.Helper()
	s.does(s.kv.Compact(s.t.Context(), s.put("compacted", ""), clientv3.WithCompactPhysical()))
}

func TestASecondPrefixFromAnotherClusterRevivesNoLease(t *testing.T) {
	t.Parallel()
	source, target, dir, ctx := start(t, "a"), start(t, "a"), t.TempDir(), t.Context()
	shared := source.grantAs(7, 1000)
	source.does(source.kv.Put(ctx, "a/lock", "", shared))
	source.does(source.kv.Put(ctx, "b/key", "", shared))
	source.does(source.kv.Put(ctx, "b/lock", "", source.grantAs(8, 1000)))
	source.saveTo(dir, false, quiet)
	target.succeeds("restore", "--from", dir, "--prefix", "a/")
	target.does(target.kv.Revoke(ctx, 7))
	target.succeeds("restore", "--from", dir, "--prefix", "b/")
	if id := target.records("b/", 0)["b/lock"].Lease; id != 8 {
		t.Fatalf("a lease that is new to the cluster has the ID %d", id)
	}
	if lease := target.timeToLive(7); lease.TTL != -1 {
		t.Errorf("the revoked lease is back, with %d s", lease.TTL)
	}
}

func TestARestoreUndoesNoDeletionOfAKeyWhoseLeaseEnds(t *testing.T) {
	t.Parallel()
	s, dir, ctx := start(t, "a"), t.TempDir(), t.Context()
	s.does(s.kv.Put(ctx, "p/key", "saved", s.grantAs(7, 1000)))
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	s.interrupt(fromDirectory(dir, "p/", ""))
	s.does(s.kv.Delete(ctx, "p/key"))
	s.does(s.kv.Revoke(ctx, 7))
	if _, err := s.cli("restore", "--from", dir, "--prefix", "p/"); s.records("p/", 0)["p/key"] != nil {
		t.Errorf("the deleted key is back, and the restore ended with %v", err)
	}
}

func TestADeletionThatARestoreHasSeenIsKeptWithoutTheHistory(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, "a b c"), t.Context()
	s.succeeds("split", "q")
	lease := s.grantAs(7, 1000)
	s.does(s.kv.Put(ctx, "p/a", "saved", lease))
	s.does(s.kv.Put(ctx, "p/key", "saved", lease))
	o := backup.RestoreOptions{File: s.save(), Prefix: "p/"}
	s.clear("p/")
	s.interrupt(o)
	s.compact()
	s.does(s.kv.Delete(ctx, "p/key"))
	s.does(s.kv.Revoke(ctx, 7))
	for range 2 {
		s.does(o.File.Seek(0, 0))
		_, err := backup.Restore(ctx, s.admin, o, quiet)
		if back := s.records("p/", 0)["p/key"]; back != nil || err == nil || !strings.Contains(err.Error(), "it deleted") {
			t.Fatalf("the deleted key is %v, and the restore ended with %v", back, err)
		}
		s.compact()
	}
}

func TestAPrefixGivesNoKeyToALaterLeaseWithTheSameID(t *testing.T) {
	t.Parallel()
	source, other, dir, ctx := start(t, "a"), start(t, "a"), t.TempDir(), t.Context()
	source.does(source.kv.Put(ctx, "p/lock", "", source.grantAs(7, 1000)))
	source.saveTo(dir, false, quiet)
	for first, s := range map[string]store{"": source, "p/": other} {
		s.clear("")
		s.succeeds("restore", "--from", dir, "--prefix", first)
		s.does(s.kv.Revoke(ctx, 7))
		s.grantAs(7, 1000)
		if s.succeeds("restore", "--from", dir, "--prefix", "p/"); s.records("p/", 0)["p/lock"].Lease == 7 {
			t.Errorf("after a restore of %q, the key has the later lease", first)
		}
	}
}

func TestARestoreWhoseLeasesKeepEndingSucceedsOnlyWithItsKeys(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	through, dir := network.relayAdmin(s), t.TempDir()
	s.does(s.kv.Put(t.Context(), "p/leased", "saved", s.grantAs(7, 1000)))
	s.put("p/plain", "saved")
	s.saveTo(dir, false, quiet)
	revokingBefore := func(step string) error {
		s.clear("")
		var revoked atomic.Int64
		network.setMeddle(func(_ string, request []byte, send func() error) error {
			if bytes.Contains(request, []byte(step)) && revoked.Add(1) <= 5 {
				found, err := s.kv.Get(context.Background(), "p/leased")
				if err == nil && found.Count > 0 {
					_, err = s.kv.Revoke(context.Background(), clientv3.LeaseID(found.Kvs[0].Lease))
				}
				if err != nil {
					t.Error(err)
				}
			}
			return send()
		})
		_, err := backup.Restore(t.Context(), through, fromDirectory(dir, "p/", ""), quiet)
		return err
	}
	must(t, revokingBefore(`"granted"`)) // the first look at the leases after each count
	s.has(map[string]string{"p/leased": "saved", "p/plain": "saved"})
	if err := revokingBefore(`"restart"`); !errors.Is(err, backup.ErrLeasesEnded) {
		t.Errorf("a restore that lost a key ended with %v", err)
	}
	s.has(map[string]string{"p/plain": "saved"})
}

func TestARestoreUndoesNoDeletionWhoseHistoryHasGone(t *testing.T) {
	t.Parallel()
	s, dir, ctx := start(t, "a"), t.TempDir(), t.Context()
	s.does(s.kv.Put(ctx, "p/key", "saved", s.grantAs(7, 1000)))
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	s.interrupt(fromDirectory(dir, "p/", ""))
	s.does(s.kv.Delete(ctx, "p/key"))
	s.does(s.kv.Revoke(ctx, 7))
	s.compact()
	if _, err := s.cli("restore", "--from", dir, "--prefix", "p/"); s.records("p/", 0)["p/key"] != nil {
		t.Errorf("the deleted key is back, and the restore ended with %v", err)
	}
}

// interruptAt runs a restore until it asks for a step, which is not taken.
func interruptAt(s store, network *relay, step string, o backup.RestoreOptions) {
	s.t.Helper()
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	network.setMeddle(func(_ string, request []byte, send func() error) error {
		if bytes.Contains(request, []byte(step)) {
			cancel()
			return context.Canceled
		}
		return send()
	})
	if _, err := backup.Restore(ctx, network.relayAdmin(s), o, quiet); err == nil || ctx.Err() == nil {
		s.t.Fatalf("the restore ended with %v", err)
	}
}

func TestARestoreThatLeavesKeysOutEndsAndSaysSo(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	dir, ctx := t.TempDir(), t.Context()
	s.does(s.kv.Put(ctx, "p/ended", "saved", s.grantAs(7, 1000)))
	s.does(s.kv.Put(ctx, "p/leased", "saved", s.grantAs(8, 1000)))
	s.put("p/plain", "saved")
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	o := fromDirectory(dir, "p/", "")
	s.interrupt(o)
	s.does(s.kv.Delete(ctx, "p/ended")) // so that it gets no grave
	s.does(s.kv.Revoke(ctx, 7))
	s.compact()
	interruptAt(s, network, `"restart"`, o)
	if _, err := backup.Restore(ctx, s.admin, o, quiet); !errors.Is(err, backup.ErrLeasesEnded) {
		t.Errorf("the restore ended with %v", err)
	}
	s.has(map[string]string{"compacted": "", "p/leased": "saved", "p/plain": "saved"})
}

func TestTheHistoryThatARestoreHidesCostsItNoKey(t *testing.T) {
	t.Parallel()
	s, network := startBehindRelay(t)
	dir, ctx := t.TempDir(), t.Context()
	s.does(s.kv.Put(ctx, "leased", "saved", s.grantAs(7, 1000)))
	s.saveTo(dir, false, quiet)
	o := fromDirectory(dir, "", "")
	for _, interrupt := range []func(){func() { s.interrupt(o) }, func() { interruptAt(s, network, `"restart"`, o) }} {
		s.clear("")
		interrupt()
		s.does(s.kv.Revoke(ctx, 7))
		s.does(backup.Restore(ctx, s.admin, o, quiet))
		s.has(map[string]string{"leased": "saved"})
	}
}

func TestARestoreBringsBackNoValueThatAClientReplaced(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, "a"), t.Context()
	for _, lease := range []clientv3.LeaseID{0, 7} {
		dir := t.TempDir()
		s.does(s.kv.Put(ctx, "p/key", "saved", s.grantAs(7, 1000)))
		s.saveTo(dir, false, quiet)
		s.clear("p/")
		s.interrupt(fromDirectory(dir, "p/", ""))
		if s.does(s.kv.Put(ctx, "p/key", "new", clientv3.WithLease(lease))); lease == 0 {
			s.does(s.kv.Delete(ctx, "p/key"))
		}
		s.does(s.kv.Revoke(ctx, 7))
		if _, err := s.cli("restore", "--from", dir, "--prefix", "p/"); err == nil || s.records("p/", 0)["p/key"] != nil {
			t.Errorf("after a put with the lease %d, the restore ended with %v, and left %v", lease, err, s.contents(0))
		}
		s.clear("p/")
	}
}

func TestAMomentAmidTheEndOfALargeLeaseDoesNotReviveIt(t *testing.T) {
	t.Parallel()
	const count = 300 // of keys that are too long for one transaction to delete them all
	s, dir, ctx := start(t, "a"), t.TempDir(), t.Context()
	lease := s.grantAs(7, 1000)
	for i := range count {
		s.does(s.kv.Put(ctx, fmt.Sprintf("%08000d", i), "", lease))
	}
	full := s.saveTo(dir, false, quiet)
	s.does(s.kv.Revoke(ctx, 7))
	first := <-s.kv.Watch(ctx, fmt.Sprintf("%08000d", 0)[:7000], clientv3.WithPrefix(), clientv3.WithRev(full.Revision+1))
	must(t, first.Err())
	s.saveTo(dir, true, quiet)
	s.succeeds("restore", "--from", dir, "--as-of", fmt.Sprint(first.Events[0].Kv.ModRevision))
	if left := len(s.contents(0)); left < count && s.timeToLive(7).TTL > 0 {
		t.Errorf("the lease is alive, with %d of its %d keys", left, count)
	} else if left == 0 || left == count {
		t.Errorf("%d keys were restored, want only some", left)
	}
}

func TestARestoreUndoesNoDeletionOfAKeyThatWasMadeAnew(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, "a"), t.Context()
	for _, compacts := range []bool{false, true} {
		for _, lease := range []clientv3.LeaseID{0, 7} {
			dir := t.TempDir()
			s.put("p/a", "") // so that the page's guard is before the range that is deleted
			s.does(s.kv.Put(ctx, "p/z", "saved", s.grantAs(7, 1000)))
			s.saveTo(dir, false, quiet)
			s.clear("p/")
			s.interrupt(fromDirectory(dir, "p/", ""))
			anew := clientv3.OpPut("p/z", "new", clientv3.WithLease(lease))
			if s.does(s.kv.Txn(ctx).Then(clientv3.OpDelete("p/z", clientv3.WithFromKey()), anew).Commit()); lease == 0 {
				s.does(s.kv.Delete(ctx, "p/z"))
			}
			if s.does(s.kv.Revoke(ctx, 7)); compacts {
				s.compact()
			}
			if _, err := s.cli("restore", "--from", dir, "--prefix", "p/"); err == nil || s.records("p/", 0)["p/z"] != nil {
				t.Errorf("after a put with the lease %d, the restore ended with %v, and left %v", lease, err, s.contents(0))
			}
			s.clear("p/")
		}
	}
}

func TestARestoreResumesWithAllItsKeysAfterItsHistoryHasGone(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, "a"), t.Context()
	for _, fromFile := range []bool{false, true} {
		dir, lease := t.TempDir(), s.grantAs(7, 1000)
		s.does(s.kv.Put(ctx, "p/a", "saved", lease))
		s.does(s.kv.Put(ctx, "p/"+strings.Repeat("z", 1000), "saved", lease))
		s.put("compacted", "")
		s.saveTo(dir, false, quiet)
		o, want := fromDirectory(dir, "p/", ""), s.contents(0)
		if fromFile {
			o = backup.RestoreOptions{File: s.save(), Prefix: "p/"}
		}
		s.clear("p/")
		for range 2 {
			if s.interrupt(o); fromFile {
				s.does(o.File.Seek(0, 0))
			}
			written := s.records("p/", 0)["p/a"]
			if written == nil {
				t.Fatal("the key was not written again")
			}
			s.does(s.kv.Revoke(ctx, clientv3.LeaseID(written.Lease)))
			s.compact()
		}
		s.does(backup.Restore(ctx, s.admin, o, quiet))
		s.has(want)
		s.clear("p/")
	}
}

func TestTheEndOfAKeysFirstLeaseExcusesNoLaterDeletion(t *testing.T) {
	t.Parallel()
	s, dir, ctx := start(t, "a"), t.TempDir(), t.Context()
	s.does(s.kv.Put(ctx, "p/key", "saved", s.grantAs(7, 1000)))
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	s.interrupt(fromDirectory(dir, "p/", ""))
	s.does(s.kv.Revoke(ctx, 7))
	s.interrupt(fromDirectory(dir, "p/", ""))
	second := clientv3.LeaseID(s.records("p/", 0)["p/key"].Lease)
	s.does(s.kv.Delete(ctx, "p/key"))
	s.does(s.kv.Revoke(ctx, second))
	s.compact()
	if _, err := s.cli("restore", "--from", dir, "--prefix", "p/"); err == nil || s.records("p/", 0)["p/key"] != nil {
		t.Errorf("the restore ended with %v, and left %v", err, s.contents(0))
	}
}

func TestAKeyThatAClientCreatesAndDeletesIsNotWrittenAgain(t *testing.T) {
	t.Parallel()
	s, ctx := start(t, "a"), t.Context()
	for key, inBackup := range map[string]bool{"p/a": true, "p/own": false} {
		dir, lease := t.TempDir(), s.grantAs(7, 1000)
		s.does(s.kv.Put(ctx, "p/a", "saved", lease))
		s.does(s.kv.Put(ctx, "p/z", "saved", lease))
		s.saveTo(dir, false, quiet)
		s.clear("p/")
		s.interrupt(fromDirectory(dir, "p/", ""))
		s.does(s.kv.Revoke(ctx, 7))
		s.put(key, "new")
		s.does(s.kv.Delete(ctx, key))
		if _, err := s.cli("restore", "--from", dir, "--prefix", "p/"); (err != nil) != inBackup || s.records("p/", 0)[key] != nil {
			t.Errorf("after %s was deleted, the restore ended with %v, and left %v", key, err, s.contents(0))
		}
		s.clear("p/")
	}
}
