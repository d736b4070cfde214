package datadir

import (
	"encoding/binary"
	"hash/crc32"
)

const authName = "auth"

// Auth returns the copy of the users and roles that was last saved, or nil if there is no whole one.
func (d *Dir) Auth() []byte {
	data, err := d.files.readFile(d.at(currentName, authName))
	if err != nil || len(data) < crc32.Size || binary.BigEndian.Uint32(data) != crc32.ChecksumIEEE(data[crc32.Size:]) {
		return nil
	}
	return data[crc32.Size:]
}

// SaveAuth keeps a copy of the users and roles. It must not be called concurrently, or with Begin.
func (d *Dir) SaveAuth(body []byte) error {
	return d.writeFile(d.at(currentName, authName), append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...))
}
