package outbox

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file matches replies with their requests, and tells a request that is lost from one that is queued. Sending a
// queued one again would only lengthen the queue. So before a request times out, a marker follows it down its lane and
// is echoed. A timeout is put off only on such evidence, so a path that has gone silent times out as usual.

const (
	// PendingEvery is how often a replica says that it is still working on a request.
	PendingEvery = 300 * time.Millisecond
	// markEvery is the least time between two markers on one lane.
	markEvery = 50 * time.Millisecond
	// A marker is sent this long, and a round trip, before a timeout, so that on a clear path it costs no time.
	markAhead = 3 * markEvery
	// A peer that has answered nothing for this long is not merely slow.
	silentAfter, silentAfterThin = 500 * time.Millisecond, 3 * time.Second
	// A peer that has refused a request is taken to have a queue for this long.
	refusalsLast = 2 * time.Second
	// A request has silentAfterThin to cross for each so many bytes.
	thinCrossing = 768 << 10
)

// A call is a request that awaits its reply.
type call struct {
	address
	id    uint64
	owner any
	size  int
	scans string // where the request has a range scanned, if it does; no client's key is empty

	madeAt    clock.Instant
	pendingAt clock.Instant // when it was last known not to be lost
	extended  bool          // it has been given more time for a marker that was late

	windowed bool          // it counts against a window
	unsent   *wire.Request // while it waits for that
}

// A path is what is known of the queues to one peer and back. There is one for each node that has been sent calls or entries.
type path struct {
	lastLarge uint64 // the last call that took the Large lane

	answeredAt clock.Instant             // when a reply or a marker last came from the peer
	markedAt   [wire.Lanes]clock.Instant // when the last marker was sent
	cleared    [wire.Lanes]clock.Instant // when the newest marker that has come back was sent
	lateAt     [wire.Lanes]clock.Instant // when one last came back that had been in a queue
	windows    [wire.Lanes]window
	buffering  buffering

	refusingUntil clock.Instant // the peer has lately answered Busy
}

func (o *Outbox) pathTo(id plan.NodeID) *path {
	p := o.paths[id]
	if p == nil {
		p = new(path)
		p.windows[wire.Client].limit, p.windows[wire.Large].limit = roomyWindow, roomyWindow
		o.paths[id] = p
	}
	return p
}

// Call sends a request, and returns its ID. Receive returns owner with the reply, if one ever comes. The caller must
// cancel what it gives up on.
func (o *Outbox) Call(to plan.NodeID, request wire.Request, owner any) uint64 {
	o.lastCall++
	request.ID = o.lastCall
	size := request.Size()
	c := call{address: address{to, o.LaneFor(to, size)}, id: request.ID, owner: owner, size: size, madeAt: o.now()}
	if request.SkipsQueues() && size <= largeRequest {
		c.lane = o.AckLane(to)
	}
	if txn := request.Reads(); txn != nil {
		c.scans = txn.FirstRange().Start
	}
	if p := o.pathTo(to); c.lane == wire.Large {
		p.lastLarge = c.id
	}
	if o.hasWindow(to, c.lane) && request.OpensWork() {
		o.hold(&c, &request)
	} else {
		o.SendLarge(to, c.lane, &request, size)
	}
	o.calls.add(c)
	return request.ID
}

// IsLarge reports whether a request of so many bytes may hold up heartbeats in a deep buffer. If that were a reason to
// send it again, each copy would cause the next. So its sender waits for a node that may only be queueing.
func IsLarge(size int) bool { return size > largeRequest }

// LaneFor returns the lane that a request of so many bytes would take now. A large one takes Client only while that is
// nearly empty, so small requests never queue behind more than one. It prefers Client because Large may first have to
// connect, and may be full of replies.
func (o *Outbox) LaneFor(to plan.NodeID, size int) wire.Lane {
	if size <= largeRequest || to == o.config.Self {
		return wire.Client
	}
	queued := o.Queued(to, wire.Client)
	if p := o.paths[to]; p != nil {
		if last := o.calls.find(p.lastLarge); last != nil && 2*size > last.size {
			return wire.Large // behind its like, or a flood of them would keep smaller ones off Client
		}
		queued += p.windows[wire.Client].heldBytes
	}
	if queued > largeRequest {
		return wire.Large
	}
	return wire.Client
}

// Unsent reports whether a call is still waiting for its window. If it is cancelled now, it has had no effect.
func (o *Outbox) Unsent(id uint64) bool {
	c := o.calls.find(id)
	return c != nil && c.unsent != nil
}

// CancelUnsent cancels a call if it is Unsent, and reports whether it did.
func (o *Outbox) CancelUnsent(id uint64) bool {
	unsent := o.Unsent(id)
	if unsent {
		o.Cancel(id)
	}
	return unsent
}

// Cancel stops waiting for a reply, and withdraws the request if it scans.
func (o *Outbox) Cancel(id uint64) {
	c := o.calls.find(id)
	if c == nil {
		return
	}
	if c.scans != "" && c.unsent == nil {
		o.Send(c.to, wire.Client, &wire.Withdraw{ID: id, Key: c.scans})
	}
	o.forget(c)
}

func (o *Outbox) forget(c *call) {
	if c.windowed {
		o.paths[c.to].windows[c.lane].forget(c)
	}
	o.calls.remove(c)
}

