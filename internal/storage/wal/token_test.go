package wal

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type memoryToken []byte

func (m *memoryToken) Load() []byte { return *m }

func (m *memoryToken) Store(token []byte) error {
	*m = slices.Clone(token)
	return nil
}

func TestOnlyTheLogThatLastRanMatchesItsToken(t *testing.T) {
	var token memoryToken
	boot := func(what string, fs vfs.FS, wantWarm bool, batches ...string) {
		t.Helper()
		l, err := Open(fs, dir, func([]byte) error { return nil })
		must(t, err)
		defer l.Close()
		if warm, err := l.KeepToken(&token); err != nil || warm != wantWarm {
			t.Fatalf("%s: warm is %v (%v)", what, warm, err)
		}
		for _, batch := range batches {
			must(t, l.Write(Batch{Data: []byte(batch), Rotate: batch == "rotate", Retire: batch == "rotate"}))
		}
	}
	disk := vfs.NewMem()
	boot("a new log", disk, false, "a", "rotate")
	old := diskWith(t, contents(t, disk))
	boot("a restart", disk, true, "b")
	boot("a copy that is one batch behind", old, false)
	boot("that copy again", old, false)
	boot("the log, once a copy has run", disk, false, "c")

	sibling, before := diskWith(t, contents(t, disk)), token
	boot("a restart after a cold boot", disk, true, "d")
	token = before
	boot("a crash between a sync and its token", disk, true)
	boot("a copy from before that sync", sibling, false)

	token = before
	boot("a copy that lacks only a sync which nobody heard of", sibling, true, "e")
	boot("a log of the same length, with another end", disk, false)
}

// A lone node writes a batch before it looks at its token.
func TestABatchFromAfterTheOpeningDoesNotDecideWhetherALogMatches(t *testing.T) {
	var token memoryToken
	disk := vfs.NewMem()
	boot := func(what string, wantWarm bool) *Log {
		t.Helper()
		l, err := Open(disk, dir, func([]byte) error { return nil })
		must(t, err)
		must(t, l.Write(Batch{Data: []byte("blank")}))
		if warm, err := l.KeepToken(&token); err != nil || warm != wantWarm {
			t.Fatalf("%s: warm is %v (%v)", what, warm, err)
		}
		return l
	}
	must(t, boot("a new log", false).Close())
	l := boot("a crash before a cold boot had written anything more", false)
	must(t, l.Write(Batch{Data: []byte("a")}))
	before := token
	must(t, l.Write(Batch{Data: []byte("b")}))
	must(t, l.Close())
	token = before
	must(t, boot("a crash between a sync and its token", true).Close())
	must(t, boot("a crash before a warm boot had written anything more", true).Close())
}
