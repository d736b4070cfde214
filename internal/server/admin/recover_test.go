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

// A recovery that rebuilds nothing can still lose a write, since it ends the wait of a restarted voter.
func TestAPlanThatRebuildsNothingSaysWhatItRisks(t *testing.T) {
	var out strings.Builder
	err := PrintRecovery(&out, Recovery{Lost: []string{"virginia-1"}, Survivors: []string{"ohio-1", "sydney-1"}})
	if err != nil || !strings.Contains(out.String(), "old copy") {
		t.Errorf("it says %q (%v)", &out, err)
	}
}
