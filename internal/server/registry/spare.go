package registry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/server/census"
)

// This file decides when an ID may be removed. That cannot be undone, and a disk that looks lost may
// only be unmounted, so it waits until every group is shown to work without the ID. A group that is
// down shows nothing: its reachable replicas may not know who its voters are by now.

const (
	// Groups get so long to notice that a node has gone, and to elect leaders in its place.
	spareTimeout  = 3 * time.Second
	spareInterval = 100 * time.Millisecond
)

// A Census lists the groups of a span, as census.Node.Groups does.
type Census func(context.Context, keys.Span) ([]census.Group, error)

// A Needed is the error of an ID that some group cannot do without, for now.
type Needed struct {
	Text    string
	Running bool // the node is in touch with that group
}

func (n Needed) Error() string { return n.Text }

// survey lists all the groups, and for a while asks again about those that do not spare a member. In
// a large cluster some group is always between leaders, so one census might never be enough.
func (list Census) survey(ctx context.Context, m membership.Member, r *membership.View) ([]census.Group, error) {
	var spared []census.Group
	deadline := time.Now().Add(spareTimeout)
	for span := census.Everything; ; time.Sleep(spareInterval) {
		groups, err := list(ctx, span)
		if err != nil {
			return nil, err
		}
		var doubtful []census.Group
		for _, g := range groups {
			if spares(g, m, r) {
				spared = append(spared, g)
			} else {
				doubtful = append(doubtful, g)
			}
		}
		if len(doubtful) == 0 || time.Now().After(deadline) {
			return append(spared, doubtful...), nil
		}
		span = keys.Span{Start: doubtful[0].Descriptor.Span.Start, End: doubtful[len(doubtful)-1].Descriptor.Span.End}
	}
}

func spares(g census.Group, m membership.Member, r *membership.View) bool {
	return !g.Down && g.Spares(m.ID, r)
}

// checkSpared returns a Needed unless all the groups work without a member. The membership may be newer
// than the census, and none that it has removed is counted on.
func checkSpared(groups []census.Group, m membership.Member, r *membership.View) error {
	i := slices.IndexFunc(groups, func(g census.Group) bool { return !spares(g, m, r) })
	if i < 0 {
		return nil
	}
	g := groups[i]
	switch id := g.Descriptor.Group; {
	case g.Down:
		return Needed{Text: fmt.Sprintf("group %d is down, and may need the disk of %s: %s", id, m.Name, r.Explain(g.Blocker))}
	case g.Live.Has(m.ID) || g.Heard.Has(m.ID):
		return Needed{Text: fmt.Sprintf("group %d still hears from %s", id, m.Name), Running: true}
	default:
		live := func(id plan.NodeID) bool { return id == m.ID || g.Live.Has(id) }
		others := r.Names(slices.DeleteFunc(slices.Clone(g.Plan.Replicas), live))
		return Needed{Text: fmt.Sprintf("group %d has no majority without %s", id, strings.Join(append(others, m.Name), ", "))}
	}
}

// stillMembers returns the conditions that no replica which was counted on in a member's groups has
// been removed since a view was taken. So of two IDs that a group can spare only one at a time, only one goes.
// Comparing the stamp would do too, but then the nodes of a wiped site would have to rejoin in turn.
func stillMembers(groups []census.Group, m membership.Member, r *membership.View) (conditions []kv.Compare) {
	var counted []plan.NodeID
	for _, g := range groups {
		if g.Plan.Replicas.Has(m.ID) || g.Pending != nil && g.Pending.Replicas.Has(m.ID) {
			counted = append(counted, g.Live...)
		}
	}
	for _, id := range plan.NewNodes(counted...) {
		conditions = append(conditions, kv.Compare{
			Span: keys.Point(memberKey(id)), Target: kv.TargetModified, Relation: kv.Less, Number: int64(r.Revision + 1),
		})
	}
	return conditions
}

// mayRemove returns the conditions on which a transaction may remove a member, or else a Needed.
func (g Registry) mayRemove(ctx context.Context, m membership.Member, list Census) ([]kv.Compare, error) {
	groups, err := list.survey(ctx, m, g.Node.Membership())
	if err != nil {
		return nil, err
	}
	r, err := g.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	return stillMembers(groups, m, r), checkSpared(groups, m, r)
}

// Remove takes a member out for good, provided that the groups and the policies can do without it.
func (g Registry) Remove(ctx context.Context, m membership.Member, list Census) error {
	groups, err := list.survey(ctx, m, g.Node.Membership())
	if err != nil {
		return fmt.Errorf("cannot tell whether %s is needed: %w", m.Name, err)
	}
	_, err = g.update(ctx, func(r *membership.View) ([]kv.Op, error) {
		switch needed, is := errors.AsType[Needed](checkSpared(groups, m, r)); {
		case needed.Running:
			return nil, refuse("%s still has replicas; drain it, and wait until `shapeshift nodes` shows none", m.Name)
		case is:
			return nil, refuse("%v; bring nodes back first", needed)
		}
		return changeStanding(r, m.ID, membership.Removed, false)
	})
	return err
}
