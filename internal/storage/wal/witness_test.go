package wal

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

// contents returns the files of the log, and its witness if it has one.
func contents(t *testing.T, fs vfs.FS) map[string]string {
	files := map[string]string{}
	for _, parent := range []string{dir, fs.PathDir(dir)} {
		names, err := fs.List(parent)
		must(t, err)
		for _, name := range names {
			if path := fs.PathJoin(parent, name); path != dir {
				file, err := fs.Open(path)
				must(t, err)
				data, err := io.ReadAll(file)
				must(t, errors.Join(err, file.Close()))
				files[path] = string(data)
			}
		}
	}
	return files
}

func diskWith(t *testing.T, files map[string]string) vfs.FS {
	fs := vfs.NewMem()
	must(t, fs.MkdirAll(dir, 0o700))
	for path, data := range files {
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write([]byte(data))
		must(t, errors.Join(err, file.Close()))
	}
	return fs
}

func refusedUntouched(t *testing.T, what string, files map[string]string) {
	t.Helper()
	fs := diskWith(t, files)
	if _, got, err := open(fs, dir); !errors.Is(err, ErrDamaged) {
		t.Fatalf("%s: got %d batches and %v", what, len(got), err)
	}
	if !maps.Equal(contents(t, fs), files) {
		t.Fatalf("%s: the files have been changed", what)
	}
}

func TestEveryLossOfAnAcknowledgedBatchIsNoticed(t *testing.T) {
	for _, replicated := range []bool{false, true} {
		fs := vfs.NewCrashableMem()
		l, _, err := open(fs, dir)
		must(t, err)
		l.Replicated.Store(replicated)
		var older map[string]string
		for i := range 8 {
			older = contents(t, fs)
			must(t, l.Write(Batch{Data: []byte("data"), Rotate: i%3 == 0}))
		}
		if !replicated { // otherwise only the process dies
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
		}
		whole := contents(t, fs)
		for _, s := range l.segments {
			path, files := l.pathOf(s.name()), maps.Clone(whole)
			for length := range len(whole[path]) {
				files[path] = whole[path][:length]
				refusedUntouched(t, fmt.Sprint(path, " cut to ", length), files)
				files[path] += strings.Repeat("\x00", len(whole[path])-length)
				refusedUntouched(t, fmt.Sprint(path, " zeroed from ", length), files)
			}
			delete(files, path)
			refusedUntouched(t, path+" missing", files)
		}
		witness := durable.WitnessPath(fs, dir)
		refusedUntouched(t, "every file missing", map[string]string{witness: whole[witness]})
		older[witness] = whole[witness]
		refusedUntouched(t, "an older copy", older)
		older[witness] = ""
		refusedUntouched(t, "an older copy, and an empty witness", older)
	}
}

// TestNoLossOfPowerIsTakenForDamage cuts the power before every call to the file system, also those of a recovery.
func TestNoLossOfPowerIsTakenForDamage(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewCrashableMem()
		var acknowledged []byte
		fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			left := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng})
			_, got, err := open(left, dir)
			if err != nil || acknowledged != nil && (len(got) == 0 || got[len(got)-1][0] < acknowledged[0]) {
				t.Fatalf("seed %d, before %v: got %d batches and %v", seed, op, len(got), err)
			}
			return nil
		}))
		for round := range 4 {
			l, _, err := open(fs, dir)
			must(t, err)
			for i := range 10 {
				l.Replicated.Store(rng.IntN(2) == 0)
				b := randomBatch(rng)
				b.Data = b.Data[:min(len(b.Data), 5000)]
				b.Data[0] = byte(10*round + i)
				must(t, l.Write(b))
				acknowledged = b.Data
			}
			must(t, l.Close())
		}
	}
}

// A release that keeps no witness may have made the log, or have written it for a while.
func TestALogThatWasWrittenWithNoWitnessOpens(t *testing.T) {
	fs := vfs.NewMem()
	witness := durable.WitnessPath(fs, dir)
	l, _, err := open(fs, dir)
	must(t, err)
	must(t, l.Write(Batch{}))
	stale := contents(t, fs)[witness]
	must(t, errors.Join(l.Write(Batch{}), l.Write(Batch{Rotate: true}), l.Write(Batch{Retire: true}), l.Close()))
	files := contents(t, fs)
	files[witness] = stale
	for range 2 {
		if _, got, err := open(diskWith(t, files), dir); err != nil || len(got) != 2 {
			t.Fatalf("got %d batches and %v", len(got), err)
		}
		delete(files, witness)
	}
	files[l.pathOf(l.current().name())] = ""
	refusedUntouched(t, "emptied", files)
	delete(files, l.pathOf(l.current().name()))
	refusedUntouched(t, "only a spare", files)
}
