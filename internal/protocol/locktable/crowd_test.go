package locktable_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
)

// Puts with one lease all compare its gate, which is c here.
func TestAnUnlockLeavesACrowdThatOnlyComparesItsKeyUntilTheNextTick(t *testing.T) {
	const others = 100
	l := newLeader()
	run := func(format string, args ...any) string {
		command, arguments, err := datadriven.ParseLine(fmt.Sprintf(format, args...))
		if err != nil {
			t.Fatal(err)
		}
		return l.run(t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
	}
	run("acquire txn=first born=1 if=c@0 put=a")
	run("acquire txn=second born=2 if=c@0 put=a")
	for i := range others {
		run("acquire txn=holder%d born=3 if=c@0 put=k%d", i, i)
		run("acquire txn=waiter%d born=4 if=c@0 put=k%d", i, i)
	}
	if got := run("release txn=first"); got != "second: granted\n" {
		t.Errorf("the unlock woke %d writers, and not just the next for its key", strings.Count(got, "\n"))
	}
	if woken := slices.Collect(l.table.Wake(l.table.Changed())); len(woken) != others || l.table.Wanted(keys.Set{keys.Users}) {
		t.Errorf("the tick woke %d of %d", len(woken), others)
	}
}
