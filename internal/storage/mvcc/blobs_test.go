package mvcc

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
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

// Pebble's own report of damage is a panic in some places, and takes minutes for a large block.
func TestDamageToValuesIsFoundBeforePebbleFindsIt(t *testing.T) {
	t.Parallel()
	fs, source := vfs.NewMem(), openSmall(t, vfs.NewMem())
	fill(t, source, "ingested", 1, 1, 1<<20)
	store := openSmall(t, fs)
	copySpan(t, source, store, keys.Prefix("ingested"))
	var ingested string
	for name, data := range imageOf(t, fs) {
		if len(data) > 1<<20 {
			ingested = name
		}
	}
	fill(t, store, "large", 1, 1, 1<<20)
	fill(t, store, "small", 1, 1, 2*separateBytes)
	must(t, errors.Join(store.Flush(), store.Close()))
	image := imageOf(t, fs)
	blob := image.last(t, "*.blob")

	check := func(what string, fs vfs.FS, later func()) {
		store := openSmall(t, fs)
		later()
		err := store.Scan(everything, latest, func(_ kv.Record, value func() ([]byte, error)) bool {
			_, err := value()
			return err == nil
		})
		if !errors.Is(err, durable.ErrDamaged) || strings.Contains(err.Error(), "mismatch") {
			t.Fatalf("%s: got %v", what, err)
		}
		must(t, store.Close())
	}
	check("a large value in a table", image.with(ingested, flipped(image[ingested], 1<<19)).disk(t), func() {})
	check("a large value", image.with(blob, flipped(image[blob], 1<<19)).disk(t), func() {})
	for fromEnd := 1; fromEnd < 400; fromEnd += 9 { // the footer, the index and the small value
		spoilt := image.with(blob, flipped(image[blob], len(image[blob])-fromEnd))
		check(fmt.Sprint("byte ", fromEnd, " from the end"), spoilt.disk(t), func() {})
	}
	removed, emptied := image.disk(t), image.disk(t)
	check("removed while open", removed, func() { must(t, removed.Remove(blob)) })
	check("emptied while open", emptied, func() {
		file, err := emptied.Create(blob, vfs.WriteCategoryUnspecified)
		must(t, errors.Join(err, file.Close()))
	})
}
