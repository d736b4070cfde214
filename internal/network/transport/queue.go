package transport

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// A frame is a big-endian length of headerSize bytes, and then that many bytes.
	headerSize = 4

	// A segment takes no more packets once it is this large or old. The first keeps buffers
	// reusable, and the second lets stale packets be dropped without fresh ones.
	segmentSize = 128 << 10
	segmentSpan = 100 * time.Millisecond
)

// queueBounds is how many bytes each lane may hold for one peer before Send drops.
var queueBounds = [wire.Lanes]int64{
	wire.Control: 4 << 20,
	wire.Client:  128 << 20,
	wire.Log:     32 << 20,
	wire.Bulk:    32 << 20,
	wire.Large:   128 << 20,
}

// A segment is a run of whole frames, which are written or dropped together.
type segment struct {
	data    []byte
	packets int64
	born    time.Duration
	next    *segment
}

var segments = sync.Pool{New: func() any { return new(segment) }}

func (s *segment) recycle() {
	if cap(s.data) <= 16*segmentSize {
		*s = segment{data: s.data[:0]}
		segments.Put(s)
	}
}

// A queue holds encoded packets until they are written.
type queue struct {
	bound   int64
	bytes   atomic.Int64 // includes what has been popped and not yet written; < bound + one packet
	dropped atomic.Int64 // packets

	mu         sync.Mutex
	head, tail *segment
}

// push adds a packet or drops it, and reports whether the queue has just ceased to be empty.
func (q *queue) push(packet *wire.Packet, now time.Duration) (first bool) {
	if q.bytes.Load() >= q.bound {
		q.dropped.Add(1)
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.tail
	if s == nil || len(s.data) >= segmentSize || now-s.born > segmentSpan {
		s = segments.Get().(*segment)
		s.born = now
	}
	data := appendFrame(s.data, packet)
	size := len(data) - len(s.data)
	if size > headerSize+MaxPacket {
		q.dropped.Add(1)
		return false
	}
	s.data, packet.Hop.Size = data, size
	s.packets++
	q.bytes.Add(int64(size))

	first = q.head == nil
	if first {
		q.head = s
	} else if s != q.tail {
		q.tail.next = s
	}
	q.tail = s
	return first
}

// pop takes the oldest segment, or returns nil. The caller accounts for its bytes.
func (q *queue) pop() *segment {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.popLocked()
}

// popLast is pop for a queue that has one segment, of fewer than so many bytes. It reports whether the queue is then empty.
func (q *queue) popLast(bytes int) (s *segment, empty bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.head != nil && q.head == q.tail && len(q.head.data) < bytes {
		s = q.popLocked()
	}
	return s, q.head == nil
}

func (q *queue) popLocked() *segment {
	s := q.head
	if s == nil {
		return nil
	}
	q.head = s.next
	if q.head == nil {
		q.tail = nil
	}
	return s
}

// expire drops the segments born before an instant.
func (q *queue) expire(before time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.head != nil && q.head.born < before {
		s := q.popLocked()
		q.discard(s, len(s.data))
	}
}

// discard gives up on a popped segment, of which some bytes are unwritten.
func (q *queue) discard(s *segment, unwritten int) {
	q.dropped.Add(s.packets)
	q.bytes.Add(-int64(unwritten))
	s.recycle()
}

func appendFrame(buf []byte, v codec.Value) []byte {
	start := len(buf)
	buf = codec.Append(append(buf, 0, 0, 0, 0), v)
	binary.BigEndian.PutUint32(buf[start:], uint32(len(buf)-start-headerSize))
	return buf
}
