package readpool

import (
	"errors"
	"math"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

const (
	shortWorkers = 8
	longWorkers  = 3 // each may hold kv.MaxGroupAnswer, or twice that to sort it
	// The last worker for long scans allows each this many times a short one's steps, which is about 0.2 s.
	boundedFactor = 128
	// No large answer is begun for another node while this many bytes of earlier ones have yet to leave.
	maxUnsentAnswers = 32 << 20

	unbounded = math.MaxInt
)

// scans is the reads that may be large.
//
// Nobody knows beforehand how long a scan will take. So each is first tried with a small allowance, and if that runs
// out it starts again in the queue of long ones. Short scans thus never wait behind long ones, and only a few answers
// at a time can be large.
//
// One request can have minutes of work for each of many groups. So the last worker for long scans has an allowance
// too, and takes the newest that waits. A scan that overruns it waits for one of the others.
type scans[R comparable] struct {
	short, long scanQueue[R]
	unbounded   int        // how many are running with no allowance
	answered    plan.Nodes // the peers to which large answers may still be queued
	changed     bool       // a long scan may be able to start
}

type scan[R comparable] struct {
	Result[R]
	view          *mvcc.View
	round, serial uint64 // in its queue
	stopped       bool   // it gets no reply
	bounded       bool   // it has had the last worker for long scans, and may not have that again
}

func (s *scan[R]) request() *serve.Request { return s.Evaluation.Request }

// keyWeight is how many steps each key that the scan passes counts for.
func (s *scan[R]) keyWeight() int {
	if txn := s.request().Message.Reads(); txn != nil {
		return txn.KeyWeight()
	}
	return 1
}

func (s *scan[R]) stop() {
	s.stopped = true
	s.view.Stop()
}

// sendsLarge reports whether a scan may put a large answer on the network.
func (p *Pool[R]) sendsLarge(s *scan[R]) bool {
	txn := s.request().Message.Reads()
	return txn != nil && txn.Large() && s.request().From != p.Self
}

// overdue reports whether a scan's coordinator has given up, or died.
func (p *Pool[R]) overdue(s *scan[R]) bool {
	return p.Clock.Since(s.request().Arrived) > p.Knobs.Timeout
}

// addScan queues an evaluation, and reports false if it is refused.
func (p *Pool[R]) addScan(replica R, e *serve.Evaluation) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	short := &p.scans.short
	if !p.admits(short, e.Request) {
		return false
	}
	short.add(&scan[R]{Result: Result[R]{Replica: replica, Evaluation: *e}, view: p.Store.View()})
	p.startShortScans()
	return true
}

func (p *Pool[R]) admits(q *scanQueue[R], req *serve.Request) bool {
	return req.GoesAhead() || p.Gate.ScanQueue(len(q.waiting), q.lines[clientOf(req)].waiting) == admission.Admit
}

func (p *Pool[R]) startShortScans() {
	for short := &p.scans.short; len(short.running) < shortWorkers && len(short.waiting) > 0; {
		p.startScan(short, 0, p.Knobs.ShortReadSteps/short.waiting[0].keyWeight())
	}
}

// startLongScans is left until Flush, by when the answers of the last ones are on their lanes and can be counted.
func (p *Pool[R]) startLongScans() {
	for long := &p.scans.long; p.scans.changed; {
		p.scans.changed = len(long.running) < longWorkers && len(long.waiting) > 0 && p.startLong()
	}
	invariant.Check(p.scans.unbounded < longWorkers, "one worker is kept from the scans that may never end")
}

// startLong takes a scan from the queue of long ones, and reports whether there was one that could start.
func (p *Pool[R]) startLong() bool {
	long, congested := &p.scans.long, p.unsentAnswers() > maxUnsentAnswers
	mayStart := func(s *scan[R]) bool { return !congested || !p.sendsLarge(s) }
	if p.scans.unbounded < longWorkers-1 {
		i := slices.IndexFunc(long.waiting, mayStart)
		if i >= 0 {
			p.startScan(long, i, unbounded)
		}
		return i >= 0
	}
	i := long.newest(func(s *scan[R]) bool { return !s.bounded && mayStart(s) })
	if i >= 0 {
		s := long.waiting[i]
		s.bounded = true
		p.startScan(long, i, boundedFactor*p.Knobs.ShortReadSteps/s.keyWeight())
	}
	return i >= 0
}

// unsentAnswers returns the bytes of large answers that wait to leave this node.
func (p *Pool[R]) unsentAnswers() (bytes int) {
	for _, id := range p.scans.answered {
		queued := p.Lanes.Queued(id, wire.Large)
		if bytes += queued; queued == 0 {
			p.scans.answered = p.scans.answered.Without(id)
		}
	}
	return bytes
}

// startScan takes a scan from a queue, and has a worker run it within so many steps.
func (p *Pool[R]) startScan(q *scanQueue[R], i, steps int) {
	s := q.take(i)
	if p.overdue(s) {
		s.view.Close()
		return
	}
	q.running = append(q.running, s)
	s.view.Allow(steps)
	if steps == unbounded {
		p.scans.unbounded++
	}
	var err error
	p.start(func() { s.Reply, err = s.Evaluation.Work(s.view) }, func() {
		q.running = slices.DeleteFunc(q.running, func(other *scan[R]) bool { return other == s })
		if steps == unbounded {
			p.scans.unbounded--
		}
		p.finishScan(s, err)
		p.scans.changed = true
		p.startShortScans()
	})
}

func (p *Pool[R]) finishScan(s *scan[R], err error) {
	cutShort, long := errors.Is(err, mvcc.ErrCutShort), &p.scans.long
	if cutShort && !s.stopped {
		if p.admits(long, s.request()) {
			long.add(s)
			return
		}
		s.Reply = wire.Reply{Disposition: wire.Busy}
	}
	s.view.Close()
	switch {
	case err != nil && !cutShort:
		p.fail(err)
	case !s.stopped:
		p.out.Results = append(p.out.Results, s.Result)
		if p.sendsLarge(s) {
			p.scans.answered = p.scans.answered.With(s.request().From)
		}
	}
}

// stopOverdueScans is for those whose Withdraw was lost, or whose sender has died.
func (p *Pool[R]) stopOverdueScans() {
	for _, s := range p.scans.long.running {
		if p.overdue(s) {
			s.stop()
		}
	}
}

// Stop cuts short the long scans that are running, so that a node can shut down without waiting for them.
func (p *Pool[R]) Stop() {
	for _, s := range p.scans.long.running {
		s.stop()
	}
}

// Withdraw stops the scans for a request that its sender no longer waits for.
func (p *Pool[R]) Withdraw(from plan.NodeID, id uint64) {
	meant := func(s *scan[R]) bool { return s.request().Message.ID == id && s.request().From == from }
	for _, q := range [...]*scanQueue[R]{&p.scans.short, &p.scans.long} {
		for _, s := range q.running {
			if meant(s) {
				s.stop()
			}
		}
		q.waiting = slices.DeleteFunc(q.waiting, func(s *scan[R]) bool {
			if meant(s) {
				q.leave(s)
				s.view.Close()
			}
			return meant(s)
		})
	}
}
