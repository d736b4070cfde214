package bucket

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestANewDirectorySuitsThoseWhoMayWriteInItsParent(t *testing.T) {
	for mode, want := range map[fs.FileMode]fs.FileMode{
		0o755: 0o700, 0o777: 0o777, 0o770 | fs.ModeSetgid: 0o770 | fs.ModeSetgid, 0o777 | fs.ModeSticky: 0o700,
	} {
		parent, owner := t.TempDir(), os.Geteuid()
		if owner == 0 && mode&fs.ModeSticky == 0 {
			owner = 12345 // the nodes' user
		}
		l := Location{Path: filepath.Join(parent, "year", "week")}
		if err := errors.Join(os.Chown(parent, owner, -1), os.Chmod(parent, mode), l.Create(), l.Create()); err != nil {
			t.Fatal(err)
		}
		info, err := os.Stat(l.Path)
		if err != nil {
			t.Fatal(err)
		}
		if got := int(info.Sys().(*syscall.Stat_t).Uid); info.Mode() != want|fs.ModeDir || got != owner {
			t.Errorf("below user %d's %v it is user %d's %v", owner, mode, got, info.Mode())
		}
	}
}
