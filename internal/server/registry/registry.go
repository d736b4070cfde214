// Package registry stores the authoritative membership: who the members are, and the policies.
//
// They are records in the system group, changed by ordinary transactions. There is one key for each
// member, name and policy, so changes to different ones never conflict. Every change also puts one
// common key, the stamp, without comparing it. A key's revisions strictly rise, so the stamp's
// revision orders the changes, and two views with the same Revision are the same view.
//
// A member's record is never deleted, so no ID is given twice. A name has at most one member that
// has not been removed.
package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

var (
	records      = keys.System.Start + "roster/"
	stampKey     = records + "stamp"
	fencedKey    = records + "fenced"
	memberPrefix = records + "member/"
	namePrefix   = records + "name/"
	policyPrefix = records + "policy/"
	holdPrefix   = records + "hold/"
)

func memberKey(id plan.NodeID) string { return fmt.Sprintf("%s%08x", memberPrefix, id) }

// MemberKey returns the key of a member's record.
func MemberKey(id plan.NodeID) string { return memberKey(id) }

// founding is the Revision of a founder's first view, which is on its disk but not yet in the store.
const founding kv.Revision = 1

// A Refusal is an error that trying again will not mend.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refuse(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// A Node is the running node through which a Registry works.
type Node interface {
	Self() plan.NodeID
	Txn(context.Context, *kv.Txn) (kv.Result, error)
	// Membership returns the newest membership view that the node has heard of.
	Membership() *membership.View
	// SetMembership tells the node of a membership view, which it spreads if it is newer.
	SetMembership(*membership.View)
}

// A Registry reads and changes the records. It is safe for concurrent use.
type Registry struct{ Node Node }

// Founding returns the first membership view of a new cluster, whose founder it gives an ID.
func Founding(founder membership.Member, defaults policy.Policy) *membership.View {
	founder.ID, founder.Slot = newID(0), 1
	return &membership.View{
		Revision: founding,
		Members:  []membership.Member{founder},
		Policies: policy.Table{}.With(defaults),
		Version:  version.At(founder.Versions.Latest),
	}
}

// Unrecorded reports whether r is a founder's first view, which Refresh has yet to record.
func Unrecorded(r *membership.View) bool { return r.Revision == founding }

// Refresh brings the node's membership up to date, and returns it.
func (g Registry) Refresh(ctx context.Context) (*membership.View, error) {
	r, _, err := g.Confirm(ctx)
	return r, err
}

// Confirm is Refresh, and also returns the revision at which it read the records.
func (g Registry) Confirm(ctx context.Context) (*membership.View, kv.Revision, error) {
	known := g.Node.Membership()
	if Unrecorded(known) {
		if err := g.seed(ctx, known); err != nil {
			return nil, 0, err
		}
	}
	result, err := g.Node.Txn(ctx, &kv.Txn{
		If:   unchanged(known),
		Else: []kv.Op{{Kind: kv.OpRange, Span: keys.Prefix(records)}},
	})
	if err != nil {
		return nil, 0, err
	}
	if result.Succeeded {
		return known, result.Revision, nil
	}
	r, err := assemble(result.Ops[0].Records)
	switch {
	case err != nil:
		return nil, 0, err
	case ahead(known, r):
		if _, err := g.commit(ctx, []kv.Compare{modifiedAt(stampKey, r.Revision)}, restoration(known, r)); err != nil {
			return nil, 0, err
		}
		return g.Confirm(ctx)
	case r.Revision == 0:
		return nil, 0, errors.New("the system group has no record of the members")
	}
	g.Node.SetMembership(r)
	return r, result.Revision, nil
}

// seed records a founder's first view, unless it did so before a crash.
func (g Registry) seed(ctx context.Context, r *membership.View) error {
	founder := r.Members[0]
	writes := []kv.Op{putMember(founder), put(namePrefix+founder.Name, &nameRecord{ID: founder.ID}), put(versionKey, &r.Version)}
	for _, p := range r.Policies {
		writes = append(writes, put(policyPrefix+p.Prefix, &p))
	}
	_, err := g.commit(ctx, []kv.Compare{modifiedAt(stampKey, 0)}, writes)
	return err
}

