package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/host"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
	"github.com/shapeshift-kv/shapeshift/internal/storage/datadir"
	"github.com/shapeshift-kv/shapeshift/internal/storage/mvcc"
)

// awaitCluster returns once the node has joined a cluster, or has founded one because init said so.
func (e *entrance) awaitCluster(ctx context.Context) (*membership.View, error) {
	given, _ := e.newcomer.Addresses()
	e.Logger.Info("waiting to join a cluster, or for `shapeshift init --sites` to found one",
		"join", given, "peer", e.ListenPeer, "admin", e.ListenAdmin)
	listening, stop := context.WithCancel(ctx)
	defer stop()
	go e.followKnocks(listening, given)
	for {
		addresses, grown := e.newcomer.Addresses()
		joining, interrupt := context.WithCancel(ctx)
		go func() {
			select {
			case <-grown:
			case <-e.mayFound:
			case <-joining.Done():
			}
			interrupt()
		}()
		known, err := e.join(joining, datadir.Identity{}, addresses)
		interrupt()
		if !errors.Is(err, context.Canceled) || ctx.Err() != nil {
			return known, err
		}
		select {
		case <-e.mayFound:
			return e.found()
		default:
		}
	}
}

// followKnocks has the node ask a member that knocks to let it in, if no --join node has a disk either.
// While one of those is silent it does not follow, as the caller may be in a cluster that this machine has left,
// unless the caller's cluster has removed that one.
func (e *entrance) followKnocks(ctx context.Context, given []string) {
	if len(e.newcomer.Others(ctx, e.caller(aboutFounding), given)) == 0 && ctx.Err() == nil {
		e.Logger.Warn("--join names only this node; name others too, or it cannot tell a lost disk from a new cluster")
	}
	for warnAt := time.Now().Add(knockWarningAfter); ctx.Err() == nil; time.Sleep(inquiryPause) {
		switch k := e.recentKnock(); {
		case k == nil:
		case e.newcomer.AllEmpty(ctx, e.caller(aboutFounding), given, e.retiredBy(ctx, k, given)):
			e.newcomer.Learn(k.Peer.Peer)
		case time.Now().After(warnAt) && ctx.Err() == nil && e.heldUp.Load() == nil:
			e.Logger.Warn("a cluster expects a member here, but no --join node has let this one in", "caller", k.Peer.Name,
				"cluster", clusterName(k.Cluster), "hint", "if that is its cluster, add "+k.Peer.Peer+" to --join")
			warnAt = time.Now().Add(waitReminderEvery)
		}
	}
}

// retiredBy returns those of some addresses that only removed members have had, in the cluster of a knock. It returns
// none unless that cluster has a member with this node's name and site.
func (e *entrance) retiredBy(ctx context.Context, k *knock, given []string) []string {
	ctx, cancel := context.WithTimeout(ctx, inquiryTimeout)
	defer cancel()
	r := e.caller(aboutMembership).Inquire(ctx, k.Cluster, []string{k.Peer.Peer}).Membership
	if r == nil {
		return nil
	}
	if m, found := registry.Named(r, e.applicant.Name); !found || m.Site != e.applicant.Site {
		return nil
	}
	var removed []string
	for _, m := range r.Members {
		if m.Standing == membership.Removed {
			removed = append(removed, m.Peer)
		}
	}
	inUse := registry.Addresses(r, e.applicant)
	known := spellingsOf(ctx, slices.Concat(given, removed, inUse))
	return slices.DeleteFunc(slices.Clone(given), func(a string) bool { return !known.among(a, removed) || known.among(a, inUse) })
}

