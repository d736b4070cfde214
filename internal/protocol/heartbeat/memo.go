package heartbeat

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// A memo is what a node remembers of others across a restart.
type memo struct {
	SyncCounts []liveness.SyncCount
	Refusals   []wire.Holder
	Reading    kv.Revision // of the cluster time
	Ceiling    kv.Revision // no grant has passed it, nor any stamp
	Expired    kv.Revision
	Lineage    wire.Lineage
	Assurance  wire.Assurance // about Ceiling
}

func (m *memo) Code(c *codec.Coder) {
	codec.Values(c, 1, &m.SyncCounts)
	codec.Values(c, 2, &m.Refusals)
	codec.Int(c, 3, &m.Reading)
	codec.Int(c, 4, &m.Ceiling)
	codec.Int(c, 8, &m.Expired) // 5 to 7 are retired
	codec.Uint(c, 160, &m.Lineage)
	codec.Struct(c, 161, &m.Assurance)
}

// takeLineage has a warm restart carry on from the last boot. A cold boot instead takes that one's lineage out of the
// memo with its first batch, since a restart after any batch is warm.
func (h *Heartbeater) takeLineage(remembered memo) {
	switch {
	case remembered.Lineage == 0:
	case h.config.Warm:
		h.Peers.Rollback.Continue(remembered.Lineage, remembered.SyncCounts)
		h.Leases.Continue(remembered.Assurance)
	default:
		remembered.Lineage = 0
		h.config.Log.StageMemo(codec.Marshal(&remembered))
	}
}

// saveMemo has the log synced with a new memo.
func (h *Heartbeater) saveMemo() {
	check, rejoined := &h.Peers.Rollback, h.rejoined
	inherit := !h.checkedInFull && (h.Leases.Doubtful() || !check.Relearned())
	refusals, ceiling := h.Leases.Refusals(), h.Leases.DiskCeiling(h.wantedCeiling(0))
	h.config.Log.SetMemo(codec.Marshal(&memo{
		check.SyncCounts(inherit), refusals, h.config.Clock.Reading(), ceiling, h.Expired,
		h.Peers.Lineage(h.config.Self), h.Leases.Assurance(inherit),
	}))
	forgotten := check.Forgotten()
	h.forgottenStaged = forgotten
	h.config.Log.AfterSync(func() {
		h.Leases.Saved(refusals)
		h.Leases.CeilingSaved(ceiling)
		if h.forgottenSaved = forgotten; rejoined {
			check.ConfirmLineage()
		}
		if !inherit {
			check.Disinherit()
		}
	})
}

// Rejoined says that every replica has rejoined its group, so the next memo confirms the node's lineage. If any has
// done so without resuming, memos also leave out what this boot has only inherited.
func (h *Heartbeater) Rejoined(checkedInFull bool) { h.rejoined, h.checkedInFull = true, checkedInFull }

// AfterForgetting calls f once the disk has no lineage that the node has forgotten. That is usually at once.
func (h *Heartbeater) AfterForgetting(f func()) {
	forgotten := h.Peers.Rollback.Forgotten()
	if h.forgottenSaved == forgotten {
		f()
		return
	}
	if h.forgottenStaged != forgotten {
		h.saveMemo()
	}
	h.config.Log.AfterSync(f)
}
