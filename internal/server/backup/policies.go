package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// setPolicies sets each policy whole, and after those that it inherits from. So each is valid if the last state is.
func setPolicies(ctx context.Context, to admin.Client, policies []admin.Policy) error {
	for _, p := range policies {
		err := to.Post(ctx, "/api/policies/set", p.Request())
		if err == nil && p.Pin != "" { // this only waits
			err = to.Post(ctx, "/api/pin", admin.PinRequest{Prefix: p.Prefix, Protocol: p.Pin, Leader: p.PinLeader})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkPolicies returns the refusal that setPolicies would meet. To bound each request it sends a few policies at a time,
// with those that they inherit from. The policies are in order of their prefixes.
func checkPolicies(ctx context.Context, to admin.Client, policies []admin.Policy) error {
	const atOnce = 64
	var sent []admin.Policy
	for next := range slices.Chunk(policies, atOnce) {
		unrelated := func(p admin.Policy) bool { return !strings.HasPrefix(string(next[0].Prefix), string(p.Prefix)) }
		sent = append(slices.DeleteFunc(sent, unrelated), next...)
		if err := to.Post(ctx, "/api/policies/check", sent); err != nil {
			return err
		}
	}
	return nil
}

// sitesOf returns some policies with nothing but their sites. Of two for one prefix, the later counts.
func sitesOf(policies []admin.Policy) (table policy.Table, err error) {
	for _, p := range policies {
		prefix, err := p.Prefix.Bytes()
		if err != nil {
			return nil, err
		}
		table = table.With(policy.Policy{Prefix: prefix, Sites: p.Sites})
	}
	return table, nil
}

// awaitSites waits until no key would reach a site that the cluster's policies bar. A policy is set at once, but
// its groups split and move only afterwards. It returns the policies that name sites.
func (c *cluster) awaitSites(ctx context.Context) (policy.Table, error) {
	var policies []admin.Policy
	if err := c.get(ctx, "/api/policies", &policies); err != nil {
		return nil, err
	}
	table, err := sitesOf(policies)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); len(table) > 0; time.Sleep(retryPause) {
		groups, err := c.groups(ctx)
		if err != nil {
			return nil, err
		}
		if err = checkSites(groups, table); err == nil {
			break
		}
		if time.Since(began) > callTimeout {
			return nil, fmt.Errorf("after %v %w; run this again once `shapeshift groups` shows the policies in force",
				callTimeout, err)
		}
	}
	return table, nil
}

// checkSites returns why some keys are, or may come to be, in a site that is barred to them.
func checkSites(groups []admin.Group, table policy.Table) error {
	bounds := table.Bounds()
	for _, g := range groups {
		if g.System {
			continue
		}
		span, err := admin.Range{Start: g.Start, End: g.End}.Span()
		if err != nil {
			return err
		}
		next, _ := slices.BinarySearch(bounds, span.Start+"\x00")
		if next < len(bounds) && span.Contains(bounds[next]) {
			return fmt.Errorf("group %d has not split at %q", g.ID, keys.Bare(bounds[next]))
		}
		p := table.For(span.Start)
		for _, site := range g.Replicas {
			if !p.Permits(site) {
				return fmt.Errorf("group %d still has a replica in %s", g.ID, site)
			}
		}
		if len(p.Sites) > 0 && (g.Down || g.Switching) {
			return fmt.Errorf("group %d is down, or still switching", g.ID)
		}
	}
	return nil
}

// policiesFor returns the saved policies that a restore of one prefix sets: those within it, and the sites that it
// inherited. What the cluster has set for the same keys is kept.
func policiesFor(prefix string, saved, own []admin.Policy) (set []admin.Policy, err error) {
	for _, p := range saved {
		of, err := p.Prefix.Bytes()
		if err != nil {
			return nil, err
		}
		if strings.HasPrefix(of, prefix) && !slices.ContainsFunc(own, func(o admin.Policy) bool { return o.Prefix == p.Prefix }) {
			set = append(set, p)
		}
	}
	all := slices.Concat(own, set)
	before, beforeErr := sitesOf(saved)
	after, afterErr := sitesOf(all)
	if sites := before.For(keys.User(prefix)).Sites; len(sites) > 0 && len(after.For(keys.User(prefix)).Sites) == 0 {
		confined := admin.Policy{Prefix: admin.Quote(prefix)}
		same := func(p admin.Policy) bool { return p.Prefix == confined.Prefix }
		if i := slices.IndexFunc(all, same); i >= 0 {
			confined = all[i]
		}
		confined.Sites = sites
		set = slices.Insert(slices.DeleteFunc(set, same), 0, confined)
	}
	return set, errors.Join(beforeErr, afterErr)
}
