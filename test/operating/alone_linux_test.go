package operating_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
	"github.com/shapeshift-kv/shapeshift/lab/labtest"
)

func TestAClustersOnlyMemberServesUnaidedAfterARestart(t *testing.T) {
	t.Parallel()
	if knownbug.MayFail(t, "bug-join-nodes-gone.md", `the only member waits for an operator`) {
		return
	}
	memory := labtest.RunDir(t)
	restartOnlyMember(t, memory, memory)
}

// The first machine has stayed up, so its restart token still matches its disk.
func TestTheOriginalOfAnOnlyMembersMovedDiskServesNothing(t *testing.T) {
	t.Parallel()
	f, c := leaveOnlyMember(t, labtest.RunDir(t))
	c.end(syscall.SIGTERM)

	other := newFleet(t, "c", "admin")
	must(t, os.CopyFS(filepath.Join(other.dir, "c"), os.DirFS(filepath.Join(f.dir, "c"))))
	moved := startNode(t, other.dir, "c", "--listen-peer", other.peers["c"], "--listen-admin", other.peers["admin"],
		"--join", f.peers["a"]+","+f.peers["b"], "--run-dir", labtest.RunDir(t))
	moved.logs("waiting to hear whether this disk is old")
	eventually(t, func() error {
		_, err := cli(t, "recover", "--admin", other.peers["admin"], "--yes")
		return err
	})
	dial(t, moved.serving().client, nil).put("key", "moved")

	original := c.again()
	eventually(t, func() error {
		if log := original.log(); strings.Contains(log, "msg=started") {
			t.Fatal("the original serves beside its copy")
		} else if !strings.Contains(log, "waiting to hear whether this disk is old") {
			return errors.New("it neither waits nor serves")
		}
		return nil
	})
}
