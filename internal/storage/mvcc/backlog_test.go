package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestASortedBacklogKeepsTheLastWriteOfARow(t *testing.T) {
	s, err := Open("store", Options{FS: vfs.NewMem()}) // a small store never has enough rows to sort
	must(t, err)
	defer s.Close()
	const rounds = 3
	for i := range rounds * sortFrom {
		must(t, s.Put(kv.Record{Key: fmt.Sprint(i % sortFrom), Value: []byte{byte(i / sortFrom)}, Created: 1, Modified: 1, Version: 1}))
	}
	same(t, "rows that wait", len(s.backlog.writes), rounds*sortFrom)
	view := s.View() // which does not use the cache
	defer view.Close()
	for i := range sortFrom {
		record, _, err := view.Get(fmt.Sprint(i), 1)
		must(t, err)
		same(t, record.Key, record.Value, []byte{rounds - 1})
	}
}
