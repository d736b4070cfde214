package backup

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// permittedSites returns those of a cluster's sites that a policy permits.
func permittedSites(p policy.Policy, all []admin.Site) (sites []plan.Site) {
	for _, site := range all {
		if p.Permits(site.Name) {
			sites = append(sites, site.Name)
		}
	}
	return sites
}

// homesOf returns the site to keep each of some pages around, or "" where the policy does not limit the copies. The pages
// are in key order. A backup does not say who used its keys, so each site is given an equal run of each policy's bytes.
func homesOf(pages []contents, table policy.Table, all []admin.Site) []plan.Site {
	policies, total := make([]policy.Policy, len(pages)), make(map[string]int64)
	for i, page := range pages {
		policies[i] = table.For(keys.User(string(page.First)))
		total[policies[i].Prefix] += page.Size.Bytes
	}
	homes, placed := make([]plan.Site, len(pages)), make(map[string]int64)
	for i, p := range policies {
		if p.Copies == 0 {
			continue
		}
		if sites := slices.Sorted(slices.Values(permittedSites(p, all))); len(sites) > int(p.Copies) {
			middle := placed[p.Prefix] + pages[i].Size.Bytes/2
			homes[i] = sites[middle*int64(len(sites))/(total[p.Prefix]+1)]
		}
		placed[p.Prefix] += pages[i].Size.Bytes
	}
	return homes
}
