package node

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/invariant"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/env"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/event"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is the node's part in an iteration of the event loop.

// Advance starts an iteration.
func (n *Node) Advance(now clock.Instant, wall time.Time) {
	if last := n.Clock.Now(); last != 0 {
		n.network.meter.Stalled(now.Sub(last) - n.tickInterval) // an idle loop waits for the next tick
	}
	n.Clock.Advance(now, wall)
	n.Heartbeater.Advance()
}

// Admit checks a packet that has just come from the node last. It returns the sender, or zero if the packet is not to be
// acted on.
func (n *Node) Admit(last plan.NodeID, packet *wire.Packet) plan.NodeID {
	if known := n.Peers.Membership(); known.Ignores(last) || packet.Detour != nil && known.Ignores(packet.Detour.From) {
		return 0
	}
	n.network.received(last, packet)
	if n.failed {
		return 0
	}
	from, err := n.Heartbeater.Admit(last, packet)
	if err != nil {
		n.Fail(err)
	}
	return from
}

// Lateness returns how much longer a packet has taken than its distance explains.
func (n *Node) Lateness(from plan.NodeID, packet *wire.Packet) time.Duration {
	took := n.Clock.Age(packet.Reading)
	return max(took-n.Peers.RTT(from)/2, 0)
}

// MeasureLag gives the controller a sample by which to price a peer's pledges, if they count.
func (n *Node) MeasureLag(from plan.NodeID, packet *wire.Packet) {
	if trail, counts := n.Heartbeater.Pledges.Trail(from); counts {
		n.Controller.Meter().Lagged(n.Controller.View().SiteOf(from), n.Clock.Age(packet.Reading), trail)
	}
}

// Tick records what the node's parts have to report, and returns the changes in its peers' health.
func (n *Node) Tick() liveness.Changes {
	n.events.Tick(n.Clock.Now())
	n.Record(n.Admission.Report()...)
	n.Record(n.Heartbeater.Time.Report()...)
	n.Record(n.Heartbeater.Pledges.Tick()...)
	changes := n.Peers.Tick()
	n.Record(changes.Events...)
	return changes
}

// Persist starts writing the log's next batch, if there is one.
func (n *Node) Persist() {
	if !n.Logs.Urgent() && n.Clock.Since(n.lastPersistAt) < env.SyncSlack {
		return // until a later iteration, of which a busy node has many
	}
	if batch, ok := n.Logs.Next(!n.Peers.Rollback.Passed()); ok {
		n.persistedAt, n.lastPersistAt = n.Clock.Now(), n.Clock.Now()
		n.Peers.OwnDisk.SyncBegan()
		n.Admission.SyncBegan(len(batch.Data))
		n.env.Persist(batch)
	}
}

// Persisted runs all that has waited for the last batch to be durable.
func (n *Node) Persisted() {
	invariant.Check(n.persistedAt != 0, "Persisted is called only while a batch is being written")
	n.Logs.Synced()
	n.Peers.OwnDisk.SyncEnded()
	n.Admission.SyncEnded()
	n.Controller.Meter().Synced(n.Clock.Since(n.persistedAt))
	n.persistedAt = 0
}

// Worked tells the node for what share of the last tenth of a second its loop was working, and how long its inputs
// waited for that, on average.
func (n *Node) Worked(share float64, waited time.Duration) {
	n.Admission.ReportLoad(share, waited)
	n.Admission.SetFarthest(n.Heartbeater.Farthest())
	n.Controller.Meter().Worked(share)
	n.Controller.Meter().Waited(waited)
	view := n.Controller.View()
	n.Peers.OwnLoop.Waited(liveness.Queue{
		Waited: waited, Usual: view.UsualWait(), Outpaced: view.Outpaced(), Refusing: n.Admission.Overloaded() && !view.Overloaded(),
	})
	n.Controller.Meter().Refusing(n.Admission.Overloaded())
}

// SetSpace tells the node how much room its disk has.
func (n *Node) SetSpace(s liveness.Space) {
	peers := n.Peers
	changed := peers.OwnDisk.SetSpace(s)
	n.Controller.SetFreeDisk(peers.OwnDisk.Room())
	if !changed {
		return
	}
	full, kind := peers.Disk(n.Self).Full, event.DiskNoLongerFull
	if full {
		kind = event.DiskFull
	}
	n.Store.SetFrugal(full)
	n.Heartbeater.BeatSoon() // at full speed, each moment that the leaders do not know costs some of the reserve
	details := []any{"free_mib", s.Free >> 20, "reserve_mib", s.Reserve() >> 20, "total_mib", s.Total >> 20}
	n.Record(event.Event{Kind: kind, Details: details})
}
