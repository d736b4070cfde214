package admin

import (
	"strings"
	"testing"
)

// Its keys are spelled as a user's would be, and an operator would set about mending those.
func TestTheSystemGroupsDroppedWritesAreNotShownAsUsers(t *testing.T) {
	dropped := func(key Key) []ListedWrite { return []ListedWrite{{Revision: 7, Keys: []KeyRange{{Start: key}}}} }
	var out strings.Builder
	err := PrintRecovery(&out, Recovery{Spans: []RecoveredSpan{
		{System: true, Dropped: dropped("policy/a")}, {Dropped: dropped("policy/b")},
	}})
	if text := out.String(); err != nil || !strings.Contains(text, "(system) policy/a") || strings.Count(text, "(system) policy") != 1 {
		t.Errorf("%v:\n%s", err, text)
	}
}
