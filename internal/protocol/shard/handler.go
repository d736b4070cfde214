package shard

import (
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/serve"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file carries out what handlers and the read pool ask for, and takes the results back to them.

// drainHandler acts on the output of a replica's handler. It is part of drain.
func (rep *localReplica) drainHandler() {
	sh, out := rep.shard, rep.handler.Output()
	sh.admission.Collect(rep.handler.Gate())
	sh.counts.ClosingWaits.Collect(&out.ClosingWaits)
	if !out.Empty() {
		rep.answerAtOnce(out)
		if out.Damaged != "" && !rep.gone {
			sh.checker.Suspect(rep.replica, out.Damaged)
		}
		rep.send(out)
		rep.coordinate(out)
		sh.dispatcher.handedBack = append(sh.dispatcher.handedBack, out.Redispatch...)
		out.Reset()
	}
	if !rep.gone && rep.handler.AwaitsClosing() {
		sh.replicas.awaitClosing(rep)
	}
	if !rep.gone && rep.handler.Busy() {
		sh.replicas.wake(rep, replica.Soon/2)
	}
}

// answerAtOnce runs the handler's reads of the store and its operators' orders, before the state can change. Their
// results add to the output.
func (rep *localReplica) answerAtOnce(out *serve.Output) {
	if rep.evaluate(out) {
		rep.shard.startReads()
	}
	orders := out.Orders
	out.Orders = nil // an order may have the replica drained
	for _, order := range orders {
		rep.handler.Obeyed(order, rep.obey(order.Message.Body))
	}
}

// evaluate gives the read pool the handler's reads, and reports whether some are left for its workers.
func (rep *localReplica) evaluate(out *serve.Output) (left bool) {
	sh := rep.shard
	for i := 0; i < len(out.Evaluations); i++ {
		e := &out.Evaluations[i]
		if reply, done := sh.reads.Evaluate(rep, e); done {
			rep.handler.Evaluated(e, reply)
		} else {
			left = true
		}
	}
	clear(out.Evaluations)
	out.Evaluations = out.Evaluations[:0]
	return left
}

// send gives the outbox a handler's messages.
func (rep *localReplica) send(out *serve.Output) {
	outbox := rep.shard.out
	for _, call := range out.Cancelled {
		outbox.Cancel(call.ID)
	}
	for _, call := range out.Calls {
		call.ID = outbox.Call(call.To, call.Message, call)
	}
	for _, call := range out.Chased {
		outbox.Chase(call.ID, call.Due)
	}
	rep.countServed(out.Replies)
	for i := range out.Replies {
		reply := &out.Replies[i]
		if reply.Ahead {
			outbox.ReplyAhead(reply.To, reply.Reply)
		} else {
			outbox.Reply(reply.To, reply.ID, reply.Reply)
		}
	}
	outbox.Post(out.Receipts)
	for _, req := range out.Pending {
		outbox.Send(req.From, wire.Client, &wire.Pending{ID: req.Message.ID})
	}
}

// coordinate starts what a handler wants done about other groups' transactions.
func (rep *localReplica) coordinate(out *serve.Output) {
	sh := rep.shard
	for _, r := range out.Resolutions {
		sh.host.Await(r.Txn, r.Keys, func(outcome group.Outcome) {
			sh.dispatcher.found = append(sh.dispatcher.found, found{rep, func() { rep.handler.Resolved(r, outcome) }})
		})
	}
	for _, q := range out.Inquiries {
		sh.host.Inquire(q.StatusQuery, func(finding group.Finding) {
			sh.dispatcher.found = append(sh.dispatcher.found, found{rep, func() { rep.handler.Inquired(q, finding) }})
		})
	}
	for _, lock := range out.Recover {
		sh.host.Recover(lock, nil)
	}
	for _, id := range out.Watch {
		sh.host.WatchBriefly(id)
	}
	for _, err := range out.Errors {
		sh.logger.Error("refused a request; please report this as a bug", "group", rep.state().ID, "err", err)
	}
}

// closeHandler has a replica's requests dispatched again, because it is going out of service.
func (rep *localReplica) closeHandler() {
	rep.handler.Close()
	rep.drainHandler()
}

// startReads gives the read pool's jobs to the workers.
func (sh *Shard) startReads() {
	out := sh.reads.Output()
	if out.Err != nil {
		sh.host.Fail(out.Err)
	}
	for _, job := range out.Jobs {
		sh.host.Go(job.Run, func() {
			job.Done()
			sh.drainReads()
		})
	}
	out.Jobs = nil
}

// drainReads acts on all of the read pool's output.
func (sh *Shard) drainReads() {
	sh.startReads()
	out := sh.reads.Output()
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
func (sh *Shard) StopReads() { sh.reads.Stop() }
