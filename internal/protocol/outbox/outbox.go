// Package outbox gathers what a node has to say in one turn into one packet for each peer and lane,
// matches replies with the requests that they answer, and shares each lane among the groups that have
// log entries for it.
package outbox

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// maxPacket is about the size past which a turn's messages for one lane go in several packets.
	maxPacket = 1 << 20
	// A request of more than this many bytes is large, and so is a queue of them.
	largeRequest = 32 << 10
)

// A Network carries packets. It may drop them.
type Network interface {
	// Send never blocks, and has finished with p when it returns.
	Send(to plan.NodeID, lane wire.Lane, p *wire.Packet)
	// Queued returns the bytes that Send has accepted and not yet written.
	Queued(to plan.NodeID, lane wire.Lane) int
}

type address struct {
	to   plan.NodeID
	lane wire.Lane
}

type queue struct {
	address
	messages []wire.Message
	bytes    int // of the large messages alone
	limiter
}

// An Outbox is empty between turns. A node's messages to itself take the same path as any other,
// short of the network, so that no handler is ever called from inside another.
type Outbox struct {
	self    plan.NodeID
	network Network
	header  func() wire.Packet

	queues map[address]*queue
	used   []*queue
	local  []wire.Message

	now      clock.Instant
	thin     func(plan.NodeID) bool
	capacity func(plan.NodeID) float64
	watched  []*queue // those with entries queued, or waiting to be

	lastCall uint64
	waiting  map[uint64]call
	ways     map[plan.NodeID]*way
	holding  []address // the windows for which calls wait
	rtt      func(plan.NodeID) time.Duration
}

// A call is a request that awaits its reply.
type call struct {
	done  func(*wire.Reply)
	to    plan.NodeID
	lane  wire.Lane
	size  int
	scans string // where the request has a range scanned, if it does; no client's key is empty

	pendingAt clock.Instant // when its receiver last said that it was working on it
	excused   bool          // it has been given more time for a marker that was late
	madeAt    clock.Instant

	windowed bool          // it counts against a window
	unsent   *wire.Request // while it waits for that
}

// New returns an outbox whose packets start with what header returns. firstCall must be random, so
// that a reply meant for an earlier boot of this node is taken for no request of this one.
func New(self plan.NodeID, network Network, header func() wire.Packet, firstCall uint64) *Outbox {
	return &Outbox{
		self:     self,
		network:  network,
		header:   header,
		queues:   make(map[address]*queue),
		thin:     func(plan.NodeID) bool { return false },
		capacity: func(plan.NodeID) float64 { return 0 },
		rtt:      func(plan.NodeID) time.Duration { return 0 },
		lastCall: firstCall,
		waiting:  make(map[uint64]call),
		ways:     make(map[plan.NodeID]*way),
	}
}

// Send queues a small message.
func (o *Outbox) Send(to plan.NodeID, lane wire.Lane, m wire.Message) { o.SendLarge(to, lane, m, 0) }

// SendLarge queues a message of about size bytes.
func (o *Outbox) SendLarge(to plan.NodeID, lane wire.Lane, m wire.Message, size int) {
	if to == o.self {
		o.local = append(o.local, m)
		return
	}
	q := o.queue(to, lane)
	q.counted = max(q.counted-size, 0)
	o.enqueue(q, m, size)
}

func (o *Outbox) queue(to plan.NodeID, lane wire.Lane) *queue {
	q := o.queues[address{to, lane}]
	if q == nil {
		q = &queue{address: address{to, lane}}
		o.queues[q.address] = q
	}
	return q
}

func (o *Outbox) enqueue(q *queue, m wire.Message, size int) {
	if len(q.messages) == 0 {
		o.used = append(o.used, q)
	}
	q.messages = append(q.messages, m)
	q.bytes, q.added = q.bytes+size, q.added+size
	if q.bytes > maxPacket || q.lane == wire.Client && q.bytes > largeRequest { // so that a slow way is seen to move
		packet := o.header()
		o.post(q, &packet)
	}
}

// Queued returns about how many bytes are waiting to leave on a lane.
func (o *Outbox) Queued(to plan.NodeID, lane wire.Lane) int {
	queued := o.network.Queued(to, lane)
	if q := o.queues[address{to, lane}]; q != nil {
		queued += q.bytes
	}
	return queued
}

func (o *Outbox) queued(q *queue) int { return o.network.Queued(q.to, q.lane) + q.bytes }

// TakeLocal returns the messages that the node has sent to itself.
func (o *Outbox) TakeLocal() []wire.Message {
	local := o.local
	o.local = nil
	return local
}

// Flush hands everything to the network.
func (o *Outbox) Flush() {
	o.release()
	if len(o.used) == 0 {
		return
	}
	packet := o.header()
	for _, q := range o.used {
		o.post(q, &packet)
	}
	o.used = o.used[:0]
}

func (o *Outbox) post(q *queue, packet *wire.Packet) {
	if len(q.messages) == 0 {
		return
	}
	if q.lane == wire.Client && o.clientQueueing(q.to) {
		q.slowAt = o.now // for AckLane
	}
	packet.Messages = q.messages
	o.network.Send(q.to, q.lane, packet)
	clear(q.messages)
	q.messages, q.bytes = q.messages[:0], 0
}

// Call sends a request, and returns its number. Unless it is cancelled, done gets the reply, if one
// ever comes: the caller must cancel what it gives up on.
func (o *Outbox) Call(to plan.NodeID, request wire.Request, done func(*wire.Reply)) uint64 {
	o.lastCall++
	request.ID = o.lastCall
	size := request.Size()
	waiting := call{done: done, to: to, lane: o.LaneFor(to, size), size: size, madeAt: o.now}
	if txn := request.Reads(); txn != nil {
		waiting.scans = txn.FirstRange().Start
	}
	if waiting.windowed = o.hasWindow(to, waiting.lane) && request.OpensWork(); waiting.windowed {
		o.hold(&waiting, &request)
	} else {
		o.SendLarge(to, waiting.lane, &request, size)
	}
	o.waiting[request.ID] = waiting
	return request.ID
}

// LaneFor returns the lane that a request of so many bytes would take now. A large one takes Client only
// while that is nearly empty, so small requests never queue behind more than one. It prefers Client because
// Large may first have to connect, and may be full of replies.
func (o *Outbox) LaneFor(to plan.NodeID, size int) wire.Lane {
	if size > largeRequest && to != o.self &&
		o.Queued(to, wire.Client)+o.wayTo(to).windows[wire.Client].heldBytes > largeRequest {
		return wire.Large
	}
	return wire.Client
}

// Cancel stops waiting for a reply, and withdraws the request if it scans.
func (o *Outbox) Cancel(call uint64) {
	waiting := o.waiting[call]
	if waiting.scans != "" && waiting.unsent == nil {
		o.Send(waiting.to, wire.Client, &wire.Withdraw{ID: call, Key: waiting.scans})
	}
	o.forget(call, &waiting)
}

// Reply answers a request.
func (o *Outbox) Reply(to plan.NodeID, call uint64, reply wire.Reply) {
	reply.ID = call
	lane, size := wire.Client, reply.Size()
	if size >= maxPacket {
		lane = wire.Large
	}
	o.SendLarge(to, lane, &reply, size)
}

// deliver passes a reply to whoever waits for it.
func (o *Outbox) deliver(reply *wire.Reply) {
	if waiting, waits := o.waiting[reply.ID]; waits {
		o.forget(reply.ID, &waiting)
		waiting.done(reply)
	}
}
