package datadir

import (
	"fmt"
	"os"
	"regexp"
	"strings"
)

var mountID = regexp.MustCompile(`(?m)^mnt_id:\s*(\d+)$`)

// MountPoint returns where the file system that holds the directory is mounted, or "" if the system does not say, as
// only Linux does. A directory whose volume has not been mounted is on another than usual.
func (d *Dir) MountPoint() string {
	dir, err := d.files.openFile(d.path, os.O_RDONLY, 0)
	if err != nil {
		return ""
	}
	defer dir.Close()
	info, _ := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", dir.Fd()))
	table, _ := os.ReadFile("/proc/self/mountinfo")
	if id := mountID.FindSubmatch(info); id != nil {
		return mountPointIn(string(table), string(id[1]))
	}
	return ""
}

// mountPointIn looks a mount up in a table such as /proc/self/mountinfo.
func mountPointIn(table, id string) string {
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		if len(fields) < 5 || fields[0] != id {
			continue
		}
		// systemd binds a service's directory onto itself, which says nothing of the volume that it is on.
		root, point := fields[3], fields[4]
		point = strings.TrimSuffix(point, root)
		if point == "" {
			return "/"
		}
		return point
	}
	return ""
}
