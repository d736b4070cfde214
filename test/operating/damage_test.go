package operating_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// garble inverts some bytes of every file that matches, at an offset chosen from its size.
func garble(t *testing.T, pattern string, offset func(size int) int) {
	t.Helper()
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no file is %s: %v", pattern, err)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(t, err)
		for i := offset(len(data)); i < min(len(data), offset(len(data))+8); i++ {
			data[i] ^= 0xff
		}
		must(t, os.WriteFile(path, data, 0o600))
	}
}

func TestADamagedFileStopsOnlyItsNode(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]struct {
		files  string
		offset func(size int) int
	}{
		"the log":          {"log/*", func(int) int { return 100 }},
		"a table's data":   {"store/*.sst", func(size int) int { return size / 2 }},
		"a table's footer": {"store/*.sst", func(size int) int { return size - 8 }},
		"the manifest":     {"store/MANIFEST-*", func(int) int { return 20 }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			a, b, c := threeByHand(t, dir)
			mustCLI(t, "pin", "--admin", a.admin, "--prefix", "", "--protocol", "rowaa", "--leader", "a")
			values := map[string]string{}
			through := dial(t, c.client, nil)
			for i := range 50 {
				key := fmt.Sprint("key", i)
				values[key] = noise(4000)
				through.put(key, values[key])
			}
			c.end(syscall.SIGTERM) // which flushes the store
			garble(t, filepath.Join(dir, "c", "current", damage.files), damage.offset)

			flags := []string{"--name", "c", "--site", "c", "--listen-peer", c.peer, "--join", a.peer}
			c = start(t, filepath.Join(dir, "c"), append(flags, "--listen-client", c.client)...)
			readUntilExit(t, c, through, values)
			c.fails("is damaged")
			c.fails("aside and start the node with --join")

			values["later"] = "while it was down"
			dial(t, a.client, nil).put("later", values["later"])
			dial(t, b.client, nil).expect("later", values["later"])

			must(t, os.RemoveAll(filepath.Join(dir, "c")))
			c = start(t, filepath.Join(dir, "c"), flags...).serving()
			settled(t, a.admin, "a", "b", "c")
			a.end(syscall.SIGKILL) // so that the new replica has to vote
			through = dial(t, c.client, nil)
			for key, value := range values {
				through.expect(key, value)
			}
		})
	}
}

// readUntilExit keeps a node reading, as damage to a table is found only then. No answer may be wrong.
func readUntilExit(t *testing.T, p *process, c client, values map[string]string) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	go func() {
		<-p.exited
		cancel()
	}()
	for ctx.Err() == nil {
		for key, value := range values {
			if got, err := c.Get(ctx, key); err == nil && (len(got.Kvs) != 1 || string(got.Kvs[0].Value) != value) {
				t.Fatalf("the damaged node says that %s is %.100v", key, got.Kvs)
			}
		}
	}
}

// noise does not compress, so that values fill most of a table.
func noise(length int) string {
	var text strings.Builder
	for text.Len() < length {
		text.WriteString(rand.Text())
	}
	return text.String()
}
