package liveness

import (
	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file keeps the record of each peer's lineage, on which warm restarts rest (see package rollback).
//
// A node forgets a peer's lineage as soon as it hears from another, and all of them when it boots cold. It learns one
// from a boot that is running, and whose lineage is confirmed: that boot began it, or has been vouched for, or all its replicas have rejoined.
// So a disk that was left behind when its node moved cannot make itself known again until it has caught up.
// The lineage of a node that is away can also be learned from the system group's voters (hearsay.go).
//
// Such a disk may also have lineages that its node has since forgotten. So those that a warm restart inherits from its disk
// hold only for the groups in which it resumes, unless it is vouched for (vouch.go).

// Continue makes this boot a warm restart in a lineage. It must follow New, which was given the same records.
func (r *RollbackCheck) Continue(lineage wire.Lineage, remembered []SyncCount) {
	r.lineage, r.lineageConfirmed, r.inherits = lineage, false, true
	for _, count := range remembered {
		peer := r.peers[count.Node]
		peer.lineage, peer.wholeIn, peer.inherited = count.Lineage, count.WholeIn, true
	}
}

// Warm reports whether this boot is a warm restart.
func (r *RollbackCheck) Warm() bool { return r.lineage != wire.Lineage(r.boot.Nonce) }

// ConfirmLineage says that every replica has passed its check, and that the log has been synced since.
func (r *RollbackCheck) ConfirmLineage() { r.lineageConfirmed = true }

// Vouched reports whether the system group has shown that no copy of the disk has taken part since the last boot.
func (r *RollbackCheck) Vouched() bool { return r.vouched }

// vouch makes all that this boot has inherited its own.
func (r *RollbackCheck) vouch() {
	r.vouched, r.lineageConfirmed, r.inherits = true, true, false
	for _, peer := range r.peers {
		peer.inherited = false
	}
}

// Disinherit says that the disk no longer has anything which this boot has only inherited.
func (r *RollbackCheck) Disinherit() { r.inherits = false }

// Relearned reports whether this boot has heard for itself, or forgotten, every lineage that it inherited.
func (r *RollbackCheck) Relearned() bool {
	for _, peer := range r.peers {
		if peer.inherited && peer.lineage != 0 {
			return false
		}
	}
	return true
}

// Forgotten returns how many lineages this boot has forgotten.
func (r *RollbackCheck) Forgotten() int { return r.forgotten }

// noteLineage takes in that a peer has run in a lineage.
func (r *RollbackCheck) noteLineage(from plan.NodeID, lineage wire.Lineage) {
	peer := r.peer(from)
	peer.heard, peer.heardSeveral = lineage, peer.heardSeveral || lineage == 0 || peer.heard != 0 && peer.heard != lineage
	r.forgetAllBut(peer, lineage)
}

func (r *RollbackCheck) forgetAllBut(peer *peerBoot, lineage wire.Lineage) {
	if peer.lineage != 0 && peer.lineage != lineage {
		r.forgotten++
		peer.lineage, peer.wholeIn, peer.forgotten = 0, 0, r.forgotten
	}
}

// hearLineage takes in a heartbeat or a query. A late one from an earlier boot echoes nothing that was sent since it arrived.
func (r *RollbackCheck) hearLineage(from plan.NodeID, lineage wire.Lineage, confirmed bool, echo clock.Instant, echoNonce uint32) {
	r.noteLineage(from, lineage)
	if peer := r.peer(from); confirmed && echoNonce == r.boot.Nonce && echo >= max(peer.metAt, 1) {
		peer.lineage, peer.inherited = lineage, false
	}
}

// Lineage implements View.
func (p *Peers) Lineage(id plan.NodeID) wire.Lineage {
	if id == p.self {
		return p.Rollback.lineage
	}
	return p.Rollback.known(id).lineage
}

// Inherited implements View.
func (p *Peers) Inherited(id plan.NodeID) bool { return p.Rollback.known(id).inherited }

// Inherits implements View.
func (p *Peers) Inherits() bool { return p.Rollback.inherits }
