package wan

import (
	"container/heap"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// beat is the least time between a relay's rounds. Waking costs more than moving a small write, so
// a busy relay naps and takes them in batches.
const beat = 200 * time.Microsecond

// readiness is a set of things that a socket can do without blocking.
type readiness uint8

const (
	readable readiness = 1 << iota
	writable
)

// event says that a socket is ready. A socket that has failed is both readable and writable.
type event struct {
	fd    int
	ready readiness
}

// relay is an event loop that carries the bytes of many tunnels.
type relay struct {
	poller  *poller
	stopped chan struct{}

	mu       sync.Mutex      // held during a round, but not while waiting
	tunnels  map[int]*tunnel // by either descriptor
	schedule schedule
	stopping bool
}

func startRelay() (*relay, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	r := &relay{poller: p, stopped: make(chan struct{}), tunnels: map[int]*tunnel{}}
	go r.run()
	return r, nil
}

func (r *relay) run() {
	defer close(r.stopped)
	defer bePrompt()()
	scratch := make([]byte, largestRead)
	deadline := never
	for {
		events := r.poller.wait(deadline)
		began := now()
		var stopping bool
		deadline, stopping = r.round(events, scratch)
		if stopping {
			return
		}
		if rest := began + beat - now(); rest > 0 {
			nap(rest)
		}
	}
}

// round handles events and everything that is due, and returns when more will be.
func (r *relay) round(events []event, scratch []byte) (deadline instant, stopping bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, e := range events {
		t := r.tunnels[e.fd]
		if t == nil {
			continue // closed earlier in this round
		}
		side := slices.Index(t.fds[:], e.fd)
		if e.ready&writable != 0 {
			t.streams[1-side].stuck = false
		}
		if e.ready&readable != 0 {
			t.read(side, scratch)
		}
		r.update(t, now())
	}
	for at := now(); len(r.schedule) > 0; {
		t := r.schedule[0]
		if t.wakeAt > at {
			return t.wakeAt, r.stopping
		}
		t.deliver(0, at)
		t.deliver(1, at)
		r.update(t, at)
	}
	return never, r.stopping
}

// update brings the poller and the schedule into line with a tunnel's state.
func (r *relay) update(t *tunnel, now instant) {
	if t.finished() {
		r.remove(t)
		return
	}
	for side, fd := range t.fds {
		if want := t.wants(side, now); want != t.watching[side] {
			r.poller.watch(fd, t.watching[side], want)
			t.watching[side] = want
		}
	}
	if at := min(t.streams[0].wakeAt(now), t.streams[1].wakeAt(now)); at != t.wakeAt {
		t.wakeAt = at
		heap.Fix(&r.schedule, t.index)
	}
}

// add takes charge of a tunnel, whose client has already sent the early bytes.
func (r *relay) add(t *tunnel, early []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.tunnels[t.fds[0]], r.tunnels[t.fds[1]] = t, t
	heap.Push(&r.schedule, t)
	if r.stopping {
		r.remove(t)
		return
	}
	if len(early) > 0 {
		t.streams[0].send(now(), early)
	}
	r.applyCuts(t)
	r.poller.interrupt()
}

func (r *relay) remove(t *tunnel) {
	heap.Remove(&r.schedule, t.index)
	for side, fd := range t.fds {
		if t.watching[side] != 0 {
			r.poller.watch(fd, t.watching[side], 0)
		}
		delete(r.tunnels, fd)
		unix.Close(fd)
	}
}

// noticeCuts returns once every tunnel obeys the cuts now in force.
func (r *relay) noticeCuts() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.stopping {
		return
	}
	for _, t := range slices.Clone(r.schedule) {
		r.applyCuts(t)
	}
	r.poller.interrupt()
}

// sever closes the tunnels that are cut in either direction.
func (r *relay) sever() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, t := range slices.Clone(r.schedule) {
		if t.streams[0].cut || t.streams[1].cut {
			r.remove(t)
		}
	}
}

func (r *relay) applyCuts(t *tunnel) {
	at := now()
	for side := range t.streams {
		s := &t.streams[side]
		s.setCut(at, s.path.cut.Load())
	}
	r.update(t, at)
}

func (r *relay) stop() {
	r.mu.Lock()
	if r.stopping {
		r.mu.Unlock()
		return
	}
	r.stopping = true
	for len(r.schedule) > 0 {
		r.remove(r.schedule[0])
	}
	r.poller.interrupt()
	r.mu.Unlock()

	<-r.stopped
	r.poller.close()
}
