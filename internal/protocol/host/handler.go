package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file carries out what handlers and the read pool ask for, and takes the results back to them.

// drainHandler acts on the output of a replica's handler. It is part of drain.
func (rep *localReplica) drainHandler() {
	h, out := rep.host, rep.handler.Output()
	h.node.Admission.Collect(rep.handler.Gate())
	h.closingWaits.Collect(&out.ClosingWaits)
	if !out.Empty() {
		rep.answerAtOnce(out)
		rep.send(out)
		rep.coordinate(out)
		h.dispatcher.handedBack = append(h.dispatcher.handedBack, out.Redispatch...)
		out.Reset()
	}
	if !rep.gone && rep.handler.AwaitsClosing() {
		h.replicas.awaitClosing(rep)
	}
	if !rep.gone && rep.handler.Busy() {
		h.replicas.wake(rep, replica.Soon/2)
	}
}

// answerAtOnce runs the handler's reads of the store and its operators' orders, before the state can change. Their
// results add to the output.
func (rep *localReplica) answerAtOnce(out *serve.Output) {
	h := rep.host
	for i := 0; i < len(out.Evaluations); i++ {
		e := &out.Evaluations[i]
		if reply, done := h.reads.Evaluate(rep, e); done {
			rep.handler.Evaluated(e, reply)
		} else {
			h.startReads()
		}
	}
	orders := out.Orders
	clear(out.Evaluations)
	out.Evaluations, out.Orders = out.Evaluations[:0], nil // an order may have the replica drained
	for _, order := range orders {
		rep.handler.Obeyed(order, rep.obey(order.Message.Body))
	}
}

// send gives the outbox a handler's messages.
func (rep *localReplica) send(out *serve.Output) {
	outbox := rep.host.node.Out
	for _, call := range out.Cancelled {
		outbox.Cancel(call.ID)
	}
	for _, call := range out.Calls {
		call.ID = outbox.Call(call.To, call.Message, call)
	}
	for _, call := range out.Chased {
		outbox.Chase(call.ID, call.Due)
	}
	for i := range out.Replies {
		reply := &out.Replies[i]
		if reply.Served {
			rep.served(reply.Request, &reply.Reply)
		}
		outbox.Reply(reply.Request.From, reply.Request.Message.ID, reply.Reply)
	}
	for _, req := range out.Pending {
		outbox.Send(req.From, wire.Client, &wire.Pending{ID: req.Message.ID})
	}
}

// coordinate starts what a handler wants done about other groups' transactions.
func (rep *localReplica) coordinate(out *serve.Output) {
	h := rep.host
	for _, r := range out.Resolutions {
		h.coordinator.Await(r.Txn, r.Keys, func(outcome group.Outcome) {
			h.dispatcher.found = append(h.dispatcher.found, found{rep, func() { rep.handler.Resolved(r, outcome) }})
		})
	}
	for _, q := range out.Inquiries {
		query := wire.StatusQuery{Request: q.Txn, Keys: q.Keys, At: q.At, Latest: q.Latest}
		h.coordinator.Inquire(query, func(finding group.Finding) {
			h.dispatcher.found = append(h.dispatcher.found, found{rep, func() { rep.handler.Inquired(q, finding) }})
		})
	}
	for _, lock := range out.Recover {
		if outcome, known := rep.handler.Committed(lock); known { // its other groups may be down, and unable to say so again
			lock = &group.PrepareRecord{Request: lock.Request, Outcome: outcome, Everywhere: lock.Everywhere}
		}
		h.coordinator.Recover(lock, func() {})
	}
	for _, id := range out.Watch {
		h.node.Peers.Watchlist.Inquire(id)
	}
	for _, err := range out.Errors {
		h.node.Logger.Error("refused a request; please report this as a bug", "group", rep.state().ID, "err", err)
	}
}

// closeHandler has a replica's requests dispatched again, because it is going out of service.
func (rep *localReplica) closeHandler() {
	rep.handler.Close()
	rep.drainHandler()
}

// startReads gives the read pool's jobs to the workers.
func (h *Host) startReads() {
	out := h.reads.Output()
	if out.Err != nil {
		h.node.Fail(out.Err)
	}
	for _, job := range out.Jobs {
		h.node.Go(job.Run, func() {
			job.Done()
			h.drainReads()
		})
	}
	out.Jobs = nil
}

// drainReads acts on all of the read pool's output.
func (h *Host) drainReads() {
	h.startReads()
	out := h.reads.Output()
	resume, results := out.Resume, out.Results
	out.Resume, out.Results = nil, nil
	for _, rep := range resume {
		if !rep.gone {
			rep.Schedule()
		}
	}
	for i := range results {
		r := &results[i]
		r.Replica.handler.Evaluated(&r.Evaluation, r.Reply)
		r.Replica.drain()
	}
}

// StopReads cuts short the long reads that workers are making, so that a node can shut down without them.
func (h *Host) StopReads() { h.reads.Stop() }
