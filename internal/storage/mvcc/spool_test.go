package mvcc

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

// importing returns an import, with all its chunks, of so many keys that another store has. They begin with key1000.
func (l *lending) importing(count int) (*Importer, Change) {
	donor, span := newLending(l.t), keys.Span{Start: "key1000", End: "l"}
	donor.put(numbered(1000, 1000+count)...)
	view := donor.View()
	defer view.Close()
	importer, err := l.Import(span)
	must(l.t, err)
	for _, chunk := range export(l.t, view.Export(span, 0, latest), 64<<10) {
		must(l.t, importer.Add(chunk))
	}
	return importer, Change{Clear: []keys.Span{span}}
}

func (l *lending) install(count int) {
	importer, change := l.importing(count)
	must(l.t, importer.Install(change))
}

func TestAnImportWritesItsValuesOnce(t *testing.T) {
	l := newLending(t)
	l.install(1000)
	after := l.afterPowerLoss()
	same(t, "keys after a loss of power", after.check(after), 1000)
	must(t, l.compact(t.Context(), everything))
	must(t, l.Tidy(t.Context()))
	same(t, "keys and files", []int{l.check(l), len(l.files())}, []int{1000, 1})
	if m := l.db.Metrics(); m.BlobFiles.ValueSize > 0 || m.Total().TablesSize > 100<<10 {
		t.Errorf("Pebble has %d bytes of values and %d of tables", m.BlobFiles.ValueSize, m.Total().TablesSize)
	}

	after.install(500) // its segment must not take the other's name
	must(t, after.Tidy(t.Context()))
	same(t, "keys and files once they are replaced", []int{after.check(after), len(after.files())}, []int{500, 1})
	must(t, errors.Join(after.Close(), after.fs.Remove("data/store/values/"+after.files()[0])))
	if _, err := Check("data/store", Options{FS: after.fs}); !errors.Is(err, durable.ErrDamaged) {
		t.Errorf("a missing segment gives %v", err)
	}
}

func TestAnImportThatIsNeverInstalledLeavesNoSegment(t *testing.T) {
	l := newLending(t)
	importer, _ := l.importing(1000)
	same(t, "files meanwhile", len(l.files()), 1)
	must(t, durable.SyncDir(l.fs, "data/store/values"))
	after := l.afterPowerLoss()
	must(t, after.Tidy(t.Context()))
	importer.Abort()
	same(t, "files after a loss of power, and after Abort", []int{len(after.files()), len(l.files())}, []int{0, 0})
	same(t, "bytes that count as spooled", l.borrowed.spooled.Load(), int64(0))
}

func TestAnImportKeepsItsValuesThoughTheStoreIsVacated(t *testing.T) {
	l := newLending(t)
	l.tuning.beforeIngest = func() { must(t, l.Vacate(t.Context())) }
	l.install(1000)
	same(t, "keys", l.check(l), 1000)
	must(t, l.Vacate(t.Context()))
	same(t, "keys and files after the next time", []int{l.check(l), len(l.files())}, []int{1000, 0})
}

func TestAnImportBeyondTheBudgetGivesPebbleTheRest(t *testing.T) {
	l := newLending(t)
	l.borrowed.budget = 400 << 10
	l.install(1000)
	must(t, l.Tidy(t.Context()))
	if bytes := l.borrowed.bytes(); bytes > 300<<10 || bytes < 290<<10 {
		t.Errorf("it has %d bytes of segments", bytes)
	}
	same(t, "keys", l.check(l), 1000)
}

// A crampedDisk is large, but has only so much free.
type crampedDisk struct {
	vfs.FS
	free atomic.Uint64
}

func (d *crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free.Load(), TotalBytes: 1 << 40}, nil
}

func TestSegmentsAreMadeAndCopiedOnlyWithinTheFreeRoom(t *testing.T) {
	disk := &crampedDisk{FS: vfs.NewMem()}
	disk.free.Store(2 << 20)
	l := openLending(t, disk, "data", true)
	l.install(1000)
	if bytes := l.borrowed.bytes(); bytes > 512<<10 || bytes == 0 {
		t.Errorf("it has %d bytes of segments", bytes)
	}
	l.SetFrugal(true)
	disk.free.Store(1 << 30)
	must(t, l.Tidy(t.Context()))
	same(t, "files, while a copy would free nothing", len(l.files()), 1)

	must(t, l.Save(Change{Clear: []keys.Span{keys.Prefix("key10")}}))
	disk.free.Store(400 << 10)
	must(t, l.Tidy(t.Context()))
	same(t, "files, while there is no room for a copy", len(l.files()), 1)
	disk.free.Store(2 << 20)
	must(t, l.Tidy(t.Context()))
	same(t, "files and keys", []int{len(l.files()), l.check(l)}, []int{0, 900})
}

func TestNoMoreIsCopiedWhileAViewKeepsWhatWasCopiedLast(t *testing.T) {
	l := newLending(t)
	view := l.View()
	for _, key := range []string{"a", "b"} {
		l.SetFrugal(false)
		l.put(key)
		l.checkpoint()
		l.SetFrugal(true)
		must(t, l.Tidy(t.Context()))
	}
	same(t, "the state of the second segment", l.borrowed.all()[1].state, segmentClosed)
	view.Close()
	must(t, l.Tidy(t.Context()))
	same(t, "files and keys", []int{len(l.files()), l.check(l)}, []int{0, 2})
}
