// Package loop runs a host: it is the goroutines, clocks and queues around that pure state machine.
//
// One goroutine at a time is the owner of the host (owner.go). An iteration counts the inputs that are waiting,
// then reads the clocks, then feeds the host exactly those inputs, so every input arrived before the
// instant by which leases are judged. Each kind of input has its own bounded inbox, and an iteration
// takes only a limited number of clients' requests, so no flood of them can delay a heartbeat or a log
// sync by more than one iteration. A busy loop shares its long steps with other goroutines (helpers.go).
package loop

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/network/errand"
	"github.com/shapeshift-kv/shapeshift/internal/network/socket"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
	"github.com/shapeshift-kv/shapeshift/internal/server/monotonic"
	"github.com/shapeshift-kv/shapeshift/internal/storage/wal"
)

const (
	requestsPerIteration = 256  // a few milliseconds of work
	queuedPerIteration   = 2048 // with those that are only queued
	maxWaitingTasks      = 1024
	// An iteration takes requestsPerIteration for each of its threads, unless it has lasted for longIteration already.
	longIteration  = 10 * time.Millisecond
	statusInterval = 100 * time.Millisecond
)

// maxWaitingPackets bounds each lane's inbox. Beyond it the lane's connections stop being read.
var maxWaitingPackets = [wire.Lanes]int{
	wire.Control: 2048, wire.Client: 512, wire.Log: 128, wire.Bulk: 16, wire.Large: 2,
}

// ErrStopped is the reason for a loop that was told to stop.
var ErrStopped = errors.New("the node is stopping")

// A Network carries packets to other nodes, as host.Env describes.
type Network = host.Network

// A Log makes batches durable, one at a time.
type Log interface{ Write(wal.Batch) error }

// Config is what a loop is made from.
type Config struct {
	Host    host.Config // without its Env
	Network Network
	Log     Log
	Adopt   func(*membership.View) // is told of each newer view, in order; must not block
	Metrics *Metrics
	Errands *errand.List // where the network and the clients' connections leave their writes; may be nil
}

type delivery struct {
	from   plan.NodeID
	packet *wire.Packet
	at     time.Time // when it came to the inbox
}

// A Loop is a running host. Its methods are safe for concurrent use.
type Loop struct {
	config Config

	// The inboxes. Whoever adds to one then calls Wake, arrived or nudge.
	packets    [wire.Lanes]chan delivery
	requests   chan request
	tasks      chan func(*host.Host)
	wake       chan struct{}
	afterRound socket.Timer // nil without a poller

	members atomic.Pointer[membership.View]
	status  atomic.Pointer[host.Status]
	refused [admission.Reasons]atomic.Int64 // outside the loop, and not yet passed to the host

	publishedAt atomic.Int64 // the clock.Instant of status

	wanted atomic.Bool // an iteration must yet begin
	short  atomic.Bool // iterations have lately been

	sentinel sentinel

	// Used only by the host's owner.
	owner      sync.Mutex
	timer      socket.Timer
	timerAt    clock.Instant // what that was last set for
	host       *host.Host
	intake     intake
	writer     *writer
	workers    *workers
	helpers    *helpers
	statusAt   clock.Instant
	worked     time.Duration // in iterations since then
	iterations int           // since then

	reason  atomic.Pointer[error] // once set, nothing more leaves the host
	halted  chan struct{}         // closed once it is set
	stopped chan struct{}         // closed after the last iteration
	running sync.WaitGroup
}

// Start makes a host and starts its loop.
func Start(config Config) (*Loop, error) {
	config.Errands = cmp.Or(config.Errands, new(errand.List))
	l := &Loop{
		config:   config,
		requests: make(chan request, admission.MaxLoopQueue),
		tasks:    make(chan func(*host.Host), maxWaitingTasks),
		wake:     make(chan struct{}, 1),
		halted:   make(chan struct{}),
		stopped:  make(chan struct{}),
		writer:   newWriter(config.Log, config.Metrics),
		workers:  newWorkers(),
		helpers:  newHelpers(socket.Processors()),
	}
	l.makeTimers(socket.Peers)
	for lane := range l.packets {
		l.packets[lane] = make(chan delivery, maxWaitingPackets[lane])
	}
	l.members.Store(config.Host.Membership)
	l.status.Store(new(host.Status))

	config.Host.Env = env{l, config.Network}
	var err error
	began, wall := clocks()
	if l.host, err = host.New(config.Host, began, wall); err != nil {
		return nil, err
	}
	l.publishedAt.Store(int64(monotonic.Now()))
	l.running.Go(func() { l.writer.run(l) })
	for range workerCount {
		l.running.Go(func() { l.workers.run(l) })
	}
	for range l.helpers.count() {
		l.running.Go(func() { l.helpers.run(l.stopped) })
	}
	l.running.Go(func() { l.sentinel.run(l.stopped) })
	l.running.Go(l.run)
	return l, nil
}

// clocks reads the monotonic clock and the wall clock at one moment. If the thread were descheduled between the two, the
// wall clock would seem to have stepped, so it tries again.
func clocks() (clock.Instant, time.Time) {
	const together, tries = 200 * time.Microsecond, 5
	for try := 1; ; try++ {
		before := time.Now()
		instant, wall := monotonic.Now(), time.Now()
		if wall.UnixNano()-before.UnixNano() < int64(together) || try == tries {
			return instant, wall
		}
	}
}

