package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
)

// checkPolicies returns the refusal that setting some policies, in order, would meet. To bound each request it sends a few
// at a time, with those that they inherit from.
func checkPolicies(ctx context.Context, to admin.Client, policies []admin.Policy) error {
	const atOnce = 64
	policies = slices.SortedStableFunc(slices.Values(policies), func(a, b admin.Policy) int { return cmp.Compare(a.Prefix, b.Prefix) })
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

// awaitSites waits until no key of a span would reach a site that the cluster's policies bar. A policy is set at once, but
// its groups split and move only afterwards. It returns the policies that name sites.
func (c *cluster) awaitSites(ctx context.Context, within keys.Span) (policy.Table, error) {
	var policies []admin.Policy
	if err := c.get(ctx, "/api/policies", &policies); err != nil {
		return nil, err
	}
	table, err := admin.SitesOf(policies)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); len(table) > 0; time.Sleep(retryPause) {
		groups, err := c.queryGroups(ctx, "informed=true")
		if err != nil {
			return nil, err
		}
		if err = admin.CheckSites(groups, table, within); err == nil {
			break
		}
		if time.Since(began) > callTimeout {
			return nil, fmt.Errorf("after %v %w; run this again once `shapeshift groups` shows the policies in force",
				callTimeout, err)
		}
	}
	return table, nil
}

// awaitSurvival waits until the keys survive what the backup's policies name, if those name anything. If they still do not after
// callTimeout, as when a site is down, it says so and goes on.
func (r *restore) awaitSurvival(ctx context.Context) error {
	if r.noPolicies || !slices.ContainsFunc(r.Policies, func(p admin.Policy) bool { return p.Survive != "" }) {
		return nil
	}
	for began := time.Now(); ; time.Sleep(retryPause) {
		groups, err := r.cluster.queryGroups(ctx, "informed=true&system=true")
		if err != nil {
			return err
		}
		if err = admin.CheckSurvival(groups, r.span()); err == nil {
			return nil
		} else if time.Since(began) > callTimeout {
			r.Doubts = append(r.Doubts, fmt.Sprintf("the keys do not yet survive what their policies name: %v; see `shapeshift nodes --wait`", err))
			return nil
		}
	}
}

func tableOf(policies []admin.Policy) (table policy.Table, err error) {
	for _, listed := range policies {
		p, err := listed.Parse()
		if err != nil {
			return nil, err
		}
		table = table.With(p)
	}
	return table, nil
}

// A replacement is a policy that a restore sets, and what its prefix had before.
type replacement struct {
	Set    admin.Policy `json:"set"`
	Before admin.Policy `json:"before"`
}

// takeBack returns what a policy replaced, if a restore that was given up set it and nobody has changed it since.
func (n note) takeBack(p policy.Policy) (before policy.Policy, noted bool) {
	for _, each := range slices.Backward(n.Policies) {
		if set, _ := each.Set.Parse(); set.Prefix == p.Prefix && set.Same(p) {
			before, err := each.Before.Parse()
			return before, err == nil
		}
	}
	return p, false
}

func (n *note) add(set, before policy.Policy) {
	if noted, is := n.takeBack(set); !is || !noted.Same(before) {
		n.Policies = append(n.Policies, replacement{admin.DescribePolicy(set), admin.DescribePolicy(before)})
	}
}

// isWithin reports whether every site that p permits is one that q does.
func isWithin(p, q policy.Policy) bool {
	return len(q.Sites) == 0 || len(p.Sites) > 0 && !slices.ContainsFunc(p.Sites, func(site plan.Site) bool { return !q.Permits(site) })
}

// keepSites returns the backup's policies, with the sites of one that is being taken back if it would otherwise gain any.
// The operator may have set the same sites since, which leaves no trace.
func (s *settings) keepSites(p, before policy.Policy, found, saved policy.Table) (policy.Table, error) {
	if isWithin(before, p) || isWithin(saved.For(keys.User(p.Prefix)), p) {
		return saved, nil
	}
	for _, q := range saved.With(p) { // p's prefix, and the longer ones that have had its sites
		next := saved.For(keys.User(q.Prefix))
		if !strings.HasPrefix(q.Prefix, p.Prefix) || isWithin(next, p) || !isWithin(found.For(keys.User(q.Prefix)), p) {
			continue
		}
		if !isWithin(p, next) {
			return nil, errors.New(describeConflict(q.Prefix, next, p))
		}
		kept := saved.Get(q.Prefix)
		if kept.Same(policy.Policy{}) {
			kept = before
		}
		kept.Sites = p.Sites
		s.remarks = append(s.remarks, fmt.Sprintf(`the prefix "%s" keeps the sites %v, which may be from a restore that was given up`,
			admin.Quote(q.Prefix), p.Sites))
		saved = saved.With(kept)
	}
	return saved, nil
}

func describeConflict(prefix string, saved, own policy.Policy) string {
	return fmt.Sprintf(`the backup has the sites %v for the prefix "%s", and the cluster %v`, saved.Sites, admin.Quote(prefix), own.Sites)
}

