package group

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// This file chooses the withheld writes that an operator's order makes. It decides for each transaction, with all its
// groups in view, and never for a key. spec/choice.pml checks the first four rules:
//
//  1. A transaction is made in all its groups, or is left in all.
//  2. It is left if it follows, on a key that it writes or compares, one that is Whole and is left, since it may have read that.
//     Adds commute, and so do not count. Nor does one that is not Whole: that had not committed, so nothing has read it.
//  3. If it is made, so are the earlier ones on its keys that are not left, even on keys that the operator has not named.
//  4. An order that is repeated finishes those that it has begun. So it serves no key until it has made them all.
//  5. A transaction is left if any part is not Whole, has been given up, is still locked or cannot be seen; if an add of it would
//     fail; if its user may no longer write its keys; if it has compared a write that has been given up; or if it is among Rivals.
//  6. A write that is in the store already is made again after those that precede it, or else they are left too.

// A Permit reports whether a user may write some keys.
type Permit func(user string, writes keys.Set) bool

// A part is one of an outline's withheld writes, or of its readers.
type part struct {
	Withheld
	writes keys.Set
	others keys.Set // those to which it does not just add
	reads  keys.Set // a Reader's, which has no writes
	fate   *fate
}

// A fate is common to the parts of a transaction.
type fate struct {
	left, wanted bool
	joined       *fate // which stands for it
}

func (f *fate) root() *fate {
	for f.joined != nil {
		f = f.joined
	}
	return f
}

func (p *part) made() bool { return p.fate.wanted && !p.fate.left }

// A choice has the parts of each outline, in the order of their revisions.
type choice struct {
	outlines []*Outline
	parts    [][]*part
	changed  bool
}

// Choose returns the Accepts that make the writes which are withheld from some keys, those that must follow them to serve the
// keys, and the keys that stay in doubt. The outlines are of different groups. may is nil if everybody may write everything.
func Choose(outlines []*Outline, asked keys.Set, may Permit) (makes, serves []Accept, left keys.Set) {
	c := newChoice(outlines)
	c.leaveUnfit(may)
	for c.changed = true; c.changed; {
		c.untilSettled(c.spreadLeft)
		c.leaveFailingAdds()
	}
	c.untilSettled(func(parts []*part) { c.spreadWanted(parts, asked) })
	for i, o := range outlines {
		accept, unmade := making(c.parts[i])
		if len(accept.Only) > 0 {
			makes = append(makes, accept)
		}
		own := intersection(o.Keys, asked)
		served := own.Without(keys.NewSet(slices.Concat(o.Lacking, o.Locked, unmade)...))
		if left = append(left, own.Without(served)...); len(served) > 0 {
			serves = append(serves, Accept{Keys: served})
		}
	}
	return makes, serves, keys.NewSet(left...)
}

// newChoice gives one fate to the parts with the same request. An Accept names parts by their revisions, so those of a group
// that have the same revision share one too. So does a transaction that may have an unnamed part.
func newChoice(outlines []*Outline) *choice {
	c, byRequest := &choice{outlines: outlines}, make(map[RequestID]*fate)
	join := func(a, b *fate) {
		if a, b = a.root(), b.root(); a != b {
			a.joined = b
		}
	}
	for _, o := range outlines {
		parts := o.parts()
		for i, p := range parts {
			if p.Request != (RequestID{}) {
				byRequest[p.Request] = cmp.Or(byRequest[p.Request], p.fate)
				join(p.fate, byRequest[p.Request])
			}
			if i > 0 && parts[i-1].Revision == p.Revision {
				join(p.fate, parts[i-1].fate)
			}
		}
		c.parts = append(c.parts, parts)
	}
	all := slices.Concat(c.parts...)
	var nameless keyMarks
	for _, p := range all {
		if p.Request == unnamed {
			nameless.mark(p.writes)
		}
	}
	for _, p := range all {
		if p.Whole && nameless.any(p.Reach) {
			join(p.fate, byRequest[unnamed])
		}
	}
	for _, p := range all {
		p.fate = p.fate.root()
	}
	return c
}

