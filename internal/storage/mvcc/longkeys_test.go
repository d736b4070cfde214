package mvcc

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Whatever makes a range worth recording, the memory for that must all but stop growing, and the keys still go.
func TestRecordedDeletionsTakeBoundedMemory(t *testing.T) {
	padding := strings.Repeat("k", 8000)
	put := func(s *Store, key string, rev kv.Revision) {
		must(t, s.Put(kv.Record{Key: key, Created: rev, Modified: rev, Version: 1}))
	}
	// Each puts keys at a revision, and returns the span to delete.
	for name, round := range map[string]func(*Store, kv.Revision) keys.Span{
		"long keys": func(s *Store, rev kv.Revision) keys.Span {
			key := keys.User(fmt.Sprintf("%06d%s", rev, padding))
			put(s, key+"a", rev)
			put(s, key+"b", rev)
			put(s, key+"c", rev)
			return keys.Span{Start: key, End: key + "z"}
		},
		"long bounds": func(s *Store, rev kv.Revision) keys.Span {
			key := keys.User(fmt.Sprintf("%06d", rev))
			for i := range 2 * s.tuning.fewKeys {
				put(s, fmt.Sprint(key, "b", i), rev)
			}
			return keys.Span{Start: key + "a" + padding, End: key + "c" + padding}
		},
		"one key behind dead ones": func(s *Store, rev kv.Revision) keys.Span {
			key := keys.User(fmt.Sprintf("%06d", rev))
			for i := range 2 * s.tuning.gapSteps {
				must(t, s.write(fmt.Sprint(key, "a", i), version{rev: rev}, nil))
			}
			put(s, key+"b", rev)
			return keys.Span{Start: key + "0" + padding, End: key + "c" + padding}
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := Options{FS: vfs.NewMem()}
			tuning := tuningFor(o)
			tuning.treeBytes = 64 << 10
			s, err := open("store", o, tuning)
			must(t, err)
			defer s.Close()
			for rev := kv.Revision(2); rev < 400; rev += 2 {
				must(t, s.Delete(round(s, rev), rev+1))
			}
			usage, err := s.Collect(keys.Users, 0)
			if taken := s.overlay.Load().deletions.memory(); err != nil || usage.LiveKeys > 0 || taken > 8*tuning.treeBytes {
				t.Errorf("deletions take %d bytes, and have left %d keys: %v", taken, usage.LiveKeys, err)
			}
		})
	}
}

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
