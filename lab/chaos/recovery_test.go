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

func TestAWriteThatIsLeftOutMustBeInDoubt(t *testing.T) {
	const span = `"start": "a", "end": "m", "may_lose": true, "kept_up_to": 10, "resumed_at": 90`
	const write = `[{"revision": 20, "keys": [{"start": "b"}]}]`
	for text, sound := range map[string]bool{
		`{"spans": [{` + span + `, "unconfirmed": ` + write + `}], "in_doubt": [{"start": "b"}]}`: true,
		`{"spans": [{` + span + `, "unconfirmed": ` + write + `}], "in_doubt": [{"start": "c"}]}`: false,
		`{"spans": [{` + span + `, "dropped": ` + write + `}], "in_doubt": [{"start": "b"}]}`:     false,
	} {
		report := recoveryReport{acceptedBy: 95}
		if err := json.Unmarshal([]byte(text), &report); err != nil {
			t.Fatal(err)
		}
		if err := report.checkWithheld(nil); (err == nil) != sound {
			t.Errorf("%s: %v", text, err)
		}
		want := history.Window{Tail: history.Tail{Span: only("b"), Above: 19}, Below: 95}
		if got := report.refused(map[string]bool{}); sound && (len(got) != 2 || got[1] != want) {
			t.Errorf("reads may be refused in %+v, and not in %+v", got, want)
		}
	}
}
