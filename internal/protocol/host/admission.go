package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/admission"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// admissionQueues holds the requests that start new work until the node has time for them. Reads and writes wait
// apart, so that a flood of either leaves the other its share.
type admissionQueues struct {
	reads, writes admission.Queue[*serve.Request]
}

// admit passes on a request that has just arrived, so much later than its distance explains.
func (h *Host) admit(req *serve.Request, late time.Duration) {
	if !req.OpensWork() {
		h.dispatchNew(req)
		return
	}
	queue, prepare := &h.admission.reads, false
	if write, ok := req.Message.Body.(*wire.Propose); ok {
		queue = &h.admission.writes
		_, prepare = write.Request.(*group.Prepare)
	}
	if queue.Push(h.node.Admission, req, late, prepare) == admission.Refuse {
		h.reject(req)
	} else {
		h.advance(queue)
	}
}

// advance starts or refuses the waiting requests, for as long as the queue gives out any.
func (h *Host) advance(queue *admission.Queue[*serve.Request]) {
	for {
		switch req, verdict := queue.Pop(h.node.Admission); verdict {
		case admission.Admit:
			h.dispatchNew(req)
		case admission.Refuse:
			h.reject(req)
		case admission.Hold:
			return
		}
	}
}

func (h *Host) reject(req *serve.Request) {
	h.node.Out.Reply(req.From, req.Message.ID, wire.Reply{Disposition: wire.Busy})
}

// endTurn reports whether any request is still waiting.
func (q *admissionQueues) endTurn() bool {
	q.reads.EndIteration()
	q.writes.EndIteration()
	return q.reads.Len()+q.writes.Len() > 0
}

// CountRefusals adds the requests that the server has refused before they reached the host.
func (h *Host) CountRefusals(refused *admission.Counts) { h.node.Admission.Add(refused) }
