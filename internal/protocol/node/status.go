package node

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/pledge"
)

// PeerStatus is what a node knows of one that it exchanges heartbeats with.
type PeerStatus struct {
	ID     plan.NodeID
	Health liveness.Health
	Reason liveness.Reason
	Full   bool // its disk is nearly full
	RTT    time.Duration
	Via    plan.NodeID // the node through which it is reached, while the link to it is cut

	Pledges pledge.Standing
}

// Running reports whether the peer is heard and well, even if it has yet to take part in its groups.
func (p PeerStatus) Running() bool { return p.Health.Alive() || p.Reason == liveness.NotReady }

// PeerStatuses describes the nodes that this one exchanges heartbeats with.
func (n *Node) PeerStatuses() (peers []PeerStatus) {
	for _, id := range n.Peers.Linked() {
		health, reason := n.Peers.Diagnose(id)
		peers = append(peers, PeerStatus{
			ID: id, Health: health, Reason: reason, RTT: n.Peers.RTT(id),
			Via: n.Heartbeater.Via(id), Full: n.Peers.Disk(id).Full, Pledges: n.Heartbeater.Pledges.StandingOf(id),
		})
	}
	return peers
}

// Blocker returns what the node as a whole is waiting for.
func (n *Node) Blocker() plan.Blocker {
	switch peers := n.Peers; {
	case !peers.Rollback.Passed():
		return plan.Blocker{Kind: plan.NodeCheck, Nodes: peers.Unconfirmed()}
	case !peers.Leased():
		return peers.Lease.Blocker()
	}
	return plan.Blocker{}
}

// Events counts the events since the node booted.
func (n *Node) Events() event.Counts { return n.events.Counts() }

// Begun reports whether the node has passed its rollback check, and synced its log since.
func (n *Node) Begun() bool { return n.Heartbeater.Begun() }

// Membership returns the membership in use.
func (n *Node) Membership() *membership.View { return n.Peers.Membership() }

// Linked returns the nodes that this one exchanges heartbeats with, in a new slice.
func (n *Node) Linked() plan.Nodes { return n.Peers.Linked() }
