package policy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

var surviveNames = map[Survive]string{SurviveNode: "node", SurviveSite: "site", SurviveTwoSites: "two-sites"}

// String returns the name of the failure, or "" if none has been set.
func (s Survive) String() string { return surviveNames[s] }

// ParseSurvive is the inverse of String.
func ParseSurvive(name string) (Survive, error) {
	for s := SurviveNode; s <= SurviveTwoSites; s++ {
		if s.String() == name {
			return s, nil
		}
	}
	return 0, fmt.Errorf("unknown failure %q: use node, site or two-sites", name)
}

// ParseProtocols reads a list such as "rowaa,owner". An empty list sets no bound.
func ParseProtocols(list string) ([]plan.Protocol, error) {
	if list == "" {
		return nil, nil
	}
	var protocols []plan.Protocol
	for name := range strings.SplitSeq(list, ",") {
		protocol, err := plan.ParseProtocol(strings.TrimSpace(name))
		if err != nil {
			return nil, err
		}
		protocols = append(protocols, protocol)
	}
	slices.Sort(protocols)
	return slices.Compact(protocols), nil
}

// Allows reports whether a group under this policy may use protocol.
func (p Policy) Allows(protocol plan.Protocol) bool {
	if p.Pin != 0 {
		return protocol == p.Pin
	}
	return len(p.Protocols) == 0 || slices.Contains(p.Protocols, protocol)
}

// Permits reports whether site may hold replicas.
func (p Policy) Permits(site plan.Site) bool {
	return len(p.Sites) == 0 || slices.Contains(p.Sites, site)
}

// Same reports whether the policies set the same bounds, whatever their prefixes.
func (p Policy) Same(other Policy) bool {
	return p.Survive == other.Survive && p.Pin == other.Pin && p.PinLeader == other.PinLeader && p.Copies == other.Copies &&
		slices.Equal(p.Protocols, other.Protocols) && slices.Equal(p.Sites, other.Sites)
}

// over returns p with its unset fields taken from outer. A pin and its leader are one field.
func (p Policy) over(outer Policy) Policy {
	if p.Survive == 0 {
		p.Survive = outer.Survive
	}
	if len(p.Protocols) == 0 {
		p.Protocols = outer.Protocols
	}
	if len(p.Sites) == 0 {
		p.Sites = outer.Sites
	}
	if p.Copies == 0 {
		p.Copies = outer.Copies
	}
	if p.Pin == 0 && p.PinLeader == "" {
		p.Pin, p.PinLeader = outer.Pin, outer.PinLeader
	}
	return p
}

func (t Table) find(prefix string) (int, bool) {
	return slices.BinarySearchFunc(t, prefix, func(p Policy, prefix string) int {
		return strings.Compare(p.Prefix, prefix)
	})
}

// Get returns what has been set on exactly this prefix, with nothing inherited.
func (t Table) Get(prefix string) Policy {
	if i, found := t.find(prefix); found {
		return t[i]
	}
	return Policy{Prefix: prefix}
}

// With returns a new table in which p replaces the policy of its prefix. A policy that sets
// nothing is left out.
func (t Table) With(p Policy) Table {
	i, found := t.find(p.Prefix)
	t = slices.Clone(t)
	if found {
		t = slices.Delete(t, i, i+1)
	}
	if p.Same(Policy{}) {
		return t
	}
	return slices.Insert(t, i, p)
}

// For returns the policy in force for a key, which includes its namespace. Its Prefix is the
// longest that matches. Its Survive is zero if nobody has set it: the key then survives a site
// once the cluster has enough of them.
func (t Table) For(key string) Policy {
	if !keys.Users.Contains(key) {
		return Policy{Pin: plan.Quorum} // the cluster's own records depend on no lease
	}
	var effective Policy
	for _, p := range t { // a prefix sorts before its extensions
		if p.covers(key) {
			effective = p.over(effective)
		}
	}
	return effective
}

// Span returns the keys that p applies to. No group can end just where the clients' keys do, so a prefix that reaches
// that far, as the empty one does, takes in the records of leases too.
func (p Policy) Span() keys.Span {
	span := keys.Prefix(keys.User(p.Prefix))
	if span.End == keys.Clients.End {
		span.End = keys.Users.End
	}
	return span
}

// covers reports whether a key of keys.Users is in p's Span.
func (p Policy) covers(key string) bool {
	if keys.Leases.Contains(key) {
		return p.Span().Contains(key)
	}
	return strings.HasPrefix(keys.Bare(key), p.Prefix)
}

// Permits reports whether site may hold every key of a span.
func (t Table) Permits(span keys.Span, site plan.Site) bool {
	for _, p := range t {
		prefix := p.Span()
		for _, edge := range []string{prefix.Start, prefix.End} {
			if span.Contains(edge) && !t.For(edge).Permits(site) {
				return false
			}
		}
	}
	return t.For(span.Start).Permits(site)
}

// Zone returns the span around a key in which no list of sites begins or ends, and whether one is in force there.
func (t Table) Zone(key string) (zone keys.Span, confined bool) {
	zone = keys.Span{End: keys.Users.End}
	for _, p := range t {
		if len(p.Sites) == 0 {
			continue
		}
		switch prefix := p.Span(); {
		case key < prefix.Start:
			zone.End = min(zone.End, prefix.Start)
		case key >= prefix.End:
			zone.Start = max(zone.Start, prefix.End)
		default:
			zone, confined = zone.Intersect(prefix), true
		}
	}
	return zone, confined
}

// Bounds returns, in order, the users' keys whose policy differs from that of the keys just before
// them. No group should hold such a key, except as its first.
func (t Table) Bounds() []string {
	var edges []string
	for _, p := range t {
		span := p.Span()
		edges = append(edges, span.Start, span.End)
	}
	slices.Sort(edges)

	var bounds []string
	before := t.For(keys.Users.Start)
	for _, edge := range slices.Compact(edges) {
		if after := t.For(edge); keys.Users.Contains(edge) && !after.Same(before) {
			bounds = append(bounds, edge)
			before = after
		}
	}
	return bounds
}

// Confines reports whether any policy lists sites.
func (t Table) Confines() bool {
	return slices.ContainsFunc(t, func(p Policy) bool { return len(p.Sites) > 0 })
}
