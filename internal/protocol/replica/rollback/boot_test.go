package rollback

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/directory"
)

func TestAnotherNodesGroupAccountsForJustItsOwnKeys(t *testing.T) {
	span := func(start, end string) keys.Span { return keys.Span{Start: start, End: end} }
	boot, held := Boot{doubted: keys.Set{span("a", "z")}}, keys.Set{span("c", "d"), span("f", "g"), span("p", "r")}
	var groups directory.Directory
	for _, step := range []struct {
		learned keys.Span
		sought  string
	}{
		{span("a", "b"), "b"},
		{span("b", "h"), "h"}, // past two that are held
		{span("h", "q"), "r"}, // into the third
		{span("r", "z"), ""},
	} {
		groups.Learn(plan.Descriptor{Span: step.learned, Replicas: plan.Nodes{2}})
		if key, missing := boot.Account(1, held, &groups); key != step.sought || missing != (key != "") || boot.Trusted() == missing {
			t.Fatalf("after %v it seeks %q, and trusted is %v; want %q", step.learned, key, boot.Trusted(), step.sought)
		}
	}
}
