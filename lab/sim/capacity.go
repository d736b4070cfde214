package sim

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file gives sites links of limited capacity, and puts a model of package transport in front of them.
// Traffic that crosses no such link does not come here.

// A Discipline is how a full link is shared. Its value is how far ahead of its bytes' departure a
// connection may hand the link more.
type Discipline time.Duration

const (
	// Fair has busy connections take turns, so that a quiet one hardly waits. It is what lab/wan does.
	Fair = Discipline(3 * time.Millisecond)
	// Bloated is a router with one deep queue, first come, first served. Any busy connection fills
	// the queue, and then heartbeats wait in it like everything else.
	Bloated = Discipline(time.Second)
)

// These are the values of package transport.
const (
	frameHeader  = 4
	kernelBytes  = 64 << 10             // what a socket holds unsent, which Queued does not show
	staleAfter   = 3 * time.Second      // a packet that has not reached the socket by then is dropped, except on Log and Bulk
	bulkTarget   = 5 * time.Millisecond // Bulk holds back while a link has a longer queue
	bulkTrickle  = 512                  // but for so many bytes a second
	pacedWrite   = 4 * time.Millisecond // a paced connection writes this long's worth at a time, and at least leastPaced
	leastPaced   = 1 << 10
	longestPause = 100 * time.Millisecond // it looks this often whether its pace has been raised
)

var queueBounds = [wire.Lanes]int{
	wire.Control: 4 << 20, wire.Client: 128 << 20, wire.Log: 32 << 20, wire.Bulk: 32 << 20, wire.Large: 128 << 20,
}

// A pipe is one direction of a site's link to all the other sites.
type pipe struct {
	rate    float64       // in bytes a second; zero for no limit
	free    time.Duration // when all that it has been handed will have left
	carried [wire.Lanes]int
}

// quantum is how much a connection hands over in one turn.
func (p *pipe) quantum() int { return max(int(p.rate/2500), 256) }

// A capacity is the pipes of all sites.
type capacity struct {
	in, out    []pipe // by site
	discipline Discipline
}

// limit caps what a site receives and what it sends, in bytes a second. Zero lifts a cap.
func (c *capacity) limit(site int, in, out float64) { c.in[site].rate, c.out[site].rate = in, out }

// A connection is one lane from one machine to another, with the packets that have yet to leave.
type connection struct {
	*network
	link  *link
	lane  wire.Lane
	pipes [2]*pipe // out of the sender's site, and into the receiver's

	packets  []parcel
	bytes    int // that are left of them
	written  int // so many of the packets have reached the socket, at least in part, and cannot be dropped
	inSocket int // the bytes that are left of those

	pace      float64 // on Bulk, the most bytes a second; zero for no limit
	owed      float64 // the bytes that it has written ahead of that
	paidAt    time.Duration
	pumping   bool          // a call of pump is on the agenda
	nextAt    time.Duration // it may hand the pipes more from then
	leftAt    time.Duration // when the last byte that it handed them leaves
	trickleAt time.Duration // on Bulk, it may then send however long the queue is
}

type parcel struct {
	sender *process
	left   int // bytes
	born   time.Duration
	arrive func()
}

// capped reports whether packets have to go through the connection, and not straight onto the link.
func (c *connection) capped() bool {
	return c != nil && (c.pipes[0].rate > 0 || c.pipes[1].rate > 0 || c.bytes > 0 || c.leftAt > c.now)
}

func (c *connection) queued() int {
	if c.lane == wire.Bulk { // its window keeps the socket nearly empty
		return c.bytes
	}
	return max(c.bytes-kernelBytes, 0)
}

func (c *connection) push(sender *process, bytes int, arrive func()) {
	if c.queued() >= queueBounds[c.lane] {
		c.counts["packet dropped at a full queue"]++
		return
	}
	c.packets = append(c.packets, parcel{sender, bytes + frameHeader, c.now, arrive})
	c.bytes += bytes + frameHeader
	c.write()
	if !c.pumping {
		c.pump()
	}
}

// write moves packets into the socket while it has room. It drops those that are stale, or whose sender has died.
func (c *connection) write() {
	for c.written < len(c.packets) && c.inSocket < kernelBytes {
		p := &c.packets[c.written]
		if stale := c.lane != wire.Bulk && c.lane != wire.Log && c.now-p.born > staleAfter; stale || p.sender.dead {
			c.counts["packet dropped as stale"]++
			c.bytes -= p.left
			p.left, p.arrive = 0, nil
		}
		c.written, c.inSocket = c.written+1, c.inSocket+p.left
	}
}

// pump hands the pipes as much as they will take now, and comes back for the rest.
func (c *connection) pump() {
	for c.pumping = false; len(c.packets) > 0; c.write() {
		if wait := c.wait(); wait > 0 {
			c.pumping = true
			c.after(wait, c.pump)
			return
		}
		c.book()
	}
}

// wait returns how long the connection must hold back.
func (c *connection) wait() time.Duration {
	if c.lane != wire.Bulk || c.now < c.nextAt {
		return c.nextAt - c.now
	}
	if c.pace > 0 {
		c.owed, c.paidAt = max(c.owed-c.pace*(c.now-c.paidAt).Seconds(), -c.pacedBytes()), c.now
		if c.owed > 0 {
			return min(time.Duration(c.owed/c.pace*float64(time.Second))+1, longestPause)
		}
	}
	excess := max(c.pipes[0].free, c.pipes[1].free) - c.now - bulkTarget
	if excess <= 0 {
		return 0
	}
	// Chance decides which of the connections that are holding back is the first to see room.
	return min(excess+c.between(0, bulkTarget), c.trickleAt-c.now)
}

func (c *connection) pacedBytes() float64 { return max(c.pace*pacedWrite.Seconds(), leastPaced) }

// book hands the pipes one quantum, and sends off the packets that end in it.
func (c *connection) book() {
	bytes := c.inSocket
	for _, p := range c.pipes {
		if p.rate > 0 {
			bytes = min(bytes, p.quantum())
		}
	}
	if c.pace > 0 {
		bytes = min(bytes, int(c.pacedBytes()))
		c.owed += float64(bytes)
	}
	c.leftAt = max(c.leftAt, c.now)
	for _, p := range c.pipes {
		if p.rate > 0 {
			p.free = max(p.free, c.now) + time.Duration(float64(bytes)/p.rate*float64(time.Second))
			p.carried[c.lane] += bytes
			c.leftAt = max(c.leftAt, p.free)
		}
	}
	c.nextAt = c.leftAt - time.Duration(c.capacity.discipline)
	if c.lane == wire.Bulk {
		c.trickleAt = c.now + time.Duration(bytes)*time.Second/bulkTrickle
	}

	c.bytes, c.inSocket = c.bytes-bytes, c.inSocket-bytes
	for c.written > 0 && c.packets[0].left <= bytes {
		if arrive := c.packets[0].arrive; arrive != nil {
			c.after(c.leftAt-c.now, func() { c.carry(c.link, c.lane, arrive) })
		}
		bytes -= c.packets[0].left
		c.packets[0] = parcel{}
		c.packets, c.written = c.packets[1:], c.written-1
	}
	if bytes > 0 {
		c.packets[0].left -= bytes
	}
}
