package socket

import (
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// longRound is how long the readers that one poll has found may keep each other waiting. The rest then get goroutines.
	longRound = 150 * time.Microsecond
	// A job that has had the thread for stuckAfter, or up to twice that, keeps it, and the poller takes another.
	stuckAfter = 10 * time.Millisecond

	// yieldEvery is well within the runtime's time slice. At the end of that, its monitor thread takes the processor away, and
	// then looks for others to take every 20 µs.
	yieldEvery = 4 * time.Millisecond

	longestSleep = time.Hour
	bellID       = 0 // stands for the eventfd among the sockets
)

var processStart = time.Now()

// now returns an instant, as the time since the process started.
func now() time.Duration { return time.Since(processStart) }

// A Poller runs the readers of many connections, and some timers, on one thread.
//
// The runtime wakes two threads for a packet: one runs its reader, and the other takes over the polling. So a node's work
// moves to a cold core with every packet. A poller's thread sleeps in epoll itself, and switches to each reader as a
// coroutine, which wakes nobody. A round is one poll, its readers, and then the timers that are due.
//
// It is only for work that trickles in. Whatever is long, or waits behind much else, is given a goroutine as before.
// A nil poller leaves everything to the runtime. See journal/pollers.md.
type Poller struct {
	epoll, bell int
	asleep      atomic.Bool // the thread is in epoll or on its way there, and nobody has rung the bell

	mu      sync.Mutex
	sockets map[int32]*polled
	lastID  int32
	timers  []*timer      // those that are set
	wakeAt  time.Duration // when the latest sleep ends

	round round

	shift        int  // numbers the goroutines that have polled; all but the last end with their jobs
	working      bool // the last has a job
	watchdog     *time.Timer
	watchedUntil time.Duration
}

// A round is the jobs that follow one poll.
type round struct {
	began   time.Duration
	readers []*polled
	timers  []*timer
	taken   int  // of the readers, and then of the timers
	timed   bool // the timers have been chosen
}

// newPoller returns nil if the process is out of files.
func newPoller() *Poller {
	p := &Poller{sockets: make(map[int32]*polled)}
	var err error
	if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil
	}
	if p.bell, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil || p.watch(p.bell, bellID, unix.EPOLLIN) != nil {
		return nil
	}
	p.watchdog = runtimeTimer(p.relieve)
	go p.run(p.shift)
	return p
}

func (p *Poller) watch(fd int, id int32, events uint32) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: id})
}

// run polls until another goroutine has taken over.
func (p *Poller) run(shift int) {
	events, yieldedAt := make([]unix.EpollEvent, 64), now()
	for p.mu.Lock(); p.shift == shift; p.mu.Lock() {
		at := now()
		job := p.takeJob(at)
		switch p.working = job != nil; {
		case p.working:
			if at+stuckAfter > p.watchedUntil {
				p.watchedUntil = at + 2*stuckAfter
				p.watchdog.Reset(2 * stuckAfter)
			}
			p.mu.Unlock()
			job()
		case at-yieldedAt > yieldEvery:
			p.mu.Unlock()
			runtime.Gosched()
			yieldedAt = now()
		default:
			p.poll(events, at)
		}
	}
	p.mu.Unlock()
}

// relieve has another goroutine poll, if the present one is stuck in a job.
func (p *Poller) relieve() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.working && now() >= p.watchedUntil {
		p.shift, p.working = p.shift+1, false
		go p.run(p.shift)
	}
}

// takeJob returns the round's next job, or nil. The caller has the lock.
func (p *Poller) takeJob(at time.Duration) func() {
	r := &p.round
	for r.taken < len(r.readers) {
		s := r.readers[r.taken]
		if r.taken++; !s.slow && at-r.began < longRound {
			s.yieldAt = r.began + longRound
			return s.step
		}
		s.stepAside()
	}
	if !r.timed {
		r.timed = true
		p.timers = slices.DeleteFunc(p.timers, func(t *timer) bool {
			if t.set = t.at > at; !t.set {
				r.timers = append(r.timers, t)
			}
			return !t.set
		})
	}
	if next := r.taken - len(r.readers); next < len(r.timers) {
		r.taken++
		return r.timers[next].expired
	}
	return nil
}

// poll waits for the next round. It releases the lock, which the caller has.
func (p *Poller) poll(events []unix.EpollEvent, at time.Duration) {
	r := &p.round
	clear(r.readers)
	clear(r.timers)
	p.wakeAt = at + longestSleep
	for _, t := range p.timers {
		p.wakeAt = min(p.wakeAt, t.at)
	}
	milliseconds := (max(p.wakeAt-at, 0) + time.Millisecond - 1).Milliseconds()
	p.asleep.Store(true)
	p.mu.Unlock()

	n, err := unix.EpollWait(p.epoll, events, int(milliseconds))
	if err != nil && err != unix.EINTR {
		panic("epoll_wait: " + err.Error())
	}

	p.asleep.Store(false)
	p.mu.Lock()
	defer p.mu.Unlock()
	*r = round{began: now(), readers: r.readers[:0], timers: r.timers[:0]}
	for _, e := range events[:max(n, 0)] {
		if s := p.sockets[e.Fd]; s != nil && s.notify(e.Events) {
			r.readers = append(r.readers, s)
		}
	}
}

// ring ends the thread's sleep. Nothing reads the eventfd: each write is an edge, and its count would take ages to fill.
func (p *Poller) ring() {
	if p.asleep.Load() && p.asleep.Swap(false) {
		systemCall(unix.SYS_WRITE, uintptr(p.bell), one)
	}
}

var one = binary.NativeEndian.AppendUint64(nil, 1)

type timer struct {
	poller  *Poller
	expired func()

	// Guarded by the poller's lock.
	set bool
	at  time.Duration
}

// NewTimer returns a timer that is not set, and whose function runs on the poller's thread. That should be short. If a
// reader resets the timer to zero, it expires at the end of the same round.
func (p *Poller) NewTimer(expired func()) Timer {
	if p == nil {
		return runtimeTimer(expired)
	}
	return &timer{poller: p, expired: expired}
}

func (t *timer) Reset(d time.Duration) (wasSet bool) {
	p, at := t.poller, time.Duration(0)
	if d > 0 {
		at = now() + min(d, math.MaxInt64/2)
	}
	p.mu.Lock()
	if wasSet, t.set, t.at = t.set, true, at; !wasSet {
		p.timers = append(p.timers, t)
	}
	sooner := at < p.wakeAt
	if p.mu.Unlock(); sooner {
		p.ring()
	}
	return wasSet
}

func (t *timer) Stop() (wasSet bool) {
	p := t.poller
	p.mu.Lock()
	defer p.mu.Unlock()
	wasSet, t.set = t.set, false
	p.timers = slices.DeleteFunc(p.timers, func(other *timer) bool { return other == t })
	return wasSet
}