// Reply answers a request.
func (o *Outbox) Reply(to plan.NodeID, id uint64, reply wire.Reply) {
	reply.ID = id
	lane, size := wire.Client, reply.Size()
	if size >= maxPacket {
		lane = wire.Large
	}
	o.SendLarge(to, lane, &reply, size)
}

// Receive takes in a Reply, a Pending or a Marker. For a reply that is awaited, it ends the call and returns its owner.
func (o *Outbox) Receive(from plan.NodeID, message wire.Message) (owner any) {
	switch m := message.(type) {
	case *wire.Reply:
		if c := o.calls.find(m.ID); c != nil {
			if m.Disposition == wire.Busy && from != o.config.Self {
				o.pathTo(from).refusingUntil = o.now().Add(refusalsLast)
			}
			owner = c.owner
			o.forget(c)
		}
	case *wire.Pending:
		if c := o.calls.find(m.ID); c != nil {
			c.pendingAt = o.now()
		}
	case *wire.Marker:
		if !m.Returned {
			back := wire.Client
			if m.Lane == wire.Log { // it follows no request, so it need wait for no reply
				back = o.AckLane(from)
			}
			o.Send(from, back, &wire.Marker{Lane: m.Lane, Sent: m.Sent, Behind: m.Behind, Returned: true})
			return nil
		}
		o.pathTo(from).noteEcho(m, o.now(), o.config.Links.RTT(from))
		o.noteArrived(o.peek(from, m.Lane), o.pathTo(from).cleared[m.Lane])
	}
	if from != o.config.Self {
		o.pathTo(from).answeredAt = o.now()
	}
	return owner
}

func (o *Outbox) mark(a address) {
	p := o.paths[a.to]
	p.markedAt[a.lane] = o.now()
	o.Send(a.to, a.lane, &wire.Marker{Lane: a.lane, Sent: o.now(), Behind: p.windows[a.lane].inFlight})
}

// noteEcho takes in a marker that has come back, unless it has been overtaken or is from an earlier boot.
func (p *path) noteEcho(m *wire.Marker, now clock.Instant, rtt time.Duration) {
	if m.Sent <= p.cleared[m.Lane] || m.Sent > p.markedAt[m.Lane] {
		return
	}
	took := now.Sub(m.Sent)
	if p.cleared[m.Lane] = m.Sent; took > rtt+markAhead {
		p.lateAt[m.Lane] = now
	}
	p.windows[m.Lane].resize(m.Behind, took, rtt)
}

// A finding is what should be done now about a call that has had no reply.
type finding struct {
	overdue bool // send it again
	mark    bool // send a marker after it
	extend  bool // give it more time, once
}

// examine judges a call whose reply was due at an instant.
func (o *Outbox) examine(id uint64, due clock.Instant) (f finding) {
	now := o.now()
	c := o.calls.find(id)
	if c == nil {
		return finding{overdue: now >= due}
	}
	if c.pendingAt != 0 {
		due = max(due, c.pendingAt.Add(2*PendingEvery))
	}
	// Once a marker sent after markFrom has been there and back, any reply that was made in time has come too.
	markFrom := o.ChaseFrom(c.to, due)
	if now < markFrom {
		return f
	}
	p := o.paths[c.to]
	if cleared := c.to == o.config.Self || p.cleared[c.lane] >= markFrom && c.unsent == nil; !cleared {
		return finding{overdue: now >= due && !o.moving(c), mark: now.Sub(p.markedAt[c.lane]) >= markEvery}
	}
	// A marker that was late may have caught up with the request in a queue, so that it has only just arrived.
	f.extend = now >= due && p.lateAt[c.lane] > markFrom && !c.extended
	f.overdue = now >= due && !f.extend
	return f
}

// moving reports whether a call's path is slow rather than dead. Nothing need come back while one large request is on
// its way out. The caller sees to peers that are down.
func (o *Outbox) moving(c *call) bool {
	silence := o.now().Sub(o.paths[c.to].answeredAt)
	crossing := silentAfterThin * time.Duration(max(c.size, thinCrossing)) / thinCrossing
	return silence < silentAfter || o.Queued(c.to, c.lane) > largeRequest ||
		(IsLarge(c.size) || o.config.Links.Full(c.to)) && min(silence, o.now().Sub(c.madeAt)) < crossing
}

// Chase looks into a call whose reply is due at an instant, and reports whether it should be sent again. It should not
// while its receiver says that it is Pending, or while it or its reply may be in a queue that is moving. Call this at
// every tick, from ChaseFrom on.
func (o *Outbox) Chase(id uint64, due clock.Instant) (overdue bool) {
	f := o.examine(id, due)
	switch {
	case f.mark:
		o.mark(o.calls.find(id).address)
	case f.extend:
		c := o.calls.find(id)
		c.pendingAt, c.extended = o.paths[c.to].lateAt[c.lane], true
	}
	return f.overdue
}

// ChaseFrom returns the instant before which Chase has nothing to do for a call to a node.
func (o *Outbox) ChaseFrom(to plan.NodeID, due clock.Instant) clock.Instant {
	return due.Add(-o.config.Links.RTT(to) - markAhead)
}

// IsOverdue returns what Chase would, and changes nothing.
func (o *Outbox) IsOverdue(id uint64, due clock.Instant) bool { return o.examine(id, due).overdue }
