package operating_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// The smallest quota has a checkpoint after each MiB of log, where a large disk has one after 128.
var smallStore = []string{"--max-disk-mib", "64", "--cache-mib", "16"}

func filesOf(t *testing.T, data, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(data, "current", pattern))
	must(t, err)
	return paths
}

// checkpointNow writes enough for the log to be rotated, and waits until the old segment has been retired.
func checkpointNow(t *testing.T, c client, data string) {
	t.Helper()
	old := filesOf(t, data, "log/*.log")[0]
	c.put("filler", noise(1000<<10))
	eventually(t, func() error {
		if _, err := os.Stat(old); err != nil {
			return nil
		}
		c.put("filler", noise(8<<10))
		time.Sleep(500 * time.Millisecond)
		return errors.New("the old segment is still there")
	})
	time.Sleep(time.Second) // for any compaction
}

// imageOf returns the contents of every file below a directory.
func imageOf(t *testing.T, dir string) map[string]string {
	t.Helper()
	image := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = os.ReadFile(path)
			image[path] = string(content)
		}
		return err
	}))
	return image
}

// stopsOrHas starts a node whose files have been damaged. It must stop, say so and change nothing, or else have
// all the values.
func stopsOrHas(t *testing.T, data string, values map[string]string) {
	t.Helper()
	before := imageOf(t, data)
	p := start(t, data, smallStore...)
	defer p.end(syscall.SIGKILL)
	for !startedLine.MatchString(p.log()) {
		select {
		case <-p.exited:
			p.fails("is damaged")
			p.fails("restore a backup")
			if !maps.Equal(imageOf(t, data), before) {
				t.Fatal("the node has changed the only copy of its data")
			}
			return
		case <-time.After(20 * time.Millisecond):
		}
		if strings.Contains(p.log(), "msg=started") && !startedLine.MatchString(p.log()) {
			time.Sleep(5 * time.Second)
			if !startedLine.MatchString(p.log()) {
				t.Fatal("the node neither serves nor stops")
			}
		}
	}
	c, wrong := dial(t, p.serving().client, nil), 0
	for key, value := range values {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		got, err := c.Get(ctx, key)
		cancel()
		if err != nil {
			t.Fatalf("the node is running, and a read gets %v", err)
		}
		if len(got.Kvs) != 1 || string(got.Kvs[0].Value) != value {
			wrong++
		}
	}
	if wrong > 0 {
		t.Errorf("the node serves, and %d of %d acknowledged writes are gone", wrong, len(values))
	}
}

func putAll(c client, value string) map[string]string {
	values := map[string]string{}
	for i := range 10 {
		values[fmt.Sprint("key", i)] = value
		c.put(fmt.Sprint("key", i), value)
	}
	return values
}

// Pebble takes any bad record of its manifest for the end of it, and deletes the tables that the later ones name.
func TestADamagedManifestLosesNothingSilently(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, data, manifest string, before int){
		"one bit": func(t *testing.T, _, manifest string, before int) {
			content, err := os.ReadFile(manifest)
			must(t, err)
			content[before+20] ^= 1
			must(t, os.WriteFile(manifest, content, 0o600))
		},
		"no marker": func(t *testing.T, data, _ string, _ int) {
			must(t, os.Remove(filesOf(t, data, "store/marker.manifest.*")[0]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := filepath.Join(t.TempDir(), "data")
			p := start(t, data, smallStore...).serving()
			c := dial(t, p.client, nil)
			putAll(c, "old")
			checkpointNow(t, c, data)
			manifests := filesOf(t, data, "store/MANIFEST-*")
			manifest := manifests[len(manifests)-1]
			before, err := os.Stat(manifest)
			must(t, err)
			values := putAll(c, "new")
			checkpointNow(t, c, data)
			p.end(syscall.SIGTERM)

			damage(t, data, manifest, int(before.Size()))
			tables := append(filesOf(t, data, "store/*.sst"), filesOf(t, data, "store/*.blob")...)
			stopsOrHas(t, data, values)
			for _, table := range tables {
				if _, err := os.Stat(table); err != nil {
					t.Fatalf("a sound table has been deleted: %v", err)
				}
			}
		})
	}
}