func assemble(all []kv.Record) (*membership.View, error) {
	r := new(membership.View)
	for _, record := range all {
		var err error
		switch {
		case record.Key == stampKey:
			r.Revision = record.Modified
		case record.Key == versionKey:
			err = codec.Unmarshal(record.Value, &r.Version)
		case record.Key == leasesKey:
			r.Leases = true
		case record.Key == rebuiltKey:
			r.Rebuilt = record.Modified
		case record.Key == fencedKey:
			err = codec.Unmarshal(record.Value, &r.Fenced)
		case strings.HasPrefix(record.Key, memberPrefix):
			var m membership.Member
			err = codec.Unmarshal(record.Value, &m)
			r.Members = append(r.Members, m)
		case strings.HasPrefix(record.Key, policyPrefix):
			var p policy.Policy
			err = codec.Unmarshal(record.Value, &p)
			r.Policies = append(r.Policies, p)
		case strings.HasPrefix(record.Key, holdPrefix):
			var h membership.Hold
			err = codec.Unmarshal(record.Value, &h)
			r.Holds = append(r.Holds, h.Committed(record.Modified))
		}
		if err != nil {
			return nil, fmt.Errorf("the record %q: %w", record.Key, err)
		}
	}
	return r, nil
}

// commit makes one change if its conditions hold.
func (g Registry) commit(ctx context.Context, conditions []kv.Compare, writes []kv.Op) (bool, error) {
	result, err := g.Node.Txn(ctx, &kv.Txn{If: conditions, Then: stamped(writes)})
	return result.Succeeded, err
}

func stamped(writes []kv.Op) []kv.Op {
	return append(writes, kv.Op{Kind: kv.OpPut, Span: keys.Point(stampKey)})
}

// update makes the writes that change asks for, provided that the view it saw is still the newest,
// until it asks for none. It returns that view.
func (g Registry) update(
	ctx context.Context, change func(*membership.View) ([]kv.Op, error),
) (*membership.View, error) {
	return g.updateIf(ctx, everything, func(r *membership.View) []kv.Compare { return []kv.Compare{modifiedAt(stampKey, r.Revision)} }, change)
}

// updateIf is update for a change that rests on only a part of the view. current says that that part is as it was.
func (g Registry) updateIf(
	ctx context.Context, within scope, current func(*membership.View) []kv.Compare, change func(*membership.View) ([]kv.Op, error),
) (*membership.View, error) {
	lock := updateLock{Registry: g, scope: within}
	defer lock.end(ctx)
	for overtaken := 0; ; overtaken++ {
		if overtaken >= mostOvertaken {
			if err := lock.take(ctx); err != nil {
				return nil, err
			}
		}
		r, err := g.Refresh(ctx)
		if err != nil {
			return nil, err
		}
		writes, err := change(r)
		if err != nil || len(writes) == 0 {
			return r, err
		}
		result, err := lock.whenFree(ctx, current(r), stamped(writes))
		if err != nil {
			return nil, err
		}
		if result.Succeeded {
			return g.Refresh(ctx)
		}
	}
}

// EditPolicy changes the policy of one prefix, unless the cluster could not meet the result.
func (g Registry) EditPolicy(
	ctx context.Context, prefix string, edit func(*policy.Policy),
) (*membership.View, error) {
	return g.EditPolicyIf(ctx, prefix, nil, edit)
}

// EditPolicyIf is EditPolicy under some more conditions, which it asks for before each attempt, unless provided is nil.
func (g Registry) EditPolicyIf(
	ctx context.Context, prefix string, provided func() ([]kv.Compare, error), edit func(*policy.Policy),
) (*membership.View, error) {
	var more []kv.Compare
	current := func(r *membership.View) []kv.Compare { return append(groundsOfPolicy(r, prefix), more...) }
	return g.updateIf(ctx, everything, current, func(r *membership.View) (_ []kv.Op, err error) {
		if provided != nil {
			if more, err = provided(); err != nil {
				return nil, err
			}
		}
		p := r.Policies.Get(prefix)
		edit(&p)
		p.Prefix = prefix
		if p.Same(r.Policies.Get(prefix)) {
			return nil, nil
		}
		// Policies that were out of reach already must not stand in the way of taking one back.
		if err := policy.CheckChange(r.Policies, r.Policies.With(p), r.Census(), r.Census()); err != nil {
			return nil, Refusal(err.Error())
		}
		if p.Same(policy.Policy{}) {
			return []kv.Op{{Kind: kv.OpDelete, Span: keys.Point(policyPrefix + prefix)}}, nil
		}
		return []kv.Op{put(policyPrefix+prefix, &p)}, nil
	})
}

