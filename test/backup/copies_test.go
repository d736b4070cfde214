package backup_test

import (
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

func TestARestoreSpreadsThreeCopiesOverFiveSites(t *testing.T) {
	t.Parallel()
	source, target := start(t, "a b c d e"), start(t, "a b c d e")
	source.refuses("cannot survive the loss of a site", "policy", "set", "--prefix", "doc/", "--copies", "2")
	source.succeeds("policy", "set", "--prefix", "doc/", "--copies", "3")
	source.refuses("cannot survive the loss of two sites", "policy", "set", "--prefix", "doc/a", "--survive", "two-sites")
	for i := range 8 {
		source.fill(fmt.Sprintf("doc/%d/", i), strings.Repeat("v", 10_000))
	}
	file := filepath.Join(t.TempDir(), "backup")
	source.succeeds("backup", file)
	target.succeeds("restore", file)

	if got, want := target.policies(), source.policies(); !reflect.DeepEqual(got, want) || got[0].Copies != 3 {
		t.Errorf("the policies are %+v, want %+v", got, want)
	}
	if !maps.Equal(target.contents(0), source.contents(0)) {
		t.Error("the keys differ")
	}
	var groups []admin.Group
	must(t, target.admin.Get(t.Context(), "/api/groups", &groups))
	held := make(map[plan.Site]int64)
	for _, g := range groups {
		if !strings.HasPrefix(string(g.Start), "doc/") {
			continue
		}
		if len(g.Replicas) != 3 {
			t.Errorf("a group is %+v", g)
		}
		keys, err := target.kv.Get(t.Context(), string(g.Start), clientv3.WithRange(string(g.End)), clientv3.WithCountOnly())
		must(t, err)
		for _, site := range g.Replicas {
			held[site] += keys.Count
		}
	}
	if counts := slices.Collect(maps.Values(held)); len(counts) < 5 || slices.Max(counts) > 3200 {
		t.Errorf("of 4,000 keys, the sites hold %v", held)
	}
}