// addPolicies lists each policy after those that it inherits from, and takes them back in the opposite order. So each step
// is valid if the first and last states are.
func (s *settings) addPolicies(prefix string, listed []admin.Policy) error {
	saved, err := tableOf(listed)
	if err != nil {
		return err
	}
	defer s.remarkOnPolicies(prefix, saved)
	found := s.table
	var takenBack policy.Table
	for _, p := range slices.Backward(found) {
		if before, noted := s.note.takeBack(p); noted {
			takenBack, s.table = append(takenBack, before), s.table.With(before)
			if saved, err = s.keepSites(p, before, found, saved); err != nil {
				return err
			}
		}
	}
	own := s.table
	defer s.remarkOnReplaced(prefix, own, saved)
	if key := keys.User(prefix); !isWithin(own.For(key), saved.For(key)) { // the prefix keeps the sites that it inherited
		p := saved.Get(prefix)
		p.Sites = saved.For(key).Sites
		saved = saved.With(p)
	}
	if key := keys.User(prefix); saved.For(key).Survive > cmp.Or(own.For(key).Survive, policy.SurviveSite) ||
		len(saved.Get(prefix).Sites) > 0 && own.For(key).Survive == 0 { // and what it survived, if that is more, or the sites may need it
		p := saved.Get(prefix)
		p.Survive = saved.For(key).Survive
		saved = saved.With(p)
	}
	if key := keys.User(prefix); own.For(key).Copies == 0 && saved.For(key).Copies != 0 { // and its number of copies
		p := saved.Get(prefix)
		p.Copies = saved.For(key).Copies
		saved = saved.With(p)
	}
	var set policy.Table
	for _, p := range saved {
		if !strings.HasPrefix(p.Prefix, prefix) {
			continue
		}
		if p, err = s.reconcile(p, own, prefix == ""); err != nil {
			return err
		}
		if before := own.Get(p.Prefix); !p.Same(before) {
			s.note.add(p, before)
			set, s.table = append(set, p), s.table.With(p)
		}
	}
	// If they would all be set again, no group need move back and forth.
	if slices.ContainsFunc(takenBack, func(p policy.Policy) bool { return !s.table.Get(p.Prefix).Same(found.Get(p.Prefix)) }) {
		set = s.around(set, takenBack, found)
	}
	for _, p := range set {
		s.policies = append(s.policies, admin.DescribePolicy(p))
	}
	return nil
}

// around returns the steps that take some policies back and set others. A prefix keeps its sites until the others have been
// set, since the restore may be interrupted between any two steps.
func (s *settings) around(set, takenBack, found policy.Table) (steps policy.Table) {
	var last policy.Table
	for _, before := range takenBack {
		p := found.Get(before.Prefix)
		if isWithin(before, p) {
			steps = append(steps, before)
			continue
		}
		meanwhile := policy.Policy{Prefix: p.Prefix, Sites: p.Sites, Survive: found.For(keys.User(p.Prefix)).Survive, Copies: p.Copies}
		s.note.add(meanwhile, before)
		if !slices.ContainsFunc(set, func(q policy.Policy) bool { return q.Prefix == p.Prefix }) {
			last = append(last, before)
		}
		steps = append(steps, meanwhile)
	}
	return slices.Concat(steps, set, last)
}

// reconcile returns the policy that a prefix gets, given the backup's and the cluster's own. A whole restore prefers the
// former, and one of a prefix the latter. Neither permits a site that the cluster's own policies bar, nor survives less than
// the cluster's policy of that prefix.
func (s *settings) reconcile(saved policy.Policy, own policy.Table, whole bool) (policy.Policy, error) {
	key := keys.User(saved.Prefix)
	p, has, inForce := saved, own.Get(saved.Prefix), own.For(key)
	if !whole && !has.Same(policy.Policy{}) {
		p = has
	} else if p.Pin == 0 {
		p.Pin, p.PinLeader = has.Pin, has.PinLeader
	}
	p.Copies = cmp.Or(has.Copies, p.Copies) // the cluster may have room for no more
	if has.Survive >= s.table.With(p).For(key).Survive {
		p.Survive = has.Survive
	}
	if len(p.Protocols) == 0 {
		p.Protocols = has.Protocols
	}
	both := slices.DeleteFunc(slices.Clone(saved.Sites), func(site plan.Site) bool { return !inForce.Permits(site) })
	enough := policy.Policy{Survive: max(p.Survive, s.table.For(key).Survive, policy.SurviveSite)}.Need(nil).Sites
	conflict := describeConflict(p.Prefix, saved, inForce)
	switch p.Sites = has.Sites; {
	case len(saved.Sites) == 0, !whole && len(has.Sites) > 0:
	case len(both) == len(saved.Sites), len(both) == len(inForce.Sites), len(both) >= enough:
		p.Sites = both
	case whole:
		return p, errors.New(conflict)
	default:
		s.remarks = append(s.remarks, conflict+", which it keeps")
	}
	if p.PinLeader != has.PinLeader && !s.table.With(p).For(key).Permits(p.PinLeader) {
		p.PinLeader = ""
	}
	return p, nil
}
