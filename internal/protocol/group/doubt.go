package group

import (
	"slices"

	"github.com/shapeshift-kv/shapeshift/internal/base/codec"
	"github.com/shapeshift-kv/shapeshift/internal/base/keys"
	"github.com/shapeshift-kv/shapeshift/internal/base/kv"
)

// These bound the bytes of a group's keys in doubt, and of the spans that one Accept adds to State.Undone.
const maxDoubtBytes, maxUndoneBytes = 64 << 10, 4 << 10

// A Doubt is the keys of a group that may lack their part of a transaction, since a recovery. No client reads or writes
// them until an operator accepts them as they are. Its slices are never modified.
type Doubt struct {
	Keys       keys.Set
	Withheld   []Withheld // each writes some of Keys
	AcceptedBy RequestID  // of the last Accept
}

// Withheld is the group's part of a transaction whose outcome was lost. It is never applied, and is kept for export.
type Withheld struct {
	Revision kv.Revision // the least that it could have committed at
	Txn      *kv.Txn
}

// Writes returns the keys that either of its branches writes.
func (w Withheld) Writes() keys.Set { return w.Txn.Footprint().Writes }

// Accept ends the doubt about some keys, and leaves them as they are.
type Accept struct {
	Request RequestID
	Keys    keys.Set
}

// ID implements Request.
func (a *Accept) ID() RequestID { return a.Request }

// Footprint implements Request.
func (a *Accept) Footprint() kv.Footprint { return kv.Footprint{All: a.Keys} }

// InDoubt reports whether any of some keys is in doubt.
func (s *State) InDoubt(set keys.Set) bool {
	return len(s.Doubt.Keys) > 0 && s.Doubt.Keys.Overlaps(set)
}

// UsesDoubted reports whether a transaction reads, compares or writes a key that is in doubt. Its padding does not count.
func (s *State) UsesDoubted(f kv.Footprint) bool { return len(s.Doubt.Keys) > 0 && s.InDoubt(f.Used()) }

// Hold puts some keys in doubt.
func (s *State) Hold(set keys.Set, withheld ...Withheld) {
	if len(set) > 0 {
		s.Doubt.Keys = coarsened(keys.NewSet(slices.Concat(s.Doubt.Keys, set)...), maxDoubtBytes)
		s.Doubt.Withheld = slices.Concat(s.Doubt.Withheld, withheld)
	}
}

// accept carries out an Accept. Reads may have shown the transactions that it gives up, so the revisions up to its stamp
// can no longer be read on their keys.
func (s *State) accept(a *Accept, stamp kv.Revision) {
	var undone keys.Set
	from := stamp
	for _, w := range s.Doubt.Withheld {
		if writes := w.Writes(); writes.Overlaps(a.Keys) {
			undone, from = append(undone, writes...), min(from, w.Revision)
		}
	}
	var windows []Loss
	for _, span := range coarsened(keys.NewSet(undone...), maxUndoneBytes) {
		windows = append(windows, Loss{Span: span, From: from, Resumed: stamp})
	}
	s.Undone = s.relevant(s.Undone, windows)
	s.Doubt.Keys, s.Doubt.AcceptedBy = s.Doubt.Keys.Without(a.Keys), a.Request
	s.Doubt = s.Doubt.Within(s.Span)
}

// Within returns the doubt about the keys of a span.
func (d Doubt) Within(span keys.Span) Doubt {
	part := Doubt{Keys: d.Keys.Within(span), AcceptedBy: d.AcceptedBy}
	for _, w := range d.Withheld {
		if w.Writes().Overlaps(part.Keys) {
			part.Withheld = append(part.Withheld, Withheld{w.Revision, w.Txn.Clip(span)})
		}
	}
	return part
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
}

// Code implements codec.Value.
func (w *Withheld) Code(c *codec.Coder) {
	codec.Int(c, 1, &w.Revision)
	codec.Required(c, 2, &w.Txn)
}

// Code implements codec.Value.
func (a *Accept) Code(c *codec.Coder) {
	codec.Struct(c, 1, &a.Request)
	codec.Struct(c, 2, &a.Keys)
}
