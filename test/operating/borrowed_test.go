package operating_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Under heavy writes the values stay in the log's files, which the store keeps when the log has finished with them.
func TestHeavyWritesAreWrittenOnceAndOutlastTheLog(t *testing.T) {
	t.Parallel()
	dir, flags := t.TempDir(), []string{"--cache-mib", "256"}
	if disk, err := vfs.Default.GetDiskUsage(dir); err != nil || disk.TotalBytes < 32<<30 {
		t.Skip("a store borrows nothing on a disk of under 32 GiB")
	}
	const count, size = 200, 1 << 20
	data, filler := filepath.Join(dir, "data"), noise(size)
	p := start(t, data, flags...).serving()
	c, first := dial(t, p.client, nil), filesOf(t, data, "log/*.log")[0]
	for i := range count {
		c.put(fmt.Sprint(i), fmt.Sprint(i, filler))
	}
	eventually(t, func() error {
		if _, err := os.Stat(first); err == nil {
			return fmt.Errorf("the log still has %s", first)
		}
		return nil
	})
	p.end(syscall.SIGKILL)
	if kept := filesOf(t, data, "store/values/"+filepath.Base(first)); len(kept) != 1 {
		t.Fatal("the store has not kept the log's first file")
	}
	var again int64
	for _, blob := range filesOf(t, data, "store/*.blob") {
		info, err := os.Stat(blob)
		must(t, err)
		again += info.Size()
	}
	if again > count*size/2 {
		t.Errorf("%d MiB were written a second time", again>>20)
	}

	p = start(t, data, flags...).serving()
	c = dial(t, p.client, nil)
	for i := range count {
		got, err := c.Get(t.Context(), fmt.Sprint(i))
		must(t, err)
		if got.Count != 1 || string(got.Kvs[0].Value) != fmt.Sprint(i, filler) {
			t.Fatalf("key %d is lost or wrong", i)
		}
	}
	p.end(syscall.SIGTERM)
	must(t, os.Remove(filesOf(t, data, "store/values/*")[0]))
	start(t, data, flags...).fails("is damaged")
}
