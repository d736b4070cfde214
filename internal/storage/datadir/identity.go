package datadir

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

// ErrNoMembership reports that the saved membership is missing or damaged. Other nodes have it too.
var ErrNoMembership = errors.New("the saved list of members is missing or damaged")

// An Identity says whose files these are. Only a recovery that founds a new store changes it.
type Identity struct {
	Cluster uint64      `json:"cluster,string"`
	ID      plan.NodeID `json:"id"`
	Name    string      `json:"name"`
	Site    plan.Site   `json:"site"`

	// These are set only in a store that a recovery has founded.
	Refounded  *membership.Origin `json:"origin,omitempty"`
	ClientPort uint16             `json:"client_port,omitempty"` // stands in for a configured port that the old store had
}

// Origin returns which store the files belong to.
func (id Identity) Origin() membership.Origin {
	if id.Refounded == nil {
		return membership.Origin{Cluster: id.Cluster}
	}
	return *id.Refounded
}

// SetOrigin changes that.
func (id *Identity) SetOrigin(o membership.Origin) {
	id.Cluster, id.Refounded = o.Cluster, nil
	if len(o.Founders) > 0 {
		id.Refounded = &o
	}
}

type identityFile struct {
	Format int `json:"format"` // the floor, as a disk format; it only rises
	Identity
	Checksum uint32 `json:"checksum"` // a damaged ID could be another node's
	// KeepsAuth is unset by the builds that save no copy of the users and roles until there are some.
	KeepsAuth bool `json:"keeps_auth,omitempty"`
}

func (id Identity) checksum() uint32 {
	text := fmt.Appendf(nil, "%d %d %q %q", id.Cluster, id.ID, id.Name, id.Site)
	if id.Refounded != nil {
		text = fmt.Appendf(text, " %x %d", codec.Marshal(id.Refounded), id.ClientPort)
	}
	return crc32.ChecksumIEEE(text)
}

// Identity returns the directory's identity, or the zero one if it has never had any. An empty name
// or site matches whatever the directory has.
func (d *Dir) Identity(name string, site plan.Site) (Identity, error) {
	if !d.exists(d.at(currentName)) && !d.exists(d.Previous()) {
		return Identity{}, nil
	}
	file, err := d.readIdentity()
	switch {
	case err != nil:
	case name != "" && name != file.Name:
		err = fmt.Errorf("%s belongs to node %s, not %s; give --name %s, or another --data",
			d.path, file.Name, name, file.Name)
	case site != "" && site != file.Site:
		err = fmt.Errorf("%s belongs to a node in site %s, not %s; give --site %s, or another --data",
			d.path, file.Site, site, file.Site)
	default:
		return file.Identity, nil
	}
	return Identity{}, err
}

func (d *Dir) readIdentity() (identityFile, error) { return d.readIdentityIn(currentName) }

func (d *Dir) readIdentityIn(dir string) (file identityFile, err error) {
	path := d.at(dir, identityName)
	text, err := d.files.readFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return file, fmt.Errorf("%w; run the node as the user who owns %s", err, d.path)
	}
	oldest, latest := version.Unversioned.DiskFormat(), version.Latest.DiskFormat()
	err = json.Unmarshal(text, &file)
	switch {
	case file.Format > latest:
		err = fmt.Errorf("%s has format %d and this build reads up to %d; run a newer shapeshift",
			d.path, file.Format, latest)
	case err == nil && file.Format > 0 && file.Format < oldest:
		err = fmt.Errorf("%s has format %d and this build reads none before %d; back it up with the build that "+
			"wrote it, and restore that into a new cluster", d.path, file.Format, oldest)
	case err != nil || file.Format < oldest || file.Checksum != file.checksum():
		err = fmt.Errorf("%s is missing or damaged; restore it, or move %s away and start with --join",
			path, d.path)
	}
	return file, err
}

// Floor returns the version that a build must know to use the present identity's files.
func (d *Dir) Floor() (version.Version, error) {
	file, err := d.readIdentity()
	return version.OfDiskFormat(file.Format), err
}

// RaiseFloor durably raises the floor to v, and reports whether it was lower. It must not be called concurrently with Begin.
func (d *Dir) RaiseFloor(v version.Version) (bool, error) {
	d.raising.Lock()
	defer d.raising.Unlock()
	file, err := d.readIdentity()
	if err != nil || file.Format >= v.DiskFormat() {
		return false, err
	}
	return true, d.writeIdentity(d.at(currentName, identityName), file.Identity, v)
}

// UpdateIdentity changes the identity durably and atomically, and returns it. It must not be called concurrently with Begin.
func (d *Dir) UpdateIdentity(change func(*Identity)) (Identity, error) {
	d.raising.Lock()
	defer d.raising.Unlock()
	file, err := d.readIdentity()
	if err != nil {
		return Identity{}, err
	}
	change(&file.Identity)
	return file.Identity, d.writeIdentity(d.at(currentName, identityName), file.Identity, version.OfDiskFormat(file.Format))
}

// PeekOrigin returns the origin of a directory that another process may be using, or the zero one if it shows none.
func PeekOrigin(path string) membership.Origin {
	var file identityFile
	if text, err := os.ReadFile(filepath.Join(path, currentName, identityName)); err != nil || json.Unmarshal(text, &file) != nil {
		return membership.Origin{}
	}
	return file.Origin()
}

func (d *Dir) writeIdentity(path string, id Identity, floor version.Version) error {
	text, err := json.MarshalIndent(identityFile{floor.DiskFormat(), id, id.checksum(), true}, "", "  ")
	if err != nil {
		return err
	}
	return d.writeFile(path, append(text, '\n'))
}

// Membership returns the membership last saved.
func (d *Dir) Membership() (*membership.View, error) {
	body, whole := d.readChecked(d.at(currentName, membershipName))
	r := new(membership.View)
	if !whole || codec.Unmarshal(body, r) != nil {
		return nil, ErrNoMembership
	}
	return r, nil
}

// SaveMembership keeps the membership for the next start. It must not be called concurrently, or with Begin.
func (d *Dir) SaveMembership(r *membership.View) error {
	return d.writeMembership(d.at(currentName, membershipName), r)
}

func (d *Dir) writeMembership(path string, r *membership.View) error {
	return d.writeChecked(path, codec.Marshal(r))
}

// readChecked returns what writeChecked wrote, or false if the file is missing or damaged.
func (d *Dir) readChecked(path string) (body []byte, whole bool) {
	data, err := d.files.readFile(path)
	if err != nil || len(data) < crc32.Size || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		return nil, false
	}
	return data[crc32.Size:], true
}

// writeChecked replaces a file with a checksum and a body.
func (d *Dir) writeChecked(path string, body []byte) error {
	return d.writeFile(path, append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...))
}
