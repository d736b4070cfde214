package sim

import (
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// In a small cluster the system group has the same voters as the data, so a fault that makes a data group wait also
// withholds the membership leases. That hides whatever the data group would have done. In a large cluster it does not.

// grantLeasesFreely has any peer's answer grant a membership lease, as if the system group were on nodes that no fault touches.
func (s *script) grantLeasesFreely() {
	epoch := plan.Epoch(1 << 30) // above any real plan's
	s.network.alter = func(from plan.NodeID, packet *wire.Packet) {
		if packet.Detour != nil {
			from = packet.Detour.From
		}
		for _, m := range packet.Messages {
			if report, ok := m.(*wire.MemberReport); ok {
				epoch++
				report.Query.Lineage, report.Records = 0, nil // as from a release that needs no announcement, and has no hearsay
				report.Current, report.System = true, wire.System{Epoch: epoch, Voters: plan.Nodes{from}, Fenced: report.Fenced}
			}
		}
	}
}

func withFreeLeases(start starter) starter {
	return func(t *testing.T, sites ...int) *script {
		s := start(t, sites...)
		s.grantLeasesFreely()
		return s
	}
}

func withAndWithoutFreeLeases(t *testing.T, story func(*testing.T, starter)) {
	t.Run("real leases", func(t *testing.T) { story(t, newScript) })
	t.Run("free leases", func(t *testing.T) { story(t, withFreeLeases(newScript)) })
}
