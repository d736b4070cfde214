package group

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// A cordon keeps everybody away from some empty keys while a restore loads records into them. This file has what a group
// remembers of cordons, cordonstep.go and load.go have the commands, and txn/cordon.go sends those. spec/cordon.pml checks
// these rules:
//
//  1. A group cordons its part of the keys only if they are empty and unlocked. Every loaded record has a revision above
//     that entry's. So a cordon is like a lock at that revision: the history up to there stays true, and nothing later can
//     be known until the cordon ends.
//  2. It ends as a transaction across groups does. Each part votes once, Full or Void, and takes no load afterwards. If all
//     are Full, each is opened. Otherwise each is wiped. Anybody can finish that, and will come to the same outcome.
//  3. The revisions during the load would show a part of it, so they are never read.
//  4. A part is remembered after it has ended, so that no late request brings it back.
//  5. A recovery may have lost loads, so it voids each part that has not voted.

const (
	// MaxCordonNote bounds a Cordon's Note.
	MaxCordonNote = 4 << 10
	// A group takes no more cordons while maxStanding stand in it, and remembers the ended ones up to maxEndedBytes.
	maxStanding, maxEndedBytes = 64, 64 << 10
)

// A CordonID names one restore's cordon.
type CordonID struct {
	Began kv.Revision // the cluster time when the ID was made
	Nonce uint64
}

// A Cordon is what a restore knows of its cordon.
type Cordon struct {
	ID   CordonID
	Keys keys.Set
	Note []byte // says what is being restored; the store only keeps it
	// Base is the highest revision at which a group has cordoned its part. Every loaded record must be above it.
	Base kv.Revision
}

// A Stage is how far one part of a cordon has come.
type Stage uint8

// The stages. A part stands during the first three, and has ended in the others.
const (
	Loading Stage = iota + 1 // it takes loads
	Full                     // it has all its records, and has voted to open
	Void                     // it has voted to be wiped
	Opened
	Wiped
	Doubted // it has been opened without having been Full, so its keys have been put in doubt
)

// A CordonPart is the keys of a cordon that one group has cordoned with one entry, less any that have been split off.
type CordonPart struct {
	ID     CordonID
	Keys   keys.Set
	Stage  Stage
	From   kv.Revision // of the entry that cordoned it
	Ended  kv.Revision // of the one that opened or wiped it; zero while it stands
	Loaded bool        // it has taken some record

	// These are the Cordon's Keys and Note, while it stands.
	Whole keys.Set
	Note  []byte
}

// Hides reports whether the snapshot of an ended part at a revision could show some of its records without the others.
func (p CordonPart) Hides(at kv.Revision) bool { return p.Loaded && p.From < at && at < p.Ended }

// Cordons is the parts of cordons in a group. Its slices are never modified.
type Cordons struct {
	Standing []CordonPart // no two share a key
	Ended    []CordonPart // in order of their ends
	// Forgotten is the revision at which the last part that has been dropped from Ended had ended.
	Forgotten kv.Revision
}

// On returns the oldest part that stands on any of some keys.
func (c *Cordons) On(set keys.Set) (oldest CordonPart, found bool) {
	for _, p := range c.Standing {
		if p.Keys.Overlaps(set) && (!found || p.From < oldest.From) {
			oldest, found = p, true
		}
	}
	return oldest, found
}

// Bars reports whether a transaction reads, compares or writes a key that is cordoned. Its padding does not count.
func (c *Cordons) Bars(f kv.Footprint) bool {
	if len(c.Standing) == 0 {
		return false
	}
	_, found := c.On(f.Used())
	return found
}

// Keys returns all that are cordoned.
func (c *Cordons) Keys() keys.Set {
	var all []keys.Span
	for _, p := range c.Standing {
		all = append(all, p.Keys...)
	}
	return keys.NewSet(all...)
}

// LastEnd returns the revision at which a part last ended, or zero. No later revision is hidden.
func (c *Cordons) LastEnd() kv.Revision {
	if len(c.Ended) == 0 {
		return c.Forgotten
	}
	return max(c.Forgotten, c.Ended[len(c.Ended)-1].Ended)
}

