package registry

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// A site gets a replica of every group and a voter in most, so a mistyped name must not make one. A node
// may join a site that has had a member, or that an operator has declared.

var sitesKey = records + "sites"

// declared is the record of the sites that may join without having had a member.
type declared struct {
	Sites []plan.Site
}

// Code implements codec.Value.
func (d *declared) Code(c *codec.Coder) {
	codec.Strings(c, 1, &d.Sites)
	// 2 was a time until which any site could join.
}

// An unknownSite is the error of a node that must wait until its site is declared.
type unknownSite struct{ error }

// DeclareSites lets nodes join some sites that have no member yet.
func (g Registry) DeclareSites(ctx context.Context, sites []plan.Site) error {
	for _, site := range sites {
		if err := ValidateSite(site); err != nil {
			return err
		}
	}
	for {
		var d declared
		at, err := g.get(ctx, sitesKey, &d)
		if err != nil {
			return err
		}
		d.Sites = slices.Compact(slices.Sorted(slices.Values(append(d.Sites, sites...))))
		done, err := g.commit(ctx, []kv.Compare{modifiedAt(sitesKey, at)}, []kv.Op{put(sitesKey, &d)})
		if done || err != nil {
			return err
		}
	}
}

// ValidateSite returns what is wrong with a site's name.
func ValidateSite(site plan.Site) error {
	if site == "" || len(site) > maxField || strings.ContainsAny(string(site), ", \t\n") {
		return refuse("%q cannot name a site; use 1 to %d bytes, with no commas or spaces", site, maxField)
	}
	return nil
}

func hasHad(r *membership.View, site plan.Site) bool {
	return slices.ContainsFunc(r.Members, func(m membership.Member) bool { return m.Site == site })
}

// checkSite returns an unknownSite unless a node may join that site.
func (g Registry) checkSite(ctx context.Context, site plan.Site) error {
	if hasHad(g.Node.Membership(), site) {
		return nil
	}
	var d declared
	if _, err := g.get(ctx, sitesKey, &d); err != nil || slices.Contains(d.Sites, site) {
		return err
	}
	r, err := g.Refresh(ctx)
	if err != nil || hasHad(r, site) {
		return err
	}
	known := slices.Compact(slices.Sorted(slices.Values(append(r.Sites(), d.Sites...))))
	return unknownSite{fmt.Errorf("the cluster has no site %q, only %q. Correct --site; or, to give a new site "+
		"replicas and votes, run `shapeshift site add %s`", site, known, site)}
}
