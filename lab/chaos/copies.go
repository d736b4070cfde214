package chaos

import (
	"context"
	"slices"

	"github.com/shapeshift-kv/shapeshift/lab/history"
)

// fewCopies keeps a shelf in three sites, and loses one of them. Meanwhile the shelf's leader is pinned to a site that has no
// copy, so that one moves there.
func (in *injector) fewCopies(ctx context.Context, f history.Fault) error {
	const copies = 3
	sites, protocol := in.shuffledSites(), Protocols[in.IntN(len(Protocols))]
	if len(sites) <= copies {
		return nil
	}
	c, err := in.reserve(ctx, protocol, sites[0])
	defer c.busy.Unlock()
	var kept []string
	if err == nil {
		kept, err = in.setCopies(ctx, in.adminOutside(nil), c, copies, protocol, sites[0])
	}
	if err != nil {
		return err
	}
	elsewhere := sites[slices.IndexFunc(sites, func(site string) bool { return !slices.Contains(kept, site) })]
	err = in.amid(ctx, in.someOutage(f, kept[in.IntN(len(kept))]), func(via Admin) error {
		_, err := in.setCopies(ctx, via, c, copies, protocol, elsewhere)
		return err
	})
	if err == nil {
		_, err = in.setCopies(ctx, in.adminOutside(nil), c, 0, protocol, elsewhere)
	}
	return err
}

// setCopies sets a shelf's copies and its pin, and waits until its groups have both. Zero is a copy in every site. It returns
// the sites of the last group.
func (in *injector) setCopies(ctx context.Context, via Admin, c *changer, copies int, protocol, leader string) (kept []string, _ error) {
	o := newOrder("policies/set", map[string]any{"prefix": c.Keys.Shelf(c.shelf), "copies": copies, "pin": protocol, "pin_leader": leader})
	if copies == 0 {
		copies = len(in.lab.Sites())
	}
	o.Name, o.Gradual, c.leader = "policy", true, leader
	o.inForce = eachGroup(c.keys(), func(g Group) error {
		if err := checkVotingSites(g, votingSites[""]); err != nil {
			return err
		}
		kept = slices.Compact(slices.Sorted(slices.Values(g.Replicas)))
		if g.Switching || len(kept) != copies || g.Leader != leader {
			return unmet("a group is still %+v", g)
		}
		return nil
	})
	err := in.insist(ctx, via, o)
	return kept, err
}
