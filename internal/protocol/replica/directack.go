package replica

import (
	"math"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/stability"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// directAcks lets the replica in a writer's site find out by itself that the write is stable.
//
// A write from another site takes four hops in plain Raft: to the leader, to the other replicas, back, and home. But
// stability follows from acknowledgements alone, and any replica can count them. So for a direct entry, the voters and
// readers also send theirs straight to the replica that is waiting. That takes three hops, or two if that replica's
// own acknowledgement completes the count.
//
// The leader is then no longer the first to know, so its reads wait for the entries in flight like any reader's, up to
// the last direct one. A group whose writes all come from the leader's site has no direct entries, and its leader's
// reads never wait.
type directAcks struct {
	*history
	term   uint64      // to which the rest belongs
	leader plan.NodeID // of that term, as of the last count
	tally  stability.Tally
	news   bool // the tally has changed since it was last counted

	cached standing
}

// A standing is how a replica's acknowledgements compare with the others' on their ways to each replica, the leader
// and itself included.
type standing struct {
	// redundantTo hear from a majority well before they would from it, and can do with its pledge if it reads. Should one of
	// those fail, they hear from the leader instead.
	redundantTo plan.Nodes
	// awaitedBy would find an entry stable later, if this replica's sync and acknowledgement were not urgent.
	awaitedBy plan.Nodes

	plan *plan.Plan
	at   clock.Instant
}

// current reports whether a term is the present one, and forgets what belongs to an earlier.
func (d *directAcks) current(term uint64) bool {
	if d.term != d.Term() {
		*d = directAcks{history: d.history, term: d.Term()}
	}
	return term == d.term
}

// acknowledge is called when this replica acknowledges a leader's log up to an index. It sends the same to the replicas
// that are waiting for direct entries among those.
func (d *directAcks) acknowledge(leader plan.NodeID, term, index uint64) {
	self, p := d.node.Self, d.state.Plan
	if !d.current(term) || index <= d.tally.Of(self) {
		return
	}
	since := d.tally.Of(self)
	d.tally.Add(self, index)
	d.news = true
	if _, reads := p.Reader(self); d.tail.direct <= since || !reads && !p.Voters.Has(self) {
		return
	}
	told := make(plan.Nodes, 0, 8)
	for _, e := range d.tail.between(since, index) {
		if id := e.Direct; id != 0 && id != self && !told.Has(id) {
			if told = append(told, id); !d.standing(leader).redundantTo.Has(id) {
				d.out.Send(id, d.node.Lanes.AckLane(id), &wire.DirectAck{Group: d.state.ID, Term: term, Index: index})
			}
		}
	}
}

// standing returns this replica's under the leader of the present term. The answer is cached.
func (d *directAcks) standing(leader plan.NodeID) *standing {
	// A way is the sum of two round trips, and so twice the time that it takes.
	const (
		cacheFor = time.Second
		margin   = 10 * time.Millisecond // a voter is quicker only if its way is shorter by this much
		slack    = 2*(env.SyncSlack+wire.RideWithin) + margin
	)

	p, n, s := d.state.Plan, d.node, &d.cached
	if d.current(d.Term()); s.plan == p && n.Clock.Since(s.at) < cacheFor {
		return s
	}
	*s = standing{redundantTo: s.redundantTo[:0], awaitedBy: s.awaitedBy[:0], plan: p, at: n.Clock.Now()}
	_, named := p.Reader(n.Self)
	for _, listener := range p.Replicas {
		way := func(by plan.NodeID) (time.Duration, bool) {
			return n.Links.Distance(leader, by) + n.Links.Distance(by, listener), n.Peers.Health(by).Well()
		}
		own, _ := way(n.Self)
		slowest := plan.Soonest(p.VoteQuorum(), way) // of those that are needed
		reads := named && d.pledgeWay(leader, n.Self, listener) >= max(own-margin, slowest)
		redundant := !reads && p.VoteQuorum().Met(func(id plan.NodeID) bool {
			other, well := way(id)
			return well && other+margin < own
		})
		if redundant {
			s.redundantTo = append(s.redundantTo, listener)
		}
		for _, reader := range p.Readers {
			if other, well := way(reader.Node); well {
				slowest = max(slowest, min(other, d.pledgeWay(leader, reader.Node, listener)))
			}
		}
		if needed := reads || listener == n.Self || p.Votes(n.Self) && !redundant; needed && own+slack > slowest {
			s.awaitedBy = append(s.awaitedBy, listener)
		}
	}
	return s
}

// pledgeWay estimates twice the time from the stamping of an entry until a reader's pledge covers it at a listener.
func (d *directAcks) pledgeWay(leader, reader, listener plan.NodeID) time.Duration {
	p, peer := d.state.Plan, listener // its trail here stands for those that only it can measure
	if listener == d.node.Self {
		peer = reader
	}
	if p.Pledged() && reader != leader && reader != listener {
		if trail, counts := d.node.Pledges.Trail(peer); counts {
			return 2 * (p.Goal.Timing.Ahead + trail - p.Reach(reader))
		}
	}
	return math.MaxInt64
}

func (d *directAcks) receive(from plan.NodeID, m *wire.DirectAck) {
	if d.current(m.Term) && d.state.Plan.Replicas.Has(from) {
		d.tally.Add(from, m.Index)
		d.news = true
	}
}

// count learns of the newest direct entry that the tally proves stable. It must be of this term, and come before any
// change of plan or span. In any other case the leader's notice comes a little later.
func (d *directAcks) count(leader plan.NodeID) {
	if !d.news || d.term != d.Term() || d.tail.direct <= d.stable() {
		return
	}
	d.news, d.leader = false, leader
	p, governed := d.state.Plan, d.tail.last()
	if len(d.tail.reshapes) > 0 {
		governed = d.tail.reshapes[0].Index - 1
	}
	upTo := min(d.tally.Held(p), governed)
	if p.Pledged() && p.Replicas.Has(leader) {
		upTo = d.stableByPledges(max(upTo, d.stable()), min(d.tally.Committed(p), governed), d, d.node.Self)
	}
	for _, e := range slices.Backward(d.tail.between(d.stable(), upTo)) {
		if e.Direct != 0 && e.Term == d.term {
			d.learn(e.Position, e.Index)
			return
		}
	}
}

// Acknowledged implements stability.Pledgers.
func (d *directAcks) Acknowledged(id plan.NodeID) uint64 { return d.tally.Of(id) }

// Excused implements stability.Pledgers. Only a leader excuses anybody.
func (d *directAcks) Excused(plan.Reader, *plan.Plan) bool { return false }

// Covers implements stability.Pledgers. The leader's pledges do not count, since its reads pass no gate, and an entry can
// leave it before its permit has the marks.
func (d *directAcks) Covers(reader plan.Reader) kv.Revision {
	if reader.Node == d.leader {
		return 0
	}
	return d.node.Pledges.Covers(reader)
}
