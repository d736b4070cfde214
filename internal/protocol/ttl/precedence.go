package ttl

// This file says which of a lease's reapers acts.
//
// They stand in line, in the order of their ranks, and teams that are down are not counted. A lease's keeper, or whoever has
// sealed it, is ahead of them all. A reaper leaves one turn to each that is ahead of it. It counts those from the last sign that
// they are at work: a change to the lease, or the end of one that was due before. So it neither repeats their work, nor waits
// long if they have stopped. A wrong guess only wastes work or time, since each write compares the rows that it rests on.

import (
	"container/heap"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
)

// headStart is how long a reaper leaves to each that is ahead of it.
const headStart = time.Second

// A headway is a sign that some reaper is working through the leases that are due.
type headway struct {
	at    clock.Instant
	since clock.Instant // when the lease that was then sealed or finished first came due
}

// noteHeadway takes in that a lease has been sealed or finished. Of the recent ones, it remembers that which had waited
// longest. It needs the lock.
func (r *reaper) noteHeadway(w *watched, now clock.Instant) {
	if w.overdue && (w.overdueAt <= r.headway.since || now.Sub(r.headway.at) > headStart/2) {
		r.headway = headway{at: now, since: w.overdueAt}
	}
}

// schedule has a lease wait for its next step, if it has one. It needs the lock.
func (r *reaper) schedule(w *watched, now clock.Instant) {
	if w.queue != nil {
		heap.Remove(w.queue, w.place)
	}
	w.ready = false
	switch {
	case w.timer != 0:
		w.due = r.dueAt(w, now)
		heap.Push(&r.waiting, w)
	case w.gate: // a restore holds it
	case !w.header:
		delete(r.leases, w.id)
	case w.working == 0:
		w.due = now
		heap.Push(&r.waiting, w)
	}
}

// hasTurn reports whether this reaper is to act now on a lease that has come due. If not, that waits again. It needs the lock.
func (r *reaper) hasTurn(w *watched) bool {
	if !w.ready {
		w.ready, w.since = true, w.due
	}
	if !w.overdue {
		w.overdue, w.overdueAt = true, w.due
	}
	ahead := r.duty.rankAmong(w.id, r.teamsDown)
	switch {
	case w.timer == 0:
		ahead++
	case w.value.keeper == r.Self():
		ahead = 0
	}
	from := w.since
	if r.headway.since <= w.since {
		from = max(from, r.headway.at)
	}
	now, begins := r.Now(), later(from, time.Duration(ahead)*headStart)
	if begins <= now {
		return true
	}
	w.due = min(begins, now.Add(headStart)) // a team may go down meanwhile
	heap.Push(&r.waiting, w)
	return false
}

// heed tells the reaper which teams are down.
func (r *reaper) heed(teamsDown []int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.teamsDown = teamsDown
}