func TestALogThatHasLostItsEndLosesNothingSilently(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(segment string) error{
		"emptied":                func(segment string) error { return os.Truncate(segment, 0) },
		"missing":                os.Remove,
		"cut to its first block": func(segment string) error { return os.Truncate(segment, 4096) },
		"its last block reads as zeros": func(segment string) error {
			content, err := os.ReadFile(segment)
			block := bytes.LastIndex(content, []byte("acknowledged")) &^ 4095
			clear(content[block : block+4096])
			return errors.Join(err, os.WriteFile(segment, content, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			data := filepath.Join(t.TempDir(), "data")
			p := start(t, data, smallStore...).serving()
			c := dial(t, p.client, nil)
			checkpointNow(t, c, data)
			c.put("filler", noise(8<<10)) // so that the last block is not the first
			values := putAll(c, "acknowledged")
			time.Sleep(300 * time.Millisecond) // a few more batches are synced behind them
			p.end(syscall.SIGKILL)

			segment := filesOf(t, data, "log/*.log")[0]
			whole, err := os.ReadFile(segment)
			must(t, errors.Join(err, damage(segment)))
			stopsOrHas(t, data, values)

			must(t, os.WriteFile(segment, whole, 0o600))
			c = dial(t, start(t, data, smallStore...).serving().client, nil)
			for key, value := range values {
				c.expect(key, value)
			}
		})
	}
}

// startTwice returns a store of one node with some values in its tables, and the rest only in its log.
func startTwice(t *testing.T) (p *process, data string, values map[string]string) {
	data, values = filepath.Join(t.TempDir(), "data"), map[string]string{}
	for run := range 2 {
		if run > 0 {
			p.end(syscall.SIGTERM)
		}
		p = start(t, data, smallStore...).serving()
		c := dial(t, p.client, nil)
		for i := range 20 {
			key := fmt.Sprint("key", run, "/", i)
			values[key] = noise(400)
			c.put(key, values[key])
		}
	}
	return p, data, values
}

// No time passes between the last acknowledgement and the end of the process.
func TestATruncatedLogLosesNothingSilently(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			p, data, values := startTwice(t)
			p.end(signal)
			segment := filesOf(t, data, "log/*.log")[0]
			content, err := os.ReadFile(segment)
			must(t, err)
			last := bytes.LastIndex(content, []byte(values["key1/19"]))
			for _, length := range []int{last, last / 2, 0} {
				must(t, os.Truncate(segment, int64(length)))
				stopsOrHas(t, data, values)
			}
			must(t, os.Remove(segment)) // which leaves its directory empty
			stopsOrHas(t, data, values)
		})
	}
}

func TestAStoreThatHasLostItsMarkerKeepsItsTables(t *testing.T) {
	t.Parallel()
	p, data, values := startTwice(t)
	p.end(syscall.SIGTERM)
	must(t, os.Remove(filesOf(t, data, "store/marker.manifest.*")[0]))
	stopsOrHas(t, data, values)
}

func TestTheAdviceForDamageSparesTheOnlyCopy(t *testing.T) {
	t.Parallel()
	p, data, _ := startTwice(t)
	p.end(syscall.SIGKILL)
	garble(t, filepath.Join(data, "current", "log", "*.log"), func(int) int { return 5000 })
	p = start(t, data, smallStore...)
	p.fails("is damaged")
	p.fails("keep " + data + " as it is, and restore a backup")
	if log := p.log(); strings.Contains(log, "empty") || strings.Contains(log, "join") {
		t.Error("it has no cluster to be filled from")
	}
}

