package wan

import "golang.org/x/sys/unix"

// tunnel is one proxied connection. streams[i] is read from fds[i] and written to fds[1-i].
type tunnel struct {
	fds      [2]int
	streams  [2]stream
	watching [2]readiness // what the poller has been told of each socket

	wakeAt instant
	index  int // in the relay's schedule
}

func newTunnel(client, server int, out, back *path) *tunnel {
	return &tunnel{fds: [2]int{client, server}, streams: [2]stream{{path: out}, {path: back}}}
}

// read takes what the sender on one side has written, using scratch as a buffer.
func (t *tunnel) read(side int, scratch []byte) {
	s := &t.streams[side]
	room := s.room(now())
	if room == 0 {
		return
	}
	n, waited, err := receive(t.fds[side], scratch[:room])
	switch {
	case n > 0:
		s.send(s.sentAt(now(), waited), scratch[:n])
	case err != unix.EAGAIN && err != unix.EINTR:
		s.end(now())
	}
}

// deliver writes what has arrived from one side to the other.
func (t *tunnel) deliver(side int, now instant) {
	s, receiver := &t.streams[side], t.fds[1-side]
	data, last := s.arrived(now)
	if len(data) > 0 {
		n, err := unix.Write(receiver, data)
		if err != nil && err != unix.EAGAIN && err != unix.EINTR {
			s.abandon()
			// The sender learns of it when the stream back to it ends. If that has ended
			// already, it ends again, so that the news takes as long as it should.
			if back := &t.streams[1-side]; back.done && back.ending {
				back.end(now)
			}
			return
		}
		s.delivered(max(n, 0))
		s.stuck = n < len(data)
	}
	if last && !s.stuck {
		_ = unix.Shutdown(receiver, unix.SHUT_WR) // fails only if the receiver has gone
		s.done = true
	}
}

// wants returns the events on one socket that would let the tunnel make progress.
func (t *tunnel) wants(side int, now instant) readiness {
	var want readiness
	if t.streams[side].room(now) > 0 {
		want |= readable
	}
	if t.streams[1-side].stuck {
		want |= writable
	}
	return want
}

func (t *tunnel) finished() bool {
	return t.streams[0].done && t.streams[1].done
}

// schedule is a heap of tunnels, with the next to wake on top.
type schedule []*tunnel

func (s schedule) Len() int           { return len(s) }
func (s schedule) Less(i, j int) bool { return s[i].wakeAt < s[j].wakeAt }

func (s schedule) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (s *schedule) Push(x any) {
	t := x.(*tunnel)
	t.index = len(*s)
	*s = append(*s, t)
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	t := (*s)[last]
	(*s)[last] = nil
	*s = (*s)[:last]
	return t
}
