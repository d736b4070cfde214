package mvcc

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// addPage copies one page, and returns what is left.
func addPage(t *testing.T, from, to *Store, b Backfill, maxBytes int) (Backfill, error) {
	source, own := from.View(), to.View()
	defer source.Close()
	defer own.Close()
	data, err := source.Page(b, maxBytes)
	must(t, err)
	older, err := own.CheckPage(b, data)
	if err != nil {
		return b, err
	}
	must(t, to.AddOlder(older))
	return older.Rest, nil
}

// agree compares two stores by scans, and by reads of single keys, which go through the cache.
func agree(t *testing.T, what string, got, want *Store, from, upTo kv.Revision) {
	t.Helper()
	for at := from; at <= upTo; at++ {
		what := fmt.Sprintf("%s, at %d", what, at)
		same(t, what, scan(t, got, everything, at), scan(t, want, everything, at))
		for key := 'a'; key < 'i'; key++ {
			same(t, what, scan(t, got, keys.Point(string(key)), at), scan(t, want, keys.Point(string(key)), at))
		}
	}
}

// A store misses a stretch of writes and imports the newest revisions, perhaps keeping its own history. It is then
// backfilled while writes go on, the sender collects, and the copying is now and then begun again.
func TestABackfillRestoresHistory(t *testing.T) {
	t.Parallel()
	for seed := range backfillSeeds() {
		rng, what := rand.New(rand.NewPCG(seed, 0)), fmt.Sprint("seed ", seed)
		truth, source, behind := openSmall(t, vfs.NewMem()), openSmall(t, vfs.NewMem()), openSmall(t, vfs.NewMem())
		var rev kv.Revision
		write := func(n int, stores ...*Store) {
			for range n {
				rev++
				writeRandomly(t, rng, rev, append(stores, truth, source)...)
			}
		}
		write(rng.IntN(15), behind)
		kept := rev
		write(2 + rng.IntN(30))
		upTo := kept + 1 + kv.Revision(rng.IntN(int(rev-kept)))
		importer, err := behind.Import(everything)
		must(t, err)
		if rng.IntN(3) == 0 {
			kept = 0
		} else {
			importer.Keep(0, kept, upTo)
		}
		view := source.View()
		for _, chunk := range export(t, view.Export(everything, upTo, rev), 4000) {
			must(t, importer.Add(chunk))
		}
		view.Close()
		must(t, importer.Install(Change{Clear: []keys.Span{everything}}))

		b := Backfill{Keys: everything, At: upTo, From: kv.Revision(rng.IntN(int(upTo))), UpTo: upTo}
		for restarts := 2; !b.Keys.Empty(); {
			b, err = addPage(t, source, behind, b, rng.IntN(2)*rng.IntN(50<<10))
			must(t, err)
			switch rng.IntN(12) {
			case 0:
				write(1, behind)
			case 1:
				b.From = min(b.From+kv.Revision(rng.IntN(5)), upTo-1)
				_, err = source.Collect(everything, b.From)
				must(t, err)
			case 2:
				if restarts--; restarts >= 0 {
					b.Keys, b.At = everything, upTo
				}
			}
			agree(t, what+", under way", behind, truth, upTo, min(upTo+1, rev))
			agree(t, what+", kept", behind, truth, max(kept-1, 0), kept)
		}
		agree(t, what, behind, truth, b.From, rev)
		agree(t, what+", kept", behind, truth, 0, kept)
		_, err = behind.Collect(everything, upTo)
		must(t, err)
		agree(t, what+", collected", behind, truth, upTo, rev)
		must(t, errors.Join(truth.Close(), source.Close(), behind.Close()))
	}
}

