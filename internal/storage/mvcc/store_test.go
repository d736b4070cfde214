package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func openSmall(t testing.TB, fs vfs.FS) *Store {
	store, err := Open("store", Options{FS: fs, Small: true})
	must(t, err)
	t.Cleanup(func() { must(t, store.Close()) })
	return store
}

// fill puts n keys with a prefix at one revision.
func fill(t testing.TB, s *Store, prefix string, n int, rev kv.Revision, valueBytes int) {
	noise := rand.NewChaCha8([32]byte{byte(rev)})
	for i := range n {
		value := make([]byte, valueBytes)
		_, _ = noise.Read(value)
		key := fmt.Sprintf("%s%04d", prefix, i)
		must(t, s.Put(kv.Record{Key: key, Value: value, Created: rev, Modified: rev, Version: 1}))
	}
}

func copySpan(t testing.TB, from, to *Store, span keys.Span) {
	view := from.View()
	defer view.Close()
	exporter := view.Export(span, 0, latest)
	importer, err := to.Import(span)
	must(t, err)
	for done := false; !done; {
		var chunk []byte
		chunk, done, err = exporter.Next(1 << 20)
		must(t, err)
		must(t, importer.Add(chunk))
	}
	must(t, importer.Install(Change{Clear: []keys.Span{span}, States: map[plan.GroupID][]byte{1: {2}}}))
}

// crashes records what a loss of power would leave before each write to a file system.
type crashes struct {
	fs        *vfs.MemFS
	recording atomic.Bool
	mu        sync.Mutex
	disks     []*vfs.MemFS
}

func newCrashes() (*crashes, vfs.FS) {
	c := &crashes{fs: vfs.NewCrashableMem()}
	rng := rand.New(rand.NewPCG(1, 2))
	return c, errorfs.Wrap(linksAlone{c.fs, &c.mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if c.recording.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			c.mu.Lock()
			defer c.mu.Unlock()
			crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng}
			c.disks = append(c.disks, c.fs.CrashClone(crash))
		}
		return nil
	}))
}

// linksAlone makes no link while a disk is being recorded. MemFS.Link takes a read lock twice, and would deadlock
// with a CrashClone that came in between.
type linksAlone struct {
	*vfs.MemFS
	mu *sync.Mutex
}

func (l linksAlone) Link(from, to string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.MemFS.Link(from, to)
}

// each stops recording, and checks a store opened on each disk. The last is of the present moment.
func (c *crashes) each(t *testing.T, check func(s *Store, last bool)) {
	c.recording.Store(false)
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, disk := range append(c.disks, c.fs.CrashClone(vfs.CrashCloneCfg{})) {
		store := openSmall(t, disk)
		check(store, i == len(c.disks))
		must(t, store.Close())
	}
}

func TestInstallIsAtomicAndFollowsEarlierWrites(t *testing.T) {
	span := keys.Prefix("m")
	for name, valueBytes := range map[string]int{"as a batch": 10, "as tables": 10_000} {
		t.Run(name, func(t *testing.T) {
			source := openSmall(t, vfs.NewMem())
			fill(t, source, "m", 60, 5, valueBytes)
			must(t, source.Delete(keys.Span{Start: "m0010", End: "m0030"}, 6))
			crashes, fs := newCrashes()
			store := openSmall(t, fs)
			fill(t, store, "m", 80, 1, 10)
			must(t, store.Delete(keys.Span{Start: "m0040", End: "m0050"}, 9))
			must(t, store.Flush())
			before, after := scan(t, store, span, latest), scan(t, source, span, latest)
			fill(t, store, "z", 1, 2, 10)

			crashes.recording.Store(true)
			copySpan(t, source, store, span)
			crashes.each(t, func(s *Store, last bool) {
				states, err := s.States()
				must(t, err)
				if len(states) == 0 && !last {
					same(t, "the span before", scan(t, s, span, latest), before)
					return
				}
				same(t, "the span after", scan(t, s, span, latest), after)
				same(t, "earlier writes", len(scan(t, s, keys.Prefix("z"), latest)), 1)
			})
		})
	}
}

func TestCrashDuringCollectRevivesNothing(t *testing.T) {
	crashes, fs := newCrashes()
	store := openSmall(t, fs)
	for rev := kv.Revision(1); rev <= 9; rev++ {
		fill(t, store, "k", 20, rev, int(rev%2)*separateBytes+1)
	}
	must(t, store.Delete(keys.Span{Start: "k0000", End: "k0003"}, 10))
	must(t, store.Delete(keys.Span{Start: "k0008", End: "k0018"}, 11))
	must(t, store.Flush())
	want := scan(t, store, everything, 11)

	// Collect's writes become durable in the order made, so any batch may be the last that does.
	store.tuning.collectRows = 1
	crashes.recording.Store(true)
	var collector sync.WaitGroup
	var collected atomic.Bool
	collector.Go(func() {
		defer collected.Store(true)
		if _, err := store.Collect(everything, 11); err != nil {
			t.Error(err)
		}
	})
	for done := false; !done; {
		done = collected.Load()
		same(t, "during", scan(t, store, everything, 11), want)
		must(t, store.Flush())
	}
	collector.Wait()
	crashes.each(t, func(s *Store, last bool) {
		same(t, "after a crash", scan(t, s, everything, 11), want)
		if last {
			same(t, "versions below the GC threshold", len(scan(t, s, everything, 8)), 0)
			same(t, "deletions", len(s.overlay.Load().deletions.within(everything, 0, latest)), 0)
		}
	})
}

