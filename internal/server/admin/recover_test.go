package admin

import (
	"context"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/recovery"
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

func TestConfirmingAPlanThatLosesNoNodeAsksToLoseNone(t *testing.T) {
	var asked recovery.Options
	s := server{Config{Recover: func(_ context.Context, options recovery.Options) (*recovery.Result, error) {
		asked = options
		return new(recovery.Result), nil
	}}}
	if _, err := s.recover(t.Context(), RecoverRequest{}.Confirming(Recovery{}), nil); err != nil || !asked.Apply || !asked.OnlyNamed {
		t.Errorf("it asks for %+v, and ends with %v", asked, err)
	}
}
