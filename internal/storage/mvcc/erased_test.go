package mvcc

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

func TestKeysThatCameAndWentNoLongerCountAsErased(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"during", "after"} {
		fs, source := vfs.NewMem(), openSmall(t, vfs.NewMem())
		s, visitor, absent := openSmall(t, fs), keys.Prefix("m/"), keys.Prefix("q/")
		putRandom(t, source, "m/", 1, 5, 32)
		must(t, s.Erase(t.Context(), keys.Set{visitor, absent}))
		if when == "after" {
			must(t, s.NoteErased())
		}
		copySpan(t, source, s, visitor)
		must(t, s.Save(Change{Clear: []keys.Span{visitor}}))
		if when == "during" {
			must(t, s.NoteErased())
		}
		running := s.Erased()
		must(t, errors.Join(s.Flush(), s.Close()))
		if reopened := openSmall(t, fs).Erased(); !slices.Equal(running, keys.Set{absent}) || !slices.Equal(reopened, running) {
			t.Errorf("%v came %s the erasure: %v count as erased, and %v after a restart", visitor, when, running, reopened)
		}
	}
}

func TestAnOlderReleasesRecordOfErasedKeysIsNotTrusted(t *testing.T) {
	t.Parallel()
	fs, set := vfs.NewMem(), keys.Set{keys.Prefix("m/")}
	s := openSmall(t, fs)
	must(t, errors.Join(s.db.Set(appendPrefix(nil, tableErased, ""), codec.Marshal(&set), pebble.NoSync), s.Flush(), s.Close()))
	if s = openSmall(t, fs); len(s.Erased()) > 0 {
		t.Errorf("%v count as erased", s.Erased())
	}
	var old keys.Set
	must(t, errors.Join(s.Erase(t.Context(), set), s.NoteErased(), s.readSoleRow(tableErased, &old)))
	if !slices.Equal(old, set) {
		t.Errorf("an older release would read the new record as %v, want %v", old, set)
	}
}
