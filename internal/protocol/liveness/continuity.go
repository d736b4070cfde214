package liveness

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file keeps nodes that a recovery has given up from serving among themselves, where no survivor can tell them.
//
// A node has continuity while it knows that no recovery can have finished without it. That is a lease, of Continuity:
//
//   - it begins when every peer has answered, since a survivor would not have;
//   - it is renewed while a majority of the sites answers, but only until it has once run out;
//   - a peer that has it may share what is left of its own, and no more.
//
// A recovery that gives up a majority of the sites lasts for longer than that. If no majority of them answers one
// another meanwhile, none has continuity by its end, and none can get it again. spec/continuity.pml checks this.
//
// A node without it has lapsed, and takes no part in its groups. But one that has just passed its rollback check is on
// probation instead. That is the same lease, except that it cannot be shared. Its replicas have checks of their own,
// which wait for every other replica unless a voter that has not lapsed vouches for them.

const (
	// Continuity is how long after a majority last answered a node may take part, by its own clock.
	Continuity = 30 * time.Second
	// An answer counts for this long after the heartbeat that it answers was sent. Much older ones are read from the
	// connections after a pause.
	answerCountsFor = 5 * time.Second
	// A node asks its peers to share once it has less than this left. After a boot, it first sees whether they all answer.
	askBelow = Continuity / 2
)

// continuity holds the instants at which the two leases end.
type continuity struct {
	until, probationUntil clock.Instant
}

// Lapsed reports whether the node has been out of touch for so long that a recovery may have given it up.
func (p *Peers) Lapsed() bool {
	return p.Rollback.passed && p.clock.Now() >= max(p.continuity.until, p.continuity.probationUntil)
}

// renewal returns the end of a lease that rests on answers which count now.
func (p *Peers) renewal() clock.Instant { return p.clock.Now().Add(Continuity - answerCountsFor) }

// Answering reports whether a node has answered a recent heartbeat.
func (p *Peers) Answering(id plan.NodeID) bool {
	peer := p.byID[id]
	return id == p.self || peer != nil && p.answering(peer)
}

func (p *Peers) answering(peer *peer) bool {
	return peer.echo != 0 && p.clock.Since(peer.echo) <= answerCountsFor
}

// MostAnswer reports whether a majority of the sites is Answering. A cluster of one site has none to go by, so there
// groupAnswers says whether a majority of the voters of one of the node's groups is.
func (p *Peers) MostAnswer(groupAnswers func() bool) bool {
	if len(p.sites) == 1 {
		return groupAnswers()
	}
	return p.mostSites(p.answering)
}

// RenewContinuity must be called at each tick.
func (p *Peers) RenewContinuity(groupAnswers func() bool) {
	c, now := &p.continuity, p.clock.Now()
	p.regainContinuity()
	if p.Lapsed() || !p.MostAnswer(groupAnswers) {
		return
	}
	if now < c.until {
		c.until = max(c.until, p.renewal())
	}
	if now < c.probationUntil {
		c.probationUntil = p.renewal()
	}
}

func (p *Peers) regainContinuity() {
	if !slices.ContainsFunc(p.all, p.maySurvive) {
		p.continuity.until = max(p.continuity.until, p.renewal())
	}
}

// maySurvive reports whether a peer could be the survivor of a recovery that has given this node up.
func (p *Peers) maySurvive(peer *peer) bool {
	return peer.linked() && !p.answering(peer) && !p.DiskLost(peer.id) && !p.DiskMissing(peer.id)
}

// PossibleSurvivors returns the peers that a node which has lapsed is waiting for.
func (p *Peers) PossibleSurvivors() (nodes plan.Nodes) {
	for _, peer := range p.all {
		if p.maySurvive(peer) {
			nodes = append(nodes, peer.id)
		}
	}
	return nodes
}

// offerContinuity fills in the part of a heartbeat that asks for a share, and the part that gives one.
func (p *Peers) offerContinuity(to *peer, h *wire.Heartbeat) {
	left := max(p.continuity.until.Sub(p.clock.Now()), 0)
	if h.WantsContinuity = p.Rollback.passed && left < askBelow; to.wantsContinuity {
		h.Continuity = left.Truncate(time.Millisecond)
	}
}

// takeContinuity takes the share in an answer. It counts from when the question was sent, and is cut by more than
// two clocks can differ, so it ends before the giver's does.
func (p *Peers) takeContinuity(h *wire.Heartbeat) {
	if share := min(h.Continuity, Continuity); share > 0 {
		p.continuity.until = max(p.continuity.until, h.Echo.Add(share-share/8))
	}
}
