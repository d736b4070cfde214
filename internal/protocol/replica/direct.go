package replica

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A write from another site takes four hops in plain Raft: to the leader, to the other replicas, back,
// and home. But stability follows from acknowledgements alone, and any replica can count them. So for
// a direct entry, the voters and readers also send theirs straight to the replica that is waiting, which takes three
// hops, or two if that replica's own acknowledgement completes the count.
//
// The leader is then no longer the first to know, so its reads wait for the entries in flight like
// any reader's, up to the last direct one. A group whose writes all come from the leader's site has
// no direct entries, and its leader's reads never wait.

// directAcks is what a replica has told and heard of acknowledgements in one term.
type directAcks struct {
	term  uint64
	told  uint64      // this replica has durably acknowledged the log up to here
	heard []directAck // at most one for each replica
	news  bool        // something has been told or heard since the last count

	outrun   plan.Nodes // the replicas that hear from a majority well before they would from this one
	outrunIn *plan.Plan
	outrunAt clock.Instant
}

type directAck struct {
	from  plan.NodeID
	index uint64
}

func (r *Replica) directAcksNow() *directAcks {
	if r.directAcks.term != r.Term() {
		r.directAcks = directAcks{term: r.Term()}
	}
	return &r.directAcks
}

// sendDirectAck follows this replica's acknowledgement, now durable, of the log of the leader of a term.
func (r *Replica) sendDirectAck(term, index uint64) {
	e, p := r.directAcksNow(), r.state.Plan
	if term != e.term || index <= e.told {
		return
	}
	since := e.told
	e.told, e.news = index, true
	if _, reads := p.Reader(r.node.Self); r.tail.direct <= since || !(reads || p.Voters.Has(r.node.Self)) {
		return
	}
	listeners := make(plan.Nodes, 0, 8)
	for _, entry := range r.tail.between(since, index) {
		if entry.Direct != 0 && !listeners.Has(entry.Direct) {
			listeners = append(listeners, entry.Direct)
		}
	}
	message := &wire.DirectAck{Group: r.state.ID, Term: term, Index: index}
	for _, id := range listeners {
		if id != r.node.Self && !r.outrun().Has(id) {
			r.out.Send(id, r.node.Lanes.AckLane(id), message)
		}
	}
}

// outrun returns the replicas to which this one's direct ack would bring no news. Should a quicker voter
// fail, they hear from the leader instead.
func (r *Replica) outrun() plan.Nodes {
	const lasts, margin = time.Second, 10 * time.Millisecond // of a round trip

	e, p, n := &r.directAcks, r.state.Plan, r.node
	if e.outrunIn == p && n.Clock.Since(e.outrunAt) < lasts {
		return e.outrun
	}
	e.outrun, e.outrunIn, e.outrunAt = nil, p, n.Clock.Now()
	if _, reads := p.Reader(n.Self); reads {
		return nil // it is always waited for
	}
	for _, listener := range p.Replicas {
		way := func(by plan.NodeID) time.Duration {
			return n.Links.Distance(r.Leader(), by) + n.Links.Distance(by, listener)
		}
		quicker := 0
		for _, id := range p.Voters {
			if way(id)+margin < way(n.Self) && n.Peers.Health(id).Well() {
				quicker++
			}
		}
		if quicker >= p.Voters.Majority() {
			e.outrun = e.outrun.With(listener)
		}
	}
	return e.outrun
}

func (r *Replica) receiveDirectAck(from plan.NodeID, m *wire.DirectAck) {
	e := r.directAcksNow()
	if m.Term != e.term || !r.state.Plan.Replicas.Has(from) {
		return
	}
	e.news = true
	if i := slices.IndexFunc(e.heard, func(h directAck) bool { return h.from == from }); i >= 0 {
		e.heard[i].index = max(e.heard[i].index, m.Index)
	} else {
		e.heard = append(e.heard, directAck{from, m.Index})
	}
}

func (r *Replica) directlyAcked(id plan.NodeID) uint64 {
	if id == r.node.Self {
		return r.directAcks.told
	}
	for _, h := range r.directAcks.heard {
		if h.from == id {
			return h.index
		}
	}
	return 0
}

// countDirectAcks finds the newest direct entry that the direct acks prove stable. It takes only the plain
// case: an entry of this term, under the applied plan, with no change of voters under way and no
// reader excused. In any other, the leader's notice comes a little later.
func (r *Replica) countDirectAcks() {
	e, p, stable := r.directAcksNow(), r.state.Plan, r.log.Header().Stable
	if !e.news || r.lead != nil || r.tail.direct <= stable || len(p.Outgoing) > 0 {
		return
	}
	e.news = false
	indexes := make([]uint64, 0, 8)
	for _, id := range p.Voters {
		indexes = append(indexes, r.directlyAcked(id))
	}
	slices.Sort(indexes)
	upTo := indexes[len(indexes)-p.Voters.Majority()]
	for _, reader := range p.Readers {
		upTo = min(upTo, r.directlyAcked(reader.Node))
	}
	if len(r.tail.reshapes) > 0 {
		upTo = min(upTo, r.tail.reshapes[0].Index-1)
	}
	for _, entry := range slices.Backward(r.tail.between(stable, upTo)) {
		if entry.Direct != 0 && entry.Term == e.term {
			r.learn(entry.Position, entry.Index)
			return
		}
	}
}

// learn takes in the facts that one entry is committed, and that the log is stable up to an index.
func (r *Replica) learn(committed group.Position, stable uint64) {
	r.setStable(stable)
	r.vouch(committed)
	if committed.Index > r.heard.Index {
		r.heard = committed
	}
}

// LeaderWaitsFor reports whether the leader's reads, too, are held up by an entry of the tail.
func (r *Replica) LeaderWaitsFor(e *Entry) bool { return e.Index <= r.tail.direct }
