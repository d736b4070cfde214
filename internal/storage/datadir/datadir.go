// Package datadir looks after a node's directory: who the node is, and where its files are.
//
//	LOCK        held by the one process that uses the directory
//	current/    identity.json, roster (the membership), log/ and store/ of the node's present ID
//	next/       a new current/ being made
//	previous/   the current/ of the ID before, kept for an operator
//	evidence/   the contents of replicas whose checksums differed, likewise
//
// An identity and its files come and go together, by renaming a directory, so no crash can pair an
// ID with another ID's log. A current/ with a part missing is therefore never a half-made one: it
// has lost something, and must not be used under its ID again.
package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/storage/durable"
)

const (
	lockName     = "LOCK"
	currentName  = "current"
	nextName     = "next"
	previousName = "previous"

	identityName   = "identity.json"
	membershipName = "roster"
	retiredName    = "RETIRED"
	logName        = "log"
	storeName      = "store"
)

// A Dir is a locked data directory.
type Dir struct {
	path string
	lock io.Closer
}

// Paths says where a node's log and store are.
type Paths struct{ Log, Store string }

func pathsIn(dir string) Paths {
	return Paths{Log: filepath.Join(dir, logName), Store: filepath.Join(dir, storeName)}
}

// Open locks the directory, making it if need be.
func Open(path string) (*Dir, error) {
	if !exists(path) { // one that does may be mounted in a parent that cannot be synced
		if err := durable.MkdirAll(vfs.Default, path); err != nil {
			return nil, fmt.Errorf("cannot make the data directory: %w; give another with --data", err)
		}
	}
	lock, err := vfs.Default.Lock(filepath.Join(path, lockName))
	if unopened := new(fs.PathError); errors.As(err, &unopened) {
		return nil, fmt.Errorf("cannot use the data directory: %w; give another with --data", err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is in use by another node; stop that one, or give another --data", path)
	}
	d := &Dir{path: path, lock: lock}
	if err := d.recover(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return d, nil
}

// Close unlocks the directory.
func (d *Dir) Close() error { return d.lock.Close() }

// Paths returns where the present identity's log and store are.
func (d *Dir) Paths() Paths { return pathsIn(d.at(currentName)) }

// Previous returns where Begin puts the files of the identity that it replaces.
func (d *Dir) Previous() string { return d.at(previousName) }

func (d *Dir) at(names ...string) string {
	return filepath.Join(d.path, filepath.Join(names...))
}

// recover finishes a Begin that a crash cut short between its two renames, and forgets any other.
func (d *Dir) recover() error {
	if !exists(d.at(currentName)) && exists(d.at(nextName, identityName)) {
		return rename(d.at(nextName), d.at(currentName))
	}
	return os.RemoveAll(d.at(nextName))
}

// Begin gives the directory a new identity, with the log and store that create makes durable. The
// files of the present identity, if there is one, become the previous ones. It is all or nothing.
func (d *Dir) Begin(id Identity, r *membership.View, create func(Paths) error) error {
	next := d.at(nextName)
	if err := os.RemoveAll(next); err != nil {
		return err
	}
	if err := durable.MkdirAll(vfs.Default, next); err != nil {
		return err
	}
	if err := create(pathsIn(next)); err != nil {
		return err
	}
	if err := writeMembership(filepath.Join(next, membershipName), r); err != nil {
		return err
	}
	// The identity comes last: it tells recover that the rest is whole.
	if err := writeIdentity(filepath.Join(next, identityName), id); err != nil {
		return err
	}
	if exists(d.at(currentName)) {
		if err := os.RemoveAll(d.Previous()); err != nil {
			return err
		}
		if err := rename(d.at(currentName), d.Previous()); err != nil {
			return err
		}
	}
	return rename(next, d.at(currentName))
}

// Retire records that the present identity must never be used again.
func (d *Dir) Retire(why string) error { return writeFile(d.at(currentName, retiredName), []byte(why)) }

// Retired returns why the present identity must not be used, or "" if it may be.
func (d *Dir) Retired() string {
	if why, err := os.ReadFile(d.at(currentName, retiredName)); err == nil {
		return cmp.Or(string(why), "it was retired")
	}
	for _, part := range []string{d.Paths().Log, d.Paths().Store} {
		entries, err := os.ReadDir(part)
		if errors.Is(err, fs.ErrNotExist) || err == nil && len(entries) == 0 {
			return part + " is missing"
		}
	}
	return ""
}

// exists errs towards yes, so that a directory which cannot be read is never taken for an empty one.
func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncDir(filepath.Dir(to))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// writeFile replaces a file durably and atomically.
func writeFile(path string, data []byte) error {
	temporary := path + ".new"
	file, err := os.OpenFile(temporary, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if closeErr := file.Close(); err == nil {
		err = closeErr
	}
	if err != nil {
		return err
	}
	return rename(temporary, path)
}
