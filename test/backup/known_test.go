package backup_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestARestoreUndoesNoDeletionWhoseHistoryHasGone(t *testing.T) {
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
	s.compact()
	if _, err := s.cli("restore", "--from", dir, "--prefix", "p/"); s.records("p/", 0)["p/key"] != nil {
		t.Errorf("the deleted key is back, and the restore ended with %v", err)
	}
}
