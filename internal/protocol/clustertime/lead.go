package clustertime

import (
	"time"

	"github.com/shapeshift-kv/shapeshift/internal/base/clock"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/wire"
)

// The cluster time can be far ahead of every target, after a restore or when most wall clocks have gone back. If each
// node then ran slow by its own monotonic clock, only hearing would keep them together, a trip apart. So they agree on
// the time at which the lead will end, and each works out its reading from that and its target. The readings are then as
// close as the targets are.
//
// A node takes on a later end from a peer, but never makes one up from a reading that it has heard. Two wall clocks that
// disagreed could otherwise push each other ahead without limit.

const (
	// leastLead is the least that is shared. A smaller one may be only a wrong target, and is soon lost in any case.
	leastLead = 400 * time.Millisecond
	// longestTrip is how far past its sender's reading a shared lead may take this node's. If it goes further, the two
	// have different targets. It is well below leastLead, so a node whose target is wrong moves nobody.
	longestTrip = 250 * time.Millisecond
)

// A lead is the cluster time's over the target.
type lead struct {
	ends kv.Revision // the target at which it will be zero; itself zero if there is none
	// The target that it was last reviewed for: its correction, and whether there was one.
	correction kv.Revision
	aimed      bool
	// offered is the last that a peer has told of, with that peer's reading. It may come before the target that suits it.
	offered, offeredAt kv.Revision
}

// reading returns what the cluster time is at a target, with a lead that ends at another.
func reading(target, ends kv.Revision) kv.Revision { return target + max(ends-target, 0)/clock.Slowing }

// aim returns what the reading should be, by the last target.
func (k *Keeper) aim() kv.Revision { return reading(k.steady+k.correction, k.lead.ends) }

// steer moves the reading on, towards its target and any lead.
func (k *Keeper) steer() {
	l, target := &k.lead, k.steady+k.correction
	if k.source == none {
		l.aimed = false
		k.clock.Steer(0, l.ends != 0)
		return
	}
	moved := !l.aimed || abs(k.correction-l.correction) > clock.Revisions(k.clock.Epsilon()/2+leastStep)
	if moved || l.ends <= target {
		l.ends = 0
	}
	if l.ends == 0 {
		k.clock.Steer(target, false)
	} else {
		k.clock.Steer(reading(target, l.ends), true)
	}
	if moved {
		l.aimed, l.correction = true, k.correction
		// Only what a peer's lead does not account for is news. A little of that may be only a wrong target.
		k.adoptLead()
		if l.ends != 0 {
			target = reading(target, l.ends)
		}
		if !k.outvoted() && k.clock.Reading()-target > clock.Revisions(leastLead) {
			k.shareLead()
		}
	}
}

// shareLead takes the present reading's lead for the cluster's.
func (k *Keeper) shareLead() {
	target := k.steady + k.correction
	k.lead.ends = max(k.lead.ends, target+(k.clock.Reading()-target)*clock.Slowing)
}

func (k *Keeper) hearLead(s *wire.ClockSample) {
	if s.LeadEnds != 0 {
		k.lead.offered, k.lead.offeredAt = s.LeadEnds, s.Steady+s.Ahead
		k.adoptLead()
	}
}

func (k *Keeper) adoptLead() {
	l := &k.lead
	at := reading(k.steady+k.correction, l.offered)
	if k.source != none && l.offered > l.ends && at <= l.offeredAt+clock.Revisions(longestTrip) {
		l.ends = l.offered
		k.clock.Hear(at)
	}
}

// Assume moves the cluster time up to a revision, whatever the wall clocks say.
func (k *Keeper) Assume(rev kv.Revision) {
	before := k.clock.Reading()
	k.clock.Hear(rev)
	if k.source != none && k.clock.Reading() > before {
		k.shareLead()
	}
}

// Presumed returns the reading, or the last target's if that is later. It is what the rest of the cluster has probably
// reached, even if this node has long been cut off from it.
func (k *Keeper) Presumed() kv.Revision {
	if presumed := k.aim(); k.soughtAt != 0 && presumed < clock.MaxReading {
		return max(presumed, k.clock.Reading())
	}
	return k.clock.Reading()
}

// Guess is Presumed, but goes by the wall clock if this boot has had no target. Nothing may be stamped or read by it.
func (k *Keeper) Guess() kv.Revision {
	if wall := k.clock.Wall(); k.source == none && k.soughtAt == 0 && wall < clock.MaxReading {
		return max(wall, k.clock.Reading())
	}
	return k.Presumed()
}
