package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
)

func TestOnlyLastingWaitsAreLoggedAndSeldom(t *testing.T) {
	var out strings.Builder
	log := waitLog{logger: slog.New(slog.NewTextHandler(&out, nil)), waits: map[plan.BlockerKind]*wait{}}
	members := &membership.View{Members: []membership.Member{{ID: 1, Name: "genoa-1"}, {ID: 2, Name: "newark-1"}}}
	now := time.Now()
	expect := func(d time.Duration, lines int, text string, awaited ...plan.NodeID) {
		t.Helper()
		var blocked []host.Blocked
		for _, id := range awaited {
			blocked = append(blocked, host.Blocked{
				Blocker: plan.Blocker{Kind: plan.NoMajority, Nodes: plan.Nodes{id}}, Groups: 100,
			})
		}
		out.Reset()
		for end := now.Add(d); now.Before(end); now = now.Add(taskInterval) {
			log.update(now, blocked, members)
		}
		if got := out.String(); strings.Count(got, "\n") != lines || !strings.Contains(got, text) {
			t.Fatalf("got %q, want %d lines with %q", got, lines, text)
		}
	}
	expect(time.Second, 0, "", 1) // a failover
	expect(time.Second, 0, "")
	expect(30*time.Second, 1, `waiting for genoa-1" reason=no-majority groups=100`, 1)
	expect(90*time.Second, 2, `waiting for genoa-1, newark-1" reason=no-majority groups=200`, 1, 2)
	expect(time.Minute, 1, `"no longer waiting" reason=no-majority after=2m0s`)
}
