package serve

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/roster"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// readElsewhere answers a read from below this replica's horizon. Replicas differ in how much history they
// hold, and the leader may hold the least, so it asks them all. A revision that should have been retained is
// called compacted only once every one of them has said so: the read waits for those that are down.
func (d *Desk) readElsewhere(c *Call, at kv.Revision) {
	compacted, retained := wire.Reply{Failure: kv.Compacted}, d.env.Retains(at)
	if isForOneCopy(c.Request) || !retained && c.retries > 0 {
		d.finish(c, compacted)
		return
	}
	if retained { // a large read would never end if it were started again; its sender does that if need be
		c.retryAt = c.Arrived.Add(2 * d.node.Knobs.CallLifetime)
	}
	awaited := 0
	answered := func(reply *wire.Reply) {
		switch {
		case reply.Disposition == wire.Served && reply.Failure != kv.Compacted:
			d.finish(c, *reply)
		case reply.Disposition != wire.Busy:
			if awaited--; awaited == 0 {
				d.finish(c, compacted)
			}
		}
	}
	for _, id := range d.replica.State().Plan.Copies.Without(d.node.Self) {
		member, _ := d.node.Peers.Roster().Member(id)
		if member.Standing != roster.Removed && (retained || !d.node.Peers.Suspect(id)) {
			awaited++
			c.ask(d.node.Out, id, forOneCopy(*c.Request), answered)
		}
	}
	if awaited == 0 {
		d.finish(c, compacted)
	}
}
