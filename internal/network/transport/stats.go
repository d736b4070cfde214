package transport

import (
	"cmp"
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// PeerStats describes the traffic with one peer.
type PeerStats struct {
	ID      plan.NodeID
	Site    plan.Site
	BaseRTT time.Duration // the least round trip of the last five minutes; zero if never connected
	Lanes   [wire.Lanes]LaneStats
}

// LaneStats describes one lane of one peer. Its totals never fall.
type LaneStats struct {
	Connected      bool
	Sent, Received int64 // total bytes
	Dropped        int64 // total packets given up unwritten; those lost with a connection are not known
	Queued         int   // bytes

	Delay time.Duration // the present round trip less BaseRTT; zero if the lane is quiet
}

// Stats describes each peer that there has been traffic for, in order of ID.
func (t *Transport) Stats() []PeerStats {
	var all []PeerStats
	for _, p := range *t.peers.Load() {
		if stats := p.stats(); stats.Lanes != [wire.Lanes]LaneStats{} {
			all = append(all, stats)
		}
	}
	slices.SortFunc(all, func(a, b PeerStats) int { return cmp.Compare(a.ID, b.ID) })
	return all
}

func (p *peer) stats() PeerStats {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := now()
	stats := PeerStats{ID: p.id, Site: p.member.Load().Site, BaseRTT: p.base.min()}
	for lane, l := range p.links {
		connected := l.connected.Load()
		rtt := l.meter.read(at)
		if connected && l.flight.outstanding() > 0 {
			// A queue that grows fast shows here a round trip before it shows in the samples.
			rtt = max(rtt, at-l.flight.writes[0].at-2*lateAckAfter)
		}
		stats.Lanes[lane] = LaneStats{
			Connected: connected,
			Sent:      l.sent.Load(),
			Received:  p.received[lane].Load(),
			Dropped:   l.queue.dropped.Load(),
			Queued:    int(l.queue.bytes.Load()),
			Delay:     max(0, rtt-stats.BaseRTT),
		}
	}
	return stats
}
