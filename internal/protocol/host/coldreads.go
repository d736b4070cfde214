package host

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	maxColdJobs  = 16 // enough to keep a solid-state disk busy
	coldPerJob   = 4  // waking a goroutine costs about as much as a read from the kernel's cache
	maxColdReads = 1024
)

// coldReads makes the small reads that have missed the store's cache, off the loop, each from the
// store as it was when asked. They have a queue of their own, so as never to wait behind a scan.
type coldReads struct {
	jobs    int
	waiting []coldRead // empty between iterations, unless there are maxColdJobs
}

type coldRead struct {
	lookup *mvcc.Lookup
	work   readWork
	done   func(wire.Reply)

	reply wire.Reply
	err   error
}

func (c *coldReads) add(h *Host, points []keys.Span, work readWork, done func(wire.Reply)) {
	if len(c.waiting) >= maxColdReads {
		done(wire.Reply{Disposition: wire.Busy})
		return
	}
	c.waiting = append(c.waiting, coldRead{lookup: h.store.Lookup(points), work: work, done: done})
}

// start ends each iteration, so that the reads of one can share jobs.
func (c *coldReads) start(h *Host) {
	for ; c.jobs < maxColdJobs && len(c.waiting) > 0; c.jobs++ {
		n := min(len(c.waiting), coldPerJob)
		reads := slices.Clone(c.waiting[:n])
		clear(c.waiting[:n])
		c.waiting = c.waiting[n:]
		h.background(func() { runCold(reads) }, func() { c.finish(h, reads) })
	}
}

func runCold(reads []coldRead) {
	for i := range reads {
		r := &reads[i]
		r.reply, r.err = r.work(r.lookup)
		r.lookup.Close()
	}
}

func (c *coldReads) finish(h *Host, reads []coldRead) {
	c.jobs--
	for _, r := range reads {
		if r.err != nil {
			h.fail(r.err)
			return
		}
		r.lookup.Finish()
		r.done(r.reply)
	}
}
