package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// One store misses two stretches of another's random writes. After each it imports the other's newest revisions,
// and keeps its own. The two must agree at every revision that it has kept or imported.
func TestAnImportKeepsOlderHistory(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		source, behind := openSmall(t, vfs.NewMem()), openSmall(t, vfs.NewMem())
		var rev kv.Revision
		var readable []kv.Revision
		for range 2 {
			for range 1 + rng.IntN(30) {
				rev++
				writeRandomly(t, rng, rev, source, behind)
				readable = append(readable, rev)
			}
			kept := rev
			for range rng.IntN(30) {
				rev++
				writeRandomly(t, rng, rev, source)
			}
			gcThreshold := kept + kv.Revision(rng.IntN(int(rev-kept)+1))
			importer, err := behind.Import(everything)
			must(t, err)
			importer.Keep(0, kept, gcThreshold)
			view := source.View()
			for _, chunk := range export(t, view.Export(everything, gcThreshold, rev), rng.IntN(4000)) {
				must(t, importer.Add(chunk))
			}
			view.Close()
			must(t, importer.Install(Change{Clear: []keys.Span{everything}}))
			for at := gcThreshold; at <= rev; at++ {
				readable = append(readable, at)
			}
			for _, at := range readable {
				same(t, fmt.Sprintf("seed %d, at %d", seed, at), scan(t, behind, everything, at), scan(t, source, everything, at))
			}
		}
	}
}

func writeRandomly(t *testing.T, rng *rand.Rand, rev kv.Revision, stores ...*Store) {
	key, kind := rune('a'+rng.IntN(8)), rng.IntN(8)
	value := make([]byte, 1+rng.IntN(2)*rng.IntN(40<<10)) // some imports spill, and some do not
	for _, s := range stores {
		switch kind {
		case 0:
			must(t, s.Delete(keys.Span{Start: string(key), End: string(key + 3)}, rev))
		case 1, 2:
			must(t, s.Delete(keys.Point(string(key)), rev))
		default:
			must(t, s.Put(kv.Record{Key: string(key), Value: value, Created: rev, Modified: rev, Version: 1}))
		}
	}
}
