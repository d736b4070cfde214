package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

// The node's copy of the users and roles is all that guards it while the system group is down, and may be the last one
// left. So it is kept twice, and is written even if it is empty: a file that is missing has been lost.
const (
	authName      = "auth"
	spareAuthName = "auth.spare"
	// authOffName is made by an operator, to have a node that has lost its copy take it that there are no users.
	authOffName = "auth-off"
)

// lostAuth is a field's tag that is cut short, and so the encoding of nothing.
var lostAuth = []byte{0xff}

// Auth returns the copy of the users and roles that was last saved, which is empty if there have never been any. If that
// has been lost, it returns bytes that do not decode.
func (d *Dir) Auth() []byte {
	if body, whole := d.readChecked(d.at(currentName, authName)); whole {
		return body
	}
	if spare, whole := d.readChecked(d.at(currentName, spareAuthName)); whole && d.authWas(spare) {
		return spare
	}
	if _, err := d.files.Stat(d.at(currentName, authOffName)); err == nil || !d.exists(d.at(currentName)) {
		return nil
	}
	if file, err := d.readIdentity(); err == nil && !file.KeepsAuth && !d.exists(d.at(currentName, authName)) {
		return nil
	}
	return lostAuth
}

// authWas reports whether the damaged first file still has the checksum of some rules, or their bytes. The spare may
// otherwise be out of date, since older builds write only the first.
func (d *Dir) authWas(rules []byte) bool {
	left, err := d.files.readFile(d.at(currentName, authName))
	if err != nil || len(rules) == 0 || len(left) < crc32.Size {
		return false
	}
	return binary.BigEndian.Uint32(left) == crc32.ChecksumIEEE(rules) || bytes.Equal(left[crc32.Size:], rules)
}

// SaveAuth keeps a copy of the users and roles. It must not be called concurrently, or with Begin.
func (d *Dir) SaveAuth(body []byte) error { return d.writeAuth(d.at(currentName), body) }

// writeAuth writes the spare first, so that it is never the older of the two.
func (d *Dir) writeAuth(dir string, body []byte) error {
	if err := d.writeChecked(filepath.Join(dir, spareAuthName), body); err != nil {
		return err
	}
	return d.writeChecked(filepath.Join(dir, authName), body)
}

// MendAuth makes both files hold what Auth returns, if that is not lost. It reports whether either was damaged.
func (d *Dir) MendAuth() (damaged bool, err error) {
	body := d.Auth()
	if !d.exists(d.at(currentName)) || bytes.Equal(body, lostAuth) {
		return false, nil
	}
	file, err := d.readIdentity()
	if err != nil || version.OfDiskFormat(file.Format) < version.Oldest { // which must stay as it is until it is marked
		return false, err
	}
	alike := true
	for _, name := range []string{authName, spareAuthName} {
		found, whole := d.readChecked(d.at(currentName, name))
		damaged, alike = damaged || !whole && file.KeepsAuth, alike && whole && bytes.Equal(found, body)
	}
	if !alike {
		err = d.SaveAuth(body)
	}
	if err == nil && !file.KeepsAuth {
		err = d.writeIdentity(d.at(currentName, identityName), file.Identity, version.OfDiskFormat(file.Format))
	}
	if err != nil {
		return damaged, err
	}
	if err := d.files.Remove(d.at(currentName, authOffName)); !errors.Is(err, fs.ErrNotExist) {
		return damaged, err
	}
	return damaged, nil
}
