// Package durable makes directories that survive a loss of power, and keeps a witness of what they held.
package durable

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MkdirAll creates dir and any missing parents, and syncs the directory that lists each of them. It
// does so for the deepest one that already exists too, whose creator may have died before its sync.
func MkdirAll(files vfs.FS, dir string) error {
	parent := files.PathDir(dir)
	if parent == dir {
		return nil
	}
	_, err := files.Stat(dir)
	existed := err == nil
	if errors.Is(err, fs.ErrNotExist) {
		if err = MkdirAll(files, parent); err == nil {
			err = files.MkdirAll(dir, 0o700)
		}
	}
	if err != nil {
		return err
	}
	listing, err := files.OpenDir(parent)
	if existed && errors.Is(err, fs.ErrPermission) {
		return nil // somebody else made it
	} else if err != nil {
		return err
	}
	return errors.Join(listing.Sync(), listing.Close())
}

// SyncDir makes durable the names that dir lists.
func SyncDir(files vfs.FS, dir string) error {
	listing, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(listing.Sync(), listing.Close())
}
