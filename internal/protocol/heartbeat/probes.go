package heartbeat

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// SendProbes must be called at each tick. It sends the probes that are due.
func (h *Heartbeater) SendProbes() {
	direct, around := h.Peers.Watchlist.DueProbes()
	for _, id := range direct {
		h.Out.Send(id, wire.Control, &wire.HealthProbe{})
	}
	for _, id := range around {
		h.AskAround(id, &wire.HealthProbe{Around: true})
	}
}

// AnswerProbe answers a probe, which may have come by a detour. A node that takes no part in its groups stays silent, since
// its peers see it as Down too.
func (h *Heartbeater) AnswerProbe(from plan.NodeID, m *wire.HealthProbe, way *wire.Detour) {
	if h.Active() {
		h.AnswerBy(way, from, h.Peers.Watchlist.AnswerProbe(from, m))
	}
}

// HearReport takes in the answer to a probe, and the detour by which it came, if any.
func (h *Heartbeater) HearReport(from plan.NodeID, m *wire.HealthReport, way *wire.Detour) {
	if h.Peers.Watchlist.HearReport(from, m) && way != nil {
		h.detours.StartCut(from, way.Via)
		h.noteReroutes()
	}
}
