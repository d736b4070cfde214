package rpc

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A client sends in order, so a vital call's next message is behind all that it has queued. Most of the work of reading a
// request is the Session's. So once a connection with a vital call floods, its reader only takes requests off the wire, and
// another goroutine offers them in order. Meanwhile they are counted, and may be shed.
const (
	// A flood is floodBytes in consecutive reads of at least longRead. Under TLS no read has more than 16 KiB.
	floodBytes, longRead = 128 << 10, 8 << 10
)

// postponed is the part of a Conn that holds those calls.
type postponed struct {
	calls    []*Stream   // guarded by the connection's lock
	offering atomic.Bool // the other goroutine runs, and alone may call Session.Offer and Idle; changed under that lock
	offered  sync.WaitGroup
}

func (r *reader) idle() {
	if !r.offering.Load() {
		r.session.Idle()
	}
}

// postpone is given a unary call that has arrived whole, and reports whether it has seen to it. The caller has the lock.
func (r *reader) postpone(s *Stream, input []byte) bool {
	switch {
	case !r.offering.Load() && (r.vital == 0 || r.streak < floodBytes):
		return false
	case s.vital:
		r.start(s, input)
		return true
	}
	if len(r.calls) >= 2*maxStreams {
		r.calls = slices.DeleteFunc(r.calls, func(s *Stream) bool { return s.cause != nil })
	}
	s.keepInput(input)
	if r.calls = append(r.calls, s); !r.offering.Swap(true) {
		r.offered.Go((&reader{Conn: r.Conn}).offerPostponed)
	}
	return true
}

// offerPostponed gives way about as often as a connection's reader does.
func (r *reader) offerPostponed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.calls) > 0 {
		for bytes := 0; len(r.calls) > 0 && bytes < mostRead && r.woken < mostReady; {
			s := r.calls[0]
			if r.calls[0], r.calls = nil, r.calls[1:]; s.cause == nil {
				bytes += 2*frameHeaderBytes + len(s.input)
				r.begin(s, s.input)
			}
		}
		r.woken = 0
		r.mu.Unlock()
		r.session.Idle()
		r.Flush()
		r.server.standInLine()
		r.mu.Lock()
	}
	r.calls = nil
	r.offering.Store(false)
}
