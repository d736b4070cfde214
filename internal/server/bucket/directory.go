package bucket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"
)

// A directory is used only through an os.Root, which no name or symbolic link can leave. Its files can be read by
// their group, since the nodes and the operator may be different users.
type directory string

// makeDirectory makes a directory and its parents. Whoever may write in the one that exists may write in the new ones, and
// nobody else gains access. So a destination below the nodes' own directory suits them, whichever user makes it.
// A sticky directory such as /tmp is everybody's, and what is made in it is private.
func makeDirectory(name string) error {
	if info, err := os.Stat(name); err == nil && !info.IsDir() {
		return fmt.Errorf("%s is not a directory", name)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(name)
	if err := makeDirectory(parent); err != nil {
		return err
	}
	above, err := os.Stat(parent)
	if err != nil {
		return err
	}
	if err := os.Mkdir(name, 0o700); errors.Is(err, fs.ErrExist) { // another backup has just made it
		return nil
	} else if err != nil {
		return err
	}
	if above.Mode()&fs.ModeSticky == 0 {
		err = inherit(name, above)
	}
	return errors.Join(err, directory(parent).within(func(root *os.Root) error { return syncDir(root, ".") }))
}

// inherit does as much as this user and the filesystem allow. If that is too little, the nodes say so.
func inherit(name string, above fs.FileInfo) error {
	dir, err := os.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	mode, owner := 0o700|above.Mode()&fs.ModeSetgid, above.Sys().(*syscall.Stat_t)
	_ = dir.Chown(int(owner.Uid), -1)
	if dir.Chown(-1, int(owner.Gid)) == nil && above.Mode()&(0o020|fs.ModeSetgid) != 0 {
		mode |= above.Mode() & 0o070
	}
	if above.Mode()&0o002 != 0 {
		mode |= above.Mode() & 0o077
	}
	_ = dir.Chmod(mode)
	return dir.Close()
}

func (d directory) within(use func(*os.Root) error) error {
	root, err := os.OpenRoot(string(d))
	if err != nil {
		return err
	}
	defer root.Close()
	return use(root)
}

func (d directory) Put(_ context.Context, name string, data []byte) error {
	return d.within(func(root *os.Root) error {
		if err := root.MkdirAll(path.Dir(name), 0o750); err != nil {
			return err
		}
		temporary := name + ".tmp"
		file, err := root.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o640)
		if err != nil {
			return err
		}
		defer root.Remove(temporary)
		_, err = file.Write(data)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
		if _, err := root.Lstat(name); err == nil { // the temporary file keeps any other Put of the name out
			return &fs.PathError{Op: "create", Path: name, Err: fs.ErrExist}
		}
		if err := root.Rename(temporary, name); err != nil {
			return err
		}
		return errors.Join(syncDir(root, path.Dir(name)), syncDir(root, "."))
	})
}

func syncDir(root *os.Root, name string) error {
	dir, err := root.Open(name)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (d directory) Get(_ context.Context, name string, limit int64) (data []byte, err error) {
	err = d.within(func(root *os.Root) error {
		info, err := root.Stat(name)
		if err != nil {
			return err
		}
		if !info.Mode().IsRegular() { // opening a pipe would block
			return errors.New("it is not a plain file")
		}
		if info.Size() == 0 { // so another user's empty file need not be readable
			return nil
		}
		file, err := root.Open(name)
		if err != nil {
			return err
		}
		defer file.Close()
		data, err = readAll(file, info.Size(), limit)
		return err
	})
	return data, err
}

func (d directory) List(context.Context) (names []string, err error) {
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, err
}

func (d directory) Remove(_ context.Context, name string) error {
	return d.within(func(root *os.Root) error { return root.Remove(name) })
}
