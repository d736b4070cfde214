package shard

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/control/observe"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/permit"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/replica"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file keeps the replicas' permits up to date. Only a replica whose reads pay for that has one, so one that is idle,
// or mostly written, still costs nothing. The first reads take the ordinary path.

// A replica earns readCredit for each read, which is about the work that a permit spares the loop. It spends one for each
// iteration in which its permit is published, or would be. A reader gets a permit once it has more than one read's
// credit, and keeps it until it has none. One that is at rest keeps little, or it would be renewed for minutes.
const readCredit, restingCredit, mostCredit = 40, 50, 1000

// renewWithin is how long before its lease or ceiling ends a permit is published again.
const renewWithin = 3 * replica.Soon

// permits is the replicas that have permits.
type permits struct {
	table   *permit.Table
	all     []permitted
	byGroup map[plan.GroupID]*localReplica
	stale   []*localReplica // those to be published next
	closers plan.Nodes      // the nodes whose closings have come since the last were
	endings uint64          // of the node's leases, by then
}

// A permitted has what a pass over all the permits needs, so that it touches no replica.
type permitted struct {
	replica *localReplica
	closer  plan.NodeID // as in its terms
	renewAt clock.Instant
}

// permitting is their notes on one replica.
type permitting struct {
	permit      *permit.Permit // nil unless it is among them,
	permitIndex int            // at this place
	permitStale bool
	credit      int
	chargedAt   clock.Instant
}

func (rep *localReplica) earnPermit(reads int) {
	rep.credit = min(rep.credit+reads*readCredit, mostCredit)
}

// reviewPermit must follow each change to the replica, before its log is next synced.
func (rep *localReplica) reviewPermit() {
	if rep.credit == 0 || rep.permitStale || rep.gone {
		return
	}
	p := &rep.shard.permits
	if rep.permit == nil && rep.credit > readCredit && rep.replica.Reads() {
		rep.permit, rep.permitIndex = p.table.NewPermit(rep.state().ID), len(p.all)
		p.all, p.byGroup[rep.state().ID] = append(p.all, permitted{replica: rep}), rep
	}
	if now := rep.shard.view.Clock.Now(); rep.chargedAt != now {
		rep.credit, rep.chargedAt = rep.credit-1, now
	}
	if rep.credit == 0 {
		rep.withdrawPermit()
	} else if rep.permit != nil {
		rep.permitStale, p.stale = true, append(p.stale, rep)
	}
}

// markPending does in a forked step what it can of the permit's next publishing, while the entries are in this thread's cache.
func (rep *localReplica) markPending() {
	if rep.permit != nil && rep.permit.Granted() {
		rep.permit.Mark(rep.replica.Tail().Entries(), rep.state())
	}
}

// withdrawPermit stops the replica's gets at once.
func (rep *localReplica) withdrawPermit() {
	if rep.permit == nil {
		return
	}
	rep.permit.Withdraw()
	p := &rep.shard.permits
	delete(p.byGroup, rep.state().ID)
	last := len(p.all) - 1
	p.all[rep.permitIndex], p.all[last].replica.permitIndex = p.all[last], rep.permitIndex
	p.all, rep.permit = slices.Delete(p.all, last, last+1), nil
}

// HeardClosings must follow each message of closings.
func (sh *Shard) HeardClosings(from plan.NodeID, m *wire.Closings) {
	p := &sh.permits
	if !slices.Contains(p.closers, from) {
		p.closers = append(p.closers, from)
	}
	if afresh := m.Seq != 0 && m.Since == 0; afresh { // which stops all that it does not list, and may be of a new boot
		p.table.StopBase(from)
		p.review(func(one *permitted) bool { return one.closer == from })
	}
	for i := range m.Changed {
		if rep := p.byGroup[m.Changed[i].Group]; rep != nil {
			rep.reviewPermit()
		}
	}
}

// review has some of the permits published again.
func (p *permits) review(due func(*permitted) bool) {
	for i := len(p.all) - 1; i >= 0; i-- { // backwards, since one that is withdrawn is replaced by the last
		if due(&p.all[i]) {
			p.all[i].replica.reviewPermit()
		}
	}
}

// PublishPermits must precede each sync, and each flush of the outbox. endings is that of its leases.
func (sh *Shard) PublishPermits(endings uint64) {
	p, c := &sh.permits, sh.view.Clock
	if endings != p.endings {
		p.review(func(*permitted) bool { return true })
	}
	for _, rep := range p.stale {
		rep.warm()
		if rep.permitStale = false; rep.permit == nil {
			continue
		}
		terms := rep.handler.Terms()
		rep.permit.Publish(terms, rep.replica.Tail().Entries(), rep.state())
		lasts := min(terms.Gate.Until.Sub(c.Latest()), -c.Age(terms.Ceiling))
		p.all[rep.permitIndex] = permitted{rep, terms.Closer, c.Now().Add(lasts - renewWithin)}
	}
	for _, id := range p.closers {
		p.table.SetBase(id, sh.view.Closings.Base(id))
	}
	p.table.SetBase(sh.view.Self, c.Reading())
	clear(p.stale)
	p.stale, p.closers, p.endings = p.stale[:0], p.closers[:0], endings
}

// TickPermits counts the gets that permits have allowed, and renews their leases and ceilings.
func (sh *Shard) TickPermits() {
	sh.permits.table.TakeGets(func(id plan.GroupID, gets observe.Gets) {
		if rep := sh.replicas.Get(id); rep != nil {
			rep.counter.Gets(gets, sh.rand)
			rep.earnPermit(gets.Count)
		}
	})
	now := sh.view.Clock.Now()
	sh.permits.review(func(one *permitted) bool {
		due := one.renewAt <= now
		if due && one.closer != 0 {
			one.replica.credit = min(one.replica.credit, restingCredit)
		}
		return due
	})
}
