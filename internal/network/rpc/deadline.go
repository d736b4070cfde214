package rpc

import "time"

// Deadline is that of the call's Context. It takes no lock, since a deadline is set before any handler has the call.
func (s *Stream) Deadline() (deadline time.Time, ok bool) { return s.deadline, !s.deadline.IsZero() }
