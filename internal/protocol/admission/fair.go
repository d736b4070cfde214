package admission

import (
	"container/heap"
	"math/bits"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
)

// longLine is the most requests that wait in a short line.
const longLine = 128

// A line that stands is swamped while over swampedShare of its last excessMemory requests or so have been refused. Waiting
// saves many in a slight overload, which ebbs and flows, and none in a heavy one. See journal/queueing-delay.md.
const swampedShare, excessMemory = 0.25, 256

// A request costs one unit more for so many spans, or bytes.
const spansPerUnit, bytesPerUnit = 8, 8 << 10

// A Demand is what a client's request asks of the cluster.
type Demand struct {
	Connection           uint64
	Writes               bool
	Groups, Spans, Bytes int
	// Stranded says that one of its groups may have lost its majority, so that its slowness is no sign of overload.
	Stranded bool
	Waited   time.Duration // before it came to this queue; see patience.go
}

// Cost returns the request's work, in units of one small request to one group.
func (d Demand) Cost() int {
	return max(d.Groups, 1) + d.Spans/spansPerUnit + d.Bytes/bytesPerUnit
}

// magnitude is zero for the least cost, and one more for each factor of four.
func magnitude(cost int) int { return bits.Len(uint(cost)) / 2 }

// line returns the key of the request's line. A program often has one connection for all its work, so its reads do not
// share a line with its writes, nor its small requests with those that cost four times as much or are stranded.
func (d Demand) line() uint64 {
	key := d.Connection<<7 | uint64(magnitude(d.Cost()))<<2
	if d.Writes {
		key |= 1
	}
	if d.Stranded {
		key |= 2
	}
	return key
}

// A FairQueue admits the requests of one node's clients, so that the cost of those running stays within a window.
//
// The rest wait in lines, which are served equal amounts of cost, by self-clocked fair queueing. A line that has less
// than a small share of the window running does not wait at all. One that has more than will ever be served is served from
// its end: see journal/bug-overload-delays.md.
type FairQueue[T any] struct {
	node   *Controller
	window window

	running []*Seat[T]
	charged int // the sum of their charges

	lines   map[uint64]*line[T] // those in use since the last review
	waiting turns[T]            // those with a request waiting
	turn    uint64              // of the last request that was admitted from a line
}

// A Seat is one request's place in a FairQueue, first in a line and then in the window. Its owner provides the memory.
type Seat[T any] struct {
	request T
	line    *line[T]
	since   clock.Instant // it has waited, or run
	before  time.Duration // its Demand's Waited
	allowed time.Duration // for its answer, from when it began to wait; zero if that is not known
	cost    int
	charge  int // what it takes of the window; zero while it waits, and once it has expired
	slot    int // in FairQueue.running, while it has a charge
	holders int
}

// stretch returns how long a running request counts, given how long the cheapest does. A costly one takes longer, and
// one that is charged less than its cost makes up for that in time.
func (c *Seat[T]) stretch(lifetime time.Duration) time.Duration {
	return lifetime * time.Duration(max(1+magnitude(c.cost), c.cost/c.charge))
}

type line[T any] struct {
	seats           []*Seat[T]    // that wait, in order of arrival
	queued, charged int           // their cost, and the charges of the line's running requests
	turn            uint64        // of the first, on the scale of FairQueue.turn
	since           clock.Instant // it has not been empty
	owes            uint64        // in a BatchQueue, the turn at which its past work will have been paid for
	standsUntil     clock.Instant // see FairQueue.stands
	excess          float64       // the share of its requests that have lately been refused
	index           int           // in FairQueue.waiting
	stranded        bool
	newestFirst     bool // some will be refused in any order, so those that are served need not wait
}

// next returns the index of the request that is to be served next.
func (l *line[T]) next() int {
	if l.newestFirst {
		return len(l.seats) - 1
	}
	return 0
}

