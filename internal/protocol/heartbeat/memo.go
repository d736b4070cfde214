package heartbeat

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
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

	// Disk formats before 8 lack the rest. See liveness.MemberLease.Vouch.
	Rolls []wire.Roll
	// Whole says that the disk was whole in the system group's generation WholeIn: no copy had left any record on it false.
	Whole   bool
	WholeIn uint64
	Lacked  keys.Set // see SetLacked
}

func (m *memo) Code(c *codec.Coder) {
	codec.Values(c, 1, &m.SyncCounts)
	codec.Values(c, 2, &m.Refusals)
	codec.Int(c, 3, &m.Reading)
	codec.Int(c, 4, &m.Ceiling)
	codec.Int(c, 8, &m.Expired) // 5 to 7 are retired
	codec.Uint(c, 160, &m.Lineage)
	codec.Struct(c, 161, &m.Assurance)
	codec.Values(c, 162, &m.Rolls)
	codec.Bool(c, 163, &m.Whole)
	codec.Uint(c, 164, &m.WholeIn)
	codec.Struct(c, 165, &m.Lacked)
}

// takeLineage has a warm restart carry on from the last boot. A cold boot instead takes that one's lineage out of the
// memo with its first batch, since a restart after any batch is warm.
func (h *Heartbeater) takeLineage(remembered memo) {
	h.Peers.Lease.LearnRolls(remembered.Rolls...)
	switch {
	case remembered.Lineage == 0:
	case h.config.Warm:
		h.Peers.Rollback.Continue(remembered.Lineage, remembered.SyncCounts)
		h.Leases.Continue(remembered.Assurance)
		if remembered.Whole {
			h.Peers.Lease.AwaitVouching(remembered.WholeIn)
			h.lackedBefore = remembered.Lacked
		}
	default:
		remembered.Lineage = 0
		h.config.Log.StageMemo(codec.Marshal(&remembered))
	}
}

// saveMemo has the log synced with a new memo.
func (h *Heartbeater) saveMemo() {
	check, rejoined := &h.Peers.Rollback, h.rejoined
	// A boot that has not been vouched for makes its disk whole by dropping all that it has only inherited.
	whole := !check.Warm() || check.Vouched() || rejoined
	inherit := !whole && !h.checkedInFull && (h.Leases.Doubtful() || !check.Relearned())
	refusals, ceiling := h.Leases.Refusals(), h.Leases.DiskCeiling(h.wantedCeiling(0))
	next := memo{
		SyncCounts: check.SyncCounts(inherit), Refusals: refusals, Reading: h.config.Clock.Reading(), Ceiling: ceiling,
		Expired: h.Expired, Lineage: h.Peers.Lineage(h.config.Self), Assurance: wire.Assurance{All: true},
		Rolls: h.Peers.Lease.Rolls(),
	}
	if !whole {
		next.Assurance = h.Leases.Assurance(inherit)
	}
	if since, awaited := h.Peers.Lease.AwaitsVouching(); awaited {
		next.Whole, next.WholeIn, next.Lacked = true, since, keys.NewSet(slices.Concat(h.lackedBefore, h.lacked)...)
	} else if system := h.Peers.Lease.System(); whole && len(system.Voters) > 0 {
		next.Whole, next.WholeIn, next.Lacked = true, system.Generation, h.lacked
	}
	h.config.Log.SetMemo(codec.Marshal(&next))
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
func (h *Heartbeater) Rejoined(checkedInFull bool) {
	if h.Peers.Lease.ForgoVouching() {
		h.rejoined, h.checkedInFull = true, checkedInFull
	}
}

// SetLacked has the memo keep the keys that the node has had, and may vote on with no replica. See rollback.Boot.Lack.
func (h *Heartbeater) SetLacked(lacked keys.Set) {
	grown := len(lacked) > 0 && len(lacked.Without(h.lacked)) > 0
	if h.lacked = lacked; grown && h.Begun() {
		h.saveMemo()
	}
}

// LackedBefore returns those that the last boot left. They hold only once this one has been vouched for.
func (h *Heartbeater) LackedBefore() keys.Set { return h.lackedBefore }

// AfterForgetting calls f once the disk lacks so many of the lineages that this boot has forgotten. That is usually at once.
func (h *Heartbeater) AfterForgetting(forgotten int, f func()) {
	if h.forgottenSaved >= forgotten {
		f()
		return
	}
	if h.forgottenStaged < forgotten {
		h.saveMemo()
	}
	h.config.Log.AfterSync(f)
}
