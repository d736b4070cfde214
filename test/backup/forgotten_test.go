package backup_test

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

// These tests are of what a restore cannot know once the history since its start has gone.

// resumeWithoutHistory interrupts the restore of p/a and p/z, and ends their lease.
func (s store) resumeWithoutHistory(meanwhile func()) error {
	ctx, dir, lease := s.t.Context(), s.t.TempDir(), s.grantAs(7, 1000)
	s.does(s.kv.Put(ctx, "p/a", "saved", lease))
	s.does(s.kv.Put(ctx, "p/z", "saved", lease))
	s.saveTo(dir, false, quiet)
	s.clear("p/")
	s.interrupt(fromDirectory(dir, "p/", ""))
	s.does(s.kv.Revoke(ctx, 7))
	meanwhile()
	s.put("compacted", "")
	s.compact()
	_, err := s.cli("restore", "--from", dir, "--prefix", "p/")
	return err
}

func TestAKeyThatAClientCreatesAndDeletesStaysAwayWithoutTheHistory(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-restore-rewrites-deleted-key.md", `the deleted key is back`) {
		return
	}
	s := start(t, "a")
	err := s.resumeWithoutHistory(func() {
		s.put("p/a", "new")
		s.does(s.kv.Delete(t.Context(), "p/a"))
	})
	if s.records("p/", 0)["p/a"] != nil {
		t.Errorf("the deleted key is back (%v)", err)
	}
}

func TestARestoreResumesWithItsConfinedKeysWithoutTheHistory(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-restore-rewrites-deleted-key.md", `the confined keys were left out`) {
		return
	}
	s := start(t, "a")
	s.succeeds("policy", "set", "--prefix", "p/", "--sites", "a")
	if err := s.resumeWithoutHistory(func() {}); len(s.records("p/", 0)) != 2 {
		t.Errorf("the confined keys were left out (%v)", err)
	}
}
