package main

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func TestKeysInDoubtAreChosenAsTheyAreListed(t *testing.T) {
	row := keys.Leases.Start + "\x00\xff\\"
	for _, c := range []struct {
		given admin.Key
		exact bool
		want  keys.Span
	}{
		{"", false, keys.Users},
		{"a/", false, keys.Prefix(keys.User("a/"))},
		{"a/", true, keys.Point(keys.User("a/"))},
		{`\xff`, false, keys.Span{Start: keys.User("\xff"), End: keys.Clients.End}},
		{`\\leases/`, false, keys.Prefix(keys.User(`\leases/`))},
		{`\leases/`, false, keys.Leases},
		{admin.Bound(row), false, keys.Prefix(row)},
		{admin.Bound(row), true, keys.Point(row)},
	} {
		if got, err := chosenKeys(c.given, c.exact); err != nil || got != c.want {
			t.Errorf("%s (exact: %v) chooses %v, want %v; error: %v", c.given, c.exact, got, c.want, err)
		}
	}
	if _, err := chosenKeys(`\leases/\q`, false); err == nil {
		t.Error("a bad escape is accepted")
	}
}
