package chaos

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// The keys that a partial transaction has lost are in some span's window already. It must widen no other.
func TestOnlyTransactionsThatAreUndoneAnnounceRefusals(t *testing.T) {
	var report recoveryReport
	if err := json.Unmarshal([]byte(`{
		"spans": [{"start": "a", "end": "c", "may_lose": true, "kept_up_to": 10, "resumed_at": 90}],
		"transactions": [
			{"id": "1", "fate": "partial", "revision": 20, "without_effect_on": [{"start": "b"}]},
			{"id": "2", "fate": "rolled-back", "revision": 40, "without_effect_on": [{"start": "m", "end": "n"}]},
			{"id": "3", "fate": "in-doubt", "revision": 30, "without_effect_on": [{"start": "p", "end": "q"}]}
		]}`), &report); err != nil {
		t.Fatal(err)
	}
	want := []history.Window{
		{Tail: history.Tail{Span: history.Span{Start: "a", End: "c"}, Above: 10}, Below: 90},
		{Tail: history.Tail{Span: history.Span{Start: "m", End: "q"}, Above: 29}, Below: 90},
	}
	if got := report.refused(map[string]bool{}); !slices.Equal(got, want) {
		t.Errorf("reads may be refused in %+v, and not just in %+v", got, want)
	}
}
