package replica

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A leader whose site has a thin uplink sends each entry only to the followers that its writes wait for. For the
// others it names the entries to a relay, one of those followers, which makes the appends out of its own log. The
// others answer the leader, which keeps its usual record of them and mends any loss.
//
// So a relay speaks in the leader's name. That is safe because it can say only what the leader itself might have
// said, and because the receiver checks the leader as it would have:
//
//   - The order names the last entry by index and term. A log that has that entry is the leader's up to there, by
//     Raft's log matching, and the relay checks that each time that it sends. The term and the commit index are
//     the order's own. The append is therefore one that the leader could have sent when it gave the order, and
//     Raft allows any message to be late.
//   - A packet is ignored if it comes from a removed node, or from a boot on a disk that has been rolled back. A
//     relayed append names the leader's boot, and is ignored unless the receiver has itself admitted a packet of
//     that very boot, and none of a later one. That is stricter. The relay's own packet is checked as usual.
//   - Nothing counts on the relay. It acknowledges nothing for others and keeps nothing on disk, and leases and
//     liveness go by heartbeats alone.

// directFor is how long a follower is fed directly after its relay has got nothing through.
const directFor = 10 * time.Second

// chooseRelay returns the follower that should pass entries on to f if f can wait for that, or zero.
func (r *Replica) chooseRelay(f *follower) (best plan.NodeID) {
	n := r.node
	if !n.Links.ThinUplink(n.Self) || n.Clock.Now() < f.directUntil {
		return 0
	}
	members := n.Peers.Membership()
	remote := func(id plan.NodeID) bool { return members.SiteOf(id) != members.SiteOf(n.Self) }
	way := func(by plan.NodeID) time.Duration { return n.Peers.RTT(by) + n.Links.Distance(by, f.id) }
	for _, by := range r.lead.followers {
		switch {
		case by == f || !remote(f.id) || !remote(by.id) || n.Links.ThinUplink(by.id):
		case r.mayBeRelayed(by) || by.route != direct || !by.proven || !r.usable(by):
		case by.id == f.relay:
			return by.id // a change would cost a round trip
		case best == 0 || way(by.id) < way(best):
			best = by.id
		}
	}
	return best
}

// mayBeRelayed reports whether no write waits for a follower.
func (r *Replica) mayBeRelayed(f *follower) bool { return !r.hasRole(f) || r.laneTo(f) == wire.Bulk }

// tripTo returns how long it takes to send a follower an entry and hear that it has it.
func (r *Replica) tripTo(f *follower) time.Duration {
	rtt := r.node.Peers.RTT(f.id)
	if f.via == 0 {
		return rtt
	}
	return max(rtt, (r.node.Peers.RTT(f.via)+r.node.Links.Distance(f.via, f.id)+rtt)/2)
}

// order has a follower's relay send it the entries from after to last, or an empty append if there are none. The
// order follows those entries down the relay's own lane.
func (r *Replica) order(f *follower, after, last uint64) {
	r.out.Send(f.via, wire.Log, &wire.Relay{
		Group: r.state.ID, To: f.id, Lane: f.lane, Nonce: r.node.Peers.Boot().Nonce,
		Term: r.lead.term, Commit: r.log.Header().Commit, After: after, Last: r.log.At(last),
	})
}

// A delivery is what a relay has yet to send to one replica. Its After rises as it does.
type delivery struct {
	wire.Relay
	leader  plan.NodeID
	asks    bool // an empty append is to follow the entries
	waiting bool // for its turn on the lane
}

// receiveOrder adds an order to the delivery that it follows on from, and otherwise replaces that.
func (r *Replica) receiveOrder(leader plan.NodeID, m *wire.Relay) {
	next := &delivery{Relay: *m, leader: leader, asks: m.After == m.Last.Index}
	i := slices.IndexFunc(r.deliveries, func(d *delivery) bool { return d.To == m.To })
	if i < 0 {
		r.deliveries = append(r.deliveries, next)
		return
	}
	d := r.deliveries[i]
	if d.Lane != m.Lane {
		r.deliveries[i] = next
		return
	}
	if d.Term == m.Term && d.Last.Index == m.After {
		next.After, next.asks = d.After, next.asks || d.asks
	}
	next.waiting = d.waiting
	*d = *next
}

// passOn moves the deliveries along, and drops those that are done or cannot be.
func (r *Replica) passOn() {
	r.deliveries = slices.DeleteFunc(r.deliveries, func(d *delivery) bool { return !d.waiting && r.deliver(d) })
}

// deliver sends as much of a delivery as there is room for, and reports whether it is over.
func (r *Replica) deliver(d *delivery) bool {
	out := r.node.Lanes
	known := r.log.At(d.Last.Index) == d.Last && d.After >= r.log.Base().Index && r.Newest().Replicas.Has(d.To)
	if !known || d.Term != r.Term() || d.To == r.node.Self || r.node.Peers.Suspect(d.To) {
		return true // the leader will ask again, and in the end do without this relay
	}
	relayed := func() *wire.Relayed {
		return &wire.Relayed{Leader: d.leader, Nonce: d.Nonce, Append: *r.appendAfter(d.After, d.Term, d.Commit)}
	}
	for d.After < d.Last.Index {
		if !r.out.HasRoom(out, d.To, d.Lane) {
			d.waiting = true
			r.out.AwaitRoom(d.To, d.Lane)
			return false
		}
		m := relayed()
		m.Append.Entries = r.entries(d.After, d.Last.Index, out.Share(d.To, d.Lane)/2)
		r.out.SendPaced(d.To, d.Lane, m, sizeOf(m.Append.Entries))
		d.After += uint64(len(m.Append.Entries))
	}
	if d.asks {
		d.asks = false
		r.out.Send(d.To, d.Lane, relayed())
	}
	return true
}
