package mvcc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A transaction may have two thousand deletes, and all their tombstones are written in one iteration of the loop.
func TestAShortDeleteDoesNotWriteManyLongTombstones(t *testing.T) {
	s, err := Open("store", Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for i := range s.tuning.fewKeys {
		key := keys.User(fmt.Sprint(i) + strings.Repeat("k", 8000))
		s.Put(kv.Record{Key: key, Created: 1, Modified: 1, Version: 1})
	}
	before, _ := s.Collect(keys.Users, 0)
	s.Delete(keys.Users, 2)
	after, err := s.Collect(keys.Users, 0)
	if written := after.TotalBytes - before.TotalBytes; err != nil || after.LiveKeys > 0 || written > 32<<10 {
		t.Errorf("the delete wrote %d bytes, and left %d keys: %v", written, after.LiveKeys, err)
	}
}
