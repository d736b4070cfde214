package backup_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestASecondPrefixFromAnotherClusterRevivesNoLease(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-second-prefix-revives-lease.md", `the revoked lease is back`) {
		return
	}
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
	if knownbug.Fails(t, "bug-restore-rewrites-deleted-key.md", `the deleted key is back`) {
		return
	}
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