// groundsOfPolicy returns the conditions under which all that bears on a prefix's policy is as a view has it: the
// members, and the policies of the prefixes that contain it or lie within it. If any change at all made it start again,
// a node that is far from the system group could be overtaken for ever by nearer ones.
func groundsOfPolicy(r *membership.View, prefix string) []kv.Compare {
	conditions := append(notRecovered(r),
		notNewer(r, keys.Prefix(memberPrefix)), // those are never deleted
		notNewer(r, keys.Prefix(policyPrefix+prefix)))
	for length := range len(prefix) {
		conditions = append(conditions, notNewer(r, keys.Point(policyPrefix+prefix[:length])))
	}
	for _, p := range r.Policies { // notNewer does not see a deletion
		if strings.HasPrefix(p.Prefix, prefix) || strings.HasPrefix(prefix, p.Prefix) {
			conditions = append(conditions, kv.Compare{
				Span: keys.Point(policyPrefix + p.Prefix), Target: kv.TargetVersion, Relation: kv.Greater,
			})
		}
	}
	return conditions
}

// notNewer is the condition that no record of a span has been put since a view.
func notNewer(r *membership.View, span keys.Span) kv.Compare {
	return kv.Compare{Span: span, Target: kv.TargetModified, Relation: kv.Less, Number: int64(r.Revision) + 1}
}

// notRecovered returns the conditions that a recovery has neither set the records back from a view, nor been recorded since.
func notRecovered(r *membership.View) []kv.Compare {
	return []kv.Compare{
		{Span: keys.Point(stampKey), Target: kv.TargetModified, Relation: kv.Greater, Number: int64(r.Revision) - 1},
		notNewer(r, keys.Point(fencedKey)),
	}
}

// Named returns the member of that name which has not been removed.
func Named(r *membership.View, name string) (membership.Member, bool) {
	i := slices.IndexFunc(r.Members, func(m membership.Member) bool {
		return m.Name == name && m.Standing != membership.Removed
	})
	if i < 0 {
		return membership.Member{}, false
	}
	return r.Members[i], true
}

// Present returns the members that have not been removed, in order of site and name.
func Present(r *membership.View) []membership.Member {
	members := slices.DeleteFunc(slices.Clone(r.Members), func(m membership.Member) bool {
		return m.Standing == membership.Removed
	})
	slices.SortFunc(members, func(a, b membership.Member) int {
		return cmp.Or(cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name))
	})
	return members
}

// SetStanding drains a member, or takes that back. Unless forced, it refuses to leave too few members for
// the policies. It can also remove one, but only Remove first asks whether the groups can do without it.
func (g Registry) SetStanding(ctx context.Context, id plan.NodeID, standing membership.Standing, force bool) error {
	_, err := g.update(ctx, func(r *membership.View) ([]kv.Op, error) { return changeStanding(r, id, standing, force) })
	return err
}

func changeStanding(r *membership.View, id plan.NodeID, standing membership.Standing, force bool) ([]kv.Op, error) {
	m, found := r.Member(id)
	switch {
	case found && m.Standing == standing:
		return nil, nil
	case !found || m.Standing == membership.Removed:
		return nil, refuse("node %d is no longer a member", id)
	}
	if standing != membership.Active {
		if err := checkPolicies(r, m, force); err != nil {
			return nil, err
		}
	}
	m.Standing = standing
	return []kv.Op{putMember(m)}, nil
}

func checkPolicies(r *membership.View, m membership.Member, force bool) error {
	rest := r.Census()
	if m.Standing == membership.Active {
		rest[m.Site]--
	}
	if rest[m.Site] == 0 {
		delete(rest, m.Site)
	}
	if len(rest) == 0 {
		return refuse("%s is the last active node; add another first", m.Name)
	}
	if err := policy.CheckChange(r.Policies, r.Policies, r.Census(), rest); err != nil && !force {
		return refuse("without %s, %v", m.Name, err)
	}
	return nil
}

func modifiedAt(key string, rev kv.Revision) kv.Compare {
	return kv.Compare{Span: keys.Point(key), Target: kv.TargetModified, Relation: kv.Equal, Number: int64(rev)}
}

func put(key string, v codec.Value) kv.Op {
	return kv.Op{Kind: kv.OpPut, Span: keys.Point(key), Value: codec.Marshal(v)}
}

func putMember(m membership.Member) kv.Op { return put(memberKey(m.ID), &m) }