// The loop reads and writes while another goroutine collects its keys and installs others.
func TestLoopBesideCollectAndInstall(t *testing.T) {
	source, store := openSmall(t, vfs.NewMem()), openSmall(t, vfs.NewMem())
	fill(t, source, "other", 20, 1, 10_000)
	var gcThreshold, rounds atomic.Int64
	var background sync.WaitGroup
	background.Go(func() {
		defer rounds.Store(-1)
		for range 30 {
			if _, err := store.Collect(keys.Prefix("k"), kv.Revision(gcThreshold.Load())); err != nil {
				t.Error(err)
			}
			copySpan(t, source, store, keys.Prefix("other"))
		}
	})
	defer background.Wait()
	m, rng := newModel(), rand.New(rand.NewPCG(1, 2))
	key := func() string { return fmt.Sprintf("k%02d", rng.IntN(30)) }
	for rev := kv.Revision(1); rounds.Load() == 0; rev++ {
		if span := (keys.Span{Start: key(), End: key()}); rev%10 == 0 {
			must(t, store.Delete(span, rev))
			m.delete(span, rev)
		} else {
			r := kv.Record{Key: key(), Value: []byte{byte(rev)}, Created: rev, Modified: rev, Version: 1}
			must(t, store.Put(r))
			m.history[r.Key] = []exported{{Record: r}}
		}
		gcThreshold.Store(int64(rev))
		probe := key()
		got, _, err := store.Get(probe, rev)
		must(t, err)
		want, _ := m.get(probe, rev)
		same(t, probe, got, want)
	}
}

func TestMiddleHalvesTheLiveBytes(t *testing.T) {
	store := openSmall(t, vfs.NewMem())
	fill(t, store, "a", 1, 1, 95)
	usage, err := store.Collect(everything, 0)
	must(t, err)
	same(t, "one key", usage, Usage{LiveBytes: 100, LiveKeys: 1, TotalBytes: 100})

	fill(t, store, "a", 1000, 2, 95)
	fill(t, store, "b", 3000, 2, 95)
	usage, err = store.Collect(everything, 0)
	must(t, err)
	same(t, "old versions", usage.TotalBytes-usage.LiveBytes, int64(100))
	if usage.Middle < "b0900" || usage.Middle > "b1100" {
		t.Errorf("the middle is %q, want about b1000", usage.Middle)
	}
}

func TestFailedFlushStopsTheStore(t *testing.T) {
	var full atomic.Bool
	store := openSmall(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
			return errorfs.ErrInjected
		}
		return nil
	})))
	fill(t, store, "k", 1, 1, 1)
	full.Store(true)
	if err := store.Flush(); !errors.Is(err, errorfs.ErrInjected) {
		t.Fatalf("Flush returned %v", err)
	}
	full.Store(false)
	_, _, readErr := store.Get("k0000", 1)
	for _, err := range []error{store.Err(), store.Flush(), store.Put(kv.Record{Modified: 2}), readErr} {
		if !errors.Is(err, errorfs.ErrInjected) {
			t.Errorf("after the failure, got %v", err)
		}
	}
}

func TestDamageIsAnErrorAndNeverAnAnswer(t *testing.T) {
	for suffix, valueBytes := range map[string]int{".sst": 200, ".blob": 2 * separateBytes} {
		t.Run(suffix, func(t *testing.T) {
			fs := vfs.NewMem()
			store := openSmall(t, fs)
			fill(t, store, "k", 200, 1, valueBytes)
			want := scan(t, store, everything, 1)
			must(t, store.Flush())
			must(t, store.Close())
			damage(t, fs, suffix)

			store = openSmall(t, fs)
			for _, r := range want {
				if got, _, err := store.Get(r.Key, 1); err == nil {
					same(t, r.Key, got, r)
				}
			}
			if err := store.Err(); err == nil || !strings.Contains(err.Error(), "is damaged") ||
				strings.Contains(err.Error(), "\n") {
				t.Fatalf("the store's error is %v", err)
			}
		})
	}
}

