package bench

import "google.golang.org/protobuf/encoding/protowire"

// This file decodes the answer to a Range in place. That is nine answers in ten, and protobuf's decoder would make six
// allocations and a copy of the value for each.

// A storedRow is what the oracle judges of a KeyValue.
type storedRow struct {
	key, value []byte
	revision   int64
}

// The numbers of the fields of etcd's RangeResponse and KeyValue.
const (
	kvsField = 2

	keyField, modRevisionField, valueField = 1, 3, 5
)

// appendRangeRows appends the rows of an encoded RangeResponse. They point into it.
func appendRangeRows(rows []storedRow, response []byte) ([]storedRow, error) {
	for len(response) > 0 {
		f, rest, err := cutField(response)
		if err != nil {
			return rows, err
		}
		response = rest
		if f.is(kvsField, protowire.BytesType) {
			row, err := parseRow(f.bytes)
			if err != nil {
				return rows, err
			}
			rows = append(rows, row)
		}
	}
	return rows, nil
}

func parseRow(keyValue []byte) (row storedRow, _ error) {
	for len(keyValue) > 0 {
		f, rest, err := cutField(keyValue)
		switch {
		case err != nil:
			return row, err
		case f.is(keyField, protowire.BytesType):
			row.key = f.bytes
		case f.is(valueField, protowire.BytesType):
			row.value = f.bytes
		case f.is(modRevisionField, protowire.VarintType):
			row.revision = int64(f.varint)
		}
		keyValue = rest
	}
	return row, nil
}

// A field is one of a protobuf message's. Only values of these two kinds are kept.
type field struct {
	number protowire.Number
	kind   protowire.Type
	bytes  []byte
	varint uint64
}

func (f field) is(number protowire.Number, kind protowire.Type) bool {
	return f.number == number && f.kind == kind
}

// cutField returns the first field of a message, and the rest.
func cutField(message []byte) (f field, rest []byte, err error) {
	var size int
	f.number, f.kind, size = protowire.ConsumeTag(message)
	if size < 0 {
		return f, nil, protowire.ParseError(size)
	}
	message = message[size:]
	switch f.kind {
	case protowire.BytesType:
		f.bytes, size = protowire.ConsumeBytes(message)
	case protowire.VarintType:
		f.varint, size = protowire.ConsumeVarint(message)
	default:
		size = protowire.ConsumeFieldValue(f.number, f.kind, message)
	}
	if size < 0 {
		return f, nil, protowire.ParseError(size)
	}
	return f, message[size:], nil
}
