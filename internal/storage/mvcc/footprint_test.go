package mvcc

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A machine of 16 GB caches 896 MiB of blocks. If the indexes and filters of 100 GB take under half of that, a cold get
// reads only the blocks of its key and its value. A snapshot's tables are the worse case, since they hold the values too.
func TestIndexesAndFiltersFitInTheCache(t *testing.T) {
	t.Parallel()
	const rows, rowBytes, room = 20_000, 1000, 448 << 20
	var stores [2]*Store
	for i := range stores {
		s, err := Open("store", Options{FS: vfs.NewMem(), CacheBytes: 8 << 20})
		must(t, err)
		defer s.Close()
		stores[i] = s
	}
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, rowBytes)
	for i := range rows {
		_, _ = random.Read(value)
		key, rev := keys.User(fmt.Sprintf("ship/rotterdam/%09d", i)), kv.Revision(1<<52+random.Uint64()>>24)
		must(t, stores[0].Put(kv.Record{Key: key, Value: value, Created: rev, Modified: rev, Version: 1}))
	}
	view := stores[0].View()
	defer view.Close()
	importer, err := stores[1].Import(keys.Users)
	must(t, err)
	for exporter, done := view.Export(keys.Users, 0, latest), false; !done; {
		var chunk []byte
		chunk, done, err = exporter.Next(256 << 10)
		must(t, err)
		must(t, importer.Add(chunk))
	}
	must(t, importer.Install(Change{Clear: []keys.Span{keys.Users}}))
	for i, name := range []string{"written", "imported"} {
		must(t, stores[i].Flush())
		levels, err := stores[i].db.SSTables(pebble.WithProperties())
		must(t, err)
		var bytes uint64
		for _, level := range levels {
			for _, table := range level {
				bytes += table.Properties.IndexSize + table.Properties.FilterSize
			}
		}
		bytes *= 100e9 / (rows * rowBytes)
		if t.Logf("%s: %d MiB for 100 GB", name, bytes>>20); bytes == 0 || bytes > room {
			t.Fail()
		}
	}
}
