package history

import "testing"

func TestWatchesAreJudged(t *testing.T) {
	a, b, gone := Read{Key: "a", Value: "1", Revision: 10}, Read{Key: "b", Value: "2", Revision: 10}, Read{Key: "a", Revision: 20}
	late, refused := Read{Key: "b", Value: "3", Revision: 30}, Read{Key: "b", Value: "4", Revision: 30}
	ops := []Op{
		{Outcome: OK, Revision: 10, Writes: []Write{{"a", "1"}, {"b", "2"}}},
		{Outcome: OK, Revision: 20, Writes: []Write{{Key: "a"}}},
		{Outcome: Unknown, Writes: []Write{{"b", "3"}}},
		{Outcome: NotApplied, Writes: []Write{{"b", "4"}}},
	}
	all := Notice{20, []Read{a, b, gone}}
	for name, c := range map[string]struct {
		watches []Watch
		right   bool
	}{
		"everything":          {[]Watch{{Notices: []Notice{all, {Revision: 40}}, Final: true}}, true},
		"an unknown write":    {[]Watch{{After: 10, Notices: []Notice{{30, []Read{gone, late}}}}}, true},
		"cut short":           {[]Watch{{Notices: []Notice{{10, []Read{a, b}}}}}, true},
		"never caught up":     {[]Watch{{Notices: []Notice{{10, []Read{a, b}}}, Final: true}}, false},
		"a delete missed":     {[]Watch{{Notices: []Notice{{25, []Read{a, b}}}}}, false},
		"a revision split":    {[]Watch{{Notices: []Notice{{10, []Read{a}}, {10, []Read{b}}}}}, false},
		"repeated":            {[]Watch{{Notices: []Notice{{10, []Read{a, b, b}}}}}, false},
		"out of order":        {[]Watch{{Notices: []Notice{{20, []Read{gone, a, b}}}}}, false},
		"overtaken":           {[]Watch{{Notices: []Notice{{Revision: 10}, all}}}, false},
		"a notice falls":      {[]Watch{{Notices: []Notice{all, {Revision: 15}}}}, false},
		"a refused write":     {[]Watch{{Notices: []Notice{all, {30, []Read{refused}}}}}, false},
		"another has seen it": {[]Watch{{Notices: []Notice{all, {30, []Read{late}}}}, {Notices: []Notice{all, {Revision: 30}}}}, false},
		"cancelled":           {[]Watch{{Cancelled: "compacted"}}, false},
	} {
		for i := range c.watches {
			c.watches[i].Span = Span{"a", "c"}
		}
		var v Verdict
		if (&History{Ops: ops, Watches: c.watches}).checkWatches(&v); (v.Violations == 0) != c.right {
			t.Errorf("%s: %d violations: %v", name, v.Violations, v.Examples)
		}
	}
}
