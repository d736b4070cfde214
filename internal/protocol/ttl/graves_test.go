package ttl

import (
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A testHistory has the deletions that it is told of, until it is compacted.
type testHistory struct {
	*testStore
	deleted   []kv.Record
	compacted kv.Revision
}

func (h *testHistory) Deletions(span keys.Span, after, until kv.Revision, visit func(string, kv.Revision)) (kv.Revision, error) {
	for _, d := range h.deleted {
		if span.Contains(d.Key) && d.Modified > max(after, h.compacted) && d.Modified <= until {
			visit(d.Key, d.Modified)
		}
	}
	if after < h.compacted {
		return h.compacted, nil
	}
	return 0, nil
}

// putAndDelete returns the revision of the deletion.
func (h *testHistory) putAndDelete(key string, deletion kv.Op) kv.Revision {
	h.must(doAll(h, []kv.Op{{Kind: kv.OpPut, Span: keys.Point(key), Lease: 1}}))
	result, err := h.Do(&kv.Txn{Then: []kv.Op{deletion}})
	h.must(err)
	h.deleted = append(h.deleted, kv.Record{Key: key, Modified: result.Revision})
	return result.Revision
}

func TestAGraveCountsOnlyIfAllTheHistorySinceShowsNoDeletion(t *testing.T) {
	for steps, want := range map[string]bool{
		"bury other":   true,
		"bury compact": true,
		"bury other tend compact other tend compact": true,
		"bury other compact bury tend":               true,
		"bury other compact":                         false,
		"bury other compact tend":                    false,
		"bury delete":                                false,
		"bury delete tend compact":                   false,
		"bury tend delete compact tend":              false,
	} {
		for _, stem := range []string{keys.User("p/"), keys.User(strings.Repeat("p", maxNameBytes))} {
			h, key := &testHistory{testStore: newStore(t)}, stem+"key"
			var last kv.Revision
			for step := range strings.FieldsSeq(steps) {
				switch step {
				case "bury":
					last = h.putAndDelete(key, bury(key, 1))
				case "delete":
					last = h.putAndDelete(key, remove(keys.Point(key)))
				case "other":
					last = h.putAndDelete(stem+"other", bury(stem+"other", 1))
				case "tend":
					h.must(TendGraves(h))
				case "compact":
					h.compacted = last
				}
			}
			if graves, err := FindGraves(h, key, key, 0); err != nil || (graves.Of(key) != 0) != want {
				t.Errorf("after %q, a key of %d bytes has the graves %v (%v)", steps, len(key), graves, err)
			}
		}
	}
}

func TestTendingNoGravesWritesNothing(t *testing.T) {
	h := &testHistory{testStore: newStore(t)}
	h.must(TendGraves(h))
	h.expect(keys.Leases, 0)
}

func TestANodeThatIsOvertakenVoidsNoGrave(t *testing.T) {
	h, key, other := &testHistory{testStore: newStore(t)}, keys.User("key"), keys.User("other")
	h.putAndDelete(key, bury(key, 1))
	last, reads := h.putAndDelete(other, remove(keys.Point(other))), 0
	h.refuse = func(*kv.Txn) error {
		if reads++; reads == 2 {
			h.must(TendGraves(h))
			h.compacted = last
		}
		return nil
	}
	h.must(TendGraves(h))
	if graves, err := FindGraves(h, key, key, 0); graves.Of(key) == 0 {
		t.Errorf("the grave has gone (%v)", err)
	}
}
