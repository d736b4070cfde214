package registry

import (
	"context"
	"strings"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

var versionKey = records + "version"

// BeginFinalizing makes a version the cluster's target, provided that every member has recorded a build that knows it.
// It cannot be undone: each member that hears of it raises its directory's floor.
func (g Registry) BeginFinalizing(ctx context.Context, target version.Version) error {
	_, err := g.update(ctx, func(r *membership.View) ([]kv.Op, error) {
		if r.Version.Target() >= target {
			return nil, nil
		}
		if old := presentWhere(r, func(v version.Range) bool { return v.Latest < target }); len(old) > 0 {
			return nil, refuse("not every node has been upgraded to version %d; upgrade or remove %s",
				target, strings.Join(old, ", "))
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
