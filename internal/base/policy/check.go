package policy

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// MaxPrefix keeps a prefix short enough for a group to start at it.
const MaxPrefix = 255

// Check returns why a cluster with so many nodes in each site cannot meet the table, or nil if it can.
func Check(t Table, nodes map[plan.Site]int) error {
	for _, p := range t {
		if len(p.Prefix) > MaxPrefix {
			return fmt.Errorf("prefix: %d bytes is too long: use at most %d", len(p.Prefix), MaxPrefix)
		}
		if err := t.For(keys.User(p.Prefix)).check(nodes); err != nil {
			return fmt.Errorf("policy for prefix %q: %w", p.Prefix, err)
		}
	}
	return nil
}

func (p Policy) check(nodes map[plan.Site]int) error {
	known := slices.Sorted(maps.Keys(nodes))
	known = slices.DeleteFunc(known, func(site plan.Site) bool { return nodes[site] == 0 })
	for _, site := range p.Sites {
		if nodes[site] == 0 {
			return fmt.Errorf("sites: no node is in %q: use some of %v", site, known)
		}
	}
	if site := p.PinLeader; site != "" && nodes[site] == 0 {
		return fmt.Errorf("leader: no node is in %q: use one of %v", site, known)
	}
	if site := p.PinLeader; site != "" && !p.Permits(site) {
		return fmt.Errorf("leader: %q may hold no copy: use one of %v", site, p.Sites)
	}

	siteCount, nodeCount := 0, 0
	for _, site := range known {
		if p.Permits(site) {
			siteCount++
			nodeCount += nodes[site]
		}
	}
	switch {
	case p.Survive == SurviveNode && nodeCount < 3:
		return fmt.Errorf("survive: node needs 3 nodes, and %d may hold copies: add nodes", nodeCount)
	case p.Survive == SurviveSite && siteCount < 3:
		return fmt.Errorf("survive: site needs 3 sites, and %d may hold copies: add sites, or use node", siteCount)
	case p.Survive == SurviveTwoSites && siteCount < 5:
		return fmt.Errorf("survive: two-sites needs 5 sites, and %d may hold copies: add sites, or use site",
			siteCount)
	case p.Survive == 0 && len(p.Sites) > 0 && siteCount < min(3, len(known)):
		return fmt.Errorf("sites: %d cannot survive the loss of one: name more, or set survive to node", siteCount)
	}
	return nil
}
