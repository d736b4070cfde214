package node

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/server/admin"
	"github.com/shapeshift-kv/shapeshift/internal/server/loop"
	"github.com/shapeshift-kv/shapeshift/internal/server/registry"
)

// This file keeps the node's side of the invariant in package version.

// A versionFloor keeps the floors of the data directory and the transport in step with the cluster's version.
type versionFloor struct{ *localMember }

func (m *localMember) floor() versionFloor { return versionFloor{m} }

// adoptFloor gives the transport the directory's floor, and raises both to what this build and the known membership need.
// It comes before anything is written to the log or the store.
func (e *entrance) adoptFloor(ctx context.Context, known *membership.View) error {
	floor, err := e.dir.Floor()
	if err != nil {
		return err
	}
	if floor < version.Oldest {
		if err := e.awaitOldNodes(ctx, known); err != nil {
			return err
		}
	}
	return e.floor().raise(max(floor, version.Oldest, known.Version.Target()))
}

// raise makes a floor durable, and only then lets the transport, and so the member's record, announce it.
func (f versionFloor) raise(floor version.Version) error {
	if floor > version.Latest {
		return errOutdated(floor)
	}
	raised, err := f.dir.RaiseFloor(floor)
	if err != nil {
		return diskError(f.Data, err)
	}
	if raised {
		f.Logger.Info("marked the data directory, which older builds will now refuse", "version", floor)
	}
	f.peers.RaiseFloor(floor)
	return nil
}

// follow is raise for a running node. It touches the disk only if the floor rises.
func (f versionFloor) follow(floor version.Version) error {
	if floor <= f.peers.Versions().Floor {
		return nil
	}
	return f.raise(floor)
}

func errOutdated(needed version.Version) error {
	return fmt.Errorf("the cluster has been finalized at version %d, and this build knows up to %d; run a newer shapeshift",
		needed, version.Latest)
}

// awaitOldNodes waits while any member runs with a floor below version.Oldest. Its release is too old to talk to, or has
// not been finalized, and would lose its way back by taking this node's packets. The directory is not marked until then,
// so an operator who has upgraded one node by mistake can put its old binary back.
func (e *entrance) awaitOldNodes(ctx context.Context, known *membership.View) error {
	defer e.heldUp.Store(nil)
	for said := ""; ; time.Sleep(inquiryPause) {
		old := e.floor().probe(ctx, known).Where(func(v version.Range) bool { return v.Latest != 0 && v.Floor < version.Oldest })
		if len(old) == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		why := fmt.Sprintf("this release cannot run beside %s, whose cluster version is below %d; stop every node and upgrade "+
			"them all, or put the old binary back on this one, whose data is unchanged", strings.Join(old, ", "), version.Oldest)
		if why != said {
			e.Logger.Warn("waiting to start", "because", why)
			e.heldUp.Store(&why)
			said = why
		}
	}
}

// probe shakes hands with every member, and returns the range of each by name. One that does not answer has the zero range.
func (f versionFloor) probe(ctx context.Context, r *membership.View) registry.Builds {
	ctx, cancel := context.WithTimeout(ctx, inquiryTimeout)
	defer cancel()
	var mu sync.Mutex
	var probes sync.WaitGroup
	builds := registry.Builds{}
	for _, m := range registry.Present(r) {
		probes.Go(func() {
			found := f.peers.Versions()
			if m.ID != f.self.ID {
				found = f.peers.Probe(ctx, m.Peer)
			}
			mu.Lock()
			defer mu.Unlock()
			builds[m.Name] = found
		})
	}
	probes.Wait()
	return builds
}

// finalize raises the cluster's version to the latest that all its members know.
func (f versionFloor) finalize(ctx context.Context, running *loop.Loop) error {
	records := registry.Registry{Node: running}
	r, err := records.Refresh(ctx)
	if err != nil {
		return err
	}
	goal, err := records.Finalize(ctx, r, f.probe(ctx, r))
	if err != nil {
		return err
	}
	for ; !running.Membership().Active(goal); time.Sleep(taskInterval) {
		if err := cmp.Or(ctx.Err(), running.Err()); err != nil {
			return fmt.Errorf("finalizing has begun and cannot be undone; it will end by itself once it hears from %s: %w",
				strings.Join(registry.BelowTarget(running.Membership()), ", "), err)
		}
	}
	return nil
}

// activate takes the second step of a finalization, if that is due and the node leads the system group.
func activate(running *loop.Loop) error {
	if !running.Status().LeadsSystem || !registry.MayActivate(running.Membership()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), taskTimeout)
	defer cancel()
	return registry.Registry{Node: running}.Activate(ctx)
}

// build describes what the node runs.
func (m *localMember) build() admin.Build {
	build := admin.Build{Release: release(), Latest: version.Latest}
	if m.peers != nil {
		build.Floor = m.peers.Versions().Floor
	}
	return build
}

func (s scrape) versions(own version.Range, cluster version.Cluster) {
	s.add("build_info", "Always 1; its label names this node's release.", 1, prometheus.Labels{"release": release()})
	for kind, v := range map[string]version.Version{"latest": own.Latest, "floor": own.Floor, "active": cluster.Active()} {
		s.add("version", "The latest version that this node's build knows, the floor of its data directory, "+
			"and the one that is active in its cluster.", float64(v), prometheus.Labels{"kind": kind})
	}
}