// iterate runs one iteration, and reports whether another is wanted at once.
func (l *Loop) iterate() bool {
	l.intake.collect(&l.packets)
	synced, finished := l.writer.synced.Swap(false), len(l.workers.finished)
	tasks, requests := len(l.tasks), len(l.requests)

	began, wall := clocks()
	l.host.Advance(began, wall)
	if synced {
		l.host.Persisted()
	}
	l.intake.take(&l.packets, wall, l.host.Receive)
	for range finished {
		l.workers.finishOne()
	}
	for range tasks {
		(<-l.tasks)(l.host)
	}
	if !l.intake.done() {
		l.host.PutOffTick()
	} else if requests > 0 {
		l.host.SubmitSoon(requests, func() { l.submit(requests, began) })
	}
	more := l.host.Flush()
	l.writer.endIteration(synced)

	if began.Sub(l.statusAt) >= statusInterval {
		l.publish(began)
	}
	ended := monotonic.Now()
	if due := l.host.Due(); due != 0 && (l.timerAt <= ended || due < l.timerAt) {
		l.timerAt = due
		l.timer.Reset(due.Sub(ended))
	}
	took := ended.Sub(began)
	l.intake.adjust(took, l.helpers.threads)
	l.worked += took
	l.iterations++
	l.config.Metrics.noteIteration(took)
	return more || len(l.requests) > 0 || !l.intake.done()
}

// submit gives the host as many of some waiting requests as one iteration should take.
func (l *Loop) submit(waiting int, began clock.Instant) {
	work, most := 0, requestsPerIteration
	for range min(waiting, queuedPerIteration) {
		if work >= most {
			if most >= requestsPerIteration*l.helpers.threads || monotonic.Now().Sub(began) > longIteration {
				return
			}
			most += requestsPerIteration
		}
		r, before := <-l.requests, l.host.NotStarted()
		own := admission.Work(len(r.txn.Then))
		l.host.SubmitLate(r.caller, r.txn, began.Sub(r.at), r.finish)
		// One that only joins the fair queue is little work, and thousands of those may be ahead of another client's.
		if l.host.NotStarted() == before {
			work += own
		}
	}
}

func (l *Loop) publish(at clock.Instant) {
	var refused admission.Counts
	for reason := range refused {
		refused[reason] = int(l.refused[reason].Swap(0))
	}
	l.host.CountRefusals(&refused)
	status := l.host.Status()
	l.status.Store(&status)
	l.publishedAt.Store(int64(at))
	waited := l.intake.takeWait()
	share := l.helpers.review(l.worked, waited, at.Sub(l.statusAt))
	l.host.Ran(l.sentinel.take(at.Sub(l.statusAt), usedCPU()))
	l.host.Worked(share, waited)
	l.host.SetThreads(l.helpers.threads)
	l.config.Metrics.noteLoad(share, waited, l.helpers.threads)
	l.short.Store(l.helpers.threads == 1 && l.worked < time.Duration(l.iterations)*shortIteration)
	l.writer.severalSites = len(l.Membership().Sites()) > 1
	l.statusAt, l.worked, l.iterations = at, 0, 0
	l.config.Metrics.noteQueues(l)
}

// Halt ends the loop, without waiting. The first reason given is the one that Err returns.
func (l *Loop) Halt(reason error) {
	if l.reason.CompareAndSwap(nil, &reason) {
		close(l.halted)
	}
	l.nudge()
}

// Halted is closed once Err has a reason, though an iteration may still be stuck on the disk.
func (l *Loop) Halted() <-chan struct{} { return l.halted }

// Stop ends the loop, and returns once nothing uses the log or the store.
func (l *Loop) Stop() {
	l.Halt(ErrStopped)
	l.running.Wait()
}

// Stopped is closed once the last iteration has ended.
func (l *Loop) Stopped() <-chan struct{} { return l.stopped }

// Err returns why the loop is stopping, or nil if it is not.
func (l *Loop) Err() error {
	if reason := l.reason.Load(); reason != nil {
		return *reason
	}
	return nil
}

// Deliver hands the host some packets. It waits while the lane's inbox is full, and may run an iteration.
func (l *Loop) Deliver(from plan.NodeID, lane wire.Lane, packets ...*wire.Packet) {
	at := time.Now()
	for _, p := range packets {
		select {
		case l.packets[lane] <- delivery{from, p, at}:
			continue
		default:
			l.nudge()
		}
		select {
		case l.packets[lane] <- delivery{from, p, at}:
		case <-l.stopped:
		}
	}
	l.arrived()
}

func (l *Loop) adopt(r *membership.View) {
	if r.Supersedes(l.Membership()) {
		l.members.Store(r)
		l.config.Adopt(r)
	}
}

// env is the host's view of its loop.
type env struct {
	loop *Loop
	Network
}

func (e env) Send(to plan.NodeID, lane wire.Lane, p *wire.Packet) {
	if e.loop.Err() == nil {
		e.Network.Send(to, lane, p)
	}
}

func (e env) Persist(batch wal.Batch) {
	if e.loop.Err() == nil {
		e.loop.writer.begin(batch)
	}
}

func (e env) Fork(threads, tasks int, run func(int)) { e.loop.helpers.fork(threads, tasks, run) }

func (e env) Go(work, done func())     { e.loop.workers.add(job{work, done}) }
func (e env) Adopt(r *membership.View) { e.loop.adopt(r) }
func (e env) Fail(err error)           { e.loop.Halt(err) }
