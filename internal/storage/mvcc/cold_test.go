package mvcc

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A coldRead is a read of one key that is made some steps after it was asked for, and finished later still.
type coldRead struct {
	lookup *Lookup
	key    string
	at     kv.Revision
	model  model
	made   bool
}

// readCold has the cache answer a read if it can, and moves on those that it could not.
func (w *world) readCold() {
	r := &coldRead{key: w.key(), at: min(w.revisionFrom(w.gcThreshold, 2*w.rev-w.gcThreshold), w.rev), model: w.model}
	if err := w.check(w.store.Warm(), r); errors.Is(err, ErrCold) {
		r.lookup, r.model = w.store.Lookup([]keys.Span{keys.Point(r.key)}), w.model.clone()
		w.cold = append(w.cold, r)
	} else {
		must(w.t, err)
	}
	for len(w.cold) > 0 && w.rng.IntN(4) > 0 {
		if r := w.cold[0]; r.made {
			r.lookup.Finish()
			w.cold = w.cold[1:]
		} else {
			must(w.t, w.check(r.lookup, r))
			r.lookup.Close()
			r.made = true
		}
	}
}

func (w *world) check(store kv.Reader, r *coldRead) error {
	want, exists := r.model.get(r.key, r.at)
	read := store.Get
	if w.rng.IntN(2) == 0 {
		read, want.Value = store.Head, nil
	}
	got, found, err := read(r.key, r.at)
	if err != nil {
		return err
	}
	same(w.t, fmt.Sprintf("%q at %d", r.key, r.at), []any{got, found}, []any{want, exists})
	return nil
}

func TestALookupWarmsTheCache(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	want := kv.Record{Key: "k", Value: []byte("v"), Created: 1, Modified: 1, Version: 1}
	must(t, s.Put(want))
	if _, _, err := s.Warm().Get("k", 1); !errors.Is(err, ErrCold) {
		t.Fatalf("a key that has never been read: %v", err)
	}
	l := s.Lookup([]keys.Span{keys.Point("k")})
	_, _, err := l.Get("k", 1)
	must(t, err)
	l.Close()
	l.Finish()
	got, _, err := s.Warm().Get("k", 1)
	must(t, err)
	same(t, "the cached record", got, want)
}
