package serve

import (
	"slices"
	"sort"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// reads is the reads that are waiting for this replica.
type reads struct {
	behind      []awaiting // for an entry; in order of index
	term        uint64     // of the last entry applied
	advancing   group.Position
	advancingTo kv.Revision
	commits     [16]*group.Resolve // the latest, in a ring
	committed   int
}

type awaiting struct {
	waiter
	position group.Position
	then     func()
}

func (r *reads) sweep() {
	r.behind = slices.DeleteFunc(r.behind, awaiting.void)
}

// readLatest finds the way to a state that includes every write acknowledged before now.
func (h *Handler) readLatest(req *Request) {
	r := h.replica
	if r.Reads() {
		h.readLeased(req)
		return
	}
	servers, behind := r.Servers()
	server := h.node.Peers.Nearest(servers, func(id plan.NodeID) bool {
		return h.mayForward(req, id) && h.node.Peers.Well(id)
	})
	if server == 0 && behind { // even a degraded server is quicker than this replica's catching up
		server = h.node.Peers.Nearest(servers, func(id plan.NodeID) bool { return h.mayForward(req, id) })
	}
	switch {
	case server != 0 && req.retries == 0 && (req.Message.Hops < 2 || behind):
		h.forward(req, server)
	case req.retries > 0 && req.Message.Hops == 0 && h.mayForward(req, r.Leader()):
		h.forward(req, r.Leader()) // it is not known which way is blocked, so try both
		h.readQuorum(req)
	default:
		h.readQuorum(req)
	}
}

// readAround tries a quorum read too, once, for a read that is queued on the way to a reader or back.
// That moves no values, and a majority may answer without the slow way.
func (h *Handler) readAround(req *Request) {
	if _, behind := h.replica.Servers(); !behind && !req.asking() && h.node.Admission.MayRetry(0) {
		req.retries++
		h.readQuorum(req)
	}
}

func (h *Handler) wasReader(id plan.NodeID) bool {
	_, reads := h.replica.State().Plan.Reader(id)
	return reads
}

// readLeased reads at a reader. The lease was checked at an instant after the request arrived, so
// all that was stable then is in the log now, however long the rest takes.
func (h *Handler) readLeased(req *Request) {
	barrier := h.replica.Barrier(req.Footprint.All)
	if barrier == nil {
		h.evaluateLatest(req)
		return
	}
	h.await(req, barrier.Position, func() { h.evaluateLatest(req) })
	leader := h.replica.Leader()
	quicker := !h.replica.LeaderWaitsFor(barrier) && h.node.Peers.RTT(leader) < h.replica.Remaining(barrier)
	if (quicker || req.retries > 0) && req.Message.Hops == 0 && h.wasReader(leader) && h.mayForward(req, leader) {
		h.forward(req, leader) // it need not wait for writes in flight
	}
}

// A poll is one quorum read.
type poll struct {
	plan     *plan.Plan
	answered plan.Nodes
}

// readQuorum asks the voters what concerns the keys. Every stable entry is held by a majority of
// them, so once this replica has passed each answer of some majority, it has every such entry.
func (h *Handler) readQuorum(req *Request) {
	state := h.replica.State()
	p := &poll{plan: state.Plan}
	probe := wire.Request{Origin: req.Message.Origin, Body: &wire.Probe{Group: state.ID, Keys: req.Footprint.All}}
	asked := h.votersToAsk(req, state.Plan)
	if len(asked) < len(state.Plan.Voters) {
		req.relyOn = asked
	}
	for _, id := range asked {
		if id == h.node.Self {
			continue
		}
		req.ask(h.node.Out, id, probe, func(reply *wire.Reply) {
			if reply.Disposition == wire.Served {
				h.replica.Learn(reply.Applied)
				h.env.Schedule()
				h.await(req, reply.Newest, func() { h.countAnswer(req, p, id) })
			} else if req.forwarded == 0 {
				h.retrySoon(req)
			}
		})
	}
	if asked.Has(h.node.Self) && h.replica.Trusted() {
		h.await(req, h.replica.Probe(req.Footprint.All), func() { h.countAnswer(req, p, h.node.Self) })
	}
}

// votersToAsk returns the nearest majority, or all the voters if there is any doubt about it.
func (h *Handler) votersToAsk(req *Request, p *plan.Plan) plan.Nodes {
	var nearest plan.Nodes
	for len(nearest) < p.Voters.Majority() {
		id := h.node.Peers.Nearest(p.Voters, func(id plan.NodeID) bool {
			able := id != h.node.Self || h.replica.Trusted()
			return able && !nearest.Has(id) && h.node.Peers.Fresh(id) && h.node.Peers.Well(id)
		})
		if id == 0 || req.retries > 0 || len(p.Outgoing) > 0 {
			return plan.NewNodes(slices.Concat(p.Voters, p.Outgoing)...)
		}
		nearest = nearest.With(id)
	}
	return nearest
}

func (h *Handler) countAnswer(req *Request, p *poll, from plan.NodeID) {
	now := h.replica.State().Plan
	// The end of a joint configuration leaves only voters of whom a majority was asked.
	sameOutgoing := len(now.Outgoing) == 0 || slices.Equal(now.Outgoing, p.plan.Outgoing)
	if !slices.Equal(now.Voters, p.plan.Voters) || !sameOutgoing {
		h.start(req) // later entries may be held by none of those who were asked
		return
	}
	wasQuorum := p.quorum()
	p.answered = p.answered.With(from)
	if !wasQuorum && p.quorum() {
		h.evaluateLatest(req)
	}
}

func (p *poll) quorum() bool {
	for _, voters := range []plan.Nodes{p.plan.Voters, p.plan.Outgoing} {
		count := 0
		for _, id := range p.answered {
			if voters.Has(id) {
				count++
			}
		}
		if len(voters) > 0 && count < voters.Majority() {
			return false
		}
	}
	return true
}

// await calls then once this replica has passed a position, unless the request is started again first.
func (h *Handler) await(req *Request, position group.Position, then func()) {
	if req.handler != h {
		return
	}
	if h.replica.State().Applied.Passed(position) {
		then()
		return
	}
	behind := h.reads.behind
	i := sort.Search(len(behind), func(i int) bool { return behind[i].position.Index > position.Index })
	h.reads.behind = slices.Insert(behind, i, awaiting{h.waiter(req), position, then})
}

// readsApplied serves reads between one entry and the next, so that a hot key cannot starve them.
func (h *Handler) readsApplied(e *replica.Entry) {
	if resolve, ok := e.Command.(*group.Resolve); ok && resolve.Revision != 0 {
		h.reads.commits[h.reads.committed%len(h.reads.commits)] = resolve
		h.reads.committed++
	}
	var due []awaiting
	if e.Term != h.reads.term {
		h.reads.term = e.Term
		h.reads.behind = slices.DeleteFunc(h.reads.behind, func(a awaiting) bool {
			if e.Passed(a.position) {
				due = append(due, a)
			}
			return e.Passed(a.position)
		})
	}
	for len(h.reads.behind) > 0 && e.Passed(h.reads.behind[0].position) {
		due = append(due, h.reads.behind[0])
		h.reads.behind = h.reads.behind[1:]
	}
	for _, a := range due {
		if !a.void() {
			a.Held += h.node.Clock.Since(a.since)
			a.then()
		}
	}
}

// resume carries on with a request that has waited for a lock.
func (h *Handler) resume(req *Request) {
	h.writes.unpark(req, h.node.Clock.Now())
	switch req.Message.Body.(type) {
	case *wire.Read:
		h.evaluateLatest(req)
	default:
		h.start(req)
	}
}

// evaluateLatest answers from the applied state, which the caller has found to be current.
func (h *Handler) evaluateLatest(req *Request) {
	state := h.replica.State()
	if !h.holds(req) || state.Frozen() { // a frozen group's keys may already belong to its neighbour
		return
	}
	set, wait := req.Footprint.All, h.node.Knobs.LockWait
	switch body := req.Message.Body.(type) {
	case *wire.Read:
		switch oneKey := len(set) == 1 && set[0].IsPoint() && req.Message.Width <= 1; {
		case len(state.LocksAgainst(req.Footprint)) == 0:
			h.readApplied(req, body.Txn)
		case h.isStuck(req):
			h.finish(req, wire.Reply{Failure: kv.Locked})
		case h.meetsStaleLock(req): // the coordinator could not find out how it was voted on either
			h.writes.park(req, h.node.Clock.Now())
		case oneKey && req.Held < wait && !body.Firsthand: // many keys might never all be free at once
			h.writes.park(req, h.node.Clock.Now())
			req.retryAt = min(req.retryAt, h.node.Clock.Now().Add(wait-req.Held))
		default:
			h.finish(req, h.survey(req, group.Refused))
		}
	case *wire.Confirm:
		h.confirm(req, body)
	case *wire.StatusQuery:
		h.queryStatus(req, body)
	}
}

// survey returns a reply that says how the keys stand: at which closed revision, and under which locks.
func (h *Handler) survey(req *Request, verdict group.Status) wire.Reply {
	state, reply := h.replica.State(), status(verdict)
	reply.Leader, reply.Unproven = h.replica.Leader(), req.unproven
	if isFirsthand(req.Message.Body) {
		reply.Coming = h.coming(req.Footprint.All)
	}
	locks := state.LocksAgainst(req.Footprint)
	slices.SortFunc(locks, compareRecords)
	locks = slices.Compact(locks)
	if len(locks) > h.node.Knobs.MaxListedLocks {
		return reply
	}
	reply.Closed, reply.Outcome.Revision = state.Closed, h.replica.Header(req.Footprint.All)
	for _, v := range locks {
		reply.Locks = append(reply.Locks, wire.Lock{
			Request: v.Request, Revision: v.Revision, Keys: v.Keys, Writes: v.Writes(), Everywhere: v.Everywhere,
		})
	}
	if verdict == group.Refused {
		reply.Commits = h.reads.commitsOn(req.Footprint.All)
	}
	return reply
}

// commitsOn spares a read the round in which it would ask about locks that other groups still hold.
func (r *reads) commitsOn(set keys.Set) (commits []wire.Commit) {
	for _, resolve := range r.commits {
		if resolve != nil && set.Overlaps(resolve.Keys) {
			commits = append(commits, wire.Commit{Request: resolve.Request, Revision: resolve.Revision})
		}
	}
	return commits
}

// queryStatus gives the prepare record on a request. One that only reads here holds up no reader, so it may be
// stable and still in the tail.
func (h *Handler) queryStatus(req *Request, body *wire.StatusQuery) {
	record, known := h.replica.State().QueryStatus(body.Request, body.Keys)
	if known && record.Status == 0 {
		for e := range h.replica.InFlight(body.Request) {
			if !h.replica.Unrevealed(e) {
				h.await(req, e.Position, func() { h.evaluateLatest(req) })
				return
			}
		}
	}
	if !known {
		h.finish(req, wire.Reply{Failure: kv.Compacted})
		return
	}
	h.finish(req, wire.Reply{Outcome: record, Unproven: req.unproven})
}

// readPast reads at a revision. That needs no lease, only a state in which nothing at or below the
// revision can change any more.
func (h *Handler) readPast(req *Request) {
	state := h.replica.State()
	var at kv.Revision
	var own group.RequestID
	var work func(Store) (wire.Reply, error)
	switch body := req.Message.Body.(type) {
	case *wire.Recount:
		at, work = body.At, read(body.Txn, body.At, body.At)
		if at < state.Compacted {
			h.finish(req, wire.Reply{Failure: kv.Compacted})
			return
		}
	case *wire.Replay:
		at, own, work = body.Outcome.Revision-1, body.Request, replay(body, req.outgrown)
	}
	inTheWay := func(lock *group.PrepareRecord) bool { return lock.Revision <= at && lock.Request != own }
	switch {
	case !state.Readable(at):
		h.readElsewhere(req, at)
	case slices.ContainsFunc(state.LocksAgainst(req.Footprint), inTheWay):
		if own == (group.RequestID{}) && h.isStuck(req) {
			h.finish(req, wire.Reply{Failure: kv.Locked})
			return
		}
		h.writes.park(req, h.node.Clock.Now())
		if req.retries > 0 {
			h.forwardToLeader(req)
		}
	case at > state.Closed && !state.LockedBy(own, req.Footprint.All):
		h.closeRevision(req, at)
	default:
		h.evaluate(req, work)
	}
}

// closeRevision has all later writes take revisions above at, and then starts the request again.
func (h *Handler) closeRevision(req *Request, at kv.Revision) {
	r, reads := h.replica, &h.reads
	if !r.Leads() {
		h.forwardToLeader(req)
		return
	}
	if r.State().Frozen() {
		return
	}
	if reads.advancing.Term != r.Term() || reads.advancingTo < at || r.State().Applied.Passed(reads.advancing) {
		// Going as far as the clock allows spares the next readers the same wait.
		reads.advancingTo = max(at, h.node.Clock.Newest())
		reads.advancing = r.Propose(&group.Advance{Revision: reads.advancingTo}, kv.Footprint{})
		h.env.Schedule()
	}
	h.await(req, reads.advancing, func() { h.start(req) })
}
