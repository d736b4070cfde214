package replica

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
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
	term  uint64 // to which the rest belongs
	tally stability.Tally
	news  bool // the tally has changed since it was last counted

	redundant   plan.Nodes // the replicas that hear from a majority well before they would from this one
	redundantIn *plan.Plan
	redundantAt clock.Instant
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
			if told = append(told, id); !d.redundantTo(leader).Has(id) {
				d.out.Send(id, d.node.Lanes.AckLane(id), &wire.DirectAck{Group: d.state.ID, Term: term, Index: index})
			}
		}
	}
}

// redundantTo returns the replicas to which this one's direct ack would bring no news, because a majority's acks get
// there first. Should one of those voters fail, they hear from the leader instead. The answer is cached.
func (d *directAcks) redundantTo(leader plan.NodeID) plan.Nodes {
	const (
		cacheFor = time.Second
		margin   = 10 * time.Millisecond // a voter is quicker only if its round trips are shorter by this much
	)

	p, n := d.state.Plan, d.node
	if d.redundantIn == p && n.Clock.Since(d.redundantAt) < cacheFor {
		return d.redundant
	}
	d.redundant, d.redundantIn, d.redundantAt = nil, p, n.Clock.Now()
	if _, reads := p.Reader(n.Self); reads {
		return nil // it is always waited for
	}
	for _, listener := range p.Replicas {
		way := func(by plan.NodeID) time.Duration {
			return n.Links.Distance(leader, by) + n.Links.Distance(by, listener)
		}
		quicker := func(id plan.NodeID) bool { return way(id)+margin < way(n.Self) && n.Peers.Health(id).Well() }
		if p.VoteQuorum().Met(quicker) {
			d.redundant = d.redundant.With(listener)
		}
	}
	return d.redundant
}

func (d *directAcks) receive(from plan.NodeID, m *wire.DirectAck) {
	if d.current(m.Term) && d.state.Plan.Replicas.Has(from) {
		d.tally.Add(from, m.Index)
		d.news = true
	}
}

// count learns of the newest direct entry that the tally proves stable. It must be of this term, and come before any
// change of plan or span. In any other case the leader's notice comes a little later.
func (d *directAcks) count() {
	if !d.news || d.term != d.Term() || d.tail.direct <= d.stable() {
		return
	}
	d.news = false
	upTo := d.tally.Held(d.state.Plan)
	if len(d.tail.reshapes) > 0 {
		upTo = min(upTo, d.tail.reshapes[0].Index-1)
	}
	for _, e := range slices.Backward(d.tail.between(d.stable(), upTo)) {
		if e.Direct != 0 && e.Term == d.term {
			d.learn(e.Position, e.Index)
			return
		}
	}
}
