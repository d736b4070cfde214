package bucket

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
)

// A directory is used only through an os.Root, which no name or symbolic link can leave. Its files can be read by
// their group, since the nodes and the operator may be different users.
type directory string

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
