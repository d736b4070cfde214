package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/keys"
	"github.com/shapeshift-kv/shapeshift/internal/kv"
	"github.com/shapeshift-kv/shapeshift/internal/plan"
	"github.com/shapeshift-kv/shapeshift/internal/replica"
	"github.com/shapeshift-kv/shapeshift/internal/roster"
)

// Submit runs a client's transaction, and calls done once, in this turn or a later one.
func (h *Host) Submit(t *kv.Txn, done func(kv.Result, error)) {
	if h.coordinator.Open() > 0 {
		h.coordinator.Submit(t, done)
		return
	}
	before := h.node.Clock.Newest()
	h.coordinator.Submit(t, func(result kv.Result, err error) {
		if result.Revision > before {
			h.pulse.wrote()
		}
		done(result, err)
	})
}

// SubmitLate is Submit for a transaction that has had to wait for a turn.
func (h *Host) SubmitLate(t *kv.Txn, waited time.Duration, done func(kv.Result, error)) {
	if h.node.Strain.Refuses(waited) && !t.Footprint().All.Touches(keys.System) {
		h.node.Strain.Refused()
		done(kv.Result{}, kv.ErrOverloaded)
		return
	}
	h.node.Strain.Began(waited)
	h.Submit(t, done)
}

// Compact gives up the history below a revision, and passes done the newest one.
func (h *Host) Compact(rev kv.Revision, done func(kv.Revision, error)) {
	h.coordinator.Compact(rev, done)
}

// Assume has the node take it that some write has had rev, so that the cluster's clock moves there.
func (h *Host) Assume(rev kv.Revision) { h.node.Clock.Saw(rev) }

// Reading returns the cluster's clock, as this node has it.
func (h *Host) Reading() kv.Revision { return h.node.Clock.Reading() }

// Leave has the node stop reading and hand over the groups that it leads, before a shutdown.
func (h *Host) Leave() {
	h.node.Peers.Leave()
	h.node.Leases.Resign()
	h.copies.wakeAll()
}

// Left reports whether a node that is leaving can stop without holding anything up.
func (h *Host) Left() bool {
	for _, c := range h.copies.ordered {
		hasHeir := false
		for _, id := range c.state().Plan.Voters {
			hasHeir = hasHeir || (id != h.node.Self && h.node.Peers.Alive(id) && !h.node.Peers.Leaving(id))
		}
		leader := c.replica.Leader()
		if hasHeir && (leader == h.node.Self || leader == 0 || c.replica.HandingOver() || c.desk.Calls() > 0) {
			return false
		}
	}
	return h.coordinator.Open() == 0
}

// Status is a summary of a host.
type Status struct {
	Serving  bool // it is past probation, and reaches a majority of the sites
	SlowDisk bool
	Newest   kv.Revision
	Roster   *roster.Roster
	Requests int // that its clients are waiting for
	LogBytes int // in memory
	Peers    []PeerStatus
	Census
	Counts
}

// Counts is the work that a node has done since it booted for the cluster's sake, and not a client's.
type Counts struct {
	Heartbeats  int // sent
	Descriptors int // sent, unasked or in answer to a search
	Snapshots   int // installed
}

// PeerStatus is what a node knows of one that it exchanges heartbeats with.
type PeerStatus struct {
	ID             plan.NodeID
	Alive          bool
	Slow, Flapping bool
	RTT            time.Duration
}

// Serving reports whether the node takes clients' requests.
func (h *Host) Serving() bool { return h.pulse.begun() && h.node.Peers.Connected() }

// Status returns a summary. On a node with very many copies, their census may be a second or so old.
func (h *Host) Status() Status {
	n := &h.node
	s := Status{
		Serving: h.Serving(), Newest: n.Clock.Newest(), Roster: n.Peers.Roster(), Census: h.copies.census(),
		Requests: h.coordinator.Open(), LogBytes: n.Logs.Bytes(), Counts: h.pulse.counts, SlowDisk: n.Peers.Slow(n.Self),
	}
	for _, id := range n.Peers.Linked() {
		s.Peers = append(s.Peers, PeerStatus{
			ID: id, Alive: n.Peers.Alive(id), Slow: n.Peers.Slow(id), Flapping: n.Peers.Flapping(id), RTT: n.Peers.RTT(id),
		})
	}
	return s
}

// Replicas returns the node's copies in key order, to be looked at and no more.
func (h *Host) Replicas() []*replica.Replica {
	replicas := make([]*replica.Replica, len(h.copies.ordered))
	for i, c := range h.copies.ordered {
		replicas[i] = c.replica
	}
	return replicas
}

// SetGoal sends the group that holds key to a layout, if this node leads it. It reports whether it did.
func (h *Host) SetGoal(key string, goal func(plan.Layout) plan.Layout) bool {
	for _, c := range h.copies.overlapping(keys.Point(key)) {
		return c.replica.SetGoal(goal(c.replica.Goal()))
	}
	return false
}
