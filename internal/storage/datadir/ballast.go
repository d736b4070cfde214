package datadir

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const ballastName = "ballast"

// HoldBallast takes up room on the disk, which the next Open frees. A node that has stopped for want of space needs some
// in order to start again, and to delete anything. Only the first call does so.
func (d *Dir) HoldBallast(size int64) error {
	if d.ballastTried.Swap(true) {
		return nil
	}
	file, err := d.files.Create(d.at(ballastName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = errors.Join(takeRoom(file, size), file.Sync(), file.Close()); err == nil {
		d.ballast.Store(size)
	}
	return err
}

// Ballast returns how much room is held.
func (d *Dir) Ballast() int64 { return d.ballast.Load() }
