package operating_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// fill puts keys from several goroutines until there is no room, and returns how many were saved.
func (c client) fill(prefix string, valueBytes int) int64 {
	var saved atomic.Int64
	var writers sync.WaitGroup
	for writer := range 2 {
		writers.Go(func() {
			ctx, cancel := context.WithTimeout(c.t.Context(), 2*timeout)
			defer cancel()
			for i := 0; ; i++ {
				if _, err := c.Put(ctx, fmt.Sprint(prefix, i%2, "/", writer, "/", i), noise(valueBytes)); err != nil {
					if !errors.Is(err, rpctypes.ErrNoSpace) {
						c.t.Errorf("a put got %v, want %v", err, rpctypes.ErrNoSpace)
					}
					return
				}
				saved.Add(1)
			}
		})
	}
	writers.Wait()
	return saved.Load()
}

func (c client) count(prefix string) (count int64) {
	c.t.Helper()
	eventually(c.t, func() error {
		got, err := c.Get(c.t.Context(), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if err == nil {
			count = got.Count
		}
		return err
	})
	return count
}

func sizeOfDir(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		return nil // a file may go meanwhile
	})
	return size
}

func TestAFollowersQuotaRefusesPutsUntilDeletesFreeIt(t *testing.T) {
	t.Parallel()
	const quotaMiB = 96
	dir := t.TempDir()
	a := startFounder(t, dir, "a")
	b := startMember(t, dir, "b", "--join", a.peer)
	small := startMember(t, dir, "c", "--join", a.peer, "--max-disk-mib", fmt.Sprint(quotaMiB))
	settled(t, a.admin, "a", "b", "c")
	mustCLI(t, "pin", "--admin", a.admin, "--prefix", "k", "--protocol", "rowaa", "--leader", "a")

	c := dial(t, b.client, nil)
	saved := c.fill("k", 32<<10)
	if size := sizeOfDir(filepath.Join(dir, "c")) >> 20; size < quotaMiB/2 || size > quotaMiB {
		t.Errorf("puts were refused when the node had %d MiB", size)
	}
	nearby := dial(t, small.client, nil)
	if found := nearby.count("k"); found != saved {
		t.Errorf("%d puts were acknowledged, and the full node has %d keys", saved, found)
	}
	checkReportedFull(t, a, small)
	mustCLI(t, "unpin", "--admin", small.admin, "--prefix", "k")

	// Every other value goes, so no file becomes free as a whole.
	deleted, err := nearby.Delete(t.Context(), "k0", clientv3.WithPrefix())
	must(t, err)
	_, err = nearby.Compact(t.Context(), deleted.Header.Revision)
	must(t, err)
	eventually(t, func() error {
		if size := sizeOfDir(filepath.Join(dir, "c")) >> 20; size > quotaMiB/2 {
			return fmt.Errorf("the node still has %d MiB", size)
		}
		return nil
	})
	c.put("again", "yes")
	if code := small.end(syscall.SIGTERM); code != 0 || !strings.Contains(small.log(), "no longer nearly full") {
		t.Errorf("the node exited with %d, or did not log that it had room again", code)
	}
}

func checkReportedFull(t *testing.T, other, full *process) {
	t.Helper()
	eventually(t, func() error {
		alarms, err := dial(t, other.client, nil).AlarmList(t.Context())
		switch nodes := read[[]admin.Node](t, other.admin, "/api/nodes"); {
		case err != nil:
			return err
		case len(alarms.Alarms) != 1 || alarms.Alarms[0].Alarm != etcdserverpb.AlarmType_NOSPACE:
			return fmt.Errorf("the alarms are %v", alarms.Alarms)
		case nodes[2].Health != "disk-full":
			return fmt.Errorf("the nodes are %+v", nodes)
		case !strings.Contains(fetch(t, full.admin, "/metrics"), "shapeshift_disk_full 1"):
			return errors.New("the metric is not set")
		case !strings.Contains(full.log(), "the disk is nearly full"):
			return errors.New("the log says nothing")
		}
		return nil
	})
}
