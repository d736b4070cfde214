package admin

import (
	"strings"
	"testing"
)

// A recovery that rebuilds nothing can still lose a write, since it ends the wait of a restarted voter.
func TestAPlanThatRebuildsNothingSaysWhatItRisks(t *testing.T) {
	var out strings.Builder
	err := PrintRecovery(&out, Recovery{Lost: []string{"virginia-1"}, Survivors: []string{"ohio-1", "sydney-1"}})
	if err != nil || !strings.Contains(out.String(), "old copy") {
		t.Errorf("it says %q (%v)", &out, err)
	}
}
