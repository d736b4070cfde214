package event_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env/envtest"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
)

// TestScripts prints what a recorder logs. A kind of event is named by its metric.
//
//	record METRIC [group=ID] [peer=NODE] [reason=WORD] [count=COUNT] [times=1]
//	tick DURATION
//	count METRIC [reason=WORD]
func TestScripts(t *testing.T) {
	envtest.Walk(t, func() func(envtest.Command) {
		var log strings.Builder
		node := envtest.NewNode()
		node.Peers.Membership().Members[1].Name = "oslo-1"
		recorder := event.NewRecorder(slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{ReplaceAttr: withoutTime})))
		return func(c envtest.Command) {
			switch kind, reason := kindOf(c.Arg(0).Text), c.Option("reason", "").Text; c.Name {
			case "record":
				e := event.Event{Kind: kind, Reason: reason, Count: c.Option("count", "").Int()}
				e.Group, e.Peer = plan.GroupID(c.Option("group", "").Int()), c.Option("peer", "").Node()
				for range c.Option("times", "1").Int() {
					recorder.Record(e, node.Peers.Membership())
				}
			case "tick":
				node.Advance(c.Arg(0).Duration())
				recorder.Tick(node.Clock.Now())
			case "count":
				c.Printf("%d of %d", recorder.Counts().Of(kind, reason), recorder.Counts().Total(kind))
			default:
				c.Unknown()
			}
			for line := range strings.Lines(log.String()) {
				c.Printf("%s", strings.TrimSpace(line))
			}
			log.Reset()
		}
	})
}

func withoutTime(_ []string, a slog.Attr) slog.Attr {
	if a.Key == slog.TimeKey {
		return slog.Attr{}
	}
	return a
}

func kindOf(metric string) event.Kind {
	for kind := range event.Kinds {
		if kind.Metric() == metric {
			return kind
		}
	}
	return 0
}

func TestEveryKindHasItsOwnMessageAndMetric(t *testing.T) {
	seen := make(map[string]bool)
	for kind := range event.Kinds {
		if kind.String() == "" || seen[kind.String()] || seen[kind.Metric()] {
			t.Errorf("kind %d has the message %q and the metric %q", kind, kind, kind.Metric())
		}
		seen[kind.String()], seen[kind.Metric()] = true, kind.Metric() != ""
	}
}
