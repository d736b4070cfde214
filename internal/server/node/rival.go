package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/network/transport"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// Some nodes whose disks are not mounted, while all the others are down, look exactly like a new cluster, and init can
// found one on them. That shows when the others come back, and call or answer at an address of --join. A node then answers
// no more clients, if a majority of the sites run of a larger cluster that has it as a member. A few nodes that are left
// over from a cluster which is gone cannot stop it.

const (
	rivalCallLifetime = 5 * time.Second
	rivalCheckEvery   = time.Second
	rivalSeekEvery    = 3 * time.Second
	maxRivalCallers   = 256 // later ones are ignored until some expire
)

// rivals is what a node knows of other clusters' members that call it.
type rivals struct {
	*localMember
	notes   *noteKeeper
	onYield func()
	found   atomic.Pointer[error] // once set, it stays until the node restarts

	mu        sync.Mutex
	calls     map[rivalCaller]time.Time
	checkedAt time.Time
}

type rivalCaller struct {
	cluster uint64
	site    plan.Site
}

// err says why the node must not serve, if it must not.
func (r *rivals) err() error {
	if err := r.found.Load(); err != nil {
		return *err
	}
	return nil
}

// note records a call. Now and then it returns the sites from which that cluster has called lately.
func (r *rivals) note(call transport.Refusal) (sites []plan.Site) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.calls == nil {
		r.calls = make(map[rivalCaller]time.Time)
	}
	if len(r.calls) < maxRivalCallers {
		r.calls[rivalCaller{call.Cluster, call.Peer.Site}] = time.Now()
	}
	if time.Since(r.checkedAt) < rivalCheckEvery {
		return nil
	}
	r.checkedAt = time.Now()
	for caller, at := range r.calls {
		if time.Since(at) > rivalCallLifetime {
			delete(r.calls, caller)
		} else if caller.cluster == call.Cluster {
			sites = append(sites, caller.site)
		}
	}
	return sites
}

// calledBy takes in a call from a member of another cluster. ours is this cluster's membership.
func (r *rivals) calledBy(call transport.Refusal, ours *membership.View) {
	sites := r.note(call)
	if len(sites) < 2 || r.err() != nil { // a larger cluster has two sites at least
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), inquiryTimeout)
		defer cancel()
		theirs := r.caller(aboutMembership).Inquire(ctx, call.Cluster, []string{call.Peer.Peer}).Membership
		if theirs != nil && outranks(theirs, ours, r.self, sites) {
			r.yieldTo(call.Cluster, theirs, call.Peer.Admin)
		}
	}()
}

// recall must end before the node serves. A restart alone does not end its refusal.
func (r *rivals) recall(ctx context.Context, ours *membership.View) {
	r.seek(ctx, r.notes.notedRivalPeers(), ours)
	if r.err() == nil && ctx.Err() == nil {
		r.notes.noteRival(0, nil)
	}
}

// keepSeeking asks the addresses of --join that are no member's. The first cluster never calls a node whose address is new.
func (r *rivals) keepSeeking(ctx context.Context, running *loop.Loop) {
	for r.err() == nil {
		select {
		case <-time.After(rivalSeekEvery):
		case <-ctx.Done():
			return
		}
		ours := running.Membership()
		r.seek(ctx, foreignAddresses(r.Join, ours, r.self.Peer, r.givenPeer), ours)
	}
}

// foreignAddresses leaves out a node's own addresses and every member's. A removed member's may have gone to an unrelated cluster.
func foreignAddresses(join []string, ours *membership.View, own ...string) []string {
	return slices.DeleteFunc(slices.Clone(join), func(a string) bool {
		return slices.Contains(own, a) || slices.ContainsFunc(ours.Members, func(m membership.Member) bool { return m.Peer == a })
	})
}

// seek asks some addresses for their clusters, and then the members of each that might outrank this one.
func (r *rivals) seek(ctx context.Context, addresses []string, ours *membership.View) {
	identify := func(addresses []string) []registry.Admission {
		ctx, cancel := context.WithTimeout(ctx, inquiryTimeout)
		defer cancel()
		return r.caller(aboutMembership).Identify(ctx, addresses)
	}
	answers, origin := identify(addresses), r.origin()
	passed := slices.Concat([]uint64{origin.Cluster}, origin.Left, origin.Leaving)
	for _, found := range answers {
		theirs := found.Membership
		if slices.Contains(passed, found.Cluster) || !outranks(theirs, ours, r.self, slices.Clone(theirs.Sites())) {
			continue
		}
		passed = append(passed, found.Cluster)
		running := make(map[plan.Site]bool)
		for _, member := range identify(registry.Addresses(theirs, r.self)) {
			if member.Cluster == found.Cluster {
				running[theirs.SiteOf(member.ID)] = true
			}
		}
		if m, _ := theirs.Member(found.ID); outranks(theirs, ours, r.self, slices.Collect(maps.Keys(running))) {
			r.yieldTo(found.Cluster, theirs, m.Admin)
		}
	}
}

// yieldTo has the node refuse all clients. adminAddress is that of one of the other cluster's members.
func (r *rivals) yieldTo(cluster uint64, theirs *membership.View, adminAddress string) {
	err := fmt.Errorf("%w: %s, which has more sites and is running, has %s as a member. "+
		"If init was run by mistake, stop this node, put back its own disk or an empty one, and start it. If not, "+
		"stop that cluster or run `shapeshift remove %[3]s --admin %s`, and restart this node. "+
		"If that cluster is unrelated and only uses the same names, remove nothing: take its addresses out of --join, "+
		"and restart this node while that cluster is stopped or out of its reach",
		admin.ErrSecondCluster, clusterName(cluster), r.Name, adminAddress)
	r.notes.noteRival(cluster, registry.Addresses(theirs, r.self))
	if r.found.CompareAndSwap(nil, &err) {
		r.onYield()
		r.Logger.Error("refusing all clients", "because", err)
	}
}

// outranks reports whether another cluster, which runs in some sites, has the better right to a node.
func outranks(theirs, ours *membership.View, self membership.Member, calling []plan.Site) bool {
	m, listed := registry.Named(theirs, self.Name)
	sites := theirs.Sites()
	running := slices.DeleteFunc(calling, func(site plan.Site) bool { return !slices.Contains(sites, site) })
	return listed && m.Site == self.Site && len(sites) > len(ours.Sites()) && 2*len(running) > len(sites)
}
