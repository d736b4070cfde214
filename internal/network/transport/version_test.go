package transport

import (
	"sync/atomic"
	"testing"

	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// upgraded is the range of a node that runs the next release, before its upgrade is finalized.
var upgraded = version.Range{Floor: version.Oldest, Latest: version.Latest + 1}

func TestARaisedFloorCutsOffAnOlderBuild(t *testing.T) {
	newer, older := startPair(t)
	newer.versions.Store(&upgraded)
	sendUntilHeard(t, newer, older, wire.Log, 1)
	sendUntilHeard(t, older, newer, wire.Log, 1)

	newer.RaiseFloor(upgraded.Latest)
	eventually(t, "the older node refuses a new connection", func() bool {
		newer.Send(older.member.ID, wire.Log, numbered(2, 0))
		for len(older.arrivals) > 0 {
			if (<-older.arrivals).packet.SyncCount == 2 {
				t.Fatal("a packet reached a build below its sender's floor")
			}
		}
		return len(older.refusals) > 0
	})
	if got := next(t, older.refusals); got.Reason != WrongVersion || got.Versions != newer.Versions() || got.Cluster != testCluster {
		t.Errorf("the older node was told %#v", got)
	}
	if got := older.Probe(t.Context(), newer.member.Peer); got != newer.Versions() {
		t.Errorf("a probe found %v", got)
	}
}

func TestAListenerTakesTheDiallersFloorBeforeItsPackets(t *testing.T) {
	var raised atomic.Uint32
	a, b := startPair(t, func(c *Config) {
		c.RaiseFloor = func(v version.Version) error {
			raised.Store(uint32(v))
			return nil
		}
	})
	a.versions.Store(&upgraded)
	b.versions.Store(&upgraded)
	a.RaiseFloor(upgraded.Latest)
	sendUntilHeard(t, a, b, wire.Log, 1)
	if got := version.Version(raised.Load()); got != upgraded.Latest {
		t.Errorf("the listener's floor was raised to %d", got)
	}
}

// The listener's disk may have been set back since it recorded its floor, and connected before the dialler's rose.
func TestAListenerThatIsConnectedAlreadyTakesARaisedFloorFirst(t *testing.T) {
	var raised atomic.Uint32
	a, b := startPair(t, func(c *Config) {
		c.RaiseFloor = func(v version.Version) error {
			raised.Store(uint32(v))
			return nil
		}
	})
	a.versions.Store(&upgraded)
	b.versions.Store(&upgraded)
	sendUntilHeard(t, a, b, wire.Log, 1)
	a.RaiseFloor(upgraded.Latest)
	sendUntilHeard(t, a, b, wire.Log, 2)
	if got := version.Version(raised.Load()); got != upgraded.Latest {
		t.Errorf("the listener's floor was raised to %d", got)
	}
}
