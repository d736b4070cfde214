//go:build !linux

package wan

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// poller is the portable twin of the one for Linux. It is accurate only to a millisecond, and its
// cost grows with the number of sockets.
type poller struct {
	bell, rope *os.File // the two ends of a pipe
	bellFD     int32

	mu     sync.Mutex
	wanted map[int]readiness
	rung   bool // the pipe holds a byte
}

func newPoller() (*poller, error) {
	bell, rope, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	return &poller{bell: bell, rope: rope, bellFD: int32(bell.Fd()), wanted: map[int]readiness{}}, nil
}

func (p *poller) watch(fd int, _, want readiness) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wanted[fd] = want
	if want == 0 {
		delete(p.wanted, fd)
	}
}

func (p *poller) wait(deadline instant) []event {
	timeout := -1
	if deadline != never {
		timeout = int(max(0, deadline-now()+time.Millisecond-1) / time.Millisecond)
	}
	fds := p.list()
	if _, err := unix.Poll(fds, timeout); err != nil {
		return nil
	}
	if fds[0].Revents != 0 {
		p.mu.Lock()
		_, _ = p.bell.Read(make([]byte, 1))
		p.rung = false
		p.mu.Unlock()
	}
	var events []event
	for _, fd := range fds[1:] {
		e := event{fd: int(fd.Fd)}
		if fd.Revents&^unix.POLLOUT != 0 {
			e.ready |= readable
		}
		if fd.Revents&^unix.POLLIN != 0 {
			e.ready |= writable
		}
		if e.ready != 0 {
			events = append(events, e)
		}
	}
	return events
}

// list returns what to poll, the bell first.
func (p *poller) list() []unix.PollFd {
	p.mu.Lock()
	defer p.mu.Unlock()
	fds := []unix.PollFd{{Fd: p.bellFD, Events: unix.POLLIN}}
	for fd, want := range p.wanted {
		entry := unix.PollFd{Fd: int32(fd)}
		if want&readable != 0 {
			entry.Events |= unix.POLLIN
		}
		if want&writable != 0 {
			entry.Events |= unix.POLLOUT
		}
		fds = append(fds, entry)
	}
	return fds
}

func (p *poller) interrupt() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.rung {
		p.rung = true
		_, _ = p.rope.Write([]byte{0})
	}
}

func (p *poller) close() {
	p.bell.Close()
	p.rope.Close()
}

func nap(d time.Duration) { time.Sleep(d) }
