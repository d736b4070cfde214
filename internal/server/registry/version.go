package registry

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

var versionKey = records + "version"

// Builds is the range that each member's process has just given in a handshake, by name. It is zero if there was no answer.
type Builds map[string]version.Range

// Where names, in order, the members whose ranges match.
func (b Builds) Where(match func(version.Range) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b)), func(name string) bool { return !match(b[name]) })
}

// recordPatience is how long a member that has just started has to record its build.
const recordPatience = 10 * time.Second

// Finalize begins to finalize an upgrade if every member runs the newest build, and returns the version to wait for. The
// records of those that have just restarted may be of their former builds, be they older or newer.
func (g Registry) Finalize(ctx context.Context, r *membership.View, running Builds) (version.Version, error) {
	// The newest build of any member sets the goal, so that asking a node that has not been upgraded is an error too.
	goal := r.Version.Target()
	for _, m := range Present(r) {
		goal = max(goal, cmp.Or(running[m.Name].Latest, m.Versions.Latest))
	}
	if goal == r.Version.Target() {
		return goal, nil
	}
	// A member that is down would hold the second step up, and may be down because its old binary is being put back.
	if silent := running.Where(func(v version.Range) bool { return v.Latest == 0 }); len(silent) > 0 {
		return 0, refuse("no answer from %s; every node must be up, or removed, before an upgrade is finalized", strings.Join(silent, ", "))
	}
	if old := running.Where(func(v version.Range) bool { return v.Latest < goal }); len(old) > 0 {
		return 0, errNotUpgraded(goal, old)
	}
	for began := time.Now(); ; time.Sleep(retry) {
		err := g.BeginFinalizing(ctx, goal)
		if !errors.As(err, new(Refusal)) || ctx.Err() != nil || time.Since(began) > recordPatience {
			return goal, err
		}
	}
}

func errNotUpgraded(target version.Version, old []string) error {
	return refuse("not every node has been upgraded to version %d; upgrade or remove %s", target, strings.Join(old, ", "))
}

// BeginFinalizing makes a version the cluster's target, provided that every member has recorded a build that knows it.
// It cannot be undone: each member that hears of it raises its directory's floor.
func (g Registry) BeginFinalizing(ctx context.Context, target version.Version) error {
	_, err := g.update(ctx, func(r *membership.View) ([]kv.Op, error) {
		if r.Version.Target() >= target {
			return nil, nil
		}
		if old := presentWhere(r, func(v version.Range) bool { return v.Latest < target }); len(old) > 0 {
			return nil, errNotUpgraded(target, old)
		}
		return []kv.Op{put(versionKey, new(r.Version.Towards(target)))}, nil
	})
	return err
}

// BelowTarget names the members that have yet to record a floor as high as the cluster's target.
func BelowTarget(r *membership.View) []string {
	return presentWhere(r, func(v version.Range) bool { return v.Floor < r.Version.Target() })
}

// MayActivate reports whether the cluster's target is not active yet, but is every member's floor.
func MayActivate(r *membership.View) bool {
	return !r.Active(r.Version.Target()) && len(BelowTarget(r)) == 0
}

// Activate makes the cluster's target its active version, if MayActivate holds of the records.
func (g Registry) Activate(ctx context.Context) error {
	_, err := g.update(ctx, func(r *membership.View) ([]kv.Op, error) {
		if !MayActivate(r) {
			return nil, nil
		}
		return []kv.Op{put(versionKey, new(version.At(r.Version.Target())))}, nil
	})
	return err
}

// checkVersion refuses an applicant whose build cannot run in the cluster, and returns the condition that the cluster's
// version has not changed since. The applicant makes its directory with the target as its floor.
func (g Registry) checkVersion(ctx context.Context, m membership.Member) (kv.Compare, error) {
	var v version.Cluster
	at, err := g.get(ctx, versionKey, &v)
	switch {
	case err != nil:
	case m.Versions.Latest < v.Target():
		err = refuse("the cluster needs version %d, and this build knows up to %d; run a newer shapeshift",
			v.Target(), m.Versions.Latest)
	case m.Versions.Floor > v.Active():
		err = refuse("the cluster is at version %d, and this build needs %d; run the release that the other nodes run",
			v.Active(), m.Versions.Floor)
	}
	return modifiedAt(versionKey, at), err
}

func presentWhere(r *membership.View, match func(version.Range) bool) (names []string) {
	for _, m := range Present(r) {
		if match(m.Versions) {
			names = append(names, m.Name)
		}
	}
	return names
}
