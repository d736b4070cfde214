package mvcc

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestAFailedSyncOfABlobFileEndsWithOneLine(t *testing.T) {
	const child = "MVCC_TEST_FAIL_BLOBS"
	if os.Getenv(child) == "" {
		command := exec.Command(os.Args[0], "-test.run", t.Name())
		command.Env = append(os.Environ(), child+"=1")
		output, _ := command.CombinedOutput()
		line := string(output)
		if command.ProcessState.ExitCode() != 1 || strings.Count(line, "\n") != 1 || !strings.Contains(line, "free space") {
			t.Fatalf("%v: %.300s", command.ProcessState, line)
		}
		return
	}
	failing := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, ".blob") {
			return syscall.EIO
		}
		return nil
	})
	s, err := Open("store", Options{FS: errorfs.Wrap(vfs.NewMem(), failing), Small: true})
	if err == nil {
		err = s.Put(kv.Record{Key: "k", Value: make([]byte, 2*separateBytes), Modified: 1, Created: 1, Version: 1})
	}
	if err == nil {
		err = s.Flush()
	}
	t.Fatal("the process goes on, after", err)
}
