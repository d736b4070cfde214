//go:build unix

package mvcc

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A table is a family of rows in a benchmark.
type table struct {
	name        string
	rows, bytes int
}

func (t table) key(row int) string { return fmt.Sprintf("\x02%s/%09d", t.name, row) }

// A driver plays a node: one goroutine reads and writes, while others flush and collect.
type driver struct {
	b         *testing.B
	store     *Store
	rng       *rand.Rand
	noise     []byte
	rev       atomic.Int64
	dirty     int // bytes put since the last flush was asked for
	put       int64
	measuring bool // the tables have been loaded
	flush     chan struct{}
	counts    map[string][]int32 // the puts of each row, by table
	took      []time.Duration    // by each operation on the loop
}

func newDriver(b *testing.B, cacheBytes int64, tables ...table) *driver {
	store, err := Open(b.TempDir(), Options{CacheBytes: cacheBytes})
	must(b, err)
	d := &driver{b: b, store: store, rng: rand.New(rand.NewPCG(1, 2)), counts: map[string][]int32{}}
	d.noise, d.flush = make([]byte, 16<<20), make(chan struct{}, 1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(d.noise)
	var flusher sync.WaitGroup
	flusher.Go(func() {
		for range d.flush {
			if err := store.Flush(); err != nil {
				b.Error(err)
			}
		}
	})
	b.Cleanup(func() {
		close(d.flush)
		flusher.Wait()
		must(b, store.Close())
	})
	for _, t := range tables {
		d.counts[t.name] = make([]int32, t.rows)
		for row := range t.rows {
			d.write(t, row)
		}
	}
	must(b, store.Flush())
	d.measuring, d.put = true, 0
	return d
}

// write puts incompressible bytes, which start with the row's number and version.
func (d *driver) write(t table, row int) {
	key, rev := t.key(row), kv.Revision(d.rev.Add(1))
	d.counts[t.name][row]++
	value := clone(d.noise[d.rng.IntN(len(d.noise)-t.bytes):][:t.bytes])
	binary.BigEndian.PutUint64(value, uint64(row)<<32|uint64(d.counts[t.name][row]))
	start := time.Now()
	previous, _, err := d.store.Head(key, rev-1)
	if err == nil {
		version := previous.Version + 1
		err = d.store.Put(kv.Record{Key: key, Value: value, Created: 1, Modified: rev, Version: version})
	}
	if d.measuring {
		d.took = append(d.took, time.Since(start))
	}
	if err != nil || previous.Version+1 != int64(d.counts[t.name][row]) {
		d.b.Fatalf("%q is at version %d: %v", key, previous.Version, err)
	}
	d.put += int64(len(key) + t.bytes)
	// A node flushes whenever its log has filled a segment.
	d.dirty += len(key) + t.bytes + 100
	if d.dirty > 64<<20 {
		d.dirty = 0
		select {
		case d.flush <- struct{}{}:
		default:
		}
	}
}

func (d *driver) read(t table, row int) {
	key := t.key(row)
	start := time.Now()
	r, _, err := d.store.Get(key, kv.Revision(d.rev.Load()))
	d.took = append(d.took, time.Since(start))
	want := uint64(row)<<32 | uint64(d.counts[t.name][row])
	if err != nil || len(r.Value) != t.bytes || binary.BigEndian.Uint64(r.Value) != want {
		d.b.Fatalf("wrong value for %q: %v", key, err)
	}
}

// skewed picks a row; a hundredth of them get a tenth of the picks.
func (d *driver) skewed(t table) int {
	u := d.rng.Float64()
	return int(u*u*float64(t.rows)) * 7919 % t.rows
}

// collect keeps collecting each table, with the GC threshold one period behind, until stop is called.
func (d *driver) collect(period kv.Revision, tables ...table) (stop func()) {
	var stopped atomic.Bool
	var collector sync.WaitGroup
	collector.Go(func() {
		for gcThreshold := kv.Revision(d.rev.Load()); !stopped.Load(); time.Sleep(10 * time.Millisecond) {
			if kv.Revision(d.rev.Load()) < gcThreshold+period {
				continue
			}
			for _, t := range tables {
				if _, err := d.store.Collect(keys.Prefix("\x02"+t.name), gcThreshold); err != nil {
					d.b.Error(err)
				}
			}
			gcThreshold += period
		}
	})
	return func() {
		stopped.Store(true)
		collector.Wait()
	}
}

func processUsage() (cpu time.Duration, peakBytes int64) {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	peakBytes = int64(usage.Maxrss)
	if runtime.GOOS != "darwin" {
		peakBytes <<= 10
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), peakBytes
}

// bytesWritten is the kernel's count. Pebble's own leaves out the rewriting of blob files.
func bytesWritten() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return int64(usage.Oublock) * 512
}