// found makes a cluster, or a store, whose only member is this node.
func (e *entrance) found() (*membership.View, error) {
	defaults, err := e.defaultPolicy()
	if err != nil {
		return nil, err
	}
	if len(e.Join) == 0 && defaults.Survive != 0 {
		return nil, errors.New("--survive: a store of one node survives no loss; give --join, and run `shapeshift init`")
	}
	first := registry.Founding(e.self, defaults)
	admission := registry.Admission{Cluster: rand.Uint64() | 1, ID: first.Members[0].ID, Membership: first}
	e.Logger.Info("founding a cluster", "cluster", clusterName(admission.Cluster))
	e.founded.Store(true)
	return first, e.begin(admission, func(store *mvcc.Store) error { return host.Found(store, admission.ID, e.expected...) })
}

// initialize carries out `shapeshift init`. It may be called on a nil incarnation.
func (l *incarnation) initialize(ctx context.Context, request admin.InitRequest) (answer admin.Founded, err error) {
	if l == nil || !l.entrance.identified.Load() {
		return answer, errStarting
	}
	nodes, err := l.entrance.bid(ctx, request)
	if err != nil {
		return answer, err
	}
	l.entrance.expected = expectedSites(request.Sites, nodes)
	close(l.entrance.mayFound) // only one bid ever succeeds

	// From here on the cluster exists, so its sites are recorded even if the caller has gone.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	for ; ; time.Sleep(host.TickInterval) {
		if _, err := l.connected(); err == nil {
			break
		} else if ctx.Err() != nil {
			return answer, fmt.Errorf("the new cluster does not serve yet: %w", err)
		}
	}
	if !l.founded.Load() {
		return answer, l.entrance.checkEmpty()
	}
	answer = admin.Founded{Cluster: clusterName(l.clusterID()), Nodes: map[string]plan.Site{}}
	for _, m := range nodes {
		answer.Nodes[m.Name] = m.Site
	}
	answer.Sites = slices.Compact(slices.Sorted(slices.Values(l.entrance.expected)))
	err = registry.Registry{Node: l.loop.Load()}.DeclareSites(ctx, answer.Sites)
	if err != nil {
		return answer, registry.Refusal(fmt.Sprintf("the cluster has been founded, but its sites were not recorded (%v); "+
			"give each with `shapeshift site add`", err))
	}
	// The caller may write as soon as this returns. It is not kept waiting for nodes that have yet to be started.
	gathered := (&membership.View{Members: nodes}).Gathered(l.entrance.expected)
	for err = l.ready(); err != nil && gathered && ctx.Err() == nil; err = l.ready() {
		time.Sleep(host.TickInterval)
	}
	if err != nil {
		answer.Waiting = err.Error()
	}
	return answer, nil
}

// expectedSites returns the site of each node that has answered init, and each listed site where none has.
// Three nodes in a site are as many as any policy asks for.
func expectedSites(listed []plan.Site, nodes []membership.Member) (expected []plan.Site) {
	counts := make(map[plan.Site]int)
	for _, m := range nodes {
		counts[m.Site]++
		if counts[m.Site] <= 3 {
			expected = append(expected, m.Site)
		}
	}
	for _, site := range listed {
		if !slices.Contains(expected, site) {
			expected = append(expected, site)
		}
	}
	return expected
}

// bid makes sure that there is no cluster, and that no other node is about to found one. It returns the
// nodes that are to join it, and this one.
func (e *entrance) bid(ctx context.Context, request admin.InitRequest) ([]membership.Member, error) {
	if err := e.checkEmpty(); err != nil {
		return nil, err
	}
	if len(request.Sites) == 0 {
		return nil, admin.ErrNoSites
	}
	overrides := registry.Overrides{Force: request.Force}
	for _, name := range request.Replace {
		id, err := strconv.ParseUint(name, 16, 64)
		if err != nil {
			return nil, registry.Refusal(fmt.Sprintf("--replace %q is not a cluster ID, which has 16 hexadecimal digits", name))
		}
		overrides.Replace = append(overrides.Replace, id)
	}
	empty, err := e.newcomer.Bid(ctx, e.caller(aboutFounding), e.applicant, overrides)
	if err != nil {
		return nil, err
	}
	// All the nodes that were asked may have lost their disks, and then only a knock can tell of the cluster.
	time.Sleep(knockTimeout - time.Since(e.began))
	if knock := e.recentKnock(); knock != nil {
		err = registry.Refusal(fmt.Sprintf("there is a cluster already: %s, at %s, is in cluster %s, and expects "+
			"a member at this node's address", knock.Peer.Name, knock.Peer.Peer, clusterName(knock.Cluster)))
	}
	nodes := append(empty.Named, e.applicant)
	for _, m := range empty.Callers { // one of another site may be waiting for `site add`
		if slices.Contains(request.Sites, m.Site) {
			nodes = append(nodes, m)
		}
	}
	err = cmp.Or(err, checkSites(request.Sites, nodes), checkEverySite(request, nodes), checkNoOthers(request, empty),
		e.checkSurvive(expectedSites(request.Sites, nodes)))
	if err != nil {
		e.newcomer.Abandon()
	}
	return nodes, err
}