// damage overwrites a few bytes in the middle of each of the store's files with a suffix.
func damage(t *testing.T, fs vfs.FS, suffix string) {
	names, err := fs.List("store")
	must(t, err)
	for _, name := range names {
		if !strings.HasSuffix(name, suffix) {
			continue
		}
		file, err := fs.OpenReadWrite("store/"+name, vfs.WriteCategoryUnspecified)
		must(t, err)
		info, err := file.Stat()
		must(t, err)
		_, err = file.WriteAt([]byte("rot"), info.Size()/2)
		must(t, errors.Join(err, file.Close()))
	}
}

func TestWorkThatOutlivesClose(t *testing.T) {
	store := openSmall(t, vfs.NewMem())
	fill(t, store, "k", 20, 1, 10_000)
	view := store.View()
	importer, err := store.Import(everything)
	must(t, err)
	must(t, importer.Add(export(t, view.Export(everything, 0, 1), 1<<20)[0]))
	must(t, store.Close())

	_, _, readErr := view.Get("k0000", 1)
	_, _, exportErr := store.View().Export(everything, 0, 1).Next(1)
	_, collectErr := store.Collect(everything, 1)
	installErr := importer.Install(Change{Clear: []keys.Span{everything}})
	for _, err := range []error{readErr, exportErr, collectErr, installErr, store.Flush()} {
		same(t, "error", err, ErrClosed)
	}
	view.Close()
}

func TestImportRefusesBrokenExports(t *testing.T) {
	store := openSmall(t, vfs.NewMem())
	fill(t, store, "k", 3, 1, 10)
	c := export(t, store.View().Export(everything, 0, 1), 1)
	for name, test := range map[string]struct {
		chunks      [][]byte
		span, clear keys.Span
	}{
		"a lost chunk":        {[][]byte{c[0], c[2]}, everything, everything},
		"a repeated chunk":    {[][]byte{c[0], c[0], c[1], c[2]}, everything, everything},
		"no last chunk":       {c[:2], everything, everything},
		"a cut chunk":         {[][]byte{c[0], c[1], c[2][:5]}, everything, everything},
		"another span":        {c, keys.Point("k0001"), everything},
		"too little to clear": {c, everything, keys.Prefix("k")},
	} {
		importer, err := store.Import(test.span)
		must(t, err)
		for _, chunk := range test.chunks {
			_ = importer.Add(chunk) // Install repeats the error
		}
		if err := importer.Install(Change{Clear: []keys.Span{test.clear}}); !errors.Is(err, ErrBadImport) {
			t.Errorf("with %s, got %v", name, err)
		}
		same(t, "keys after "+name, len(scan(t, store, everything, 1)), 3)
	}
}

// FuzzImport checks that whatever is accepted can be read back, and touches nothing outside its span.
func FuzzImport(f *testing.F) {
	span := keys.Prefix("m")
	source := openSmall(f, vfs.NewMem())
	fill(f, source, "m", 8, 1, 3)
	must(f, source.Delete(span, 2))
	fill(f, source, "m\x00", 1, 3, 3)
	must(f, source.Delete(keys.Point("m\x000000"), 4))
	chunks := export(f, source.View().Export(span, 0, latest), 300)
	f.Add(chunks[0], chunks[1], true)
	f.Add(export(f, source.View().Export(span, 0, latest), 1<<20)[0], []byte{}, false)

	f.Fuzz(func(t *testing.T, first, second []byte, spill bool) {
		store := openSmall(t, vfs.NewMem())
		if spill {
			store.tuning.spillBytes, store.tuning.tableBytes = 0, 100
		}
		fill(t, store, "a", 1, 1, 1)
		fill(t, store, "z", 1, 1, 1)
		outside := scan(t, store, everything, latest)
		importer, err := store.Import(span)
		must(t, err)
		if err = importer.Add(bytes.Clone(first)); len(second) > 0 {
			err = importer.Add(bytes.Clone(second))
		}
		if err == nil {
			err = importer.Install(Change{Clear: []keys.Span{span}})
		}
		if !errors.Is(err, ErrBadImport) {
			must(t, err)
		}
		importer.Abort()
		scan(t, store, span, latest)
		_, err = store.Collect(everything, latest)
		must(t, errors.Join(err, store.Save(Change{Clear: []keys.Span{span}})))
		same(t, "the keys outside", scan(t, store, everything, latest), outside)
	})
}

func TestAFrugalStoreFreesWhatWasCollectedEarlier(t *testing.T) {
	store := openSmall(t, vfs.NewMem())
	fill(t, store, "k", 10, 1, 100_000)
	must(t, store.Flush())
	must(t, store.Delete(keys.Prefix("k"), 2))
	_, err := store.Collect(everything, 2)
	must(t, err)

	store.SetFrugal(true)
	_, err = store.Collect(everything, 0)
	must(t, err)
	if live := store.db.Metrics().BlobFiles.LiveSize; live > 0 {
		t.Errorf("the deleted values still take %d bytes", live)
	}
}
