package txn

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/route"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A node that is cut off for longer than this leaves its transactions to others.
const recoverOwnWithin = time.Minute

// maxLeaders bounds the leaders that are remembered for one transaction, since the router searches them for each part.
const maxLeaders = 32

// A resolver finds the outcomes of transactions across groups from their prepare records, and tells the groups.
// It works the same way for this node's own transactions and for those that another has abandoned.
type resolver struct {
	*node
	recovering map[group.RequestID]*recovery // at most Knobs.MaxRecoveries
	recovered  map[group.RequestID]bool      // some that every group has lately resolved; as many at most
	up         groupsUp
}

func newResolver(n *node) resolver {
	return resolver{node: n, recovering: make(map[group.RequestID]*recovery), recovered: make(map[group.RequestID]bool)}
}

// A tally is what a transaction's prepare records show.
type tally struct {
	group.Outcome
	reason     kv.Failure     // of a refusal, if another attempt would fare no better
	leaders    []route.Leader // of the first few groups to answer, if they have said
	allLeaders bool           // it has that of every group
	outranked  plan.Session   // as in the wire.Reply of a refusal
	shared     []sharedPart
	waited     group.LockWait // the longest of the records
}

// poll sends a job's requests, whose replies are prepare records, and calls done with the outcome. That is Done if the
// transaction has committed, and otherwise the refusal that stopped it. This is where the commit is observed: the sum
// starts as Done, and stays so only if every record says Prepared.
func (r *resolver) poll(job *route.Job, done func(tally, error)) {
	job.Window = r.Knobs.PrepareWindow
	r.collect(job, group.Outcome{Status: group.Done}, done)
}

// collect adds prepare records to a sum, until they are all in or one shows the outcome by itself.
func (r *resolver) collect(job *route.Job, sum group.Outcome, done func(tally, error)) {
	var leaders []route.Leader
	var shared []sharedPart
	var waited group.LockWait
	replies := 0
	job.Each = func(span keys.Span, reply *wire.Reply) {
		record := reply.Outcome
		if record.Status != group.Prepared {
			job.Cancel()
			if record.Shared { // it does not say where
				shared = []sharedPart{{span: keys.Users}}
			}
			done(tally{Outcome: record, reason: reply.Failure, outranked: reply.Outranked, shared: shared}, nil)
			return
		}
		if record.Shared {
			shared = append(shared, sharedPart{span, record.Revision})
		}
		sum, waited = sum.With(record), max(waited, reply.Waited)
		replies++
		if reply.Leader != 0 && len(leaders) < maxLeaders {
			leaders = append(slices.Grow(leaders, max(min(len(job.Keys), maxLeaders)-len(leaders), 0)), route.Leader{Span: span, Node: reply.Leader})
		}
	}
	job.Done = func(err error) {
		done(tally{Outcome: sum, leaders: leaders, allLeaders: len(leaders) == replies, shared: shared, waited: waited}, err)
	}
	r.Router.Start(job)
}

// job returns a job on this node's own behalf.
func (r *resolver) job(on keys.Set, body func(keys.Set) wire.Body) *route.Job {
	return &route.Job{
		Keys: on, Origin: r.Self, Deadline: r.Clock.Now().Add(r.Knobs.Timeout / 2),
		Body: func(span keys.Span) wire.Body { return body(on.Within(span)) },
	}
}

// refusals returns a job that gets the prepare record for every key, by logging a refusal wherever there is none yet.
func (r *resolver) refusals(id group.RequestID, all keys.Set, own *group.Ticket) *route.Job {
	return r.job(all, func(part keys.Set) wire.Body {
		return &wire.Propose{Request: &group.Refuse{Request: id, Keys: part, Ticket: own}}
	})
}

// resolve tells every group the outcome, which releases the locks. No client waits for that, so it goes straight to the
// leaders that are known, and costs this site's replicas nothing until they apply it.
func (r *resolver) resolve(id group.RequestID, all keys.Set, outcome tally, done func(error)) {
	invariant.Check(outcome.Status != group.Prepared, "a transaction is resolved only once its outcome is known")
	job := r.job(all, func(part keys.Set) wire.Body { return &wire.Propose{Request: outcome.Resolve(id, part)} })
	job.Window, job.Leaders, job.Done = r.Knobs.PrepareWindow, outcome.leaders, done
	r.Router.Start(job)
}

