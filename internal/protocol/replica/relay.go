package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A far standby often has a neighbour that has just been sent the same entries. The leader then only
// names them to that relay, which makes the append out of its own log, so they cross the ocean once.
// A log that has the last of them is the leader's up to there, so the standby gets the very append
// that the leader would have sent. It answers the leader, which mends any loss itself.

const (
	// The way through a relay may be this much longer, as a round trip.
	maxDetour = 15 * time.Millisecond
	// A relay may be this much later than its round trip explains.
	maxRelayLag = 100 * time.Millisecond
	// After any trouble, a standby is fed directly for this long.
	directFor = 3 * time.Second
)

// relayFor returns the copy that should pass entries on to f, or nil.
func (r *Replica) relayFor(f *follower) *follower {
	n, p, now := r.node, r.state.Plan, r.node.Clock.Now()
	if _, reads := p.Reader(f.id); reads || p.Votes(f.id) || !f.proven || now < f.directUntil {
		return nil
	}
	if now >= f.relayUntil {
		f.relay, f.relayUntil = r.neighbourOf(f), now.Add(time.Second)
	}
	by := f.relay
	if by == nil {
		return nil
	}
	late := by.lag.at(now) - n.Peers.RTT(by.id)
	if !by.proven || by.missing || by.probing || late > maxRelayLag || !n.Peers.Fresh(by.id) || !n.Peers.Well(by.id) {
		f.directUntil = now.Add(directFor)
		return nil
	}
	return by
}

// neighbourOf returns a copy that is on the way to f, and nearer to f than to this leader.
func (r *Replica) neighbourOf(f *follower) *follower {
	n := r.node
	direct := n.Distance(n.Self, f.id)
	for _, by := range r.lead.followers {
		there, on := n.Distance(n.Self, by.id), n.Distance(by.id, f.id)
		onTheWay := there < direct && on < there && there+on <= direct+maxDetour
		if onTheWay && on > 0 && by.relay == nil && r.state.Plan.Copies.Has(by.id) {
			return by
		}
	}
	return nil
}

// sendByRelay has an append passed on, and reports whether it could.
func (r *Replica) sendByRelay(f *follower, m *wire.Raft) bool {
	by := r.relayFor(f)
	if by == nil || len(m.Entries) == 0 {
		return false
	}
	last := m.Entries[len(m.Entries)-1]
	if by.sent < last.GetIndex() {
		r.sendHeld(by)
	}
	if by.sent < last.GetIndex() {
		return false
	}
	relay := &wire.Relay{Group: m.Group, To: f.id, Term: m.Term, After: m.Index, Commit: m.Commit}
	relay.Last.Term, relay.Last.Index = last.GetTerm(), last.GetIndex()
	r.node.Out.Send(by.id, r.laneTo(by), relay) // behind the entries
	return true
}

// relay passes entries on for a leader, if this log has them.
func (r *Replica) relay(leader plan.NodeID, m *wire.Relay) {
	r.carryOut()
	if m.After < r.log.Base().Index || r.log.At(m.Last.Index) != m.Last {
		return
	}
	entries, err := r.log.Entries(m.After+1, m.Last.Index+1, math.MaxUint64)
	if err != nil || r.node.Out.Queued(m.To, wire.Log) > laneLimits[wire.Log] {
		return
	}
	out := &wire.Relayed{Leader: leader, Raft: *raftMessage(raftpb.MsgApp, m.Term)}
	out.Group, out.Commit, out.Entries = m.Group, m.Commit, entries
	out.Index, out.LogTerm = m.After, r.log.At(m.After).Term
	r.node.Out.SendLarge(m.To, wire.Log, out, sizeOf(&out.Raft))
}
