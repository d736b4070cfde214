package group

import (
	"cmp"
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// These bound the bytes of a group's keys in doubt, and of the spans that one Accept adds to State.Undone.
const maxDoubtBytes, maxUndoneBytes = 64 << 10, 4 << 10

// A Doubt is the keys of a group that may lack a write, or their part of a transaction, since a recovery. No client reads
// or writes them until an operator accepts them. Its slices are never modified.
type Doubt struct {
	Keys       keys.Set
	Withheld   []Withheld // each writes some of Keys
	AcceptedBy RequestID  // of the last Accept
	// Mendable is those of Keys that are in doubt only for the withheld writes. The others may lack a write that nobody has.
	// No entry's effect depends on this, since a release of version 14 drops it.
	Mendable keys.Set
	// Forgone is the transactions that may not be made, as when a part has been given up. The same goes for this.
	Forgone []RequestID
	// Begun is those of which a part has been made, while others may not have been. The same goes for this.
	Begun []Begun
	// Readers has those that have compared some of Keys. The same goes for this.
	Readers []Reader
}

// Begun names a transaction across groups, with the Reach of its Withheld.
type Begun struct {
	Request RequestID
	Reach   keys.Set
}

// Lacking returns the keys that stay in doubt even if all the withheld writes are made.
func (d Doubt) Lacking() keys.Set { return d.Keys.Without(d.Mendable) }

// Withheld is a write that may have been acknowledged, or the group's part of a transaction that may have been. It is
// kept for export, and takes effect only if an operator asks for that.
type Withheld struct {
	Revision kv.Revision // the least that it could have committed at
	Txn      *kv.Txn
	// Whole says that it may be made: every part has survived, none can count an add twice, and Txn is just the puts and
	// deletes of the branches that it took. No entry's effect depends on this, since a release of version 14 drops it.
	Whole bool
	// Shared says that it shared some lock, so later writes to its keys may have been made without it.
	Shared bool

	// The rest is for Choose. No entry's effect depends on it, since a release of version 15 drops it.
	Request RequestID
	Reach   keys.Set // has all the keys that its transaction compares or writes, in any group; it is empty if that is one key
	User    string   // who sent it, if that user's rights matter
	Stored  bool     // it has been made, and is withheld only to be made again after an earlier write
}

// unnamed is the Request of every Whole write that version 15 has stored. Any two may be parts of one transaction, so they
// count as one, which reaches every group.
var unnamed = RequestID{Seq: 1}

// reachOf returns the Reach of a transaction that uses some keys.
func reachOf(all keys.Set) keys.Set {
	if len(all) == 0 || all.Bounds().IsPoint() {
		return nil
	}
	return coarsened(all, maxUndoneBytes)
}

// withhold returns what is kept of a transaction that has an outcome, and is not to be applied.
func (o Outcome) withhold(revision kv.Revision, txn *kv.Txn) Withheld {
	if o.Status == Done || o.Whole {
		return Withheld{Revision: revision, Txn: txn.Taken(o.Verdicts), Whole: true, Shared: o.Shared}
	}
	return Withheld{Revision: revision, Txn: txn}
}

// Writes returns the keys that either of its branches writes.
func (w Withheld) Writes() keys.Set { return w.Txn.Footprint().Writes }

// branchless reports whether it is just a list of operations, as every Whole one is.
func (w Withheld) branchless() bool {
	nests := func(op kv.Op) bool { return op.Kind == kv.OpTxn }
	return len(w.Txn.If)+len(w.Txn.Else) == 0 && !slices.ContainsFunc(w.Txn.Then, nests)
}

// on returns the writes of a withheld transaction to some keys. It has none unless that is without comparisons.
func (w Withheld) on(set keys.Set) (ops []kv.Op) {
	if len(w.Txn.If) > 0 {
		return nil
	}
	for _, op := range w.Txn.Then {
		for _, span := range set.Within(op.Span) {
			if op.Kind == kv.OpPut || op.Kind == kv.OpDelete {
				part := op
				part.Span, part.Skipped = span, 0
				ops = append(ops, part)
			}
		}
	}
	return ops
}

// InDoubt reports whether any of some keys is in doubt.
func (s *State) InDoubt(set keys.Set) bool {
	return len(s.Doubt.Keys) > 0 && s.Doubt.Keys.Overlaps(set)
}

// UsesDoubted reports whether a transaction reads, compares or writes a key that is in doubt. Its padding does not count.
func (s *State) UsesDoubted(f kv.Footprint) bool { return len(s.Doubt.Keys) > 0 && s.InDoubt(f.Used()) }

// Hold puts in doubt some keys that may lack a write which nobody has.
func (s *State) Hold(set keys.Set) { s.addDoubt(Doubt{Keys: set}) }

// Withhold puts some keys in doubt for the writes that are withheld from them.
func (s *State) Withhold(set keys.Set, writes ...Withheld) {
	s.addDoubt(Doubt{Keys: set, Withheld: writes, Mendable: set})
}

// addDoubt may also put in doubt some keys between those that it is given.
func (s *State) addDoubt(more Doubt) {
	s.Doubt.Forgone = withRequests(s.Doubt.Forgone, more.Forgone)
	if len(more.Keys) == 0 {
		return
	}
	if len(more.Begun) > 0 {
		all := slices.SortedFunc(slices.Values(slices.Concat(s.Doubt.Begun, more.Begun)), func(a, b Begun) int { return a.Request.Compare(b.Request) })
		s.Doubt.Begun = slices.CompactFunc(all, func(a, b Begun) bool { return a.Request == b.Request })
	}
	s.Doubt.Readers = slices.Concat(s.Doubt.Readers, more.Readers)
	all := coarsened(keys.NewSet(slices.Concat(s.Doubt.Keys, more.Keys)...), maxDoubtBytes)
	lacking := coarsened(keys.NewSet(slices.Concat(s.Doubt.Lacking(), more.Lacking())...), maxDoubtBytes)
	s.Doubt.Withheld = slices.Concat(s.Doubt.withheldFrom(all), more.withheldFrom(all))
	s.Doubt.Keys, s.Doubt.Mendable = all, all.Without(lacking)
}

func withRequests(old, more []RequestID) []RequestID {
	if len(more) == 0 {
		return old
	}
	return slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(old, more)), RequestID.Compare))
}

