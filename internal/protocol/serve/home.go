package serve

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A read that meets a lock with no list asks only the transaction's home (see group.Home). A replica of the home treats that
// query as a read which has met its own lock, so the reads of all the transaction's groups in a site share its inquiries.

// showWhole answers a status query for a whole transaction, whose home has prepared it. Until it can, the query waits.
func (r *readPath) showWhole(req *Request, lock *group.PrepareRecord) {
	switch status := r.statusOf(lock); {
	case status.outcome.Status != 0:
		r.answer(req, wire.Reply{Outcome: status.outcome})
	case status.unprepared.covers(req):
		r.answer(req, wire.Reply{Outcome: group.Outcome{Revision: status.unprepared.At}})
	case status.opaque:
		r.answer(req, wire.Reply{Failure: kv.Locked})
	default:
		r.inquire(req, lock, status)
		status.queries = append(status.queries, req)
	}
}

// wakeQueries carries on with the queries that have waited for an inquiry.
func (r *readPath) wakeQueries(status *lockStatus) {
	queries := status.queries
	status.queries = nil
	for _, req := range queries {
		if r.has(req) {
			r.start(req)
		}
	}
}

// listFor returns the list of a transaction's keys, if a command asks for it and the group has it.
func listFor(state *group.State, command group.Request) keys.Set {
	if refuse, ok := command.(*group.Refuse); ok && refuse.WantsList {
		if record := state.Listing(refuse.Request, refuse.Keys); record != nil {
			return record.Everywhere
		}
	}
	return nil
}
