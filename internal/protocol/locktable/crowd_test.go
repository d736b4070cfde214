package locktable_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/knobs"
)

// scripted returns a leader, and a function that has it run a line of a script.
func scripted(t *testing.T) (*leader, func(format string, args ...any) string) {
	l := newLeader()
	return l, func(format string, args ...any) string {
		command, arguments, err := datadriven.ParseLine(fmt.Sprintf(format, args...))
		if err != nil {
			t.Fatal(err)
		}
		return l.run(t, &datadriven.TestData{Cmd: command, CmdArgs: arguments})
	}
}

// Puts with one lease all compare its gate, which is c here.
func TestAnUnlockLeavesACrowdThatOnlyComparesItsKeyUntilTheNextTick(t *testing.T) {
	const others = 100
	l, run := scripted(t)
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

// A new leader applies hundreds of refusals for one key in a turn of its loop, and each wakes that key's queue.
func TestABurstOfWakesGoesThroughALongQueueOnlyAFewTimes(t *testing.T) {
	const waiting = 500
	l, run := scripted(t)
	for i := range waiting + 1 {
		run("acquire txn=t%d born=%d if=a@0 put=a", i, i+1)
	}
	key, walks := l.requests[0].Footprint.All, 0
	wake := func(woken iter.Seq[*request]) {
		for r := range woken {
			walks++ // only the head is woken
			l.try(r)
		}
	}
	for range waiting {
		wake(l.table.WakeUncrowded(key))
	}
	if walks == 0 || walks > 10 {
		t.Errorf("%d wakes went through the queue %d times", waiting, walks)
	}
	walks = 0
	wake(l.table.Wake(l.table.Changed()))
	wake(l.table.WakeUncrowded(key))
	if walks != 2 {
		t.Errorf("the tick and the next wake went through the queue %d times, and not once each", walks)
	}
}

func TestAPrepareCountsALongQueueOnlyAsFarAsItMatters(t *testing.T) {
	_, run := scripted(t)
	run("acquire txn=holder born=1 if=a@0 put=a")
	run("acquire txn=first born=2 if=a@0 put=a")
	run("advance 5ms")
	for i := range 500 {
		run("acquire txn=t%d born=%d if=a@0 put=a", i, i+3)
	}
	run("wake keys=a") // the first goes to the back of the index
	want := fmt.Sprintf("behind %d, the longest for 5ms", knobs.Default().ShedBehind+1)
	if got := run("acquire txn=last born=1000 if=a@0 put=a"); !strings.Contains(got, want) {
		t.Errorf("got %q, and not %q", got, want)
	}
}
