package node

import (
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

func TestAnEmptyNodeAsksForARecoveryOnlyIfTheWaitForItLasts(t *testing.T) {
	members := &membership.View{Members: []membership.Member{{ID: 1, Name: "genoa-1"}, {ID: 2, Name: "newark-1"}}}
	var caller diskCalls
	var empty diskWanted
	now := time.Now()
	expect := func(d time.Duration, text string, awaited ...plan.NodeID) {
		t.Helper()
		for end := now.Add(d); now.Before(end); now = now.Add(emptyCheckInterval) {
			found := make([]bool, len(awaited))
			if len(awaited) > 0 {
				empty.note(caller.advice(1, awaited, members, now), now)
				found[0] = true
			}
			caller = caller.next(awaited, found, now)
		}
		if why := empty.reason(now); why == nil || !strings.HasSuffix(why.Error(), text) {
			t.Fatalf("the node says %q, want %q", why, text)
		}
	}
	const checking = "whose members are checking their disks"
	expect(time.Second, checking, 1) // one of five voters is excused once it has been called
	expect(2*time.Second, checking)
	expect(time.Second, checking, 1, 2)
	expect(3*time.Second, "`shapeshift recover --lost genoa-1,newark-1 --they-are-off`", 1, 2)
	expect(time.Second, "`shapeshift recover --lost genoa-1 --they-are-off`", 1)
}