// run makes b.N steps, at most perSecond of them each second, and reports what they cost.
func (d *driver) run(perSecond int, step func(i int)) {
	before, writtenBefore := d.store.Metrics(), bytesWritten()
	cpuBefore, _ := processUsage()
	d.b.ResetTimer()
	start := time.Now()
	for i := range d.b.N {
		if i%(perSecond/200) == 0 {
			time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
		}
		step(i)
	}
	d.b.StopTimer()
	cpu, peak := processUsage()
	after := d.store.Metrics()
	var loop time.Duration
	for _, took := range d.took {
		loop += took
	}
	slices.Sort(d.took)
	hits, misses := after.KeyHits-before.KeyHits, after.KeyMisses-before.KeyMisses
	for unit, value := range map[string]float64{
		"loop-µs/op": float64(loop.Microseconds()) / float64(d.b.N),
		"cpu-µs/op":  float64((cpu - cpuBefore).Microseconds()) / float64(d.b.N),
		"p99.9-µs":   float64(d.took[len(d.took)*999/1000].Microseconds()),
		"max-ms":     d.took[len(d.took)-1].Seconds() * 1000,
		"write-amp":  float64(bytesWritten()-writtenBefore) / float64(max(d.put, 1)),
		"hit-%":      100 * float64(hits) / float64(max(hits+misses, 1)),
		"stalls":     float64(after.Stalls - before.Stalls),
		"debt-MB":    float64(after.CompactionDebtBytes >> 20),
		"disk-MB":    float64(after.DiskBytes >> 20),
		"peak-MB":    float64(peak >> 20),
	} {
		d.b.ReportMetric(value, unit)
	}
}

// BenchmarkMixed is one node under heavy writing: each second, 20,000 puts and 10,000 reads of
// records from 64 bytes to 49 KB. Run it with -benchtime 900000x, which takes 30 seconds.
func BenchmarkMixed(b *testing.B) {
	small, medium, large := table{"s", 200_000, 64}, table{"m", 200_000, 1000}, table{"l", 2000, 49_000}
	if b.N == 1 {
		return
	}
	d := newDriver(b, 0, small, medium, large)
	defer d.collect(400_000, small, medium, large)()
	d.run(30_000, func(i int) {
		t := small
		if n := d.rng.IntN(500); n == 0 {
			t = large
		} else if n < 400 {
			t = medium
		}
		if i%3 == 0 {
			d.read(t, d.skewed(t))
		} else {
			d.write(t, d.skewed(t))
		}
	})
}

// BenchmarkNight is one node's share of the main workload's night: each second, 17,000 puts and 1,000 reads of 1 KB
// records, with no version old enough to be collected. Run it with -benchtime 1800000x, which takes 100 seconds.
func BenchmarkNight(b *testing.B) {
	medium := table{"m", 170_000, 1000}
	if b.N == 1 {
		return
	}
	d := newDriver(b, 0, table{"s", 170_000, 64}, medium)
	d.run(18_000, func(i int) {
		if i%18 == 0 {
			d.read(medium, d.skewed(medium))
		} else {
			d.write(medium, d.skewed(medium))
		}
	})
}

// BenchmarkMovedReplica overwrites 1 KB records that came in a snapshot, 20,000 a second. Run it with
// -benchtime 600000x, which takes 30 seconds.
func BenchmarkMovedReplica(b *testing.B) {
	medium := table{"m", 200_000, 1000}
	if b.N == 1 {
		return
	}
	d := newDriver(b, 0, medium)
	copySpan(b, d.store, d.store, keys.Users)
	d.run(20_000, func(int) { d.write(medium, d.skewed(medium)) })
}

