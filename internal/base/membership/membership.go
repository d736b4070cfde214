// Package membership is what every node knows of the whole cluster: its members, policies and holds on history.
//
// The authoritative record is in the system group. Each node holds a View of it, which spreads by
// gossip and may be stale, so no answer depends on it, and requests are served while that
// group is down.
package membership

import (
	"cmp"
	"hash/fnv"
	"maps"
	"slices"
	"sort"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

// Standing says what a member is to be used for.
type Standing uint8

// The standings.
const (
	Active   Standing = iota
	Draining          // its replicas are to be moved to other nodes
	Removed           // it is gone for good: taken out, or come back under another ID
)

// A Member is a node of the cluster.
type Member struct {
	ID                  plan.NodeID
	Name                string
	Site                plan.Site
	Peer, Client, Admin string // addresses
	Standing            Standing
	Slot                clock.Slot    // its share of the revisions
	Mount               string        // where the file system of its data directory is mounted, if that is known
	Versions            version.Range // as it last recorded them
	Release             string        // of its binary, for operators
}

// Code implements codec.Value.
func (m *Member) Code(c *codec.Coder) {
	codec.Uint(c, 1, &m.ID)
	codec.String(c, 2, &m.Name)
	codec.String(c, 3, &m.Site)
	codec.String(c, 4, &m.Peer)
	codec.String(c, 5, &m.Client)
	codec.String(c, 6, &m.Admin)
	codec.Uint(c, 7, &m.Standing)
	codec.Uint(c, 8, &m.Slot)
	codec.String(c, 9, &m.Mount)
	codec.Struct(c, 80, &m.Versions)
	codec.String(c, 81, &m.Release)
}

// A View is never modified once made.
type View struct {
	Revision kv.Revision // of the last change that it includes
	Members  []Member    // in order of ID, removed ones too
	Policies policy.Table
	Holds    []Hold
	Fenced   plan.Nodes // those that a recovery has given up; all are Removed
	Version  version.Cluster
	Leases   bool        // a client has asked for a lease at some time, so nodes must watch for those that expire
	Rebuilt  kv.Revision // when a recovery last rebuilt groups, after which leases need a repair
}

// Recovered reports whether a recovery has ever given up a node, or rebuilt a group.
func (r *View) Recovered() bool { return len(r.Fenced) > 0 || r.Rebuilt != 0 }

// Active reports whether what a version adds may be sent and stored. A stale view can only say no too often.
func (r *View) Active(v version.Version) bool { return v <= r.Version.Active() }

// Member returns the member with that ID.
func (r *View) Member(id plan.NodeID) (Member, bool) {
	if m := r.find(id); m != nil {
		return *m, true
	}
	return Member{}, false
}

// find copies no member, since it is called several times for each request.
func (r *View) find(id plan.NodeID) *Member {
	i := sort.Search(len(r.Members), func(i int) bool { return r.Members[i].ID >= id })
	if i == len(r.Members) || r.Members[i].ID != id {
		return nil
	}
	return &r.Members[i]
}

// Removed reports whether a node is gone for good. One that the view does not list may only be new.
func (r *View) Removed(id plan.NodeID) bool {
	m := r.find(id)
	return m != nil && m.Standing == Removed
}

// SiteOf returns a node's site, or "" if the node is unknown.
func (r *View) SiteOf(id plan.NodeID) plan.Site {
	if m := r.find(id); m != nil {
		return m.Site
	}
	return ""
}

// Bars reports whether the policies bar some key of a span from the site of any of the nodes.
func (r *View) Bars(span keys.Span, nodes plan.Nodes) bool {
	return slices.ContainsFunc(nodes, func(id plan.NodeID) bool { return !r.Policies.Permits(span, r.SiteOf(id)) })
}

// Sites returns, in order, the sites that have a member which has not been removed.
func (r *View) Sites() []plan.Site {
	var sites []plan.Site
	for _, m := range r.Members {
		if m.Standing != Removed && !slices.Contains(sites, m.Site) {
			sites = append(sites, m.Site)
		}
	}
	slices.Sort(sites)
	return sites
}

// Census counts the active members of each site. Policies are judged by these counts.
func (r *View) Census() map[plan.Site]int {
	nodes := make(map[plan.Site]int)
	for _, m := range r.Members {
		if m.Standing == Active {
			nodes[m.Site]++
		}
	}
	return nodes
}

// Attainable returns as much of what the policies ask of a span's voters as the active members allow, and the sites
// that those voters may be in. It also counts on nodes in the expected sites, one for each mention, that have yet to join.
// A listed site that is short of nodes does not lower the need, since the operator can add some.
func (r *View) Attainable(span keys.Span, expected []plan.Site) (plan.Need, []plan.Site) {
	nodes, joined := r.Census(), make(map[plan.Site]int)
	for _, m := range r.Members {
		joined[m.Site]++
	}
	for _, site := range expected {
		if joined[site]--; joined[site] < 0 {
			nodes[site]++
		}
	}
	need, voters := r.Policies.Need(span, nodes), 0
	for _, n := range nodes {
		voters += n
	}
	if need.Sites >= 3 && len(nodes) > 1 { // no site is given a second voter, unless it is the only one
		voters = len(nodes)
	}
	sites := slices.DeleteFunc(slices.Sorted(maps.Keys(nodes)), func(site plan.Site) bool { return !r.Policies.Permits(span, site) })
	return plan.Need{Voters: min(need.Voters, voters), Sites: min(need.Sites, len(nodes))}, sites
}

// ShortOfSites reports whether a list of sites leaves some key of a span too few active members to make a write as
// durable as Attainable asks, or to replace those of its replicas that are in barred sites. Attainable leaves out the nodes
// that are being drained, but a group gives up no voter on one of those either, until it has a replacement.
func (r *View) ShortOfSites(span keys.Span, replicas plan.Nodes) bool {
	nodes := r.Census()
	for rest := span.Intersect(keys.Users); !rest.Empty(); {
		zone, confined := r.Policies.Zone(rest.Start)
		need, sites := r.Attainable(zone.Intersect(rest), nil)
		voters := 0
		for _, site := range sites {
			voters += nodes[site]
		}
		short := voters < min(need.Voters, 2) || len(sites)/2 < need.Sites/2
		if r.Bars(zone.Intersect(rest), replicas) {
			asked := r.Policies.Need(zone.Intersect(rest), nodes)
			short = voters < min(need.Voters+r.draining(replicas), asked.Voters) || len(sites) < need.Sites
		}
		if confined && short {
			return true
		}
		rest.Start = zone.End
	}
	return false
}

// draining counts those of some nodes that are being drained.
func (r *View) draining(nodes plan.Nodes) (count int) {
	for _, id := range nodes {
		if m, _ := r.Member(id); m.Standing == Draining {
			count++
		}
	}
	return count
}

// Gathered reports whether a majority of the expected sites have had a member. It is true if none is expected.
func (r *View) Gathered(expected []plan.Site) bool {
	sites := slices.Compact(slices.Sorted(slices.Values(expected)))
	absent := slices.DeleteFunc(slices.Clone(sites), func(site plan.Site) bool {
		return slices.ContainsFunc(r.Members, func(m Member) bool { return m.Site == site })
	})
	return len(sites) == 0 || 2*len(absent) < len(sites)
}

// Size returns the number of members that have not been removed.
func (r *View) Size() (n int) {
	for _, m := range r.Members {
		if m.Standing != Removed {
			n++
		}
	}
	return n
}

// In returns the members of a site that have not been removed.
func (r *View) In(site plan.Site) plan.Nodes {
	var nodes plan.Nodes
	for _, m := range r.Members {
		if m.Site == site && m.Standing != Removed {
			nodes = append(nodes, m.ID)
		}
	}
	return nodes
}

// Row returns a site's members that have not been removed, in the order of a hash of their names. New
// nodes fall between old ones, and a node that returns with an empty disk has its old place.
func (r *View) Row(site plan.Site) []Member {
	row := slices.DeleteFunc(slices.Clone(r.Members), func(m Member) bool {
		return m.Site != site || m.Standing == Removed
	})
	slices.SortStableFunc(row, func(a, b Member) int { return cmp.Compare(hash(a.Name), hash(b.Name)) })
	return row
}

func hash(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	x := h.Sum64() * 0x9e3779b97f4a7c15 // names differ in their last bytes, which FNV leaves in the low bits
	return (x ^ x>>29) * 0x9e3779b97f4a7c15
}

// Code implements codec.Value.
func (r *View) Code(c *codec.Coder) {
	codec.Int(c, 1, &r.Revision)
	codec.Values(c, 2, &r.Members)
	codec.Values(c, 3, &r.Policies)
	codec.Values(c, 4, &r.Holds)
	codec.Struct(c, 5, &r.Fenced)
	codec.Struct(c, 80, &r.Version)
	codec.Bool(c, 170, &r.Leases)
	codec.Int(c, 171, &r.Rebuilt)
}
