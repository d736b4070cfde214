package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestADirectoryThatIsBoundOntoItselfIsOnItsVolume(t *testing.T) {
	const table = `1 0 8:1 / / rw - ext4 /dev/sda1 rw
2 1 8:16 / /var/lib/shapeshift rw - xfs /dev/sdb rw
3 1 8:1 /var/lib/shapeshift /var/lib/shapeshift rw - ext4 /dev/sda1 rw
4 1 8:32 /shapeshift /mnt/shapeshift rw - xfs /dev/sdc rw
5 1 8:1 /volumes/7 /data rw - ext4 /dev/sda1 rw
`
	for id, want := range map[string]string{"1": "/", "2": "/var/lib/shapeshift", "3": "/", "4": "/mnt", "5": "/data", "6": ""} {
		if got := mountPointIn(table, id); got != want {
			t.Errorf("mount %s is at %q, want %q", id, got, want)
		}
	}
}

// A volume that is mounted just after the node has started does not hold the files that the node has open.
func TestTheMountPointIsThatOfTheFilesInUse(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	d, err := Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	was := d.MountPoint()
	if err := errors.Join(os.Rename(path, path+".hidden"), os.Symlink("/dev", path)); err != nil {
		t.Fatal(err)
	}
	if is := d.MountPoint(); is != was {
		t.Errorf("the files are on %q, and are said to be on %q", was, is)
	}
}
