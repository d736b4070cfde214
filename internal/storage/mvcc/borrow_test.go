package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

// A lending is a store, and a log that offers it every batch.
type lending struct {
	*Store
	t   testing.TB
	fs  vfs.FS
	dir string
	log *wal.Log
	rev kv.Revision
}

func openLending(t testing.TB, fs vfs.FS, dir string, small bool) *lending {
	l := &lending{t: t, fs: fs, dir: dir}
	var err error
	l.Store, err = Open(dir+"/store", Options{FS: fs, Small: small, CacheBytes: 64 << 10, BorrowBytes: 1 << 30})
	must(t, err)
	l.log = openLog(t, fs, dir+"/log", l.Store)
	t.Cleanup(func() { must(t, errors.Join(l.log.Close(), l.Close())) })
	return l
}

func newLending(t testing.TB) *lending { return openLending(t, vfs.NewCrashableMem(), "data", true) }

func openLog(t testing.TB, fs vfs.FS, dir string, s *Store) *wal.Log {
	log, err := wal.Open(fs, dir, func([]byte) error { return nil })
	must(t, err)
	log.Lend(s.Borrower(), 0)
	return log
}

func logged(records ...kv.Record) wal.Batch {
	var txn kv.Txn
	for _, r := range records {
		txn.Then = append(txn.Then, kv.Op{Kind: kv.OpPut, Span: keys.Point(r.Key), Value: r.Value, Sum: r.Sum})
	}
	return wal.Batch{Data: codec.Marshal(&txn)}
}

func valueAt(key string, rev kv.Revision) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%s at %08d;", key, rev), 64)
}

// put logs and puts a version of each of some keys, and gives them to Pebble.
func (l *lending) put(names ...string) {
	l.rev++
	var records []kv.Record
	for _, key := range names {
		r := kv.Record{Key: key, Value: valueAt(key, l.rev), Created: l.rev, Modified: l.rev, Version: 1}
		r.Sum = r.MakeSum()
		records = append(records, r)
	}
	must(l.t, l.log.Write(logged(records...)))
	for _, r := range records {
		must(l.t, l.Put(r))
	}
	must(l.t, l.backlog.drain())
}

func (l *lending) checkpoint() {
	must(l.t, l.log.Write(wal.Batch{Rotate: true}))
	must(l.t, l.Flush())
	must(l.t, l.log.Write(wal.Batch{Retire: true}))
}

func (l *lending) collect() {
	_, err := l.Collect(everything, l.rev)
	must(l.t, err)
}

func (l *lending) files() []string {
	names, _ := l.fs.List(l.dir + "/store/values")
	return names
}

// check reads every key, and returns how many there are.
func (l *lending) check(r kv.Reader) int {
	records := scan(l.t, r, everything, latest)
	for _, r := range records {
		same(l.t, r.Key, string(r.Value), string(valueAt(r.Key, r.Modified)))
	}
	return len(records)
}

func (l *lending) afterPowerLoss() *lending {
	return openLending(l.t, l.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{}), l.dir, true)
}

func numbered(from, to int) (names []string) {
	for i := from; i < to; i++ {
		names = append(names, fmt.Sprintf("key%04d", i))
	}
	return names
}

func TestValuesThatAreOverwrittenAreWrittenOnceInFilesThatAreReused(t *testing.T) {
	l := newLending(t)
	files := make(map[string]bool)
	for range 20 {
		l.put(numbered(0, 100)...)
		l.collect()
		l.checkpoint()
		l.put("open") // so that the log is lending
		must(t, l.Tidy(t.Context()))
		same(t, "keys", l.check(l), 101)
		for _, name := range l.files() {
			files[name] = true
		}
		if n := len(l.files()); n > 4 {
			t.Fatalf("the store has %d segments for one segment's values", n)
		}
	}
	same(t, "segments that were borrowed", len(files), 21)
	same(t, "bytes of values that Pebble has", l.db.Metrics().BlobFiles.ValueSize, uint64(0))
	spare := l.borrowed.spares[0].name
	l.checkpoint()
	if slices.Contains(l.files(), spare) {
		t.Error("the log has not taken the spare")
	}
}

