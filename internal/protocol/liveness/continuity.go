package liveness

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file keeps nodes that a recovery has given up from serving among themselves, where no survivor can tell them.
//
// A node has continuity while it knows that no recovery can have finished without it. That is a lease, of Continuity:
//
//   - it begins when every member has answered, since a survivor among them would not have;
//   - it is renewed while a majority of the sites answers, but only until it has once run out;
//   - a peer that has it may share what is left of its own, and no more.
//
// A recovery that gives up a majority of the sites lasts for longer than that. If no majority of them answers one
// another meanwhile, none has continuity by its end. A node without it has lapsed, and takes no part in its groups.
//
// A node's peers span the sites, so if they all answer, a majority does. In a cluster of one site the majority is of a
// group's voters, and a node with no replica may have none of those among its peers. Their answers only prolong its
// probation, which it does not share.
//
// A lost node that restarts can begin a new lease all the same. It asks only its peers, and once it has passed its
// rollback check it is on probation for as long as a lease lasts. Its replicas have checks of their own, which wait for
// every other replica unless a voter that has not lapsed vouches for them.
//
// It may not bring back a node that has lapsed. So a share says for how long the lease has been unbroken, through all
// the nodes that have passed it on, and such a node takes it only if that reaches back to before its own ended.
// Two clocks drift apart over a long absence, so it is also enough that the giver saw it take part during that lease.
// A share passes that on too, or it would be forgotten when each of those who saw it had restarted.
// spec/continuity.pml checks all this.

const (
	// Continuity is how long after a majority last answered a node may take part, by its own clock.
	Continuity = 30 * time.Second
	// An answer counts for this long after the heartbeat that it answers was sent. Much older ones are read from the
	// connections after a pause.
	answerCountsFor = 5 * time.Second
	// The finding of an old disk counts for this long. It is up to 2 s old when it is noted, and is repeated within 2.5 s.
	oldCountsFor = answerCountsFor - 2*time.Second
	// A node asks its peers to share once it has less than this left. After a boot, it first sees whether they all answer.
	askBelow = Continuity / 2
	// In one site, it asks every member once it has less than this left.
	askAllBelow = 3 * time.Second
)

// continuity is a node's lease.
type continuity struct {
	since, until   clock.Instant // since may be long before this boot
	probationUntil clock.Instant
	// settled says that this boot has had a share, or heard every peer. Until then it asks, since a peer that is away
	// will need an older lease than the one that began with its probation.
	settled bool
}

func (c *continuity) end() clock.Instant { return max(c.until, c.probationUntil) }

// saw reports whether a peer is known to have taken part during the lease.
func (c *continuity) saw(peer *peer) bool { return peer.readyAfter != 0 && peer.readyAfter >= c.since }

// extend joins a lease that is in force to the node's own.
func (c *continuity) extend(now, since, until clock.Instant) {
	if now >= c.until || since < c.since {
		c.since = since
	}
	c.until = max(c.until, until)
}

// Lapsed reports whether the node has been out of touch for so long that a recovery may have given it up.
func (p *Peers) Lapsed() bool {
	return p.Rollback.passed && p.clock.Now() >= p.continuity.end()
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
	p.regainContinuity()
	if now := p.clock.Now(); now < p.continuity.end() && p.MostAnswer(groupAnswers) {
		p.continuity.extend(now, now, p.renewal())
	}
}

func (p *Peers) regainContinuity() {
	if p.mustAskEveryMember() {
		for _, m := range p.members.Members {
			if m.Standing != membership.Removed {
				p.Watchlist.Watch(m.ID)
			}
		}
	}
	if slices.ContainsFunc(p.all, p.maySurvive) {
		return
	}
	silent := func(m membership.Member) bool { return m.Standing != membership.Removed && !p.Answering(m.ID) }
	if now := p.clock.Now(); len(p.sites) == 1 && slices.ContainsFunc(p.members.Members, silent) {
		p.continuity.probationUntil = p.renewal()
	} else {
		p.continuity.extend(now, now, p.renewal())
	}
	p.continuity.settled = true
}

// mustAskEveryMember reports whether the usual peers have had nothing to share. Asking all is dear, so it waits for that.
// Any member may have survived. And in one site, those that have a lease to share may be few and far away.
func (p *Peers) mustAskEveryMember() bool {
	if !slices.ContainsFunc(p.all, p.maySurvive) {
		return p.Lapsed()
	}
	short := p.Rollback.passed && p.continuity.end().Sub(p.clock.Now()) < askAllBelow
	return len(p.sites) == 1 && short && slices.ContainsFunc(p.all, p.answering)
}

// maySurvive reports whether a peer could be the survivor of a recovery that has given this node up. So could one whose
// machine is found without a disk, or with an old one. The disk that has the recovery may only be unmounted.
func (p *Peers) maySurvive(peer *peer) bool { return p.away(peer) && p.clock.Now() >= peer.oldUntil }

func (p *Peers) away(peer *peer) bool {
	return peer.linked() && !p.answering(peer) && !p.members.Removed(peer.id)
}

// NoteOld records that a peer's machine has just been found with an old disk. That counts as an answer if it has been
// found so all along since before this node lapsed, as it has then had no time to run a recovery from another disk.
func (p *Peers) NoteOld(id plan.NodeID) {
	p.Rollback.NoteOld(id)
	if peer, now := p.byID[id], p.clock.Now(); peer != nil && (!p.Lapsed() || now < peer.oldUntil) {
		peer.oldUntil = now.Add(oldCountsFor)
	}
}

// DisksInQuestion returns the peers whose machines are to be asked about their disks, for a lease that is running out.
func (p *Peers) DisksInQuestion() (nodes plan.Nodes) {
	if !p.Rollback.passed || p.continuity.end().Sub(p.clock.Now()) >= askBelow {
		return nil
	}
	for _, peer := range p.all {
		tooLate := p.Lapsed() && p.DiskLost(peer.id) && p.maySurvive(peer)
		if p.away(peer) && !tooLate {
			nodes = append(nodes, peer.id)
		}
	}
	return nodes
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
	c := &p.continuity
	left := c.until.Sub(p.clock.Now())
	if h.WantsContinuity = p.Rollback.passed && (left < askBelow || !c.settled); to.wantsContinuity && left > 0 {
		h.Continuity, h.Unbroken = left.Truncate(time.Millisecond), p.clock.Since(c.since).Truncate(time.Millisecond)
		h.SawReady = c.saw(to)
		for _, peer := range p.all {
			if peer != to && c.saw(peer) && p.away(peer) {
				h.Away = append(h.Away, peer.id)
			}
		}
	}
}

// takeContinuity takes the share in an answer. It counts from when the question was sent, and is cut by more than
// two clocks can differ, so it ends before the giver's does. Likewise it begins later.
func (p *Peers) takeContinuity(from *peer, h *wire.Heartbeat) {
	if h.Ready {
		from.readyAfter = max(from.readyAfter, h.Echo)
	}
	c, now, share := &p.continuity, p.clock.Now(), min(h.Continuity, Continuity)
	since, until := now.Add(h.Unbroken/16-h.Unbroken), h.Echo.Add(share-share/8)
	if now < until && (since < c.end() || h.SawReady) {
		c.extend(now, since, until)
		c.settled = true
		for _, id := range h.Away {
			if away := p.byID[id]; away != nil && !c.saw(away) {
				away.readyAfter = since
			}
		}
	}
}
