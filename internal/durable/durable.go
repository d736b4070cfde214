// Package durable makes directories that survive a loss of power.
package durable

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MkdirAll creates dir and any missing parents, and syncs the directory that lists each of them.
func MkdirAll(files vfs.FS, dir string) error {
	parent := files.PathDir(dir)
	if parent == dir {
		return nil
	}
	if _, err := files.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := MkdirAll(files, parent); err != nil {
			return err
		}
	}
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	listing, err := files.OpenDir(parent)
	if err != nil {
		return err
	}
	return errors.Join(listing.Sync(), listing.Close())
}