// BenchmarkSteadyState overwrites and reads 49 KB records, 1,000 a second of each, in a store ten
// times its cache. Its log shows whether debt and disk level off. Run it with -benchtime 360000x.
func BenchmarkSteadyState(b *testing.B) {
	const cacheBytes = 128 << 20
	large := table{"l", 10 * cacheBytes / 49_000, 49_000}
	if b.N == 1 {
		return
	}
	d := newDriver(b, cacheBytes, large)
	defer d.collect(5000, large)()
	d.run(2000, func(i int) {
		if i%2 == 0 {
			d.read(large, d.rng.IntN(large.rows))
		} else {
			d.write(large, d.rng.IntN(large.rows))
		}
		if i%30_000 == 0 {
			m := d.store.Metrics()
			_, peak := processUsage()
			fmt.Printf("put %5d MB  disk %5d MB  debt %5d MB  read amplification %2d  peak memory %4d MB\n",
				d.put>>20, m.DiskBytes>>20, m.CompactionDebtBytes>>20, m.ReadAmplification, peak>>20)
		}
	})
}

// BenchmarkMillionsOfKeys scans, copies, deletes and collects five million small keys, and logs the
// time of each step and the process's peak memory after it. Run it with -benchtime 1x.
func BenchmarkMillionsOfKeys(b *testing.B) {
	many, others := table{"many", 5_000_000, 16}, table{"others", 10_000, 16}
	d := newDriver(b, 64<<20, many, others)
	span := keys.Prefix("\x02many")
	step := func(name string, do func()) {
		start := time.Now()
		do()
		_, peak := processUsage()
		fmt.Printf("%-28s %12v  peak memory %d MB\n", name, time.Since(start).Round(time.Microsecond), peak>>20)
	}
	count := func(want int) {
		n := 0
		must(b, d.store.Scan(span, latest, func(kv.Record, func() ([]byte, error)) bool { n++; return true }))
		same(b, "keys", n, want)
	}
	readOthers := func() {
		view := d.store.View() // which has no cache of keys
		defer view.Close()
		for row := range others.rows {
			_, found, err := view.Get(others.key(row), latest)
			same(b, "another key", []any{found, err}, []any{true, nil})
		}
	}
	step("scan", func() { count(many.rows) })
	step("export and install", func() { copySpan(b, d.store, d.store, span) })
	step("read 10,000 other keys", readOthers)
	step("delete", func() { must(b, d.store.Delete(span, kv.Revision(d.rev.Add(1)))) })
	step("read 10,000 other keys", readOthers)
	step("scan the deleted keys", func() { count(0) })
	step("collect", func() {
		_, err := d.store.Collect(span, kv.Revision(d.rev.Load()))
		must(b, err)
	})
	step("scan the collected keys", func() { count(0) })
}

// BenchmarkScanHotKeys scans 100 keys that have 5,000 versions each.
func BenchmarkScanHotKeys(b *testing.B) {
	hot := table{"hot", 100, 64}
	d := newDriver(b, 0, hot)
	for i := range 5000 * hot.rows {
		d.write(hot, i%hot.rows)
	}
	run := func(b *testing.B) {
		for b.Loop() {
			same(b, "keys", len(scan(b, d.store, everything, kv.Revision(d.rev.Load()-1000))), hot.rows)
		}
	}
	b.Run("in memory", run)
	must(b, d.store.Flush())
	b.Run("flushed", run)
}

// BenchmarkInstallBesideWrites reports how long the loop is held up while snapshots are installed.
func BenchmarkInstallBesideWrites(b *testing.B) {
	moved, busy := table{"moved", 2000, 49_000}, table{"busy", 100_000, 1000}
	if b.N == 1 {
		return
	}
	source, d := newDriver(b, 0, moved), newDriver(b, 0, busy)
	var stopped atomic.Bool
	var installer sync.WaitGroup
	installer.Go(func() {
		start, installs := time.Now(), 0
		for ; !stopped.Load(); installs++ {
			copySpan(b, source.store, d.store, keys.Prefix("\x02moved"))
		}
		megabytes := float64(installs * moved.rows * moved.bytes >> 20)
		b.ReportMetric(megabytes/time.Since(start).Seconds(), "installed-MB/s")
	})
	d.run(20_000, func(int) { d.write(busy, d.skewed(busy)) })
	stopped.Store(true)
	installer.Wait()
}

func BenchmarkOpenSmall(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		store, err := Open("store", Options{FS: vfs.NewCrashableMem(), Small: true})
		must(b, err)
		must(b, store.Close())
	}
}

func BenchmarkFlushSmall(b *testing.B) {
	store := openSmall(b, vfs.NewCrashableMem())
	b.ReportAllocs()
	for rev := kv.Revision(1); b.Loop(); rev++ {
		must(b, store.Put(kv.Record{Key: fmt.Sprint(rev % 100), Modified: rev}))
		must(b, store.Flush())
	}
}
