package mvcc

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// The first sweep after a restart compacts by itself. The node must still hear of it, since its log has the same data.
func TestReclaimReportsOnceWhatASweepHasDropped(t *testing.T) {
	t.Parallel()
	for _, again := range []bool{false, true} {
		s := openSmall(t, vfs.NewMem())
		expect := func(when string, want bool) {
			if freed, err := s.Reclaim(t.Context()); err != nil || freed != want {
				t.Errorf("%s (again: %v), Reclaim returns %v, %v", when, again, freed, err)
			}
		}
		putRandom(t, s, "k/", 1, 8, minReclaimBytes/4)
		putRandom(t, s, "k/", 2, 8, 1)
		expect("before the sweep", false)
		if _, err := s.sweep(keys.Prefix("k/"), 2, nil, again); err != nil {
			t.Fatal(err)
		}
		expect("after the sweep", true)
		expect("later", false)
	}
}

// The store may stop before it has reclaimed, or the node before it has then scrubbed its log.
func TestWhatASweepHasDroppedIsReclaimedAfterARestart(t *testing.T) {
	t.Parallel()
	for calls, want := range []bool{true, true, false} {
		fs := vfs.NewMem()
		s := openSmall(t, fs)
		putRandom(t, s, "k/", 1, 8, minReclaimBytes/4)
		must(t, s.Flush())
		putRandom(t, s, "k/", 2, 8, 1)
		_, err := s.Collect(keys.Prefix("k/"), 2)
		for ; calls > 0 && err == nil; calls-- {
			_, err = s.Reclaim(t.Context())
		}
		must(t, errors.Join(err, s.Flush(), s.Close()))

		s = openSmall(t, fs)
		spans := s.garbage.spans
		if freed, err := s.Reclaim(t.Context()); err != nil || freed != want || (len(spans) > 0) != want {
			t.Errorf("Reclaim compacts %v and returns %v, %v; want %v", spans, freed, err, want)
		}
	}
}
