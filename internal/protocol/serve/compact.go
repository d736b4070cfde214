package serve

import (
	"math"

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
	if c.asking() {
		return
	}
	waiting := 0
	for _, id := range d.replica.State().Plan.Copies {
		if id != d.node.Self && !d.node.Peers.Alive(id) {
			continue
		}
		waiting++
		c.ask(d.node.Out, id, forOneCopy(*c.Request), func(*wire.Reply) {
			waiting--
			if waiting == 0 {
				d.answer(c, reply)
			}
		})
	}
}

// forOneCopy returns a request that may go no further, so that a copy answers it from its own state.
func forOneCopy(request wire.Request) wire.Request {
	request.Hops = math.MaxUint8
	return request
}

func isForOneCopy(request *wire.Request) bool { return request.Hops == math.MaxUint8 }
