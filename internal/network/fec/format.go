package fec

import "encoding/binary"

// On the connection, a record is a length and an offset in the stream, both as varints, and then that
// many bytes. A length of zero is followed by an offer instead.
const maxRecord = 256 << 10

func appendRecord(buf []byte, offset uint64, data []byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(buf, uint64(len(data))), offset), data...)
}

// A data shard is an offset in the stream, a length and that many bytes. It says where it belongs, since
// it may be rebuilt from others, and how long it is, since it is then padded. With all headers, the largest
// fits in a packet of 1,400 bytes.
const (
	shardHeader = 10
	shardSize   = 1280
)

func newShard(offset uint64, data []byte) []byte {
	shard := binary.BigEndian.AppendUint64(make([]byte, 0, shardHeader+len(data)), offset)
	return append(binary.BigEndian.AppendUint16(shard, uint16(len(data))), data...)
}

// parseShard returns no data if the shard is malformed.
func parseShard(shard []byte) (offset uint64, data []byte) {
	if len(shard) < shardHeader {
		return 0, nil
	}
	end := shardHeader + int(binary.BigEndian.Uint16(shard[8:]))
	if end > len(shard) {
		return 0, nil
	}
	return binary.BigEndian.Uint64(shard), shard[shardHeader:end]
}

// A label starts the body of each datagram from a Sender. A shard follows, unless it is a probe.
type label struct {
	sent         uint32 // microseconds on the sender's clock; wraps
	block        uint32 // wraps
	index        uint8
	data, parity uint8 // the block's shards, or zero on a data shard: they are not known yet
}

const labelSize = 11

func (l label) append(buf []byte) []byte {
	buf = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buf, l.sent), l.block)
	return append(buf, l.index, l.data, l.parity)
}

func parseLabel(body []byte) label {
	return label{binary.BigEndian.Uint32(body), binary.BigEndian.Uint32(body[4:]), body[8], body[9], body[10]}
}

// A report answers a probe or a parity shard.
type report struct {
	sent, block uint32 // from that datagram's label
	arrived     uint32 // datagrams so far; wraps
	received    uint64 // the stream has no gap before this
	limit       uint64 // there is room for the stream up to this
	whole       bool   // all of that block has arrived or been rebuilt
}

const reportSize = 29

func (r report) append(buf []byte) []byte {
	for _, v := range [...]uint32{r.sent, r.block, r.arrived} {
		buf = binary.BigEndian.AppendUint32(buf, v)
	}
	buf = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buf, r.received), r.limit)
	if r.whole {
		return append(buf, 1)
	}
	return append(buf, 0)
}

func parseReport(body []byte) report {
	order := binary.BigEndian
	return report{
		order.Uint32(body), order.Uint32(body[4:]), order.Uint32(body[8:]),
		order.Uint64(body[12:]), order.Uint64(body[20:]), body[28] != 0,
	}
}
