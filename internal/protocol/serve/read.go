package serve

import (
	"slices"
	"sort"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A readPath brings reads to their snapshots, and has them evaluated there.
type readPath struct {
	*table
	waits    []logWait                            // in order of index
	term     uint64                               // of the last entry applied
	unclosed []closingWait                        // in order of revision
	statuses map[*group.PrepareRecord]*lockStatus // of the locks that reads have met
	recent   recent
	counts   counts

	allowance lockAllowance
}

// start begins an attempt at a read.
func (r *readPath) start(req *Request) {
	if !r.begin(req) {
		return
	}
	switch query, _ := req.Message.Body.(*wire.StatusQuery); {
	case r.founding():
		req.held = true
	case query != nil && r.showKnownRecord(req, query):
	case req.mayMissWrites():
		r.readLatest(req)
	default:
		r.advance(req)
	}
}

// founding reports whether clients must wait because the cluster is still being founded.
func (r *readPath) founding() bool {
	return len(r.replica.State().Plan.Expected) > 0 && r.replica.State().ID != plan.SystemGroup
}

// readLatest finds the way to a state that includes every write acknowledged before now: this replica's lease, the
// nearest reader's, or a quorum read.
func (r *readPath) readLatest(req *Request) {
	if gate := r.replica.Gate(); gate.Open(r.node.Clock.Latest()) {
		r.keepPledges(req, gate.Needs(r.node.Pledges.Line()))
		return
	}
	readers, behind := r.replica.ReadTargets()
	reader := liveness.Nearest(r.node.Peers, readers, func(id plan.NodeID) bool {
		return r.mayForward(req, id) && r.node.Peers.Health(id).Well()
	})
	if reader != 0 && req.retries == 0 && (req.Message.Hops < 2 || behind) {
		if r.forward(req, reader); req.forwarded != nil {
			r.rest(req)
		}
		return
	}
	if leader := r.replica.Leader(); req.retries > 0 && req.Message.Hops == 0 && r.mayForward(req, leader) {
		r.forward(req, leader) // it is not known which way is blocked, so try both
	}
	if r.has(req) {
		r.readQuorum(req)
	}
}

// keepPledges holds a read at a reader until a revision is closed. Entries up to there may be stable without being in its log.
func (r *readPath) keepPledges(req *Request, pledged kv.Revision) {
	if r.replica.Closed(pledged) >= pledged {
		r.readLeased(req)
	} else {
		r.awaitClosing(closingWait{at: pledged, request: req, round: req.round, pledged: true})
	}
}

// readLeased reads at a reader. The read has passed the gate, at an instant after it arrived, so all that was stable
// then is in the log now. It is enough to apply the log up to the last entry on the keys, however long that takes.
func (r *readPath) readLeased(req *Request) {
	barrier := r.replica.Barrier(req.Footprint.All)
	if _, status := req.Message.Body.(*wire.StatusQuery); barrier == nil || status { // that waits only for its own record
		r.readCurrent(req)
		return
	}
	r.await(req, barrier.Position, func() { r.readCurrent(req) })

	// A leader knows which writes in flight are not yet stable, and need not wait for those. So asking it as well may
	// be quicker.
	leader := r.replica.Leader()
	_, leaderReads := r.replica.State().Plan.Reader(leader)
	quicker := !r.replica.Tail().LeaderWaitsFor(barrier) && r.node.Peers.RTT(leader) < r.replica.Remaining(barrier)
	first := req.Message.Hops == 0 && req.forwarded == nil
	if (quicker || req.retries > 0) && first && leaderReads && r.mayForward(req, leader) {
		r.forward(req, leader)
	}
}

// readCurrent ends a read's linearizable path: the applied state has every write to its keys that was acknowledged before.
func (r *readPath) readCurrent(req *Request) {
	// A frozen group's keys may already belong to its neighbour.
	if req.mayMissWrites() && r.owns(req) && !r.replica.State().Frozen() {
		req.freshTo = r.replica.State().Closed
		r.advance(req)
	}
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

// entryApplied serves the reads that have waited for an entry. They go before the next entry is applied, so that a
// stream of writes to a hot key cannot starve them.
func (r *readPath) entryApplied(e *replica.Entry) {
	r.counts.note(e)
	r.recent.note(r.replica.State(), e)
	r.recent.trim(r.node.Clock.Reading()-clock.Revisions(recentFor), r.node.Knobs.MaxRecent)
	for _, w := range r.passed(e.Position) {
		if !w.void() {
			w.request.Waited += r.node.Clock.Since(w.since)
			w.then()
		}
	}
	for resolve := range e.Resolves() {
		r.released(resolve.Request)
	}
	switch command := e.Command.(type) {
	case *group.Prepare:
		if command.Others != nil {
			r.released(command.ID())
		}
	case *group.Split: // it has replaced the records of the locks
		r.statuses = nil
		r.wakeReaders(keys.Set{r.replica.State().Span})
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

func (r *readPath) tick() {
	r.waits = slices.DeleteFunc(r.waits, logWait.void)
	r.unclosed = slices.DeleteFunc(r.unclosed, closingWait.void)
	r.forgetReleased()
}
