package mvcc

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// putRandom writes values that no compression hides, and returns them.
func putRandom(t *testing.T, s *Store, prefix string, rev kv.Revision, count, size int) (values [][]byte) {
	for i := range count {
		value := make([]byte, size)
		rand.Read(value)
		if err := s.Put(kv.Record{Key: fmt.Sprint(prefix, i), Value: value, Modified: rev, Created: rev, Version: 1}); err != nil {
			t.Fatal(err)
		}
		values = append(values, value)
	}
	return values
}

// fileWith returns the name of a file that has one of some values, or "".
func fileWith(s *Store, fs vfs.FS, values [][]byte) string {
	names, _ := fs.List(s.health.dir)
	for _, name := range names {
		if file, err := fs.Open(fs.PathJoin(s.health.dir, name)); err == nil {
			data, _ := io.ReadAll(file)
			file.Close()
			for _, value := range values {
				if bytes.Contains(data, value[:16]) {
					return name
				}
			}
		}
	}
	return ""
}

func TestErasedKeysAreInNoFileAndTheirNeighboursAreWhole(t *testing.T) {
	t.Parallel()
	for _, size := range []int{32, 4 * separateBytes} {
		fs, source := vfs.NewMem(), openSmall(t, vfs.NewMem())
		s := openSmall(t, fs)
		check := func(errs ...error) {
			t.Helper()
			if err := errors.Join(errs...); err != nil {
				t.Fatal(err)
			}
		}
		// The secrets are a small part of each file. Some are collected, and some replaced by an import, before the rest are cleared.
		span := keys.Prefix("m/")
		kept := map[string][][]byte{"a/": putRandom(t, s, "a/", 1, 500, size), "z/": putRandom(t, s, "z/", 1, 500, size)}
		secrets := putRandom(t, s, "m/", 1, 5, size)
		check(s.Save(Change{States: map[plan.GroupID][]byte{7: []byte("state")}}), s.Flush())
		secrets = append(secrets, putRandom(t, s, "m/", 2, 5, size)...)
		_, err := s.Collect(span, 2)
		check(err, s.compact(t.Context(), span))
		secrets = append(secrets, putRandom(t, source, "m/", 3, 5, 32<<10)...)
		copySpan(t, source, s, span)
		if err := s.Erase(t.Context(), keys.Set{span}); err != ErrNotCleared {
			t.Fatalf("erasing keys that exist: %v", err)
		}
		view := s.View()
		check(s.Save(Change{Clear: []keys.Span{span}}), s.Flush())
		brief, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		if err := s.Erase(brief, keys.Set{span}); err != context.DeadlineExceeded || fileWith(s, fs, secrets) == "" {
			t.Fatalf("erasing keys that a view can see: %v", err)
		}
		cancel()
		view.Close()
		check(s.Erase(t.Context(), keys.Set{span}), s.NoteErased())
		for began := time.Now(); fileWith(s, fs, secrets) != ""; time.Sleep(10 * time.Millisecond) { // Pebble deletes in the background
			if time.Since(began) > 20*time.Second {
				t.Fatalf("%s still has a value of %d bytes", fileWith(s, fs, secrets), size)
			}
		}
		check(s.Flush(), s.Close())
		s = openSmall(t, fs)
		for prefix, values := range kept {
			for i, value := range values {
				if r, _, err := s.Get(fmt.Sprint(prefix, i), 9); err != nil || !bytes.Equal(r.Value, value) {
					t.Fatalf("%s%d is lost: %v", prefix, i, err)
				}
			}
		}
		states, err := s.States()
		erased := s.Erased()
		if check(err); string(states[7]) != "state" || len(erased) != 1 || erased[0] != span {
			t.Errorf("the states are %v, and the erased keys %v", states, erased)
		}
	}
}

// Pebble's manifest has the first and last key of every table that it has ever listed.
func TestErasedKeysNamesAreInNoFile(t *testing.T) {
	t.Parallel()
	for _, neighbours := range [][]string{nil, {"a/"}, {"a/", "z/"}} {
		fs, span := vfs.NewMem(), keys.Prefix("m/")
		s := openSmall(t, fs)
		var names [][]byte
		for round := range kv.Revision(6) {
			name := "m/" + rand.Text()
			names = append(names, []byte(name))
			for _, prefix := range append([]string{name}, neighbours...)[:1+int(round)%(len(neighbours)+1)] {
				putRandom(t, s, prefix, round+1, 20, 2*separateBytes)
			}
			if must(t, s.Flush()); round == 2 {
				must(t, s.Close())
				s = openSmall(t, fs)
			}
		}
		// A group's state and a deleted span name keys too, and may be in tables that have no version.
		state := Change{States: map[plan.GroupID][]byte{7: names[0]}}
		must(t, errors.Join(s.Save(state), s.Delete(keys.Prefix(string(names[1])), 9), s.Flush()))
		must(t, errors.Join(s.Save(Change{Clear: []keys.Span{span}}), s.Flush(), s.compact(t.Context(), span)))
		must(t, errors.Join(s.Save(Change{Forget: []plan.GroupID{7}}), s.Flush(), s.Erase(t.Context(), keys.Set{span})))
		if file := fileWith(s, fs, names); file != "" {
			t.Errorf("beside %v, %s still has a key's name", neighbours, file)
		}
	}
}

func TestOnlyAQuietStoreIsCompactedForItsGarbage(t *testing.T) {
	t.Parallel()
	var g garbage
	span, written := keys.Prefix("a"), int64(0)
	for round := range 1000 {
		if written += 10 << 20; round%8 == 0 {
			g.add(span, 80<<20, 320<<20)
		}
		if spans, due := g.take(written); due || len(spans) > 0 {
			t.Fatalf("steady overwrites are compacted in round %d", round)
		}
	}
	g.add(span, 80<<20, 0)
	first, _ := g.take(written + 1000)
	if second, _ := g.take(written + 2000); len(first) != 1 || len(second) != 0 {
		t.Error("a quiet store is not compacted just once")
	}
}
