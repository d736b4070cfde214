package host

import (
	"errors"
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	maxShortReads = 8 // running at once
	maxLongReads  = 3 // likewise. Each may hold kv.MaxGroupAnswer, or twice that to sort it
	// The last place for a long read is given out for this many times a short one's allowance: about 0.2 s.
	boundedTurn = 128
	// maxWaitingReads bounds each of the two queues.
	maxWaitingReads = 4096
	// No large answer is begun for another node while so many bytes of earlier ones have yet to leave.
	maxUnsentAnswers = 32 << 20
)

type readWork = func(serve.Store) (wire.Reply, error)

// A readPool makes the reads that may be large, off the loop, each from the store as it was when asked.
//
// Nobody knows beforehand how long a scan will take. So each is first tried with a small allowance, and if
// that runs out it starts again in a queue of its own. Short reads thus never wait behind long ones, and
// only a few answers at a time can be large.
//
// One request can have minutes of work for each of many groups. So the last place for a long read has an
// allowance too, and goes to the newest that waits. A read that overruns it waits for one of the others.
type readPool struct {
	short, long readQueue
	unbounded   int        // how many reads are running with no allowance
	answered    plan.Nodes // the peers to which large answers may still be queued
}

type readQueue struct{ waiting, running []*heavyRead }

type heavyRead struct {
	call      *serve.Request
	view      *mvcc.View
	work      readWork
	done      func(wire.Reply)
	withdrawn bool
	bounded   bool // it has been given the last place for a long read, and may not have that again
}

func (r *heavyRead) large() bool {
	txn := r.call.Message.Reads()
	return txn != nil && txn.Large()
}

func (r *heavyRead) keyWeight() int {
	if txn := r.call.Message.Reads(); txn != nil {
		return txn.KeyWeight()
	}
	return 1
}

// overdue reports whether the read's coordinator has given up, or died.
func (r *heavyRead) overdue(h *Host) bool {
	return h.node.Clock.Since(r.call.Arrived) > h.node.Knobs.Timeout
}

// stop ends a read that is running. It gets no answer.
func (r *heavyRead) stop() {
	r.withdrawn = true
	r.view.Stop()
}

func (p *readPool) run(h *Host, req *serve.Request, work readWork, done func(wire.Reply)) {
	p.short.add(&heavyRead{call: req, view: h.store.View(), work: work, done: done})
	p.next(h)
}

func (q *readQueue) add(read *heavyRead) {
	if len(q.waiting) >= maxWaitingReads {
		read.view.Close()
		read.done(wire.Reply{Disposition: wire.Busy})
		return
	}
	q.waiting = append(q.waiting, read)
}

// next starts as many reads as there is room for.
func (p *readPool) next(h *Host) {
	for len(p.short.running) < maxShortReads && len(p.short.waiting) > 0 {
		p.start(h, &p.short, 0, h.node.Knobs.ShortReadSteps/p.short.waiting[0].keyWeight())
	}
	for len(p.long.running) < maxLongReads && len(p.long.waiting) > 0 && p.startLong(h) {
	}
}

// startLong takes a read from the queue of long ones, and reports whether there was one that could start.
func (p *readPool) startLong(h *Host) bool {
	congested := p.unsent(h) > maxUnsentAnswers
	mayStart := func(r *heavyRead) bool { return !congested || !r.large() || r.call.From == h.node.Self }
	if p.unbounded < maxLongReads-1 {
		i := slices.IndexFunc(p.long.waiting, mayStart)
		if i >= 0 {
			p.start(h, &p.long, i, math.MaxInt)
		}
		return i >= 0
	}
	for i, read := range slices.Backward(p.long.waiting) {
		if !read.bounded && mayStart(read) {
			read.bounded = true
			p.start(h, &p.long, i, boundedTurn*h.node.Knobs.ShortReadSteps/read.keyWeight())
			return true
		}
	}
	return false
}

