package group

import (
	"math"
	"time"
)

// A LockWait is how long a replica has kept a request behind others for its keys, in milliseconds. It is only shown to
// operators. A write's is in its entry, since the replica that answers it is seldom the leader that has kept it.
type LockWait uint16

// NewLockWait is zero for a wait that is too short to be worth its bytes.
func NewLockWait(d time.Duration) LockWait {
	if d < 20*time.Millisecond {
		return 0
	}
	return LockWait(min(d.Milliseconds(), math.MaxUint16))
}

// Duration is the inverse of NewLockWait.
func (w LockWait) Duration() time.Duration { return time.Duration(w) * time.Millisecond }

// LockWaitOf returns that of a Write or a Prepare, and zero for any other request.
func LockWaitOf(request Request) LockWait {
	switch r := request.(type) {
	case *Write:
		return r.Waited
	case *Prepare:
		return r.Waited
	}
	return 0
}

// WithLockWait returns a Write or a Prepare with its wait, and any other request as it is.
func WithLockWait(request Request, wait LockWait) Request {
	if wait == 0 {
		return request
	}
	switch r := request.(type) {
	case *Write:
		marked := *r
		marked.Waited = wait
		return &marked
	case *Prepare:
		marked := *r
		marked.Waited = wait
		return &marked
	}
	return request
}
