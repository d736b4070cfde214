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

// Accept ends the doubt about some keys.
type Accept struct {
	Request RequestID
	Keys    keys.Set
	// Apply first makes the writes that are withheld from those keys, which must all be Whole. Otherwise they are given
	// up. It needs version.RowChecksums.
	Apply bool
	// Keep, with Apply, is those of Keys that get their writes and yet stay in doubt.
	Keep keys.Set
}

// ID implements Request.
func (a *Accept) ID() RequestID { return a.Request }

// Footprint implements Request.
func (a *Accept) Footprint() kv.Footprint {
	if a.Apply {
		return kv.Footprint{All: a.Keys, Writes: a.Keys}
	}
	return kv.Footprint{All: a.Keys}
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
	if len(more.Keys) == 0 {
		return
	}
	all := coarsened(keys.NewSet(slices.Concat(s.Doubt.Keys, more.Keys)...), maxDoubtBytes)
	lacking := coarsened(keys.NewSet(slices.Concat(s.Doubt.Lacking(), more.Lacking())...), maxDoubtBytes)
	s.Doubt.Withheld = slices.Concat(s.Doubt.withheldFrom(all), more.withheldFrom(all))
	s.Doubt.Keys, s.Doubt.Mendable = all, all.Without(lacking)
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

// Unappliable returns the keys in doubt that an Accept must not be asked to apply. A part of a transaction that is not
// Whole is withheld from them, or may be once their lock has been resolved. Or one that is has an add which would now fail: the
// logs of two survivors may each have sold the last place.
func (s *State) Unappliable(store kv.Reader) keys.Set {
	var all keys.Set
	withheld := s.Doubt.inOrder()
	lists := make([][]kv.Op, len(withheld))
	for i, w := range withheld {
		lists[i] = w.on(s.Doubt.Keys)
	}
	failing, err := kv.FailingAdds(store, s.Closed, lists)
	if err != nil { // the store's errors stop the node at the next tick
		return s.Doubt.Keys
	}
	for i, w := range withheld {
		if !w.Whole || slices.Contains(failing, i) {
			all = append(all, w.Writes()...)
		}
	}
	for _, lock := range s.Locks() {
		all = append(all, lock.protected...)
	}
	return s.Doubt.Keys.Without(s.Doubt.Keys.Without(keys.NewSet(all...)))
}

// inOrder returns the withheld writes in the order of their revisions.
func (d Doubt) inOrder() []Withheld {
	return slices.SortedStableFunc(slices.Values(d.Withheld), func(a, b Withheld) int { return cmp.Compare(a.Revision, b.Revision) })
}

// applyWithheld makes the writes that are withheld from some keys at one new revision, in the order of their old ones.
func (s *State) applyWithheld(store kv.Writer, set keys.Set, stamp kv.Revision) error {
	set = set.Without(set.Without(s.Doubt.Keys)) // the others may have been accepted, and written since
	all := new(kv.Txn)
	for _, w := range s.Doubt.inOrder() {
		ops := w.on(set)
		if err := s.spareLaterValues(store, w, ops); err != nil {
			return err
		}
		all.Then = append(all.Then, ops...)
	}
	revision := max(stamp, s.Closed+1)
	if len(all.Then) > 1 {
		s.txns.ties.Joint = revision
	}
	return s.commit(store, all, all.AllFound(), revision)
}

// spareLaterValues changes those puts of a withheld share that have been overwritten since, so that they count only in
// the key's version.
func (s *State) spareLaterValues(store kv.Reader, w Withheld, ops []kv.Op) error {
	for i := range ops {
		op := &ops[i]
		if !w.Shared || op.Kind != kv.OpPut || op.IgnoreValue {
			continue
		}
		newest, _, err := store.Head(op.Span.Start, s.Closed)
		if err := s.noteDamage(err); err != nil {
			return err
		}
		if newest.Modified > w.Revision {
			op.Value, op.IgnoreValue, op.MustExist = nil, true, true
		}
	}
	return nil
}

// accept carries out an Accept. Reads may have shown the withheld transactions at their old revisions, so those up to its
// stamp can no longer be read on their keys.
func (s *State) accept(store kv.Writer, a *Accept, stamp kv.Revision) error {
	if a.Apply {
		if err := s.applyWithheld(store, a.Keys, stamp); err != nil {
			return err
		}
	}
	var undone keys.Set
	from := stamp
	for _, w := range s.Doubt.Withheld {
		if writes := w.Writes(); a.Keys.Overlaps(writes) {
			undone, from = append(undone, writes...), min(from, w.Revision)
		}
	}
	var windows []Loss
	for _, span := range coarsened(keys.NewSet(undone...), maxUndoneBytes) {
		windows = append(windows, Loss{Span: span, From: from, Resumed: stamp})
	}
	s.Undone = s.relevant(s.Undone, windows)
	s.Doubt = s.Doubt.after(a).Within(s.Span)
	return nil
}

// after returns the doubt that an Accept leaves. No write that it has made is still withheld, so none is made or exported again.
func (d Doubt) after(a *Accept) Doubt {
	served, others := a.Keys.Without(a.Keep), d.Keys.Without(a.Keys)
	left := Doubt{Keys: d.Keys.Without(served), Mendable: d.Mendable.Without(served), AcceptedBy: a.Request}
	for _, w := range d.Withheld {
		if a.Apply && w.makesAny(a.Keys) {
			w.Txn = &kv.Txn{Then: w.on(others)}
		}
		left.Withheld = append(left.Withheld, w)
	}
	return left
}

// makesAny reports whether it is a plain list of writes, with one to some keys.
func (w Withheld) makesAny(set keys.Set) bool {
	return len(set) > 0 && w.branchless() && len(w.on(set)) > 0
}

// accepted reports whether an Accept has been carried out on some keys.
func (d Doubt) accepted(a *Accept, on keys.Set) bool {
	served := on.Without(a.Keep)
	kept := on.Without(served)
	due := func(w Withheld) bool { return w.makesAny(kept) }
	return d.AcceptedBy == a.Request && !d.Keys.Overlaps(served) && !slices.ContainsFunc(d.Withheld, due)
}

// Within returns the doubt about the keys of a span.
func (d Doubt) Within(span keys.Span) Doubt {
	part := Doubt{Keys: d.Keys.Within(span), Mendable: d.Mendable.Within(span), AcceptedBy: d.AcceptedBy}
	for _, w := range d.Withheld {
		if part.Keys.Overlaps(w.Writes()) {
			part.Withheld = append(part.Withheld, Withheld{w.Revision, w.Txn.Clip(span), w.Whole, w.Shared})
		}
	}
	return part
}

// replicated returns what must be the same on every replica.
func (d Doubt) replicated() Doubt {
	d.Withheld, d.Mendable = slices.Clone(d.Withheld), nil
	for i := range d.Withheld {
		d.Withheld[i].Whole = false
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
}

// Code implements codec.Value.
func (w *Withheld) Code(c *codec.Coder) {
	codec.Int(c, 1, &w.Revision)
	codec.Required(c, 2, &w.Txn)
	codec.Bool(c, 180, &w.Whole)
	codec.Bool(c, 190, &w.Shared)
}

// Code implements codec.Value.
func (a *Accept) Code(c *codec.Coder) {
	codec.Struct(c, 1, &a.Request)
	codec.Struct(c, 2, &a.Keys)
	codec.Bool(c, 180, &a.Apply)
	codec.Struct(c, 181, &a.Keep)
}
