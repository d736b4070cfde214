// Package outbox is the way out of a node for every message.
//
// A lane is one of the few connections to a peer. Each carries one class of traffic, so that a queue of one class
// delays no other. A link is thin if it has so little capacity that traffic queues there. The outbox has four jobs:
//
//   - It gathers one iteration's messages into one packet for each peer and lane (outbox.go).
//   - It bounds the log entries that wait on a lane, and shares the lane among their senders (limit.go). Behind a deep
//     buffer it bounds those in flight too (flight.go).
//   - It matches replies with their requests, and tells a lost request from a queued one (calls.go).
//   - It bounds the requests in flight over a thin link (window.go).
//
// It calls back to nobody. Whoever waits for a reply, or for room on a lane, leaves a value of its own choosing, and
// the host gets that value back from Receive or Resume.
package outbox

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/effect"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

const (
	// maxPacket is about the size past which an iteration's messages for one lane go in several packets.
	maxPacket = 1 << 20
	// A request of more than this many bytes is large, and so is a queue of them.
	largeRequest = 32 << 10
)

// A Network carries packets. It may drop them.
type Network interface {
	// Send never blocks, and has finished with p when it returns. It may be called from several goroutines at once.
	Send(to plan.NodeID, lane wire.Lane, p *wire.Packet)
	// Queued returns the bytes that Send has accepted and not yet written.
	Queued(to plan.NodeID, lane wire.Lane) int
}

// Links is what the node has learned about the paths to its peers. A wrong answer costs only time.
type Links interface {
	// Full reports whether the path to a node is thin.
	Full(plan.NodeID) bool
	// Capacity returns the most bytes a second that can reach a node, or zero if no limit is known.
	Capacity(plan.NodeID) float64
	// RTT returns the usual round trip to a node.
	RTT(plan.NodeID) time.Duration
}

// Config is what an outbox is made from.
type Config struct {
	Self    plan.NodeID
	Clock   *clock.Clock
	Network Network
	Links   Links
	Gate    *admission.Gate
	Threads effect.Threads // may be nil
	// Buffered reports whether the heartbeats exchanged with a node are waiting in a long queue. It may be nil.
	Buffered func(plan.NodeID) bool
	// Header returns a packet with no messages, as of now.
	Header func() wire.Packet
	// FirstCall must be random, so that a reply meant for an earlier boot of this node answers no request of this one.
	FirstCall uint64
}

type address struct {
	to   plan.NodeID
	lane wire.Lane
}

// key packs an address into a word, which a map hashes several times faster.
func (a address) key() uint64 { return uint64(a.to)<<8 | uint64(a.lane) }

// A queue is one lane to one peer.
type queue struct {
	address
	messages    []wire.Message // of the next packet
	bytes       int            // of the large ones among them
	cuts        []int          // where those are to be divided into several packets
	cutBytes    int            // bytes, at the last cut
	heldUntil   clock.Instant  // they may all wait until then
	riders      []wire.Message // that wait for a packet to this peer
	ridersSlack time.Duration  // the least of theirs
	sentAt      clock.Instant  // of the last packet
	listed      bool           // it is in Outbox.used or Outbox.held
	flight      flight
	limiter
}

// An Outbox holds no messages between iterations, but for those of ride.go.
// A node's messages to itself take the same path as any other, short
// of the network, so that no handler is ever called from inside another.
type Outbox struct {
	config Config

	queues map[uint64]*queue // by the key of their address
	used   []*queue          // those with messages
	held   []*queue          // those whose messages the last Flush has left to wait
	riding []*queue          // those with riders
	paced  []*queue          // those with entries queued, or senders waiting
	local  []wire.Message
	taken  []wire.Message // what TakeLocal last returned

	reserved reservations

	lastCall uint64
	calls    callTable
	paths    map[plan.NodeID]*path
	holding  []address // the windows for which calls wait
}

// New returns an empty outbox.
func New(config Config) *Outbox {
	return &Outbox{
		config: config, queues: make(map[uint64]*queue),
		lastCall: config.FirstCall, paths: make(map[plan.NodeID]*path),
	}
}

func (o *Outbox) now() clock.Instant { return o.config.Clock.Now() }

// Send queues a small message.
func (o *Outbox) Send(to plan.NodeID, lane wire.Lane, m wire.Message) { o.SendLarge(to, lane, m, 0) }

// SendLarge queues a message of about size bytes.
func (o *Outbox) SendLarge(to plan.NodeID, lane wire.Lane, m wire.Message, size int) {
	if to == o.config.Self {
		o.local = append(o.local, m)
		return
	}
	q := o.queue(to, lane)
	q.counted = max(q.counted-size, 0)
	o.enqueue(q, m, size)
}

// Post queues the messages from somebody's output, in order.
func (o *Outbox) Post(envelopes []wire.Envelope) {
	for _, e := range envelopes {
		switch {
		case e.Paced && o.mayWait(&e):
			o.holdAppend(&e)
		case e.Paced:
			o.SendLimited(e.To, e.Lane, e.Message, e.Size)
		case o.mayWait(&e):
			o.holdRider(&e)
		default:
			o.SendLarge(e.To, e.Lane, e.Message, e.Size)
		}
	}
}

