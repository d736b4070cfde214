package sim

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/network/bufferbloat"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file models the transport's acknowledgements, and runs its own bound on the bytes in flight with them. That
// begins only where heartbeats queue, so a Fair link is spared the events.

// These are the values of package transport: how far apart prompt acknowledgements are, and how long others wait.
const ackEvery, lateAckAfter = 250 * time.Millisecond, 300 * time.Millisecond

// A flight is what a connection has handed its link, and has not had acknowledged.
type flight struct {
	back          [2]*pipe           // that the acknowledgements go through
	signs         *bufferbloat.Signs // of the sender
	bound         bufferbloat.Bound
	handed, acked int
	writes        []handover    // that have not been acknowledged
	promptAfter   time.Duration // the peer's next prompt acknowledgement is no sooner, unless the connection is limited
}

type handover struct {
	end int
	at  time.Duration
}

// room returns how many more bytes the connection may hand its link.
func (c *connection) room() int { return c.bound.Room(c.now, c.handed-c.acked) }

// expectAck has the peer acknowledge some bytes that have just been handed to the link.
func (c *connection) expectAck(bytes int) {
	if c.capacity.discipline == Fair || c.capacity.unbounded || c.lane == wire.Bulk {
		return
	}
	c.handed += bytes
	end, written := c.handed, c.now
	c.writes = append(c.writes, handover{end, written})
	sample := bufferbloat.Sample{Queue: c.leftAt - c.now, Ahead: c.handed - c.acked, Copies: c.lane != wire.Client}
	readAt := c.leftAt + c.link.delay
	prompt := readAt >= c.promptAfter || c.bound.Limited(c.now)
	if prompt {
		c.promptAfter = readAt + ackEvery
	} else {
		readAt += lateAckAfter
	}
	c.after(readAt-c.now, func() {
		c.after(max(c.back[0].free, c.back[1].free, c.now)-c.now+c.link.delay, func() {
			if sample.RoundTrip = c.now - written; prompt && end > c.acked {
				c.sampled(sample)
			}
			c.acked = max(c.acked, end)
			for len(c.writes) > 0 && c.writes[0].end <= c.acked {
				c.writes = c.writes[1:]
			}
			if !c.pumping {
				c.pump()
			}
		})
	})
}

func (c *connection) sampled(s bufferbloat.Sample) {
	heartbeats := s.Queue
	if c.lane != wire.Control {
		c.bound.Acknowledged(c.now, s, c.signs)
		heartbeats = 0
		if unacked := c.link.connections[wire.Control].writes; len(unacked) > 0 {
			heartbeats = c.now - unacked[0].at - (s.RoundTrip - s.Queue) - lateAckAfter
		}
	}
	for _, sibling := range c.link.connections {
		if sibling.lane != wire.Control && sibling.lane != wire.Bulk {
			sibling.bound.Heartbeat(c.now, heartbeats, c.signs)
		}
	}
}
