package liveness

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/membership"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
)

// This file says when, and by which way, a poll of the system group's voters is repeated.
//
// Every member polls the same few voters, and cannot tell a late one from a cut link. So a voter's silence starts no
// heartbeats, and brings it no more queries than a small cluster would send. See journal/bug-lease-stampede.md.

// A backoff spaces out the repeats of one poll. Its zero value has a poll due.
type backoff struct {
	dueAt clock.Instant
	pause time.Duration
}

// note takes in a poll. The pause after it doubles from least, as far as the size of the cluster asks.
func (b *backoff) note(now clock.Instant, least time.Duration, members *membership.View) {
	b.pause = max(min(2*b.pause, members.Spaced(Interval)), least)
	b.dueAt = now.Add(b.pause)
}

// NoteAsked takes in that a node has been sent a query, which it should answer within pollTakes.
func (l *MemberLease) NoteAsked(id plan.NodeID) {
	if _, waiting := l.unanswered[id]; !waiting {
		l.unanswered[id] = l.peers.clock.Now()
	}
}

// NoteReached takes in that a node has answered a query which went by the usual way.
func (l *MemberLease) NoteReached(id plan.NodeID) { delete(l.unanswered, id) }

// SilentVoter reports whether a node is a voter of the system group, and has stopped answering by the usual way. Queries
// to it then go through a third node as well, and requests go to another voter.
func (p *Peers) SilentVoter(id plan.NodeID) bool {
	since, waiting := p.Lease.unanswered[id]
	s := &p.Lease.system
	return waiting && p.clock.Since(since) > pollTakes && (s.Voters.Has(id) || s.Outgoing.Has(id))
}