// NewFairQueue returns an empty queue.
func NewFairQueue[T any](c *Controller) *FairQueue[T] {
	return &FairQueue[T]{node: c, window: window{node: c, open: 1}, lines: make(map[uint64]*line[T])}
}

// NewBacklog returns an empty queue for writes alone, which they pass before the other. No node says that it is strained
// when writes queue for disks, or for room in a log. So this one is pressed when writes succeed, but slowly.
// Unless some disk is backlogged its target is much longer, since that slowness may also be distance or the least time for a sync.
func NewBacklog[T any](c *Controller) *FairQueue[T] {
	q := NewFairQueue[T](c)
	q.window.backlog = true
	return q
}

// Enter reports whether a request may start at once. If not, it is later returned by one of Next, Tick and Evict.
// A request that starts holds its seat once.
func (q *FairQueue[T]) Enter(seat *Seat[T], request T, d Demand) bool {
	invariant.Check(seat.holders == 0, "a seat is entered only while nobody holds it")
	l := q.lineOf(d)
	*seat = Seat[T]{request: request, line: l, since: q.node.clock.Now(), before: d.Waited, cost: d.Cost()}
	if !d.Stranded {
		q.window.flood.came += seat.cost
	}
	if len(q.waiting) == 0 && q.fits(seat) || q.light(l, q.chargeFor(seat)) {
		q.start(seat)
		return true
	}
	if l.seats, l.queued = append(l.seats, seat), l.queued+seat.cost; len(l.seats) == 1 {
		l.turn, l.since = q.nextTurn(l), seat.since
		heap.Push(&q.waiting, l)
	}
	return false
}

func (q *FairQueue[T]) lineOf(d Demand) *line[T] {
	l := q.lines[d.line()]
	if l == nil {
		l = &line[T]{stranded: d.Stranded}
		q.lines[d.line()] = l
	}
	return l
}

// nextTurn returns that of a line's first request. Batch work pays afterwards, since the size of its answer is not known,
// and a costly request could not outwait the others at a slow pace.
func (q *FairQueue[T]) nextTurn(l *line[T]) uint64 {
	if q.window.pace != nil {
		return max(q.turn, l.owes)
	}
	return q.turn + uint64(q.chargeFor(l.seats[0]))
}

// Limit says how long a waiting request has left to be answered. If a line stood for that long, it would start only
// requests whose clients were about to leave, and serve nobody. So this one is refused unless it starts in good time.
func (q *FairQueue[T]) Limit(c *Seat[T], left time.Duration) { c.allowed = max(left, 1) }

// chargeFor lets no request take much over half of the window. So the largest run one at a time, beside small ones.
func (q *FairQueue[T]) chargeFor(c *Seat[T]) int { return min(c.cost, q.window.size()/2+1) }

func (q *FairQueue[T]) fits(c *Seat[T]) bool {
	if q.window.pace != nil {
		return q.window.pace.open()
	}
	return q.charged+q.chargeFor(c) <= q.window.size()
}

// light reports whether a line would still have only a small share of the window, with one more charge.
func (q *FairQueue[T]) light(l *line[T], charge int) bool {
	return q.window.pace == nil && len(l.seats) == 0 && l.charged+charge <= q.window.size()/(4*len(q.lines))
}

func (q *FairQueue[T]) start(c *Seat[T]) {
	if q.window.pace != nil {
		q.pay(c.line, c.cost) // and its seat is free for the next queue
		return
	}
	c.charge, c.slot, c.holders, c.since = q.chargeFor(c), len(q.running), 1, q.node.clock.Now()
	q.running = append(q.running, c)
	q.charged += c.charge
	c.line.charged += c.charge
}

func (q *FairQueue[T]) discharge(c *Seat[T]) {
	last := len(q.running) - 1
	q.running[c.slot] = q.running[last]
	q.running[c.slot].slot = c.slot
	q.running[last], q.running = nil, q.running[:last]
	q.charged -= c.charge
	c.line.charged -= c.charge
	c.charge = 0
}

