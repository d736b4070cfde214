package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/strain"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// intake is the calls that start new work, waiting for the node to have time. Everything else is
// dealt with as it arrives, so a node finishes what it has begun before it begins more: under
// overload the one queue that grows is this one, and heartbeats and entries stay on time.
//
// Reads and writes wait apart, so that a flood of either leaves the other its share.
type intake struct {
	reads, writes strain.Line[*serve.Call]
}

// admit passes on a call that has just arrived, that much later than its distance explains.
func (h *Host) admit(call *serve.Call, late time.Duration) {
	line := &h.intake.reads
	if _, writes := call.Request.Body.(*wire.Propose); writes {
		line = &h.intake.writes
	}
	switch {
	case !call.OpensWork():
		h.dispatchNew(call)
	case line.Join(call, h.node.Clock.Now().Add(-late), h.node.Knobs.MaxIntake):
		h.advance(line)
	default:
		h.turnAway(call)
	}
}

// advance hands on as many waiting calls as this turn has room for, and refuses those that are stale.
func (h *Host) advance(line *strain.Line[*serve.Call]) {
	for {
		call, late, ok := line.Head(h.node.Clock.Now())
		switch {
		case !ok:
			return
		case h.node.Strain.Refuses(late / call.Stake()):
			h.node.Strain.Refused()
			line.Drop()
			h.turnAway(call)
		case line.Serve():
			h.node.Strain.Began(late)
			h.dispatchNew(call)
		default:
			return
		}
	}
}

func (h *Host) turnAway(call *serve.Call) {
	h.node.Out.Reply(call.From, call.Request.Call, wire.Reply{Disposition: wire.Busy})
}

// endTurn reports whether any call is still waiting.
func (i *intake) endTurn() bool {
	i.reads.EndTurn()
	i.writes.EndTurn()
	return i.reads.Len()+i.writes.Len() > 0
}
