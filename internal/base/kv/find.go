package kv

import (
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"
)

// The fields of an Op that FindValues goes by.
const valueField, sumField = 9, 172

// FindValues visits the puts within an encoding of any type, without decoding it. It finds those that have a sum, and a
// value of at least so many bytes. It also looks within fields that are encodings themselves, as the data of log entries is.
//
// It may take other bytes for a put. All that is sure is that each value lies at its offset in the encoding.
func FindValues(encoding []byte, least int, visit func(offset int, value []byte, sum Sum)) {
	const depth = 2
	findValues(encoding, 0, least, depth, visit)
}

func findValues(data []byte, start, least, depth int, visit func(offset int, value []byte, sum Sum)) {
	var value []byte
	var valueAt int
	for at := 0; at < len(data); {
		field, kind := protowire.DecodeTag(uint64(data[at]))
		n := 1
		if data[at] >= 0x80 || field == 0 {
			field, kind, n = protowire.ConsumeTag(data[at:])
		}
		if n < 0 {
			return
		}
		at += n
		switch kind {
		case protowire.StartGroupType, protowire.EndGroupType:
			value, n = nil, 0
		case protowire.VarintType:
			n = varintLength(data[at:])
		case protowire.Fixed64Type:
			var word uint64
			word, n = protowire.ConsumeFixed64(data[at:])
			if field == sumField && value != nil {
				visit(start+valueAt, value, Sum(word))
			}
		case protowire.BytesType:
			var content []byte
			content, n = protowire.ConsumeBytes(data[at:])
			contentAt := at + n - len(content)
			switch {
			case len(content) < least:
			case field == valueField:
				value, valueAt = content, contentAt
			case depth > 0:
				findValues(content, start+contentAt, least, depth-1, visit)
			}
		default:
			return
		}
		if n < 0 {
			return
		}
		at += n
	}
}

// varintLength returns the length of the varint with which some bytes begin, or a negative number if there is none.
func varintLength(data []byte) int {
	if len(data) >= 8 {
		if lasts := ^binary.LittleEndian.Uint64(data) & 0x8080808080808080; lasts != 0 {
			return bits.TrailingZeros64(lasts)/8 + 1
		}
	}
	_, n := protowire.ConsumeVarint(data)
	return n
}