// parts gives each a fate of its own.
func (o *Outline) parts() (all []*part) {
	for _, r := range o.Readers {
		all = append(all, &part{Withheld: Withheld{Request: r.Request, Revision: r.Revision, Txn: new(kv.Txn), Whole: true}, reads: r.Keys, fate: new(fate)})
	}
	for _, w := range o.Withheld {
		others := &kv.Txn{Then: slices.DeleteFunc(slices.Clone(w.Txn.Then), func(op kv.Op) bool { return op.IsAdd() })}
		all = append(all, &part{Withheld: w, writes: w.Writes(), others: others.Footprint().Writes, fate: new(fate)})
	}
	slices.SortStableFunc(all, func(a, b *part) int { return cmp.Compare(a.Revision, b.Revision) })
	return all
}

func (c *choice) set(flag *bool) { *flag, c.changed = true, c.changed || !*flag }

func (c *choice) untilSettled(spread func([]*part)) {
	for c.changed = true; c.changed; {
		c.changed = false
		for _, parts := range c.parts {
			spread(parts)
		}
	}
}

// leaveUnfit is the fifth rule, but for adds, and the fourth.
func (c *choice) leaveUnfit(may Permit) {
	var seen keys.Set
	elsewhere, begun := make(map[RequestID]bool), make(map[RequestID]bool)
	for _, o := range c.outlines {
		seen = append(seen, o.Span)
		for _, id := range slices.Concat(o.Locks, o.Forgone) {
			elsewhere[id] = true
		}
		for _, b := range o.Begun {
			begun[b.Request] = true
		}
	}
	seen = keys.NewSet(seen...)
	for i, parts := range c.parts {
		for _, p := range parts {
			incomplete := !p.Whole || elsewhere[p.Request] || len(p.Reach.Without(seen)) > 0
			p.fate.wanted = p.fate.wanted || begun[p.Request]
			forbidden := may != nil && p.User != "" && !begun[p.Request] && !may(p.User, p.writes)
			if incomplete || forbidden || c.outlines[i].Locked.Overlaps(p.writes) {
				p.fate.left = true
			}
		}
	}
}

// spreadLeft is the second rule, and the end of the sixth.
func (c *choice) spreadLeft(parts []*part) {
	var written, replaced, stored keyMarks
	for _, p := range parts {
		if written.any(p.reads) || written.any(p.others) || replaced.any(p.writes) {
			c.set(&p.fate.left)
		}
		if p.fate.left && p.Whole {
			written.mark(p.writes)
			replaced.mark(p.others)
		}
	}
	for _, p := range slices.Backward(parts) {
		if stored.any(p.writes) {
			c.set(&p.fate.left)
		}
		if p.fate.left && p.Stored {
			stored.mark(p.writes)
		}
	}
}

// leaveFailingAdds is needed because the logs of two survivors may each have sold the last place.
func (c *choice) leaveFailingAdds() {
	for i, parts := range c.parts {
		lists := make([][]kv.Op, len(parts))
		for j, p := range parts {
			if !p.fate.left {
				lists[j] = p.Txn.Then
			}
		}
		for _, j := range kv.FailingAdds(c.outlines[i].Numbers, lists) {
			c.set(&parts[j].fate.left)
		}
	}
}

// spreadWanted is the third rule, and the start of the sixth.
func (c *choice) spreadWanted(parts []*part, asked keys.Set) {
	var later, earlier keyMarks
	for _, p := range slices.Backward(parts) {
		if asked.Overlaps(p.writes) || later.any(p.writes) {
			c.set(&p.fate.wanted)
		}
		if p.made() {
			later.mark(p.writes)
			later.mark(p.reads)
		}
	}
	for _, p := range parts {
		if p.Stored && earlier.any(p.writes) {
			c.set(&p.fate.wanted)
		}
		if p.made() {
			earlier.mark(p.writes)
		}
	}
}

// making returns the Accept that makes a group's chosen parts, and the keys of the others.
func making(parts []*part) (a Accept, unmade []keys.Span) {
	var written []keys.Span
	for _, p := range parts {
		if p.made() && len(p.writes) > 0 { // the branch taken may write nothing here
			a.Only, written = append(a.Only, p.Revision), append(written, p.writes...)
		} else {
			unmade = append(unmade, p.writes...)
		}
	}
	set := keys.NewSet(written...)
	return Accept{Keys: set, Apply: true, Keep: set, Only: slices.Compact(a.Only)}, unmade
}

// keyMarks is a set of keys that is quick to add to.
type keyMarks struct {
	index keys.Index[int]
	count int
}

func (m *keyMarks) mark(set keys.Set) {
	m.count++
	m.index.Add(set, m.count)
}

func (m *keyMarks) any(set keys.Set) bool {
	for range m.index.Overlapping(set) {
		return true
	}
	return false
}
