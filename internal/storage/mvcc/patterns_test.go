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

// A pattern is a way to use DeleteRange. Each round puts a batch of keys, and deletes a span that has them.
type pattern struct {
	name string
	key  func(round, i int) string
	span func(round int) keys.Span
}

const origin = 500_000

func queued(n int) string { return fmt.Sprintf("q%07d", origin+n) }

func ascending(round, i int) string { return fmt.Sprintf("%s/%03d", queued(round), i) }

func places(from, to int) keys.Span { return keys.Span{Start: queued(from), End: queued(to)} }

var patterns = []pattern{
	{"queue", ascending, func(r int) keys.Span { return places(0, r+1) }},
	{"sliding", ascending, func(r int) keys.Span { return places(r-500, r+1) }},
	{"shrinking", ascending, func(r int) keys.Span { return places(r, origin) }},
	{"identical", ascending, func(int) keys.Span { return keys.Prefix("q") }},
	{
		"stack", func(r, i int) string { return ascending(-r, i) },
		func(r int) keys.Span { return places(-r, 1) },
	},
	{
		"nested", func(r, i int) string { return ascending(r*(1-(r+i)%2*2), i) },
		func(r int) keys.Span { return places(-r, r+1) },
	},
	{
		"scattered",
		func(r, i int) string { return fmt.Sprintf("q%016x", rand.NewPCG(uint64(r), uint64(i)).Uint64()) },
		func(int) keys.Span { return keys.Prefix("q") },
	},
}

// play does to a store what a node does for some rounds: it checks, applies and counts each delete.
func (p pattern) play(t testing.TB, s *Store, from, to, batch int) {
	for round := from; round < to; round++ {
		rev := kv.Revision(2*round + 1)
		for i := range batch {
			must(t, s.Put(kv.Record{Key: p.key(round, i), Value: []byte("v"), Created: rev, Modified: rev, Version: 1}))
		}
		span := p.span(round)
		must(t, s.Scan(span, rev, func(kv.Record, func() ([]byte, error)) bool { return false }))
		must(t, s.Delete(span, rev+1))
		view := s.View()
		same(t, "keys deleted", count(t, view, span, rev), batch)
		view.Close()
	}
}

func count(t testing.TB, r kv.Reader, span keys.Span, at kv.Revision) (n int) {
	must(t, r.Scan(span, at, func(kv.Record, func() ([]byte, error)) bool {
		n++
		return true
	}))
	return n
}

func exportedBytes(t testing.TB, s *Store) (size int) {
	view := s.View()
	defer view.Close()
	for _, chunk := range export(t, view.Export(everything, 0, latest), 1<<20) {
		size += len(chunk)
	}
	return size
}

// A snapshot has every version and deletion that the disk and a restart have, so its size stands for theirs.
func TestOverlappingDeletesTakeLinearSpace(t *testing.T) {
	const rounds, batch = 150, 6
	for _, p := range patterns {
		t.Run(p.name, func(t *testing.T) {
			store := openSmall(t, vfs.NewMem())
			p.play(t, store, 0, rounds, batch)
			half := exportedBytes(t, store)
			p.play(t, store, rounds, 2*rounds, batch)
			if whole := exportedBytes(t, store); whole > half*21/10 {
				t.Errorf("twice the deletes take %d bytes instead of %d", whole, half)
			}
		})
	}
}

// BenchmarkDeletePatterns runs b.N rounds on a real disk, and then replays the last of them as after a crash.
func BenchmarkDeletePatterns(b *testing.B) {
	for _, p := range patterns {
		for _, batch := range []int{1, 100} {
			b.Run(fmt.Sprintf("%s/%d", p.name, batch), func(b *testing.B) {
				dir := b.TempDir()
				store, err := Open(dir, Options{CacheBytes: 64 << 20})
				must(b, err)
				p.play(b, store, 0, b.N, batch)
				b.StopTimer()
				must(b, store.Flush())
				b.ReportMetric(float64(store.DiskBytes())/1e6, "disk-MB")
				must(b, store.Close())

				began := time.Now()
				store, err = Open(dir, Options{CacheBytes: 64 << 20})
				must(b, err)
				b.ReportMetric(time.Since(began).Seconds(), "open-s")
				p.play(b, store, max(b.N-64, 0), b.N, batch)
				b.ReportMetric(time.Since(began).Seconds(), "replay-s")
				must(b, store.Close())
			})
		}
	}
}
