package group

import (
	"slices"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/lab/knownbug"
)

func indexRow(name string) string {
	return keys.LeaseIndex + "12345678" + keys.NamedMark + keys.User(name)
}

func TestATieThatWasSavedWithALeasedKeysNameLosesIt(t *testing.T) {
	s, row := New(1, keys.Clients, plan.Quorum, 1), keys.Point(indexRow("eu/whose"))
	s.txns.ties.Others = []Tie{{Span: row, Revision: 5}}
	changed := s.WidenTies(func(span keys.Span) keys.Span { return span })
	if ties := s.Ties(); !changed || strings.Contains(string(codec.Marshal(s)), "whose") || len(ties.Above(4, keys.Set{row})) == 0 {
		t.Errorf("that they changed is %v, and the ties are %v", changed, ties)
	}
}

func TestARecordNamesKeysByTheirRowsInTheIndexOfLeases(t *testing.T) {
	row, want := keys.Set{keys.Point(indexRow("eu/whose"))}, keys.Set{keys.Point(keys.User("eu/whose"))}
	for place, record := range map[string]PrepareRecord{
		"its own keys":   {Keys: row},
		"its other keys": {Everywhere: row},
		"its home":       {Home: &Home{Key: row[0].Start, Cover: keys.Set{keys.Leases}}},
	} {
		if got := record.NamedByRows(); !slices.Equal(got, want) {
			t.Errorf("in %s: got %v", place, got)
		}
	}
	// Each leased put of a restricted user compares such a range. A node that took that for a name would erase for ever.
	forbidden := PrepareRecord{Keys: keys.Set{{Start: indexRow("eu/"), End: indexRow("eu0")}}}
	if got := forbidden.NamedByRows(); len(got) > 0 {
		t.Errorf("a range of rows names %v", got)
	}
}

// A leader has a transaction forgotten in this way while its coordinator is down.
func TestAnOutcomeThatIsKeptForItsCoordinatorNamesNoLeasedKey(t *testing.T) {
	if knownbug.Fails(t, "bug-names-in-the-lease-index.md", "still names") {
		return
	}
	s, id, row := New(1, keys.Leases, plan.Quorum, 1), RequestID{Node: 2, Boot: 1, Seq: 1}, keys.Point(indexRow("eu/whose"))
	everywhere := keys.NewSet(keys.Point(keys.User("eu/whose")), row)
	s.txns.add(&PrepareRecord{Request: id, Keys: keys.Set{row}, Everywhere: everywhere, Outcome: Outcome{Status: Done, Revision: 5}})
	s.txns.forget(id)
	for record := range s.PrepareRecords() {
		if named := record.NamedByRows(); len(named) > 0 {
			t.Errorf("the outcome still names %v", named)
		}
	}
}
