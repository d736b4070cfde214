package liveness

import (
	"slices"
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/base/version"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// This file is how a node of a large cluster judges a stranger: one that it waits for, and has no heartbeats with.
//
// Any member may wait for any other, so a late node would have heartbeats with them all just when it has no time. A stranger
// is therefore sent one probe, and the answer says when the next may come. Whatever the size of the cluster, a node then gets
//
//   - one probe in each probeSpacing while it answers, and as many as a small cluster's heartbeats while it does not;
//   - heartbeats from at most maxGuests strangers, whose links to it are cut and need a detour.
//
// A failure is noticed no later for that. Those who are told to wait for longer than quietFor are also told that the node is
// Degraded, and so use other replicas meanwhile. See journal/bug-everybody-watches.md.

const (
	probeSpacing = 4 * time.Millisecond
	maxGuests    = 16
	// A probe that has had no answer is repeated after this long, and after longer in a larger cluster.
	probeRepeat = 2 * Interval
)

// A probe is what this node has asked of a stranger, and been told.
type probe struct {
	askedAt     clock.Instant // first, since its last answer; zero if it has answered
	aroundAt    clock.Instant // when it was last asked through a third node, since then
	nextAt      clock.Instant // it is sent no probe before this
	wantedUntil clock.Instant // nor after this

	health    Health // by its last answer, which holds for a time
	reason    Reason
	heldUntil clock.Instant
}

// probing is a Watchlist's part in that.
type probing struct {
	probes     bool          // strangers are probed
	repeat     time.Duration // probeRepeat, for this cluster
	unanswered []*peer       // at most maxAwaited of this site, and as many of the others
	bookedTo   clock.Instant // the last time that this node has given out for a probe
	guests     [maxGuests]slot
}

// setMembership decides whether strangers are probed. In a small cluster heartbeats cost little, even with everybody.
func (w *Watchlist) setMembership(members *membership.View) {
	w.probes, w.repeat = members.Large() && members.Active(version.Release4), members.Spaced(probeRepeat)
}

// mayProbe reports whether there is room to probe a node of this site, or one of another.
func (w *Watchlist) mayProbe(near bool) bool {
	count := 0
	for _, peer := range w.unanswered {
		if near == (peer.site == w.peers.home) {
			count++
		}
	}
	return count < maxAwaited
}

// probe has a stranger probed, if its turn has come and there is room.
func (w *Watchlist) probe(peer *peer) {
	pr, now := &peer.probe, w.peers.clock.Now()
	pr.wantedUntil = now.Add(watchFor)
	if !peer.linked() && pr.askedAt == 0 && now >= pr.nextAt && w.mayProbe(peer.site == w.peers.home) {
		pr.askedAt, pr.aroundAt = now, 0
		w.unanswered = append(w.unanswered, peer)
	}
}

// DueProbes returns the nodes to send a probe to, directly and through a third node. Call it at each tick.
func (w *Watchlist) DueProbes() (direct, around []plan.NodeID) {
	now := w.peers.clock.Now()
	w.unanswered = slices.DeleteFunc(w.unanswered, func(peer *peer) bool {
		if pr := &peer.probe; now >= pr.wantedUntil || peer.linked() {
			*pr = probe{nextAt: pr.nextAt}
		}
		return peer.probe.askedAt == 0
	})
	for _, peer := range w.unanswered {
		pr := &peer.probe
		if now >= pr.nextAt {
			direct, pr.nextAt = append(direct, peer.id), now.Add(w.repeat)
		}
		if w.peers.overdueBy(peer) > 0 && (pr.aroundAt == 0 || now.Sub(pr.aroundAt) >= w.repeat) {
			around, pr.aroundAt = append(around, peer.id), now
		}
	}
	return direct, around
}

// AnswerProbe returns the answer to a probe, which may have been sent around a link that seems cut.
func (w *Watchlist) AnswerProbe(from plan.NodeID, m *wire.HealthProbe) *wire.HealthReport {
	p, now := w.peers, w.peers.clock.Now()
	// A node that wakes from a pause finds repeats too, which need no times of their own.
	latest := now.Add(quietFor + w.repeat)
	w.bookedTo = min(max(w.bookedTo, now).Add(probeSpacing), latest)
	health, reason := p.Diagnose(p.self)
	pause := w.bookedTo.Sub(now)
	if health > Degraded && (pause > quietFor || p.OwnLoop.standsOut(quietFor/2)) {
		health, reason = Degraded, Crowded
	}
	return &wire.HealthReport{
		Health: uint8(health), Reason: string(reason), Pause: pause,
		Around: m.Around, Invited: m.Around && w.invite(from),
	}
}

// invite reports whether a stranger may start heartbeats. It keeps its place for as long as they last.
func (w *Watchlist) invite(id plan.NodeID) bool {
	now := w.peers.clock.Now()
	i := slices.IndexFunc(w.guests[:], func(s slot) bool { return s.holder == id })
	if i < 0 {
		i = slices.IndexFunc(w.guests[:], func(s slot) bool { return now >= s.until && (s.holder == 0 || !w.exchanging(s.holder)) })
	}
	if i >= 0 {
		w.guests[i] = slot{id, now.Add(watchFor)}
	}
	return i >= 0
}

// HearReport takes in the answer to a probe. It reports whether that has started heartbeats, because the link is cut.
func (w *Watchlist) HearReport(from plan.NodeID, m *wire.HealthReport) (cut bool) {
	peer, now := w.peers.peer(from), w.peers.clock.Now()
	pr := &peer.probe
	if m.Around { // the direct one was sent well before, so unless it has been answered the link is cut
		return m.Invited && pr.askedAt != 0 && w.watchInSlot(from, w.awaited(peer))
	}
	if pr.askedAt == 0 { // it answers a repeat
		return false
	}
	wasDown := w.peers.overdueBy(peer) > 0
	pr.askedAt, pr.nextAt = 0, now.Add(max(m.Pause, quietFor))
	w.unanswered = slices.DeleteFunc(w.unanswered, peer.is)
	pr.health, pr.reason, pr.heldUntil = min(Health(m.Health), Healthy), Reason(m.Reason), pr.nextAt.Add(firstAnswerWithin)
	if wasDown && w.peers.timing.punctual() {
		q := &peer.quarantine
		q.begin(now, firstQuarantine)
		if q.length > firstQuarantine && pr.health >= Degraded {
			pr.health, pr.reason, pr.heldUntil = Degraded, Flapping, max(pr.heldUntil, q.until)
		}
	}
	return false
}

func (p *peer) is(other *peer) bool { return p == other }

// overdueBy returns for how long a stranger has been Down, if that is positive. Any packet that shows it at work is as good
// as an answer.
func (p *Peers) overdueBy(peer *peer) time.Duration {
	if peer.probe.askedAt == 0 || peer.linked() {
		return 0
	}
	return p.clock.Since(max(peer.probe.askedAt, peer.syncedAt)) - nearAnswerWithin - p.RTT(peer.id)
}

// assessStranger returns what probes have shown of a peer with which there are no heartbeats.
func (p *Peers) assessStranger(peer *peer) (Health, Reason) {
	switch {
	case p.overdueBy(peer) > 0:
		return Down, NotHeard
	case p.clock.Now() < peer.probe.heldUntil:
		return peer.probe.health, peer.probe.reason
	}
	return Unknown, ""
}
