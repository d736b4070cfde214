package liveness

import "github.com/shapeshift-kv/shapeshift/internal/base/kv"

// News is what a node has heard of other nodes' memberships, from their heartbeats and votes. `policy set` waits only for a
// group's leader and a majority of its voters. So a later leader may lack the policy, but has been told so by a vote, and
// must add no site. spec/confine.pml checks this. Replicas may use it concurrently.
type News interface {
	// HearOfMembership notes that a peer has the membership of some revision.
	HearOfMembership(kv.Revision)
	// MembershipIsStale reports whether a peer is known to have a later one than this node.
	MembershipIsStale() bool
}

// HearOfMembership implements News.
func (p *Peers) HearOfMembership(revision kv.Revision) {
	for {
		if old := p.newestHeard.Load(); old >= int64(revision) || p.newestHeard.CompareAndSwap(old, int64(revision)) {
			return
		}
	}
}

// MembershipIsStale implements News.
func (p *Peers) MembershipIsStale() bool { return p.newestHeard.Load() > int64(p.members.Revision) }
