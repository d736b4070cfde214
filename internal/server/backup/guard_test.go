package backup

import (
	"slices"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
)

func TestABatchAndItsGuardArePermittedInTheSameSites(t *testing.T) {
	var table policy.Table
	for _, prefix := range []string{"\x00", "c/", "c/s", "c/s\xff", "s"} { // some take in a shorter one's first choice
		table = table.With(policy.Policy{Prefix: prefix, Sites: []plan.Site{plan.Site(prefix)}})
	}
	sitesOf := func(key []byte) []plan.Site { return table.For(keys.User(string(key))).Sites }
	var p page
	for _, key := range []string{"\x00", "a", "b", "c/", "c/1", "c/s1", "c/s\xff", "c/t", "d", "s", "t"} {
		p = append(p, record{key: []byte(key)})
	}
	gs, batches := newGuards(table), 0
	for ; len(p) > 0; batches++ {
		g, batch := gs.cover(p)
		for _, r := range batch {
			if len(g) == 0 || !slices.Equal(sitesOf(r.key), sitesOf(g)) {
				t.Errorf("%q may be in %q, and its guard %q in %q", r.key, sitesOf(r.key), g, sitesOf(g))
			}
		}
		p = p[len(batch):]
	}
	if batches != 9 {
		t.Errorf("there were %d batches, want 9", batches)
	}
}
