package group

import (
	"math"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
)

// Waits is how long a request was kept at a replica, in milliseconds. It is only for the log of slow requests. A write's is in its
// entry, since the replica that answers it is seldom the leader that has kept it.
type Waits struct{ Queues, Locks uint16 }

// noticeableWait is the least that is worth its bytes.
const noticeableWait = 20 * time.Millisecond

// NewWaits leaves out a wait that is too short to matter.
func NewWaits(queues, locks time.Duration) Waits {
	millis := func(d time.Duration) uint16 {
		if d < noticeableWait {
			return 0
		}
		return uint16(min(d.Milliseconds(), math.MaxUint16))
	}
	return Waits{millis(queues), millis(locks)}
}

// Max returns the longer of each.
func (w Waits) Max(other Waits) Waits {
	return Waits{max(w.Queues, other.Queues), max(w.Locks, other.Locks)}
}

// Durations is the inverse of NewWaits.
func (w Waits) Durations() (queues, locks time.Duration) {
	return time.Duration(w.Queues) * time.Millisecond, time.Duration(w.Locks) * time.Millisecond
}

// CodeAs codes the waits as one field of another value.
func (w *Waits) CodeAs(c *codec.Coder, field codec.Number) {
	both := uint32(w.Queues)<<16 | uint32(w.Locks)
	if codec.Uint(c, field, &both); c.Decoding() {
		w.Queues, w.Locks = uint16(both>>16), uint16(both)
	}
}

// WaitsOf returns those of a Write or a Prepare, and none for any other request.
func WaitsOf(request Request) Waits {
	switch r := request.(type) {
	case *Write:
		return r.Waits
	case *Prepare:
		return r.Waits
	}
	return Waits{}
}

// WithWaits returns a Write or a Prepare with its waits, and any other request as it is.
func WithWaits(request Request, waits Waits) Request {
	if waits == (Waits{}) {
		return request
	}
	switch r := request.(type) {
	case *Write:
		marked := *r
		marked.Waits = waits
		return &marked
	case *Prepare:
		marked := *r
		marked.Waits = waits
		return &marked
	}
	return request
}