// cp -a goes by inode number, and tar by the order of the listing, so either may come to a witness last.
func TestACopyOfARunningNodeRejoins(t *testing.T) {
	t.Parallel()
	for _, witness := range []string{"end-of-log", "end-of-store"} {
		t.Run(witness, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			data, copied := filepath.Join(dir, "c"), filepath.Join(dir, "copy")
			a, _, c := threeByHand(t, dir)
			id := read[admin.Status](t, c.admin, "/api/status").ID
			must(t, c.command.Process.Signal(syscall.SIGSTOP))
			eventually(t, func() error { // a file may go before every thread has stopped
				return errors.Join(os.RemoveAll(copied), os.CopyFS(copied, os.DirFS(data)))
			})
			must(t, c.command.Process.Signal(syscall.SIGCONT))
			values := putAll(dial(t, c.client, nil), "later")
			c.end(syscall.SIGTERM) // which flushes the store
			must(t, os.Rename(filepath.Join(data, "current", witness), filepath.Join(copied, "current", witness)))
			must(t, errors.Join(os.RemoveAll(data), os.Rename(copied, data)))

			c = startMember(t, dir, "c", "--join", a.peer, "--listen-peer", c.peer)
			through := dial(t, c.client, nil)
			for key, value := range values {
				through.expect(key, value)
			}
			if read[admin.Status](t, c.admin, "/api/status").ID == id {
				t.Error("the node has kept its ID")
			}
			// The files were not marked, so they would have served if what they lack had been put back in time.
			if _, err := os.Stat(filepath.Join(data, "previous", "RETIRED")); !errors.Is(err, fs.ErrNotExist) {
				t.Error("the old files are retired:", err)
			}
			_, err := os.Stat(filepath.Join(data, "previous", witness))
			must(t, err)
		})
	}
}

// The log's witness is the first file that a start makes, and so the first to find the disk full.
func TestAStartThatCannotWriteSaysWhatToDo(t *testing.T) {
	t.Parallel()
	p, data, values := startTwice(t)
	p.end(syscall.SIGKILL)
	obstacle := filepath.Join(data, "current", "end-of-log.new")
	must(t, os.MkdirAll(filepath.Join(obstacle, "full"), 0o700))
	start(t, data, smallStore...).fails("check its disk and free space")
	must(t, os.RemoveAll(obstacle))
	dial(t, start(t, data, smallStore...).serving().client, nil).expect("key1/19", values["key1/19"])
}

// The pattern *log matches both the log and its witness, which then agree with each other.
func TestALogThatIsOlderThanTheStoreLosesNothingSilently(t *testing.T) {
	t.Parallel()
	p, data, values := startTwice(t)
	p.end(syscall.SIGTERM)
	older := filepath.Join(t.TempDir(), "older")
	must(t, os.CopyFS(older, os.DirFS(data)))
	p = start(t, data, smallStore...).serving()
	c := dial(t, p.client, nil)
	checkpointNow(t, c, data)
	maps.Copy(values, putAll(c, "only in the log"))
	p.end(syscall.SIGKILL)

	for _, path := range filesOf(t, data, "*log") {
		must(t, errors.Join(os.RemoveAll(path), os.Rename(filepath.Join(older, "current", filepath.Base(path)), path)))
	}
	stopsOrHas(t, data, values)
}

// The store has been opened since the copy was made, but has flushed nothing. So this is no old copy of the whole directory.
func TestALogFromBeforeTheLastStartLosesNothingSilently(t *testing.T) {
	t.Parallel()
	p, data, values := startTwice(t)
	p.end(syscall.SIGTERM)
	older := filepath.Join(t.TempDir(), "older")
	must(t, os.CopyFS(older, os.DirFS(data)))
	p = start(t, data, smallStore...).serving()
	maps.Copy(values, putAll(dial(t, p.client, nil), "only in the log"))
	p.end(syscall.SIGKILL)

	for _, path := range filesOf(t, data, "*log") {
		must(t, errors.Join(os.RemoveAll(path), os.Rename(filepath.Join(older, "current", filepath.Base(path)), path)))
	}
	stopsOrHas(t, data, values)
}
