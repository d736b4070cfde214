package host

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/snapshot"
)

// This file is what a node does itself about a disk that is nearly full. Its groups' leaders do the rest.

// Space is the size of a node's disk, and how much of it is free.
type Space = liveness.Space

// flushWhileFull is how often a full node has its store flush. Only that frees what has been dropped, and
// with writes refused, nothing else would bring it about.
const flushWhileFull = 5 * time.Second

// SetSpace tells the host how much room its disk has. It should be called several times a second.
func (h *Host) SetSpace(s Space) {
	n := &h.node
	changed := n.Peers.SetSpace(s)
	h.controller.SetFreeDisk(n.Peers.Room())
	if !changed {
		return
	}
	full := n.Peers.Full(n.Self)
	h.store.SetFrugal(full)
	h.heartbeater.BeatSoon() // at full speed, each moment that the leaders do not know costs some of the reserve
	if full {
		n.Logger.Warn("the disk is nearly full, so this node's groups refuse puts; delete keys and compact, or make room",
			"free_mib", s.Free>>20, "reserve_mib", s.Reserve()>>20, "total_mib", s.Total>>20)
	} else {
		n.Logger.Info("the disk is no longer nearly full", "free_mib", s.Free>>20)
	}
}

// shortOfSpace reports whether a checkpoint is due for the sake of the disk.
func (k *logKeeper) shortOfSpace() bool {
	n := &k.host.node
	return n.Peers.Full(n.Self) && n.Clock.Since(k.checkpointedAt) > flushWhileFull
}

// Fits implements snapshot.Installer. A new replica must leave the reserve alone. One that replaces the
// node's own may have half of what is free, as it may be the only way for that to learn of deletes.
func (in *installer) Fits(s snapshot.Snapshot, bytes, promised int64) bool {
	peers := in.host.node.Peers
	if peers.Space().Total == 0 {
		return true
	}
	room := peers.Room()
	if in.host.replicas.Get(s.State.ID) != nil || s.State.ID == plan.SystemGroup {
		room = max(room, peers.Space().Free/2)
	}
	if bytes > room {
		peers.NoRoom() // so that the leader looks for another node
	}
	return bytes+promised <= room
}