// Hold keeps a running request's seat for one more round of work, such as resolving its locks. Like Release, it does
// nothing to a seat that has not been admitted.
func (q *FairQueue[T]) Hold(c *Seat[T]) {
	if c.holders > 0 {
		c.holders++
	}
}

// Release ends one round of a request's work, and says whether that succeeded.
func (q *FairQueue[T]) Release(c *Seat[T], succeeded bool) {
	if c.holders == 0 {
		return
	}
	if succeeded {
		q.window.succeed(c.cost, q.node.clock.Since(c.since))
	}
	if c.holders--; c.holders > 0 {
		return
	}
	if q.window.flood.ended += c.cost; c.charge > 0 {
		q.discharge(c)
	}
}

// Next admits the request whose turn it is, if there is room for it.
func (q *FairQueue[T]) Next() (request T, ok bool) {
	if len(q.waiting) == 0 {
		return request, false
	}
	l := q.waiting[0]
	if !q.fits(l.seats[l.next()]) {
		return request, false
	}
	q.turn = l.turn
	l.excess -= l.excess / excessMemory
	c := q.pop(l, l.next())
	q.start(c)
	q.reorder(l)
	return c.request, true
}

// reorder gives a line its next turn, if it has a request waiting.
func (q *FairQueue[T]) reorder(l *line[T]) {
	if len(l.seats) > 0 {
		l.turn = q.nextTurn(l)
		heap.Fix(&q.waiting, l.index)
	}
}

// pop removes a line's first or last request, and leaves the next one its turn.
func (q *FairQueue[T]) pop(l *line[T], i int) *Seat[T] {
	c := l.seats[i]
	if l.seats[i], l.queued = nil, l.queued-c.cost; i == 0 {
		l.seats = l.seats[1:]
	} else {
		l.seats = l.seats[:i]
	}
	if len(l.seats) == 0 {
		heap.Remove(&q.waiting, l.index)
	}
	return c
}

// Full reports whether a coordinator with so many open transactions, of that total size, has no room for another.
// The limits let a busy node ride out a two-second stall without refusing anything.
func (q *FairQueue[T]) Full(open, bytes int) bool {
	const maxBytes = 256 << 20
	return open >= q.node.knobs.MaxOpen || bytes >= maxBytes
}

// Evict refuses one request to make room: the first of the line with the most cost waiting, here or in the others.
// If none waits, it is the newcomer that is refused.
func (q *FairQueue[T]) Evict(others ...*FairQueue[T]) (request T, ok bool) {
	q.node.gate.refuse(Overload)
	longest, owner := new(line[T]), q
	for _, each := range append(others, q) {
		for _, l := range each.waiting {
			if l.queued > longest.queued {
				longest, owner = l, each
			}
		}
	}
	if longest.queued == 0 {
		return request, false
	}
	return owner.pop(longest, 0).request, true
}

// Tick adjusts the window, and returns the requests that are refused for having waited too long.
func (q *FairQueue[T]) Tick() (refused []T) {
	if !q.window.due() {
		return nil
	}
	if q.window.pace != nil {
		q.window.pace.review()
	}
	now, lifetime := q.node.clock.Now(), q.window.lifetime()
	working, ages := 0, time.Duration(0)
	for _, c := range q.running {
		if !c.line.stranded {
			working, ages = working+c.charge, ages+now.Sub(c.since)*time.Duration(c.charge)
		}
	}
	q.window.review(working, ages/time.Duration(max(working, 1)))
	for i := len(q.running) - 1; i >= 0; i-- {
		c := q.running[i]
		if age := now.Sub(c.since); age > lifetime && age > c.stretch(lifetime) {
			q.discharge(c)
		}
	}
	for _, l := range slices.Clone(q.waiting) {
		refused = q.refuseOverdue(l, refused)
		l.newestFirst = q.refusing(l) || q.long(l) && q.window.flood.likely()
	}
	for key, l := range q.lines {
		inDebt := l.owes > q.turn && len(q.waiting) > 0
		if l.charged == 0 && len(l.seats) == 0 && !inDebt {
			delete(q.lines, key)
		}
	}
	return refused
}

