package serve

import (
	"slices"
	"sort"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/locktable"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A readPath brings reads to a state of the replica that is fresh enough for them, and has them evaluated there.
type readPath struct {
	*table
	waits  []logWait // in order of index
	term   uint64    // of the last entry applied
	counts counts

	// The last entry that this leader has proposed in order to close a revision, and that revision.
	closing   group.Position
	closingAt kv.Revision

	commits   commits
	firsthand *firsthand
}

// start begins an attempt at a read.
func (r *readPath) start(req *Request) {
	if !r.begin(req) {
		return
	}
	switch body := req.Message.Body.(type) {
	case *wire.ReadAt, *wire.Replay:
		r.readPast(req)
	case *wire.Vouch:
		r.vouch(req, body.Proof)
	default:
		if req.firsthand() {
			r.readFirsthand(req)
		} else {
			r.readLatest(req)
		}
	}
}

// readLatest finds the way to a state that includes every write acknowledged before now: this replica's lease, the
// nearest reader's, or a quorum read.
func (r *readPath) readLatest(req *Request) {
	if r.replica.Reads() {
		r.readLeased(req)
		return
	}
	readers, behind := r.replica.ReadTargets()
	reader := liveness.Nearest(r.node.Peers, readers, func(id plan.NodeID) bool {
		return r.mayForward(req, id) && r.node.Peers.Health(id).Well()
	})
	if reader != 0 && req.retries == 0 && (req.Message.Hops < 2 || behind) {
		r.forward(req, reader)
		return
	}
	if leader := r.replica.Leader(); req.retries > 0 && req.Message.Hops == 0 && r.mayForward(req, leader) {
		r.forward(req, leader) // it is not known which way is blocked, so try both
	}
	if r.has(req) {
		r.readQuorum(req)
	}
}

// readLeased reads at a reader. The lease was checked at an instant after the request arrived, so all that was stable
// then is in the log now. It is enough to apply the log up to the last entry on the keys, however long that takes.
func (r *readPath) readLeased(req *Request) {
	barrier := r.replica.Barrier(req.Footprint.All)
	if barrier == nil {
		r.readCurrent(req)
		return
	}
	r.await(req, barrier.Position, func() { r.readCurrent(req) })

	// A leader knows which writes in flight are not yet stable, and need not wait for those. So asking it as well may
	// be quicker.
	leader := r.replica.Leader()
	_, leaderReads := r.replica.State().Plan.Reader(leader)
	quicker := !r.replica.Tail().LeaderWaitsFor(barrier) && r.node.Peers.RTT(leader) < r.replica.Remaining(barrier)
	if (quicker || req.retries > 0) && req.Message.Hops == 0 && leaderReads && r.mayForward(req, leader) {
		r.forward(req, leader)
	}
}

// readCurrent answers from the applied state, which the caller has found to be fresh enough.
func (r *readPath) readCurrent(req *Request) {
	if !r.owns(req) || r.replica.State().Frozen() { // a frozen group's keys may already belong to its neighbour
		return
	}
	switch body := req.Message.Body.(type) {
	case *wire.Read:
		r.readUnlessLocked(req, body)
	case *wire.Confirm:
		r.confirm(req, body)
	case *wire.StatusQuery:
		r.queryStatus(req, body)
	}
}

// readUnlessLocked evaluates a read, unless a prepared transaction may change its keys.
func (r *readPath) readUnlessLocked(req *Request, body *wire.Read) {
	// Only a read of one key waits for a lock. Many keys might never all be free at once.
	var maxWait time.Duration
	if set := req.Footprint.All; len(set) == 1 && set[0].IsPoint() && req.Message.Width <= 1 && !body.Firsthand {
		maxWait = r.node.Knobs.LockWait
	}
	switch decision := r.locks.Read(&req.Waiter, maxWait); decision.Result {
	case locktable.Granted:
		r.evaluateLatest(req, body.Txn)
	case locktable.Wait:
		req.retryBy(decision.RetryAt)
	case locktable.Stuck:
		r.answer(req, wire.Reply{Failure: kv.Locked})
	case locktable.Bypass:
		r.answer(req, r.survey(req, group.Refused))
	}
}

// resume carries on with a read that has waited for a lock. A state that was fresh enough for it still is.
func (r *readPath) resume(req *Request) {
	if !req.readsLatest() {
		r.start(req)
		return
	}
	r.locks.Remove(&req.Waiter)
	r.readCurrent(req)
}

// queryStatus answers with a transaction's prepare record. A prepare that writes nothing here holds up no reader, so
// it may be stable and still unapplied.
func (r *readPath) queryStatus(req *Request, body *wire.StatusQuery) {
	record, known := r.replica.State().QueryStatus(body.Request, body.Keys)
	if !known {
		r.answer(req, wire.Reply{Failure: kv.Compacted})
		return
	}
	if record.Status == 0 {
		for e := range r.replica.Tail().InFlight(body.Request) {
			if !r.replica.Unrevealed(e) {
				r.await(req, e.Position, func() { r.readCurrent(req) })
				return
			}
		}
	}
	r.answer(req, wire.Reply{Outcome: record, Unproven: req.unproven})
}

// reroute starts a read again because there may be a quicker way, if the node can afford that. Each may become a
// message to every voter, and thousands at every election would make the node late enough to cause the next.
func (r *readPath) reroute(req *Request) {
	if r.gate.MayRetry(0) {
		r.start(req)
	}
}

// A logWait is a read that waits for the replica to pass a position in the log.
type logWait struct {
	position group.Position
	request  *Request
	round    int
	since    clock.Instant
	then     func()
}

// void reports whether the read has ended, or has been started again.
func (w logWait) void() bool { return w.round < w.request.validFrom }

// await calls then once this replica has passed a position, unless the read is started again first.
func (r *readPath) await(req *Request, position group.Position, then func()) {
	if r.replica.State().Applied.Passed(position) {
		then()
		return
	}
	i := sort.Search(len(r.waits), func(i int) bool { return r.waits[i].position.Index > position.Index })
	r.waits = slices.Insert(r.waits, i, logWait{position, req, req.round, r.node.Clock.Now(), then})
}

// applied serves the reads that have waited for an entry. They go before the next entry is applied, so that a stream
// of writes to a hot key cannot starve them.
func (r *readPath) applied(e *replica.Entry) {
	r.counts.note(e)
	r.commits.note(e)
	for _, w := range r.passed(e.Position) {
		if !w.void() {
			w.request.Waited += r.node.Clock.Since(w.since)
			w.then()
		}
	}
	switch e.Command.(type) {
	case *group.Resolve, *group.Prepare: // either may release locks
		for _, w := range r.locks.Readers(e.Footprint.All) {
			r.resume(w.Owner)
		}
	case nil:
		r.takeBackFirsthand()
	}
}

// passed removes and returns the waits that are over once an entry has been applied.
func (r *readPath) passed(applied group.Position) (due []logWait) {
	if applied.Term != r.term { // what earlier terms have not committed by now, they never will
		r.term = applied.Term
		r.waits = slices.DeleteFunc(r.waits, func(w logWait) bool {
			if applied.Passed(w.position) {
				due = append(due, w)
			}
			return applied.Passed(w.position)
		})
	}
	for len(r.waits) > 0 && applied.Passed(r.waits[0].position) {
		due, r.waits = append(due, r.waits[0]), r.waits[1:]
	}
	return due
}

func (r *readPath) tick() { r.waits = slices.DeleteFunc(r.waits, logWait.void) }