// queue returns a lane's queue, which it adds if there is none.
func (o *Outbox) queue(to plan.NodeID, lane wire.Lane) *queue {
	q := o.queues[address{to, lane}.key()]
	if q == nil {
		q = &queue{address: address{to, lane}}
		o.queues[q.key()] = q
	}
	return q
}

// unused stands for a lane on which nothing has been sent. It is never modified.
var unused queue

// peek is queue for a caller that changes nothing.
func (o *Outbox) peek(to plan.NodeID, lane wire.Lane) *queue {
	if q := o.queues[address{to, lane}.key()]; q != nil {
		return q
	}
	return &unused
}

// use lists a queue for Flush, once. A large packet leaves early, so an empty queue may be listed already, and
// Flush would give it to two threads.
func (o *Outbox) use(q *queue) {
	if !q.listed {
		q.listed, o.used = true, append(o.used, q)
	}
}

func (o *Outbox) enqueue(q *queue, m wire.Message, size int) {
	if len(q.messages) == 0 {
		o.use(q)
		// AckLane diverts acknowledgements to Control. Noting the queue here keeps them there for a while, in order.
		if q.lane == wire.Control && o.requestsQueue(q.to) {
			o.queue(q.to, wire.Client).slowAt = o.now()
		}
	}
	// Requests and replies go in smaller packets, so that a slow path is seen to move.
	small, spread := q.lane == wire.Client, o.spread()
	if small && q.bytes-q.cutBytes > largeRequest {
		q.cuts, q.cutBytes = append(q.cuts, len(q.messages)), q.bytes
	}
	q.messages, q.heldUntil = append(q.messages, m), 0
	q.bytes, q.added = q.bytes+size, q.added+size
	// A busy node leaves the encoding of small packets to the threads of its next Flush.
	if q.bytes > maxPacket || small && !spread && q.bytes > largeRequest {
		packet := o.config.Header()
		o.transmit(q, &packet)
	}
}

func (o *Outbox) spread() bool { return o.config.Threads != nil && o.config.Threads.Spread() }

// Queued returns about how many bytes are waiting to leave on a lane.
func (o *Outbox) Queued(to plan.NodeID, lane wire.Lane) int {
	return o.config.Network.Queued(to, lane) + o.peek(to, lane).bytes + int(o.reserved.of(to, lane).Load())
}

func (o *Outbox) queued(q *queue) int { return o.config.Network.Queued(q.to, q.lane) + q.bytes }

// AckLane returns the lane for an acknowledgement. That is Client, where it shares packets with requests, unless those
// have lately been queueing. A leader that is flooded with requests could then commit nothing, not even the entries
// that would take it away from the flood.
func (o *Outbox) AckLane(to plan.NodeID) wire.Lane {
	if o.peek(to, wire.Client).standing(o.now()) || o.requestsQueue(to) {
		return wire.Control
	}
	return wire.Client
}

func (o *Outbox) requestsQueue(to plan.NodeID) bool {
	return o.config.Network.Queued(to, wire.Client) > minLimit
}

// Local returns how many messages TakeLocal would return.
func (o *Outbox) Local() int { return len(o.local) }

// TakeLocal returns the messages that the node has sent to itself. The slice lasts until the next call.
func (o *Outbox) TakeLocal() []wire.Message {
	clear(o.taken)
	o.local, o.taken = o.taken[:0], o.local
	return o.taken
}

// Flush hands everything to the network.
func (o *Outbox) Flush() {
	o.releaseHeld()
	o.lookForBuffers()
	o.markFlights()
	o.boardRiders()
	o.used, o.held = append(o.used, o.held...), o.held[:0]
	o.setAsideHeld()
	if len(o.used) == 0 {
		return
	}
	packet := o.config.Header()
	if o.spread() && len(o.used) > 1 {
		o.config.Threads.Fork(len(o.used), o.encodingWork(), func(i int) { o.transmit(o.used[i], new(packet)) })
	} else {
		for _, q := range o.used {
			o.transmit(q, &packet)
		}
	}
	for _, q := range o.used {
		q.listed = false
	}
	o.used = o.used[:0]
}

// encodingWork returns what the queued messages will cost the network to take, as in Knobs.WorkPerThread.
func (o *Outbox) encodingWork() (work int) {
	const messagesPerUnit, bytesPerUnit = 4, 4 << 10
	for _, q := range o.used {
		work += 1 + len(q.messages)/messagesPerUnit + q.bytes/bytesPerUnit
	}
	return work
}

func (o *Outbox) transmit(q *queue, packet *wire.Packet) {
	if len(q.messages) == 0 {
		return
	}
	start := 0
	for _, end := range q.cuts {
		packet.Messages, start = q.messages[start:end:end], end
		o.config.Network.Send(q.to, q.lane, packet)
	}
	packet.Messages = q.messages[start:]
	o.config.Network.Send(q.to, q.lane, packet)
	clear(q.messages)
	q.messages, q.bytes, q.sentAt = q.messages[:0], 0, o.now()
	q.cuts, q.cutBytes = q.cuts[:0], 0
}
