package liveness

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// Every node is watched by a few others, so somebody notices each failure. Heartbeats pass on when that last
// happened, as a reading of the cluster's clock, and so the whole cluster knows within a few hops whether all is well.

// rumourLasts is longer than the news takes to cross the largest cluster.
const rumourLasts = 2 * time.Second

// AnySuspected reports whether any node of the cluster has lately suspected one that it watches.
func (p *Peers) AnySuspected() bool { return p.rumour() != 0 }

// rumour returns when a node was last suspected, or zero if that was long ago.
func (p *Peers) rumour() kv.Revision {
	if p.clock.Age(p.suspicion) > rumourLasts {
		return 0
	}
	return p.suspicion
}
