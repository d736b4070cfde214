package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// files is a vfs.FS that reaches the files under one directory through an open handle on it. It takes the same names
// as vfs.Default, but never looks the directory's own path up again. So whatever is later mounted or moved there is
// neither read nor written.
type files struct {
	mu sync.RWMutex // held for reading while a handle is in use
	// held starts with the directory itself. After it come any directories within it that are held likewise, each
	// after its parent.
	held []handle
}

type handle struct {
	path string
	root *os.Root
}

var errOutside = errors.New("outside the data directory")

func openFiles(path string) (*files, error) {
	path = filepath.Clean(path)
	root, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	return &files{held: []handle{{path, root}}}, nil
}

// hold takes handles on those of the given directories that exist, in place of any that it took before.
func (f *files) hold(paths ...string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, h := range f.held[1:] {
		h.root.Close() // nothing was written to it
	}
	f.held = f.held[:1]
	for _, path := range paths {
		parent, names, err := f.find(path)
		if err != nil {
			return err
		}
		if root, err := parent.OpenRoot(names[0]); err == nil {
			f.held = append(f.held, handle{path, root})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return spell(err, path)
		}
	}
	return nil
}

func (f *files) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, h := range f.held {
		h.root.Close()
	}
}

// displaced returns the first path that no longer leads to the directory which is held for it, or "" if all do.
func (f *files) displaced() string {
	f.mu.RLock()
	defer f.mu.RUnlock()
	for _, h := range f.held {
		if info, err := h.root.Stat("."); errors.Is(err, fs.ErrNotExist) || err == nil && leadsAway(h.path, info) {
			return h.path
		}
	}
	return ""
}

// leadsAway reports whether a path is known to lead to another file than the given one, or to none.
func leadsAway(path string, from fs.FileInfo) bool {
	if !filepath.IsAbs(path) { // the working directory is a handle too, and may be what was mounted over
		if working, err := syscall.Getwd(); err == nil {
			path = filepath.Join(working, path)
		}
	}
	info, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, from)
}

// find returns the innermost handle that has all the paths under it, and their names there.
func (f *files) find(paths ...string) (*os.Root, []string, error) {
	for _, h := range slices.Backward(f.held) {
		var names []string
		for _, path := range paths {
			if name, err := filepath.Rel(h.path, path); err == nil && filepath.IsLocal(name) {
				names = append(names, name)
			}
		}
		if len(names) == len(paths) {
			return h.root, names, nil
		}
	}
	return nil, nil, fmt.Errorf("%q: %w", paths, errOutside)
}

// with calls op with what find returns.
func (f *files) with(op func(*os.Root, []string) error, paths ...string) error {
	f.mu.RLock()
	defer f.mu.RUnlock()
	root, names, err := f.find(paths...)
	if err != nil {
		return err
	}
	return spell(op(root, names), paths...)
}

// spell puts whole paths in an error, for the operator.
func spell(err error, paths ...string) error {
	switch e := err.(type) {
	case *fs.PathError:
		e.Path = paths[0]
	case *os.LinkError:
		e.Old, e.New = paths[0], paths[len(paths)-1]
	}
	return err
}

func (f *files) openFile(path string, flag int, perm fs.FileMode) (opened *os.File, err error) {
	err = f.with(func(root *os.Root, names []string) error {
		opened, err = root.OpenFile(names[0], flag, perm)
		return err
	}, path)
	return opened, err
}

func (f *files) readFile(path string) (data []byte, err error) {
	err = f.with(func(root *os.Root, names []string) error {
		data, err = root.ReadFile(names[0])
		return err
	}, path)
	return data, err
}

func (f *files) stat(path string) (info fs.FileInfo, err error) {
	err = f.with(func(root *os.Root, names []string) error {
		info, err = root.Stat(names[0])
		return err
	}, path)
	return info, err
}

func (f *files) open(path string, flag int, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.openFile(path, flag, 0o666)
	if err != nil {
		return nil, err
	}
	wrapped := file{opened}
	for _, option := range options {
		option.Apply(wrapped)
	}
	return wrapped, nil
}

// The rest implement vfs.FS.

// Create unlinks any file of that name, and does not truncate it, since it may have other links.
func (f *files) Create(path string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	for {
		created, err := f.open(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
		if !errors.Is(err, fs.ErrExist) {
			return created, err
		}
		if err := f.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
}

func (f *files) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.open(path, os.O_RDONLY, options...)
}

func (f *files) OpenReadWrite(path string, _ vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.open(path, os.O_RDWR|os.O_CREATE, options...)
}

func (f *files) OpenDir(path string) (vfs.File, error) {
	opened, err := f.openFile(path, os.O_RDONLY, 0)
	if errors.Is(err, errOutside) {
		return vfs.Default.OpenDir(path) // to sync the entry of the directory itself, which changes nothing
	} else if err != nil {
		return nil, err
	}
	return directory{file{opened}}, nil
}

func (f *files) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(from, to); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(to, category)
}

func (f *files) Link(from, to string) error {
	return f.with(func(root *os.Root, names []string) error { return root.Link(names[0], names[1]) }, from, to)
}

func (f *files) Rename(from, to string) error {
	return f.with(func(root *os.Root, names []string) error { return root.Rename(names[0], names[1]) }, from, to)
}

func (f *files) Remove(path string) error {
	return f.with(func(root *os.Root, names []string) error { return root.Remove(names[0]) }, path)
}

func (f *files) RemoveAll(path string) error {
	return f.with(func(root *os.Root, names []string) error { return root.RemoveAll(names[0]) }, path)
}

func (f *files) MkdirAll(path string, perm fs.FileMode) error {
	return f.with(func(root *os.Root, names []string) error { return root.MkdirAll(names[0], perm) }, path)
}

func (f *files) List(path string) ([]string, error) {
	dir, err := f.openFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(-1)
}

func (f *files) Stat(path string) (vfs.FileInfo, error) { return describe(f.stat(path)) }

func (*files) PathBase(path string) string     { return filepath.Base(path) }
func (*files) PathJoin(parts ...string) string { return filepath.Join(parts...) }
func (*files) PathDir(path string) string      { return filepath.Dir(path) }
func (*files) Unwrap() vfs.FS                  { return nil }

// A file is a vfs.File. Its ways to sync depend on the system.
type file struct{ *os.File }

func (f file) Stat() (vfs.FileInfo, error) { return describe(f.File.Stat()) }

type directory struct{ file }

func (d directory) SyncData() error { return d.Sync() }

type fileInfo struct{ fs.FileInfo }

// DeviceID cannot be made outside package vfs, and Pebble does not ask for it.
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }

func describe(info fs.FileInfo, err error) (vfs.FileInfo, error) {
	if err != nil {
		return nil, err
	}
	return fileInfo{info}, nil
}
