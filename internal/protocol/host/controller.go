package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/protocol/control"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/reconfig"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file carries out the controller's decisions.

// Worked tells the host for what share of the last tenth of a second its loop was working, and how long its inputs
// waited for that, on average.
func (h *Host) Worked(share float64, waited time.Duration) { h.node.Worked(share, waited) }

// Ran tells the host how its process has been run in that time. Call it just before Worked, or never.
func (h *Host) Ran(r liveness.Run) { h.node.Peers.Ran(r) }

// WaitedForCores tells the host how long its threads have lately waited, each time that one wanted a core. It need be called only
// while Status.DelayWanted.
func (h *Host) WaitedForCores(mean time.Duration) { h.node.Admission.ReportCoreWait(mean) }

// CoresTaken tells the host what share of its machine's processor time has been taken, by anybody. Call it twice a second.
func (h *Host) CoresTaken(share float64) { h.node.Controller.CoresTaken(share) }

// drainController carries out what the controller has asked for.
func (h *Host) drainController() {
	out := h.node.Controller.Output()
	for _, c := range out.Commands {
		h.shard.Command(c)
	}
	for _, q := range out.Queries {
		h.query(q)
	}
	for _, m := range out.Messages {
		h.node.Out.Send(m.To, m.Lane, m.Message)
	}
	for _, id := range out.Watch {
		h.node.Peers.Watchlist.Watch(id)
	}
	for _, id := range out.Pardon {
		h.node.Peers.ShortenQuarantine(id)
	}
	h.node.Record(out.Events...)
	out.Reset()
}

// query asks another group's leader for what the controller wants to know of that group.
func (h *Host) query(q control.Query) {
	request := &wire.Inspect{Key: q.Key, Partner: true}
	if q.Kind == control.LeftNeighbour {
		request = &wire.Inspect{Key: reconfig.KeyBefore(q.Key), Profile: true}
	}
	h.inspect(request, func(status wire.GroupStatus, err error) {
		if err == nil {
			h.node.Controller.Answer(q, status)
		}
	})
}
