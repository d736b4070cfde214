package replica

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/group"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/raftlog"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is a replica's part in warm restarts. Package rollback has the rules for its log, and package lease those for
// the ceilings that its node has granted.

// recallCounted gives the check of a replica that is being opened the log's record, if that is of this lineage.
// A group that has only just split off has no log yet, and takes the record that came with its check, unless that
// is of voters from after the split.
func (c *consensus) recallCounted(hadLog bool) {
	if inherited := c.check.Counted(); !hadLog && inherited.Generation <= c.state.Plan.Generation {
		c.log.SetCounted(inherited)
	}
	counted := c.log.Counted()
	if wire.Lineage(counted.Lineage) != c.node.Peers.Lineage(c.node.Self) {
		counted = raftlog.Counted{}
	}
	c.check.Recall(counted)
	c.RecordCounted()
}

// RecordCounted brings the log's record up to date. It must be called once the node no longer Inherits.
func (c *consensus) RecordCounted() {
	if !c.check.Passed() {
		return
	}
	plans := [2]*plan.Plan{c.committedPlan(), c.Newest()}
	// What the node inherits may be false for a replica that did not resume, so the next boot must not resume with it.
	if plans == c.recorded || !c.check.Resumed() && c.node.Peers.Inherits() {
		return
	}
	c.recorded = plans
	committed, newest := plans[0], plans[1]
	counted := raftlog.Counted{
		Lineage: uint32(c.node.Peers.Lineage(c.node.Self)), Generation: committed.Generation, Voters: committed.Incumbents(),
	}
	if len(newest.Outgoing) > 0 || newest.Generation > committed.Generation {
		counted.Incoming = newest.Voters
	}
	c.log.SetCounted(counted)
}

// Rejoined reports whether the replica has passed its check, and its group has got over any leader that is gone.
func (c *consensus) Rejoined() bool {
	closer := c.lastCloser()
	return c.check.Passed() && (closer.Session == 0 || !c.gone(closer))
}

// witness returns what this replica tells one that has restarted warm, or nil if its own word is of no use.
func (c *consensus) witness() *wire.Witness {
	if !c.check.Trusted() && !c.check.Warm() {
		return nil
	}
	peers, newest := c.node.Peers, c.Newest()
	w := &wire.Witness{
		Lineage: peers.Lineage(c.node.Self), CountedIn: c.check.Counted().Generation,
		Generation: newest.Generation, Voters: newest.Incumbents(),
	}
	for _, id := range plan.NewNodes(slices.Concat(c.state.Plan.Replicas, newest.Replicas)...) {
		if lineage := peers.Lineage(id); lineage != 0 && (c.check.Warm() || c.check.Resumed() || !peers.Inherited(id)) {
			w.Knows = append(w.Knows, lineage)
		}
	}
	return w
}

// rejoinedBy returns what the replica's acknowledgements say of its last restart.
func (c *consensus) rejoinedBy() wire.Rejoin {
	switch {
	case !c.node.Leases.Doubtful() || c.check.Asking():
		return 0
	case c.check.Resumed():
		return wire.Resumed
	}
	return wire.Checked
}

// noteRejoin takes in what an acknowledgement from a boot says of that.
func (l *Leadership) noteRejoin(boot uint32, how wire.Rejoin) {
	if how == wire.Resumed && l.predecessor != nil && !slices.Contains(l.predecessor.resumed, boot) {
		l.predecessor.resumed, l.out.Wake = append(l.predecessor.resumed, boot), true
	}
	if c := &l.closer; how != 0 && !slices.Contains(c.counted, boot) {
		running := func(id plan.NodeID) uint32 { return l.node.Peers.Nonce(id) }
		counted := []uint32{boot}
		for _, f := range l.flow.Followers() {
			if slices.Contains(c.counted, running(f.ID)) {
				counted = append(counted, running(f.ID))
			}
		}
		c.counted = counted
		c.review(l.flow.Background())
	}
}

// promptRestarted gives a voter that has restarted something to acknowledge, if its ceilings may be needed.
func (l *Leadership) promptRestarted() {
	p := l.state.Plan
	if len(l.tail.entries) > 0 || !l.accepting() || l.state.Frozen() {
		return
	}
	for _, f := range l.flow.Followers() {
		boot := l.node.Peers.Nonce(f.ID)
		if !f.RestartedAs(boot) || l.prompted[f.ID] == boot || !p.Votes(f.ID) {
			continue
		}
		if liveness.AnyDown(l.node.Peers, plan.NewNodes(slices.Concat(p.Voters, p.Outgoing)...).Without(f.ID)) {
			if l.prompted == nil {
				l.prompted = make(map[plan.NodeID]uint32)
			}
			l.prompted[f.ID] = boot
			l.Propose(&group.Advance{})
			return
		}
	}
}
