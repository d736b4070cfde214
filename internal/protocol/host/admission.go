package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// admissionQueues is the calls that start new work, waiting for the node to have time. Everything else is
// dealt with as it arrives, so a node finishes what it has begun before it begins more: under
// overload the one queue that grows is this one, and heartbeats and entries stay on time.
//
// Reads and writes wait apart, so that a flood of either leaves the other its share.
type admissionQueues struct {
	reads, writes admission.Queue[*serve.Request]
}

// admit passes on a call that has just arrived, that much later than its distance explains.
func (h *Host) admit(req *serve.Request, late time.Duration) {
	line := &h.admission.reads
	if _, writes := req.Message.Body.(*wire.Propose); writes {
		line = &h.admission.writes
	}
	switch {
	case !req.OpensWork():
		h.dispatchNew(req)
	case line.Join(req, h.node.Clock.Now().Add(-late), h.node.Knobs.MaxAdmissionQueue):
		h.advance(line)
	default:
		h.reject(req)
	}
}

// advance hands on as many waiting calls as this turn has room for, and refuses those that are stale.
func (h *Host) advance(line *admission.Queue[*serve.Request]) {
	for {
		req, late, ok := line.Head(h.node.Clock.Now())
		switch {
		case !ok:
			return
		case h.node.Admission.Refuses(late / req.Stake()):
			h.node.Admission.Refused()
			line.Drop()
			h.reject(req)
		case line.Serve():
			h.node.Admission.Began(late)
			h.dispatchNew(req)
		default:
			return
		}
	}
}

func (h *Host) reject(req *serve.Request) {
	h.node.Out.Reply(req.From, req.Message.ID, wire.Reply{Disposition: wire.Busy})
}

// endTurn reports whether any call is still waiting.
func (i *admissionQueues) endTurn() bool {
	i.reads.EndIteration()
	i.writes.EndIteration()
	return i.reads.Len()+i.writes.Len() > 0
}
