package backup_test

import (
	"fmt"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/shapeshift-kv/shapeshift/internal/server/backup"
	"github.com/shapeshift-kv/shapeshift/internal/server/bucket"
)

// A watch shows such a key as created, with no previous version.
func TestAKeyThatOneTransactionDeletesAndPutsIsRecordedAsReplaced(t *testing.T) {
	t.Parallel()
	s, dir := start(t, "a"), t.TempDir()
	again := func(names ...string) {
		ops := []clientv3.Op{clientv3.OpDelete("x/", clientv3.WithFromKey())}
		for _, name := range names {
			ops = append(ops, clientv3.OpPut("x/"+name, "again"))
		}
		s.does(s.kv.Txn(t.Context()).Then(ops...).Commit())
	}
	s.succeeds("split", "x/kept")
	names := []string{"gone", "kept"}
	for i := range 20 { // more than one read may return
		names = append(names, fmt.Sprint("large", i))
		s.put("x/"+names[i+2], strings.Repeat("v", 1<<20))
	}
	s.put("x/gone", "first")
	s.put("x/kept", "first")
	s.saveTo(dir, false, quiet)
	again(append(names, "new")...)
	again(append(names, "new")...)
	s.clear("x/gone")
	s.saveTo(dir, true, quiet)

	want := s.contents(0)
	options := backup.RestoreOptions{From: bucket.Location{Path: dir}, Prefix: "x/"}
	checked, err := backup.Check(t.Context(), options, quiet)
	if must(t, err); checked.Keys != int64(len(want)) {
		t.Errorf("the check counts %d keys of %d", checked.Keys, len(want))
	}
	s.clear("x/")
	_, err = backup.Restore(t.Context(), s.admin, options, quiet)
	must(t, err)
	s.has(want)
}
