package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

const (
	segmentSuffix = ".log"
	spareSuffix   = ".spare"
	segmentFormat = "%016x-%016x" + segmentSuffix
)

// A segment is a file of frames, followed by anything at all. Its name says all there is to know
// about it, so one atomic rename turns a spare file into an empty segment.
type segment struct {
	first uint64 // the number of its first batch
	salt  uint64 // never zero, which padding is
}

// Names sort as their segments do.
func (s segment) name() string { return fmt.Sprintf(segmentFormat, s.first, s.salt) }

func (s segment) spareName() string { return fmt.Sprintf("%016x%s", s.salt, spareSuffix) }

func parseSegment(name string) (s segment, ok bool) {
	_, err := fmt.Sscanf(name, segmentFormat, &s.first, &s.salt)
	return s, err == nil && s.name() == name
}

// A frame is a header and then its batch. The header's fields are little-endian:
//
//	salt (8)  number (8)  length (4)  checksum of the batch (4)  checksum of the fields before (4)
const headerBytes = 28

type header struct {
	number   uint64
	length   uint32
	checksum uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

func appendHeader(buf []byte, salt, number uint64, batch []byte) []byte {
	start := len(buf)
	buf = binary.LittleEndian.AppendUint64(buf, salt)
	buf = binary.LittleEndian.AppendUint64(buf, number)
	buf = binary.LittleEndian.AppendUint32(buf, uint32(len(batch)))
	buf = binary.LittleEndian.AppendUint32(buf, checksum(batch))
	return binary.LittleEndian.AppendUint32(buf, checksum(buf[start:]))
}

// parseHeader reports whether buf starts with a sound header of the given salt.
func parseHeader(buf []byte, salt uint64) (header, bool) {
	le := binary.LittleEndian
	if len(buf) < headerBytes || le.Uint64(buf) != salt || le.Uint32(buf[24:]) != checksum(buf[:24]) {
		return header{}, false
	}
	return header{number: le.Uint64(buf[8:]), length: le.Uint32(buf[16:]), checksum: le.Uint32(buf[20:])}, true
}
