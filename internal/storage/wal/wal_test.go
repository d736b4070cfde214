package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

const dir = "data/log"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(fs vfs.FS, dir string) (l *Log, batches [][]byte, err error) {
	l, err = Open(fs, dir, func(batch []byte) error {
		batches = append(batches, batch)
		return nil
	})
	return l, batches, err
}

func equal(a, b [][]byte) bool { return slices.EqualFunc(a, b, bytes.Equal) }

// A history is what a log was given. Batches are counted from zero.
type history struct {
	batches [][]byte
	starts  []int // the first batch of each segment that is not retired
}

func (h history) with(b Batch) history {
	if b.Rotate && h.starts[len(h.starts)-1] < len(h.batches) {
		h.starts = append(slices.Clip(h.starts), len(h.batches))
	}
	h.batches = append(slices.Clip(h.batches), b.Data)
	return h
}

func (h history) retired() history { return history{h.batches, h.starts[len(h.starts)-1:]} }

// match returns the history that replays as got, having lost at most some number of segments.
func (h history) match(got [][]byte, mayLose int) (history, bool) {
	for i, start := range h.starts[:min(mayLose+1, len(h.starts))] {
		if equal(h.batches[start:], got) {
			return history{h.batches, h.starts[i:]}, true
		}
	}
	return h, false
}

func randomBatch(rng *rand.Rand) Batch {
	sizes := []int{1, 100, 100, 5000, 20_000, smallBytes + 1}
	data := make([]byte, 8+rng.IntN(2)*sizes[rng.IntN(len(sizes))])
	_, _ = rand.NewChaCha8([32]byte{byte(rng.Uint32()), byte(rng.Uint32()), byte(rng.Uint32())}).Read(data)
	return Batch{Data: data, Rotate: rng.IntN(5) == 0, Retire: rng.IntN(8) == 0}
}

// TestFailuresAndCrashes fails a random call to the file system, in a write or in a recovery, and then
// restarts the process or cuts the power. Every acknowledged batch must come back, and at most one more.
func TestFailuresAndCrashes(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 0))
		disk := vfs.NewCrashableMem()
		known := history{starts: []int{0}}
		var doubtful *Batch
		for range 40 {
			fuse := rng.IntN(60)
			l, got, err := open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				fuse--
				if fuse == -1 {
					return errorfs.ErrInjected
				}
				return nil
			})), dir)
			if err == nil {
				known, doubtful = writeUntilFailure(t, l, rng, recovered(t, seed, known, doubtful, got))
			} else if !errors.Is(err, errorfs.ErrInjected) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if rng.IntN(3) > 0 {
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * rng.IntN(3), RNG: rng})
			}
		}
	}
}

func recovered(t *testing.T, seed uint64, known history, doubtful *Batch, got [][]byte) history {
	if h, ok := known.match(got, 0); ok {
		return h
	}
	if doubtful != nil {
		mayLose := 0
		if doubtful.Retire {
			mayLose = len(known.starts)
		}
		if h, ok := known.with(*doubtful).match(got, mayLose); ok {
			return h
		}
	}
	t.Fatalf("seed %d: replayed %d batches, want %d", seed, len(got), len(known.batches)-known.starts[0])
	return known
}

func writeUntilFailure(t *testing.T, l *Log, rng *rand.Rand, known history) (history, *Batch) {
	defer l.Close()
	for range 100 {
		b := randomBatch(rng)
		if err := l.Write(b); err != nil {
			if err := l.Write(Batch{}); !errors.Is(err, errorfs.ErrInjected) {
				t.Fatalf("a write after a failure returned %v", err)
			}
			return known, &b
		}
		known = known.with(b)
		if b.Retire {
			known = known.retired()
		}
	}
	return known, nil
}

