package wan

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// poller waits for sockets or a deadline. Go's timers, like epoll's own timeout, count in whole
// milliseconds, so the deadline is a timerfd. Only one goroutine may wait at a time.
type poller struct {
	epoll, timer, bell int
	armedFor           instant
	raw                [256]unix.EpollEvent
	events             []event
}

func newPoller() (*poller, error) {
	p := &poller{armedFor: never}
	var errs [3]error
	p.epoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timer, errs[1] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	p.bell, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err := errors.Join(errs[:]...); err != nil {
		p.close()
		return nil, err
	}
	// Edge-triggered, so that neither ever has to be read.
	p.control(unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN|unix.EPOLLET)
	p.control(unix.EPOLL_CTL_ADD, p.bell, unix.EPOLLIN|unix.EPOLLET)
	return p, nil
}

// watch changes the events awaited on a socket.
func (p *poller) watch(fd int, was, want readiness) {
	var mask uint32
	if want&readable != 0 {
		mask |= unix.EPOLLIN
	}
	if want&writable != 0 {
		mask |= unix.EPOLLOUT
	}
	switch {
	case was == 0:
		p.control(unix.EPOLL_CTL_ADD, fd, mask)
	case want == 0: // an empty mask would still report hang-ups, for ever
		p.control(unix.EPOLL_CTL_DEL, fd, mask)
	default:
		p.control(unix.EPOLL_CTL_MOD, fd, mask)
	}
}

func (p *poller) control(op, fd int, mask uint32) {
	must(unix.EpollCtl(p.epoll, op, fd, &unix.EpollEvent{Events: mask, Fd: int32(fd)}))
}

// wait returns the sockets that are ready, or none at the deadline or after an interrupt. The
// result is valid until the next call.
func (p *poller) wait(deadline instant) []event {
	timeout := -1
	if left := deadline - now(); left <= 0 {
		timeout = 0
	} else if deadline != p.armedFor && deadline != never {
		p.armedFor = deadline
		must(unix.TimerfdSettime(p.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(left))}, nil))
	}
	n, err := unix.EpollWait(p.epoll, p.raw[:], timeout)
	if err == unix.EINTR {
		return nil
	}
	must(err)

	p.events = p.events[:0]
	for _, raw := range p.raw[:n] {
		e := event{fd: int(raw.Fd)}
		if e.fd == p.timer {
			p.armedFor = never
		}
		if e.fd == p.timer || e.fd == p.bell {
			continue
		}
		if raw.Events&(unix.EPOLLIN|unix.EPOLLERR|unix.EPOLLHUP) != 0 {
			e.ready |= readable
		}
		if raw.Events&(unix.EPOLLOUT|unix.EPOLLERR|unix.EPOLLHUP) != 0 {
			e.ready |= writable
		}
		p.events = append(p.events, e)
	}
	return p.events
}

// interrupt ends the current wait, or the next.
func (p *poller) interrupt() {
	_, err := unix.Write(p.bell, binary.NativeEndian.AppendUint64(nil, 1))
	must(err)
}

func (p *poller) close() {
	unix.Close(p.epoll)
	unix.Close(p.timer)
	unix.Close(p.bell)
}

// nap sleeps for less than a millisecond, which time.Sleep cannot do on Linux.
func nap(d time.Duration) {
	length := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&length, nil) // a signal only shortens it
}

// must stops the lab rather than let it run on with a network that has silently stalled.
func must(err error) {
	if err != nil {
		panic(fmt.Errorf("wan: poller: %w", err))
	}
}
