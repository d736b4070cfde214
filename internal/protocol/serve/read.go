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

// reads is the reads that are waiting for this copy.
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
func (d *Desk) readLatest(c *Call) {
	r := d.replica
	if r.Reads() {
		d.readLeased(c)
		return
	}
	servers, behind := r.Servers()
	server := d.node.Peers.Nearest(servers, func(id plan.NodeID) bool {
		return d.mayForward(c, id) && d.node.Peers.Well(id)
	})
	if server == 0 && behind { // even an ailing server is quicker than this copy's catching up
		server = d.node.Peers.Nearest(servers, func(id plan.NodeID) bool { return d.mayForward(c, id) })
	}
	switch {
	case server != 0 && c.retries == 0 && (c.Request.Hops < 2 || behind):
		d.forward(c, server)
	case c.retries > 0 && c.Request.Hops == 0 && d.mayForward(c, r.Leader()):
		d.forward(c, r.Leader()) // it is not known which way is blocked, so try both
		d.readQuorum(c)
	default:
		d.readQuorum(c)
	}
}

// readAround tries a quorum read too, once, for a read that is queued on the way to a reader or back.
// That moves no values, and a majority may answer without the slow way.
func (d *Desk) readAround(c *Call) {
	if _, behind := d.replica.Servers(); !behind && !c.asking() && d.node.Strain.MayRetry(0) {
		c.retries++
		d.readQuorum(c)
	}
}

func (d *Desk) wasReader(id plan.NodeID) bool {
	_, reads := d.replica.State().Plan.Reader(id)
	return reads
}

// readLeased reads at a reader. The lease was checked at an instant after the request arrived, so
// all that was stable then is in the log now, however long the rest takes.
func (d *Desk) readLeased(c *Call) {
	barrier := d.replica.Barrier(c.Footprint.All)
	if barrier == nil {
		d.evaluateLatest(c)
		return
	}
	d.await(c, barrier.Position, func() { d.evaluateLatest(c) })
	leader := d.replica.Leader()
	quicker := !d.replica.LeaderWaitsFor(barrier) && d.node.Peers.RTT(leader) < d.replica.Remaining(barrier)
	if (quicker || c.retries > 0) && c.Request.Hops == 0 && d.wasReader(leader) && d.mayForward(c, leader) {
		d.forward(c, leader) // it need not wait for writes in flight
	}
}

// A poll is one quorum read.
type poll struct {
	plan     *plan.Plan
	answered plan.Nodes
}

// readQuorum asks the voters what concerns the keys. Every stable entry is held by a majority of
// them, so once this copy has passed each answer of some majority, it has every such entry.
func (d *Desk) readQuorum(c *Call) {
	state := d.replica.State()
	p := &poll{plan: state.Plan}
	probe := wire.Request{Origin: c.Request.Origin, Body: &wire.Probe{Group: state.ID, Keys: c.Footprint.All}}
	asked := d.votersToAsk(c, state.Plan)
	if len(asked) < len(state.Plan.Voters) {
		c.relyOn = asked
	}
	for _, id := range asked {
		if id == d.node.Self {
			continue
		}
		c.ask(d.node.Out, id, probe, func(reply *wire.Reply) {
			if reply.Disposition == wire.Served {
				d.replica.Learn(reply.Applied)
				d.await(c, reply.Newest, func() { d.countAnswer(c, p, id) })
			} else if c.forwarded == 0 {
				d.retrySoon(c)
			}
		})
	}
	if asked.Has(d.node.Self) && d.replica.Trusted() {
		d.await(c, d.replica.Probe(c.Footprint.All), func() { d.countAnswer(c, p, d.node.Self) })
	}
}

