package admin

import (
	"context"
	"fmt"
	"io"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// A Build is what a node runs. It is zero for a node that has not started since the last release without versions.
type Build struct {
	Release string          `json:"release"`
	Latest  version.Version `json:"latest_version"` // that the release knows
	Floor   version.Version `json:"floor_version"`  // that a release must know to open the node's data directory
}

func describeBuild(m membership.Member) Build {
	return Build{m.Release, m.Versions.Latest, m.Versions.Floor}
}

func (b Build) versions() version.Range { return version.Range{Floor: b.Floor, Latest: b.Latest} }

// ClusterVersion says how far a cluster has been upgraded.
type ClusterVersion struct {
	Active version.Version `json:"active"`
	// Available is the latest version that every member's release knows, if that is above Active.
	Available version.Version `json:"available,omitempty"`
	// Finalizing is the version that will become active once the members in WaitingFor have marked their directories.
	Finalizing version.Version `json:"finalizing,omitempty"`
	WaitingFor []string        `json:"waiting_for,omitempty"`
}

func describeVersion(r *membership.View) ClusterVersion {
	v := ClusterVersion{Active: r.Version.Active()}
	common := version.Latest
	for _, m := range registry.Present(r) {
		common = min(common, m.Versions.Latest)
	}
	if common > v.Active {
		v.Available = common
	}
	if target := r.Version.Target(); target > v.Active {
		v.Finalizing, v.WaitingFor = target, registry.BelowTarget(r)
	}
	return v
}

func (s *server) finalize(ctx context.Context, l *loop.Loop, _ struct{}) (ClusterVersion, error) {
	err := s.Finalize(ctx)
	return describeVersion(l.Membership()), err
}

// PrintVersion prints a line for people.
func PrintVersion(w io.Writer, v ClusterVersion) error {
	next := ""
	switch {
	case len(v.WaitingFor) > 0:
		next = fmt.Sprintf("; finalizing version %d, and waiting for %s", v.Finalizing, commas(v.WaitingFor))
	case v.Finalizing != 0:
		next = fmt.Sprintf("; finalizing version %d", v.Finalizing)
	case v.Available != 0:
		next = fmt.Sprintf("; every node knows version %d, which `shapeshift finalize` makes active for good", v.Available)
	}
	_, err := fmt.Fprintf(w, "the cluster is at version %d%s\n", v.Active, next)
	return err
}
