package serve

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// An Output is what a handler wants done. The host must drain it after each input, before the replica applies another
// entry, because evaluations and orders are meant for the state as it is.
type Output struct {
	// Evaluations are reads of the store. The result of each goes to Handler.Evaluated, at once or later.
	Evaluations []Evaluation
	// Orders are operators' requests that have reached the leader. The answer to each goes to Handler.Obeyed.
	Orders []*Request

	// Calls are to be sent, and the host sets their IDs. A reply goes to Handler.Replied, unless the call has been
	// cancelled since.
	Calls     []*Call
	Cancelled []*Call
	// Chased are calls that still have no reply. The outbox should find out whether they are queued or lost.
	Chased []*Call
	// Replies answer requests, and Pending has the requests whose senders should be told not to send them again.
	Replies []Reply
	Pending []*Request
	// Receipts answer the resolves that came to be carried.
	Receipts []wire.Envelope
	// Redispatch has the requests whose keys are no longer all in this replica.
	Redispatch []*Request

	// Resolutions want the prepare records of other groups. What is learned goes to Handler.Resolved.
	Resolutions []*Resolution
	// Inquiries want them too, for reads. What each finds, even if that is nothing, goes to Handler.Inquired.
	Inquiries []*Inquiry
	// Recover has the locks whose transactions should be finished, since they are abandoned or have been wounded.
	Recover []*group.PrepareRecord
	// Watch has the coordinators whose liveness the node should find out.
	Watch []plan.NodeID
	// Errors are to be logged. The handler carries on.
	Errors []error
	// Damaged is the first key of a read that has met damage, if one has.
	Damaged string
	// ClosingWaits has the reads that have stopped waiting for a closing. It is nothing to do, and outlasts a Reset.
	ClosingWaits clock.Waits
}

// A Reply is the answer to a request.
type Reply struct {
	Request *Request
	To      plan.NodeID // its sender. With this and the ID, the loop need not fetch the request from another processor
	// Served says that the request has been seen through by this replica, and so counts towards its traffic.
	Served bool
	Ahead  bool // its request skips queues
	wire.Reply
}

func (o *Output) reply(req *Request, served bool, reply wire.Reply) {
	reply.ID = req.Message.ID
	o.Replies = append(o.Replies, Reply{req, req.From, served, req.Message.SkipsQueues(), reply})
}

// Empty reports whether there is nothing to do.
func (o *Output) Empty() bool {
	return len(o.Evaluations)+len(o.Orders)+len(o.Calls)+len(o.Cancelled)+len(o.Chased)+len(o.Replies)+len(o.Pending)+
		len(o.Receipts)+len(o.Redispatch)+len(o.Resolutions)+len(o.Inquiries)+len(o.Recover)+len(o.Watch)+len(o.Errors)+len(o.Damaged) == 0
}

// Reset empties the output, and keeps its memory.
func (o *Output) Reset() {
	reset(&o.Evaluations)
	reset(&o.Orders)
	reset(&o.Calls)
	reset(&o.Cancelled)
	reset(&o.Chased)
	reset(&o.Replies)
	reset(&o.Pending)
	reset(&o.Receipts)
	reset(&o.Redispatch)
	reset(&o.Resolutions)
	reset(&o.Inquiries)
	reset(&o.Recover)
	reset(&o.Watch)
	reset(&o.Errors)
	o.Damaged = ""
}

func reset[T any](s *[]T) {
	if len(*s) > 0 {
		clear(*s)
		*s = (*s)[:0]
	}
}
