package history

import (
	"math/rand/v2"
	"testing"
)

func header(revision int64) func(*Op) { return func(o *Op) { o.Revision = revision } }

func TestHeaders(t *testing.T) {
	for name, c := range map[string]struct {
		broken bool
		ops    []Op
	}{
		"strangers share a revision":  {true, []Op{op(1, 9, put("x", "1", 1)), op(1, 9, put("y", "2", 1))}},
		"revisions of strangers fall": {true, []Op{op(1, 2, put("x", "1", 2)), op(3, 4, put("y", "2", 1))}},
		"a header is below an acknowledged write": {true, []Op{
			op(1, 2, put("x", "1", 2)), op(3, 4, saw("y", "", 0), header(1))}},
		"a header is below a write that was read": {true, []Op{
			op(1, 9, put("x", "1", 2)), op(2, 3, saw("x", "1", 2)), op(4, 5, saw("y", "", 0), header(1))}},
		"a header covers a write that the answer lacks": {true, []Op{
			op(1, 9, put("x", "1", 2)), op(1, 9, scan, header(2))}},
		"a write has read from above its revision": {true, []Op{
			op(1, 9, put("x", "1", 2)), op(1, 9, provided("x", "1", 2), put("y", "2", 1))}},

		"fine: concurrent writes in any order": {false, []Op{op(1, 4, put("x", "1", 2)), op(3, 5, put("y", "2", 1))}},
		"fine: a read's header is above a later one": {false, []Op{
			op(1, 2, saw("x", "", 0), header(5)), op(3, 4, put("y", "1", 4))}},
		"fine: an unknown delete": {false, []Op{
			op(1, 2, put("x", "1", 1)), op(3, 4, put("x", "", 0), unknown), op(5, 6, scan, header(9))}},
		"fine: a read of the past": {false, []Op{
			op(1, 2, put("x", "1", 2)), op(3, 4, at(1), saw("x", "", 0), header(3))}},
	} {
		t.Run(name, func(t *testing.T) {
			if report := Check(&History{Ops: c.ops}); report.Verdicts[Headers].Violations > 0 != c.broken {
				t.Error(report)
			}
		})
	}
}

func TestHeadersRaiseNoFalseAlarms(t *testing.T) {
	for seed := range uint64(100) {
		m := model{Rand: rand.New(rand.NewPCG(seed, 0)), keys: 20, spread: 200, deletes: true, unknown: 0.01}
		if report := Check(m.history(500)); report.Verdicts[Headers].result() != "kept" {
			t.Fatalf("seed %d:\n%v", seed, report)
		}
	}
}
