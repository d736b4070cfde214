package durable

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A write that is torn spoils the slot that it goes to.
func TestATornWriteLeavesTheLastSyncedNote(t *testing.T) {
	for syncs := range uint64(4) {
		files := vfs.NewMem()
		w, err := NewWitness(files, "log", uint64(0))
		if err != nil {
			t.Fatal(err)
		}
		for i := range syncs {
			err = errors.Join(err, w.Write(i+1, true), w.Write(uint64(100), false), w.Write(uint64(101), false))
		}
		_, torn := w.file.WriteAt([]byte("torn"), w.slot*slotBytes+slotHeaderBytes)
		note := uint64(99)
		if err = errors.Join(err, torn, ReadWitness(files, "log", &note)); err != nil || note != syncs {
			t.Fatalf("after %d syncs the note is %d: %v", syncs, note, err)
		}

		_, torn = w.file.WriteAt([]byte("torn"), (1-w.slot)*slotBytes+slotHeaderBytes)
		if err := ReadWitness(files, "log", &note); torn != nil || !errors.Is(err, ErrDamaged) {
			t.Fatalf("with no sound slot, got %v and %v", err, torn)
		}
	}
}