// withheldFrom returns the withheld writes for a doubt that widens to more keys. A write's other keys have been accepted,
// and may have newer values by now. So it loses them if any is to be in doubt again.
func (d Doubt) withheldFrom(wider keys.Set) []Withheld {
	added, all := wider.Without(d.Keys), slices.Clone(d.Withheld)
	isAdded := func(op kv.Op) bool { return added.Touches(op.Span) }
	for i, w := range all {
		if w.branchless() && slices.ContainsFunc(w.Txn.Then, isAdded) {
			all[i].Txn = &kv.Txn{Then: w.on(d.Keys)}
		}
	}
	return all
}

// inOrder returns the withheld writes in the order of their revisions.
func (d Doubt) inOrder() []Withheld {
	return slices.SortedStableFunc(slices.Values(d.Withheld), func(a, b Withheld) int { return cmp.Compare(a.Revision, b.Revision) })
}

// Within returns the doubt about the keys of a span.
func (d Doubt) Within(span keys.Span) Doubt {
	part := Doubt{Keys: d.Keys.Within(span), Mendable: d.Mendable.Within(span), AcceptedBy: d.AcceptedBy, Forgone: d.Forgone}
	if len(part.Keys) > 0 {
		part.Begun = d.Begun
	}
	for _, r := range d.Readers {
		if part.Keys.Overlaps(r.Keys) {
			part.Readers = append(part.Readers, r)
		}
	}
	for _, w := range d.Withheld {
		if part.Keys.Overlaps(w.Writes()) {
			w.Txn = w.Txn.Clip(span)
			part.Withheld = append(part.Withheld, w)
		}
	}
	return part
}

// replicated returns what must be the same on every replica.
func (d Doubt) replicated() Doubt {
	d.Withheld, d.Mendable, d.Forgone, d.Begun, d.Readers = slices.Clone(d.Withheld), nil, nil, nil, nil
	for i, w := range d.Withheld {
		d.Withheld[i] = Withheld{Revision: w.Revision, Txn: w.Txn, Shared: w.Shared}
	}
	return d
}

// coarsened joins neighbouring spans of a set, until it has at most so many bytes or only one span.
func coarsened(set keys.Set, bytes int) keys.Set {
	for len(set) > 1 && len(codec.Marshal(&set)) > bytes {
		var joined keys.Set
		for pair := range slices.Chunk(set, 2) {
			joined = append(joined, pair.Bounds())
		}
		set = joined
	}
	return set
}

// Code implements codec.Value.
func (d *Doubt) Code(c *codec.Coder) {
	codec.Struct(c, 1, &d.Keys)
	codec.Values(c, 2, &d.Withheld)
	codec.Struct(c, 3, &d.AcceptedBy)
	codec.Struct(c, 180, &d.Mendable)
	codec.Values(c, 200, &d.Forgone)
	codec.Values(c, 201, &d.Begun)
	codec.Values(c, 202, &d.Readers)
}

// Code implements codec.Value.
func (b *Begun) Code(c *codec.Coder) {
	codec.Struct(c, 1, &b.Request)
	codec.Struct(c, 2, &b.Reach)
}

// Code implements codec.Value.
func (w *Withheld) Code(c *codec.Coder) {
	codec.Int(c, 1, &w.Revision)
	codec.Required(c, 2, &w.Txn)
	codec.Bool(c, 180, &w.Whole)
	codec.Bool(c, 190, &w.Shared)
	codec.Struct(c, 200, &w.Request)
	codec.Struct(c, 201, &w.Reach)
	codec.String(c, 202, &w.User)
	codec.Bool(c, 203, &w.Stored)
	if c.Decoding() && w.Whole && w.Request == (RequestID{}) {
		w.Request, w.Reach = unnamed, keys.Set{keys.Users}
	}
}
