package wan

import (
	"bytes"
	"time"
)

const (
	// window bounds what one stream holds, in flight or undelivered. It is the send buffer that docs/sizing.md asks
	// for, and allows 400 MB/s over a round trip of 150 ms.
	window      = 32 << 20
	largestRead = 256 << 10
	// bookAhead is how long before its turn ends a stream may book the next, so that a link with
	// a single user does not idle while the relay wakes.
	bookAhead = 3 * time.Millisecond
	// Arrivals are stamped by the wall clock. If that is stepped, one read is early by at most this.
	longestCredit = 10 * time.Millisecond
)

// stream is the bytes in flight in one direction of a connection. It does no I/O and reads no clock.
type stream struct {
	path *path

	data    bytes.Buffer // data.Len() == ripe + the sum of the parcels' sizes
	ripe    int          // bytes at the front of data that have arrived and await the receiver
	parcels []parcel     // the rest; due times never fall

	cut      bool    // this stream's view of path.cut
	healedAt instant // when the last cut ended
	readAt   instant // its links admit nothing more until then
	ending   bool    // the sender has finished; nothing more is read
	endAt    instant // when that news arrives; no sooner than the last parcel
	stuck    bool    // the receiver's socket is full
	done     bool    // nothing more will be delivered
}

// parcel is the result of one read.
type parcel struct {
	size int
	due  instant
}

// room returns how much may be taken from the sender now.
func (s *stream) room(now instant) int {
	if s.cut || s.ending || s.done || s.stuck || now < s.readAt {
		return 0
	}
	return min(s.path.quantum(), window-s.data.Len())
}

// sentAt returns when bytes were sent that have waited in their socket, so that the relay's own
// lateness in reading them is not added to the delay. Any that waited for a cap or a cut leave now.
func (s *stream) sentAt(now instant, waited time.Duration) instant {
	if len(s.path.links) > 0 {
		return now
	}
	return max(now-min(max(waited, 0), longestCredit), s.healedAt)
}

// send puts bytes in flight.
func (s *stream) send(now instant, data []byte) {
	// Booking both links from now, not one after the other, leaves no gaps in the second.
	leaves := now
	for _, l := range s.path.links {
		leaves = max(leaves, l.book(now, len(data)))
	}
	s.readAt = leaves - bookAhead
	s.data.Write(data)
	s.parcels = append(s.parcels, parcel{len(data), s.arrival(leaves)})
}

// end puts the sender's close in flight.
func (s *stream) end(now instant) {
	s.ending, s.done, s.endAt = true, false, s.arrival(now)
}

func (s *stream) arrival(leaves instant) instant {
	due := leaves + s.path.delay()
	if len(s.parcels) > 0 {
		due = max(due, s.parcels[len(s.parcels)-1].due)
	}
	return due
}

// arrived returns the bytes to give the receiver now, and whether the close follows them.
func (s *stream) arrived(now instant) (data []byte, last bool) {
	if s.cut || s.stuck || s.done {
		return nil, false
	}
	for len(s.parcels) > 0 && s.parcels[0].due <= now {
		s.ripe += s.parcels[0].size
		s.parcels = s.parcels[1:]
	}
	return s.data.Bytes()[:s.ripe], s.ending && s.endAt <= now
}

// delivered drops bytes that the receiver has taken.
func (s *stream) delivered(size int) {
	s.path.bytes.Add(int64(size))
	s.data.Next(size)
	s.ripe -= size
	if s.data.Len() == 0 && s.data.Cap() > 4*largestRead {
		s.data = bytes.Buffer{}
	}
}

// abandon drops everything, because the receiver has gone.
func (s *stream) abandon() {
	*s = stream{path: s.path, cut: s.cut, done: true}
}

// setCut starts or ends a cut. What was in flight counts as lost, and sent again at the heal.
func (s *stream) setCut(now instant, cut bool) {
	if s.cut && !cut {
		again := now + s.path.delay()
		for i := range s.parcels {
			s.parcels[i].due = max(s.parcels[i].due, again)
		}
		s.endAt, s.healedAt = max(s.endAt, again), now
	}
	s.cut = cut
}

// wakeAt returns when the passing of time next gives the stream something to do.
func (s *stream) wakeAt(now instant) instant {
	at := never
	switch {
	case s.cut || s.done:
		return never
	case s.stuck:
	case s.ripe > 0:
		return now
	case len(s.parcels) > 0:
		at = s.parcels[0].due
	case s.ending:
		at = s.endAt
	}
	if now < s.readAt {
		at = min(at, s.readAt)
	}
	return at
}
