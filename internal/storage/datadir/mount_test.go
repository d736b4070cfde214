package datadir

import "testing"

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