func TestTheLastValuesOfASegmentAreCopiedBeforeItGoes(t *testing.T) {
	l := newLending(t)
	l.put(numbered(0, 100)...)
	l.checkpoint()
	must(t, l.Save(Change{Clear: []keys.Span{{Start: "key0005", End: "z"}}}))
	before := l.DiskBytes()
	must(t, l.Tidy(t.Context()))
	same(t, "files", len(l.files()), 0)
	if freed := before - l.DiskBytes(); freed < 100<<10 {
		t.Errorf("the store's size has fallen by %d", freed)
	}
	same(t, "keys", l.check(l), 5)
	after := l.afterPowerLoss()
	same(t, "keys after a loss of power", after.check(after), 5)
}

func TestAMoveMakesNoPassDueUntilHeavyWritesEnd(t *testing.T) {
	l := newLending(t)
	l.put(numbered(0, 1000)...)
	must(t, l.log.Write(wal.Batch{Rotate: true}))
	l.put("open")
	must(t, l.log.Write(wal.Batch{Retire: true}))
	must(t, l.Save(Change{Clear: []keys.Span{keys.Prefix("key")}}))
	must(t, l.Tidy(t.Context()))
	same(t, "segments meanwhile", len(l.borrowed.all()), 2)
	must(t, l.Tidy(t.Context()))
	same(t, "segments and keys afterwards", []int{len(l.borrowed.all()), l.check(l)}, []int{1, 1})
}

func TestASegmentOutlastsTheViewsThatNeedIt(t *testing.T) {
	l := newLending(t)
	l.put("a", "b")
	l.checkpoint()
	view, lookup := l.View(), l.Lookup([]keys.Span{keys.Point("a")})
	must(t, l.Save(Change{Clear: []keys.Span{everything}}))
	for _, r := range []interface {
		kv.Reader
		Close()
	}{view, lookup} {
		must(t, l.Tidy(t.Context()))
		got, _, err := r.Get("a", latest)
		must(t, err)
		same(t, "the value", got.Value, valueAt("a", 1))
		r.Close()
	}
	must(t, l.Tidy(t.Context()))
	same(t, "files", len(l.files()), 0)
}

func TestASegmentOutlastsAScanThatIsUnderWay(t *testing.T) {
	l := newLending(t)
	l.put("a")
	l.checkpoint()
	l.SetFrugal(true)
	must(t, l.Scan(everything, latest, func(_ kv.Record, value func() ([]byte, error)) bool {
		must(t, l.Tidy(t.Context()))
		got, err := value()
		must(t, err)
		same(t, "the value", got, valueAt("a", 1))
		return true
	}))
	must(t, l.Tidy(t.Context()))
	same(t, "files", len(l.files()), 0)
}

func TestARowThatIsDroppedWhileItsValueIsCopiedStaysDropped(t *testing.T) {
	l := newLending(t)
	l.put("a", "b")
	l.checkpoint()
	l.SetFrugal(true)
	pieces := 0
	l.tuning.betweenPieces = func() {
		if pieces++; pieces == 2 { // the first is of the count
			must(t, l.Save(Change{Clear: []keys.Span{keys.Point("a")}}))
		}
	}
	must(t, l.Tidy(t.Context()))
	same(t, "keys and files", []int{l.check(l), len(l.files())}, []int{1, 0})
}

