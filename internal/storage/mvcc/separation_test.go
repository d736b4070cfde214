package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

func TestASnapshotHasItsNeighboursValuesCopiedOnlyIfThatIsCheap(t *testing.T) {
	const valueBytes, neighbourRows, snapshotRows = 32 << 10, 4, 64
	source := openSmall(t, vfs.NewMem())
	fill(t, source, "m", snapshotRows, 1, valueBytes)
	for name, test := range map[string]struct {
		flushes        int
		frugal, copied bool
	}{
		"a few neighbours": {flushes: 2, copied: true},
		"many":             {flushes: mostNeighbours + 1},
		"a full disk":      {flushes: 2, frugal: true},
	} {
		s := openSmall(t, vfs.NewMem())
		s.tuning.tableBytes = 64 << 20
		for round := range test.flushes {
			fill(t, s, fmt.Sprint("a", round), neighbourRows, kv.Revision(1+round), valueBytes)
			fill(t, s, fmt.Sprint("z", round), neighbourRows, kv.Revision(1+round), valueBytes)
			must(t, s.Flush())
		}
		must(t, s.compact(t.Context(), everything))
		s.SetFrugal(test.frugal)
		before := s.Metrics().WrittenBytes
		copySpan(t, source, s, keys.Prefix("m"))
		must(t, s.compact(t.Context(), everything))
		written, neighbours := s.Metrics().WrittenBytes-before, int64(test.flushes*2*neighbourRows*valueBytes)
		separated := int64(s.db.Metrics().BlobFiles.ReferencedValueSize) > neighbours
		if separated != test.copied {
			t.Errorf("%s: the snapshot was separated: %v; %d bytes were written beside %d", name, separated, written, neighbours)
		}
	}
}
