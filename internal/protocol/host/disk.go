package host

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica/rollback"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/upkeep"
)

// This file is about the node's disk: its space, and the checks that it is not an old copy.

// DefaultSegmentBytes is how much log is written between checkpoints.
const DefaultSegmentBytes = upkeep.DefaultSegmentBytes

// Space is the size of a node's disk, and how much of it is free.
type Space = liveness.Space

// SetSpace tells the host how much room its disk has. It should be called several times a second.
func (h *Host) SetSpace(s Space) {
	h.shard.SaveCopiers()
	h.node.SetSpace(s)
}

// SetStoreBehind tells the host whether its store has fallen behind with flushes or compactions.
func (h *Host) SetStoreBehind(behind bool) { h.node.Peers.OwnDisk.StoreBehind = behind }

// SaveStates gives the store every replica's state. Doing so and flushing the store before a shutdown
// makes the next start quicker.
func (h *Host) SaveStates() { h.shard.SaveStates() }

// RequestCheckpoint has the log file soon forget what has been applied.
func (h *Host) RequestCheckpoint() { h.shard.RequestCheckpoint() }

// checkDisk ends the node's rollback check, and then the checks of new replicas, once enough peers have been heard.
// rollback.Boot has the reasons.
func (h *Host) checkDisk() {
	peers := h.node.Peers
	if !peers.Rollback.Passed() {
		peers.CheckRollback(rollback.Quorate(h.shard.ReplicaSets(), peers.Linked(), peers.Confirmed))
	}
	h.resumeIfVouched()
	h.shard.ReviewLacked()
	if rejoined, checkedInFull := h.shard.Rejoined(); rejoined {
		h.node.Heartbeater.Rejoined(checkedInFull)
	}
	if h.shard.DiskTrusted() || !peers.Rollback.Passed() || len(peers.Unconfirmed()) > 0 {
		return
	}
	h.node.Leases.RefusalsRecovered()
	h.shard.AccountForKeys()
}

// resumeIfVouched ends the checks of a warm restart's replicas, once the system group has vouched for it.
func (h *Host) resumeIfVouched() {
	lease := &h.node.Peers.Lease
	if _, awaited := lease.AwaitsVouching(); awaited && h.node.Heartbeater.Begun() && lease.Vouch(h.shard.Logged(plan.SystemGroup)) {
		h.shard.Vouch(h.node.Heartbeater.LackedBefore())
		h.drainShard()
	}
}

// DiskTrusted reports whether every peer has accepted this boot, and every replica has passed its check.
func (h *Host) DiskTrusted() bool { return h.shard.DiskTrusted() }

// Uncounted looks at every replica.
func (h *Host) Uncounted() Uncounted {
	defer h.drainShard()
	return h.shard.Uncounted()
}

// ExcuseEmpty tells the host that a member's machine is running without a usable disk. That may only be unmounted, so
// the member is excused only from the rollback checks that are sound without it, and only until it is heard from.
func (h *Host) ExcuseEmpty(id plan.NodeID) { h.node.Peers.Rollback.NoteEmpty(id) }

// ExcuseOld tells the host that a member's disk has been found old. No rollback check waits for it to report. It could
// not be removed from the membership otherwise, since that needs every group to be up.
func (h *Host) ExcuseOld(id plan.NodeID) { h.node.Peers.Rollback.NoteOld(id) }

// KeepLogsOffDisk has the archive let go of every entry, and never take those that the logs have now.
func (h *Host) KeepLogsOffDisk() { h.shard.KeepLogsOffDisk() }

// ArchiveSettled reports whether the files of the entries that the archive has let go of are gone.
func (h *Host) ArchiveSettled() bool { return h.node.Logs.Archive.Settled() }

// RemnantKeys returns the keys that the store has, or may have, besides those of the node's replicas.
func (h *Host) RemnantKeys() []keys.Span { return h.shard.RemnantKeys() }