func flip(t *testing.T, fs vfs.FS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(t, err)
	var b [1]byte
	if _, err := file.ReadAt(b[:], offset); err != io.EOF {
		must(t, err)
	}
	_, err = file.WriteAt([]byte{^b[0]}, offset)
	must(t, errors.Join(err, file.Close()))
}

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	const batches, perSegment, frameBytes = 6, 3, headerBytes + 4
	for position := range int64(batches * frameBytes) {
		fs := vfs.NewMem()
		l, _, err := open(fs, dir)
		must(t, err)
		for i := range batches {
			must(t, l.Write(Batch{Data: []byte("data"), Rotate: i%perSegment == 0}))
		}
		must(t, l.Close())
		path := l.pathOf(l.segments[position/frameBytes/perSegment].name())
		flip(t, fs, path, position%(perSegment*frameBytes))

		if _, _, err := open(fs, dir); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), path) {
			t.Fatalf("damage to byte %d, in %s, gave %v", position, path, err)
		}

		// Had the power failed before the last batch was witnessed, the same bytes would be a tear.
		witness, err := durable.NewWitness(fs, dir, &span{First: 1, Last: batches - 1})
		must(t, errors.Join(err, witness.Close()))
		_, got, err := open(fs, dir)
		if position/frameBytes == batches-1 {
			if err != nil || len(got) != batches-1 {
				t.Fatalf("a torn last batch gave %d batches and %v", len(got), err)
			}
		} else if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), path) {
			t.Fatalf("damage to byte %d, in %s, gave %v", position, path, err)
		}
	}
}

func TestDamageIsNoticedAcrossSearchWindows(t *testing.T) {
	for length := readBytes - 2*headerBytes - 1; length <= readBytes; length += 7 {
		fs := vfs.NewMem()
		l, _, err := open(fs, dir)
		must(t, err)
		must(t, errors.Join(l.Write(Batch{Data: make([]byte, length)}), l.Write(Batch{}), l.Close()))
		flip(t, fs, l.pathOf(l.current().name()), 0)
		if _, _, err := open(fs, dir); !errors.Is(err, ErrDamaged) {
			t.Fatalf("with a batch of %d bytes, got %v", length, err)
		}
	}
}

func TestMissingSegmentIsDamage(t *testing.T) {
	fs := vfs.NewMem()
	l, _, err := open(fs, dir)
	must(t, err)
	for range 3 {
		must(t, l.Write(Batch{Rotate: true}))
	}
	must(t, errors.Join(l.Close(), fs.Remove(l.pathOf(l.segments[1].name()))))
	if _, _, err := open(fs, dir); !errors.Is(err, ErrDamaged) {
		t.Fatalf("got %v", err)
	}
}

// Frames of one size make a reused file's old frames start exactly where the next new one would.
func TestReusedFilesOnARealDisk(t *testing.T) {
	dir := t.TempDir()
	var want [][]byte
	for round := range 6 {
		l, got, err := open(vfs.Default, dir)
		must(t, err)
		if !equal(got, want) {
			t.Fatalf("round %d replayed %d batches, want %d", round, len(got), len(want))
		}
		want = nil
		for i := range 10 - round {
			want = append(want, fmt.Appendf(nil, "%d/%d", round, i))
			must(t, l.Write(Batch{Data: want[i], Rotate: i == 0, Retire: i == 1}))
		}
		if round == 3 {
			want = append(want, bytes.Repeat([]byte{7}, 30<<20))
			must(t, l.Write(Batch{Data: want[len(want)-1]}))
		}
		must(t, l.Close())
	}
	if names, err := vfs.Default.List(dir); err != nil || len(names) != 2 {
		t.Errorf("want a segment and a spare, got %v and %v", names, err)
	}
}

func TestAnOutsizeSegmentIsNotKeptAsASpare(t *testing.T) {
	fs := vfs.NewMem()
	l, _, err := open(fs, "log")
	must(t, err)
	l.MaxSpareBytes = 1000
	must(t, l.Write(Batch{Data: make([]byte, 2000)}))
	must(t, l.Write(Batch{Data: []byte{1}, Rotate: true, Retire: true}))
	must(t, l.Close())
	if names, err := fs.List("log"); err != nil || len(names) != 1 {
		t.Errorf("want one segment, got %v and %v", names, err)
	}
}
