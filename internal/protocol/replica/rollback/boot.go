package rollback

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
	"github.com/shapeshift-kv/shapeshift/internal/base/plan"
	"github.com/shapeshift-kv/shapeshift/internal/protocol/directory"
)

// A Boot decides when a node that has restarted can stop checking the replicas that it is given.
//
// There are two defences against an old copy of a disk. The first detects it: peers compare the disk with what they
// remember of it, and a node that they find old never takes part again (package liveness). But that comparison must
// end while a site is away, and that site may be the only one that knows. So the second makes an old disk harmless:
// each replica has a Check, and the lease table does likewise.
//
// A replica that arrives later needs a Check too, as the node may have had it before, and forgotten. That ends once
// every peer has accepted the boot, and every key is accounted for. The keys that the disk has are not enough: an
// earlier boot may have skipped a split, or the copy may be older than the node's first replica, or its first boot.
//
// That the node is no part of a group is only hearsay, and may be from before it joined. So if it is sent a
// snapshot of keys that this boot has never had, or asked for its vote on them, it checks all the same.
type Boot struct {
	trusted bool
	doubted keys.Set // the keys that have yet to be accounted for
	had     keys.Set // of the replicas that had passed their checks, and are gone
	vouched bool     // see Vouch
	lacked  keys.Set // see Lack
}

// maxLacked bounds the spans that Lacked returns, which are written with each heartbeat.
const maxLacked = 32

// NewBoot returns a Boot that doubts every key.
func NewBoot() Boot { return Boot{doubted: keys.NewSet(keys.System, keys.Users)} }

// Trusted reports whether nothing that an old disk could have forgotten is left to find out.
func (b *Boot) Trusted() bool { return b.trusted }

// NoteRemoved must be told of each replica that the node gives up or replaces.
func (b *Boot) NoteRemoved(span keys.Span, check Check) {
	if check.Passed() {
		b.had = keys.NewSet(append(slices.Clone(b.had), span)...)
	}
}

// Vouch says that this boot is a warm restart that has forgotten nothing, and what Lacked returned in the last.
func (b *Boot) Vouch(lacked keys.Set) {
	b.vouched, b.had = true, keys.NewSet(slices.Concat(b.had, lacked)...)
	b.Lack(lacked)
}

// CheckWithin returns the check for a group that starts within the keys of a replica that has passed its own. Such a group is
// that one, or has split off since. So it needs none if the disk is trusted, or vouched for.
func (b *Boot) CheckWithin() Check {
	if b.vouched {
		return Check{resumed: true}
	}
	return b.NewCheck()
}

// Lack takes in keys that a replica has lost after it passed its check. The node may still vote on them, in a group that
// has split off unseen, so a warm restart should remember that it had them.
func (b *Boot) Lack(set keys.Set) { b.lacked = keys.NewSet(slices.Concat(b.lacked, set)...) }

// Lacked returns the first of those that Settle has left. It is never modified.
func (b *Boot) Lacked() keys.Set { return b.lacked[:min(len(b.lacked), maxLacked)] }

// Settle drops the lacked keys that have been accounted for. within returns the spans of those that a span touches.
func (b *Boot) Settle(within func(keys.Span) []keys.Span) {
	var settled []keys.Span
	for _, span := range b.Lacked() {
		settled = append(settled, within(span)...)
	}
	if len(settled) > 0 {
		b.lacked = b.lacked.Without(keys.NewSet(settled...))
	}
}

// Had reports whether a key was in a replica that had passed its check, and has been removed since.
func (b *Boot) Had(key string) bool { return b.had.Touches(keys.Point(key)) }

// NewCheck returns the check for a replica of a group that this boot has had no dealings with.
func (b *Boot) NewCheck() Check {
	if b.trusted {
		return Check{}
	}
	return NewCheck()
}

// Account trusts the disk if each key is held by one of the node's replicas, or is in a group that
// it is no part of. Otherwise it returns a key to look up: a snapshot can skip a split, and the node may then have
// forgotten the other half. Every peer must have accepted the boot, every replica must have passed its Check, and no
// snapshot may be half installed.
func (b *Boot) Account(self plan.NodeID, held keys.Set, groups directory.View) (key string, missing bool) {
	for b.doubted = b.doubted.Without(held); len(b.doubted) > 0; {
		key := b.doubted[0].Start
		d, known := groups.Lookup(key)
		if !known || d.Replicas.Has(self) {
			return key, true
		}
		// The span has the first key, so it takes only from the front. Without would copy the rest for each group.
		for len(b.doubted) > 0 && b.doubted[0].End <= d.Span.End {
			b.doubted = b.doubted[1:]
		}
		if len(b.doubted) > 0 {
			b.doubted[0].Start = max(b.doubted[0].Start, d.Span.End)
		}
	}
	b.trusted = true
	return "", false
}

// Quorate reports whether most replicas of one of a node's groups have confirmed its boot, or, if it has no groups,
// whether any of its peers has.
func Quorate(groups []plan.Nodes, peers plan.Nodes, confirmed func(plan.NodeID) bool) bool {
	if len(groups) == 0 {
		return slices.ContainsFunc(peers, confirmed)
	}
	return slices.ContainsFunc(groups, func(replicas plan.Nodes) bool { return plan.MajorityOf(replicas).Met(confirmed) })
}

// Incarnation returns the number that a boot puts in the IDs of its requests, given its first session and the cluster's
// clock. Groups take a request with a known ID for a repeat, and answer it without applying it.
//
// The first session rises from boot to boot, unless the disk is put back to before a boot that no peer
// remembers. The time, in ticks of 34 ms, tells those two boots apart. A session counts as much as 9.8 hours do, so a
// clock that has lost the last moments before a crash lowers nothing.
func Incarnation(session plan.Session, reading kv.Revision) plan.Session {
	const sessionBits, tickBits = 20, 18
	return session<<sessionBits + plan.Session(max(reading, 0)>>tickBits)
}

// IncarnationAbove returns a new number for a boot that has been told of a higher one. Several boots may be told of the
// same, and the time tells them apart too.
func IncarnationAbove(higher plan.Session, reading kv.Revision) plan.Session {
	return higher + Incarnation(1, reading)
}
