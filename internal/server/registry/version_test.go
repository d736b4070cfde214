package registry

import (
	"errors"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/policy"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
)

func TestAVersionIsActiveOnlyOnceEveryMemberHasItsFloor(t *testing.T) {
	const old, next = version.Latest, version.Latest + 1
	n, g := found(t, policy.Policy{})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	with := func(m membership.Member, floor, latest version.Version) membership.Member {
		m.Versions = version.Range{Floor: floor, Latest: latest}
		return m
	}
	record := func(name string, floor, latest version.Version, active bool) {
		t.Helper()
		m, _ := Named(n.Membership(), name)
		must(g.Move(t.Context(), with(m, floor, latest)))
		must(g.Activate(t.Context()))
		if n.Membership().Active(next) != active {
			t.Fatalf("after %s recorded %d-%d, the cluster is at %+v", name, floor, latest, n.Membership().Version)
		}
	}
	n.mustJoin(member("a"), 0)
	record("founder", old, next, false)
	wantRefusal(t, g.BeginFinalizing(t.Context(), next), "upgrade or remove a")
	record("a", old, next, false)
	must(g.BeginFinalizing(t.Context(), next))

	_, err := n.join(member("b"), 0)
	wantRefusal(t, err, "run a newer shapeshift")
	_, err = n.join(with(member("b"), next, next), 0)
	wantRefusal(t, err, "run the release that the other nodes run")
	n.mustJoin(with(member("b"), old, next), 0)
	gone := n.mustJoin(with(member("c"), old, next), 0)

	record("founder", next, next, false)
	record("a", next, next, false)
	must(g.SetStanding(t.Context(), gone, membership.Removed, true))
	record("b", next, next, true)
}

// A node records its build only a moment after it is ready.
func TestFinalizingGoesByTheBuildsThatRun(t *testing.T) {
	old, next := version.Range{Floor: version.Latest, Latest: version.Latest}, version.Range{Floor: version.Latest, Latest: version.Latest + 1}
	n, g := found(t, policy.Policy{})
	n.mustJoin(member("a"), 0)
	record := func(name string, build version.Range) error {
		m, _ := Named(n.Membership(), name)
		m.Versions = build
		return g.Move(t.Context(), m)
	}
	if err := errors.Join(record("founder", next), record("a", next)); err != nil {
		t.Fatal(err)
	}
	_, err := g.Finalize(t.Context(), n.Membership(), Builds{"founder": next, "a": old}) // its old binary has just been put back
	wantRefusal(t, err, "upgrade or remove a")

	trips := 0
	late := Registry{farNode{n, func() error {
		if trips++; trips < 3 {
			return record("a", old)
		}
		return record("a", next)
	}}}
	_, err = late.Finalize(t.Context(), n.Membership(), Builds{"founder": next, "a": next})
	if target := n.Membership().Version.Target(); err != nil || target != next.Latest {
		t.Errorf("just after the last upgrade, the target is %d: %v", target, err)
	}
}
