package operating_test

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func TestAMemberServesNoOtherClusterThanItHasNoted(t *testing.T) {
	t.Parallel()
	if knownbug.Fails(t, "bug-earlier-cluster-under-mount.md", `it has started in the earlier cluster`) {
		return
	}
	dir, earlier := t.TempDir(), t.TempDir()
	startFounder(t, earlier, "a").end(syscall.SIGKILL)
	startFounder(t, dir, "a").end(syscall.SIGKILL)
	must(t, os.RemoveAll(filepath.Join(dir, "a")))
	must(t, os.Rename(filepath.Join(earlier, "a"), filepath.Join(dir, "a")))
	a := startNode(t, dir, "a", "--join", "127.0.0.1:0")
	eventually(t, func() error {
		if log := a.log(); !strings.Contains(log, "msg=started") && !strings.Contains(log, "but last held") {
			return os.ErrDeadlineExceeded
		}
		return nil
	})
	if strings.Contains(a.log(), "msg=started") {
		t.Error("it has started in the earlier cluster")
	}
}
