package knownbug

import (
	"fmt"
	"strings"
	"testing"
)

func TestOnlyTheNamedFailureIsExpected(t *testing.T) {
	for name, c := range map[string]struct {
		body      func(*testing.T)
		complaint string
	}{
		"shows":         {func(t *testing.T) { t.Fatal("a write was lost") }, ""},
		"panics":        {func(*testing.T) { panic("a write was lost") }, ""},
		"is gone":       {func(*testing.T) {}, "did not show"},
		"another cause": {func(t *testing.T) { t.Fatal("no port") }, "but not with"},
	} {
		t.Run(name, func(t *testing.T) {
			var complaint string
			complain := func(format string, args ...any) { complaint = fmt.Sprintf(format, args...) }
			if !mark(t, "README.md", "write was lost", complain) {
				c.body(t)
				return
			}
			if (complaint == "") != (c.complaint == "") || !strings.Contains(complaint, c.complaint) {
				t.Errorf("got the complaint %q, want %q", complaint, c.complaint)
			}
		})
	}
}
