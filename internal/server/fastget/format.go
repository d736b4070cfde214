package fastget

import (
	"bufio"
	"encoding/binary"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

// On a connection between neighbours, each request has one reply, in order. If that says fetching, another follows
// later, out of order, and is marked late. Each has the number of its request on that connection, from 1. Numbers are little-endian.
//
//	request  the key's length (2), tag (8), revision (8), key
//	reply    the value's length (2), outcome (1), flags (1),
//	         revision, reveals, created, modified, version, lease, number (8 each), value
const (
	requestHeader, replyHeader = 18, 60

	maxKeyBytes = 1 << 10 // a get of a longer key takes the ordinary path
	bufferBytes = 128 << 10
)

// The flags of a reply.
const (
	found = 1 << iota
	fetching
	late
)

var order = binary.LittleEndian

type request struct {
	tag uint64 // the Waiter's, which the neighbour ignores
	at  kv.Revision
	key []byte
}

func (r request) append(buf []byte) []byte {
	buf = order.AppendUint64(order.AppendUint16(buf, uint16(len(r.key))), r.tag)
	return append(order.AppendUint64(buf, uint64(r.at)), r.key...)
}

func parseRequest(message []byte) request {
	return request{order.Uint64(message[2:]), kv.Revision(order.Uint64(message[10:])), message[requestHeader:]}
}

type reply struct {
	outcome permit.Outcome
	flags   byte
	number  uint64
}

func (h reply) append(buf []byte, a *Answer) []byte {
	if h.outcome != permit.OK {
		a = &Answer{}
	}
	if a.Found {
		h.flags |= found
	}
	r := &a.Record
	buf = append(order.AppendUint16(buf, uint16(len(r.Value))), byte(h.outcome), h.flags)
	for _, n := range [...]int64{int64(a.Revision), int64(a.Reveals), int64(r.Created), int64(r.Modified), r.Version, r.Lease} {
		buf = order.AppendUint64(buf, uint64(n))
	}
	return append(order.AppendUint64(buf, h.number), r.Value...)
}

// parseReply fills in an answer, whose value is then part of the message.
func parseReply(message []byte, a *Answer) reply {
	number := func(i int) int64 { return int64(order.Uint64(message[4+8*i:])) }
	*a = Answer{Found: message[3]&found != 0, Revision: kv.Revision(number(0)), Reveals: kv.Revision(number(1)), Record: kv.Record{
		Created: kv.Revision(number(2)), Modified: kv.Revision(number(3)), Version: number(4), Lease: number(5),
		Value: message[replyHeader:],
	}}
	return reply{min(permit.Outcome(message[2]), permit.Unanswered), message[3], uint64(number(6))}
}

// cut returns the first message of some bytes, or nil if that is not whole, and the rest.
func cut(data []byte, header int) (message, rest []byte) {
	if len(data) < header || len(data) < header+int(order.Uint16(data)) {
		return nil, data
	}
	end := header + int(order.Uint16(data))
	return data[:end], data[end:]
}

// receive waits for a message, and returns all the whole ones that have come. They last until the next call.
func receive(r *bufio.Reader, header int) ([]byte, error) {
	first, err := r.Peek(header)
	if err == nil {
		_, err = r.Peek(header + int(order.Uint16(first)))
	}
	if err != nil {
		return nil, err
	}
	data, _ := r.Peek(r.Buffered())
	message, rest := cut(data, header)
	for message != nil {
		message, rest = cut(rest, header)
	}
	whole, _ := r.Discard(len(data) - len(rest))
	return data[:whole], nil
}