// votersToAsk returns the nearest majority, or all the voters if there is any doubt about it.
func (d *Desk) votersToAsk(c *Call, p *plan.Plan) plan.Nodes {
	var nearest plan.Nodes
	for len(nearest) < p.Voters.Majority() {
		id := d.node.Peers.Nearest(p.Voters, func(id plan.NodeID) bool {
			able := id != d.node.Self || d.replica.Trusted()
			return able && !nearest.Has(id) && d.node.Peers.Fresh(id) && d.node.Peers.Well(id)
		})
		if id == 0 || c.retries > 0 || len(p.Outgoing) > 0 {
			return plan.NewNodes(slices.Concat(p.Voters, p.Outgoing)...)
		}
		nearest = nearest.With(id)
	}
	return nearest
}

func (d *Desk) countAnswer(c *Call, p *poll, from plan.NodeID) {
	now := d.replica.State().Plan
	// The end of a joint configuration leaves only voters of whom a majority was asked.
	sameOutgoing := len(now.Outgoing) == 0 || slices.Equal(now.Outgoing, p.plan.Outgoing)
	if !slices.Equal(now.Voters, p.plan.Voters) || !sameOutgoing {
		d.start(c) // later entries may be held by none of those who were asked
		return
	}
	wasQuorum := p.quorum()
	p.answered = p.answered.With(from)
	if !wasQuorum && p.quorum() {
		d.evaluateLatest(c)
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

// await calls then once this copy has passed a position, unless the call is started again first.
func (d *Desk) await(c *Call, position group.Position, then func()) {
	if c.desk != d {
		return
	}
	if d.replica.State().Applied.Passed(position) {
		then()
		return
	}
	behind := d.reads.behind
	i := sort.Search(len(behind), func(i int) bool { return behind[i].position.Index > position.Index })
	d.reads.behind = slices.Insert(behind, i, awaiting{d.waiter(c), position, then})
}

// readsApplied serves reads between one entry and the next, so that a hot key cannot starve them.
func (d *Desk) readsApplied(e *replica.Entry) {
	if resolve, ok := e.Command.(*group.Resolve); ok && resolve.Revision != 0 {
		d.reads.commits[d.reads.committed%len(d.reads.commits)] = resolve
		d.reads.committed++
	}
	var due []awaiting
	if e.Term != d.reads.term {
		d.reads.term = e.Term
		d.reads.behind = slices.DeleteFunc(d.reads.behind, func(a awaiting) bool {
			if e.Passed(a.position) {
				due = append(due, a)
			}
			return e.Passed(a.position)
		})
	}
	for len(d.reads.behind) > 0 && e.Passed(d.reads.behind[0].position) {
		due = append(due, d.reads.behind[0])
		d.reads.behind = d.reads.behind[1:]
	}
	for _, a := range due {
		if !a.void() {
			a.Held += d.node.Clock.Since(a.since)
			a.then()
		}
	}
}

// resume carries on with a call that has waited for a lock.
func (d *Desk) resume(c *Call) {
	d.writes.unpark(c, d.node.Clock.Now())
	switch c.Request.Body.(type) {
	case *wire.Read:
		d.evaluateLatest(c)
	default:
		d.start(c)
	}
}

// evaluateLatest answers from the applied state, which the caller has found to be current.
func (d *Desk) evaluateLatest(c *Call) {
	state := d.replica.State()
	if !d.holds(c) || state.Frozen() { // a frozen group's keys may already belong to its neighbour
		return
	}
	set, wait := c.Footprint.All, d.node.Knobs.LockWait
	switch body := c.Request.Body.(type) {
	case *wire.Read:
		switch oneKey := len(set) == 1 && set[0].IsPoint() && c.Request.Width <= 1; {
		case len(state.LocksAgainst(c.Footprint)) == 0:
			d.readApplied(c, body.Txn)
		case d.isStuck(c):
			d.finish(c, wire.Reply{Failure: kv.Locked})
		case d.meetsStaleLock(c): // the coordinator could not find out how it was voted on either
			d.writes.park(c, d.node.Clock.Now())
		case oneKey && c.Held < wait && !body.Firsthand: // many keys might never all be free at once
			d.writes.park(c, d.node.Clock.Now())
			c.retryAt = min(c.retryAt, d.node.Clock.Now().Add(wait-c.Held))
		default:
			d.finish(c, d.survey(c, group.Refused))
		}
	case *wire.Confirm:
		d.confirm(c, body)
	case *wire.Canvass:
		d.canvass(c, body)
	}
}

// survey returns a reply that says how the keys stand: at which floor, and under which locks.
func (d *Desk) survey(c *Call, verdict group.Status) wire.Reply {
	state, reply := d.replica.State(), status(verdict)
	reply.Leader, reply.Unproven = d.replica.Leader(), c.unproven
	if isFirsthand(c.Request.Body) {
		reply.Coming = d.coming(c.Footprint.All)
	}
	locks := state.LocksAgainst(c.Footprint)
	slices.SortFunc(locks, compareVotes)
	locks = slices.Compact(locks)
	if len(locks) > d.node.Knobs.MaxListedLocks {
		return reply
	}
	reply.Floor, reply.Outcome.Revision = state.Revision, d.replica.Header(c.Footprint.All)
	for _, v := range locks {
		reply.Locks = append(reply.Locks, wire.Lock{
			Request: v.Request, Revision: v.Revision, Keys: v.Keys, Writes: v.Writes(), Everywhere: v.Everywhere,
		})
	}
	if verdict == group.Refused {
		reply.Commits = d.reads.commitsOn(c.Footprint.All)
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

// canvass gives the vote on a request. One that only reads here holds up no reader, so it may be
// stable and still in the tail.
func (d *Desk) canvass(c *Call, body *wire.Canvass) {
	vote, known := d.replica.State().Canvass(body.Request, body.Keys)
	if known && vote.Status == 0 {
		for e := range d.replica.InFlight(body.Request) {
			if !d.replica.Unrevealed(e) {
				d.await(c, e.Position, func() { d.evaluateLatest(c) })
				return
			}
		}
	}
	if !known {
		d.finish(c, wire.Reply{Failure: kv.Compacted})
		return
	}
	d.finish(c, wire.Reply{Outcome: vote, Unproven: c.unproven})
}

// readPast reads at a revision. That needs no lease, only a state in which nothing at or below the
// revision can change any more.
func (d *Desk) readPast(c *Call) {
	state := d.replica.State()
	var at kv.Revision
	var own group.RequestID
	var work func(Store) (wire.Reply, error)
	switch body := c.Request.Body.(type) {
	case *wire.Recount:
		at, work = body.At, read(body.Txn, body.At, body.At)
		if at < state.Compacted {
			d.finish(c, wire.Reply{Failure: kv.Compacted})
			return
		}
	case *wire.Replay:
		at, own, work = body.Outcome.Revision-1, body.Request, replay(body, c.outgrown)
	}
	inTheWay := func(lock *group.Vote) bool { return lock.Revision <= at && lock.Request != own }
	switch {
	case at < state.Horizon:
		d.readElsewhere(c, at)
	case slices.ContainsFunc(state.LocksAgainst(c.Footprint), inTheWay):
		if own == (group.RequestID{}) && d.isStuck(c) {
			d.finish(c, wire.Reply{Failure: kv.Locked})
			return
		}
		d.writes.park(c, d.node.Clock.Now())
		if c.retries > 0 {
			d.forwardToLeader(c)
		}
	case at > state.Revision && !state.LockedBy(own, c.Footprint.All):
		d.raiseFloor(c, at)
	default:
		d.evaluate(c, work)
	}
}

// raiseFloor has all later writes take revisions above at, and then starts the call again.
func (d *Desk) raiseFloor(c *Call, at kv.Revision) {
	r, reads := d.replica, &d.reads
	if !r.Leads() {
		d.forwardToLeader(c)
		return
	}
	if r.State().Frozen() {
		return
	}
	if reads.advancing.Term != r.Term() || reads.advancingTo < at || r.State().Applied.Passed(reads.advancing) {
		// Going as far as the clock allows spares the next readers the same wait.
		reads.advancingTo = max(at, d.node.Clock.Newest())
		reads.advancing = r.Propose(&group.Advance{Revision: reads.advancingTo}, kv.Footprint{})
	}
	d.await(c, reads.advancing, func() { d.start(c) })
}
