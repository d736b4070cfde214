package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func loadedRecords(first, count int, value []byte) (records []kv.Record) {
	for i := range count {
		r := kv.Record{Key: keys.User(fmt.Sprintf("loaded/%012d", first+i)), Value: value, Created: 7, Modified: kv.Revision(9 + i), Version: 3}
		r.Sum = r.MakeSum()
		records = append(records, r)
	}
	return records
}

func openForLoads(t testing.TB, dir string, o Options) (*Store, func(error)) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	s, err := Open(dir, o)
	must(err)
	t.Cleanup(func() { s.Close() })
	return s, must
}

// The keys have been deleted and read, so the cache has them as absent, a scan has left a gap, and a lookup is under way.
func TestALoadIsSeenThroughEveryCache(t *testing.T) {
	s, must := openForLoads(t, "store", Options{FS: vfs.NewMem(), Small: true, CacheBytes: 8 << 20})
	records := loadedRecords(0, 500, []byte("v"))
	for _, r := range records {
		must(s.Put(kv.Record{Key: r.Key, Created: 1, Modified: 1, Version: 1}))
		must(s.Delete(keys.Point(r.Key), 2))
	}
	count := func() (n int) {
		must(s.Scan(keys.Clients, 1000, func(kv.Record, func() ([]byte, error)) bool { n++; return true }))
		return n
	}
	count()
	records = loadedRecords(0, 501, []byte("v"))
	lookup := s.Lookup([]keys.Span{keys.Point(records[500].Key)})
	_, _, err := lookup.Get(records[500].Key, 3)
	must(err)

	_, err = s.Load(records).Run()
	must(err)
	lookup.Close()
	lookup.Finish()
	for _, want := range records {
		if got, _, err := s.Get(want.Key, 1000); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("got %v, %v; want %v", got, err, want)
		}
	}
	if n := count(); n != len(records) {
		t.Errorf("a scan finds %d of %d keys", n, len(records))
	}
}

func TestALoadLeavesNothingInKeysThatHaveBeenCleared(t *testing.T) {
	s, must := openForLoads(t, "store", Options{FS: vfs.NewMem(), Small: true})
	load := s.Load(loadedRecords(0, 10, nil))
	must(s.Save(Change{Clear: []keys.Span{keys.Clients}}))
	stored, err := load.Run()
	must(err)
	has, err := s.HasVersion(keys.Clients, func(string, []byte) bool { return true })
	must(err)
	if left, _ := s.options.FS.List(s.importDir()); stored || has || len(left) > 0 {
		t.Errorf("stored %v, has versions %v, files left %v", stored, has, left)
	}
}

// BenchmarkLoad gives a store 2 MiB of sorted records at a time, for 16 spans in turn, and counts the final flush. Run it
// with -benchtime 500x. "written" is what flushes and compactions have written, for each byte that was loaded.
func BenchmarkLoad(b *testing.B) {
	for _, valueBytes := range []int{64, 1 << 10} {
		for _, way := range []string{"memtable", "tables"} {
			b.Run(fmt.Sprint(valueBytes, "B/", way), func(b *testing.B) {
				s, must := openForLoads(b, b.TempDir(), Options{})
				const spans, bytes = 16, 2 << 20
				count, noise := bytes/(valueBytes+68), make([]byte, bytes)
				_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
				var busy time.Duration
				for i := range b.N {
					records := loadedRecords(i%spans*1e10+i/spans*count, count, nil)
					for j := range records {
						records[j].Value = noise[j*valueBytes:][:valueBytes]
					}
					began := time.Now()
					if way == "tables" {
						_, err := s.Load(records).Run()
						must(err)
					}
					for j := 0; way == "memtable" && j < len(records); j++ {
						must(s.Put(records[j]))
					}
					if i == b.N-1 {
						must(s.Flush())
					}
					busy += time.Since(began)
				}
				m := s.Metrics()
				b.ReportMetric(float64(b.N*count)/busy.Seconds(), "keys/s")
				b.ReportMetric(float64(m.WrittenBytes)/float64(b.N*bytes), "written")
				b.ReportMetric(float64(m.CompactionDebtBytes)/float64(b.N*bytes), "debt")
			})
		}
	}
}