// tick stops the reads that nobody waits for. Word of that may have been lost, or their sender may have died.
func (p *readPool) tick(h *Host) {
	for _, read := range p.long.running {
		if read.overdue(h) {
			read.stop()
		}
	}
	p.next(h)
}

// StopReads cuts short the long reads that workers are making, so that a node can shut down without them.
func (h *Host) StopReads() {
	for _, read := range h.readers.long.running {
		read.stop()
	}
}

// unsent returns the bytes of large answers that wait to leave this node.
func (p *readPool) unsent(h *Host) (bytes int) {
	for _, id := range p.answered {
		queued := h.node.Out.Queued(id, wire.Large)
		if bytes += queued; queued == 0 {
			p.answered = p.answered.Without(id)
		}
	}
	return bytes
}

// start takes a read from a queue, and has a worker make it within so many steps.
func (p *readPool) start(h *Host, q *readQueue, i, steps int) {
	read := q.waiting[i]
	q.waiting = slices.Delete(q.waiting, i, i+1)
	if read.overdue(h) {
		read.view.Close()
		return
	}
	q.running = append(q.running, read)
	read.view.Allow(steps)
	if steps == math.MaxInt {
		p.unbounded++
	}
	var reply wire.Reply
	var err error
	h.background(func() { reply, err = read.work(read.view) }, func() {
		q.running = slices.DeleteFunc(q.running, func(r *heavyRead) bool { return r == read })
		if steps == math.MaxInt {
			p.unbounded--
		}
		p.finish(h, read, reply, err)
		p.next(h)
	})
}

func (p *readPool) finish(h *Host, read *heavyRead, reply wire.Reply, err error) {
	cutShort := errors.Is(err, mvcc.ErrCutShort)
	if cutShort && !read.withdrawn {
		p.long.add(read)
		return
	}
	read.view.Close()
	switch {
	case err != nil && !cutShort:
		h.fail(err)
	case !read.withdrawn:
		read.done(reply)
		if read.large() && read.call.From != h.node.Self {
			p.answered = p.answered.With(read.call.From)
		}
	}
}

// withdraw stops the work for a request that its sender no longer waits for.
func (h *Host) withdraw(from plan.NodeID, m *wire.Withdraw) {
	if rep := h.replicas.holding(keys.Set{keys.Point(m.Key)}); rep != nil {
		rep.handler.Withdraw(from, m.ID)
	}
	h.readers.short.withdraw(from, m.ID)
	h.readers.long.withdraw(from, m.ID)
}

func (q *readQueue) withdraw(from plan.NodeID, call uint64) {
	meant := func(r *heavyRead) bool { return r.call.Message.ID == call && r.call.From == from }
	for _, read := range q.running {
		if meant(read) {
			read.stop()
		}
	}
	q.waiting = slices.DeleteFunc(q.waiting, func(read *heavyRead) bool {
		if meant(read) {
			read.view.Close()
		}
		return meant(read)
	})
}

// Evaluate implements serve.Env.
func (rep *localReplica) Evaluate(
	req *serve.Request, spans []keys.Span, effort serve.Effort, work readWork, done func(wire.Reply),
) {
	h := rep.host
	var store serve.Store = h.store.Warm()
	switch {
	case effort == serve.Heavy || h.stepsLeft < 0: // a few keys can have a lot of bytes
		h.readers.run(h, req, work, done)
		return
	case effort == serve.Urgent:
		store = h.store
	}
	switch reply, err := work(store); {
	case err == nil:
		h.stepsLeft -= bytesRead(&reply) / mvcc.BytesPerStep
		done(reply)
	case errors.Is(err, mvcc.ErrCold):
		h.cold.add(h, spans, work, done)
	default:
		h.fail(err)
	}
}

// bytesRead returns about how much was read to make a reply.
func bytesRead(reply *wire.Reply) int {
	if reply.Failure == kv.TooLarge {
		return kv.SmallAnswer
	}
	return reply.Size()
}