// checkNoOthers returns an error if anything suggests more nodes than have answered.
func checkNoOthers(request admin.InitRequest, empty registry.Empty) error {
	switch {
	case request.Force:
	case empty.Knocker != "":
		return registry.Refusal("there may be a cluster already: " + empty.Knocker + ", has called as a member of one" +
			registry.InitAdvice + "stop that node, and restart the empty ones")
	case len(empty.Silent) > 0:
		return errors.New("no answer from " + strings.Join(empty.Silent, ", ") + ", which another node knows of" +
			registry.InitAdvice + "start every node that a --join names")
	}
	return nil
}

// checkSurvive returns an error that may pass, unless the expected nodes are enough for --survive. A new cluster holds
// writes only until it has as many voters as those allow.
func (p *process) checkSurvive(expected []plan.Site) error {
	defaults, err := p.defaultPolicy()
	if err != nil {
		return registry.Refusal(err.Error())
	}
	nodes := make(map[plan.Site]int)
	for _, site := range expected {
		nodes[site]++
	}
	if err := policy.Check(policy.Table{defaults}, nodes); err != nil {
		return fmt.Errorf("too few nodes for --survive %v (%w); start the others, or name all their sites in --sites",
			defaults.Survive, err)
	}
	return nil
}

// checkEverySite returns an error that may pass, unless each listed site has shown an empty node. A majority would not
// do: its nodes may have started without their volumes.
func checkEverySite(request admin.InitRequest, nodes []membership.Member) error {
	silent := slices.DeleteFunc(slices.Clone(request.Sites), func(site plan.Site) bool {
		return slices.ContainsFunc(nodes, func(m membership.Member) bool { return m.Site == site })
	})
	if request.Force || len(silent) == 0 {
		return nil
	}
	return fmt.Errorf("no answer from the sites %q, which may have a cluster's data already"+registry.InitAdvice+
		"check how --sites is spelt, and start a node in each", silent)
}

func (e *entrance) answerFounding(request []byte) ([]byte, error) {
	if !e.identified.Load() {
		return nil, errStarting
	}
	return e.newcomer.Answer(e.applicant, e.clusterID(), request)
}

func (e *entrance) checkEmpty() error {
	if cluster := e.clusterID(); cluster != 0 {
		return registry.Refusal(fmt.Sprintf("there is a cluster already: %s is in cluster %s, and init is run only once",
			e.Name, clusterName(cluster)))
	}
	if len(e.Join) == 0 {
		return registry.Refusal(e.Name + " is a store of one node; start a cluster's nodes with --join")
	}
	return nil
}

// checkSites finds a mistyped site before the cluster exists.
func checkSites(sites []plan.Site, nodes []membership.Member) error {
	for _, site := range sites {
		if err := registry.ValidateSite(site); err != nil {
			return err
		}
	}
	for _, m := range nodes {
		if !slices.Contains(sites, m.Site) {
			return registry.Refusal(fmt.Sprintf("%s is in site %q, which --sites leaves out", m.Name, m.Site))
		}
	}
	return nil
}