// refuseLate counts the refusal of a request that is still in its line.
func (q *FairQueue[T]) refuseLate(l *line[T]) {
	if q.window.pace != nil {
		q.node.gate.refuse(Batch)
	} else {
		q.node.refuseLate()
	}
	l.excess += (1 - l.excess) / excessMemory
	if now := q.node.clock.Now(); len(l.seats) > longLine || now < l.standsUntil {
		l.standsUntil = now.Add(q.node.knobs.Timeout / 4)
	}
}

// refuseOverdue removes the requests that may wait no longer, wherever they are in a line.
func (q *FairQueue[T]) refuseOverdue(l *line[T], refused []T) []T {
	now, patience, pressed := q.node.clock.Now(), q.patience(l), q.window.pressed()
	l.seats = slices.DeleteFunc(l.seats, func(c *Seat[T]) bool {
		waited := now.Sub(c.since)
		late := c.before+waited > patience || pressed && c.allowed != 0 && waited > q.limit(l, c.allowed)
		if late {
			q.refuseLate(l)
			l.queued, refused = l.queued-c.cost, append(refused, c.request)
		}
		return late
	})
	if len(l.seats) == 0 {
		heap.Remove(&q.waiting, l.index)
	}
	return refused
}

// limit returns how long a request may wait while the window is pressed, given how long its client allows in all.
// In a burst it must leave twice the target for running. A line that stands gains nothing from being long.
func (q *FairQueue[T]) limit(l *line[T], allowed time.Duration) time.Duration {
	if q.stands(l, allowed) {
		return allowed / 8
	}
	return max(allowed-2*q.window.target(), allowed/8)
}

// patience returns how long any request may wait in a line. A burst gets all that it has.
func (q *FairQueue[T]) patience(l *line[T]) time.Duration {
	timeout := q.node.knobs.Timeout
	stands := q.stands(l, timeout)
	switch {
	case stands && l.excess > swampedShare, q.long(l) && q.window.flood.sure():
		return timeout / 64
	case stands:
		return timeout / 8
	}
	return q.node.patience()
}

// stands reports whether a line is no burst to a request with some timeout: it is long, and has stood for half of that
// time. Waiting in it then only adds latency. But refusals shorten a long line, and may empty it, so that goes on standing
// for as long as they go on.
func (q *FairQueue[T]) stands(l *line[T], timeout time.Duration) bool {
	return q.long(l) && q.node.clock.Since(l.since) > timeout/2 || q.refusing(l)
}

// long reports whether many wait in a line, behind a window that sheds. A short line is likely to be a few workers that
// each await their answer, and so send no more than is served.
func (q *FairQueue[T]) long(l *line[T]) bool { return len(l.seats) > longLine && q.window.sheds() }

// refusing reports whether a line has lately been long, and has been refused ever since.
func (q *FairQueue[T]) refusing(l *line[T]) bool {
	return q.node.clock.Now() < l.standsUntil && q.window.sheds()
}

// turns is a heap of lines, by their turns.
type turns[T any] []*line[T]

func (t turns[T]) Len() int           { return len(t) }
func (t turns[T]) Less(i, j int) bool { return t[i].turn < t[j].turn }

func (t turns[T]) Swap(i, j int) {
	t[i], t[j] = t[j], t[i]
	t[i].index, t[j].index = i, j
}

func (t *turns[T]) Push(l any) {
	l.(*line[T]).index = len(*t)
	*t = append(*t, l.(*line[T]))
}

func (t *turns[T]) Pop() any {
	l := (*t)[len(*t)-1]
	*t = slices.Delete(*t, l.index, l.index+1)
	return l
}
