package mvcc

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

// Pebble's manifest lists its tables, and a marker file names the manifest. Pebble takes any bad record for
// the end of the manifest, and a missing marker for a new database, and then deletes every table that is
// not listed. So each sync of a manifest is noted in a witness before Pebble may rely on it, whether it is
// for a flush, an ingestion or a compaction, and Pebble is given no directory that has less.

// An extent is the part of a manifest that has been synced. The zero extent is of no manifest.
type extent struct {
	Number   uint64
	Length   int64
	Checksum uint32
}

func (e extent) with(data []byte) extent {
	return extent{e.Number, e.Length + int64(len(data)), crc32.Update(e.Checksum, castagnoli, data)}
}

// extents is the witness's note. Next is of a new manifest, to which the marker may or may not have moved.
type extents struct {
	Current, Next extent
	Logged        uint64 // from Options.Logged
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// manifestNumber returns zero for any other file.
func manifestNumber(files vfs.FS, path string) uint64 {
	digits, ok := strings.CutPrefix(files.PathBase(path), "MANIFEST-")
	if number, err := strconv.ParseUint(digits, 10, 64); ok && err == nil {
		return number
	}
	return 0
}

// manifestNumbers returns those of an open store, in order. There is at least one.
func manifestNumbers(files vfs.FS, dir string) (numbers []uint64, err error) {
	names, err := files.List(dir)
	for _, name := range names {
		if number := manifestNumber(files, name); number != 0 {
			numbers = append(numbers, number)
		}
	}
	if slices.Sort(numbers); err == nil && len(numbers) == 0 {
		err = damagef("its manifest is missing")
	}
	return numbers, err
}

// A manifest is the one that the marker names. The zero value is that of a store which is yet to be made.
type manifest struct {
	path      string
	witnessed extent
	rest      []byte // what follows that, and may be torn or not durable
	logged    uint64
}

// readManifest fails unless the manifest in dir has all that its witness says.
func readManifest(files vfs.FS, dir string) (m manifest, err error) {
	var noted extents
	if err := durable.ReadWitness(files, dir, &noted); err != nil {
		return m, err
	}
	m.logged = noted.Logged
	names, err := files.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return m, err
	}
	if len(names) > 0 {
		found, err := pebble.Peek(dir, files)
		if err != nil {
			return m, err
		}
		m.path = found.ManifestFilename
	}
	if m.path == "" {
		if noted.Current.Number != 0 || slices.ContainsFunc(names, followsMarker) {
			return m, damagef("the file marker.manifest.* is missing")
		}
		return m, nil
	}
	want := extent{Number: manifestNumber(files, m.path)}
	switch {
	case want.Number == noted.Current.Number:
		want = noted.Current
	case want.Number == noted.Next.Number:
		want = noted.Next
	case want.Number < noted.Current.Number: // a higher one is from a release that keeps no witness
		return m, fmt.Errorf("it %w: it has gone back to %s from manifest %d",
			durable.ErrBehind, files.PathBase(m.path), noted.Current.Number)
	}
	file, err := files.Open(m.path)
	if err != nil {
		return m, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil {
		return m, err
	}
	if int64(len(content)) < want.Length {
		return m, fmt.Errorf("%s %w: it is shorter than the %d bytes that were synced to it",
			files.PathBase(m.path), durable.ErrBehind, want.Length)
	}
	if (extent{Number: want.Number}).with(content[:want.Length]) != want {
		return m, damagef("%s does not have the %d bytes that were synced to it", files.PathBase(m.path), want.Length)
	}
	m.witnessed, m.rest = want, content[want.Length:]
	return m, nil
}

// followsMarker reports whether a file is one that Pebble makes only once the first marker is durable.
func followsMarker(name string) bool {
	return strings.HasPrefix(name, "OPTIONS-") || strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob")
}

// settle makes all of the manifest durable, and its marker. If only the process died, they may have been read
// from the page cache. A sync alone will not do: once one has failed, Linux takes those pages for clean.
func (m manifest) settle(files vfs.FS, dir string) error {
	if len(m.rest) > 0 {
		file, err := files.OpenReadWrite(m.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if _, err = file.WriteAt(m.rest, m.witnessed.Length); err == nil {
			err = file.Sync()
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return durable.SyncDir(files, dir)
}

// A manifestFS keeps the witness up to date. Pebble writes its manifests from one goroutine at a time.
type manifestFS struct {
	vfs.FS
	witness *durable.Witness
	noted   extents
	logged  func() uint64 // may be nil
}

// start must come before Pebble opens dir for writing.
func (g *manifestFS) start(dir string, m manifest) (err error) {
	if err := m.settle(g.FS, dir); err != nil {
		return err
	}
	g.noted = extents{Current: m.witnessed.with(m.rest), Logged: m.logged}
	g.witness, err = durable.NewWitness(g.FS, dir, &g.noted)
	return err
}

func (g *manifestFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(name, category)
	if number := manifestNumber(g.FS, name); err == nil && number != 0 {
		return &manifestFile{file, g, g.PathDir(name), extent{Number: number}}, nil
	}
	return file, err
}

func (g *manifestFS) Unwrap() vfs.FS { return g.FS }

// markerMoved must be called once the marker of the new manifest is durable.
func (g *manifestFS) markerMoved() error {
	g.noted.Current, g.noted.Next = g.noted.Next, extent{}
	return g.witness.Write(&g.noted, true)
}

type manifestFile struct {
	vfs.File
	fs      *manifestFS
	dir     string
	written extent
}

func (f *manifestFile) Write(data []byte) (int, error) {
	f.written = f.written.with(data) // Pebble ends the process if this or a sync fails
	return f.File.Write(data)
}

func (f *manifestFile) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	g := f.fs
	if g.logged != nil {
		g.noted.Logged = g.logged()
	}
	if f.written.Number == g.noted.Current.Number {
		g.noted.Current = f.written
	} else {
		g.noted.Next = f.written
		if err := durable.SyncDir(g.FS, f.dir); err != nil { // so that no marker can outlast its manifest
			return err
		}
	}
	return g.witness.Write(&g.noted, true)
}

// Check fails if the store in dir has lost any part of its manifest, or a file that it lists, and changes
// nothing. Open does this too, so it is for a caller that has other files to open first. It returns what
// Options.Logged said when the store's files last changed.
func Check(dir string, o Options) (logged uint64, err error) {
	m, err := newStore(dir, o, tuningFor(Options{Small: true})).check()
	return m.logged, err
}

func (s *Store) check() (manifest, error) {
	dir := s.health.dir
	m, err := readManifest(s.manifests.FS, dir)
	if err == nil && m.path != "" {
		err = s.checkFiles()
	}
	if err == nil {
		return m, nil
	}
	// Nothing has been written, so whatever the system did not refuse is wrong with the files themselves.
	refused := errors.As(err, new(*fs.PathError)) || errors.As(err, new(syscall.Errno))
	if !refused || errors.Is(err, fs.ErrNotExist) {
		err = damageError{err}
	}
	return m, explain(dir, err)
}

// checkFiles compares the files with the manifest. Pebble does that for its tables, but not for blob files.
func (s *Store) checkFiles() error {
	options := s.options.Clone()
	options.ReadOnly = true
	db, err := pebble.Open(s.health.dir, options)
	if err != nil {
		return err
	}
	defer db.Close()
	for blob := range db.DebugCurrentVersion().BlobFiles.All() {
		name := fmt.Sprint(blob.Physical.FileNum, ".blob")
		info, err := options.FS.Stat(options.FS.PathJoin(s.health.dir, name))
		if err != nil {
			return err
		}
		if uint64(info.Size()) != blob.Physical.Size {
			return damagef("%s has %d bytes, and not %d", name, info.Size(), blob.Physical.Size)
		}
	}
	return s.borrowed.check(db)
}