func TestNoRowIsGivenAPlaceInASegmentThatIsBeingEmptied(t *testing.T) {
	l := newLending(t)
	r := kv.Record{Key: "a", Value: valueAt("a", 1), Created: 1, Modified: 1, Version: 1}
	r.Sum = r.MakeSum()
	must(t, l.log.Write(logged(r)))
	must(t, l.log.Write(wal.Batch{Rotate: true}))
	l.put("b") // the next segment is open, so the value is still remembered
	must(t, l.log.Write(wal.Batch{Retire: true}))
	l.SetFrugal(true)
	l.tuning.betweenPieces = func() {
		must(t, l.Put(r))
		must(t, l.backlog.drain())
	}
	must(t, l.Tidy(t.Context()))
	same(t, "keys", l.check(l), 2)
}

func TestAStoreAtItsBudgetWritesValuesToPebble(t *testing.T) {
	l := newLending(t)
	l.borrowed.budget = 400 << 10
	for i := range 10 {
		l.put(numbered(100*i, 100*i+100)...)
		l.checkpoint()
	}
	if n := len(l.files()); n > 4 {
		t.Errorf("it has %d segments of 130 KB", n)
	}
	must(t, l.Tidy(t.Context()))
	if bytes := l.borrowed.bytes(); bytes > 300<<10 || bytes == 0 {
		t.Errorf("after tidying it has %d bytes of segments", bytes)
	}
	same(t, "keys", l.check(l), 1000)
}

func TestAnOldSegmentIsEmptiedHoweverFull(t *testing.T) {
	l := newLending(t)
	l.put(numbered(0, 100)...)
	must(t, l.log.Write(wal.Batch{Rotate: true, Retire: true}))
	must(t, l.Tidy(t.Context()))
	first := l.borrowed.all()[0]
	first.written = first.written.Add(-2 * borrowFor)
	same(t, "segments at first", len(l.borrowed.all()), 1)
	must(t, l.Tidy(t.Context()))
	same(t, "segments and keys", []int{len(l.borrowed.all()), l.check(l)}, []int{0, 100})
}

func TestAValueThatLooksLikeAPlaceIsAValue(t *testing.T) {
	l := newLending(t)
	l.put("secret")
	for _, summed := range []bool{false, true} {
		r := kv.Record{Key: fmt.Sprint(summed), Value: place{1, 0, 300}.appendTo(nil), Created: 5, Modified: 5, Version: 1}
		if summed {
			r.Sum = r.MakeSum()
		}
		must(t, l.Put(r))
		same(t, "the record", scan(t, l, keys.Prefix(r.Key), latest), []kv.Record{r})
	}
}

func TestDamageToASegmentIsNeverTakenForAValue(t *testing.T) {
	l := newLending(t)
	l.put("a")
	l.checkpoint()
	path := "data/store/values/" + slices.Min(l.files())
	file, err := l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte{0}, 200)
	must(t, errors.Join(err, file.Close()))
	if _, _, err := l.Get("a", latest); !errors.Is(err, kv.ErrDamaged) {
		t.Errorf("a changed value gives %v", err)
	}
	must(t, errors.Join(l.Close(), l.fs.Remove(path)))
	if _, err := Check("data/store", Options{FS: l.fs}); !errors.Is(err, durable.ErrDamaged) {
		t.Errorf("a missing segment gives %v", err)
	}
}

func TestAStoreWithAShortSegmentFailsItsCheck(t *testing.T) {
	l := newLending(t)
	l.put("a")
	l.put("b")
	l.checkpoint()
	path, reach := "data/store/values/"+slices.Min(l.files()), l.borrowed.all()[0].reach
	must(t, l.Close())
	whole, err := l.fs.Open(path)
	must(t, err)
	contents, err := io.ReadAll(whole)
	must(t, errors.Join(err, whole.Close()))
	for _, length := range []int64{reach, reach - 1} {
		file, err := l.fs.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write(slices.Clone(contents[:length]))
		must(t, errors.Join(err, file.Close()))
		if _, err := Check("data/store", Options{FS: l.fs}); errors.Is(err, durable.ErrDamaged) != (length < reach) {
			t.Errorf("with %d of the %d bytes that its rows need, it gives %v", length, reach, err)
		}
	}
}

