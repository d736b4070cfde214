package socket

import (
	"iter"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// The states of a polled socket's reader.
const (
	running  = iota
	notified // it runs, and there has been an event since its last read began
	waiting  // whoever ends this must run it
)

// Why a reader yields.
type pause int

const (
	forInput     pause = iota
	forGoroutine       // it has more to do than the poller has time for
)

// A polled is a socket that a Poller waits for, in the runtime's place.
type polled struct {
	poller *Poller
	id     int32

	mu sync.RWMutex // is held for reading while fd is in use
	fd int          // -1 once closed

	state    atomic.Int32
	ending   atomic.Bool // the other side has hung up, so input that is left may bring no event
	released atomic.Bool // see Release
	in, out  direction

	// These belong to whoever runs the reader.
	step    func()
	yield   func(pause) bool
	yieldAt time.Duration // when it should leave the poller's thread; zero if it is not on that
	slow    bool          // its last step was long
	drained bool          // its last read left nothing
}

// A direction is the reading or the writing of a polled socket.
type direction struct {
	events  chan struct{} // has a token if there may have been an event
	blocked atomic.Bool   // somebody may wait for that

	deadline atomic.Pointer[time.Time] // nil if there is none; changed under mu
	mu       sync.Mutex
	timer    *time.Timer
}

// Run calls read, and returns when that does. It must be called while nothing reads or writes c and it has no deadline. From then
// on only read may read it. Unless c is Quiet, or leads to such a connection as for NeverBlock, that is all.
//
// Otherwise read runs on the poller's thread, so it should seldom wait for anything but c.
func (p *Poller) Run(c net.Conn, read func()) {
	q, ok := innermost(c).(*quiet)
	if !ok || p == nil {
		read()
		return
	}
	s, ended := &polled{poller: p}, make(chan struct{})
	s.in.events, s.out.events = make(chan struct{}, 1), make(chan struct{}, 1)
	if !q.handOver(s) {
		read()
		return
	}
	resume, _ := iter.Pull(func(yield func(pause) bool) {
		s.yield = yield
		read()
	})
	s.step = func() {
		if !s.runWhileReady(resume) {
			close(ended)
		}
	}
	s.step()
	<-ended
}

// Release lets any goroutine read c, and its reader wait for anything. That reader must be the caller.
func Release(c net.Conn) {
	if q, ok := innermost(c).(*quiet); ok {
		if s := q.polled.Load(); s != nil && !s.released.Load() {
			s.yield(forGoroutine)
			s.released.Store(true)
		}
	}
}

// open takes a copy of a file descriptor, and has the poller wait for it.
func (s *polled) open(fd uintptr) (err error) {
	if s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0); err != nil {
		return err
	}
	p := s.poller
	p.mu.Lock()
	for s.id == bellID || p.sockets[s.id] != nil {
		p.lastID++
		s.id = p.lastID
	}
	p.sockets[s.id] = s
	p.mu.Unlock()
	if err = p.watch(s.fd, s.id, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP); err != nil {
		_ = s.close()
	}
	return err
}

func (s *polled) close() error {
	s.mu.Lock()
	fd := s.fd
	s.fd = -1
	if s.mu.Unlock(); fd < 0 {
		return net.ErrClosed
	}
	p := s.poller
	p.mu.Lock()
	delete(p.sockets, s.id)
	p.mu.Unlock()
	_ = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_DEL, fd, nil) // a child process that is starting may keep the socket open
	err := unix.Close(fd)
	s.in.setDeadline(time.Time{}, nil)
	s.out.setDeadline(time.Time{}, nil)
	s.wake()
	return os.NewSyscallError("close", err)
}

// notify takes in some events, and reports whether the caller must run the reader.
func (s *polled) notify(events uint32) bool {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		s.ending.Store(true)
	}
	s.in.signal()
	s.out.signal()
	return s.state.Swap(notified) == waiting
}

// wake has the reader and the writer look at the socket again.
func (s *polled) wake() {
	if s.notify(0) {
		s.stepAside()
	}
}

// stepAside runs the reader on a goroutine, until it next waits.
func (s *polled) stepAside() {
	s.yieldAt = 0
	go s.step()
}

// runWhileReady reports false once the reader has returned.
func (s *polled) runWhileReady(resume func() (pause, bool)) bool {
	for began := now(); ; {
		why, alive := resume()
		s.slow = now()-began > longRound
		switch {
		case !alive:
			return false
		case why == forGoroutine:
			s.stepAside()
			return true
		case s.state.CompareAndSwap(running, waiting):
			return true
		}
	}
}

// read makes attempts at a transfer until one finishes. After a short read it waits first, since more input brings an event.
func (s *polled) read(t *transfer) error {
	switch {
	case s.released.Load():
		return s.await(&s.in, t.attempt)
	case s.drained && !s.ending.Load() && !s.in.late():
		s.yield(forInput)
	case s.yieldAt != 0 && now() > s.yieldAt:
		s.yield(forGoroutine)
	}
	for {
		s.state.Store(running)
		if finished, err := s.try(&s.in, t.attempt); finished {
			s.drained = 0 < t.done && t.done < min(len(t.data), maxCall)
			return err
		}
		s.yield(forInput)
	}
}

// await makes attempts until one finishes, and blocks its goroutine between them.
func (s *polled) await(d *direction, attempt func(fd uintptr) bool) error {
	if finished, err := s.try(d, attempt); finished {
		return err
	}
	d.blocked.Store(true)
	defer d.blocked.Store(false)
	for {
		if finished, err := s.try(d, attempt); finished {
			return err
		}
		<-d.events
	}
}

func (s *polled) try(d *direction, attempt func(fd uintptr) bool) (finished bool, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	switch {
	case s.fd < 0:
		return true, net.ErrClosed
	case d.late():
		return true, os.ErrDeadlineExceeded
	}
	return attempt(uintptr(s.fd)), nil
}

func (d *direction) signal() {
	if d.blocked.Load() {
		select {
		case d.events <- struct{}{}:
		default:
		}
	}
}

// setDeadline has wake called when a deadline passes. Zero means none.
func (d *direction) setDeadline(deadline time.Time, wake func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.timer != nil {
		d.timer.Stop()
	}
	if deadline.IsZero() {
		d.deadline.Store(nil)
		return
	}
	d.deadline.Store(&deadline)
	d.timer = time.AfterFunc(time.Until(deadline), wake)
}

func (d *direction) late() bool {
	deadline := d.deadline.Load()
	return deadline != nil && time.Until(*deadline) <= 0
}
