package mvcc

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A node that is being refilled installs dozens of tiny snapshots at once. Each is durable when Install returns.
func TestManyInstallsAtOnceStallNoWrite(t *testing.T) {
	t.Parallel()
	disk := vfs.NewCrashableMem()
	slow := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
	s, err := Open("store", Options{FS: errorfs.Wrap(disk, slow)})
	must(t, err)
	defer func() { must(t, s.Close()) }()
	fill(t, s, "a", 9000, 1, 2000) // memtables start small, and grow with use
	must(t, s.Flush())
	crashes := make([]*vfs.MemFS, 48)
	var installs sync.WaitGroup
	for i := range crashes {
		time.Sleep(time.Millisecond)
		installs.Go(func() {
			span := keys.Prefix(fmt.Sprintf("k%02d", i))
			importer, err := s.Import(span)
			if err == nil {
				err = importer.Install(Change{Clear: []keys.Span{span}, States: map[plan.GroupID][]byte{plan.GroupID(i): {1}}})
			}
			if err != nil {
				t.Error(err)
			} else if i%12 == 11 {
				crashes[i] = disk.CrashClone(vfs.CrashCloneCfg{})
			}
		})
	}
	installs.Wait()
	if n := s.stalls.count.Load(); n > 0 {
		t.Errorf("writes stalled %d times", n)
	}
	for i, crash := range crashes {
		if crash == nil {
			continue
		}
		states, err := openSmall(t, crash).States()
		if must(t, err); states[plan.GroupID(i)] == nil {
			t.Errorf("a loss of power would have undone install %d", i)
		}
	}
}
