package admission

import (
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

func newGovernor() (g *Controller, pass func(time.Duration)) {
	c := new(clock.Clock)
	pass = func(d time.Duration) { c.Advance(c.Now().Add(d), time.Time{}) }
	pass(time.Hour)
	return New(c), pass
}

func TestOnlyANodeThatIsBothBusyAndLateRefuses(t *testing.T) {
	for _, test := range []struct {
		name    string
		busy    float64
		late    time.Duration
		refuses bool
	}{
		{"busy", 1, time.Millisecond, false},
		{"behind a slow link", 0.3, time.Second, false},
		{"overloaded", 1, time.Second, true},
	} {
		g, _ := newGovernor()
		for range 50 {
			g.Began(test.late)
			g.Worked(test.busy)
		}
		if g.Refuses(test.late) != test.refuses {
			t.Errorf("%s: refuses = %v", test.name, !test.refuses)
		}
		for range 50 {
			g.Worked(0.1)
		}
		if g.Refuses(test.late) {
			t.Errorf("%s: still refuses after the load has gone", test.name)
		}
	}
}

func TestRetriesAreRationed(t *testing.T) {
	g, pass := newGovernor()
	count := func() (n int) {
		for g.MayRetry(0) {
			n++
		}
		return n
	}
	if n := count(); n != retryBurst {
		t.Errorf("a burst of %d retries, want %d", n, retryBurst)
	}
	pass(time.Second)
	if count() != retriesPerSecond {
		t.Error("the allowance did not grow back at its rate")
	}
}

func TestALineServesInOrderAndOnlySoMuchInATurn(t *testing.T) {
	const longestLine = 32_768
	var line Queue[int]
	for i := 0; line.Join(i, 0, longestLine); i++ {
	}
	if line.Len() != longestLine {
		t.Fatalf("the line took %d", line.Len())
	}
	for next := 0; line.Len() > 0; line.EndIteration() {
		first := next
		for work, _, ok := line.Head(0); ok && line.Serve(); work, _, ok = line.Head(0) {
			if work != next {
				t.Fatalf("served %d in place of %d", work, next)
			}
			next++
		}
		if next-first != servedPerIteration {
			t.Fatalf("served %d in a turn", next-first)
		}
	}
}

func TestASaturatedNodeSearchesItsQueuesLessOften(t *testing.T) {
	searches := func(busy float64) (n int) {
		g, pass := newGovernor()
		for range 20 {
			g.Worked(busy)
		}
		var sweep Sweep
		for range 40 {
			if pass(25 * time.Millisecond); sweep.Due(g, 2000) {
				n++
			}
		}
		return n
	}
	if calm, saturated := searches(0.5), searches(1); calm != 40 || saturated != 7 {
		t.Errorf("%d searches in a second when calm, and %d when saturated", calm, saturated)
	}
}
