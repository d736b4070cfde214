package operating_test

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// Values of 256 bytes or more, and so nearly all the bytes of a store, are in blob files.
func TestADamagedBlobFileStopsTheNodeWithOneLine(t *testing.T) {
	t.Parallel()
	for name, offset := range map[string]func(size int) int{
		"its footer":    func(size int) int { return size - 8 },
		"a large value": func(size int) int { return size / 2 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := filepath.Join(t.TempDir(), "data")
			p := start(t, data, "--cache-mib", "16").serving()
			dial(t, p.client, nil).put("key", noise(1400<<10))
			p.end(syscall.SIGTERM)
			blobs, err := filepath.Glob(filepath.Join(data, "current", "store", "*.blob"))
			must(t, err)
			content, err := os.ReadFile(blobs[0])
			must(t, err)
			content[offset(len(content))] ^= 1
			must(t, os.WriteFile(blobs[0], content, 0o600))

			p = start(t, data, "--cache-mib", "16").serving()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if _, err := dial(t, p.client, nil).Get(ctx, "key"); err == nil {
				t.Fatal("the damaged value was read")
			}
			p.fails("is damaged") // within a minute
		})
	}
}

func TestAShortOrMissingTableStopsTheNodeWithOneLine(t *testing.T) {
	t.Parallel()
	p, data, _ := startTwice(t)
	p.end(syscall.SIGTERM)
	for _, pattern := range []string{"store/*.blob", "store/*.sst"} {
		paths := filesOf(t, data, pattern)
		path := paths[len(paths)-1]
		whole, err := os.ReadFile(path)
		must(t, err)
		must(t, os.Truncate(path, int64(len(whole)-1)))
		start(t, data, smallStore...).fails("is damaged")
		must(t, os.Remove(path))
		start(t, data, smallStore...).fails("is damaged")
		must(t, os.WriteFile(path, whole, 0o600))
	}
}
