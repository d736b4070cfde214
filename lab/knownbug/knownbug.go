// Package knownbug marks a test as expected to fail, because the bug that it shows is still open:
//
//	func TestSomething(t *testing.T) {
//		if knownbug.Fails(t, "bug-something.md", `the write was lost`) {
//			return
//		}
//		// The test, as it will stand once the bug is fixed.
//	}
//
// The test still runs, in a process of its own, so the bug may also be a panic. To see it fail as any
// other test would, set SHAPESHIFT_UNMARKED=1.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

const (
	unmarked = "SHAPESHIFT_UNMARKED"

	// tailBytes is how much of an unexpected outcome's output is shown.
	tailBytes = 8 << 10

	// spareTime is how long before its package's deadline a marked test is stopped, so that it can still be judged.
	spareTime = 20 * time.Second
)

// Unmarked reports whether marks are ignored in this process, as in one that a marked test has started.
// Setting SHAPESHIFT_UNMARKED shows a known bug as a plain failure. It is off so that the suite passes; turn it on while
// fixing that bug. It has no gain to measure, and no journal entry.
func Unmarked() bool { return os.Getenv(unmarked) != "" }

// Fails marks a test whose bug shows in every run. The test passes only if it fails with output that
// matches the regular expression symptom. journal names the bug's file in the folder journal.
// If Fails returns true the test has been run and judged, and the caller must return.
func Fails(t *testing.T, journal, symptom string) bool {
	t.Helper()
	return mark(t, journal, symptom, t.Errorf)
}

// MayFail is like Fails, for a bug that depends on a race or on the machine's speed. No run can show
// that such a bug is gone, so the outcome is only logged.
func MayFail(t *testing.T, journal, symptom string) bool {
	t.Helper()
	return mark(t, journal, symptom, t.Logf)
}

func mark(t *testing.T, journal, symptom string, unexpected func(format string, args ...any)) bool {
	t.Helper()
	if Unmarked() {
		return false
	}
	if err := findJournal(journal); err != nil {
		t.Fatal(err)
	}
	output, failed := rerun(t)
	label := fmt.Sprintf("KNOWN BUG %s (journal/%s)", t.Name(), journal)
	shown := regexp.MustCompile(`.*(?:` + symptom + `).*`).FindString(output)
	switch {
	case !failed && strings.Contains(output, "--- SKIP: "+t.Name()+" "):
		t.Logf("%s cannot be shown here:\n%s", label, tail(output))
	case !failed:
		unexpected("%s did not show; if it has been fixed, take the mark off", label)
	case shown == "":
		unexpected("%s: the test failed, but not with %q:\n%s", label, symptom, tail(output))
	default:
		t.Logf("%s: %s", label, strings.TrimSpace(shown))
	}
	return true
}

// rerun runs the test alone and unmarked, in another process.
func rerun(t *testing.T) (output string, failed bool) {
	t.Helper()
	var pattern []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		pattern = append(pattern, "^"+regexp.QuoteMeta(name)+"$")
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(pattern, "/"), fmt.Sprint("-test.short=", testing.Short())}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, fmt.Sprint("-test.timeout=", max(time.Until(deadline)-spareTime, time.Millisecond)))
	}
	binary, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	child := exec.Command(binary, args...)
	child.Env = append(os.Environ(), unmarked+"=1")
	printed, err := child.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited {
		t.Fatal(err)
	}
	return string(printed), err != nil
}

// findJournal looks for the bug's file from the package's directory upwards.
func findJournal(name string) error {
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, missing := os.Stat(filepath.Join(dir, "journal", name)); missing == nil {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("there is no journal/%s", name), err)
}

func tail(output string) string { return output[max(0, len(output)-tailBytes):] }