// The sender has kept two stretches of history, each below a gap, and may have begun to fill the later gap.
func TestABackfillFromBelowAGapRestoresHistory(t *testing.T) {
	t.Parallel()
	for seed := range backfillSeeds() {
		rng, what := rand.New(rand.NewPCG(seed, 2)), fmt.Sprint("seed ", seed)
		truth, source, behind := openSmall(t, vfs.NewMem()), openSmall(t, vfs.NewMem()), openSmall(t, vfs.NewMem())
		var rev, threshold kv.Revision
		write := func(stores ...*Store) {
			for range 1 + rng.IntN(15) {
				rev++
				writeRandomly(t, rng, rev, stores...)
			}
		}
		install := func(to *Store, kept, threshold kv.Revision) {
			importer, err := to.Import(everything)
			must(t, err)
			if kept > 0 {
				importer.Keep(0, kept, threshold)
			}
			view := truth.View()
			defer view.Close()
			for _, chunk := range export(t, view.Export(everything, threshold, rev), 4000) {
				must(t, importer.Add(chunk))
			}
			must(t, importer.Install(Change{Clear: []keys.Span{everything}}))
		}
		var stretches [2]struct{ from, to kv.Revision }
		for i := range stretches {
			write(truth, source)
			stretches[i].from, stretches[i].to = threshold, rev
			write(truth)
			threshold = rev
			install(source, stretches[i].to, threshold)
		}
		var err error
		b := Backfill{Keys: everything, At: threshold, From: stretches[1].to, UpTo: threshold}
		for pages := rng.IntN(6); pages > 0 && !b.Keys.Empty(); pages-- {
			b, err = addPage(t, truth, source, b, 0)
			must(t, err)
		}

		kept := stretches[rng.IntN(2)]
		upTo := kept.to - kv.Revision(rng.IntN(int(kept.to-kept.from)))
		install(behind, 0, upTo)
		for b = (Backfill{Keys: everything, At: upTo, From: kept.from, UpTo: upTo}); !b.Keys.Empty(); {
			b, err = addPage(t, source, behind, b, rng.IntN(2)*rng.IntN(50<<10))
			must(t, err)
		}
		agree(t, what, behind, truth, kept.from, rev)
		must(t, errors.Join(truth.Close(), source.Close(), behind.Close()))
	}
}

// The sender has another history, from some revision on.
func TestAWrongBackfillChangesNothingThatWasReadable(t *testing.T) {
	t.Parallel()
	refused := 0
	for seed := range backfillSeeds() {
		rng := rand.New(rand.NewPCG(seed, 1))
		truth, liar, own := openSmall(t, vfs.NewMem()), openSmall(t, vfs.NewMem()), openSmall(t, vfs.NewMem())
		const upTo, last = 20, 24
		fork := kv.Revision(rng.IntN(upTo))
		for rev := kv.Revision(1); rev <= last; rev++ {
			if rev < fork || rng.IntN(4) > 0 {
				writeRandomly(t, rng, rev, truth, own, liar)
			} else {
				writeRandomly(t, rng, rev, truth, own)
				writeRandomly(t, rng, rev, liar)
			}
		}
		_, err := own.Collect(everything, upTo)
		must(t, err)
		b := Backfill{Keys: everything, At: upTo, From: kv.Revision(rng.IntN(upTo)), UpTo: upTo}
		for err == nil && !b.Keys.Empty() {
			b, err = addPage(t, liar, own, b, rng.IntN(2)*rng.IntN(50<<10))
		}
		if errors.Is(err, ErrBadImport) {
			refused++
		} else {
			must(t, err)
		}
		agree(t, fmt.Sprint("seed ", seed), own, truth, upTo, last)
		must(t, errors.Join(truth.Close(), liar.Close(), own.Close()))
	}
	if refused == 0 {
		t.Error("no page was refused")
	}
}

// More keys than fit a page, all deleted by one row: first in the history that is sent, and then before it.
func TestABackfillOfManyKeysIsBounded(t *testing.T) {
	t.Parallel()
	for _, from := range []kv.Revision{1, 2} {
		source, behind := openSmall(t, vfs.NewMem()), openSmall(t, vfs.NewMem())
		for i := range 2*maxPageRows + 10 {
			r := kv.Record{Key: fmt.Sprintf("k%05d", i), Created: 1, Modified: 1, Version: 1}
			must(t, errors.Join(source.Put(r), behind.Put(r)))
		}
		must(t, errors.Join(source.Delete(everything, 2), behind.Delete(everything, 3)))
		pages := 0
		for b := (Backfill{Keys: everything, At: 3, From: from, UpTo: 3}); !b.Keys.Empty(); pages++ {
			var err error
			b, err = addPage(t, source, behind, b, 1<<30)
			must(t, err)
		}
		if pages < 3 {
			t.Errorf("from %d, it took only %d pages", from, pages)
		}
		agree(t, fmt.Sprint("from ", from), behind, source, from, 3)
	}
}

// backfillSeeds returns how many seeds to run. They are slow under the race detector, and have no races to show it.
func backfillSeeds() uint64 {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 15
	}
	return 150
}
