package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"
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

// A test that may fail may also hang, or be starved. That must not run its whole package out of time.
func TestAMarkedTestEndsBeforeItsPackageTimesOut(t *testing.T) {
	const hang = "SHAPESHIFT_TEST_HANG"
	if os.Getenv(hang) != "" {
		if !MayFail(t, "README.md", "write was lost") {
			time.Sleep(time.Hour)
		}
		return
	}
	binary, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	inner := exec.Command(binary, "-test.run=^"+t.Name()+"$", fmt.Sprint("-test.timeout=", spareTime+time.Second))
	inner.Env = append(os.Environ(), hang+"=1", unmarked+"=")
	if output, err := inner.CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, tail(string(output)))
	}
}