// Hide reports whether some keys must not be read at a revision, because a load was then under way.
func (c *Cordons) Hide(set keys.Set, at kv.Revision) bool {
	if at >= c.LastEnd() {
		return false
	}
	return at < c.Forgotten || slices.ContainsFunc(c.Ended, func(p CordonPart) bool { return p.Hides(at) && p.Keys.Overlaps(set) })
}

// Spoil voids the parts that have not voted. A recovery does that, since it cannot tell whether they have lost loads.
func (c *Cordons) Spoil() {
	c.Standing = slices.Clone(c.Standing)
	for i := range c.Standing {
		if c.Standing[i].Stage == Loading {
			c.Standing[i].Stage = Void
		}
	}
}

// of returns one cordon's parts on some keys, standing or ended, and those of the keys that are in none of them.
func (c *Cordons) of(id CordonID, set keys.Set) (parts []CordonPart, rest keys.Set) {
	rest = set
	for _, p := range slices.Concat(c.Standing, c.Ended) {
		if p.ID == id && p.Keys.Overlaps(set) {
			parts, rest = append(parts, p), rest.Without(p.Keys)
		}
	}
	return parts, rest
}

// edit changes each standing part of a cordon that has any of some keys.
func (c *Cordons) edit(id CordonID, set keys.Set, change func(*CordonPart)) {
	c.Standing = slices.Clone(c.Standing)
	for i, p := range c.Standing {
		if p.ID == id && p.Keys.Overlaps(set) {
			change(&c.Standing[i])
		}
	}
}

// remember adds parts that have ended, and forgets the oldest if there are too many.
func (c *Cordons) remember(parts ...CordonPart) {
	c.Ended = slices.Concat(c.Ended, parts)
	slices.SortStableFunc(c.Ended, func(a, b CordonPart) int { return int(a.Ended - b.Ended) })
	bytes := 0
	for i := len(c.Ended) - 1; i >= 0; i-- {
		bytes += len(codec.Marshal(&c.Ended[i]))
		if bytes > maxEndedBytes && i < len(c.Ended)-1 {
			c.Forgotten, c.Ended = max(c.Forgotten, c.Ended[i].Ended), c.Ended[i+1:]
			return
		}
	}
}

// within returns the parts' keys in a span.
func (c *Cordons) within(span keys.Span) Cordons {
	clip := func(parts []CordonPart) (clipped []CordonPart) {
		for _, p := range parts {
			p.Keys = p.Keys.Within(span)
			if len(p.Keys) > 0 {
				clipped = append(clipped, p)
			}
		}
		return clipped
	}
	return Cordons{Standing: clip(c.Standing), Ended: clip(c.Ended), Forgotten: c.Forgotten}
}

// absorb adds the parts of a neighbour.
func (c *Cordons) absorb(other Cordons) {
	c.Standing, c.Forgotten = slices.Concat(c.Standing, other.Standing), max(c.Forgotten, other.Forgotten)
	c.remember(other.Ended...)
}

// Code implements codec.Value.
func (id *CordonID) Code(c *codec.Coder) {
	codec.Int(c, 1, &id.Began)
	codec.Uint(c, 2, &id.Nonce)
}

// Code implements codec.Value.
func (p *CordonPart) Code(c *codec.Coder) {
	codec.Struct(c, 1, &p.ID)
	codec.Struct(c, 2, &p.Keys)
	codec.Uint(c, 3, &p.Stage)
	codec.Int(c, 4, &p.From)
	codec.Int(c, 5, &p.Ended)
	codec.Bool(c, 6, &p.Loaded)
	codec.Struct(c, 7, &p.Whole)
	codec.Bytes(c, 8, &p.Note)
}

// Code implements codec.Value.
func (c *Cordons) Code(coder *codec.Coder) {
	codec.Values(coder, 1, &c.Standing)
	codec.Values(coder, 2, &c.Ended)
	codec.Int(coder, 3, &c.Forgotten)
}
