package serve

import (
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A compaction waits this many rounds for copies that lag, which is about two seconds.
const spreadRounds = 3

// mustSpread reports whether a reply tells a client of a compaction that some copy may not have
// applied. Any copy serves the past without asking the others, so it would go on showing what the
// client has been told is gone. What it showed would be right, so a copy that is away is not waited for.
func mustSpread(c *Call, reply *wire.Reply) bool {
	_, compacts := requestOf(c).(*group.Compact)
	return compacts && reply.Outcome.Status == group.Done && c.Request.Hops == 0 && c.retries < spreadRounds
}

// spread gives a reply once every live copy has applied the call's command.
func (d *Desk) spread(c *Call, reply wire.Reply) {
	if len(c.probes) > 0 {
		return
	}
	request := *c.Request
	request.Hops = maxHops // a copy cannot pass it on, and so answers from its own state
	answered := 0
	for _, id := range d.replica.State().Plan.Copies {
		if id != d.node.Self && !d.node.Peers.Alive(id) {
			continue
		}
		c.probes = append(c.probes, d.node.Out.Call(id, request, func(*wire.Reply) {
			if answered++; answered == len(c.probes) {
				d.answer(c, reply)
			}
		}))
	}
}
