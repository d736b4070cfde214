package mvcc

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

const witnessName = "end-of-store"

// A diskImage is the files of a store and its witness, by path.
type diskImage map[string]string

func imageOf(t *testing.T, fs vfs.FS) diskImage {
	names, err := fs.List("store")
	must(t, err)
	image := diskImage{}
	for _, name := range append(names, "../"+witnessName) {
		name = path.Join("store", name)
		if info, err := fs.Stat(name); err != nil || info.IsDir() || name == "store/LOCK" {
			continue
		}
		file, err := fs.Open(name)
		must(t, err)
		data, err := io.ReadAll(file)
		must(t, errors.Join(err, file.Close()))
		image[name] = string(data)
	}
	return image
}

func (image diskImage) disk(t *testing.T) vfs.FS {
	fs := vfs.NewMem()
	must(t, fs.MkdirAll("store", 0o700))
	for name, data := range image {
		file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write([]byte(data))
		must(t, errors.Join(err, file.Close()))
	}
	return fs
}

// last returns the last of the paths that match.
func (image diskImage) last(t *testing.T, pattern string) string {
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(image))) {
		if ok, _ := path.Match("store/"+pattern, name); ok {
			return name
		}
	}
	t.Fatalf("no file is %s", pattern)
	return ""
}

func (image diskImage) with(name, data string) diskImage {
	image = maps.Clone(image)
	image[name] = data
	return image
}

func (image diskImage) without(name string) diskImage {
	image = maps.Clone(image)
	delete(image, name)
	return image
}

func (image diskImage) isRefused(t *testing.T, what string) {
	t.Helper()
	fs := image.disk(t)
	store, err := Open("store", Options{FS: fs, Small: true})
	if err == nil {
		store.Close()
	}
	if !errors.Is(err, durable.ErrDamaged) || strings.Contains(err.Error(), "\n") {
		t.Fatalf("%s: got %v", what, err)
	}
	if !maps.Equal(imageOf(t, fs), image) {
		t.Fatalf("%s: the files have been changed", what)
	}
}

func flipped(data string, i int) string { return data[:i] + string([]byte{data[i] ^ 1}) + data[i+1:] }

// threeImages returns a store after each of three runs: two that end with a flush, and one with an ingestion.
func threeImages(t *testing.T) (images [3]diskImage) {
	fs, source := vfs.NewMem(), openSmall(t, vfs.NewMem())
	fill(t, source, "k", 20, 3, 10_000)
	for i := range images {
		store := openSmall(t, fs)
		if i < 2 {
			fill(t, store, "k", 20, kv.Revision(i+1), 2*separateBytes)
			must(t, store.Flush())
		} else {
			copySpan(t, source, store, everything)
		}
		must(t, store.Close())
		images[i] = imageOf(t, fs)
	}
	return images
}

func TestAStoreThatHasLostAnyOfItsManifestIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	images := threeImages(t)
	for _, image := range images[1:] {
		name := image.last(t, "MANIFEST-*")
		for i := range len(image[name]) {
			image.with(name, image[name][:i]).isRefused(t, fmt.Sprint("cut to ", i))
			image.with(name, flipped(image[name], i)).isRefused(t, fmt.Sprint("a bit of byte ", i))
		}
		for _, pattern := range []string{"MANIFEST-*", "marker.manifest.*", "marker.format*", "*.sst"} {
			image.without(image.last(t, pattern)).isRefused(t, "no "+pattern)
		}
		images[0].with(witnessName, image[witnessName]).isRefused(t, "an older copy")
		diskImage{witnessName: image[witnessName]}.isRefused(t, "no files")
	}
	for _, pattern := range []string{"*.sst", "*.blob"} {
		image := images[1]
		name := image.last(t, pattern)
		image.without(name).isRefused(t, "no "+name)
		image.with(name, image[name][:len(image[name])-1]).isRefused(t, "a short "+name)
	}
}

// A release that keeps no witness may have made the store, or have written it for a while.
func TestAStoreThatWasWrittenWithNoWitnessOpens(t *testing.T) {
	images := threeImages(t)
	image := images[2]
	for _, old := range []diskImage{image.without(witnessName), image.with(witnessName, images[0][witnessName])} {
		fs := old.disk(t)
		store := openSmall(t, fs)
		same(t, "the revision", scan(t, store, everything, latest)[0].Modified, kv.Revision(3))
		must(t, store.Close())

		opened := imageOf(t, fs)
		name := opened.last(t, "MANIFEST-*")
		opened.with(name, opened[name][:len(opened[name])-1]).isRefused(t, "cut once it has a witness")
	}
	image.without(witnessName).without(image.last(t, "marker.manifest.*")).isRefused(t, "no marker")
}

// The power is cut before every write: while the store is made, opened again, flushed, compacted and given tables.
func TestNoLossOfPowerIsTakenForDamage(t *testing.T) {
	t.Parallel()
	source := openSmall(t, vfs.NewMem())
	fill(t, source, "k", 8, 1, 10_000)
	c, fs := newCrashes()
	c.recording.Store(true)
	for round := range 3 {
		store := openSmall(t, fs)
		for i := range 3 {
			fill(t, store, "k", 4, kv.Revision(2+3*round+i), 2*separateBytes)
			must(t, store.Flush())
		}
		must(t, store.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		copySpan(t, source, store, everything)
		must(t, store.Close())
	}
	for i, disk := range c.disks {
		for range 2 { // and once more, just after that start
			store, err := Open("store", Options{FS: disk, Small: true})
			if err != nil {
				t.Fatalf("after cut %d of %d: %v", i, len(c.disks), err)
			}
			scan(t, store, everything, latest)
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			must(t, store.Close())
		}
	}
}

func TestNoLossOfPowerWhileAManifestIsReplacedLosesAKey(t *testing.T) {
	t.Parallel()
	c, fs := newCrashes()
	store := openSmall(t, fs)
	fill(t, store, "k", 4, 1, 2*separateBytes)
	must(t, store.Flush())
	c.recording.Store(true)
	must(t, store.replaceManifests(t.Context()))
	must(t, store.Close())
	for i, disk := range c.disks {
		store, err := Open("store", Options{FS: disk, Small: true})
		if err != nil {
			t.Fatalf("after cut %d of %d: %v", i, len(c.disks), err)
		}
		if usage, err := store.Collect(everything, 0); err != nil || usage.LiveKeys != 4 {
			t.Fatalf("after cut %d of %d there are %d keys: %v", i, len(c.disks), usage.LiveKeys, err)
		}
		must(t, store.Close())
		c.disks[i] = nil
	}
}

// A process that is killed may leave an end of the manifest in the page cache, and the power may fail in the next start.
func TestAnUnsyncedEndOfTheManifestIsNotWitnessed(t *testing.T) {
	c, fs := newCrashes()
	store := openSmall(t, fs)
	fill(t, store, "k", 4, 1, 10)
	must(t, errors.Join(store.Flush(), store.Close()))
	image := imageOf(t, fs)
	name := image.last(t, "MANIFEST-*")
	file, err := fs.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	must(t, err)
	_, err = file.WriteAt([]byte("the start of a record"), int64(len(image[name])))
	must(t, errors.Join(err, file.Close()))

	c.recording.Store(true)
	must(t, openSmall(t, fs).Close())
	c.each(t, func(s *Store, _ bool) { same(t, "the keys", len(scan(t, s, everything, latest)), 4) })
}
