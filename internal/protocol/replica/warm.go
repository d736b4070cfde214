package replica

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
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
	if plans == c.recorded || !c.check.Resumed() && c.node.Peers.Inherits() || !c.sureOfCloser() {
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

// HasCounted reports whether the replica has counted in this lineage, with the log and the store that it now has.
func (c *consensus) HasCounted() bool {
	counted := c.log.Counted()
	// A store that is older than its log has earlier plans than the record.
	return wire.Lineage(counted.Lineage) == c.node.Peers.Lineage(c.node.Self) && c.Newest().Generation >= counted.Generation
}

// Vouch resumes a replica that is known to have forgotten nothing.
func (r *Replica) Vouch() {
	asking := r.check.Asking()
	if r.check.Vouch(r.Term()); asking && r.Status().InService() {
		r.rejoin(r.Term())
	}
	r.RecordCounted()
	r.out.Wake = true
}

// Rejoined reports whether the replica has passed its check, and its group has got over any leader that is gone.
func (c *consensus) Rejoined() bool {
	closer := c.lastCloser()
	return c.check.Passed() && c.sureOfCloser() && (closer.Session == 0 || !c.gone(closer))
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

// sureOfCloser reports whether the node's disk has all that it has granted to the last closer that is applied.
func (c *consensus) sureOfCloser() bool {
	closer, p := c.state.Closer, c.state.Plan
	return c.check.Resumed() || c.recorded[0] != nil || closer.Session == 0 ||
		c.node.Leases.Sure(closer.Node, closer.Nonce, slices.Concat(p.Voters, p.Outgoing))
}

// rejoinedBy returns what an answer to an append says of the replica's last restart. An acknowledgement shows by itself
// that the replica counts, and a leader that has logged its Lead has no more use for the rest.
func (c *consensus) rejoinedBy(leader plan.NodeID, rejects bool) wire.Rejoin {
	switch {
	case c.check.Resumed() && (c.state.Applied.Term < c.Term() || c.state.Closer.Nonce != c.node.Peers.Nonce(leader)):
		return wire.Resumed
	case !c.check.Asking() && rejects:
		return wire.Checked
	}
	return 0
}

// noteResumed takes in that a boot's replica has resumed.
func (l *Leadership) noteResumed(boot uint32) {
	if l.predecessor != nil && !slices.Contains(l.predecessor.resumed, boot) {
		l.predecessor.resumed, l.out.Wake = append(l.predecessor.resumed, boot), true
	}
}

// noteCounted takes in that a boot's replica counts, so that its node's ceilings may be used.
func (l *Leadership) noteCounted(boot uint32) {
	c := &l.closer
	if slices.Contains(c.counted, boot) {
		return
	}
	counted := []uint32{boot}
	for _, f := range l.flow.Followers() {
		if running := l.node.Peers.Nonce(f.ID); slices.Contains(c.counted, running) {
			counted = append(counted, running)
		}
	}
	slices.Sort(counted) // so that groups with the same replicas have the same terms
	c.counted = counted
	c.review(l.flow.Background())
}
