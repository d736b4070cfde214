package shard

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/liveness"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
)

// This file keeps the replicas' permits up to date. Only a replica that is being read has one, so that the others still
// cost nothing. The first read takes the ordinary path, and so asks for it.

// permitLasts is how long a permit is kept up after the replica's last read.
const permitLasts = 2 * time.Second

// permits is the replicas that have permits.
type permits struct {
	table   *permit.Table
	all     []*localReplica
	stale   []*localReplica // those to be published before anything is sent
	closers plan.Nodes      // the nodes whose closings have come since the last were
	endings uint64          // of the node's leases, by then
}

// permitting is their notes on one replica.
type permitting struct {
	permit      *permit.Permit // nil unless it is among them
	terms       permit.Terms   // as last published
	closer      plan.NodeID    // its leader then
	permitStale bool
	readAt      clock.Instant // zero unless it has been read lately
}

// reviewPermit must follow each change to the replica, before any message that comes of it is sent.
func (rep *localReplica) reviewPermit() {
	if rep.readAt == 0 || rep.permitStale || rep.gone {
		return
	}
	p := &rep.shard.permits
	if rep.permit == nil {
		rep.permit, p.all = p.table.NewPermit(), append(p.all, rep)
	}
	rep.permitStale, p.stale = true, append(p.stale, rep)
}

// withdrawPermit stops the replica's gets at once.
func (rep *localReplica) withdrawPermit() {
	if rep.permit != nil {
		rep.permit.Withdraw()
	}
}

// HeardClosings notes that a node may have closed more revisions.
func (sh *Shard) HeardClosings(from plan.NodeID) {
	if p := &sh.permits; !slices.Contains(p.closers, from) {
		p.closers = append(p.closers, from)
	}
}

// PublishPermits must precede all that the node sends or syncs. endings is that of its leases.
func (sh *Shard) PublishPermits(endings uint64) {
	p := &sh.permits
	if void := endings != p.endings; void || len(p.closers) > 0 {
		for _, rep := range p.all {
			if void || rep.terms.Gate.Until != 0 && slices.Contains(p.closers, rep.closer) {
				rep.reviewPermit()
			}
		}
	}
	for _, rep := range p.stale {
		if rep.permitStale = false; rep.permit != nil && !rep.gone {
			rep.terms, rep.closer = rep.handler.Terms(), rep.replica.Leader()
			rep.permit.Publish(rep.terms, rep.replica.Tail().Entries(), rep.state().Locks())
		}
	}
	clear(p.stale)
	p.stale, p.closers, p.endings = p.stale[:0], p.closers[:0], endings
}

// TickPermits counts the gets that permits have allowed, renews their leases and ceilings, and drops those that are idle.
func (sh *Shard) TickPermits() {
	now := sh.view.Clock.Now()
	renewBy := sh.view.Clock.Latest().Add(liveness.Interval)
	sh.permits.all = slices.DeleteFunc(sh.permits.all, func(rep *localReplica) bool {
		rep.permit.TakeGets(func(gets observe.Gets) {
			rep.readAt = now
			rep.counter.Gets(gets, sh.rand)
		})
		if rep.gone || now.Sub(rep.readAt) > permitLasts {
			rep.permit.Withdraw()
			rep.permit, rep.readAt = nil, 0
		} else if rep.closer == sh.view.Self || !rep.terms.Gate.Open(renewBy) {
			rep.reviewPermit()
		}
		return rep.permit == nil
	})
}