// Await collects the prepare records for some keys as they are logged, and forces none. A leader of the
// transaction's other keys uses it to release its locks early. It continues with the records' sum, or with the
// outcome if one of them shows it, or with the zero outcome if it gives up.
func (r *resolver) Await(id group.RequestID, on keys.Set, done func(group.Outcome)) {
	if r.tooWideToQuery(on) {
		r.after(0, func() { done(group.Outcome{}) })
		return
	}
	job := r.job(on, func(part keys.Set) wire.Body { return &wire.Await{Request: id, Keys: part} })
	r.collect(job, group.Outcome{Status: group.Prepared}, func(sum tally, err error) {
		if err != nil || sum.Status == 0 {
			sum = tally{}
		}
		done(sum.Outcome)
	})
}

// Inquire asks for a transaction's prepare records on some keys, for a read that has met its lock. It waits for none
// that is not in a log already, and forces none. It always continues.
func (r *resolver) Inquire(query wire.StatusQuery, done func(group.Finding)) {
	if r.tooWideToQuery(query.Keys) {
		r.after(0, func() { done(group.Finding{Opaque: true}) })
		return
	}
	job := r.job(query.Keys, func(part keys.Set) wire.Body {
		return &wire.StatusQuery{Request: query.Request, Keys: part, At: query.At, Latest: query.Latest, Whole: query.Whole}
	})
	r.collect(job, group.Outcome{Status: group.Prepared}, func(sum tally, err error) {
		if err != nil {
			sum = tally{}
		}
		done(group.Finding{Outcome: sum.Outcome, Opaque: sum.reason != 0})
	})
}

// Recover finishes the transaction that a prepare record belongs to, unless this node is already doing so. It aborts
// the transaction if some group has yet to prepare it. It continues with resolved if every group has resolved it.
func (r *resolver) Recover(record *group.PrepareRecord, resolved func()) {
	id := record.Request
	if final(record.Outcome) && !r.mayForget(record) {
		return
	}
	if final(record.Outcome) && r.recovered[id] { // or each of its groups would go round all the others
		r.after(0, resolved)
		return
	}
	if rec := r.recovering[id]; rec != nil {
		rec.meet(record)
		return
	}
	if len(r.recovering) >= r.Knobs.MaxRecoveries || len(record.Reach()) == 0 || !r.Peers.Connected() {
		return
	}
	rec := &recovery{id: id, resolved: resolved}
	if r.recovering[id] = rec; record.Unlisted() {
		r.askHome(rec, record)
	} else {
		r.recoverListed(rec, record.Everywhere, record.Outcome)
	}
}

// final reports whether a record with an outcome must be kept until every group has been told of it.
func final(o group.Outcome) bool { return o.Status == group.Done || o.Status == group.InDoubt }

// recoverListed resolves a transaction on all its keys, given the outcome in one of its records.
func (r *resolver) recoverListed(rec *recovery, all keys.Set, known group.Outcome) {
	finish := func(found tally, err error) {
		if err != nil {
			r.endRecovery(rec, false)
			return
		}
		r.resolve(rec.id, all, found, func(err error) { r.endRecovery(rec, err == nil) })
	}
	if final(known) {
		finish(tally{Outcome: known}, nil)
	} else {
		r.poll(r.refusals(rec.id, all, nil), finish)
	}
}

func (r *resolver) endRecovery(rec *recovery, resolvedEverywhere bool) {
	if delete(r.recovering, rec.id); !resolvedEverywhere {
		return
	}
	if len(r.recovered) >= r.Knobs.MaxRecoveries {
		clear(r.recovered)
	}
	r.recovered[rec.id] = true
	rec.resolved()
}

// recoverOwn recovers one of this node's own attempts, as soon as it can before a deadline. Leaders are patient with
// the locks of a live node, so one that was only paused or cut off for a while must finish the job itself.
func (r *resolver) recoverOwn(id group.RequestID, all keys.Set, deadline clock.Instant) {
	if r.Peers.Connected() {
		r.Recover(&group.PrepareRecord{Request: id, Everywhere: all}, func() {})
	} else if r.Clock.Now() < deadline {
		r.after(100*time.Millisecond, func() { r.recoverOwn(id, all, deadline) })
	}
}