func TestADamagedPlaceFailsOnlyItsOwnRow(t *testing.T) {
	for bit := 8 * len(placeMark); bit < 8*placeBytes; bit += 7 {
		l := newLending(t)
		l.put("a", "b")
		l.checkpoint()
		c, err := l.present().open(keys.Point("a"))
		must(t, err)
		c.First()
		row, stored := clone(c.Key()), clone(c.Value())
		stored[bit/8] ^= 1 << (bit % 8)
		must(t, errors.Join(c.close(nil), l.db.Set(row, stored, pebble.NoSync), l.Flush()))
		l = l.afterPowerLoss()
		if _, _, err := l.Get("a", latest); !errors.Is(err, kv.ErrDamaged) || !slices.Contains(l.TakeDamaged(), "a") {
			t.Errorf("with bit %d of its place changed, a get gives %v", bit, err)
		}
		must(t, l.preload([]string{"a", "b"}))
		must(t, l.Vacate(t.Context()))
		if r, _, err := l.Get("b", latest); err != nil || !bytes.Equal(r.Value, valueAt("b", 1)) {
			t.Errorf("with bit %d of another's place changed, a get gives %v", bit, err)
		}
	}
}

func TestNoSegmentKeepsAnErasedKey(t *testing.T) {
	l := newLending(t)
	for range 3 {
		l.put("kept", "secret")
		l.collect()
		l.checkpoint()
		l.put("kept2")
		must(t, l.Tidy(t.Context()))
	}
	must(t, l.Save(Change{Clear: []keys.Span{keys.Point("secret")}}))
	for l.log.Scrub(); l.log.Scrubbing(); {
		l.checkpoint()
	}
	must(t, l.Vacate(t.Context()))
	l.checkpoint()
	for _, dir := range []string{"data/log/", "data/store/values/"} {
		names, err := l.fs.List(dir)
		must(t, err)
		for _, name := range names {
			content, err := l.fs.(*vfs.MemFS).UnsafeGetFileDataBuffer(dir + name)
			must(t, err)
			if strings.Contains(string(content), "secret") {
				t.Errorf("%s has the key", dir+name)
			}
		}
	}
	same(t, "keys", l.check(l), 2)
}

// The files here are real, and so are their links.
func TestReadersMissNoValueWhileSegmentsComeAndGo(t *testing.T) {
	l := openLending(t, vfs.Default, t.TempDir(), false)
	l.put(numbered(0, 200)...)
	var stopped atomic.Bool
	var collectable, tidyings atomic.Int64
	var others sync.WaitGroup
	repeat := func(step func() error) {
		others.Go(func() {
			for !stopped.Load() {
				if err := step(); err != nil {
					t.Error(err)
					stopped.Store(true)
				}
			}
		})
	}
	repeat(func() error {
		view, found := l.View(), 0
		defer view.Close()
		err := view.Scan(everything, latest, func(r kv.Record, value func() ([]byte, error)) bool {
			got, _ := value()
			found++
			return bytes.Equal(got, valueAt(r.Key, r.Modified))
		})
		if err == nil && found != 200 {
			err = fmt.Errorf("a scan has ended after %d keys", found)
		}
		return err
	})
	repeat(func() error {
		_, err := l.Collect(everything, kv.Revision(collectable.Load()))
		return errors.Join(err, pause(t.Context(), paceStep))
	})
	repeat(func() error {
		tidyings.Add(1)
		return errors.Join(l.Tidy(t.Context()), pause(t.Context(), paceStep))
	})
	for round := 0; (round < 15 || tidyings.Load() < 10) && !stopped.Load(); round++ {
		from := rand.IntN(100)
		l.put(numbered(from, from+100)...)
		collectable.Store(int64(l.rev))
		l.checkpoint()
	}
	stopped.Store(true)
	others.Wait()
	must(t, l.Vacate(t.Context()))
	l.collect()
	same(t, "keys and files", []int{l.check(l), len(l.files())}, []int{200, 0})
}
